//! The settings of LDK's side of a simulation.

use std::time::Duration;

use clap::{Parser, value_parser};

/// The defaults are the measured best for LDK. journal/measurements/ldk-benchmark.md has what each one gains.
#[derive(Clone, Copy, Debug, Parser)]
#[command(next_help_heading = "LDK tuning", about = None, long_about = None)]
pub struct Tuning {
    /// The stream bytes per mesh message on a live path. Short messages are pipelined over the
    /// radio links, and long ones need fewer headers
    #[arg(long, default_value_t = 440, value_parser = value_parser!(u16).range(64..))]
    pub segment_bytes: u16,
    /// The most stream bytes in a message that may be carried
    #[arg(long, default_value_t = 8192, value_parser = value_parser!(u16).range(64..))]
    pub block_bytes: u16,
    /// The most unacknowledged bytes on a live path
    #[arg(long, default_value_t = 16_000, value_parser = value_parser!(u32).range(1..))]
    pub window_bytes: u32,
    /// How long an acknowledgement waits for data to travel with
    #[arg(long, default_value_t = 1000)]
    pub ack_delay_ms: u32,
    /// The least retransmission timeout
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    pub min_retransmit_ms: u32,
    /// How long a peer may owe an acknowledgement before counter payments avoid it
    #[arg(long, default_value_t = 2000)]
    pub stall_ms: u32,
    /// How often every payer learns, for free, the balances and radio delays of all channels. With
    /// 0 it knows only the graph, its own channels and those of a payee at the counter
    #[arg(long, default_value_t = 2)]
    pub survey_interval_s: u32,
    /// What a route pays per hop besides radio delay
    #[arg(long, default_value_t = 40)]
    pub hop_cost_ms: u16,
    /// What a route pays for sending a channel's whole balance, and in proportion for less
    #[arg(long, default_value_t = 300)]
    pub depletion_cost_ms: u16,
    /// A stream with at most this many unacknowledged bytes has the mesh's highest priority, which
    /// lets signatures and revocations pass other channels' onions
    #[arg(long, default_value_t = 600)]
    pub urgent_bytes: usize,
}

/// Converts a setting in milliseconds.
pub fn convert_ms(duration_ms: u32) -> Duration {
    Duration::from_millis(duration_ms.into())
}
