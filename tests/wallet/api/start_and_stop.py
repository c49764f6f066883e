"""Usage: start_and_stop.py FUNCTION DIRECTORY. The Python side of start_and_stop.rs."""

import contextlib
import fcntl
import multiprocessing
import os
import random
import resource
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import meshpay


class LoopbackRadio(meshpay.Radio):
    """Passes each frame from `own_wallet` to `peer_wallet`."""

    own_wallet: meshpay.Wallet
    peer_wallet: meshpay.Wallet

    def __init__(self) -> None:
        self.has_sent = threading.Event()

    def send_frame(self, link: int, frame: bytes) -> None:
        self.peer_wallet.report_frame_received(link, frame)
        self.own_wallet.report_frame_sent(link)
        self.has_sent.set()

    def reset_links(self) -> None:
        raise AssertionError("the wallet's storage has failed")


def exit_without_stop(directory: str) -> None:
    """Return while two wallets exchange frames."""
    first, second = radios = LoopbackRadio(), LoopbackRadio()
    for index, radio in enumerate(radios):
        path = f"{directory}/{index}"
        radio.own_wallet = meshpay.Wallet.start(path, "", meshpay.create_wallet(path), radio)
    first.peer_wallet, second.peer_wallet = second.own_wallet, first.own_wallet
    for link in range(20):
        for radio in radios:
            radio.own_wallet.report_link_up(link, 20)
    assert first.has_sent.wait(timeout=90)


def stop_and_lock(wallet: meshpay.Wallet, directory: str, barrier: threading.Barrier) -> None:
    """Raise BlockingIOError if the node holds `directory` after its stop."""
    descriptor = os.open(os.path.join(directory, "home.lock"), os.O_RDONLY)
    barrier.wait()
    wallet.stop()
    fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    os.close(descriptor)


def stop_from_two_threads(directory: str) -> None:
    key = meshpay.create_wallet(directory)
    for _ in range(20):
        arguments = meshpay.Wallet.start(directory, "", key), directory, threading.Barrier(2)
        with ThreadPoolExecutor(2) as executor:
            for future in [executor.submit(stop_and_lock, *arguments) for _ in range(2)]:
                future.result()


def restart_beside_worker(directory: str, config: str = "") -> None:
    key = meshpay.create_wallet(directory)
    wallet = meshpay.Wallet.start(directory, config, key)
    worker = multiprocessing.get_context("fork").Process(target=signal.pause)
    worker.start()
    try:
        wallet.stop()
        meshpay.Wallet.start(directory, config, key).stop()
    finally:
        worker.kill()
        worker.join()


def restart_with_port_beside_worker(directory: str) -> None:
    host = ".".join(str(random.randrange(1, 255)) for _ in range(3))
    restart_beside_worker(directory, f"udp_listen = '127.{host}:7500'")


def call_from_radio_callback(directory: str) -> None:
    """Check that a callback's call is refused, and that its stop takes effect."""
    codes, has_returned = [], threading.Event()

    class CallingRadio(meshpay.Radio):
        def send_frame(self, link: int, frame: bytes) -> None:
            status = meshpay.DeviceStatus(
                battery_percent=10,
                is_charging=False,
                is_screen_on=False,
                is_background_restricted=False,
            )
            for call in (wallet.get_info, lambda: wallet.report_device_status(status)):
                try:
                    call()
                except meshpay.WalletError.Failed as error:
                    codes.append(error.code)
            wallet.stop()
            has_returned.set()

    key = meshpay.create_wallet(directory)
    wallet = meshpay.Wallet.start(directory, 'kind = "kiosk"', key, CallingRadio())
    wallet.report_link_up(1, 244)
    if not has_returned.wait(timeout=60):
        # An orderly exit would wait for the node.
        os._exit(1)
    assert codes[:2] == [meshpay.ErrorCode.INVALID_REQUEST] * 2, codes
    stop_and_lock(wallet, directory, threading.Barrier(1))


def call_after_corruption(directory: str) -> None:
    """Damage the store, and make the node boot again by one failed write."""
    wallet = meshpay.Wallet.start(directory, "", meshpay.create_wallet(directory))
    with open(f"{directory}/data/store.redb", "r+b") as store:
        store.write(bytes(4096))
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1, limits[1]))
    with contextlib.suppress(meshpay.WalletError):
        wallet.create_invoice(meshpay.InvoiceRequest(amount_cents=100))
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    deadline, last_error = time.monotonic() + 60, None
    while last_error is None or not last_error.reason.startswith("the node has stopped: "):
        assert time.monotonic() < deadline, last_error
        try:
            wallet.get_info()
        except meshpay.WalletError.Failed as error:
            last_error = error
        time.sleep(0.05)
    assert last_error.code == meshpay.ErrorCode.UNAVAILABLE
    assert "store.redb" in last_error.reason, last_error
    with contextlib.suppress(meshpay.WalletError):
        wallet.stop()


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2])
