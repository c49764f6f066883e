"""A wallet with a link of its own: it opens a channel, pays, is paid, and stops in mid-payment.

Usage: wallet.py DIRECTORY LEDGER GATEWAY PEER PAYEE

GATEWAY is HOST:PORT of a node that takes frames over TCP, each after a 2-byte length. That stands
in for Bluetooth. PEER and PAYEE are addresses (mpa1...).
"""

import queue
import socket
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import meshpay

MTU_BYTES = 244
LINK = 0


class TcpRadio(meshpay.Radio):
    def __init__(self, gateway: str) -> None:
        host, port = gateway.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.frames: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()

    # The node calls these two methods from its own thread, so they must not block.
    def send_frame(self, link: int, bytes: bytes) -> None:
        self.frames.put(bytes)

    def reset_links(self) -> None:
        self.frames.put(None)

    def stop_scanning(self, check_in_delay_ms: int) -> None:
        """A phone would end its links here, and set an alarm. One TCP connection costs nothing."""

    def start_scanning(self) -> None:
        """A phone would scan for neighbors here, and hold a wake lock."""

    def attach_wallet(self, wallet: meshpay.Wallet) -> None:
        wallet.report_link_up(LINK, MTU_BYTES)
        for loop in (self.write_frames, self.read_frames):
            threading.Thread(target=loop, args=(wallet,), daemon=True).start()

    def write_frames(self, wallet: meshpay.Wallet) -> None:
        # The reader reports the end of the connection.
        with suppress(OSError), self.socket:
            for frame in iter(self.frames.get, None):
                self.socket.sendall(len(frame).to_bytes(2, "big") + frame)
                wallet.report_frame_sent(LINK)
            self.socket.shutdown(socket.SHUT_RDWR)

    def read_frames(self, wallet: meshpay.Wallet) -> None:
        with suppress(OSError), self.socket.makefile("rb") as stream:
            while header := stream.read(2):
                wallet.report_frame_received(LINK, stream.read(int.from_bytes(header, "big")))
        wallet.report_link_down(LINK)


def start_wallet(
    directory: str, key: bytes, ledger: str, gateway: str
) -> tuple[meshpay.Wallet, TcpRadio]:
    radio = TcpRadio(gateway)
    wallet = meshpay.Wallet.start(directory, f'ledger = "{ledger}"', key, radio)
    radio.attach_wallet(wallet)
    return wallet, radio


def wait_until(is_met: Callable[[], bool]) -> None:
    while not is_met():
        time.sleep(0.2)


def main(directory: str, ledger: str, gateway: str, peer: str, payee: str) -> None:
    # An app keeps the key in the platform's key store.
    key = meshpay.create_wallet(directory)
    wallet, radio = start_wallet(directory, key, ledger, gateway)
    print("address", wallet.get_info().address, flush=True)

    wait_until(lambda: wallet.visit_ledger().balance.account_cents >= 5000)
    wallet.open_channel(meshpay.OpenChannelRequest(peer=peer, deposit_cents=5000))
    wait_until(lambda: wallet.visit_ledger().balance.max_sendable_cents > 0)

    request = meshpay.PayRequest(
        id=meshpay.create_payment_id(),
        is_first=True,
        target=payee,
        amount_cents=250,
        wait=meshpay.Wait.FINAL,
    )
    print("payment", wallet.create_payment(request).status.name, flush=True)

    purchases = [meshpay.PastPurchase(payee=payee, amount_cents=250)]
    plan = wallet.prepare_for_outage(meshpay.PrepareRequest(purchases=purchases, is_dry_run=True))
    assert 0 < plan.reservations[0].amount_cents < wallet.get_funds().balance.channel_funds_cents

    events = wallet.subscribe_events()
    print(
        "invoice", wallet.create_invoice(meshpay.InvoiceRequest(amount_cents=100)).text, flush=True
    )
    event: Any = next(it for it in iter(events.wait_for_event, None) if it.is_received())
    print("received", event.receipt.amount_cents, flush=True)

    # An app stores the request before it sends it, and repeats it after a restart.
    request = meshpay.PayRequest(
        id=meshpay.create_payment_id(), is_first=True, target=payee, amount_cents=400
    )
    print("stopping at", wallet.create_payment(request).status.name, flush=True)
    wallet.stop()
    radio.reset_links()

    wallet, radio = start_wallet(directory, key, ledger, gateway)
    request.is_first, request.is_repeat, request.wait = False, True, meshpay.Wait.FINAL
    payment = wallet.create_payment(request)
    print("restarted", payment.status.name, payment.receipt, flush=True)
    wait_until(lambda: wallet.get_info().statistics.busy_channel_count == 0)
    print("balance", wallet.get_info().balance.balance_cents, flush=True)
    wallet.stop()


if __name__ == "__main__":
    main(*sys.argv[1:])
