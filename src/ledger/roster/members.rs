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

/// The changes of a role that need the operator's confirmation, since a roster may be older than that role.
#[derive(Clone, Copy, clap::Args)]
pub struct RoleOptions {
    /// Turn each vendor whose kind is now phone, without daily_takings, into a resident
    #[arg(long)]
    demote_vendors: bool,
    /// Turn each resident that --demote-vendors has made, and that this roster lists as a vendor, into one again
    #[arg(long)]
    promote_vendors: bool,
}

/// Lists the members whose record differs from the `stored` one. A roster may omit what an earlier one said.
pub fn list_changed_members(
    roster: &Roster,
    wallets: &[Wallet],
    planned: &[Opening],
    stored: &HashMap<NodeKey, Member>,
    options: RoleOptions,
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
        let is_demoted = old.is_some_and(|old| match old.role {
            Role::Vendor => options.demote_vendors && row.is_resident(),
            _ => old.is_demoted() && !(options.promote_vendors && row.has_sales()),
        });
        let inherited = old.filter(|it| !it.is_demoted());
        let (daily_takings, max_takings) = match (row.daily_takings, inherited) {
            _ if is_demoted => (Amount::ZERO, Some(Amount::ZERO)),
            (Amount::ZERO, Some(old)) => (old.daily_takings, old.max_takings),
            (amount, _) => (amount, Some(row.max_takings).filter(|it| *it > Amount::ZERO)),
        };
        let is_vendor = row.has_sales() || inherited.is_some_and(|it| it.role == Role::Vendor);
        let role = match wallet.contact.kind {
            NodeKind::Kiosk => Role::Kiosk,
            NodeKind::Phone if is_vendor && !is_demoted => Role::Vendor,
            NodeKind::Phone => Role::Resident,
        };
        let version = old.map_or(Member::PROVISIONAL_VERSION, |it| it.version);
        let member = Member {
            key,
            version,
            name: row.name.clone(),
            role,
            daily_takings,
            openings,
            max_takings,
        };
        (old != Some(&member) || member.is_provisional())
            .then_some(Member { version: version + 1, ..member })
    });
    members.collect()
}

/// Names the `stored` vendors that `roster` lists as residents, and the demoted ones that it lists as vendors.
pub fn describe_role_changes(
    roster: &Roster,
    wallets: &[Wallet],
    stored: &HashMap<NodeKey, Member>,
    options: RoleOptions,
) -> Vec<String> {
    let (mut demotions, mut promotions) = (Vec::new(), Vec::new());
    for (row, wallet) in roster.members.iter().zip(wallets) {
        match stored.get(&wallet.contact.key) {
            Some(old) if old.role == Role::Vendor && row.is_resident() => demotions.push(&row.name),
            Some(old) if old.is_demoted() && row.has_sales() => promotions.push(&row.name),
            _ => {}
        }
    }
    let demotion = match options.demote_vendors {
        true => "vendors become residents, because their kind is phone",
        false => {
            "vendors keep their role, although their kind is phone; --demote-vendors changes it"
        }
    };
    let promotion = match options.promote_vendors {
        true => "demoted vendors become vendors again",
        false => "demoted vendors stay residents; --promote-vendors makes them vendors again",
    };
    let changes = [(demotions, demotion), (promotions, promotion)].into_iter();
    (changes.filter(|(names, _)| !names.is_empty()))
        .map(|(names, effect)| {
            let examples = &names[..names.len().min(MAX_EXAMPLE_COUNT)];
            format!("{} {effect}. The first are {examples:?}", names.len())
        })
        .collect()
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
