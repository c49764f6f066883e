#!/usr/bin/env python3
"""Replays a scenario's payments by maximum flow, and names the cut that refuses each one.

The radio is perfect, every node relays, and a payment may split without limit. Whether a payment
fits then depends only on the earlier payments' ends and amounts, and not on their routes. So no
router and no circular rebalancing can pay one that it refuses, after the same earlier ones.
It prints each day's shares of the counter payments.
"""

import argparse
import csv
import gzip
import random
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

DAY_S = 86_400
# A phone that is offered this many counter payments a day counts as a vendor.
MIN_DAILY_SALE_COUNT = 4
UNLIMITED_CENTS = 10**15
OUTCOMES = ["funded", "payer_lacks_money", "payee_full", "phones_near_payer", "other_cut"]
CHANNEL_CLASSES = ["kiosk-kiosk", "kiosk-vendor", "kiosk-resident"]

# By sender and receiver.
Balances = dict[str, dict[str, int]]
Row = dict[str, str]


def read_table(scenario: Path, name: str) -> list[Row]:
    path = scenario / f"{name}.csv"
    with path.open() if path.exists() else gzip.open(f"{path}.gz", "rt") as file:
        return list(csv.DictReader(file))


def classify_nodes(nodes: list[Row], payments: list[Row]) -> dict[str, str]:
    """Returns `kiosk`, `vendor` or `resident` for each node id."""
    sale_counts = Counter(row["payee"] for row in payments if row["method"] == "invoice")
    min_sale_count = MIN_DAILY_SALE_COUNT * max(1, float(payments[-1]["time_s"]) / DAY_S)
    roles = {}
    for node in nodes:
        phone_role = "vendor" if sale_counts[node["id"]] >= min_sale_count else "resident"
        roles[node["id"]] = "kiosk" if node["kind"] == "kiosk" else phone_role
    return roles


def load_balances(channels: list[Row], roles: dict[str, str], unlimited: list[str]) -> Balances:
    balances: Balances = defaultdict(dict)
    for channel in channels:
        for side, other_side in [("a", "b"), ("b", "a")]:
            sender, receiver = channel[f"node_{side}"], channel[f"node_{other_side}"]
            is_unlimited = f"{roles[sender]}-{roles[receiver]}" in unlimited
            balance = UNLIMITED_CENTS if is_unlimited else int(channel[f"balance_{side}"])
            balances[sender][receiver] = balance
    return balances


def pool_resident_money(balances: Balances, roles: dict[str, str]) -> None:
    """Moves each resident's money out of its channels with residents, into one with a kiosk.

    A resident without one gets a channel in which the kiosk deposits as much as the resident.
    """
    kiosks = [node for node, role in roles.items() if role == "kiosk"]
    for index, resident in enumerate(node for node, role in roles.items() if role == "resident"):
        own = balances[resident]
        peers = [peer for peer in own if roles[peer] == "resident"]
        amount = sum(own[peer] for peer in peers)
        own.update(dict.fromkeys(peers, 0))
        kiosk = next((peer for peer in own if roles[peer] == "kiosk"), kiosks[index % len(kiosks)])
        own[kiosk] = own.get(kiosk, 0) + amount
        balances[kiosk].setdefault(resident, amount)


def iter_tree_path(parents: dict[str, str | None], node: str | None) -> Iterator[str]:
    while node is not None:
        yield node
        node = parents[node]


def find_path(balances: Balances, payer: str, payee: str) -> list[str] | None:
    """Returns a short path on which every hop has a balance, by a search from both ends."""
    trees: list[dict[str, str | None]] = [{payer: None}, {payee: None}]
    frontiers = [[payer], [payee]]
    while all(frontiers):
        side = int(len(frontiers[1]) < len(frontiers[0]))
        frontier, frontiers[side] = frontiers[side], []
        for node in frontier:
            for peer, balance in balances[node].items():
                if peer in trees[side] or not (balances[peer][node] if side else balance):
                    continue
                trees[side][peer] = node
                if peer in trees[1 - side]:
                    first, second = (list(iter_tree_path(tree, peer)) for tree in trees)
                    return first[::-1] + second[1:]
                frontiers[side].append(peer)
    return None


def reaches_kiosk(balances: Balances, roles: dict[str, str], payer: str) -> bool:
    """Returns whether hops that have a balance lead from `payer` to any kiosk."""
    queue, visited = [payer], {payer}
    for node in queue:
        if roles[node] == "kiosk":
            return True
        peers = [peer for peer, cents in balances[node].items() if cents and peer not in visited]
        visited.update(peers)
        queue.extend(peers)
    return False


def move_amount(balances: Balances, path: list[str], amount: int) -> None:
    for sender, receiver in pairwise(path):
        balances[sender][receiver] -= amount
        balances[receiver][sender] += amount


def replay_payment(balances: Balances, roles: dict[str, str], row: Row, is_lost: bool) -> str:
    """Returns one of `OUTCOMES`. A funded payment changes `balances`, unless it `is_lost`."""
    payer, payee, remaining = row["payer"], row["payee"], int(row["amount"])
    if sum(balances[payer].values()) < remaining:
        return "payer_lacks_money"
    if sum(balances[peer][payee] for peer in balances[payee]) < remaining:
        return "payee_full"
    parts = []
    while remaining and (path := find_path(balances, payer, payee)):
        amount = min(remaining, *(balances[sender][to] for sender, to in pairwise(path)))
        move_amount(balances, path, amount)
        parts.append((path, amount))
        remaining -= amount
    outcome = "funded"
    if remaining:
        outcome = "other_cut" if reaches_kiosk(balances, roles, payer) else "phones_near_payer"
    if remaining or is_lost:
        for path, amount in parts:
            move_amount(balances, path, -amount)
    return outcome


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument(
        "--unlimited",
        action="append",
        default=[],
        choices=CHANNEL_CLASSES,
        help="give the kiosks unlimited funds in these channels; repeatable",
    )
    parser.add_argument(
        "--pooled", action="store_true", help="put each resident's money in one kiosk channel"
    )
    parser.add_argument(
        "--loss-percent",
        type=float,
        default=0,
        help="lose this share of the funded payments at random, as a radio would",
    )
    arguments = parser.parse_args()
    payments = read_table(arguments.scenario, "payments")
    if not payments:
        parser.error(f"{arguments.scenario} has no payments")
    payments.sort(key=lambda row: float(row["time_s"]))
    roles = classify_nodes(read_table(arguments.scenario, "nodes"), payments)
    channels = read_table(arguments.scenario, "channels")
    balances = load_balances(channels, roles, arguments.unlimited)
    if arguments.pooled:
        if "kiosk" not in roles.values():
            parser.error(f"--pooled needs a kiosk, and {arguments.scenario} has none")
        pool_resident_money(balances, roles)

    generator = random.Random(0)
    counts_by_day: dict[int, Counter[str]] = defaultdict(Counter)
    for row in payments:
        is_lost = 100 * generator.random() < arguments.loss_percent
        outcome = replay_payment(balances, roles, row, is_lost)
        if row["method"] == "invoice":
            day = int(float(row["time_s"]) // DAY_S) + 1
            counts_by_day[day]["lost" if is_lost and outcome == "funded" else outcome] += 1
    columns = [*OUTCOMES, "lost"]
    print("day,counter_offered", *(f"{column}_percent" for column in columns), sep=",")
    for day, counts in counts_by_day.items():
        shares = (f"{100 * counts[column] / counts.total():.1f}" for column in columns)
        print(day, counts.total(), *shares, sep=",")


if __name__ == "__main__":
    main()
