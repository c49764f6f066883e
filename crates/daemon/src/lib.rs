//! One meshpay node as a process: signals, the HTTP API and the wallet page on top of
//! `meshpay-runtime`, and a client of that API.

mod api;
mod client;
mod page_key;
mod process;
mod signature;

pub use client::{Client, ClientError, EventStream};
pub use meshpay_runtime::qr;
pub use process::{run_node, run_node_with_drivers};
