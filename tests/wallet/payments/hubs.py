"""Usage: hubs.py HOME open HUB, or hubs.py HOME pay INVOICE... The Python side of hubs.rs."""

import sys
import time
from pathlib import Path

import meshpay


def open_hub_channel(wallet: meshpay.Wallet, hub: str) -> None:
    request = meshpay.ReservationRequest(target=hub, amount_cents=2000, is_hub=True)
    assert wallet.open_reservation(request).is_hub
    while (phase := wallet.list_reservations()[0].phase) == meshpay.ReservationPhase.OPENING:
        time.sleep(0.05)
    assert phase == meshpay.ReservationPhase.OPEN, phase


def pay_invoices(wallet: meshpay.Wallet, *invoices: str) -> None:
    reservation_id = wallet.list_reservations()[0].id
    for invoice in invoices:
        request = meshpay.PayRequest(
            id=meshpay.create_payment_id(), is_first=True, target=invoice, wait=meshpay.Wait.FINAL
        )
        payment = wallet.create_payment(request)
        assert payment.status == meshpay.PaymentStatus.SAVED, payment
        assert payment.hub_reservation_id == reservation_id, payment
    assert wallet.get_funds().balance.payable_through_hubs_cents > 0


def main(home: str, action: str, *arguments: str) -> None:
    wallet = meshpay.Wallet.start(home, Path(home, "config.toml").read_text(), None)
    if action == "open":
        open_hub_channel(wallet, *arguments)
    else:
        pay_invoices(wallet, *arguments)
    wallet.stop()


if __name__ == "__main__":
    main(*sys.argv[1:])
