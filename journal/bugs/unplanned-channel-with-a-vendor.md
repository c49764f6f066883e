# `town check` overlooked an unplanned channel with a vendor

**Found by** a tester of the town's tools.

**Symptom.** A resident stayed `not_prepared`, although her own channel with her vendor covered her purchases.

**Cause.** Her wallet knew the roles of its planned peers only.

**Fix.** A resident's directory, which was empty, lists the vendors of her unplanned channels. A new field lost, because it changes the wire format. A rule at the ledger lost, because the ledger does not know the balance.

**Cost.** Such a resident learns the vendor's name in the roster, and syncs once more after the opening.

**Test.** `unplanned_channel_with_a_vendor_prepares_a_resident`.
