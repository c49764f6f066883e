//! The behavior of whole nodes, on a virtual clock.

mod retransmission;
