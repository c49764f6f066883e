# A restored vendor refunded a sale of release 0.2 again

**Found by:** a tester of the wallet page.

**Symptom:** Release 0.2 paid a refund after a failure. The vendor upgraded, restored an older store and opened the refund
before its channel peer had answered. The customer received the refund twice.

**Cause:** `prepare_refund` asked the payer for the paid ids only if the history was `lost`. A restored store is `unverified` until a peer answers.

**Fix:** It asks whenever the history since the sale is not complete, and stops waiting once the channel peers have verified the store.

**Rejected:** Sending the id that the page reads at the tap: it covers neither a tap before the verification nor an API client.
Asking only for sales of 0.2: a history entry does not name its release, and a sale made with a complete history has no first boot.

**Tests:** `legacy_ids::api_offers_no_refund_id_before_a_restored_store_is_verified`,
`page_refunds::unverified_vendor_waits_for_the_payer_and_refunds_without_the_ledger`.

**Cost:** While the history is unverified, as after a reboot with a channel peer absent, the page, the API and the library prepare the refund
of an earlier sale only with its payer in reach, as `refund --force` already did. A plain reboot needs no ledger for it.
