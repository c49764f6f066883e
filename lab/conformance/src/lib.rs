//! A test harness of real protocol engines, stores and the real ledger, with control over every
//! message, boot and clock. `docs/promises.md` describes the tests and model checks on top of it.

mod cache;
pub mod fuzz;
pub mod model;
mod node;
mod packet;
mod world;

pub use node::AdmitAll;
pub use packet::{Kind, Packet};
pub use world::{
    DAY, DEPOSIT, FEE, Forgery, HOLD_DURATION, LIFETIME, NodeIndex, PaymentIndex, ReservationIndex,
    START, Setup, Status, TIMEOUT, VISIT_INTERVAL, Violation, World,
};
