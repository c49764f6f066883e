#!/usr/bin/env python3
"""Writes version-N.tar.gz: five homes and a ledger that lose power in mid-payment.

Usage: generate.py N MESHPAY, where MESHPAY is a build of commit e099bb6 for format version 1, of
cdf1f41 for version 2, of a627776 for version 3, of 79fe7d01 for version 4, or of aaea801f for
version 5. Needs libfaketime. An archive is never regenerated; this script records how each was
made. N may also be 1-lost, 3-unused, 2-parts, 3-parts, 4-parts or 5-parts.
"""

import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time

NAME = sys.argv[1]
VERSION = int(NAME.partition("-")[0])
CHANNELS = [(0, 1), (1, 2), (2, 3), (1, 4)]
LINKS = CHANNELS + [(0, 3), (3, 4)] * (VERSION >= 2)
if NAME.endswith("-parts"):
    CHANNELS = LINKS = [(0, 1), (1, 2), (0, 2), (3, 1), (1, 4), (3, 4)]
IP = "127.77.77.77"
LEDGER = f"{IP}:7400"
# A ledger's time never decreases, so the stored dispute runs whenever a test opens it.
ENVIRONMENT = os.environ | {
    "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
    "FAKETIME": "+36500d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
binary, root = os.path.abspath(sys.argv[2]), tempfile.mkdtemp()
processes, link_delay_s, is_link_up = {}, 0.0, True
addresses, isolated_nodes = [], set()
manifest = {"addresses": addresses, "payments": {}}


def spawn(*arguments, stdout=subprocess.DEVNULL):
    return subprocess.Popen(
        [binary, *arguments], cwd=root, env=ENVIRONMENT, stdout=stdout, stderr=subprocess.DEVNULL
    )


def run_wallet(node, *arguments):
    process = spawn(*arguments, f"--home={node}", "--json", stdout=subprocess.PIPE)
    return json.loads(process.communicate()[0].splitlines()[-1])


def wait_until(is_met):
    deadline = time.monotonic() + 60
    while not is_met():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.01)


def wait_until_idle(nodes):
    def is_idle(node):
        statistics = run_wallet(node, "status").get("node", {}).get("statistics")
        return statistics and statistics["link_count"] and not statistics["busy_channel_count"]

    wait_until(lambda: all(map(is_idle, nodes)))


def get_proxy_port(node, neighbor):
    return 7600 + 10 * node + neighbor


def deliver_datagram(sink, datagram, port):
    sender = (sink.getsockname()[1] - get_proxy_port(0, 0)) % 10
    if is_link_up and not isolated_nodes & {sender, port - 7500}:
        sink.sendto(datagram, (IP, port))


def forward_datagrams(source, sink, port):
    while True:
        datagram = source.recv(2048)
        threading.Timer(link_delay_s, deliver_datagram, (sink, datagram, port)).start()


def start_proxy(link):
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in link]
    for index, node in enumerate(link):
        sockets[index].bind((IP, get_proxy_port(node, link[1 - index])))
    for index in (0, 1):
        arguments = (sockets[index], sockets[1 - index], 7500 + link[1 - index])
        threading.Thread(target=forward_datagrams, args=arguments, daemon=True).start()


def list_neighbors(node):
    return [sum(link) - node for link in LINKS if node in link]


def edit_config(node, old, new):
    with open(f"{root}/{node}/config.toml", "r+") as file:
        text = file.read()
        assert old in text
        file.seek(0)
        file.truncate(file.write(text.replace(old, new)))


def propose_channel(node, peer):
    spawn(
        "ledger", "fund", "--data-dir=ledger", f"--ledger={LEDGER}", addresses[node], "100.00"
    ).wait()
    return run_wallet(node, "channel", "open", addresses[peer], "100.00", "--peer-deposit=100.00")[
        "id"
    ]


def open_channel(node, peer):
    channel = propose_channel(node, peer)
    propose_channel(peer, node)
    run_wallet(node, "channel", "sync")
    return channel


def get_phase(node, channel):
    return next(it["phase"] for it in run_wallet(node, "channel", "sync") if it["id"] == channel)


def get_state(node, payment_or_invoice_id):
    return run_wallet(node, "status", payment_or_invoice_id).get("status")


def start_payment(name, payer, payee, amount):
    invoice = run_wallet(payee, "invoice", amount, f"--memo={name}")
    payment_id = os.urandom(16).hex()
    manifest["payments"][name] = {"id": payment_id, "invoice": invoice}
    processes[name] = spawn("pay", invoice["text"], f"--id={payment_id}", f"--home={payer}")
    return lambda: get_state(payer, payment_id)


def read_addresses():
    addresses[:] = [run_wallet(node, "address")["address"] for node in range(5)]


