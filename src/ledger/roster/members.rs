//! The names, roles and planned channels that a roster leaves at the ledger.

use std::collections::HashMap;

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_base::NodeKind;
use meshpay_ledger::Client;
use meshpay_ledger::wire::members::Member;
use meshpay_protocol::state::Opening;
use meshpay_protocol::town::Role;
use meshpay_protocol::{Amount, Identity, NodeKey};

use super::REQUEST_CONCURRENCY;
use super::table::Roster;
use super::wallets::Wallet;

/// So many members with the most planned channels still fit into one request.
const BATCH_SIZE: usize = 32;
const MAX_EXAMPLE_COUNT: usize = 3;

/// Lists the members whose record differs from the `stored` one. A roster may omit what an earlier one said.
/// A vendor becomes a resident only with `demotes_vendors`, since `roster` may be older than that role.
pub fn list_changed_members(
    roster: &Roster,
    wallets: &[Wallet],
    planned: &[Opening],
    stored: &HashMap<NodeKey, Member>,
    demotes_vendors: bool,
) -> Vec<Member> {
    let mut openings_by_key = HashMap::<_, Vec<_>>::new();
    for opening in planned {
        opening
            .parties
            .iter()
            .for_each(|it| openings_by_key.entry(it.key).or_default().push(opening));
    }
    let members = roster.members.iter().zip(wallets).filter_map(|(row, wallet)| {
        let (key, old) = (wallet.contact.key, stored.get(&wallet.contact.key));
        let mut openings = old.map(|it| it.openings.clone()).unwrap_or_default();
        let mut additions = openings_by_key.remove(&key).unwrap_or_default();
        additions.retain(|opening| !openings.contains(opening));
        openings.extend(additions.into_iter().cloned());
        let inherited = old.filter(|_| !(demotes_vendors && row.is_resident()));
        let (daily_takings, max_takings) = match (row.daily_takings, inherited) {
            (Amount::ZERO, Some(old)) => (old.daily_takings, old.max_takings),
            (amount, _) => (amount, Some(row.max_takings).filter(|it| *it > Amount::ZERO)),
        };
        let is_vendor = row.is_vendor
            || daily_takings > Amount::ZERO
            || inherited.is_some_and(|it| it.role == Role::Vendor);
        let role = match wallet.contact.kind {
            NodeKind::Kiosk => Role::Kiosk,
            NodeKind::Phone if is_vendor => Role::Vendor,
            NodeKind::Phone => Role::Resident,
        };
        let version = old.map_or(0, |it| it.version);
        let member = Member {
            key,
            version,
            name: row.name.clone(),
            role,
            daily_takings,
            openings,
            max_takings,
        };
        (old != Some(&member)).then_some(Member { version: version + 1, ..member })
    });
    members.collect()
}

/// Names the `stored` vendors that `roster` lists as residents.
pub fn describe_role_changes(
    roster: &Roster,
    wallets: &[Wallet],
    stored: &HashMap<NodeKey, Member>,
    demotes_vendors: bool,
) -> Option<String> {
    let effect = match demotes_vendors {
        true => "become residents, because their kind is phone",
        false => "keep their role, although their kind is phone; --demote-vendors changes it",
    };
    let changed = roster.members.iter().zip(wallets).filter(|(row, wallet)| {
        row.is_resident()
            && stored.get(&wallet.contact.key).is_some_and(|it| it.role == Role::Vendor)
    });
    let names = Vec::from_iter(changed.map(|(row, _)| &row.name));
    (!names.is_empty()).then(|| {
        format!(
            "{} vendors {effect}. The first are {:?}",
            names.len(),
            &names[..names.len().min(MAX_EXAMPLE_COUNT)]
        )
    })
}

pub async fn store_members(
    members: Vec<Member>,
    client: &Client,
    operator: &Identity,
) -> anyhow::Result<()> {
    let batches = stream::iter(members.chunks(BATCH_SIZE));
    let results = batches.map(|batch| client.set_members(operator, batch.to_vec()));
    results
        .buffer_unordered(REQUEST_CONCURRENCY)
        .try_collect()
        .await
        .context("cannot store the names")
}

/// Warns of the wallets that have channels in `roster`, and no peer's deposit in any.
pub fn describe_gaps(roster: &Roster) -> Option<String> {
    let mut rooms = vec![None; roster.members.len()];
    for plan in roster.channels.iter().filter(|plan| !plan.is_private) {
        for (index, peer_deposit) in plan.nodes.into_iter().zip(plan.deposits.into_iter().rev()) {
            rooms[index] = rooms[index].max(Some(peer_deposit));
        }
    }
    let members = roster.members.iter().zip(rooms);
    let names = Vec::from_iter(members.filter_map(|(member, room)| {
        (room == Some(Amount::ZERO) && member.kind != Some(NodeKind::Kiosk)).then_some(&member.name)
    }));
    (!names.is_empty()).then(|| {
        format!(
            "{} wallets can receive no wage, aid or refund beyond what they have spent, because no peer \
             deposits in their channels; give them a peer_deposit. The first are {:?}",
            names.len(),
            &names[..names.len().min(MAX_EXAMPLE_COUNT)]
        )
    })
}
