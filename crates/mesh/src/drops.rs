//! Why the mesh has dropped a frame, a link message or a packet.

/// The reason for which an input had no effect. A duplicate has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    /// It does not decode, or fails authentication.
    Invalid,
    /// The neighbor has exceeded a rate or a quota.
    RateLimit,
    /// It is for another node, and this node or this link relays nothing.
    NotRelayed,
    /// No hello has named the neighbor on its link.
    UnknownNeighbor,
    /// No route appeared in time.
    NoRoute,
    /// It has crossed the most links that its header can count.
    HopLimit,
    /// A link's queue was full, or held it for too long.
    QueueLimit,
    /// It is a newer record of a kiosk, but lacks a valid signature or key, or exceeds a limit.
    RefusedRecord,
}

impl DropReason {
    /// Every reason, in the order of the discriminants.
    pub const ALL: [Self; 8] = [
        Self::Invalid,
        Self::RateLimit,
        Self::NotRelayed,
        Self::UnknownNeighbor,
        Self::NoRoute,
        Self::HopLimit,
        Self::QueueLimit,
        Self::RefusedRecord,
    ];

    /// A stable name for logs and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Invalid => "invalid",
            Self::RateLimit => "rate_limit",
            Self::NotRelayed => "not_relayed",
            Self::UnknownNeighbor => "unknown_neighbor",
            Self::NoRoute => "no_route",
            Self::HopLimit => "hop_limit",
            Self::QueueLimit => "queue_limit",
            Self::RefusedRecord => "refused_record",
        }
    }
}

/// The number of dropped inputs for each [`DropReason`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DropCounts([u64; DropReason::ALL.len()]);

impl DropCounts {
    /// Returns how many inputs were dropped for `reason`.
    pub fn get_count(&self, reason: DropReason) -> u64 {
        self.0[reason as usize]
    }

    /// Counts and logs `count` inputs, which are of the kind `input`.
    pub(crate) fn record_drops(&mut self, input: &'static str, reason: DropReason, count: u64) {
        if count > 0 {
            self.0[reason as usize] += count;
            tracing::debug!(input, reason = reason.as_str(), count, "the mesh dropped input");
        }
    }
}
