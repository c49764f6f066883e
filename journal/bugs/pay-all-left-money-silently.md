# `pay --all` left money without saying so

**Found by** a tester of [the quote beside a stopped relay](pay-all-beside-a-stopped-relay.md), which caused this case.

**Symptom:** With two routes of 50.00, one of which had a round trip of 1 s, `pay --all --timeout 2` sent 50.00 and exited with 0. Its help promised the whole balance.

**Cause:** After seven eighths of its time, a quote takes the routes that have reported. The command showed only the amount, as it always had for a channel without a route or a payee without room.

**Fix:** The command reads the balance while it waits for the quote, and warns on standard error of what the amount and the fee leave, also with `--json`. The help says which routes count.

**Rejected, without a trial:** Taking the reported routes only after 5 s. With a shorter timeout, `--all` would again pay nothing beside a stopped relay.

**Test:** `payment_of_all_warns_of_the_money_that_it_leaves` in `tests/wallet/second_channel.rs`.

**Cost:** One more local request. The exit code and the JSON result do not show the rest, and the warning does not count reserved money, which `--all` never sends.
