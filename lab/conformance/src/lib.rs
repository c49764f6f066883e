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
    DAY, DEPOSIT, FEE, Forgery, GatewayStep, HOLD_DURATION, LEDGER_SYNC_INTERVAL, LIFETIME,
    NodeIndex, PaymentIndex, REFILL_FUNDS, ReservationIndex, START, Setup, Status, TIMEOUT,
    Violation, World,
};
