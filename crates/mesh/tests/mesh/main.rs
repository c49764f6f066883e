//! The mesh's behaviour, through its public interface, on small scripted networks.

mod aliases;
mod background;
mod congestion;
mod dishonest;
mod dtn;
mod idle;
mod invalid_input;
mod leaf;
mod link;
mod location;
mod network;
mod recovery;
mod replication_load;
mod routing;
mod stored_map;
mod uncertified;
mod uplink_cycles;
