# `generate` appends this file to the Python module, and calls the function with its `Wallet`.

import atexit
import contextlib
import functools
import os
import typing
import weakref


def _install_exit_hook(wallet_class: typing.Any) -> None:
    """Stop every wallet of `wallet_class` before the interpreter finalizes.

    CPython ends a thread that calls into it later, and the unwinding of the
    node's thread aborts the process.
    """
    wallets: weakref.WeakSet[typing.Any] = weakref.WeakSet()
    start_wallet = wallet_class.start.__func__

    @functools.wraps(start_wallet)
    def start_tracked_wallet(*args: typing.Any, **kwargs: typing.Any) -> typing.Any:
        wallet = start_wallet(*args, **kwargs)
        wallets.add(wallet)
        return wallet

    def stop_wallets() -> None:
        # The stack also stops the other wallets if one `stop` raises.
        with contextlib.ExitStack() as stack:
            for wallet in list(wallets):
                stack.callback(wallet.stop)

    wallet_class.start = classmethod(start_tracked_wallet)
    atexit.register(stop_wallets)
    # A forked process has none of the nodes' threads.
    os.register_at_fork(after_in_child=wallets.clear)
