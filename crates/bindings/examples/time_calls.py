"""Times each call through the bindings and over HTTP, on one wallet.

Usage: time_calls.py HOME PAYEE

HOME is a wallet whose node is stopped, and that can pay 3.00 and the fees to the running PAYEE
(mpa1...). `meshpay` must be on the PATH. The two ways alternate, three times each.
"""

import collections
import contextlib
import http.client
import json
import pathlib
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Generator, Iterator
from typing import Any

import meshpay as m

ROUND_COUNT = 3
CALL_COUNT = 50

Arguments = tuple[object, ...]
Fields = dict[str, Any]


def list_calls(payee: str) -> Generator[tuple[str, Arguments, str, str, Fields | None], Any, None]:
    """Yields (method of the bindings, its arguments, HTTP method, path, body), in a valid order.

    The caller sends each result back, since later calls name what earlier ones created.
    """
    payment_id = m.create_payment_id()
    yield "get_info", (), "GET", "/v1/info", None
    yield "get_funds", (), "GET", "/v1/funds", None
    body: Fields = {"is_dry_run": True}
    yield "prepare_for_outage", (m.PrepareRequest(**body),), "POST", "/v1/prepare", body
    body = {"target": payee, "amount_cents": 1}
    yield "create_quote", (m.QuoteRequest(**body),), "POST", "/v1/quotes", body
    body = {"amount_cents": 1}
    id = yield "create_invoice", (m.InvoiceRequest(**body),), "POST", "/v1/invoices", body
    yield "get_invoice", (id, m.WaitQuery()), "GET", f"/v1/invoices/{id}", None
    yield "cancel_invoice", (id,), "POST", f"/v1/invoices/{id}/cancel", None
    yield "list_invoices", (m.InvoiceQuery(limit=10),), "GET", "/v1/invoices?limit=10", None
    yield "decode_target", (m.TextRequest(text=payee),), "POST", "/v1/decode", {"text": payee}
    body = {"id": payment_id, "target": payee, "amount_cents": 1}
    request = m.PayRequest(**body, wait=m.Wait.FINAL)
    yield "create_payment", (request,), "POST", "/v1/payments", {**body, "wait": "final"}
    yield "get_payment", (payment_id, m.WaitQuery()), "GET", f"/v1/payments/{payment_id}", None
    yield "cancel_payment", (payment_id,), "POST", f"/v1/payments/{payment_id}/cancel", None
    yield "list_active_payments", (), "GET", "/v1/payments", None
    yield "list_history", (m.HistoryQuery(limit=10),), "GET", "/v1/history?limit=10", None
    yield "get_takings", (m.TakingsQuery(),), "GET", "/v1/takings", None
    yield "list_channels", (), "GET", "/v1/channels", None
    yield "list_reservations", (), "GET", "/v1/reservations", None
    body = {"name": "Timing", "address": payee}
    key = yield "save_payee", (m.PayeeRequest(**body),), "POST", "/v1/payees", body
    yield "list_payees", (), "GET", "/v1/payees", None
    yield "remove_payee", (key,), "DELETE", f"/v1/payees/{key}", None


@contextlib.contextmanager
def start_bindings(home: pathlib.Path) -> Iterator[Callable[..., Fields]]:
    wallet = m.Wallet.start(str(home), (home / "config.toml").read_text())

    def call(name: str, arguments: Arguments, *_: object) -> Fields:
        return getattr(getattr(wallet, name)(*arguments), "__dict__", {})

    try:
        yield call
    finally:
        wallet.stop()


@contextlib.contextmanager
def start_http(home: pathlib.Path) -> Iterator[Callable[..., Fields]]:
    node = subprocess.Popen(["meshpay", "node", "--home", home], stderr=subprocess.DEVNULL)
    try:
        while not (home / "api.address").exists():
            assert node.poll() is None, "the node has exited"
            time.sleep(0.05)
        connection = http.client.HTTPConnection((home / "api.address").read_text().strip())
        token = (home / "api.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

        def call(
            _name: str, _arguments: Arguments, method: str, path: str, body: Fields | None
        ) -> Fields:
            connection.request(method, path, json.dumps(body).encode() if body else None, headers)
            response = connection.getresponse()
            result = json.loads(response.read())
            assert response.status == 200, result
            return result if isinstance(result, dict) else {}

        yield call
    finally:
        node.terminate()
        node.wait()


def main(home: str, payee: str) -> None:
    times_us: dict[str, tuple[list[float], list[float]]] = collections.defaultdict(lambda: ([], []))
    for index, start in list(enumerate((start_bindings, start_http))) * ROUND_COUNT:
        with start(pathlib.Path(home)) as call:
            # The channels resume meanwhile.
            time.sleep(3)
            for _ in range(CALL_COUNT):
                calls, identifier = list_calls(payee), None
                with contextlib.suppress(StopIteration):
                    while True:
                        step = calls.send(identifier)
                        start_ns = time.perf_counter_ns()
                        fields = call(*step)
                        times_us[step[0]][index].append((time.perf_counter_ns() - start_ns) / 1000)
                        assert not fields.get("failure"), fields
                        identifier = fields.get("id") or fields.get("key")
    print("| Call | Bindings, median µs | HTTP, median µs |\n| --- | --- | --- |")
    for name, columns in times_us.items():
        print(f"| `{name}` |", " | ".join(f"{statistics.median(it):,.0f}" for it in columns), "|")


if __name__ == "__main__":
    main(*sys.argv[1:])
