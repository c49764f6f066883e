# Open: a funder files its hub channel's close one sync late

**Found by** a tester of payments under load.

**Symptom.** A funder outside the mesh synced once in 29 days, and its hub had restarted. The reservation ended on day 57 after its expiry instead of day 38.

**Cause,** by a reading of the code. `prepare_hub_filing` judges the expiry by the time of the previous view. The filing is not urgent, so the view that makes it due requests no further sync.

**No fix was tried.** That view could request a sync. Or the funder could file one sync interval earlier, as `is_backup_filing_due` does.

**Test.** `hub_reservation_ends_by_day_38_if_its_funder_syncs_every_29_days` is expected to fail.
