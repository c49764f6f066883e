//! An ordinary lock, as the two ends of its channel reported it.

use meshpay_history::{ChannelName, Fingerprint, NodeId, Time};

/// What became of a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Paid to its receiver.
    Settled,
    /// Refunded to its offerer.
    Released,
    /// In an end's last state. The ledger decides.
    Open,
    /// Signed, but in no state that lasted.
    Void,
}

/// A lock on one channel.
pub struct Lock {
    /// The node that pays if it settles.
    pub offerer: NodeId,
    /// The node that resolves it.
    pub receiver: NodeId,
    /// Its index among the offerer's locks on the channel.
    pub index: u64,
    /// The attempt's hash.
    pub hash: Fingerprint,
    /// In cents.
    pub amount: u64,
    /// When it was first mentioned, which is normally when the offerer signed it.
    pub sign_time: Time,
    /// What the offerer and then the receiver saw.
    pub ends: [LockEnd; 2],
    /// What became of it.
    pub outcome: Outcome,
    /// Why it was released.
    pub release_cause: Option<String>,
    pub(crate) channel_index: usize,
    pub(crate) reference: Option<(ChannelName, u64)>,
}

impl Lock {
    /// Returns when the lock had left both ends' states: [`Time::MAX`] if it never did, and
    /// `sign_time` if it entered neither.
    pub fn get_close_time(&self) -> Time {
        let close_times = self.ends.iter().filter(|end| end.open_time.is_some());
        close_times.map(|end| end.close_time.unwrap_or(Time::MAX)).max().unwrap_or(self.sign_time)
    }

    /// Returns whether either end reported the lock in a state.
    pub(crate) fn was_committed(&self) -> bool {
        self.ends.iter().any(|end| end.open_time.is_some())
    }

    pub(crate) fn get_nodes(&self) -> [NodeId; 2] {
        [self.offerer, self.receiver]
    }

    pub(crate) fn describe(&self) -> String {
        let Self { index, offerer, receiver, amount, hash, .. } = self;
        format!("lock {index} from node {offerer} to node {receiver} ({amount} cents, hash {hash})")
    }
}

/// A lock at one end of its channel.
#[derive(Clone, Debug, Default)]
pub struct LockEnd {
    /// When it first entered the end's state.
    pub open_time: Option<Time>,
    /// When it last left the end's state.
    pub close_time: Option<Time>,
    /// From each close that a disk loss undid until the lock was open again; disjoint and sorted.
    pub(crate) closed_intervals: Vec<(Time, Time)>,
    /// When it was first open at a resume of the channel, which makes it recovered (S3).
    pub(crate) recover_time: Option<Time>,
    /// The last resolution that the end reported.
    pub(crate) resolution: Option<(Time, Outcome)>,
}
