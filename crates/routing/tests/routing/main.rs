//! Tests of the router through its public interface.

mod attempts;
mod background;
mod balance_privacy;
mod bare_addresses;
mod congestion;
mod costs;
mod discovery;
mod early_hedges;
mod failures;
mod network;
mod parsers;
mod quotes;
mod towns;
