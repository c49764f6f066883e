//! The wallet commands, the API and the wallet page, over real processes that are linked by plain
//! UDP. The tests that need Chromium or strace run with `--include-ignored`.

#![cfg(target_os = "linux")]

mod api;
mod commands;
mod compatibility;
mod network;
mod page;
mod process;
mod recovery;
mod storage;
mod tutorial;
