//! Whether the client of a request still waits for the answer. A paused node reads a request long after it has left.

use std::sync::Weak;
use std::time::Duration;

use meshpay_runtime::clock::get_system_time;
use meshpay_runtime::model::{ErrorBody, ErrorCode};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::tcp::OwnedReadHalf;

use super::arrival::ArrivalTime;

/// How long the handler of a disconnected client runs on, to pass its request to the node.
pub(super) const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[cfg(target_os = "linux")]
const CLOSED_EVENTS: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED_EVENTS: PollFlags = PollFlags::HUP;

/// The connection of a request. An extension of each of them.
#[derive(Clone)]
pub(super) struct ClientConnection {
    pub reader: Weak<OwnedReadHalf>,
    pub arrival_time: ArrivalTime,
}

impl ClientConnection {
    /// Asks the kernel, since hyper notices a close only when it runs, and not at all behind unread bytes.
    pub fn is_closed(&self) -> bool {
        self.reader.upgrade().is_none_or(|reader| {
            let mut descriptors = [PollFd::new(OwnedReadHalf::as_ref(&reader), CLOSED_EVENTS)];
            rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))
                == Ok(1)
        })
    }

    /// Fails if the client has disconnected, and its request arrived more than [`DISCONNECT_TIMEOUT`] ago.
    /// Call it in each handler that moves money without a deadline, before its first effect.
    pub fn check_abandonment(&self) -> Result<(), ErrorBody> {
        let arrival = self.arrival_time.get_unix_ms().map(Duration::from_millis);
        let delay = arrival.map_or(Duration::ZERO, |it| get_system_time().saturating_sub(it));
        if delay > DISCONNECT_TIMEOUT && self.is_closed() {
            let message = format!(
                "nothing was done: the request took {delay:.1?} to reach the node, and its client has disconnected"
            );
            tracing::warn!("{message}");
            return Err(ErrorBody::new(ErrorCode::Expired, message));
        }
        Ok(())
    }
}
