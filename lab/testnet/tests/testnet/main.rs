//! The behavior of whole nodes, on a virtual clock.

mod automatic_reservations;
mod closes;
mod contacts;
mod fund_pooling;
mod funding_plan;
mod gateway_windows;
mod hub_transport;
mod hubs;
mod key_queries;
mod known_issues;
mod ledger_recovery;
mod lock_slots;
mod offline_retries;
mod policy_safety;
mod power;
mod preparation_halving;
mod private_channels;
mod pruned_invoices;
mod queued_requests;
mod quick_refusals;
mod quotes;

mod reachability;
mod refill_policy;
mod refills;
mod relay_room;
mod request_lifecycle;
mod retransmission;
mod sleep;
mod spendable_money;
mod split_retries;
mod town;
mod uplink;
mod uplink_faults;
