//! The typed handle of a node. The HTTP API and the bindings are thin layers on it.

mod batches;
mod channels;
mod funds;
mod history;
mod history_index;
mod invoices;
mod name;
mod paid_ids;
mod payees;
mod payments;
mod power;
mod quoted_fees;
mod quotes;
mod refunds;
mod reservations;
mod takings;
mod town;

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_node::api::{NodeInfo, Request, Response, WalletEvent};
use meshpay_protocol::limits::MAX_TIMEOUT;
use tokio::sync::{Mutex, Semaphore, mpsc};

use self::history_index::HistoryIndex;
use self::name::OwnName;
use self::payees::PayeeQueues;
use self::quoted_fees::QuotedFees;
use crate::model::{
    ErrorBody, ErrorCode, Event, HistoryQuery, Info, Message, PayRequest, Wait, WaitQuery,
};
use crate::runtime::{Command, NodeHandle};
use crate::{AddressBook, Config, Home};

/// The result of a wallet operation. It is given only once the state that it reports is durable.
pub type Answer<T> = Result<T, ErrorBody>;

/// Calls the node and extracts the variant of [`Response`] that the request documents.
macro_rules! call_node {
    ($wallet:expr, $request:expr, $variant:path) => {
        match $wallet.handle.call_node($request).await? {
            $variant(value) => value,
            other => unreachable!("expected {}, got {other:?}", stringify!($variant)),
        }
    };
}
use call_node;

/// Every operation on one node's wallet. Clones share the node, and any thread may use them. After
/// the node has stopped, calls fail with [`ErrorCode::Unavailable`].
#[derive(Clone)]
pub struct Wallet {
    handle: Arc<NodeHandle>,
    home: Home,
    /// One permit for each batch that may run.
    batch_slots: Arc<Semaphore>,
    address_book: AddressBook,
    own_name: OwnName,
    payee_queues: PayeeQueues,
    history_index: Arc<Mutex<HistoryIndex>>,
    quoted_fees: Arc<Mutex<QuotedFees>>,
}

/// A subscription to a node's events.
pub struct Events(mpsc::Receiver<Arc<WalletEvent>>);

impl Events {
    /// Returns the next event, or `None` once the subscription has ended. It ends instead of
    /// skipping an event: when the node stops or boots again, or is 8,192 events ahead.
    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        self.0.poll_recv(context).map(|event| event.as_deref().map(Event::from))
    }

    /// Like [`poll_event`](Self::poll_event), for a thread outside any tokio runtime.
    pub fn wait_for_event(&mut self) -> Option<Event> {
        self.0.blocking_recv().as_deref().map(Event::from)
    }
}

impl Wallet {
    pub(crate) fn new(handle: Arc<NodeHandle>, home: &Home) -> Self {
        Self {
            handle,
            home: home.clone(),
            batch_slots: Arc::new(Semaphore::new(batches::MAX_RUN_COUNT)),
            address_book: AddressBook::new(home),
            own_name: OwnName::load(home),
            payee_queues: PayeeQueues::default(),
            history_index: Arc::default(),
            quoted_fees: Arc::default(),
        }
    }

    /// Asks the node to stop. It is as safe as a power loss.
    pub fn stop_node(&self) {
        self.handle.send_command(Command::Stop);
    }

    /// Applies the keys of `config` that need no restart.
    pub fn reload_config(&self, config: Config) {
        self.handle.send_command(Command::Reload(Box::new(config)));
    }

    /// Sets the seconds that the node adds to the system's wall clock.
    pub fn set_clock_offset(&self, offset_s: i64) {
        self.handle.clock.set_offset(offset_s);
    }

    /// Subscribes to every later event.
    pub fn subscribe_events(&self) -> Events {
        Events(self.handle.subscribe_events())
    }

    /// Returns the node's address, funds, warnings and counters.
    pub async fn get_info(&self) -> Answer<Info> {
        self.request_info(Request::GetInfo).await
    }

    /// Syncs with the ledger now: opens agreed channels, submits closes and reads the account.
    pub async fn visit_ledger(&self) -> Answer<Info> {
        self.request_info(Request::SyncLedger).await
    }

    /// Returns the metrics as OpenMetrics text, also while a storage failure has stopped the node.
    pub async fn encode_metrics(&self) -> String {
        self.handle.metrics.encode_text(self.get_info().await.ok().as_ref())
    }

    async fn request_info(&self, request: Request) -> Answer<Info> {
        Ok(self.describe_info(*call_node!(self, request, Response::Info)))
    }

    fn describe_info(&self, info: NodeInfo) -> Info {
        let mut info = Info::describe(info, self.handle.clock.get_now().wall);
        let (links, warnings) = self.handle.get_link_status();
        info.links = links;
        info.name = self.own_name.get_name().map(|name| name.as_str().to_owned());
        info.address = self.own_name.attach_to(info.address);
        info.warnings.extend(Message::list_texts(&warnings));
        info.coded_warnings.extend(warnings);
        info
    }

    /// Returns when the wait that `query` asks for ends.
    fn compute_deadline(&self, query: WaitQuery) -> Answer<Instant> {
        let timeout_ms = query.timeout_ms.unwrap_or(PayRequest::DEFAULT_TIMEOUT_MS);
        let timeout = Duration::from_millis(timeout_ms);
        if timeout > MAX_TIMEOUT {
            let message =
                format!("timeout_ms is {timeout_ms}; the limit is {}", MAX_TIMEOUT.as_millis());
            return Err(ErrorBody::new(ErrorCode::InvalidRequest, message));
        }
        let is_waiting = query.wait.is_some_and(|wait| wait != Wait::None);
        Ok(self.handle.clock.get_instant() + if is_waiting { timeout } else { Duration::ZERO })
    }
}

/// Returns the size of a page: `limit`, or the default.
fn check_page_limit(limit: Option<usize>) -> Answer<usize> {
    let limit = limit.unwrap_or(50);
    if !(1..=HistoryQuery::MAX_LIMIT).contains(&limit) {
        let message = format!("limit is {limit}; expected 1 to {}", HistoryQuery::MAX_LIMIT);
        return Err(ErrorBody::new(ErrorCode::InvalidRequest, message));
    }
    Ok(limit)
}
