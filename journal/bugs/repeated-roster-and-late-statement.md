# A repeated roster and a late statement created one deposit twice

**Found by:** a tester of the operator's tools.

**Symptom:** A backup predates a roster whose homes have moved. Two kiosks are off during the recovery. The operator ends it, repeats `ledger setup`, and adopts the kiosks' late statement, all as documented. A roster of 1,120.00 left a supply of 2,120.00, and the audit balanced.

**Cause:** `ledger setup` found no channel and no keys, so it credited both deposits as for a planned channel. The adoption saw the certificate of a roster's channel, and created the deposits again. Neither path looked at the other's credits.

Two more orders did the same by reading: a setup during a recovery from the key alone, which no account made the ledger refuse, and an adoption between the setup's reads and its credits.

**Fix:** Rule X4a: both paths use one deposit id for each end, so the ledger decides it in any order. `ledger setup` also refuses to run during a recovery.

Refusing a row whose ends are unheard lost: it would block step 5 until the last wallet is back, and it leaves the race.

**Cost:** An adopted channel of a roster stores up to two deposit records, of the existing format. A ledger that has already created such money keeps it; `ledger correct --remove` takes it back.

**Tests:** `every_order_of_a_repeated_roster_and_an_adoption_funds_a_channel_once` searches every order of the two credits, the statement, the end, the adoption and a restart. `provision_of_a_credited_deposit_is_found` shows that it finds `Defect::ProvisionCreditedDeposit`. `late_statement_of_a_repeated_roster_creates_no_money` and `setup_is_refused_while_a_ledger_without_accounts_recovers` run the commands.
