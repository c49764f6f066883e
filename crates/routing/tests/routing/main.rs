//! Tests of the router through its public interface.

mod attempts;
mod costs;
mod discovery;
mod network;
mod parsers;
mod towns;
