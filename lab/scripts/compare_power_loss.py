#!/usr/bin/env python3
"""Runs a scenario as processes on this machine, kills one worker, and simulates the same reboots.

The first worker gets SIGKILL, which ends its nodes. The script prints the table of
`compare_periods.py`, and leaves both runs and the output of `machine_time.py` in the directory.
"""

import argparse
import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).parent


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fault", type=float, nargs=2, metavar=("START_S", "END_S"), required=True)
    parser.add_argument("--worker-count", type=int, default=6)
    parser.add_argument("--worker-core-count", type=int, help="give each worker its own cores")
    parser.add_argument("--threads", default="1", help="of the simulation")
    return parser.parse_args()


def start_process(stack: ExitStack, command: list[str | Path]) -> subprocess.Popen[str]:
    """Starts `command` with both outputs in one pipe. `stack` kills it."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


def start_worker(
    stack: ExitStack, arguments: argparse.Namespace, index: int, address: str
) -> tuple[subprocess.Popen[str], str]:
    """Returns the worker's process, and the address on which it listens."""
    command = [arguments.binary, "cluster", "worker", arguments.scenario, "--listen", address]
    command += ["--data-dir", arguments.output_directory / f"worker-{index}"]
    if count := arguments.worker_core_count:
        cores = sorted(os.sched_getaffinity(0))[index * count : (index + 1) * count]
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
    process = start_process(stack, command)
    assert process.stdout
    line = process.stdout.readline()
    if not line.startswith("Listening on "):
        sys.exit(f"worker {index} did not start: {line}")
    return process, line.split()[-1]


def run_processes(stack: ExitStack, arguments: argparse.Namespace) -> None:
    directory, indices = arguments.output_directory, range(arguments.worker_count)
    workers = [start_worker(stack, arguments, index, "127.0.0.1:0") for index in indices]
    time_file = stack.enter_context((directory / "machine_time.csv").open("w"))
    monitor = subprocess.Popen([SCRIPT_DIRECTORY / "machine_time.py"], stdout=time_file)
    stack.enter_context(monitor)
    stack.callback(monitor.kill)
    command = [arguments.binary, "cluster", "run", arguments.scenario, "--out", directory / "real"]
    command += ["--host", "127.0.0.1", "--worker", ",".join(address for _, address in workers)]
    coordinator = start_process(stack, command)
    assert coordinator.stdout
    for line in coordinator.stdout:
        print(line, end="", flush=True)
        if "all nodes run" in line:
            storm_start_s = time.time() - float(line.split()[0])
            print(f"The storm starts at unix_s {storm_start_s:.0f}.", flush=True)
            (process, address), (start_s, end_s) = workers[0], arguments.fault
            time.sleep(max(0, storm_start_s + start_s - time.time()))
            process.kill()
            time.sleep(end_s - start_s)
            start_worker(stack, arguments, 0, address)
    print(f"The cluster run ended with exit code {coordinator.wait()}.", flush=True)


def main() -> None:
    arguments = parse_arguments()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    with ExitStack() as stack:
        run_processes(stack, arguments)
    real, faulty, simulated = (directory / name for name in ("real", "faulty", "simulated"))
    command = [SCRIPT_DIRECTORY / "replay_power_loss.py", arguments.scenario]
    period = subprocess.check_output([*command, real / "history.jsonl", faulty], text=True)
    print(period, end="", flush=True)
    command = [arguments.binary, "sim", faulty, "--out", simulated, "--skip-drain"]
    subprocess.run([*command, "--threads", arguments.threads], check=True, capture_output=True)
    command = [SCRIPT_DIRECTORY / "compare_periods.py", arguments.scenario, real, simulated]
    subprocess.run([*command, *period.split()[-3:]], check=True)


if __name__ == "__main__":
    main()