def record_histories():
    manifest["histories"] = [
        run_wallet(node, "history", "--limit=100")["entries"] for node in range(5)
    ]


def start_town():
    processes["ledger"] = spawn("ledger", "serve", "--data-dir=ledger", f"--listen={LEDGER}")
    for link in LINKS:
        start_proxy(link)
    for node in range(5):
        options = [f"--neighbor={IP}:{get_proxy_port(node, it)}" for it in list_neighbors(node)]
        options += ["--kiosk"] * (node in (1, 2))
        run_wallet(node, "init", f"--ledger={LEDGER}", f"--udp-listen={IP}:{7500 + node}", *options)
        edit_config(node, "base_cents = 0", "base_cents = 2")
        processes[node] = spawn("node", f"--home={node}")
    wait_until_idle(range(5))
    read_addresses()


def pay_and_close_channel(payer, payee):
    closed = open_channel(payer, payee)
    wait_until_idle(range(5))
    assert run_wallet(payer, "pay", addresses[payee], "7.00")["status"] == "saved"
    run_wallet(payer, "channel", "close", closed)
    wait_until(lambda: get_phase(payer, closed) == get_phase(payee, closed) == "closed")


def run_version_1():
    """Channels 0-1, 1-2 and 2-3 end open, 0-2 closed, 1-4 disputed and 0-3 proposed."""
    global link_delay_s, is_link_up
    pay_and_close_channel(0, 2)
    disputed = [open_channel(*link) for link in CHANNELS][-1]
    propose_channel(0, 3)
    wait_until_idle(range(5))
    read_addresses()
    manifest["disputed_channel"] = disputed
    run_wallet(0, "payee", "add", "Água Vendor", addresses[3])
    start_payment("saved", 0, 3, "12.00")
    assert processes["saved"].wait() == 0
    assert run_wallet(3, "pay", addresses[0], "3.00")["status"] == "saved"
    assert run_wallet(0, "pay", addresses[3], "900.00", "--timeout=2")["status"] == "failed"
    manifest["unpaid_invoice"] = run_wallet(3, "invoice", "9.00", "--memo=unpaid")
    wait_until_idle(range(5))
    record_histories()

    link_delay_s = 0.4
    get_status = start_payment("disputed", 1, 4, "4.00")
    wait_until(lambda: get_status() == "committed")
    processes[4].kill()
    run_wallet(1, "channel", "close", disputed, "--force")
    wait_until(lambda: get_phase(1, disputed) == "disputed")

    # Each payment starts before the last has ended, so the power loss finds each at another stage.
    get_status = start_payment("settling", 0, 3, "20.00")
    time.sleep(1.0)
    get_accepted_status = start_payment("accepted", 0, 3, "30.00")
    wait_until(lambda: get_status() == "committed")
    start_payment("pending", 3, 0, "5.00")
    invoice_id = manifest["payments"]["settling"]["invoice"]["id"]
    wait_until(lambda: get_state(3, invoice_id) == "settling")
    is_link_up = False
    assert (get_status(), get_accepted_status()) == ("committed", "pending")
    assert [len(it["locks"]) for it in run_wallet(3, "channel", "list")] == [3]


def finish_payment(name, payer, payee, amount):
    start_payment(name, payer, payee, amount)
    assert processes[name].wait() == 0


def run_version_2():
    """Nodes 0 and 4 have reservations at 3 with unredeemed claims, and channel 1-4 is disputed."""
    global link_delay_s, is_link_up
    disputed = manifest["disputed_channel"] = [open_channel(*link) for link in CHANNELS][-1]
    wait_until_idle(range(5))
    read_addresses()
    manifest["batches"] = ["January water", "Lucia\u2019s aid \u2013 week 1", "Cafe\u0301 aid"]
    for index, name in enumerate(manifest["batches"]):
        with open(f"{root}/list.csv", "w") as file:
            file.write(f"address,amount\n{addresses[2]},{index + 1}\n")
        assert (
            spawn("pay-all", "list.csv", f"--batch={name}", "--out=result.csv", "--home=1").wait()
            == 0
        )
    for name in ("list.csv", "result.csv"):
        os.remove(f"{root}/{name}")
    finish_payment("saved", 0, 3, "12.00")
    assert run_wallet(3, "refund", manifest["payments"]["saved"]["id"])["status"] == "saved"
    reservations = [(0, "20.00"), (4, "10.00")]
    manifest["reservations"] = [
        run_wallet(node, "reservation", "open", addresses[3], amount)["id"]
        for node, amount in reservations
    ]
    finish_payment("redeemed", 0, 3, "5.00")
    wait_until(lambda: run_wallet(0, "reservation", "list")[0]["unredeemed_cents"] == 0)
    manifest["unpaid_invoice"] = run_wallet(3, "invoice", "9.00", "--memo=unpaid")
    time.sleep(2)
    record_histories()

    # Node 2 stops with a lock toward it, so that the next vouchers stay unredeemed.
    link_delay_s = 0.4
    get_status = start_payment("committed", 1, 2, "4.00")
    wait_until(lambda: get_status() == "committed")
    processes[2].kill()
    link_delay_s = 0.0
    finish_payment("unredeemed", 0, 3, "5.00")
    finish_payment("disputed", 4, 3, "5.00")
    is_link_up = False
    run_wallet(1, "channel", "close", disputed, "--force")
    wait_until(lambda: get_phase(1, disputed) == "disputed")
    assert run_wallet(3, "balance")["unredeemed_cents"] == 1000


