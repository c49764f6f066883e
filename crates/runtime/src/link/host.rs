//! Links that the host's own threads drive, such as a phone's Bluetooth code.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use meshpay_base::LinkId;
use tokio::sync::Notify;

use super::{LinkDriver, LinkEvent};

/// Frames past this many waiting events are dropped, as a full receive buffer drops them.
const MAX_EVENT_COUNT: usize = 4096;

/// Why the host could not do what the node asked.
#[derive(Debug, thiserror::Error)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Error))]
pub enum RadioError {
    /// Any failure; `reason` is for the log.
    #[error("{reason}")]
    Failed { reason: String },
}

/// What the node asks of the host's radio. It calls from its own thread, so no method may block or
/// wait for a wallet operation.
#[cfg_attr(feature = "uniffi", uniffi::export(with_foreign))]
pub trait Radio: Send + Sync {
    /// Queues a frame of at most the link's MTU. The host confirms it once it has left or is lost.
    /// After an error, the frame counts as lost and confirmed.
    fn send_frame(&self, link: u32, bytes: Vec<u8>) -> Result<(), RadioError>;

    /// Ends every link, without reporting it. The node has booted again.
    fn reset_links(&self) -> Result<(), RadioError>;

    /// The node sleeps, so the host may end its links, report that, stop scanning and let the device
    /// suspend. It should wake the device in `check_in_delay_ms`.
    fn stop_scanning(&self, check_in_delay_ms: u64) -> Result<(), RadioError>;

    /// The node needs links, so the host scans and keeps the device awake. It is also called at each boot.
    fn start_scanning(&self) -> Result<(), RadioError>;
}

/// Takes the host's link events from any thread. No method blocks.
#[derive(Default)]
pub struct RadioEvents {
    queue: Mutex<VecDeque<LinkEvent>>,
    arrival: Notify,
}

impl RadioEvents {
    /// Passes `event` to the node.
    pub fn push_event(&self, event: LinkEvent) {
        let mut queue = self.lock_queue();
        if queue.len() < MAX_EVENT_COUNT || !matches!(event, LinkEvent::Frame { .. }) {
            queue.push_back(event);
            self.arrival.notify_one();
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, VecDeque<LinkEvent>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The driver of a [`Radio`] that reports to `events`.
pub struct RadioDriver {
    /// What the node calls.
    pub radio: Arc<dyn Radio>,
    /// What the host calls.
    pub events: Arc<RadioEvents>,
}

impl LinkDriver for RadioDriver {
    async fn wait_for_activity(&mut self) {
        self.events.arrival.notified().await;
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.events.lock_queue().pop_front()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, _payment_byte_count: usize) {
        if let Err(cause) = self.radio.send_frame(link.0, bytes) {
            tracing::debug!(%cause, "the radio lost a frame");
            self.events.push_event(LinkEvent::Drained { link, frame_count: 1 });
        }
    }

    fn flush(&mut self) {}

    fn reset_links(&mut self) {
        self.events.lock_queue().clear();
        if let Err(cause) = self.radio.reset_links() {
            tracing::warn!(%cause, "the radio did not end its links");
        }
    }

    fn stop_radio(&mut self, check_in_delay: Duration) {
        if let Err(cause) = self.radio.stop_scanning(check_in_delay.as_millis() as u64) {
            tracing::warn!(%cause, "the radio did not stop scanning");
        }
    }

    fn start_radio(&mut self) {
        if let Err(cause) = self.radio.start_scanning() {
            tracing::warn!(%cause, "the radio did not start scanning");
        }
    }
}
