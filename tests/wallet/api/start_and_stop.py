"""Usage: start_and_stop.py FUNCTION DIRECTORY. The Python side of start_and_stop.rs."""

import fcntl
import multiprocessing
import os
import random
import signal
import sys
import threading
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


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2])
