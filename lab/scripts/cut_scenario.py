#!/usr/bin/env python3
"""Copies one period of a generated scenario, so that a run in real time can start at its peak.

The channels keep their first balances. Periods that span the start are shortened.
"""

import argparse
import csv
import gzip
import re
import shutil
from collections.abc import Callable
from pathlib import Path

Row = dict[str, str]


def copy_table(source: Path, target: Path, convert: Callable[[Row], Row | None]) -> None:
    open_file = gzip.open if source.suffix == ".gz" else open
    with open_file(source, "rt") as source_file, open_file(target, "wt") as target_file:
        reader = csv.DictReader(source_file)
        writer = csv.DictWriter(target_file, reader.fieldnames or [], lineterminator="\n")
        writer.writeheader()
        writer.writerows(filter(None, map(convert, reader)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("start_s", type=float)
    parser.add_argument("end_s", type=float)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    start_s, end_s = arguments.start_s, arguments.end_s

    def clip_period(first_s: float, last_s: float) -> tuple[float, float] | None:
        first_s, last_s = max(first_s, start_s) - start_s, min(last_s, end_s) - start_s
        return (first_s, last_s) if last_s - first_s > 1e-6 else None

    def convert_interval(row: Row) -> Row | None:
        period = clip_period(float(row["start_s"]), float(row["end_s"]))
        return period and row | {"start_s": f"{period[0]:.6f}", "end_s": f"{period[1]:.6f}"}

    def convert_fault(row: Row) -> Row | None:
        time_s = float(row["time_s"])
        period = clip_period(time_s, time_s + float(row["duration_s"]))
        return period and row | {
            "time_s": f"{period[0]:.6f}",
            "duration_s": f"{period[1] - period[0]:.6f}",
        }

    def convert_payment(row: Row) -> Row | None:
        time_s = float(row["time_s"])
        return row | {"time_s": f"{time_s - start_s:.6f}"} if start_s <= time_s < end_s else None

    converters = {
        "contacts": convert_interval,
        "uplinks": convert_interval,
        "faults": convert_fault,
        "payments": convert_payment,
    }
    arguments.output_directory.mkdir()
    for source in arguments.scenario.iterdir():
        name, target = source.name.split(".")[0], arguments.output_directory / source.name
        if name in converters:
            copy_table(source, target, converters[name])
        elif name == "scenario":
            duration = f"duration_s = {end_s - start_s}"
            target.write_text(
                re.sub(r"(?m)^duration_s = .*", duration, source.read_text(), count=1)
            )
        elif name != "waypoints":
            shutil.copy(source, target)


if __name__ == "__main__":
    main()
