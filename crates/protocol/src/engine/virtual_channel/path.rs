//! This node's position on the path of a reservation.

use meshpay_base::Address;

use crate::reservation::ReservationId;
use crate::route::RoutedLock;
use crate::{Amount, ChannelId, Engine};

/// What follows this node on the path of a reservation, in one direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FundingHop {
    /// The channel peer that shares the next funding lock.
    Peer(Address),
    /// Nothing: this node is an end of the reservation.
    End,
}

impl Engine {
    /// The channel on which this node offers the open funding lock of the reservation `id`, once
    /// that is committed.
    pub fn find_funding_channel(&self, id: ReservationId) -> Option<ChannelId> {
        self.channels.funding_index.iter_by_reservation(id).find_map(|(location, offerer)| {
            let channel = &self.channels[location.channel];
            let entry = channel.get_funding_set(offerer).get(location.index)?;
            (offerer == channel.copy.side && !entry.is_ended).then_some(location.channel)
        })
    }

    /// Lists the other funders' reservations whose open lock this node offers on the channel `id`, with
    /// what each lock holds.
    pub fn list_forwarded_reservations(&self, id: ChannelId) -> Vec<(ReservationId, Amount)> {
        let Some(channel) = self.channels.get(id) else { return Vec::new() };
        let entries = channel.get_funding_set(channel.copy.side).iter().map(|(_, entry)| entry);
        let forwarded = entries.filter(|it| !it.is_ended && !it.lock.is_own(&channel.identity));
        forwarded
            .map(|it| (it.lock.condition.id.to_reservation_id(), it.get_locked_amount()))
            .collect()
    }

    /// The hops toward the funder and toward the beneficiary of the reservation `id`. One is `None`
    /// if the committed funding locks do not show it.
    pub fn find_funding_hops(&self, id: ReservationId) -> [Option<FundingHop>; 2] {
        let locks = self.channels.funding_index.iter_by_reservation(id);
        let mut locks = Vec::from_iter(locks.filter_map(|(location, offerer)| {
            let channel = &self.channels[location.channel];
            let entry = channel.get_funding_set(offerer).get(location.index)?;
            Some((entry, offerer == channel.copy.side, channel))
        }));
        // An open lock overrides the ended ones of routes that failed.
        locks.sort_by_key(|(entry, ..)| !entry.is_ended);
        let [mut upstream, mut downstream] = [None; 2];
        for (entry, is_outgoing, channel) in locks {
            let peer = channel.peer_address;
            let lock = &entry.lock;
            if is_outgoing {
                downstream = Some(FundingHop::Peer(peer));
                if lock.is_own(&channel.identity) {
                    upstream = Some(FundingHop::End);
                }
            } else {
                upstream = Some(FundingHop::Peer(peer));
                if lock.get_next_hop(&channel.identity).is_none() {
                    downstream = Some(FundingHop::End);
                }
            }
        }
        [upstream, downstream]
    }
}
