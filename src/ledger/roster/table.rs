//! Reads and checks a roster.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, ensure};
use meshpay_base::NodeKind;
use meshpay_ledger::limits::MAX_NAME_BYTES;
use meshpay_ledger::provision::ChannelPlan;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, NodeKey};
use meshpay_runtime::fold_name;

use crate::money_table::{Columns, read_money_table};

const COLUMNS: Columns<5> = Columns {
    required: &["name"],
    optional: &[
        "kind",
        "address",
        "funds",
        "peer",
        "deposit",
        "peer_deposit",
        "private",
        "daily_takings",
        "max_takings",
    ],
    labels: &[],
    amounts: ["funds", "daily_takings", "max_takings", "deposit", "peer_deposit"],
};

/// One wallet of the roster.
pub struct Member {
    pub name: String,
    /// Absent if no row states it, or gives an address.
    pub kind: Option<NodeKind>,
    /// The key of a wallet that its holder made. The others get a home.
    pub key: Option<NodeKey>,
    pub funds: Amount,
    /// Whether a row has the kind `vendor`, which is a phone that sells.
    pub is_vendor: bool,
    /// Whether a row has the kind `phone`.
    pub is_phone: bool,
    /// Zero if no row has an estimate.
    pub daily_takings: Amount,
    /// Zero if no row limits the takings of the whole outage.
    pub max_takings: Amount,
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
    read_money_table(path, &COLUMNS, |row, [funds, daily_takings, max_takings, deposits @ ..]| {
        let name = row.get_text("name");
        let new_member = Member::new(name)?;
        let index = *indices.entry(derive_name_key(name)).or_insert_with(|| {
            roster.members.push(new_member);
            roster.members.len() - 1
        });
        let member = &mut roster.members[index];
        member.add_row(row.get_text("kind"), row.get_text("address"), funds, &mut keys)?;
        member.set_takings(daily_takings, max_takings)?;
        let is_private = row.get_cell("private").parse_flag()?;
        match (row.get_text("peer"), deposits[0].checked_add(deposits[1])) {
            ("", Some(Amount::ZERO)) => {}
            ("", _) => return Err("the row has a deposit and no peer".into()),
            (_, None | Some(Amount::ZERO)) => {
                return Err(format!("deposit and peer_deposit must total 0.01 to {}", Amount::MAX));
            }
            (peer, _) => channels.push((index, peer.to_owned(), deposits, is_private)),
        }
        Ok(())
    })?;
    let mut pairs = HashSet::new();
    for (index, peer, deposits, is_private) in channels {
        let subject = format!(
            "{}: the channel of {:?} with {peer:?}",
            path.display(),
            roster.members[index].name
        );
        let peer_index = *indices
            .get(&derive_name_key(&peer))
            .with_context(|| format!("{subject}: no row has that name"))?;
        ensure!(peer_index != index, "{subject}: a wallet cannot be its own peer");
        ensure!(
            pairs.insert([index.min(peer_index), index.max(peer_index)]),
            "{subject} is listed twice"
        );
        roster.channels.push(ChannelPlan { nodes: [index, peer_index], deposits, is_private });
    }
    Ok(roster)
}

impl Roster {
    pub fn sum_funds(&self) -> Amount {
        self.members.iter().map(|member| member.funds).sum()
    }

    pub fn sum_deposits(&self) -> Amount {
        self.channels.iter().flat_map(|channel| channel.deposits).sum()
    }
}

/// Returns the name of the home of the wallet `name`. Slashes are percent-encoded.
pub fn derive_directory_name(name: &str) -> String {
    name.replace('/', "%2F").replace('\\', "%5C")
}

/// Returns a value that is equal for two spellings of one wallet's name.
pub fn derive_name_key(name: &str) -> String {
    fold_name(&derive_directory_name(name))
}

fn check_name(name: &str) -> Result<(), String> {
    let cause = if name.contains(char::is_control) {
        "it has a line break or another control character; write it on one line".into()
    } else if !(1..=MAX_NAME_BYTES).contains(&derive_directory_name(name).len()) {
        format!("expected 1 to {MAX_NAME_BYTES} bytes")
    } else if name.starts_with('.') {
        "a leading dot would hide its home; remove the dot".into()
    } else if fold_name(name).starts_with(super::register::FILE_NAME) {
        "a file in --homes has that name".into()
    } else {
        return Ok(());
    };
    Err(format!("name is {name:.40?}: {cause}"))
}

impl Member {
    /// Returns a wallet of which only the name is known, or why `name` is invalid.
    pub fn new(name: &str) -> Result<Self, String> {
        check_name(name)?;
        let [funds, daily_takings, max_takings] = [Amount::ZERO; 3];
        Ok(Self {
            name: name.into(),
            kind: None,
            key: None,
            funds,
            is_vendor: false,
            is_phone: false,
            daily_takings,
            max_takings,
        })
    }

    /// Whether the rows state that the wallet is no vendor, rather than leave it open.
    pub fn is_resident(&self) -> bool {
        self.is_phone && !self.has_sales()
    }

    /// Whether the rows state that the wallet sells, by its kind or by its takings.
    pub fn has_sales(&self) -> bool {
        self.is_vendor || self.daily_takings > Amount::ZERO
    }

    fn set_takings(&mut self, daily_takings: Amount, max_takings: Amount) -> Result<(), String> {
        if daily_takings == Amount::ZERO && max_takings > Amount::ZERO {
            return Err("the row has max_takings and no daily_takings".into());
        }
        for (column, earlier, amount) in [
            ("daily_takings", &mut self.daily_takings, daily_takings),
            ("max_takings", &mut self.max_takings, max_takings),
        ] {
            if amount.min(*earlier) > Amount::ZERO && *earlier != amount {
                return Err(format!(
                    "{column} is {amount}, but an earlier row of {:?} has {earlier}",
                    self.name
                ));
            }
            *earlier = amount.max(*earlier);
        }
        Ok(())
    }

    /// Takes the cells of one row. `keys` are those of the addresses in earlier rows.
    pub fn add_row(
        &mut self,
        kind: &str,
        address: &str,
        funds: Amount,
        keys: &mut HashSet<NodeKey>,
    ) -> Result<(), String> {
        self.is_vendor |= kind.eq_ignore_ascii_case("vendor");
        self.is_phone |= kind.eq_ignore_ascii_case("phone");
        let mut kind = match kind.to_lowercase().as_str() {
            "" => self.kind,
            "phone" | "vendor" => Some(NodeKind::Phone),
            "kiosk" => Some(NodeKind::Kiosk),
            _ => return Err(format!("kind is {kind:.20?}; expected phone, vendor or kiosk")),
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
            let Contact { key, kind: address_kind, .. } =
                address.parse().map_err(|cause| format!("address is {address:.20?}: {cause}"))?;
            if !keys.insert(key) {
                return Err("an earlier row has the same address".into());
            }
            if let Some(given) = kind.replace(address_kind).filter(|it| *it != address_kind) {
                return Err(format!(
                    "kind is {given:?}, but the address is that of a {address_kind:?}"
                ));
            }
            self.key = Some(key);
        }
        (self.kind, self.funds) = (kind, funds.max(self.funds));
        Ok(())
    }
}
