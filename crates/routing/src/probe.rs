//! The relays' side of the two baselines: a probe along a route, and a flood along all channels.

use std::collections::VecDeque;

use meshpay_base::Address;

use crate::context::Shared;
use crate::wire::{Message, Probe};
use crate::{ChannelInfo, PathEstimate, Radio};

const MAX_SEEN_FLOOD_COUNT: usize = 4096;

/// Whether `channel` could take a lock now. The error says whether the balance is the cause.
fn check_channel(channel: &ChannelInfo, amount_cents: u64, radio: &dyn Radio) -> Result<(), bool> {
    if channel.outbound_cents < amount_cents {
        return Err(true);
    }
    let is_live =
        channel.is_usable && radio.estimate_path(channel.peer) != PathEstimate::Unreachable;
    if is_live { Ok(()) } else { Err(false) }
}

fn send_result(shared: &mut Shared, probe: &Probe, failed_hop: Option<(u8, bool)>) {
    if let [payer, route @ ..] = probe.path.as_slice() {
        let result =
            Message::ProbeResult { search: probe.search, route: route.to_vec(), failed_hop };
        shared.send_message(*payer, &result);
    }
}

/// Passes `probe` to the next node of its path, or tells the payer the result.
pub fn forward_probe(shared: &mut Shared, probe: Probe, radio: &dyn Radio) {
    let position = probe.path.iter().position(|&address| address == shared.config.address);
    let is_too_long = probe.path.len() > usize::from(shared.config.max_hop_count) + 1;
    // Only the last occurrence counts, so a path with a cycle cannot keep a probe alive.
    let Some(position) = position.filter(|&position| {
        !is_too_long && !probe.path[position + 1..].contains(&shared.config.address)
    }) else {
        return;
    };
    let Some(&next) = probe.path.get(position + 1) else {
        return send_result(shared, &probe, None);
    };
    let channel = shared.table.get_own_channels().get(&next);
    match channel.map_or(Err(false), |channel| check_channel(channel, probe.amount_cents, radio)) {
        Ok(()) => shared.send_message(next, &Message::Probe(probe)),
        Err(is_balance) => send_result(shared, &probe, Some((position as u8, is_balance))),
    }
}

/// The payer, its search and the round.
type FloodKey = (Address, u64, u32);

/// The floods that this node has passed on, with the length of the path that each had.
#[derive(Default)]
pub struct FloodFilter {
    seen: VecDeque<(FloodKey, usize)>,
}

impl FloodFilter {
    /// Passes `flood` to every funded channel, unless a copy with as short a path came before.
    pub fn forward_flood(&mut self, shared: &mut Shared, mut flood: Probe, radio: &dyn Radio) {
        let address = shared.config.address;
        let hop_count = flood.path.len();
        let max_hop_count = usize::from(shared.config.max_hop_count);
        if hop_count > max_hop_count || flood.path.contains(&address) {
            return;
        }
        flood.path.push(address);
        if address == flood.payee {
            return send_result(shared, &flood, None);
        }
        let key = (flood.path[0], flood.search, flood.round);
        if self
            .seen
            .iter()
            .any(|&(seen_key, seen_count)| seen_key == key && seen_count <= hop_count)
        {
            return;
        }
        if self.seen.len() == MAX_SEEN_FLOOD_COUNT {
            self.seen.pop_front();
        }
        self.seen.push_back((key, hop_count));
        let peers: Vec<Address> = (shared.table.get_own_channels().values())
            .filter(|channel| hop_count + 1 < max_hop_count || channel.peer == flood.payee)
            .filter(|channel| !flood.path.contains(&channel.peer))
            .filter(|channel| check_channel(channel, flood.amount_cents, radio).is_ok())
            .map(|channel| channel.peer)
            .collect();
        let message = Message::Flood(flood);
        peers.into_iter().for_each(|peer| shared.send_message(peer, &message));
    }

    pub fn get_size_bytes(&self) -> usize {
        self.seen.len() * size_of::<(FloodKey, usize)>()
    }
}
