#!/usr/bin/env python3
"""Prints, as CSV and until it is interrupted, how a Linux machine spends each interval.

The first five figures are shares of all cores' time. `disk_busy` is the share of the interval in
which the busiest disk had a request.
"""

import argparse
import time
from pathlib import Path

CPU_FIELDS = {"user": (0, 1), "kernel": (2, 5, 6), "disk_wait": (4,), "stolen": (7,), "idle": (3,)}


def read_rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_counters() -> tuple[list[int], dict[str, int], int]:
    """Returns the cores' ticks by state, each disk's busy milliseconds, and the bytes sent."""
    ticks = [int(value) for value in read_rows("/proc/stat")[0][1:9]]
    busy_ms = {row[2]: int(row[12]) for row in read_rows("/proc/diskstats")}
    sent_bytes = sum(int(row[9]) for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo:")
    return ticks, busy_ms, sent_bytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval-s", type=float, default=10.0)
    interval_s = parser.parse_args().interval_s
    print("unix_s", *CPU_FIELDS, "disk_busy", "sent_bytes_per_s", sep=",")
    old_ticks, old_busy_ms, old_sent_bytes = read_counters()
    while True:
        time.sleep(interval_s)
        ticks, busy_ms, sent_bytes = read_counters()
        elapsed = [new - old for new, old in zip(ticks, old_ticks, strict=True)]
        shares = [
            sum(elapsed[index] for index in indices) / sum(elapsed)
            for indices in CPU_FIELDS.values()
        ]
        disk_ms = max(
            (value - old_busy_ms.get(name, value) for name, value in busy_ms.items()), default=0
        )
        cells = [f"{share:.4f}" for share in [*shares, disk_ms / 1000 / interval_s]]
        print(
            round(time.time()),
            *cells,
            round((sent_bytes - old_sent_bytes) / interval_s),
            sep=",",
            flush=True,
        )
        old_ticks, old_busy_ms, old_sent_bytes = ticks, busy_ms, sent_bytes


if __name__ == "__main__":
    main()
