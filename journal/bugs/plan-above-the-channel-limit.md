# `town plan` wrote a roster that `ledger setup` refuses

**Found by:** a tester of the town's tools.

**Symptom:** With 4,200 residents and 2 kiosks, each kiosk got more than 4,096 channels.

**Cause:** The planner limits a hub's load only relative to the mean.

**Fix:** The command refuses such a plan, and says that the town needs more kiosks.

**Cost:** None.

**Tests:** `plan_is_refused_above_the_channel_limit`.
