//! The links between nodes: an I/O-free [`model`], which the simulator runs on a virtual clock and
//! the emulator process applies to sockets.

pub mod model;
pub mod process;
pub mod time_queue;
