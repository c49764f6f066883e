#!/usr/bin/env python3
"""Measures how soon a kiosk with many channels is on time again after a reboot.

Generates `port-halder`, gives the kiosk with the most counter payments CHANNEL_COUNT channels, and
lets the phones in its range pay it twice a second. Simulates that town with and without the reboot,
and prints the on-time share of these payments per 5 s after the restart.
"""

import argparse
import collections
import csv
import gzip
import pathlib
import random
import subprocess

DURATION_S = 300
FAULT_TIME_S = 120
OUTAGE_S = 10
BALANCE_CENTS = 100_000
WINDOW_S = 5


def read_rows(path):
    """Reads the table at `path`, or its compressed form."""
    file = open(path, newline="") if path.exists() else gzip.open(f"{path}.gz", "rt", newline="")
    with file:
        return list(csv.DictReader(file))


def append_rows(path, rows):
    with open(path, "a", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def list_peers(rows, node):
    """Returns the other end and the row, for each row that names `node`."""
    ends = (("node_a", "node_b"), ("node_b", "node_a"))
    return [(row[other], row) for row in rows for own, other in ends if row[own] == node]


def extend_town(town, channel_count, seed):
    """Adds the channels and the payments. Returns the kiosk and the added payments' times by index."""
    generator = random.Random(seed)
    kinds = {row["id"]: row["kind"] for row in read_rows(town / "nodes.csv")}
    payments = read_rows(town / "payments.csv")
    payees = [row["payee"] for row in payments if row["method"] == "invoice"]
    kiosk = collections.Counter(n for n in payees if kinds[n] == "kiosk").most_common(1)[0][0]
    contacts = list_peers(read_rows(town / "contacts.csv"), kiosk)
    added_payments = []
    for step in range(2 * (FAULT_TIME_S - 30), 2 * (DURATION_S - 30)):
        time_s = step / 2
        payers = [
            peer
            for peer, row in contacts
            if kinds[peer] == "phone" and float(row["start_s"]) + 2 <= time_s <= float(row["end_s"]) - 5
        ]
        if payers:
            added_payments.append([time_s, generator.choice(payers), kiosk, 100, 30, "invoice"])
    append_rows(town / "payments.csv", added_payments)

    peers = {peer for peer, _ in list_peers(read_rows(town / "channels.csv"), kiosk)}
    phones = [node for node, kind in kinds.items() if kind == "phone" and node not in peers]
    generator.shuffle(phones)
    payers = {row[1] for row in added_payments}
    phones.sort(key=lambda phone: phone not in payers)
    new_peers = phones[: max(channel_count - len(peers), 0)]
    append_rows(town / "channels.csv", [[p, kiosk, BALANCE_CENTS, BALANCE_CENTS] for p in new_peers])
    print(f"kiosk {kiosk}: {len(peers) + len(new_peers)} channels")
    return kiosk, {len(payments) + index: row[0] for index, row in enumerate(added_payments)}


def print_shares(results_path, times_s):
    windows = collections.defaultdict(list)
    for row in read_rows(results_path):
        if (time_s := times_s.get(int(row["index"]))) is not None:
            start_s = int((time_s - FAULT_TIME_S - OUTAGE_S) // WINDOW_S * WINDOW_S)
            windows[start_s].append(row["on_time"] == "true")
    cells = (f"{start_s} s: {sum(flags)}/{len(flags)}" for start_s, flags in sorted(windows.items()))
    print(f"{results_path.parent.name}: {', '.join(cells)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--meshpay", default="target/release/meshpay")
    parser.add_argument("--channel-count", type=int, default=4000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--out", dest="output_directory", type=pathlib.Path, required=True)
    args = parser.parse_args()

    def run_meshpay(*arguments):
        subprocess.run([args.meshpay, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def simulate_town(name):
        directory = args.output_directory / name
        run_meshpay("sim", town, "--skip-drain", "--history", "none", "--out", directory)
        print_shares(directory / "results.csv", times_s)

    town = args.output_directory / "town"
    options = ["--seed", args.seed, "--duration-s", DURATION_S, "--fault-rate", 0, "--out", town]
    run_meshpay("scenario", "generate", "port-halder", *options)
    kiosk, times_s = extend_town(town, args.channel_count, args.seed)
    simulate_town("control")
    append_rows(town / "faults.csv", [[FAULT_TIME_S, kiosk, "reboot", OUTAGE_S, ""]])
    simulate_town("reboot")


if __name__ == "__main__":
    main()
