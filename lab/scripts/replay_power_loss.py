#!/usr/bin/env python3
"""Copies a scenario, and adds the reboots that a worker's power loss caused in a cluster run of it.

Each node is off from the power loss until its own restart. The script prints the period that
`compare_periods.py` takes.
"""

import argparse
import csv
import json
import shutil
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

# The history rounds times to microseconds.
TOLERANCE_S = 1e-5


@dataclass
class Reboot:
    node: int
    start_s: float
    end_s: float


def read_scheduled_reboots(path: Path) -> dict[int, list[Reboot]]:
    """Returns, by node, the rows of the fault table at `path` that cut the power."""
    reboots = defaultdict(list)
    with path.open() as file:
        for row in csv.DictReader(file):
            if row["kind"] in ("reboot", "stale_disk", "empty_disk"):
                node, start_s = int(row["node"]), float(row["time_s"])
                reboots[node].append(Reboot(node, start_s, start_s + float(row["duration_s"])))
    return reboots


def find_unscheduled_reboots(history: Path, scheduled: dict[int, list[Reboot]]) -> list[Reboot]:
    """Returns the storm's reboots in `history` whose duration matches none of `scheduled`."""
    reboots = []
    awaiting_restart: dict[int, Reboot] = {}
    with history.open() as file:
        storm_end_s = json.loads(next(file))["duration_s"]
        records = (json.loads(line) for line in file if '"reboot"' in line or '"restart"' in line)
        for record in records:
            node, time_s = record["node"], record["time_s"]
            if record["type"] == "fault" and time_s < storm_end_s:
                durations_s = (min(it.end_s, storm_end_s) - it.start_s for it in scheduled[node])
                if all(abs(it - record["duration_s"]) > TOLERANCE_S for it in durations_s):
                    awaiting_restart[node] = Reboot(node, time_s, time_s + record["duration_s"])
                    reboots.append(awaiting_restart[node])
            elif record["type"] == "restart" and (reboot := awaiting_restart.pop(node, None)):
                # A restart that a scheduled reboot has delayed is no part of the power loss.
                if not any(
                    it.start_s < time_s and reboot.end_s < it.end_s for it in scheduled[node]
                ):
                    reboot.end_s = time_s
    return reboots


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("history", type=Path, help="history.jsonl of the cluster run")
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    scheduled = read_scheduled_reboots(arguments.scenario / "faults.csv")
    reboots = find_unscheduled_reboots(arguments.history, scheduled)
    start_s = min((reboot.start_s for reboot in reboots), default=-1.0)
    if start_s < 0:
        parser.error(f"{arguments.history} has no power loss of a worker, or one before time 0")

    path = Path(shutil.copytree(arguments.scenario, arguments.output_directory)) / "faults.csv"
    with path.open() as file:
        rows = list(csv.DictReader(file))
    for reboot in reboots:
        time_s, duration_s = f"{reboot.start_s:.6f}", f"{reboot.end_s - reboot.start_s:.6f}"
        node = str(reboot.node)
        rows.append({"time_s": time_s, "node": node, "kind": "reboot", "duration_s": duration_s})
    with path.open("w") as file:
        columns = ["time_s", "node", "kind", "duration_s", "value"]
        writer = csv.DictWriter(file, columns, lineterminator="\n")
        writer.writeheader()
        writer.writerows(sorted(rows, key=lambda row: float(row["time_s"])))
    end_s = max(reboot.end_s for reboot in reboots)
    print(f"{len(reboots)} reboots; --fault {start_s:.1f} {end_s:.1f}")


if __name__ == "__main__":
    main()
