# A restored wallet's takings omitted sales without a warning

**Found by** a tester of the clients.

**Symptom.** A vendor was restored while its kiosk was off. `takings` showed 1.00 or 0.00 of 31.00, with no warning, also after a ledger sync.

**Cause.** The warning needed a loss that a peer had shown.

**Fix.** The store remembers that it or its channel list was restored. Such a wallet's takings warn while its history is unverified.

**Rejected.** A warning after every restart would stay for good at a vendor with an absent private peer.

**Cost.** One more field in the verifier's record. A wallet that was once restored also warns after later restarts, until its peers have answered. A disk image still looks like a restart, and `history --csv` has no such warning.

**Test.** `takings_of_a_restored_wallet_warn_until_its_peer_has_answered`.
