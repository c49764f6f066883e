//! What the clients sent and received, and the faults that were injected.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Address;
use meshpay_runtime::model::{
    Channel, Event, Info, Invoice, PayRequest, Payment, PaymentStatus, Reservation,
};
use serde::{Deserialize, Serialize};

/// Microseconds since the start of the run, on the audit's monotonic clock.
pub type Time = u64;
pub type PaymentId = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum FaultKind {
    Kill,
    Pause,
    /// A pause without links, in which the monotonic clock stands still.
    Suspend,
    Partition,
    ClockStep,
    /// A restart with the clock at 1970.
    ClockReset,
    /// Every write fails.
    FullDisk,
    OldDisk,
    EmptyDisk,
    /// `meshpay restore` into an empty home, with the first channel list.
    Restore,
    RestoreWithoutList,
}

impl FaultKind {
    pub fn is_disk_loss(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::Restore | Self::RestoreWithoutList)
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Fault {
    pub node: usize,
    pub kind: FaultKind,
    pub start: Time,
    pub end: Time,
}

/// An interval in which a node was sure to exchange no message.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Isolation {
    pub node: usize,
    pub start: Time,
    pub end: Time,
}

/// One request to pay, and its result.
#[derive(Clone, Debug, Serialize)]
pub struct Call {
    pub start: Time,
    pub end: Time,
    /// Present if the call was `meshpay pay`, which repeats its request by itself.
    pub exit_code: Option<i32>,
    pub result: Result<Payment, CallError>,
}

#[derive(Clone, Debug, Serialize)]
pub struct CallError {
    pub message: String,
    /// Whether the documentation says that the request may have taken effect.
    pub is_ambiguous: bool,
    /// Whether the node refused it because another payment of its wallet has paid the invoice.
    pub is_duplicate: bool,
}

/// One payment that a client asked for.
#[derive(Clone, Debug, Serialize)]
pub struct Order {
    pub payer: usize,
    pub payee: usize,
    pub amount_cents: u64,
    /// An index into [`Record::invoices`].
    pub invoice_index: Option<usize>,
    pub request: PayRequest,
    /// Whether the network was healthy and funded, apart from a fault that must not stop a payment.
    pub must_succeed: bool,
    /// Whether payer and payee both lose their disks later, after which neither knows of it.
    pub may_be_forgotten: bool,
    /// The first call, and then its repeats. The last one was made after healing.
    pub calls: Vec<Call>,
}

impl Order {
    pub fn iter_answers(&self) -> impl DoubleEndedIterator<Item = &Payment> {
        self.calls.iter().filter_map(|call| call.result.as_ref().ok())
    }

    pub fn has_status(&self, status: PaymentStatus) -> bool {
        self.iter_answers().any(|answer| answer.status == status)
    }

    pub fn is_saved(&self) -> bool {
        self.has_status(PaymentStatus::Saved)
    }

    /// Whether it is saved, and a part of it went through a hub.
    pub fn is_saved_through_hub(&self) -> bool {
        let mut parts = self.iter_answers().flat_map(|answer| &answer.parts);
        self.is_saved() && parts.any(|part| part.hub_reservation_id.is_some())
    }

    /// Whether the last call got an answer that never changes.
    pub fn is_finished(&self) -> bool {
        match &self.calls.last().unwrap().result {
            Ok(answer) if answer.status == PaymentStatus::Unknown => self.may_be_forgotten,
            Ok(answer) => matches!(answer.status, PaymentStatus::Saved | PaymentStatus::Failed),
            Err(error) => error.is_duplicate,
        }
    }

    pub fn get_deadline(&self) -> Time {
        self.calls[0].start + self.request.get_timeout().as_micros() as u64
    }
}

/// An invoice, as its payee's till saw it.
#[derive(Clone, Debug, Serialize)]
pub struct Till {
    pub payee: usize,
    pub views: Vec<Invoice>,
    /// Whether the till asked to cancel it.
    pub is_cancelled: bool,
}

/// The events of one subscription.
#[derive(Clone, Debug, Serialize)]
pub struct Subscription {
    pub node: usize,
    pub events: Vec<Event>,
}

/// One answer to `GET /v1/channels`.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    pub node: usize,
    pub start: Time,
    pub end: Time,
    pub channels: Vec<Channel>,
}

/// A reservation at a hub, as its funder listed it after the opening.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct HubFunding {
    pub funder: usize,
    /// What the relays get if all of it is spent.
    pub fee_cents: u64,
}

/// The columns of `history --csv` that the checks use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub kind: String,
    pub change_cents: i64,
    pub id: String,
}

