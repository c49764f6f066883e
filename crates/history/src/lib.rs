//! The records of a run, which the simulator and the cluster produce and the checker and the
//! report consume. `docs/reference/results.md` describes `history.jsonl`.

#[cfg(feature = "io")]
mod io;
mod node_event;
mod record;
mod time;
mod traffic;

#[cfg(feature = "io")]
pub use io::{Error, MAX_LINE_BYTES, Reader, Writer};
pub use node_event::{
    ChannelName, Fingerprint, FundingLockChange, LockChange, NodeEvent, OpenLock, PaymentName,
    StateCause,
};
pub use record::{
    Entry, FORMAT_VERSION, FaultKind, Header, InvoiceStatus, NodeId, PaymentStatus, PublicKey,
    Record,
};
pub use time::Time;
pub use traffic::{DeviceActivity, NodeTraffic, TRAFFIC_WINDOW_US, Traffic, TrafficWindow};
