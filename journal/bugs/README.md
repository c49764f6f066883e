# Bugs

- [Repeats of disconnected clients filled the request table](abandoned-requests.md)
- [A payer aborted its own saved payment (P5)](abort-of-a-saved-payment.md)
- [An accepted revision covered a second restore](acceptance-covered-a-second-restore.md)
- [An acceptance in a service file hid later losses](acceptance-in-a-service-file.md)
- [Accepting a withdrawn proposal made a new one](acceptance-of-withdrawn-proposal.md)
- [A home from a roster of 0.2 showed too little as an exact sum](account-of-an-old-roster.md)
- [`address` failed at a paused node](address-at-a-paused-node.md)
- [A held `payees.lock` stalled every commit](address-book-blocks-commits.md)
- [A payout paid everyone twice after a clock reset](age-without-wall-clock.md)
- [Replicas that all got new addresses never served again](all-replicas-move.md)
- [An import took `Ana.` and `Ana` for two nodes](ambiguous-trace-ids.md)
- [Any channel of a pair passed for its planned one, also a closed one](any-channel-passes-for-the-planned-one.md)
- [The short audit recorded a pause that did not hold](audit-pause-ended-early.md)
- [A prompt backup of 0.3 passed for an upgrade](backup-in-the-second-of-a-commit.md)
- [Open: routing tables show a node's rounded balances](balances-in-tables.md)
- [A batch passed its dry run and then failed a row, with one of two kiosks off](batch-beside-a-channel-out-of-reach.md)
- [A compressed list skipped the check for stray addresses](batch-compressed-list.md)
- [Two batch names that differed in a symbol were one batch](batch-name-symbols.md)
- ["Week1" paid the batch "Week 1" again](batch-name-without-a-space.md)
- [A batch neither counted nor resumed private channels](batch-omits-private-channels.md)
- [A disk image without a later channel paid a mistyped batch again](batch-on-an-image-without-a-channel.md)
- [A payout never ended at the limit of unfinished payments](batch-payment-limit.md)
- [Two mistyped batches passed the check for repeats](batch-repeats-that-the-check-missed.md)
- [A long payout exceeded its own node's request rate](batch-request-rate.md)
- [A wallet that had lost history could rerun no batch](batch-rerun-after-loss.md)
- [A killed payout left a result file with paid rows as failed](batch-stale-result-file.md)
- [A payout paid although its result file could not be written](batch-unwritable-result-file.md)
- [A phone away from its anchor was not found after a boot of the town](bindings-after-a-boot-of-the-town.md)
- [A burst of requests ended replicas](burst-exhausts-replica-descriptors.md)
- [A call from a radio callback deadlocked or panicked the node](calls-from-a-radio-callback.md)
- [A channel list from before the first boot rejected every peer](channel-list-from-init.md)
- [The checker overlooked a disk loss that a funder detects late](checker-overlooked-a-late-detected-loss.md)
- [The checker expected a second signature for a lock that was closed](checker-reopened-lock.md)
- [A packet for a forgotten phone circled until its hop limit](circling-lookups.md)
- [A long downtime left too little time for three visits in sequence](claim-period-after-a-downtime.md)
- [A short contact redeemed nothing, and a restored vendor closed its reservations](claims-wait-for-a-poll.md)
- [One replica's wrong clock moved the ledger's time (R7b)](clock-of-a-new-leader.md)
- [`prepare` reserved nothing after a close that the payee had not asked for](close-blocks-payee.md)
- [A peer visits the ledger for the other end (L9)](close-by-proxy.md)
- [A payment without a route closed a prepared reservation](close-for-a-payment-without-a-route.md)
- [A relay's close for filed secrets needed four exchanges in one boot](close-for-secrets-in-a-short-contact.md)
- [Closing 4,096 channels stalled a kiosk](close-of-many-channels.md)
- [An upgrade during a close marked an intact history as lost](close-without-ranks.md)
- [A wallet restored in an outage showed a closed channel as closing](closed-channel-shown-as-closing.md)
- [Closed channels stopped a kiosk from accepting new ones](closed-channels-stop-acceptance.md)
- [A paused node paid late if its client had closed the connection](closed-connection-pays-late.md)
- [Open: a hub ignores the resume of a hub channel that it has closed](closed-hub-channel-is-never-resumed.md)
- [Open invoices multiplied the cost of `channel close --all`](closes-beside-open-invoices.md)
- [Five closes that needed both ends at the ledger](closes-with-one-end-offline.md)
- [A stranger could add 20 permanent records a second](closure-records-quota.md)
- [`cluster run` refused `max_hops` above 12](cluster-max-hops.md)
- [Open: two relays take the fee of the one between them](colluding-relays.md)
- [`token revoke` as root disabled every scoped token](command-as-root-hides-tokens.md)
- [A commented-out row was due](commented-out-row.md)
- [A filed commit behind 1,024 other expired locks was never read (V14)](commit-behind-many-locks.md)
- [The checker did not know of a commit whose event a crash had lost](commit-event-lost-in-a-crash.md)
- [A payment stayed committed although its lock had ended on a closed channel](commit-on-an-unknown-closed-channel.md)
- [A commit without an offer paid an invoice over an excluded channel](commit-without-an-offer.md)
- [A refunded payment stayed `committed`](committed-after-refund.md)
- [A second `stop` returned while the node still ran](concurrent-stop.md)
- [A second tab missed a payment behind 50 history entries](confirmation-behind-many-entries.md)
- [An old copy of the ledger's directory paid a withdrawal again](copied-ledger-directory.md)
- [A correct clock was rejected two months after the last ledger visit](correct-clock-after-long-absence.md)
- [A vendor could not become a resident again](corrected-role.md)
- [A phone got no link on a network with 65 others](crowded-network.md)
- [A bit that flipped in an open database became permanent](damage-after-open.md)
- [A damaged key file was another wallet](damaged-key-file.md)
- [A damaged last commit was dropped as a torn write](damaged-last-commit.md)
- [A restored ledger paid out an old state that had been answered](deadline-in-a-lost-period.md)
- [A planned channel that was declined once never opened](declined-planned-channel.md)
- [The offer of a failed payment took its invoice](deferred-offer.md)
- [A payment waited for a suspended second draw although a route was free](deferred-second-draw.md)
- [A usable reservation was never tried](deferred-voucher-alternatives.md)
- ["You own" deducted deposits that the known balance never held](deposit-that-left-no-known-balance.md)
- [Strangers steered a node's automatic deposits](deposits-with-strangers.md)
- [A vendor acknowledged a returned receipt that it discarded (V15)](discarded-receipt-acknowledged.md)
- [A disconnect dropped a complete request to pay](disconnected-request.md)
- [The signature of a lost part did not reach the payer (M4c)](displaced-signature.md)
- [A dispute window lasted only 23 days if it began while the ledger's time lagged](dispute-during-a-clock-lag.md)
- [A dispute ended between the sync that showed it and the one that answered it (L2a)](dispute-ends-between-two-syncs.md)
- [`sim` reported a broken promise on a slow disk](drain-with-a-slow-disk.md)
- [A payee dropped a secret that had arrived in time (P12, L8)](dropped-secret.md)
- [A dry run failed, and its batch was paid](dry-run-in-another-order.md)
- [A dry run took silence for a failure](dry-run-takes-silence-for-failure.md)
- [A restored wallet trusted a ledger that it had left](earlier-ledger.md)
- [A return to the earlier release damaged the ledger's database](earlier-release-after-a-first-start.md)
- [A relay closed after 30 days although the payee had lost nothing](early-close-for-an-intact-payee.md)
- [An early hedge froze the money of the next purchase](early-hedge-froze-the-next-purchase.md)
- [An embedded node that had ended answered `interrupted`](ended-embedded-node.md)
- [A replica on a slow link got snapshots for ever](endless-snapshots.md)
- [A wallet restored after two refills counted spent money](estimate-after-two-refills.md)
- [A failed payment called a channel full that had room](estimate-reported-as-a-full-channel.md)
- [The account of a restored or outdated wallet is only an estimate](estimate-without-the-ledger.md)
- [An exchange was late on a radio that many links share](exchange-on-a-shared-radio.md)
- [A quote called an excluded channel full](excluded-channel-shown-as-full.md)
- [A full disk under standard output turned an effect into exit code 1](exit-code-on-a-full-output.md)
- [A paid invoice expired after both ends of its reservation lost their disks](expired-after-both-ends-lose-a-voucher.md)
- [An expired replacement hid the payment of its sale](expired-replacement-of-a-paid-sale.md)
- [A failed payment id paid after a disk loss](failed-id-after-disk-loss.md)
- [A failed handshake was final](failed-link-handshake.md)
- [Five commands gave a false cause or no note](false-and-missing-notes-of-commands.md)
- [The simulator called promises broken that correct nodes had kept](false-verdicts-of-the-simulator.md)
- [Three verdicts went by a wrong fee](fees-in-verdicts.md)
- [Nobody filed a wiped relay's proof after a long downtime](filing-after-a-downtime.md)
- [A short visit after a ledger downtime filed no proof](filing-after-a-long-gap.md)
- [A payment on a void channel was `failed`, and then paid](final-answers-from-a-void-channel.md)
- [A closed channel's old peer made a saved payment answer `failed`](final-ranks-fail-a-saved-payment.md)
- [`pay --first` stays undecided after a plain reboot (open)](first-id-after-reboot.md)
- [`pay --first` denied a saved payment, and paid after its timeout](first-id-wrong-answers.md)
- [The first opening after a recovery was refused](first-opening-after-a-recovery.md)
- [Offers were ignored long after an uplink had stopped flapping](flapping-uplink.md)
- [Open: a flood can keep a wallet without a credential from a gateway](flood-of-a-gateway.md)
- [`refund` advised `--force` where that fails too](force-hint-without-the-payer.md)
- [A forced batch or refund repeated a payment of release 0.2](forced-batch-of-version-2.md)
- [The library restored another wallet's channel list](foreign-channel-list-in-the-library.md)
- [The simulator deleted a user's directory named `checkpoint`](foreign-checkpoint-directory.md)
- [`init` wrote the key into another user's file](foreign-files-in-a-home.md)
- [A close that the ledger had lost was never repeated](forgotten-close.md)
- [Open: a payment whose payer and payee have both lost their disks](forgotten-payment.md)
- [A forked worker kept a stopped wallet's directory locked](forked-worker-lock.md)
- [A kiosk took a former neighbor kiosk for a phone that had left](former-neighbor-kiosk.md)
- [A downtime of the ledger freezes money beyond the promised 90 days](freeze-after-a-downtime.md)
- [Open: a funder files its hub channel's close one sync late](funder-files-its-close-one-sync-late.md)
- [A funder's record never finished without the vendor (V7)](funder-record-without-vendor.md)
- [A ledger channel was priced with the fee of an unused hub channel](funding-fee-of-an-unused-hub-channel.md)
- [A future time in `--accept-lost-revision` was clamped](future-loss-time.md)
- [A channel to the gateway itself missed its window](gateway-ignores-a-hint.md)
- [Faults in the syncs through gateways](gateway-review.md)
- [The ends of a void channel could open no other](generation-after-void-channel.md)
- [The history log lacked a reservation](history-log-after-a-kill.md)
- [`history_log` stopped a start that `--check` had passed](history-log-at-start.md)
- [A later roster locked a kiosk out of its home](home-of-a-service-user.md)
- [A short stall cut a phone off until its next registration](host-route-after-a-stall.md)
- [A hub's claim and its forwards disagreed](hub-claim-and-its-forwards.md)
- [A hub that lost its disk lost what it had not redeemed](hub-loses-its-vouchers.md)
- [The load audit did not know hub payments, and a hub's history missed a fee](hub-payments-in-the-audit.md)
- [A hub waited for its backups too often, and not always](hub-waits-for-backups.md)
- [One rolled-back replica of three took over (R4b, R5b)](image-from-a-growth-takes-over.md)
- [A disk image never learned a later channel in an outage](image-lacks-a-neighbors-channel.md)
- [Kiosks that had just booted did not learn the kiosks that their stored maps lacked](incomplete-stored-map.md)
- [A test of internet links could see a radio link](internet-link-test-race.md)
- [An interrupted growth looked complete (R8d)](interrupted-growth-looks-complete.md)
- [An interrupted quote said "do not pay again"](interrupted-quote.md)
- [A test's HTTP read could end early](interrupted-read-in-tests.md)
- [An interrupted `ledger setup` funded the residents twice](interrupted-setup-funds-twice.md)
- [An invoice waited for a closed channel after a boot without its peer](invoice-after-an-isolated-boot.md)
- [An invoice from before a refill passed every quote and failed every payment](invoice-after-refill.md)
- [A restored vendor's first invoice was refused](invoice-after-restore.md)
- [An invoice stayed `checking` without one channel peer (V15)](invoice-and-absent-peer.md)
- [A frozen channel kept later invoices `checking` (V15)](invoice-beside-frozen-channel.md)
- [The list of invoices ended early](invoice-paging.md)
- [An invoice waited for a funder that cannot have paid it](invoice-waited-for-a-later-reservation.md)
- [An invoice waited for a channel that had closed before the restore](invoice-waited-for-a-superseded-channel.md)
- [A request for keys showed the payee an earlier relay](key-request-route.md)
- [A kiosk with an old directory was ready](kiosk-with-an-old-directory.md)
- [A kiosk with a short account was told to run `town join`](kiosk-without-its-planned-deposit.md)
- [A channel list of over 64 MiB was written, and then refused](large-channel-list.md)
- [A peer did not forward a large close](large-close-actions.md)
- [A large resume started again at each contact](large-resume.md)
- [`pay --all --timeout 2` answered after 3 s](late-answer-of-pay-all.md)
- [The late repeat of a lost payment said "nothing was done. Try again"](late-repeat-invited-a-second-payment.md)
- [The documented repeat of a saved payment answered `expired`](late-repeat-of-a-saved-payment.md)
- [A payee forgot a late secret at a reboot (P12, L5)](late-secret-and-reboot.md)
- [Some requests started after their timeout at a paused node](late-start-after-a-pause.md)
- [A late statement paid one hop, and the expiry refunded the others](late-statement-refunds-a-held-hop.md)
- [A leader without a majority kept the cluster down](leader-without-a-majority.md)
- [`ledger_unreachable` followed a proposal that the ledger had stored](ledger-answer-lost.md)
- [A ledger that started before its clock was set stayed behind](ledger-clock-set-after-start.md)
- [Setting the ledger's clock let a payout be paid twice](ledger-clock-step-ages-a-payment.md)
- [`ledger withdraw` exited with 1 and took effect](ledger-command-exit-codes.md)
- [A ledger that had been down ended disputes at its start](ledger-downtime.md)
- [The ledger exited after ten days without power (R7b)](ledger-exits-after-a-long-outage.md)
- [A saved payment whose part the ledger refunded (L10, P12)](ledger-fence.md)
- [One bit in the ledger's header dropped its last commit](ledger-header-bit.md)
- [Idle connections made the ledger unreachable](ledger-idle-connections.md)
- [One cent bought unbounded memory and disk at the ledger](ledger-quotas.md)
- [Large visits starved the ledger's other requests](ledger-request-backlog.md)
- [One unsigned request took 1.5 GiB at the ledger](ledger-request-memory.md)
- [A large visit never crossed a slow uplink](ledger-slow-uplink.md)
- [One socket could take all links of a node](link-exhaustion.md)
- [A lock waits for the ledger between two restored channel lists](lock-between-two-restored-lists.md)
- [The checker misdated a lock that only an old disk reported](lock-reported-by-an-old-disk.md)
- [Locks of absent nodes took every slot of a channel](lock-slots-of-absent-nodes.md)
- [A rebooted relay froze locks until it reached the ledger](lock-toward-closed-channel.md)
- [A longer latency was taken for a queue](longer-link-latency.md)
- [An impostor could be saved under a payee's name](look-alike-payee-names.md)
- [Tests that had been loosened](loosened-tests.md)
- [Takings omitted lost sales without a warning](loss-warning-clock.md)
- [A loss that no revision showed could not be accepted](loss-without-a-revision.md)
- [Open: a saved payment is reversed when no copy of it arrives](losses-without-a-surviving-copy.md)
- [A restored ledger paid a lock that had expired](lost-expiry.md)
- [A running node did not repeat a filing that the ledger had lost](lost-filing.md)
- [A lost kiosk record was never repaired](lost-kiosk-record.md)
- [A channel that the ledger had lost stayed void](lost-opening.md)
- [A split sale was missing after a disk loss between its parts (M4)](lost-part-record.md)
- [A wallet refunded a refund whose record it had lost](lost-refund-was-refunded.md)
- [A receipt returned to a restored vendor only once (V15)](lost-returned-receipt.md)
- [A lost roster was refused after a later recovery](lost-roster-after-a-later-recovery.md)
- [A lost roster could not be repeated after its homes had moved](lost-roster.md)
- [Kiosks kept a wrong map after a neighbor's reboot](map-records-after-a-reboot.md)
- [The model checks outgrew the tests' memory and time](memory-of-the-model-checks.md)
- [A batch paid again under a mistyped name](mistyped-batch-name.md)
- [A newcomer with a mistyped ledger key stayed `queued`](mistyped-key-of-a-newcomer.md)
- [A mistyped receipt had the wrong exit code](mistyped-receipt-exit-code.md)
- [A mistyped invoice id let a sale be paid twice](mistyped-replacement.md)
- [A move of the ledger deleted every proposal](move-of-the-ledger-drops-proposals.md)
- [A batch reports no route to running recipients](no-route-to-unpublished-phone.md)
- [An ordinary close moved a committed lock to the ledger after 5 s (L9)](notice-after-the-grace-period.md)
- [A late failure report made a present phone absent](obsolete-failure-report.md)
- [A payable invoice failed as `invalid_invoice` beside a reservation](offer-on-an-excluded-channel.md)
- [A ledger on an old database paid the same money out again](old-ledger-database.md)
- [An old roster undid a vendor's demotion](old-roster-undoes-a-demotion.md)
- [Paying an older replacement cancelled the newer one's payment](older-replacement-cancels-payment.md)
- [Through a phone, a kiosk syncs only once in a window](one-sync-through-a-phone-gateway.md)
- [A phone that keeps its connection is never found as a gateway](online-phone-is-no-gateway.md)
- ["Reserved" rose after a payment from a reservation](opening-counted-as-reserved.md)
- [A later lost channel took the deposit of an earlier one](order-of-reopenings.md)
- [An orderly stop left a payment recovering past its deadline](orderly-stop-leaves-a-payment-recovering.md)
- [A relay trusted a close that a test copy of the ledger has signed](outcome-of-a-ledger-copy.md)
- [A refusal's option could not be typed, and `--json` lost details](output-for-scripts-lost-details.md)
- [A late answer of the ledger reopened a closed channel (L9)](overtaken-ledger-answer.md)
- [A purchase failed on a channel that the payer's own reservation filled](own-reservation-fills-the-last-hop.md)
- ["You own" omitted a lost voucher, and was not marked as estimated](owned-money-after-a-lost-voucher.md)
- ["You own" counts a paid lock after a disk loss](owned-money-counts-a-paid-lock.md)
- ["You own" omits the account during a refill](owned-money-during-a-refill.md)
- ["You own" was up to twice the truth, or zero](owned-money-from-one-source.md)
- [Another user's page could spend the wallet](page-of-a-port-successor.md)
- [The page paid a saved name's former address](page-paid-a-former-address.md)
- [A reload hid a reservation that was opening](page-reservation-reload.md)
- [A confirmation on the page ignored what happened after it loaded](page-stale-confirmation.md)
- [The page took `unknown` for a final status](page-stopped-at-unknown.md)
- [A paid refund was reported as failed after a disk loss](paid-retry-reported-failed.md)
- [A forced batch reported a paid row as `failed`](paid-row-reported-failed.md)
- [A new part waited for a recovered one (M1)](part-after-a-reboot.md)
- [A part was refunded because its payer was saved too late to file the secrets](part-of-a-payment-saved-late.md)
- [A payee refused the second part of a saved payment (M2, L5)](part-within-the-margin.md)
- [A payee held a part's lock, secret and receipt, and let its claim expire (P12)](part-without-a-fence.md)
- [A part of a saved payment was refunded although every node visited the ledger](part-without-its-secret.md)
- [`channel close --all` closed channels and exited with 1](partial-close-exit-code.md)
- [A partly connected leader blocked the election (R10)](partly-connected-leader.md)
- [A pasted recovery phrase reached the shell](pasted-phrase-reached-the-shell.md)
- [A paused node paid a request after its timeout](paused-node-pays-late.md)
- [`pay --all` failed while one of two relays was off](pay-all-beside-a-stopped-relay.md)
- [`pay --all` left money without saying so](pay-all-left-money-silently.md)
- [A disk image called its history with a payee complete](payee-history-of-a-disk-image.md)
- [Open: a payee without its disk releases a lock whose proof it has filed](payee-releases-a-filed-lock.md)
- [A payment stayed committed if its payee returned within the margin (L5)](payee-returns-within-the-margin.md)
- [A payment with a day's timeout missed the check-in of its sleeping payee](payment-misses-a-check-in.md)
- [A payment that needed prepared money failed right after a channel peer stopped](payment-right-after-a-channel-peer-stops.md)
- [Payments to sleeping phones took every lock slot of a channel](payments-to-sleepers-take-every-slot.md)
- ["You own" of a restored wallet lacked the payout before a refill](payout-before-a-refill.md)
- [A wrong ledger key, or a lying peer, put a false payout into the history](payout-of-another-certifier.md)
- [A restored wallet's estimate counted a payout that it spent with another peer](payout-spent-with-another-peer.md)
- [`town plan` wrote a roster that `ledger setup` refuses](plan-above-the-channel-limit.md)
- [An open plan kept a saved name's former address](plan-kept-a-former-address.md)
- [A preparation silently omitted a named vendor](plan-omits-named-vendor.md)
- [The refill policy overlooked queued deposits](policy-and-queued-deposits.md)
- [Pooling stranded a phone's money](pooling-strands-money.md)
- [An embedded node could not start again on its own port](port-held-by-a-child-process.md)
- [A predecessor that ended late let a mistyped batch pay again](predecessor-that-ends-late.md)
- [`prepare` waits in vain beside a channel without a route](preparation-beside-a-channel-without-a-route.md)
- [A preparation added nothing beside a small reservation that was opening](preparation-beside-a-small-opening-reservation.md)
- [`prepare` asked for the file that it was given](prepare-asks-for-its-file.md)
- [Open: `prepare` renews no reservation](prepare-renews-nothing.md)
- [The wallet could not scan its own printed code](printed-qr-code-is-inverted.md)
- [`town check` counted any private channel as preparation](private-channel-without-money.md)
- [A restored relay released a paid lock on a channel that returned as closed](proof-for-a-channel-that-returns-closed.md)
- [A saved payment was refunded after a restore of the ledger and a relay](proof-lost-by-ledger-and-relay.md)
- [A proposal in the first visit after a restore forfeited a gain](proposal-in-the-first-visit.md)
- [A wiped payee's proposal forfeited a void channel](proposal-of-a-wiped-payee.md)
- [A channel that its proposer learned from the peer took 25 s to open](proposal-peer-key.md)
- [An upgraded payee could propose in its first visit after a restore](proposal-without-a-revision.md)
- [A rejected proposal opened a channel after a restart of the ledger](proposal-without-an-account.md)
- [`town check` guessed which members an interrupted setup had left](provisional-members.md)
- [A pruned invoice was reported as lost history](pruned-invoice-reports-lost-history.md)
- [The Python example printed a traceback](python-example-traceback.md)
- [A Python program that exited without `stop` could abort](python-exit-without-stop.md)
- [A restart forgot the requests that a gateway still held](queued-request-after-a-restart.md)
- [`town join` said `queued`, and had accepted nothing](queued-town-join.md)
- [The ledger's quotas could drop a filing that a relay needed](quota-dropped-needed-filings.md)
- [A dry run counted rows twice](quote-counted-twice.md)
- [A quote counted a reservation whose second relay was off](quote-ignores-later-relay.md)
- [A quote missed its payee in the first seconds of a network](quote-in-a-new-network.md)
- [A quote priced a channel that its invoice could not use](quote-of-an-excluded-channel.md)
- [A quote failed right after a channel peer stopped, and its payment succeeded](quote-right-after-a-channel-peer-stops.md)
- [A quote does not look for a route around a kiosk that has just stopped](quote-with-one-hint.md)
- [A payment cost ten times its quoted fee](quoted-fee-limit.md)
- [A quote and its payment disagreed on the reservations to close](quotes-and-released-reservations.md)
- [One read error on a 0.1 store was reported as corruption](read-error-before-migration.md)
- [A reboot closed a busy channel between two relays (V14)](reboot-closed-a-busy-channel.md)
- [A rebooted kiosk skips its refill window](reboot-hides-an-outage-from-refills.md)
- [A payee released the lock of a payment that it showed as paid (V15)](receipt-before-its-lock.md)
- [A test's set-up raced a receipt](receipt-before-the-cut.md)
- [A restored vendor's paid invoice stays unknown after the reservation's close](receipt-of-a-closed-reservation.md)
- [A receipt could name any amount](receipt-with-any-amount.md)
- [New records had the format version of 0.3](record-version-4.md)
- [A recovery command that took effect exited with 1](recovery-command-delivered-twice.md)
- [A recovery named the wrong time for the operator's books](recovery-names-the-time-of-detection.md)
- [Deposits that the ledger never made used up a kiosk's daily budget](refill-budget.md)
- [Two samples that misled the refill policy](refill-policy-samples.md)
- [`channel refill` reported the outcome of a kiosk's automatic refill](refill-replaced-by-the-policy.md)
- [An unanswered refill held back refunds and settlements](refill-withholds-a-refund.md)
- [One refund after many equal sales stalled the node](refund-after-many-equal-sales.md)
- [`refund` returned a sale that was already paid back](refund-after-repayment.md)
- [A refund that was recorded before its sale was never linked](refund-before-its-sale.md)
- [A restored vendor refunded a sale of release 0.2 again](refund-before-verification.md)
- [A refund waited for a payout that the vendor had not seen](refund-beside-frozen-channel.md)
- [A refund repeated a repayment that was still running](refund-during-repayment.md)
- [A refund to an absent payer blocked the page's other payments](refund-holds-the-spending-lock.md)
- [A refund was counted as a sale after 32 failed attempts](refund-link-after-failures.md)
- [The refund of a lost purchase counted as a sale](refund-of-a-lost-purchase.md)
- [The refund of a refund counted as a sale](refund-of-refund.md)
- [A refund waited for its payer after an older loss of history](refund-waited-after-an-older-loss.md)
- [A stopped relay hid the payee's refusal of an invoice](refusal-beside-a-stopped-relay.md)
- [A refusal advised `--force` and omitted the equal payment](refusal-hid-equal-payment.md)
- [A refusal names the fee of another amount](refusal-with-another-fee.md)
- [A kiosk that refused every payment was not named](refusals-since-the-start.md)
- [A refused name change took effect](refused-name-change-takes-effect.md)
- [A refused refill took effect after a restore (D1b)](refused-refill-of-a-backup.md)
- [A rejected withdrawal took effect later](rejected-withdrawal-takes-effect-later.md)
- [One rejected action kept a kiosk from accepting channels](rejection-blocks-proposals.md)
- [A part was refunded although a relay held the proof that pays it](relay-keeps-the-proof-of-a-part.md)
- [A relay that lost its store was never paid](relay-loses-proof.md)
- [A relay refunded a lock whose next channel was void, and paid it later](relay-refunded-a-void-lock.md)
- [A quoted payment failed beside a channel without a route](release-after-a-search-without-time.md)
- [A replaced part was paid although its receiver had released it (M1b)](release-after-the-last-submission.md)
- [A payment after a reboot closed a reservation that it did not need](release-during-a-resume.md)
- [A lock paid although its receiver had released it before a restore](release-lost-by-a-restore.md)
- [Open: one cancelled sale closes the customer's hub reservation](released-commit-closes-a-hub-reservation.md)
- [A reload of the page was reported as a restart](reload-reported-as-restart.md)
- [Three printed remedies created or dropped a roster's money](remedies-that-credit-twice.md)
- [A repeat was refused, or cancelled another payment of its sale](repeat-of-replacement.md)
- [A repeated request used up a later quote](repeat-used-up-quote.md)
- [A repeated close paid a lock that the lost close had refunded](repeated-close-changed-a-decision.md)
- [A repeated close paid a relay nothing for a reservation](repeated-close-lost-a-claim.md)
- [A repeated quote limited the fee of the next purchase](repeated-invoice-quote.md)
- [A repeated preparation reported money that was not reserved](repeated-preparation.md)
- [A repeated roster and a late statement created one deposit twice](repeated-roster-and-late-statement.md)
- [A node's repeats made a relay drop its new messages](repeats-label-new-messages.md)
- [A second refill replaced the first without a word](replaced-refill.md)
- [A new channel forfeited a void one](replaced-void-channel.md)
- [The replacement of a void channel stayed void after a second restore](replacement-after-a-second-restore.md)
- [A replayed query read the current accounts](replayed-ledger-query.md)
- [A replayed visit opened a withdrawn channel](replayed-ledger-requests.md)
- [The report's map hid its counts, and named no device that was off](report-blamed-the-payee.md)
- [The ledger ignored the wallets' reports after a recovery](reports-after-a-recovery.md)
- [A request's sequence did not show whether it had ended](request-ends-without-a-sequence.md)
- [The request that woke a phone was judged before its first link](request-is-judged-before-the-first-link.md)
- [A queued request was lost, or repeated by a backup](request-lifecycle.md)
- [A paused node paid a batch long after its client had left](request-of-a-client-that-has-left.md)
- [A sleeping leaf missed the deadlines of its requests](requests-of-a-sleeping-leaf.md)
- [A batch's rerun was refused as a duplicate of its own payment](rerun-refused-for-its-own-payment.md)
- [A reservation failed after four relays had changed their fee](reservation-and-changed-fees.md)
- [A payment closed a reservation that it did not need, permanently](reservation-closed-for-a-fee-margin.md)
- [A reservation on a closed last hop waited for the vendor's own ledger visit](reservation-on-a-closed-last-hop.md)
- [A reservation stayed open while its last hop closed](reservation-on-closing-last-hop.md)
- [A failed payment closed prepared reservations for good](reservation-restoration.md)
- [A test took an automatic reservation for a stuck lock](reservation-taken-for-a-stuck-lock.md)
- [A wallet reserved through a phone that was off](reservation-toward-an-absent-peer.md)
- [The Channels tab counted spent money as reserved](reserved-amount-of-a-channel.md)
- [A restart forgot an answer that had arrived](restart-forgets-an-answer.md)
- [A restore from files was not detected](restore-from-files-undetected.md)
- [A restored wallet had no ledger address](restore-without-ledger.md)
- [A restored end of a funding lock applies to one hop](restored-end-on-one-funding-hop.md)
- [A restored hub released a lock that its funding lock had paid](restored-hub-releases-a-paid-lock.md)
- [A kiosk that was restored from its phrase ran as a phone](restored-kiosk-kind.md)
- [A restored backup of 0.3 passed for an upgrade](restored-ledger-of-an-earlier-release.md)
- [Proposals in a backup opened after a restore](restored-proposals.md)
- [A restored release refunded the last hop while the first hop paid](restored-release-refunds-one-hop.md)
- [A restored wallet's takings omitted sales without a warning](restored-takings-without-a-warning.md)
- [An old `tokens.toml` made revoked tokens valid again](restored-token-file.md)
- [A restored wallet said that the right ledger had no account for it](restored-wallet-denies-its-account.md)
- [A restored wallet forced a close with its backup's state](restored-wallet-forces-old-state.md)
- [`pay-all --out` replaced a symbolic link](result-file-replaced-a-link.md)
- [The page dropped results, and refused thousands](results-that-the-page-dropped.md)
- [A resume starved behind the messages of 400 payments](resume-behind-payment-messages.md)
- [A payee refused every retry after its late proofs had expired (S11, L5)](retry-after-late-proofs.md)
- [A payment used up its attempts after a relay became free](retry-behind-a-free-relay.md)
- [A funder returned only the receipts in its last 256 history entries (V15)](returned-receipt-search.md)
- [A settled lock came back, and nobody had its secret (P5, P6)](reverted-settlement.md)
- [A rolled-back disk image denied payments](rolled-back-disk-image.md)
- [Two routes had no method in the bindings](routes-missing-in-bindings.md)
- [`sim` and `cluster run` disagreed beyond a node's limits](runner-limits.md)
- [`sell_before_resume` showed `paid` with no money (V3)](sale-before-the-resume.md)
- [A vendor that lost its disk beside a held claim did not show the sale (V14h)](sale-beside-a-held-claim.md)
- [A customer could make its payment count as a refund](sale-labeled-as-a-refund.md)
- [A ledger with a saved clock stopped payments between correct clocks](saved-ledger-time.md)
- [A saved payment later answered `failed` (S6)](saved-then-failed.md)
- [A second channel without a route kept a payment from prepared money](second-channel-without-a-route.md)
- [A second recovery dated a returned proof too late](second-recovery-dates-a-proof-too-late.md)
- [The second search of a quote could exceed the quote's time](second-search-without-a-limit.md)
- [A relay with over 1,024 older locks overlooked a part's filed secrets](secrets-behind-older-locks.md)
- [`set-replicas` waited for a silent leader for ever](set-replicas-hangs-on-a-silent-leader.md)
- [`set-replicas` stopped the ledger, or left a replica empty](set-replicas-without-a-majority.md)
- [A repeated `ledger setup` made a restored wallet deny a payment](setup-clears-restored-mark.md)
- [Concurrent runs of `ledger setup` lost addresses](setup-concurrent-runs.md)
- [A later roster erased the time, balance and credential of its homes](setup-erases-time-and-balance.md)
- [A roster passed its dry run and was half applied](setup-half-applied-roster.md)
- [`ledger setup` kept a trial ledger's channel in a home](setup-home-of-other-ledger.md)
- [`addresses.csv` turned a kiosk's address into a phone's](setup-kiosk-address.md)
- [Renaming a vendor in a roster created its channel again](setup-renamed-vendor.md)
- [Rows of totals in a roster got money](setup-rows-of-totals.md)
- [One wallet under two names passed the roster's checks](setup-two-names-for-one-wallet.md)
- [Quotes, payments and the balance each had their own idea of a channel's money](several-definitions-of-spendable-money.md)
- [A short payment of prepared money failed after a reboot with a kiosk off](short-payment-after-a-reboot.md)
- [The wait for a resume outlasted a short timeout](short-timeout-during-a-resume.md)
- [`pay --all --timeout 2` was refused although its quote passed](short-timeout-of-pay-all.md)
- [SIGHUP killed a starting node](sighup-during-start.md)
- [The checker dated a lock after the disk loss that erased it](signed-lock-in-no-state.md)
- [A payee settled a lock that it had released, at its relay's cost (L10)](signed-release.md)
- [Upgraded commands blamed the Bearer header](signed-request-to-an-old-node.md)
- [A silent name server stopped payments, stops and elections](silent-name-server-stops-payments.md)
- [A leaf slept while it owed a message or a client waited](sleep-follows-timers.md)
- [Two phones that had slept at the same time never used their channel again](sleepers-lose-each-other.md)
- [An amount with a decimal comma was read as a whole amount and a count](split-amount-before-a-count.md)
- [A split does not take prepared money beside a route that carries a part](split-beside-a-partial-route.md)
- [A split was refused if it needed over three quarters of a kiosk channel](split-over-a-shared-kiosk-channel.md)
- [A waiting split payment probed without a pause, and each step got slower](split-probes-for-a-day.md)
- [A split row of a batch never took back prepared money](split-row-without-release.md)
- [The cluster's wallets prepared one after another, and the simulator's at once](staggered-preparation.md)
- [A node's own answers to proposals overruled its user](stale-answers-to-proposals.md)
- [Takings were wrong after a boot on a replaced store](stale-history-index.md)
- [A ledger with an unset clock stopped payments between correct clocks](stale-ledger-time.md)
- [Three misleading notices on the Pay tab](stale-notices-of-the-pay-tab.md)
- [A payer paid a distant relay's old fee](stale-relay-fee.md)
- [A phone with six channels became unpayable in a quiet mesh](stale-report-of-a-hub.md)
- [A node stalled with thousands of payments to one absent payee](stall-with-an-absent-payee.md)
- [The generator panicked on one day of `storm`](stall-without-a-site.md)
- [A node that started on a full disk was invisible](start-on-full-disk.md)
- [A statement invented an earlier balance](statement-invents-earlier-balance.md)
- [`status` denied a payment that the wallet had received](status-of-received-payment.md)
- [A stopped `pay-all` blocked every other batch](stopped-batch-blocked-the-others.md)
- [A labeled subtotal of one row got money](subtotal-of-one-row.md)
- [Two restored ends resumed a channel that was paid out](superseded-channel-resumed.md)
- [`channel sync` reported another action's rejection](sync-and-unrelated-rejection.md)
- [The till omitted the sales of a fast clock](takings-after-a-fast-clock.md)
- [`GET /v1/takings` rounded its span up to a quarter of an hour](takings-of-an-unaligned-span.md)
- [Takings omitted the refund of a lost sale](takings-omit-the-refund-of-a-lost-sale.md)
- [Two tests failed when a node stalled](tests-and-stalled-nodes.md)
- [The till forgot that a sale was paid to its address](till-forgets-an-address-sale.md)
- [The till hid an undecided sale whose new code was cancelled](till-hides-undecided-sale.md)
- [The till omitted old undecided sales](till-omits-old-sales.md)
- [The till omitted unknown sales](till-omitted-unknown-sales.md)
- [The till's entries closed before Refund could be tapped](till-refund-closes.md)
- [The till signalled another customer's payment, and a revoked token kept effects](till-signals-and-revoked-tokens.md)
- [A lock timed out although its secret had arrived (P11, L8)](timeout-with-a-secret.md)
- [Clients sent the token to whoever had the node's port](token-at-port-successor.md)
- [Requests without the token stalled the node](tokenless-request-flood.md)
- [Faults in planning and enrollment](town-enrollment.md)
- [One read error on `config.toml` ended the service for good](transient-error-before-the-log.md)
- [A reservation's message was not repeated when its internet link returned](tunnel-after-a-stall.md)
- [A year of two digits was misread](two-digit-year.md)
- [Two full segments of one network got no link](two-full-segments.md)
- [Open: two live processes with one key](two-processes-with-one-key.md)
- [Two restores in the same second lose a release](two-restores-in-one-second.md)
- [Five faults of UDP links](udp-links-on-real-networks.md)
- [A paused node closed a connection without reading its request](unanswered-request-after-a-pause.md)
- [A busy vendor without a credential failed payments](uncertified-vendor-quota.md)
- [A saved ledger clock and an unset payer let a payout be paid twice](unconfirmed-ledger-time-ages-a-payment.md)
- [The checker missed a lock that only a loaded state showed](uncovered-relay-lock.md)
- [An `unknown` payment held a fresh invoice](unknown-payment-holds-invoice.md)
- [Requests for a node's key do not count toward its limit for strangers](unlimited-key-queries.md)
- [`town check` overlooked an unplanned channel with a vendor](unplanned-channel-with-a-vendor.md)
- [The quote of `pay --all` probed no route through a phone](unprobed-quote-of-all-funds.md)
- [The reservation policy counted money that no payment could reach](unreachable-money-in-the-policy.md)
- [`?is_repeat=true` was ignored, and paid](unread-request-fields.md)
- [A list in cents was paid a hundredfold, and columns were dropped silently](unread-text-in-a-money-table.md)
- [Relays with unset clocks refused correct dates](unset-relays-refuse-correct-dates.md)
- [A repeated response confirmed a rejected withdrawal](unsigned-ledger-responses.md)
- [Saving a payee answered `unavailable` after it took effect](unsynced-payee.md)
- [An authenticated link read an untagged frame when its sequence number wrapped](untagged-frame-at-wrap.md)
- [The close of a channel whose ends never met was not paid](unused-channel-close.md)
- [An old "You own" was not marked as estimated](unverified-balance-without-its-mark.md)
- [A wallet without the ledger's key trusted any refill](unverified-refill.md)
- [Two phones chose each other as their uplink](uplink-cycles.md)
- [Usage errors ignored `--json`](usage-errors-as-json.md)
- [A vendor that refused customers was 20% full](vendor-full-through-reservations.md)
- [A vendor that lost its store refunded a saved voucher, and showed it as paid](vendor-loses-voucher.md)
- [One header bit dropped the last commit of a version 1 store at its upgrade](version-1-header-bit.md)
- [A home that lost its store under 0.1 called its history complete](version-1-loss.md)
- [A damaged transaction id dropped the last commit of a version 1 store](version-1-transaction-id.md)
- [A visit that was delivered twice counted as not sent](visit-delivered-twice.md)
- [Ledger visits named the payer and the payee of an open part](visits-name-the-ends-of-a-part.md)
- [A void channel stayed void when the ledger funded it again](void-channel-funded-again.md)
- [A relay dropped the proof for a void incoming channel](void-incoming-channel.md)
- [A vendor took a second voucher while the ledger held the claim of the first](voucher-beside-held-claim.md)
- [A voucher on two reservations was paid on only one](voucher-on-ended-reservation.md)
- [A batch closed the reservation that was to pay one of its rows](voucher-row-after-release.md)
- [A new channel forfeited unredeemed vouchers](vouchers-on-a-void-channel.md)
- [Closing an old proposal dropped the queued one that corrects it](withdrawal-drops-a-correction.md)
- [A withdrawal succeeded while a changed proposal remained](withdrawal-of-replaced-proposal.md)
- [`cluster worker` deleted real wallets](worker-deletes-real-homes.md)
- [A worker that was killed while its nodes started ended the run](worker-killed-before-start.md)
- [A node ran in a home that anyone could write](writable-home.md)