/// A node's answers at the end of the run.
#[derive(Clone, Debug, Serialize)]
pub struct Account {
    pub healed_channels: Vec<Channel>,
    pub closed_channels: Vec<Channel>,
    /// After the last ledger sync.
    pub info: Info,
    pub statement: Vec<Row>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Record {
    pub faults: Vec<Fault>,
    pub isolations: Vec<Isolation>,
    /// Each lasts from the kill of a node until its API answers again.
    pub restarts: Vec<Fault>,
    pub ledger_kill_count: usize,
    /// The channels whose close was requested before healing.
    pub requested_close_count: usize,
    pub orders: Vec<Order>,
    pub invoices: Vec<Till>,
    pub subscriptions: Vec<Subscription>,
    /// In the order of their ends.
    pub samples: Vec<Sample>,
    /// By reservation id, the view with the highest `paid_cents` that either end gave.
    pub reservations: BTreeMap<String, Reservation>,
    /// By reservation id.
    pub hub_fundings: BTreeMap<String, HubFunding>,
    /// By node index.
    pub accounts: Vec<Account>,
    /// Waits that timed out after healing, and processes that exited by themselves.
    pub stalls: Vec<String>,
    pub healing_duration: Duration,
}

impl Record {
    /// Whether a fault for which `is_match` holds affected `node` between `start` and `end`.
    pub fn has_fault(
        &self,
        node: usize,
        [start, end]: [Time; 2],
        is_match: impl Fn(FaultKind) -> bool,
    ) -> bool {
        let mut faults = self.faults.iter();
        faults.any(|it| it.node == node && it.start <= end && start <= it.end && is_match(it.kind))
    }

    pub fn has_lost_disk(&self, node: usize) -> bool {
        self.has_fault(node, [0, Time::MAX], FaultKind::is_disk_loss)
    }

    /// Returns the index of the node with `address`.
    pub fn find_node(&self, address: Address) -> usize {
        self.accounts.iter().position(|it| it.info.short_address == address).unwrap()
    }

    /// Whether either end has listed `node` as the funder of a hub reservation `id`.
    pub fn is_hub_funder(&self, node: usize, id: &str) -> bool {
        self.hub_fundings.get(id).is_some_and(|it| it.funder == node)
            || self
                .reservations
                .get(id)
                .is_some_and(|it| it.is_hub && !it.is_outgoing && self.find_node(it.peer) == node)
    }

    /// Counts the saved payments through a hub whose first call overlapped a fault of any node.
    pub fn count_hub_payments_under_faults(&self) -> usize {
        let has_fault = |order: &&Order| {
            let interval = [order.calls[0].start, order.calls[0].end];
            self.faults.iter().any(|it| it.start <= interval[1] && interval[0] <= it.end)
        };
        self.orders.iter().filter(|it| it.is_saved_through_hub()).filter(has_fault).count()
    }

    /// Returns how long after its deadline the first call of `order` ended, unless it was a
    /// command or its payer was paused meanwhile.
    fn get_lateness_us(&self, order: &Order) -> Option<u64> {
        let call = &order.calls[0];
        let is_pause = |kind| matches!(kind, FaultKind::Pause | FaultKind::Suspend);
        (call.exit_code.is_none() && !self.has_fault(order.payer, [call.start, call.end], is_pause))
            .then(|| call.end.saturating_sub(order.get_deadline()))
    }

    /// Returns the run's figures as one line of JSON.
    pub fn summarize(&self) -> serde_json::Value {
        let (mut faults, mut results) = (BTreeMap::<_, u64>::new(), BTreeMap::<_, u64>::new());
        self.faults.iter().for_each(|it| *faults.entry(format!("{:?}", it.kind)).or_default() += 1);
        for order in &self.orders {
            let failure = order.iter_answers().find_map(|answer| answer.failure.as_ref());
            let unsaved = if order.is_finished() { "already paid" } else { "not final" };
            let other = if order.is_saved() { "saved" } else { unsaved };
            *results.entry(failure.map_or(other, |it| &it.reason)).or_default() += 1;
        }
        let calls = self.orders.iter().flat_map(|order| &order.calls);
        let lateness = self.orders.iter().filter_map(|order| self.get_lateness_us(order));
        let count_orders = |status| self.orders.iter().filter(|it| it.has_status(status)).count();
        let is_virtual =
            |it: &&Order| it.is_saved() && it.iter_answers().any(|it| it.reservation_id.is_some());
        serde_json::json!({
            "payments": self.orders.len(),
            "results": results,
            "saved_on_reservations": self.orders.iter().filter(is_virtual).count(),
            "saved_through_hubs": self.orders.iter().filter(|it| it.is_saved_through_hub()).count(),
            "saved_through_hubs_under_faults": self.count_hub_payments_under_faults(),
            "hub_channels": self.hub_fundings.len(),
            "split_payments": self.orders.iter().filter(|it| it.iter_answers().any(|it| it.part_count > 1)).count(),
            "reservations": self.reservations.len(),
            "cancelled_invoices": self.invoices.iter().filter(|till| till.is_cancelled).count(),
            "pay_calls": calls.clone().count(),
            "pay_commands": calls.filter(|call| call.exit_code.is_some()).count(),
            "recovering": count_orders(PaymentStatus::Recovering),
            "faults": faults,
            "ledger_kills": self.ledger_kill_count,
            "channel_samples": self.samples.len(),
            "late_calls": lateness.clone().filter(|&it| it > 0).count(),
            "max_lateness_ms": lateness.max().unwrap_or(0) / 1000,
            "saved_without_path": crate::money::count_unknown_paths(self),
            "healing_s": self.healing_duration.as_secs(),
        })
    }
}
