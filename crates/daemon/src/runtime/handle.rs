//! What the HTTP handlers share with the event loop.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use meshpay_node::api::{Request, Response, WalletEvent};
use tokio::sync::{mpsc, oneshot};

use crate::clock::Clock;
use crate::metrics::Metrics;
use crate::model::{ErrorBody, ErrorCode};

const CALL_QUEUE_LENGTH: usize = 1024;
/// A subscriber that is this many events behind is disconnected.
const EVENT_QUEUE_LENGTH: usize = 8192;

pub(super) type ReplySender = oneshot::Sender<Result<Response, ErrorBody>>;

/// A request on its way to the event loop.
pub(super) struct Call {
    pub request: Request,
    pub reply: ReplySender,
}

pub(crate) struct NodeHandle {
    pub clock: Clock,
    pub metrics: Metrics,
    calls: mpsc::Sender<Call>,
    subscribers: Mutex<Vec<mpsc::Sender<Arc<WalletEvent>>>>,
}

impl NodeHandle {
    pub(super) fn create() -> (Arc<Self>, mpsc::Receiver<Call>) {
        let (calls, receiver) = mpsc::channel(CALL_QUEUE_LENGTH);
        let (clock, metrics) = (Clock::start(), Metrics::default());
        (Arc::new(Self { clock, metrics, calls, subscribers: Mutex::default() }), receiver)
    }

    /// Passes `request` to the node and waits for its answer.
    pub async fn call_node(&self, request: Request) -> Result<Response, ErrorBody> {
        let (reply, receiver) = oneshot::channel();
        // A failed send drops `reply`, which `receiver` reports.
        self.calls.send(Call { request, reply }).await.ok();
        let interrupted = || Err(ErrorBody::new(ErrorCode::Interrupted, "the node is stopping"));
        receiver.await.unwrap_or_else(|_| interrupted())
    }

    /// Returns a queue of all later events. It closes instead of skipping one.
    pub fn subscribe_events(&self) -> mpsc::Receiver<Arc<WalletEvent>> {
        let (sender, receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let mut subscribers = self.lock_subscribers();
        subscribers.retain(|subscriber| !subscriber.is_closed());
        subscribers.push(sender);
        receiver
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
