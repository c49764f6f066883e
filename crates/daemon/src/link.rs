//! The interface between a node and its radio, and the two drivers over UDP.

mod emulator;
mod log_limit;
mod neighbors;
mod udp;

use meshpay_base::LinkId;
pub use meshpay_emulator_client::Event as LinkEvent;

pub(crate) use self::emulator::EmulatorSession;
pub(crate) use self::neighbors::NeighborTable;
pub(crate) use self::udp::UdpDriver;

/// Moves frames between a node and the devices in its range.
///
/// A link is a connection to one device. The driver need not know which node is at the other end,
/// and may lose, duplicate or reorder frames. It must keep these rules:
///
/// - A link's events are `LinkUp`, any number of `Frame` and `Drained`, then `LinkDown`.
/// - Both ends see `LinkDown`, and then a new `LinkUp`, when either of them restarts.
/// - Every frame that it is given on a live link is reported as `Drained` once, sent or not. The
///   node keeps at most [`meshpay_base::LINK_QUEUE_FRAME_COUNT`] undrained frames on a link.
///
/// The node calls the driver from its only event loop, so no method may block.
pub trait LinkDriver {
    /// Completes when [`poll_event`](Self::poll_event) or [`flush`](Self::flush) may have work.
    /// The node drops the future whenever another input comes first, which must lose nothing.
    fn wait_for_activity(&mut self) -> impl Future<Output = ()>;

    /// Returns the next event.
    fn poll_event(&mut self) -> Option<LinkEvent>;

    /// Queues a frame of at most the link's `mtu_bytes`, or drops it if `link` is down.
    /// `payment_byte_count` is the part of the frame that is payment traffic, for statistics.
    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize);

    /// Transmits what is queued. The node calls it before each wait.
    fn flush(&mut self);

    /// Ends every link, as a restart does. The node calls it when it boots again in one process.
    fn reset_links(&mut self);

    /// Returns what the node's owner should know or fix about the links, for display.
    fn list_warnings(&self) -> Vec<String> {
        Vec::new()
    }
}
