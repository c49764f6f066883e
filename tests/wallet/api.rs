//! The HTTP API, the library and the node as a process.

pub mod abandoned_requests;
pub mod batches;
pub mod deadlines;
pub mod embedding;
pub mod example_radio;
pub mod foreign_files;
pub mod homes;
pub mod http;
pub mod key_file;
pub mod logging;
pub mod port_successor;
pub mod power;
pub mod root_commands;
pub mod runtime;
pub mod stalls;
pub mod start_and_stop;
pub mod start_faults;
pub mod stopped_vendor;
pub mod storage;
pub mod tokens;
