#!/usr/bin/env python3
"""Measures the on-time share that dishonest devices cost the other payments of a town.

Simulates the town without them, and with each fault at each placement:

  kiosk, phone       the certified node of that kind with the most contact time with payees,
                     weighted by their payments
  hub                the kiosk with the most channels, other than the busiest payee
  uncertified-KIND   an extra node without funds or credential, with the contacts of `KIND`
  many               a random 2% of the phones and of the kiosks
  uncertified-many   an extra node beside each of those

Payments of a dishonest node, and those that have no path without one, count in neither run.
Exits with 1 if a run fails, times out or violates a promise.
"""

import argparse
import collections
import concurrent.futures
import gzip
import json
import pathlib
import random
import shutil
import subprocess
import sys

from kiosk_reboot import append_rows, read_rows

TOWN_OPTIONS = {
    "port-halder": ["--node-count", 1260, "--duration-s", 900],
    "scattered": ["--node-count", 630, "--duration-s", 1800],
}
FAULTS = ["blackhole", "forge_routes", "impersonate", "jam"]
UNCERTIFIED = "uncertified-"
PLACEMENTS = ["kiosk", "hub", "phone", "many"]
PLACEMENTS += [UNCERTIFIED + placement for placement in ("kiosk", "phone", "many")]
DISHONEST_SHARE = 0.02
FAULT_DURATION_S = 86_400


def select_nodes(town: pathlib.Path, placement: str) -> tuple[str, list[str]]:
    """Returns the busiest payee, and the nodes of `placement`: each has a channel and no fault."""
    payment_counts = collections.Counter(row["payee"] for row in read_rows(town / "payments.csv"))
    victim = payment_counts.most_common(1)[0][0]
    channels = read_rows(town / "channels.csv")
    candidates = {row[end] for row in channels for end in ("node_a", "node_b")}
    candidates -= {victim, *(row["node"] for row in read_rows(town / "faults.csv"))}
    nodes = [row for row in read_rows(town / "nodes.csv") if row["id"] in candidates]
    kiosks, phones = ([n["id"] for n in nodes if n["kind"] == kind] for kind in ("kiosk", "phone"))
    if placement == "many":
        generator = random.Random(0)
        return victim, [
            node
            for group in (kiosks, phones)
            for node in generator.sample(group, max(1, round(DISHONEST_SHARE * len(group))))
        ]
    scores: dict[str, float] = collections.defaultdict(float)
    for row in channels if placement == "hub" else read_rows(town / "contacts.csv"):
        for node, peer in ((row["node_a"], row["node_b"]), (row["node_b"], row["node_a"])):
            if placement == "hub":
                scores[node] += 1
            else:
                scores[node] += payment_counts[peer] * (float(row["end_s"]) - float(row["start_s"]))
    return victim, [max(phones if placement == "phone" else kiosks, key=scores.__getitem__)]


def add_uncertified_nodes(town: pathlib.Path, originals: list[str]) -> list[str]:
    """Adds a node with the kind and contacts of each of `originals`. Returns the new ids."""
    nodes = {row["id"]: row for row in read_rows(town / "nodes.csv")}
    new_ids = {node: str(index) for index, node in enumerate(originals, len(nodes))}
    append_rows(town / "nodes.csv", [[*(nodes[n] | {"id": new_ids[n]}).values()] for n in new_ids])
    contacts = [
        row | {end: new_ids[row[end]]}
        for row in read_rows(town / "contacts.csv")
        for end in ("node_a", "node_b")
        if row[end] in new_ids
    ]
    append_rows(town / "contacts.csv", [[*row.values()] for row in contacts])
    return list(new_ids.values())


def add_fault(town: pathlib.Path, fault: str, placement: str) -> None:
    victim, nodes = select_nodes(town, placement.removeprefix(UNCERTIFIED))
    if placement.startswith(UNCERTIFIED):
        nodes = add_uncertified_nodes(town, nodes)
    value = {"forge_routes": "1", "impersonate": victim}.get(fault, "")
    append_rows(town / "faults.csv", [[0, node, fault, FAULT_DURATION_S, value] for node in nodes])


def format_comparison(control: pathlib.Path, town: pathlib.Path) -> str:
    """Compares the results in the `run` subdirectories of `control` and `town`."""
    report = json.loads((town / "run/report.json").read_text())
    excluded_indices = set(report["attack"]["separate_indices"])
    payments = read_rows(control / "payments.csv")
    results = [read_rows(directory / "run/results.csv") for directory in (control, town)]
    cells = []
    for label, method in (("counter", "invoice"), ("remote", "address")):
        indices = {index for index, row in enumerate(payments) if row["method"] == method}
        indices -= excluded_indices
        before, after = (
            100 * sum(rows[index]["on_time"] == "true" for index in indices) / len(indices)
            for rows in results
        )
        cells.append(f"{len(indices)} {label}: {before:.1f}% {after - before:+.1f}")
    violation_count = report["verdict"]["violation_count"]
    return f"{', '.join(cells)}, {len(excluded_indices)} excluded, {violation_count} violations"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("preset", choices=TOWN_OPTIONS)
    parser.add_argument("--meshpay", default="target/release/meshpay")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--placements", nargs="+", choices=PLACEMENTS, default=PLACEMENTS)
    parser.add_argument("--seed", type=int, default=201)
    parser.add_argument("--job-count", type=int, default=8)
    parser.add_argument("--thread-count", type=int, default=1, help="of each simulation")
    parser.add_argument("--timeout-s", type=float, help="of each simulation")
    parser.add_argument("--out", dest="output_directory", type=pathlib.Path, required=True)
    args = parser.parse_args()

    def simulate_town(town: pathlib.Path) -> str | None:
        """Returns the error, if the run fails."""
        command = [args.meshpay, "sim", town, "--history", "none", "--out", town / "run"]
        command += ["--threads", str(args.thread_count)]
        with open(town / "sim.log", "w") as log:
            try:
                process = subprocess.run(command, stdout=log, stderr=log, timeout=args.timeout_s)
            except subprocess.TimeoutExpired:
                return f"timeout after {args.timeout_s} s, see {log.name}"
        return f"exit code {process.returncode}, see {log.name}" if process.returncode else None

    def measure_case(fault: str, placement: str) -> bool:
        """Prints the result, and returns whether both runs succeeded."""
        town = args.output_directory / f"{fault}-{placement}"
        shutil.copytree(control, town, ignore=shutil.ignore_patterns("run"), dirs_exist_ok=True)
        add_fault(town, fault, placement)
        error = simulate_town(town) or control_run.result()
        print(f"{fault}, {placement}: {error or format_comparison(control, town)}", flush=True)
        return error is None

    control = args.output_directory / "control"
    options = [args.preset, *TOWN_OPTIONS[args.preset], "--seed", args.seed, "--out", control]
    subprocess.run([args.meshpay, "scenario", "generate", *map(str, options)], check=True)
    for path in control.glob("*.gz"):
        path.with_suffix("").write_bytes(gzip.decompress(path.read_bytes()))
        path.unlink()
    with concurrent.futures.ThreadPoolExecutor(args.job_count) as executor:
        control_run = executor.submit(simulate_town, control)
        cases = [
            executor.submit(measure_case, fault, placement)
            for fault in args.faults
            for placement in args.placements
        ]
    sys.exit(0 if all(case.result() for case in cases) else 1)


if __name__ == "__main__":
    main()
