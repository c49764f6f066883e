# Quotes, payments and the balance each had their own idea of a channel's money

**Found by** testers of hub channels and of the page, a code review, and the random test below.

| Symptom | Cause |
| --- | --- |
| With a wall clock days ahead, a second hub channel at one hub paid nothing | The node compared a wall time with the expiry, a time of the ledger |
| Near a hub channel's expiry, a quoted payment failed with `clock`, or stayed pending with a timeout of a day | Only the engine and the hub knew the expiry |
| A split of 9 parts on one hub channel was quoted, and never paid | The router knew no slots |
| A payment through a hub failed beside a private channel with that hub | The node offered the lock on the private channel, which the router had left out |
| A split beside a ledger channel with the hub took 3 s, and cost more than its quote | The node read a balance that omitted the part that it had just queued. The router also dropped quoted parts that needed two channels with one peer |
| "You can pay anyone now" was not payable | It counted a peer without another channel, and one fee for all channels with a hub |
| A quote to an absent channel peer said that the channel held too little | The diagnosis took every blocked first hop for an empty one |
| A quoted payment that needed a close failed while the mesh was rebuilding its routes | The quote probed a route that counted as carried, and the payment did not |
| A refusal said "You have 45.40 ... receive money first" beside 150.00 in the account | The advice knew only the channels |

**Fix.** The engine says which hub channels are spendable, and their balances and slots. `Budget` and `select_budget` in the router's `wallet.rs` are the one rule by which the router divides and prices and the node offers.
The balance reads the same hub channels. Each peer's payable amount is computed once, in the node, and the page and the refusals read it.

For the expiry, leaving a hub channel out of a payment whose deadline is later lost: a quote and the balance know no timeout, so they would still disagree with a long payment on the last day.
The payer dates such a lock at the expiry instead, and a hub channel is spendable for every timeout or for none. The hub's rule H4 is unchanged, and the date was always the payer's choice.

Capping the balance by each peer's onward funds lost too: the table rounds those by up to a fifth, so the figure would be neither payable nor the maximum.

**Cost.** A hub channel pays nothing in its last minute. A hub's clock counts as of its last resume, so one that was days ahead and has been set back ends the channel that much early until the next resume.
A stored failure has one more variant, `TooManyParts`.

**What remains.** The balance cannot know the fees and funds of relays beyond the payer's peers; `pay --all --quote` asks them.

**Tests.** `lab/testnet/tests/testnet/spendable_money.rs` has a test for each row but the last two, and its `random_wallets.rs` varies the kinds of channel, their expiries, the clocks and the timeout.
`quote_agrees_with_its_payment_in_random_networks` found the carried route. `tests/wallet/page/shortages.rs` has the page.
