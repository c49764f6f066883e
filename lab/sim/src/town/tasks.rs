//! What the clients have scheduled, and what they wait for.

use meshpay_protocol::InvoiceId;
use meshpay_protocol::ledger::{Signed, SyncRequest};
use meshpay_scenario::NodeId;

use super::{Cancellation, ForcedClose, RefillRequest, ReservationRequest};

/// Something that happens outside the nodes at a set time.
pub(super) enum Task {
    FetchAddress {
        node: NodeId,
    },
    Prepare,
    Start {
        index: u32,
    },
    Pay {
        index: u32,
    },
    /// Lets the clients react at once to what is due then: a stored invoice, or a restart.
    EndEpoch,
    /// Fails the payment if its invoice has not come.
    ExpireInvoice {
        index: u32,
    },
    Repeat {
        index: u32,
    },
    Reconnect {
        node: NodeId,
    },
    ForceClose(ForcedClose),
    Refill(RefillRequest),
    /// Gives the ledger a delayed request.
    DeliverSync(Box<Signed<SyncRequest>>),
    Cancel(Cancellation),
    Reserve(ReservationRequest),
    RecordContact {
        node_a: NodeId,
        node_b: NodeId,
    },
}

/// What a request's reply is for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Address,
    Invoice {
        index: u32,
    },
    InvoiceStatus {
        id: InvoiceId,
    },
    Invoices,
    /// The address at which `funder` reserves money.
    Beneficiary {
        funder: NodeId,
        amount_cents: u64,
        is_routable: bool,
    },
    CloseReservations {
        peer: Option<NodeId>,
    },
    Pay {
        index: u32,
    },
    Repeat {
        index: u32,
    },
    Poll {
        index: u32,
    },
    History,
    FinalView,
    Ignored,
}
