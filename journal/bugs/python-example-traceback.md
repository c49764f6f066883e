# The Python example printed a traceback

**Found by** a tester of the security guards. `wallet.py` finished, but printed a `ConnectionResetError`.

**Cause.** Its radio's threads handled only an orderly end of the connection. After a reset the reader ended without calling `report_link_down`.

**Fix.** Both threads treat a socket error as the end of the connection, as the Kotlin example does.

**Test.** `tests/wallet/example_radio.rs`. **Cost.** None measured.
