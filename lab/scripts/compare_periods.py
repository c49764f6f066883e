#!/usr/bin/env python3
"""Prints a Markdown table of the counter payments of runs before, during and after a fault.

A payment belongs to the period of its offer. The times are the seconds from the offer until the
payer holds the receipt, of the saved payments.
"""

import argparse
import csv
import math
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

COLUMNS = ["period", "run", "offered", "on time, %", "saved, %", "median", "p99", "max", "late"]


@dataclass
class Payment:
    offer_s: float
    receipt_delay_s: float | None
    # None if the payment was on time.
    late_cause: str | None


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def read_counter_payments(scenario: Path, run: Path) -> list[Payment]:
    offers, payments = read_rows(scenario / "payments.csv"), []
    for result in read_rows(run / "results.csv"):
        offer = offers[int(result["index"])]
        if offer["method"] == "invoice":
            offer_s = float(offer["time_s"])
            delay_s = float(result["finished_s"]) - offer_s if result["status"] == "saved" else None
            cause = None if result["on_time"] == "true" else result["cause"]
            payments.append(Payment(offer_s, delay_s, cause))
    return payments


def format_cells(payments: list[Payment]) -> list[str]:
    """Returns the cells from `offered` on, for at least one payment."""
    delays_s = sorted(it.receipt_delay_s for it in payments if it.receipt_delay_s is not None)
    causes = Counter(it.late_cause for it in payments if it.late_cause is not None)
    counts = [len(payments) - causes.total(), len(delays_s)]
    ranks = [math.ceil(share * len(delays_s)) for share in (0.5, 0.99, 1.0)]
    return [
        str(len(payments)),
        *(f"{100 * count / len(payments):.1f}" for count in counts),
        *(f"{delays_s[rank - 1]:.2f}" if rank else "-" for rank in ranks),
        ", ".join(f"{count} {cause}" for cause, count in causes.most_common()),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("runs", type=Path, nargs="+", help="directories with a results.csv")
    parser.add_argument("--fault", type=float, nargs=2, metavar=("START_S", "END_S"), required=True)
    parser.add_argument("--recovery-s", type=float, default=60.0)
    arguments = parser.parse_args()
    start_s, end_s = arguments.fault
    recovery_end_s = end_s + arguments.recovery_s
    periods = {
        "before": (0.0, start_s),
        "during": (start_s, end_s),
        f"the next {arguments.recovery_s:g} s": (end_s, recovery_end_s),
        "later": (recovery_end_s, math.inf),
        "all": (0.0, math.inf),
    }
    runs = {run: read_counter_payments(arguments.scenario, run) for run in arguments.runs}
    rows = [COLUMNS, ["---"] * len(COLUMNS)]
    for period, (first_s, last_s) in periods.items():
        for run, payments in runs.items():
            if selected := [it for it in payments if first_s <= it.offer_s < last_s]:
                rows.append([period, run.name, *format_cells(selected)])
    for row in rows:
        print("|", " | ".join(row), "|")


if __name__ == "__main__":
    main()
