//! Finds out whether a store of format version 1, which recorded no loss, lacks history (S10).

use std::collections::BTreeSet;

use super::{PAGE_ENTRY_COUNT, make_entry};
use crate::channel::{ChannelCopyRecord, CloseIntent};
use crate::codec::{DecodeError, encode};
use crate::state::{Operation, Side};
use crate::store::{Entry, Key, Store, StoreError, read_record};
use crate::{Activity, ChannelId, Engine, NodeKey, PaymentStatus, Route, SecretHash};

/// Bounds on the cents that the channels hold beyond the sum of the history. They differ by the locks
/// whose payment one of the two may show before the other.
#[derive(Default)]
struct Discrepancy {
    min_cents: i128,
    max_cents: i128,
    receipt_hashes: BTreeSet<SecretHash>,
}

impl Discrepancy {
    fn add_cents(&mut self, cents: i128) {
        self.min_cents += cents;
        self.max_cents += cents;
    }

    /// Counts the stored state of a closed channel too, since the ledger may have paid out an older one.
    fn add_channel(
        &mut self,
        store: &dyn Store,
        id: ChannelId,
        side: Side,
    ) -> Result<(), StoreError> {
        let key = Key::Channel(id);
        let report_corruption =
            |cause| StoreError::Corrupt { key: encode(&key), cause: DecodeError::Malformed(cause) };
        let (record, _) = read_record::<(ChannelCopyRecord, CloseIntent)>(store, key)?
            .ok_or_else(|| report_corruption("an opened channel has no record".to_owned()))?;
        let state = record.compute_state(side).map_err(|it| report_corruption(it.to_string()))?;
        let (own, peer) = (&state.sides[side], &state.sides[side.opposite()]);
        let open = own.locks.values().filter(|it| it.proof.is_none()).map(|it| &it.lock);
        self.add_cents(own.balance.0.into());
        self.add_cents(open.clone().map(|lock| i128::from(lock.amount.0)).sum());
        let pending = record.pending_list.iter().flatten().filter_map(|it| match it {
            Operation::Add(lock) => Some(lock),
            _ => None,
        });
        // A receipt, or the settlement of the incoming lock, can precede that of the outgoing lock.
        for lock in open.chain(pending) {
            let is_own = matches!(lock.route, Route::Clear { reference: None, .. });
            if !is_own || self.receipt_hashes.contains(&lock.condition.hash) {
                self.min_cents -= i128::from(lock.amount.0);
            }
        }
        for entry in peer.locks.values() {
            let lock = &entry.lock;
            let is_last_hop = matches!(&lock.route, Route::Clear { hops, .. } if hops.is_empty());
            let has_receipt = self.receipt_hashes.contains(&lock.condition.hash);
            match entry.proof {
                // The next hop has settled it, or the ledger has paid it.
                None if !is_last_hop || has_receipt => self.max_cents += i128::from(lock.amount.0),
                // The history entry waits for the countersignature (P10).
                Some(_) if is_last_hop && !has_receipt => {
                    self.min_cents -= i128::from(lock.amount.0)
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Returns the record of a loss if `store`, which holds the converted records of a version 1 store,
/// has a receipt without its commit, or balances that its history does not explain.
pub fn find_history_loss(store: &dyn Store) -> Result<Option<Entry>, StoreError> {
    let Some(owner) = read_record::<NodeKey>(store, Key::Owner)? else { return Ok(None) };
    let loss = make_entry(Key::HistoryLoss, ());
    let (mut discrepancy, mut channels, mut before) = (Discrepancy::default(), Vec::new(), None);
    loop {
        let page = Engine::list_history(store, before, PAGE_ENTRY_COUNT)?;
        let Some(oldest) = page.last() else { break };
        before = Some(oldest.sequence);
        for entry in page {
            match entry.activity {
                Activity::ChannelOpened { channel, peer, deposit } => {
                    channels.push((channel, if owner < peer { Side::A } else { Side::B }));
                    discrepancy.add_cents(-i128::from(deposit.0));
                }
                Activity::Sent(payment) => {
                    let PaymentStatus::Saved { receipt, path } = payment.status else { continue };
                    let Some(path) = path else { return Ok(Some(loss)) };
                    discrepancy.receipt_hashes.insert(receipt.terms.hash);
                    discrepancy.add_cents(receipt.terms.amount.saturating_add(path.fee).0.into());
                }
                Activity::Received { receipt, .. } => {
                    discrepancy.receipt_hashes.insert(receipt.terms.hash);
                    discrepancy.add_cents(-i128::from(receipt.terms.amount.0));
                }
                Activity::FeeEarned { fee } => discrepancy.add_cents(-i128::from(fee.0)),
                Activity::ChannelPaidOut { .. } | Activity::ChannelRefilled { .. } => {}
            }
        }
    }
    for (id, side) in channels {
        discrepancy.add_channel(store, id, side)?;
    }
    Ok((discrepancy.min_cents > 0 || discrepancy.max_cents < 0).then_some(loss))
}
