# A later roster erased the time, balance and credential of its homes

**Found by** a tester of the operator's commands. After a second roster without channels, a kiosk that booted at 1970 got no time from its peers, and a wallet
showed 0.00 of its 10.00.

**Cause.** The list was built from the answers to this run's deposits and openings, with zeros for the rest.

**Fix.** A new operator's command, `GetChannelList`, returns the account as the ledger has it, and the run writes that. Keeping the old values would have left
a wallet with only funds without a time and a credential.

**Test.** `rosters::later_roster_keeps_time_balance_and_credential`. **Cost.** One more request for each home.
