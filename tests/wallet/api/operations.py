"""Usage: operations.py DIRECTORY OPERATION_ID... The Python side of a test in embedding.rs."""

import sys

import meshpay


def check_operations(directory: str, *operation_ids: str) -> None:
    """Check that each operation is a method, and call the two whose answer is not JSON."""
    wallet = meshpay.Wallet.start(directory, "", meshpay.create_wallet(directory))
    missing_ids = [name for name in operation_ids if not hasattr(wallet, name)]
    assert missing_ids == ["stream_events"], missing_ids
    assert wallet.get_metrics().endswith("# EOF\n")
    assert "<svg" in wallet.render_qr_code(meshpay.TextRequest(text=wallet.get_info().address))
    wallet.stop()


if __name__ == "__main__":
    check_operations(*sys.argv[1:])
