//! Why a node has dropped a message.

use meshpay_base::Address;

/// The reason for which an incoming message had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// No key or session of this boot opens the envelope.
    Undecryptable,
    /// The plaintext does not decode, exceeds a size limit, or has an invalid signature.
    Malformed,
    /// The message's kind is not accepted from this sender.
    UnexpectedKind,
    /// The rate limit of unknown senders is exceeded.
    StrangerRateLimit,
    /// The rate limit of this kind of request is exceeded.
    RequestRateLimit,
    /// A detoured message of an earlier session exceeds the limit on challenges.
    Replayed,
    /// The sender is not adjacent on the tunnel's path, or the hop limit is exhausted.
    NoTunnel,
    /// The message is authentic, and breaks a rule of the payment protocol.
    ProtocolViolation,
    /// The routing message answers no open request, or its sender is no channel peer.
    Unsolicited,
}

impl From<meshpay_routing::MessageError> for Rejection {
    fn from(error: meshpay_routing::MessageError) -> Self {
        match error {
            meshpay_routing::MessageError::Malformed(_) => Self::Malformed,
            meshpay_routing::MessageError::RateLimit => Self::RequestRateLimit,
            meshpay_routing::MessageError::Unsolicited => Self::Unsolicited,
        }
    }
}

impl Rejection {
    /// Every reason, in the order of the discriminants.
    pub const ALL: [Self; 9] = [
        Self::Undecryptable,
        Self::Malformed,
        Self::UnexpectedKind,
        Self::StrangerRateLimit,
        Self::RequestRateLimit,
        Self::Replayed,
        Self::NoTunnel,
        Self::ProtocolViolation,
        Self::Unsolicited,
    ];

    /// A stable name for logs and metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Undecryptable => "undecryptable",
            Self::Malformed => "malformed",
            Self::UnexpectedKind => "unexpected_kind",
            Self::StrangerRateLimit => "stranger_rate_limit",
            Self::RequestRateLimit => "request_rate_limit",
            Self::Replayed => "replayed",
            Self::NoTunnel => "no_tunnel",
            Self::ProtocolViolation => "protocol_violation",
            Self::Unsolicited => "unsolicited",
        }
    }
}

/// The number of dropped messages for each [`Rejection`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RejectionCounts([u64; Rejection::ALL.len()]);

impl RejectionCounts {
    pub fn get_count(&self, reason: Rejection) -> u64 {
        self.0[reason as usize]
    }

    /// Counts and logs a message that claims to be from `source`.
    pub(crate) fn record_rejection(&mut self, source: Address, reason: Rejection) {
        self.0[reason as usize] += 1;
        tracing::debug!(%source, reason = reason.as_str(), "dropped a message");
    }

    /// Sums the invalid and rate-limited messages. A tunnel packet that crosses the close of its
    /// reservation is neither, and nor is a late or repeated routing message.
    pub(crate) fn sum_invalid(&self) -> u64 {
        self.0.iter().sum::<u64>()
            - self.get_count(Rejection::NoTunnel)
            - self.get_count(Rejection::Unsolicited)
    }
}
