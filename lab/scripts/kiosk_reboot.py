#!/usr/bin/env python3
"""Measures how soon a kiosk with many channels is on time again after a reboot.

Generates `port-halder`, gives the kiosk with the most counter payments many channels. Twice a
second, a phone in its range pays the kiosk ("received") and a random channel peer of the kiosk
("relayed"). Simulates that town with and without the reboot, and prints how many of these payments
are on time, per 10 s from the restart.
"""

import argparse
import collections
import csv
import gzip
import pathlib
import random
import subprocess

DURATION_S = 180
FAULT_TIME_S = 70
OUTAGE_S = 10
BALANCE_CENTS = 100_000
WINDOW_S = 10

Row = dict[str, str]
# The role and the time of each payment, by index.
Payments = dict[int, tuple[str, float]]


def read_rows(path: pathlib.Path) -> list[Row]:
    """Reads the table at `path`, or its compressed form."""
    file = open(path, newline="") if path.exists() else gzip.open(f"{path}.gz", "rt", newline="")
    with file:
        return list(csv.DictReader(file))


def append_rows(path: pathlib.Path, rows: list[list[object]]) -> None:
    with open(path, "a", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def list_peers(rows: list[Row], node: str) -> list[tuple[str, Row]]:
    """Returns the other end and the row, for each row that names `node`."""
    ends = (("node_a", "node_b"), ("node_b", "node_a"))
    return [(row[other], row) for row in rows for own, other in ends if row[own] == node]


def extend_town(town: pathlib.Path, channel_count: int, seed: int) -> tuple[str, Payments]:
    """Adds channels and payments. Returns the kiosk and the new payments."""
    generator = random.Random(seed)
    kinds = {row["id"]: row["kind"] for row in read_rows(town / "nodes.csv")}
    payments = read_rows(town / "payments.csv")
    payees = [row["payee"] for row in payments if row["method"] == "invoice"]
    kiosk = collections.Counter(n for n in payees if kinds[n] == "kiosk").most_common(1)[0][0]
    contacts = list_peers(read_rows(town / "contacts.csv"), kiosk)

    def select_customer(time_s: float) -> str:
        return generator.choice(
            [
                peer
                for peer, row in contacts
                if kinds[peer] == "phone"
                and float(row["start_s"]) + 2 <= time_s <= float(row["end_s"]) - 5
            ]
        )

    times_s = [step / 2 for step in range(2 * (FAULT_TIME_S - 20), 2 * DURATION_S)]
    customers = [select_customer(time_s) for time_s in times_s]
    peers = {peer for peer, _ in list_peers(read_rows(town / "channels.csv"), kiosk)}
    phones = [node for node, kind in kinds.items() if kind == "phone" and node not in peers]
    generator.shuffle(phones)
    phones.sort(key=lambda phone: phone not in customers)
    new_peers = phones[: max(channel_count - len(peers), 1)]
    append_rows(
        town / "channels.csv", [[p, kiosk, BALANCE_CENTS, BALANCE_CENTS] for p in new_peers]
    )
    print(f"kiosk {kiosk}: {len(peers) + len(new_peers)} channels")

    added_payments = []
    for time_s, customer in zip(times_s, customers, strict=True):
        payee = generator.choice([peer for peer in new_peers if peer != customer])
        added_payments.append(("received", time_s, customer, kiosk))
        added_payments.append(("relayed", time_s, customer, payee))
    append_rows(town / "payments.csv", [[*row[1:], 100, 30, "invoice"] for row in added_payments])
    return kiosk, {index: row[:2] for index, row in enumerate(added_payments, len(payments))}


def print_shares(results_path: pathlib.Path, added_payments: Payments) -> None:
    flags_by_role: dict[str, dict[int, list[bool]]]
    flags_by_role = collections.defaultdict(lambda: collections.defaultdict(list))
    for row in read_rows(results_path):
        if payment := added_payments.get(int(row["index"])):
            role, time_s = payment
            start_s = int((time_s - FAULT_TIME_S - OUTAGE_S) // WINDOW_S * WINDOW_S)
            flags_by_role[role][start_s].append(row["on_time"] == "true")
    for role, windows in flags_by_role.items():
        cells = (f"{start_s} s: {sum(flags)}/{len(flags)}" for start_s, flags in windows.items())
        print(f"{results_path.parent.name}, {role}: {', '.join(cells)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--meshpay", default="target/release/meshpay")
    parser.add_argument("--channel-count", type=int, default=4000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", dest="output_directory", type=pathlib.Path, required=True)
    args = parser.parse_args()

    def run_meshpay(*arguments: object) -> None:
        subprocess.run([args.meshpay, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def simulate_town(name: str) -> None:
        directory = args.output_directory / name
        run_meshpay("sim", town, "--skip-drain", "--history", "none", "--out", directory)
        print_shares(directory / "results.csv", added_payments)

    town = args.output_directory / "town"
    options = ["--seed", args.seed, "--duration-s", DURATION_S, "--fault-rate", 0, "--out", town]
    run_meshpay("scenario", "generate", "port-halder", *options)
    kiosk, added_payments = extend_town(town, args.channel_count, args.seed)
    simulate_town("control")
    append_rows(town / "faults.csv", [[FAULT_TIME_S, kiosk, "reboot", OUTAGE_S, ""]])
    simulate_town("reboot")


if __name__ == "__main__":
    main()