def run_version_3():
    """Versions 3 and 4: like 2, but channel 0-1 was closed once before, and 0-3 is proposed."""
    pay_and_close_channel(0, 1)
    propose_channel(0, 3)
    run_version_2()


def run_version_5():
    """Like 3, and node 3 has a till's token."""
    manifest["till_token"] = run_wallet(3, "token", "create", "front", "--scope=till")["token"]
    run_version_3()


def run_version_1_with_lost_stores() -> None:
    """Nodes 0, 3 and 4 lose their stores and resume. The lost payments of 3 and 4 sum to zero."""
    for link in CHANNELS:
        open_channel(*link)
    wait_until_idle(range(5))
    finish_payment("lost", 0, 3, "5.00")
    for index, (payer, payee, amount) in enumerate(
        [(3, 0, "2.00"), (3, 2, "2.96"), (2, 3, "1.00"), (4, 1, "2.00"), (1, 4, "2.00")]
    ):
        finish_payment(str(index), payer, payee, amount)
        wait_until_idle(range(5))
    finish_payment("final", 4, 1, "1.00")
    wait_until_idle(range(5))
    for node in (0, 3, 4):
        processes[node].kill()
        processes[node].wait()
        shutil.rmtree(f"{root}/{node}/data")
        processes[node] = spawn("node", f"--home={node}")
    wait_until_idle(range(5))


def run_version_3_with_unused_channel() -> None:
    """Nodes 0 and 2 open a channel, and never exchange a message."""
    for node in (1, 3):
        processes[node].kill()
    open_channel(0, 2)


def commit_split_payment(name, payer, payee):
    global link_delay_s
    link_delay_s = 0.0
    quote_arguments = ("pay", addresses[payee], "150.00", "--quote")
    wait_until(lambda: run_wallet(payer, *quote_arguments).get("fee_cents") == 2)
    link_delay_s = 0.4
    get_status = start_payment(name, payer, payee, "150.00")
    wait_until(lambda: get_status() == "committed")
    return get_status


def run_with_open_parts() -> None:
    """Two payments each have a direct part and one through node 1. The secrets of 0 never reach 2.
    The payment from 3 to 4 is saved, and its part through node 1 is open on both hops."""
    for link in CHANNELS:
        open_channel(*link)
    wait_until_idle(range(5))
    read_addresses()
    record_histories()
    get_committed_status = commit_split_payment("committed", 0, 2)
    isolated_nodes.add(2)
    get_status = commit_split_payment("saved", 3, 4)
    isolated_nodes.add(1)
    wait_until(lambda: get_status() == "saved")
    time.sleep(2)
    assert get_committed_status() == "committed"
    lists = [run_wallet(node, "channel", "list") for node in range(5)]
    assert [sum(len(it["locks"]) for it in channels) for channels in lists] == [2, 4, 2, 1, 1]


try:
    start_town()
    {
        "1": run_version_1,
        "1-lost": run_version_1_with_lost_stores,
        "2": run_version_2,
        "2-parts": run_with_open_parts,
        "3": run_version_3,
        "3-parts": run_with_open_parts,
        "3-unused": run_version_3_with_unused_channel,
        "4": run_version_3,
        "4-parts": run_with_open_parts,
        "5": run_version_5,
        "5-parts": run_with_open_parts,
    }[NAME]()
    manifest["time"] = run_wallet(0, "status")["node"]["time"]
finally:
    for process in processes.values():
        process.send_signal(signal.SIGKILL)
        process.wait()

for node in range(5):
    for neighbor in list_neighbors(node):
        edit_config(node, f":{get_proxy_port(node, neighbor)}", f":{7500 + neighbor}")
with open(f"{root}/manifest.json", "w") as file:
    json.dump(manifest, file, indent=1)
with tarfile.open(
    f"{os.path.dirname(os.path.abspath(__file__))}/version-{NAME}.tar.gz", "w:gz"
) as archive:
    archive.add(root, ".")
shutil.rmtree(root)
os._exit(0)
