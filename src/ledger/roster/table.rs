//! Reads and checks a roster.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use meshpay_base::NodeKind;
use meshpay_ledger::provision::ChannelPlan;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, NodeKey};

use crate::money_table::{Columns, read_money_table};
use crate::names::fold_name;

const MAX_NAME_BYTES: usize = 100;
const COLUMNS: Columns<3> = Columns {
    required: &["name"],
    optional: &["kind", "address", "funds", "peer", "deposit", "peer_deposit"],
    labels: &[],
    amounts: ["funds", "deposit", "peer_deposit"],
};
/// The words with which spreadsheets label a computed row.
const SUMMARY_WORDS: [&str; 12] = [
    "average",
    "ergebnis",
    "gesamt",
    "gesamtergebnis",
    "somme",
    "subtotal",
    "sum",
    "summe",
    "totaal",
    "total",
    "totale",
    "totals",
];

/// One wallet of the roster.
pub struct Member {
    pub name: String,
    /// Absent if no row states it.
    pub kind: Option<NodeKind>,
    /// The key of a wallet that its holder made. The others get a home.
    pub key: Option<NodeKey>,
    pub funds: Amount,
}

#[derive(Default)]
pub struct Roster {
    pub members: Vec<Member>,
    /// Each names its ends by their indices in `members`.
    pub channels: Vec<ChannelPlan>,
}

/// Reads `path`. Any invalid row is an error. A name may have several rows, one per channel.
pub fn read_roster(path: &Path) -> anyhow::Result<Roster> {
    let (mut roster, mut indices) = (Roster::default(), HashMap::new());
    let (mut keys, mut channels) = (HashSet::new(), Vec::new());
    read_money_table(path, &COLUMNS, |row, [funds, deposits @ ..]| {
        let name = row.get_text("name");
        check_name(name)?;
        let index = *indices.entry(fold_name(name)).or_insert_with(|| {
            roster.members.push(Member {
                name: name.into(),
                kind: None,
                key: None,
                funds: Amount::ZERO,
            });
            roster.members.len() - 1
        });
        let member = &mut roster.members[index];
        member.add_row(row.get_text("kind"), row.get_text("address"), funds, &mut keys)?;
        match (row.get_text("peer"), deposits[0].checked_add(deposits[1])) {
            ("", Some(Amount::ZERO)) => {}
            ("", _) => return Err("the row has a deposit and no peer".into()),
            (_, None | Some(Amount::ZERO)) => {
                return Err(format!("deposit and peer_deposit must total 0.01 to {}", Amount::MAX));
            }
            (peer, _) => channels.push((index, peer.to_owned(), deposits)),
        }
        Ok(())
    })?;
    let mut pairs = HashSet::new();
    for (index, peer, deposits) in channels {
        let subject = format!(
            "{}: the channel of {:?} with {peer:?}",
            path.display(),
            roster.members[index].name
        );
        let peer_index = *indices
            .get(&fold_name(&peer))
            .with_context(|| format!("{subject}: no row has that name"))?;
        ensure!(peer_index != index, "{subject}: a wallet cannot be its own peer");
        ensure!(
            pairs.insert([index.min(peer_index), index.max(peer_index)]),
            "{subject} is listed twice"
        );
        ensure!(
            [index, peer_index].iter().all(|it| roster.members[*it].key.is_none()),
            "{subject} needs the signature of a wallet that is given by its address; fund that \
             wallet, and let it run `meshpay channel open`"
        );
        roster.channels.push(ChannelPlan { nodes: [index, peer_index], deposits });
    }
    if let Some(Member { name, funds, .. }) = roster.find_summary_row() {
        bail!(
            "{}: {name:?} with funds of {funds} looks like a sum or a note; remove that row, \
             or give it a kind if it is a wallet",
            path.display()
        );
    }
    Ok(roster)
}

impl Roster {
    /// Finds a member with only a name and funds, whose name or amount is that of a sum, or one with
    /// only a name in a roster that gives money.
    fn find_summary_row(&self) -> Option<&Member> {
        let ends: HashSet<usize> = self.channels.iter().flat_map(|it| it.nodes).collect();
        let funds = self.members.iter().map(|it| u128::from(it.funds.0)).filter(|it| *it > 0);
        let (funded_count, sum) = (funds.clone().count(), funds.sum::<u128>());
        let is_summary = |(index, member): &(usize, &Member)| {
            let name = fold_name(&member.name);
            let mut words = name.split(|it: char| !it.is_alphabetic());
            let is_sum = funded_count > 2 && 2 * u128::from(member.funds.0) == sum;
            let is_note = member.funds == Amount::ZERO && funded_count + ends.len() > 0;
            (member.kind.is_none() && member.key.is_none() && !ends.contains(index))
                && (is_sum || is_note || words.any(|word| SUMMARY_WORDS.contains(&word)))
        };
        self.members.iter().enumerate().find(is_summary).map(|(_, member)| member)
    }
}

/// The name becomes that of a directory.
fn check_name(name: &str) -> Result<(), String> {
    let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len())
        && !name.starts_with('.')
        && name != super::register::FILE_NAME
        && !name.contains(|it: char| it.is_control() || it == '/' || it == '\\');
    is_valid.then_some(()).ok_or_else(|| {
        format!("name is {name:.40?}; expected 1 to {MAX_NAME_BYTES} bytes, with no slash and no leading dot")
    })
}

impl Member {
    fn add_row(
        &mut self,
        kind: &str,
        address: &str,
        funds: Amount,
        keys: &mut HashSet<NodeKey>,
    ) -> Result<(), String> {
        let kind = match kind.to_lowercase().as_str() {
            "" => self.kind,
            "phone" => Some(NodeKind::Phone),
            "kiosk" => Some(NodeKind::Kiosk),
            _ => return Err(format!("kind is {kind:.20?}; expected phone or kiosk")),
        };
        if self.kind.is_some() && kind != self.kind
            || self.key.is_some() && !address.is_empty()
            || self.funds > Amount::ZERO && funds > Amount::ZERO
        {
            return Err(format!(
                "an earlier row gives {:?} its kind, address or funds; two wallets need two names",
                self.name
            ));
        }
        if !address.is_empty() {
            let Contact { key, .. } =
                address.parse().map_err(|cause| format!("address is {address:.20?}: {cause}"))?;
            if !keys.insert(key) {
                return Err("an earlier row has the same address".into());
            }
            self.key = Some(key);
        }
        (self.kind, self.funds) = (kind, funds.max(self.funds));
        Ok(())
    }
}
