//! Channel graphs for the tests.

use std::collections::BTreeSet;

use meshpay_base::NodeKind;
use meshpay_routing::RouterOptions;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::Network;

pub const BALANCE_CENTS: u64 = 10_000;

/// The first `kiosk_count` nodes are kiosks.
pub fn create_network(kiosk_count: usize, pairs: &[[usize; 2]], options: RouterOptions) -> Network {
    let node_count = pairs.iter().flatten().max().map_or(0, |node| node + 1);
    let get_kind = |node| if node < kiosk_count { NodeKind::Kiosk } else { NodeKind::Phone };
    let channels: Vec<_> = pairs.iter().map(|&pair| (pair, [BALANCE_CENTS; 2])).collect();
    Network::new((0..node_count).map(get_kind).collect(), &channels, options)
}

pub fn create_line(node_count: usize) -> Network {
    let pairs: Vec<_> = (1..node_count).map(|node| [node - 1, node]).collect();
    create_network(0, &pairs, RouterOptions::default())
}

/// Node 3 pays node 4 through kiosk 0, then through kiosk 1 or the longer way by 2 and 5.
pub fn create_detour(options: RouterOptions) -> Network {
    let mut network = create_network(3, &[[3, 0], [0, 1], [1, 4], [0, 2], [2, 5], [5, 4]], options);
    network.run_before_storm();
    network
}

/// Each kiosk opens three channels to kiosks. Each phone opens one to a kiosk, or, with a
/// probability of a quarter or if there is no kiosk, two to earlier nodes. The kiosks hear each
/// other in a ring, and each phone hears one kiosk.
pub fn create_town(kiosk_count: usize, node_count: usize) -> Network {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut pairs = BTreeSet::new();
    for node in 1..node_count {
        let (channel_count, peer_limit) = match node < kiosk_count {
            true => (3, node),
            false if kiosk_count == 0 || random.random_ratio(1, 4) => (2, node),
            false => (1, kiosk_count),
        };
        for _ in 0..channel_count {
            pairs.insert([random.random_range(0..peer_limit), node]);
        }
    }
    connect_town(kiosk_count, node_count, pairs)
}

/// Each node opens two channels to any nodes, so there is no hub and no backbone.
pub fn create_random_town(kiosk_count: usize, node_count: usize) -> Network {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let pairs = (0..node_count).flat_map(|node| [node; 2]).map(|node| {
        let peer = (node + random.random_range(1..node_count)) % node_count;
        [node.min(peer), node.max(peer)]
    });
    connect_town(kiosk_count, node_count, pairs.collect())
}

fn connect_town(kiosk_count: usize, node_count: usize, pairs: BTreeSet<[usize; 2]>) -> Network {
    let mut network = create_network(kiosk_count, &Vec::from_iter(pairs), RouterOptions::default());
    for node in (0..node_count).filter(|_| kiosk_count > 0) {
        let steps = if node < kiosk_count { vec![1, kiosk_count - 1] } else { vec![0] };
        let neighbors = steps.into_iter().map(|step| (node + step) % kiosk_count).collect();
        network.mesh.neighbors.insert(node, neighbors);
    }
    network
}
