//! The behavior of whole nodes, on a virtual clock.

mod quotes;
mod reachability;
mod retransmission;
