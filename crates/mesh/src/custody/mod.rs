//! The state behind store-and-carry delivery. `mesh::custody` holds the behaviour.

mod availability;
mod delays;
mod locations;
mod pass;
mod store;

pub(crate) use self::availability::Availability;
pub(crate) use self::delays::DelayTable;
pub(crate) use self::locations::LocationTable;
pub(crate) use self::pass::Pass;
pub(crate) use self::store::{CustodyStore, StoredPacket};
