//! The interface between a node and its radio, and the two drivers over UDP.

mod datagram;
mod discovery;
mod emulator;
mod host;
mod log_limit;
mod neighbors;
mod network;
mod pair;
mod resolver;
mod route;
mod socket;
mod udp;

use std::time::Duration;

use meshpay_base::{LinkId, NodeKind};
pub use meshpay_emulator_client::Event as LinkEvent;
use meshpay_protocol::{Credential, NodeKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub(crate) use self::emulator::EmulatorSession;
pub use self::host::{Radio, RadioDriver, RadioError, RadioEvents};
pub(crate) use self::network::NetworkDriver;
pub use self::pair::DriverPair;
pub use self::resolver::Endpoint;
pub(crate) use self::udp::UdpDriver;
use crate::Config;

/// The key of a node's ledger, and the credential that this ledger has issued to the node.
pub type Certification = (Option<NodeKey>, Option<Credential>);

/// A link that is up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
pub struct LinkDescription {
    /// The key of the node at the other end.
    #[schema(value_type = String)]
    pub key: NodeKey,
    /// `phone` or `kiosk`.
    #[schema(value_type = String)]
    pub kind: NodeKind,
    /// Where that node is now, such as an IP address and a port.
    pub address: String,
    /// Whether the link crosses the internet, and so carries only the messages of its two ends.
    pub is_internet: bool,
}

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

    /// Tells the driver that the node sleeps. It may end its links, each with a `LinkDown`, and stop
    /// looking for neighbors. The node wakes after `check_in_delay` at the latest.
    fn stop_radio(&mut self, _check_in_delay: Duration) {}

    /// Undoes [`stop_radio`](Self::stop_radio). The node also calls it at each boot.
    fn start_radio(&mut self) {}

    /// Applies the keys of `config` that concern the driver. The node calls it when the file changes.
    fn reload_config(&mut self, _config: &Config) {}

    /// Tells a driver that limits its links how to recognize certified neighbors. The node calls it
    /// before each [`flush`](Self::flush).
    fn set_certification(&mut self, _certification: Certification) {}

    /// Returns the links that are up, if the driver knows who is at their other ends.
    fn list_links(&self) -> Vec<LinkDescription> {
        Vec::new()
    }

    /// Returns what the node's owner should know or fix about the links, for display.
    fn list_warnings(&self) -> Vec<String> {
        Vec::new()
    }
}
