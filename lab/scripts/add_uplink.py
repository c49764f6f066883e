#!/usr/bin/env python3
"""Copies a scenario, and gives each kiosk half as much money again as it has in its channels.

By default the money is in the kiosk's account, and the kiosk with the most channels has an uplink
for ten minutes a day. With --before-storm it is in the kiosk's channels, and there is no uplink.
"""

import argparse
import csv
import shutil
import tomllib
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

DAY_S = 86_400
# Noon in the presets, whose storm starts at 07:00.
WINDOW_START_S = 5 * 3600
WINDOW_LENGTH_S = 600


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, columns: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    with path.open("w") as file:
        csv.writer(file, lineterminator="\n").writerows([columns, *rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--before-storm", action="store_true")
    arguments = parser.parse_args()
    directory = Path(shutil.copytree(arguments.scenario, arguments.output_directory))

    kiosks = {row["id"] for row in read_rows(directory / "nodes.csv") if row["kind"] == "kiosk"}
    channels = read_rows(directory / "channels.csv")
    account_balances: Counter[str] = Counter()
    channel_counts: Counter[str] = Counter()
    for channel in channels:
        for end in "ab":
            node, balance = channel[f"node_{end}"], int(channel[f"balance_{end}"])
            if node in kiosks:
                account_balances[node] += balance // 2
                channel_counts[node] += 1
                channel[f"balance_{end}"] = str(balance + balance // 2)

    if arguments.before_storm:
        write_rows(directory / "channels.csv", channels[0], (row.values() for row in channels))
        return
    write_rows(directory / "accounts.csv", ["node", "balance"], account_balances.items())
    [(gateway, _)] = channel_counts.most_common(1)
    duration_s = tomllib.loads((directory / "scenario.toml").read_text())["duration_s"]
    starts_s = range(WINDOW_START_S, int(duration_s), DAY_S)
    windows = ((start_s, start_s + WINDOW_LENGTH_S, gateway) for start_s in starts_s)
    write_rows(directory / "uplinks.csv", ["start_s", "end_s", "node"], windows)


if __name__ == "__main__":
    main()
