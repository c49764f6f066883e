//! The relays' side of a probe.

use meshpay_protocol::{Amount, ReleaseCause};

use crate::context::Shared;
use crate::wire::{Message, Probe, RelayReport};
use crate::{ChannelInfo, Radio};

/// Whether `channel` could take a lock now.
fn check_channel(
    channel: Option<&ChannelInfo>,
    amount: Amount,
    radio: &dyn Radio,
) -> Result<(), ReleaseCause> {
    let channel = channel.filter(|channel| channel.is_open()).ok_or(ReleaseCause::UnknownPeer)?;
    if channel.outbound < amount {
        return Err(ReleaseCause::NoLiquidity);
    }
    let is_live = channel.is_usable && radio.estimate_path(channel.peer).may_be_live();
    if is_live { Ok(()) } else { Err(ReleaseCause::Unreachable) }
}

fn send_result(shared: &mut Shared, probe: &Probe, failed_hop: Option<(u8, ReleaseCause)>) {
    if let [payer, route @ ..] = probe.path.as_slice() {
        let result = Message::ProbeResult {
            search: probe.search,
            route: route.to_vec(),
            failed_hop,
            reports: probe.reports.clone(),
        };
        shared.send_message(*payer, &result);
    }
}

/// Passes `probe` to the next node of its path, or tells the payer the result.
pub fn forward_probe(shared: &mut Shared, mut probe: Probe, radio: &dyn Radio) {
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
    if let Some((reports, channel)) = probe.reports.as_mut().zip(channel) {
        reports.truncate(position.saturating_sub(1));
        reports.push(RelayReport { outbound: channel.outbound, fees: shared.config.fees });
    }
    match check_channel(channel, probe.amount, radio) {
        Ok(()) => shared.send_message(next, &Message::Probe(probe)),
        Err(cause) => send_result(shared, &probe, Some((position as u8, cause))),
    }
}
