//! What the wallet handle shares with the event loop.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use meshpay_node::DeviceStatus;
use meshpay_node::api::{MIN_TIMEOUT, PayRequest, Request, Response, WalletEvent};
use meshpay_protocol::limits::MAX_TIMEOUT;
use tokio::sync::{mpsc, oneshot, watch};

use crate::Config;
use crate::clock::{Clock, get_system_time};
use crate::link::LinkDescription;
use crate::metrics::Metrics;
use crate::model::{ErrorBody, ErrorCode, Message};

/// Lets a request with the shortest timeout pass. The node decides that much before its deadline.
const DELAY_TOLERANCE: Duration = Duration::from_millis(100);
const CALL_QUEUE_LENGTH: usize = 1024;
/// A subscriber that is this many events behind is disconnected.
const EVENT_QUEUE_LENGTH: usize = 8192;

/// The links that are up, and the driver's warnings.
type LinkStatus = (Vec<LinkDescription>, Vec<Message>);

pub(super) type ReplySender = oneshot::Sender<Result<Response, ErrorBody>>;

/// What controls the node itself.
pub(crate) enum Command {
    Stop,
    Reload(Box<Config>),
}

/// A request on its way to the event loop.
pub(super) struct Call {
    pub request: Request,
    /// The system time at which the client sent the request.
    pub sent_at: Duration,
    pub reply: ReplySender,
}

/// Deducts from a request's timeout the `delay` with which it reached the node, so that the node
/// keeps the client's deadline.
pub(super) fn deduct_delay(request: &mut Request, delay: Duration) -> Result<(), ErrorBody> {
    let (timeout, is_repeat, advice) = match request {
        Request::Pay(PayRequest { timeout, id_use, .. }) => (
            timeout,
            *id_use == meshpay_node::api::IdUse::Repeat,
            ", but an earlier one with the same payment id may have paid, so query that id",
        ),
        Request::OpenReservation { timeout, .. } => (timeout, false, ""),
        _ => return Ok(()),
    };
    let remaining = timeout.saturating_sub(delay);
    if is_repeat {
        *timeout = remaining;
    } else if (MIN_TIMEOUT..=MAX_TIMEOUT).contains(timeout) {
        if remaining + DELAY_TOLERANCE < MIN_TIMEOUT {
            let message = format!(
                "the request took {delay:.1?} to reach the node, which leaves less than \
                 {MIN_TIMEOUT:?} of its timeout; this request had no effect{advice}"
            );
            return Err(ErrorBody::new(ErrorCode::Expired, message));
        }
        *timeout = remaining.max(MIN_TIMEOUT);
    }
    Ok(())
}

pub(crate) struct NodeHandle {
    pub clock: Clock,
    pub metrics: Metrics,
    /// Rises before each boot of this process, which may find another store.
    pub boot_count: AtomicU64,
    calls: mpsc::Sender<Call>,
    commands: mpsc::UnboundedSender<Command>,
    subscribers: Mutex<Vec<mpsc::Sender<Arc<WalletEvent>>>>,
    link_status: watch::Sender<LinkStatus>,
    /// The host's last report, which outlives a boot.
    device_status: watch::Sender<DeviceStatus>,
}

impl NodeHandle {
    pub(super) fn create() -> (Arc<Self>, mpsc::Receiver<Call>, mpsc::UnboundedReceiver<Command>) {
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (calls, receiver) = mpsc::channel(CALL_QUEUE_LENGTH);
        let (clock, metrics) = (Clock::start(), Metrics::default());
        let (boot_count, subscribers, link_status, device_status) = Default::default();
        (
            Arc::new(Self {
                clock,
                metrics,
                boot_count,
                calls,
                commands,
                subscribers,
                link_status,
                device_status,
            }),
            receiver,
            command_receiver,
        )
    }

    /// Has no effect on a node that has stopped.
    pub fn send_command(&self, command: Command) {
        self.commands.send(command).ok();
    }

    /// Passes `request` to the node and waits for its answer.
    pub async fn call_node(&self, request: Request) -> Result<Response, ErrorBody> {
        self.call_node_since(request, get_system_time()).await
    }

    /// Like [`call_node`](Self::call_node), for a request that was sent at the system time `sent_at`.
    pub async fn call_node_since(
        &self,
        request: Request,
        sent_at: Duration,
    ) -> Result<Response, ErrorBody> {
        let (reply, receiver) = oneshot::channel();
        let result = self.calls.send(Call { request, sent_at, reply }).await;
        result.map_err(|_| ErrorBody::new(ErrorCode::Unavailable, "the node has stopped"))?;
        let interrupted = || Err(ErrorBody::new(ErrorCode::Interrupted, "the node is stopping"));
        receiver.await.unwrap_or_else(|_| interrupted())
    }

    /// Returns a queue of all later events. It closes instead of skipping one.
    pub fn subscribe_events(&self) -> mpsc::Receiver<Arc<WalletEvent>> {
        let (sender, receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let mut subscribers = self.lock_subscribers();
        subscribers.retain(|subscriber| !subscriber.is_closed());
        subscribers.extend((!self.calls.is_closed()).then_some(sender));
        receiver
    }

    /// Returns what the link driver reported at the last reply with the info or the funds.
    pub fn get_link_status(&self) -> LinkStatus {
        self.link_status.borrow().clone()
    }

    pub(super) fn set_link_status(&self, status: LinkStatus) {
        self.link_status.send_replace(status);
    }

    /// The node gets `status` before the next call.
    pub fn set_device_status(&self, status: DeviceStatus) {
        self.device_status.send_replace(status);
    }

    pub(super) fn get_device_status(&self) -> DeviceStatus {
        *self.device_status.borrow()
    }

    pub(super) fn publish_event(&self, event: WalletEvent) {
        let event = Arc::new(event);
        self.lock_subscribers().retain(|subscriber| subscriber.try_send(event.clone()).is_ok());
    }

    pub(super) fn disconnect_subscribers(&self) {
        self.lock_subscribers().clear();
    }

    fn lock_subscribers(&self) -> MutexGuard<'_, Vec<mpsc::Sender<Arc<WalletEvent>>>> {
        self.subscribers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
