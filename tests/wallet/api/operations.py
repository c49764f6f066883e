"""Usage: operations.py DIRECTORY OPERATION_ID... The Python side of a test in embedding.rs."""

import sys

import meshpay


def check_operations(directory: str, *operation_ids: str) -> None:
    """Check that each operation is a method, and call those with an export of their own."""
    wallet = meshpay.Wallet.start(directory, "", meshpay.create_wallet(directory))
    missing_ids = [name for name in operation_ids if not hasattr(wallet, name)]
    assert missing_ids == ["stream_events"], missing_ids
    assert wallet.get_metrics().endswith("# EOF\n")
    assert "<svg" in wallet.render_qr_code(meshpay.TextRequest(text=wallet.get_info().address))
    verdict = wallet.verify_receipt(meshpay.ReceiptRequest(receipt="mpr1"))
    assert not verdict.is_valid
    assert wallet.scan_frame(8, bytes(64)).texts == []
    try:
        wallet.decode_target(meshpay.TextRequest(text="hello"))
        raise AssertionError("expected an error")
    except meshpay.WalletError.Failed as error:
        assert error.summary.code == "error_foreign_code", error.summary
    wallet.stop()


if __name__ == "__main__":
    check_operations(*sys.argv[1:])
