//! The copy of a funder's voucher that a hub seals into each forward of a hub channel (H6a).

use serde::{Deserialize, Serialize};

use super::{HubLock, HubVoucher, HubVoucherBody};
use crate::amount::Amount;
use crate::codec::{Digest, decode, encode};
use crate::keys::{Identity, SharedSecret, Signature};
use crate::lock::Lock;
use crate::route::RoutedLock;
use crate::terms::Condition;

/// A voucher that lists the incoming lock of a forward. Only the hub can read it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VoucherBackup {
    pub voucher: HubVoucher,
    /// See [`HubFiling::rank`](super::HubFiling::rank).
    pub rank: (u64, bool),
}

#[derive(Serialize, Deserialize)]
struct BackupEncoding {
    rank: (u64, bool),
    balance: Amount,
    /// A condition is `None` if it equals that of the forward.
    locks: Vec<(Option<Condition>, Amount)>,
    state_hash: Digest,
    signature: Signature,
}

impl VoucherBackup {
    /// Encrypts this backup for `hub`, and attaches it to the route of `forward`.
    pub fn seal_into(self, hub: &Identity, forward: &mut Lock) {
        let HubVoucher { body: HubVoucherBody { balance, locks, state_hash }, signature } =
            self.voucher;
        let locks = (locks.into_iter())
            .map(|it| ((it.condition != forward.condition).then_some(it.condition), it.amount))
            .collect();
        let mut bytes =
            encode(&BackupEncoding { rank: self.rank, balance, locks, state_hash, signature });
        mask_backup(hub, forward, &mut bytes);
        forward.route.set_backup(bytes);
    }

    /// Decrypts the backup in `forward`, which `hub` has offered. It needs no MAC, since `hub` has signed the lock.
    pub fn open(hub: &Identity, forward: &Lock) -> Option<Self> {
        let mut bytes = forward.route.get_backup()?.to_vec();
        mask_backup(hub, forward, &mut bytes);
        let BackupEncoding { rank, balance, locks, state_hash, signature } = decode(&bytes).ok()?;
        let locks = (locks.into_iter())
            .map(|(it, amount)| HubLock { condition: it.unwrap_or(forward.condition), amount })
            .collect();
        let body = HubVoucherBody { balance, locks, state_hash };
        Some(Self { voucher: HubVoucher { body, signature }, rank })
    }
}

/// Encrypts or decrypts `bytes`. A lock is forwarded once (P3), so no key stream is used twice.
fn mask_backup(hub: &Identity, forward: &Lock, bytes: &mut [u8]) {
    let context = (forward.get_reference(hub), &forward.condition);
    SharedSecret(hub.derive_private_digest("voucher-backup", &context).0)
        .apply_stream("voucher-backup", bytes);
}

#[cfg(test)]
mod tests {
    use meshpay_base::Timestamp;

    use super::*;
    use crate::blinding::Blinding;
    use crate::limits::{MAX_BACKUP_BYTES, MAX_HUB_LOCK_COUNT};
    use crate::lock::{ChannelId, LockDetails, LockReference};
    use crate::onion::RouteHop;
    use crate::terms::{PaymentId, Secret, Terms, TermsBlinding};

    fn create_node(index: u8) -> Identity {
        Identity::from_seed(&[index; 32])
    }

    /// Returns the lock that node 1 offers node 2 for a payment of node 0 with the secret `seed`.
    fn create_forward(seed: u8) -> Lock {
        let (payer, hash) = (create_node(0), Secret([seed; 20]).to_hash());
        let terms = Terms {
            payer: payer.key(),
            payee: create_node(3).key(),
            payment_id: PaymentId([1; 16]),
            invoice_id: None,
            hash,
            amount: Amount(500),
            deadline: Timestamp(5),
            blinding: Some(TermsBlinding::Attempt(Blinding::derive(&payer, &hash))),
            refund_token: None,
        };
        let route = [1, 2, 3].map(|it| RouteHop { key: create_node(it).key(), fee: Amount(1) });
        let (lock, _) = Lock::new(&payer, &terms, &route, &LockDetails::default()).unwrap();
        let reference = LockReference { channel: ChannelId([7; 8]), index: 0 };
        lock.to_forward(&create_node(1), Some(reference)).unwrap().1
    }

    fn create_backup(seeds: std::ops::Range<u8>, amount: Amount, version: u64) -> VoucherBackup {
        let locks = seeds.map(|it| HubLock { condition: create_forward(it).condition, amount });
        let state_hash = Digest([5; 32]);
        let body = HubVoucherBody { balance: amount, locks: locks.collect(), state_hash };
        let signature = create_node(0).sign(&state_hash);
        VoucherBackup { voucher: HubVoucher { body, signature }, rank: (version, true) }
    }

    fn seal_backup(backup: &VoucherBackup) -> Lock {
        let mut forward = create_forward(0);
        backup.clone().seal_into(&create_node(1), &mut forward);
        decode(&encode(&forward)).unwrap()
    }

    #[test]
    fn only_the_hub_reads_a_backup_and_the_next_relay_omits_it() {
        let backup = create_backup(0..3, Amount(502), 9);
        let forward = seal_backup(&backup);
        assert_eq!(VoucherBackup::open(&create_node(1), &forward), Some(backup.clone()));
        assert_ne!(VoucherBackup::open(&create_node(2), &forward), Some(backup));
        let relay = create_node(2);
        assert_eq!(forward.to_forward(&relay, None), create_forward(0).to_forward(&relay, None));
    }

    #[test]
    fn backup_adds_109_bytes_and_87_for_each_other_lock() {
        let count_bytes = |lock_count| {
            let forward = seal_backup(&create_backup(0..lock_count, Amount(502), 9));
            encode(&forward).len() - encode(&create_forward(0)).len()
        };
        assert_eq!([1, 2, 3].map(count_bytes), [109, 197, 284]);
    }

    #[test]
    fn largest_backup_is_well_formed_and_a_longer_one_is_not() {
        let backup = create_backup(1..1 + MAX_HUB_LOCK_COUNT as u8, Amount(u64::MAX), u64::MAX);
        let mut forward = seal_backup(&backup);
        assert!(forward.is_well_formed());
        forward.route.set_backup(vec![0; MAX_BACKUP_BYTES + 1]);
        assert!(!forward.is_well_formed());
    }
}
