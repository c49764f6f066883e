//! A payment, as its clients and its payer reported it.

use meshpay_history::{
    Fingerprint, Header, InvoiceStatus, NodeId, PaymentName, PaymentStatus, Time,
};

use crate::Voucher;

/// The default grace period is this many times the timeout, within the next two limits (P11).
const GRACE_FACTOR: u64 = 5;
const MIN_GRACE_US: u64 = 600_000_000;
const MAX_GRACE_US: u64 = 86_400_000_000;

/// A payment as its clients saw it.
#[derive(Default)]
pub struct Payment {
    /// The first request. A payment that failed with `node_down` has none.
    pub request: Option<Request>,
    /// The payer's replies in time order.
    pub answers: Vec<Answer>,
    /// When the payee's client first saw it paid, and the amount.
    pub paid: Option<(Time, u64)>,
    /// The statuses of its invoice that the payee's client saw, in time order.
    pub(crate) invoice_statuses: Vec<(Time, InvoiceStatus)>,
    /// When the payee's client first asked to cancel that invoice.
    pub(crate) cancel_time: Option<Time>,
    /// Indices into [`Run::attempts`](crate::Run::attempts).
    pub attempts: Vec<usize>,
    /// The hash that the first receipt names.
    pub(crate) receipt_hash: Option<Fingerprint>,
}

impl Request {
    /// Returns the shortest grace period that the terms of an attempt that started at `start_time`
    /// can name, and the longest (P11).
    pub(crate) fn compute_grace_periods_us(&self, header: &Header, start_time: Time) -> [u64; 2] {
        [start_time, self.time].map(|time| {
            let timeout_us = self.deadline.get_elapsed_us(time);
            let default_us = timeout_us.saturating_mul(GRACE_FACTOR).max(MIN_GRACE_US);
            header.grace_period_us.unwrap_or(default_us).min(MAX_GRACE_US)
        })
    }
}

/// The leading bytes of a lock's fingerprint, which its salt changes.
const SALT_BYTES: usize = 4;

impl Payment {
    /// Returns whether the first receipt has the hash of `attempt`, as it has for every part of its set.
    pub(crate) fn has_receipt_of(&self, attempt: &Attempt) -> bool {
        self.receipt_hash.is_some_and(|hash| hash.0[SALT_BYTES..] == attempt.hash.0[SALT_BYTES..])
    }

    /// Returns the first answer with `status`.
    pub fn find_answer(&self, status: PaymentStatus) -> Option<&Answer> {
        self.answers.iter().find(|answer| answer.status == status)
    }

    /// Returns the first `committed`, `saved` or `failed` answer.
    pub fn find_decision(&self) -> Option<&Answer> {
        let is_undecided =
            |status| matches!(status, PaymentStatus::Recovering | PaymentStatus::Unknown);
        self.answers.iter().find(|answer| !is_undecided(answer.status))
    }

    /// Returns the first `saved` or `failed` answer.
    pub fn find_final_answer(&self) -> Option<&Answer> {
        self.answers
            .iter()
            .find(|answer| matches!(answer.status, PaymentStatus::Saved | PaymentStatus::Failed))
    }
}

/// What the payer's client asked for.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// When it asked.
    pub time: Time,
    /// The payment id.
    pub name: PaymentName,
    /// The sender.
    pub payer: NodeId,
    /// The recipient.
    pub payee: NodeId,
    /// In cents.
    pub amount: u64,
    /// In true time.
    pub deadline: Time,
}

/// A status that the payer's client saw.
#[derive(Clone, Debug)]
pub struct Answer {
    /// When it saw the status.
    pub time: Time,
    /// The status.
    pub status: PaymentStatus,
    /// Why the payment failed.
    pub reason: Option<String>,
    /// What the payer paid on top of the amount.
    pub fee: Option<u64>,
    pub(crate) receipt: Option<String>,
}

/// One try of a payment on one route.
pub struct Attempt {
    /// The sender.
    pub payer: NodeId,
    /// The salted hash of the attempt's locks. The parts of a set differ only in its first bytes.
    pub hash: Fingerprint,
    /// The payment's index, if a client requested it.
    pub payment_index: Option<u32>,
    /// When the attempt was first mentioned.
    pub start_time: Time,
    /// From the first hop to the payee. Empty if the payer's event is missing.
    pub route: Vec<NodeId>,
    /// The relays' fees in cents, with the share of those under a virtual channel or a hub channel.
    pub fee: u64,
    /// What the payee gets by it, in cents, if it is a part of a split payment.
    pub part: Option<u64>,
    /// When the payer learned of its failure, the failed hop's index, and the cause.
    pub failure: Option<(Time, u8, String)>,
    /// When the payee accepted it.
    pub accept_time: Option<Time>,
    /// When the payee last accepted it, which each boot that holds its lock does.
    pub last_accept_time: Option<Time>,
    /// When the payer committed it.
    pub commit_time: Option<Time>,
    /// Whether the payer has booted with its commit, of which a crash may have lost `commit_time`.
    pub is_commit_loaded: bool,
    /// When the payee received the secret.
    pub secret_time: Option<Time>,
    /// Present if the attempt used a virtual channel, whose path is then `route`. It has no locks.
    pub vouchers: Vec<Voucher>,
    /// An index into [`Run::reservations`](crate::Run::reservations), if its first lock is on a hub channel.
    pub hub_reservation_index: Option<usize>,
    pub(crate) name: PaymentName,
}
