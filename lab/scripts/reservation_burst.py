#!/usr/bin/env python3
"""Times many reservations that open at once behind one relay, and close after a payment each.

Usage: reservation_burst.py MESHPAY_BINARY FUNDER_COUNT RESERVATION_COUNT...

Each count runs on new processes, which listen on a random loopback address.
"""

import collections
import contextlib
import http.client
import json
import pathlib
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

FUNDS = "100000.00"
TIMEOUT_S = 150


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after {TIMEOUT_S} s")
        time.sleep(0.02)


def measure_burst(
    binary: pathlib.Path, funder_count: int, reservation_count: int, stack: contextlib.ExitStack
) -> None:
    directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
    ip = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
    ledger = ["--data-dir", "ledger", "--ledger", f"{ip}:7400"]
    pool = stack.enter_context(ThreadPoolExecutor(32))

    def run_command(*arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        options: dict[str, Any] = {"cwd": directory, "stdout": subprocess.PIPE, "text": True}
        options["stderr"] = None if check else subprocess.DEVNULL
        return subprocess.run([binary, *arguments], check=check, **options)

    def start_process(*arguments: str) -> None:
        options: dict[str, Any] = {
            "cwd": directory,
            "stdout": subprocess.DEVNULL,
            "stderr": subprocess.DEVNULL,
        }
        process = stack.enter_context(subprocess.Popen([binary, *arguments], **options))
        stack.callback(process.kill)

    def send_burst(requests: Iterable[tuple[str, str, object]]) -> tuple[list[Any], float]:
        """Sends all requests before it reads an answer. Also returns the time of the first send."""
        calls = []
        for home, route, body in requests:
            address, token = (
                (directory / home / f"api.{it}").read_text().strip() for it in ("address", "token")
            )
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
            connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
            connection.connect()
            calls.append((connection, (method, f"/v1/{route}", data, headers)))
        start_time, answers = time.monotonic(), []
        for connection, arguments in calls:
            connection.request(*arguments)
        for connection, arguments in calls:
            with contextlib.closing(connection), connection.getresponse() as response:
                if response.status >= 300:
                    raise RuntimeError(
                        f"{arguments[1]} answered {response.status}: {response.read()!r}"
                    )
                answers.append(json.load(response))
        return answers, start_time

    def call_api(home: str, route: str, body: object = None) -> Any:
        return send_burst([(home, route, body)])[0][0]

    def start_node(index: int, home: str) -> str:
        link = ["--kiosk"] if home == "relay" else ["--neighbor", f"{ip}:7500"]
        run_command(
            "init", "--home", home, *ledger[2:], "--udp-listen", f"{ip}:{7500 + index}", *link
        )
        start_process("node", "--home", home)
        wait_until(lambda: run_command("status", "--home", home, check=False).returncode == 0)
        address = run_command("address", "--home", home).stdout.strip()
        run_command("ledger", "fund", *ledger, address, FUNDS)
        return address

    def open_channel(sender: str, receiver: str) -> None:
        run_command(
            "channel",
            "open",
            "--home",
            receiver,
            addresses[sender],
            "0.00",
            "--peer-deposit",
            FUNDS,
        )
        run_command("channel", "open", "--home", sender, addresses[receiver], FUNDS)

    def count_phases() -> collections.Counter[str]:
        lists = pool.map(lambda home: call_api(home, "reservations"), funders)
        return collections.Counter(it["phase"] for reservations in lists for it in reservations)

    def wait_for_end(phases: set[str]) -> None:
        """Polls one funder at a time, which leaves the processor to the nodes."""

        def has_ended(home: str) -> bool:
            return all(it["phase"] not in phases for it in call_api(home, "reservations"))

        for home in funders:
            wait_until(partial(has_ended, home))

    def pay_vendor(home: str) -> None:
        call_api(
            home,
            "payments",
            {**request, "amount_cents": 60, "id": random.randbytes(16).hex(), "wait": "final"},
        )

    start_process("ledger", "serve", "--data-dir", "ledger", "--listen", f"{ip}:7400")
    wait_until(lambda: run_command("ledger", "audit", *ledger, check=False).returncode == 0)
    funders = [f"funder{index}" for index in range(funder_count)]
    homes = ["relay", "vendor", *funders]
    addresses = dict(zip(homes, pool.map(start_node, range(len(homes)), homes), strict=True))
    open_channel("relay", "vendor")
    list(pool.map(open_channel, funders, ["relay"] * funder_count))
    wait_until(
        lambda: sum(it["phase"] == "open" for it in call_api("relay", "channels")) > funder_count
    )

    request = {
        "target": run_command("address", "--home", "vendor").stdout.strip(),
        "amount_cents": 100,
    }
    owners = [funders[index % funder_count] for index in range(reservation_count)]
    answers, start_time = send_burst((home, "reservations", request) for home in owners)
    wait_for_end({"opening"})
    open_s, open_count = time.monotonic() - start_time, count_phases()["open"]
    print(f"{open_count} of {reservation_count} open in {open_s:.2f} s; ", end="", flush=True)

    list(pool.map(pay_vendor, owners))
    _, start_time = send_burst(
        (home, f"reservations/{it['id']}/close", {})
        for home, it in zip(owners, answers, strict=True)
    )
    wait_for_end({"open", "closing"})
    print(f"all closed in {time.monotonic() - start_time:.2f} s")


if __name__ == "__main__":
    for count in sys.argv[3:]:
        with contextlib.ExitStack() as exit_stack:
            measure_burst(
                pathlib.Path(sys.argv[1]).resolve(), int(sys.argv[2]), int(count), exit_stack
            )
