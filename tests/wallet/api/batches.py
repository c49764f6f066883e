"""Usage: batches.py HOME ADDRESS ADDRESS. The Python side of a test in batches.rs."""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import meshpay

PAID, RUNNING = meshpay.BatchRowStatus.PAID, meshpay.BatchRowStatus.RUNNING


def wait_until(is_met: Callable[[], bool]) -> None:
    while not is_met():
        time.sleep(0.05)


def expect_error(wallet: meshpay.Wallet, request: meshpay.BatchRequest, expected: str) -> None:
    try:
        wallet.pay_batch(request)
    except meshpay.WalletError.Failed as error:
        assert expected in error.reason, error.reason
    else:
        raise AssertionError(f"expected an error with {expected!r}")


def check_batch(home: str, *addresses: str) -> None:
    """Stop the wallet while its second recipient is paused, and finish the batch after a start."""
    config = Path(home, "config.toml").read_text()
    wallet = meshpay.Wallet.start(home, config)
    # Without a sync, the second row would wait for its recipient's records, and start no payment.
    wallet.visit_ledger()
    wait_until(lambda: wallet.get_info().history == "complete")
    print("started", flush=True)
    wait_until(Path(home, "recipient-is-paused").exists)
    recipients = [meshpay.BatchRecipient(address=it, amount_cents=1000) for it in addresses]
    request = meshpay.BatchRequest(
        batch="Week 1", recipients=recipients, parallel_count=1, timeout_ms=80_000
    )
    mistyped = meshpay.BatchRequest(batch="Weak 1", recipients=recipients)
    with ThreadPoolExecutor() as executor:
        first_run = executor.submit(wallet.pay_batch, request)
        second_key = wallet.decode_target(meshpay.TextRequest(text=addresses[1])).payee_key
        wait_until(lambda: [it.payee_key for it in wallet.list_active_payments()] == [second_key])
        expect_error(wallet, mistyped, 'pass --after "Week 1"')
        wallet.stop()
        try:
            assert [row.status for row in first_run.result().rows] == [PAID, RUNNING]
        except meshpay.WalletError.Failed as error:
            assert error.code == meshpay.ErrorCode.INTERRUPTED, error.reason

    wallet = meshpay.Wallet.start(home, config)
    wait_until(lambda: not wallet.list_active_payments())
    # In a boot without a sync, the row is running while it waits for its recipient's records.
    assert wallet.get_info().history != "complete"
    forced = meshpay.BatchRequest(
        batch="Week 1", recipients=recipients, force=True, timeout_ms=2000
    )
    rows = wallet.pay_batch(forced).rows
    assert [row.status for row in rows] == [PAID, RUNNING] and rows[1].doubt, rows
    assert not wallet.list_active_payments()
    expect_error(wallet, mistyped, 'pass --after "Week 1"')
    print("restarted", flush=True)
    wait_until(lambda: wallet.get_info().known_channel_history == "complete")
    result = wallet.pay_batch(request)
    assert [row.status for row in result.rows] == [PAID, PAID], result
    assert result.summary.paid.amount_cents == 2000
    assert wallet.pay_batch(request) == result
    expect_error(wallet, mistyped, 'pass --after "Week 1"')
    request.recipients = recipients[:1] * 10_001
    expect_error(wallet, request, "the length of recipients is 10001; expected 1 to 10000")
    wallet.stop()


if __name__ == "__main__":
    check_batch(*sys.argv[1:])
