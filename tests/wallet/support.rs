//! Processes, links, proxies and a browser, which the tests share.

pub mod browser;
pub mod camera;
pub mod committed_payment;
pub mod ledger_proxy;
pub mod link;
pub mod name_server;
pub mod namespace;
pub mod network;
pub mod process;
