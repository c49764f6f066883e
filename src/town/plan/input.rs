//! Reads the tables of `town plan`.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::ensure;
use meshpay_base::NodeKind;
use meshpay_planner::{Member, Position, Purchase, Town};
use meshpay_protocol::Amount;
use meshpay_table::{Row, quote_text, read_text};

use crate::ledger::roster::table::{self as roster, derive_name_key};
use crate::money_table::{Columns, count_addresses, parse_money_table, read_money_table};
use crate::wallet::output::escape_cell;

const MAX_MEMBER_COUNT: usize = 100_000;
/// Half the equator.
const MAX_COORDINATE_M: f64 = 2e7;
const MEMBER_COLUMNS: Columns<2> = Columns {
    required: &["name", "kind", "money"],
    optional: &[],
    labels: &["address", "daily_takings", "nearest_kiosk", "x_m", "y_m"],
    amounts: ["money", "daily_takings"],
};
const PURCHASE_COLUMNS: Columns<1> = Columns {
    required: &["payer", "payee", "amount"],
    optional: &[],
    labels: &[],
    amounts: ["amount"],
};
/// Each with its name in a roster.
const KINDS: [(&str, &str); 4] =
    [("resident", "phone"), ("phone", "phone"), ("vendor", "vendor"), ("kiosk", "kiosk")];

/// What the roster repeats of a member.
pub struct Label {
    /// Escaped as in `addresses.csv`, so that a spreadsheet does not evaluate it.
    pub name: String,
    /// Empty if `ledger setup` is to create the wallet.
    pub address: String,
}

#[derive(Default)]
pub struct Input {
    pub town: Town,
    /// In the order of the town's members.
    pub labels: Vec<Label>,
    indices: HashMap<String, usize>,
}

impl Input {
    /// The members' money must add up to `expected_total`, which a file with unread text needs.
    pub fn read(
        members_path: &Path,
        purchases_path: Option<&Path>,
        expected_total: Option<Amount>,
    ) -> anyhow::Result<Self> {
        let mut input = Self::default();
        input.read_members(members_path, expected_total)?;
        if let Some(path) = purchases_path {
            input.read_purchases(path)?;
        }
        Ok(input)
    }

    fn read_members(&mut self, path: &Path, expected_total: Option<Amount>) -> anyhow::Result<()> {
        let (text, mut keys, mut total) = (read_text(path)?, HashSet::new(), Amount::ZERO);
        let unread_texts =
            parse_money_table(path, &text, &MEMBER_COLUMNS, |row, [money, daily_takings]| {
                if row.get_text("money").is_empty() {
                    return Err(row.get_cell("money").describe_error("an amount, which may be 0"));
                }
                let (name, address) = (row.get_text("name"), row.get_text("address"));
                let kind = row.get_cell("kind").parse_choice(&KINDS)?;
                let mut listed = roster::Member::new(name)?;
                let name = &roster::Member::new(&escape_cell(name))?.name;
                listed.add_row(kind, address, Amount::ZERO, &mut keys)?;
                if self.indices.insert(derive_name_key(name), self.labels.len()).is_some() {
                    return Err(format!("an earlier row has the name {}", quote_text(name)));
                }
                if self.labels.len() == MAX_MEMBER_COUNT {
                    return Err(format!("a plan has at most {MAX_MEMBER_COUNT} members"));
                }
                total = add_amount(total, money, "money")?;
                self.labels.push(Label { name: name.into(), address: address.into() });
                self.town.members.push(Member {
                    is_vendor: listed.is_vendor,
                    daily_takings_cents: Some(daily_takings.0).filter(|&cents| cents > 0),
                    position: parse_position(row)?,
                    ..Member::new(listed.kind.unwrap_or(NodeKind::Phone), money.0)
                });
                Ok(())
            })?;
        // `ledger setup` would create and fund a new wallet for a member whose address is not read.
        let address_count = count_addresses(&text);
        ensure!(
            address_count <= keys.len(),
            "{} holds {address_count} addresses, but the column address has {}; give their column that title, \
             or remove the other addresses",
            path.display(),
            keys.len()
        );
        unread_texts.check_total(path, total, expected_total)?;
        unread_texts.print_warning(path);
        // A row may name a kiosk whose own row comes later.
        parse_money_table(path, &text, &MEMBER_COLUMNS, |row, _| {
            if row.get_text("nearest_kiosk").is_empty() {
                return Ok(());
            }
            let [member, kiosk] =
                [self.find_member(row, "name")?, self.find_member(row, "nearest_kiosk")?];
            if self.town.members[kiosk].kind != NodeKind::Kiosk {
                return Err(row.get_cell("nearest_kiosk").describe_error("the name of a kiosk"));
            }
            self.town.members[member].nearby_kiosks.push(kiosk);
            Ok(())
        })?;
        Ok(())
    }

    fn read_purchases(&mut self, path: &Path) -> anyhow::Result<()> {
        let mut total = Amount::ZERO;
        read_money_table(path, &PURCHASE_COLUMNS, |row, [amount]| {
            let (payer, payee) = (self.find_member(row, "payer")?, self.find_member(row, "payee")?);
            if payer == payee {
                return Err(format!(
                    "payer and payee are both {}",
                    quote_text(row.get_text("payer"))
                ));
            }
            if amount == Amount::ZERO {
                return Err(row.get_cell("amount").describe_error("at least 0.01"));
            }
            total = add_amount(total, amount, "amount")?;
            self.town.purchases.push(Purchase { payer, payee, amount_cents: amount.0 });
            Ok(())
        })
    }

    /// Returns the index of the member that `column` names.
    fn find_member(&self, row: &Row, column: &str) -> Result<usize, String> {
        let name_key = derive_name_key(&escape_cell(row.get_text(column)));
        let index = self.indices.get(&name_key).copied();
        index.ok_or_else(|| row.get_cell(column).describe_error("the name of a member"))
    }
}

fn add_amount(total: Amount, amount: Amount, column: &str) -> Result<Amount, String> {
    total.checked_add(amount).ok_or_else(|| format!("the sum of {column} exceeds {}", Amount::MAX))
}

fn parse_position(row: &Row) -> Result<Option<Position>, String> {
    let [x, y] = ["x_m", "y_m"].map(|column| row.get_cell(column));
    if x.text.is_empty() && y.text.is_empty() {
        return Ok(None);
    }
    let (x_m, y_m) = (x.parse_magnitude(MAX_COORDINATE_M)?, y.parse_magnitude(MAX_COORDINATE_M)?);
    Ok(Some(Position { x_m, y_m }))
}
