//! `addresses.csv`: the wallet of every name that `ledger setup` has seen. It outlives the homes.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use meshpay_protocol::text::Contact;
use meshpay_runtime::fold_name;

use crate::wallet::output::escape_cell;

pub const FILE_NAME: &str = "addresses.csv";

pub struct Register {
    pub path: PathBuf,
    /// With the names as the file has them, which is escaped.
    rows: Vec<(String, Contact)>,
    /// Into `rows`, by the folded name.
    indices: HashMap<String, usize>,
}

impl Register {
    /// Reads the file in `homes`, if there is one.
    pub fn load(homes: &Path) -> anyhow::Result<Self> {
        let path = homes.join(FILE_NAME);
        let mut register = Self { path: path.clone(), rows: Vec::new(), indices: HashMap::new() };
        if path.try_exists()? {
            meshpay_table::read_table(&path, &["name", "address"], &[], |row| {
                let contact = row.get_text("address").parse::<Contact>();
                register
                    .insert_row(row.get_text("name").into(), contact.map_err(|it| it.to_string())?);
                Ok(())
            })?;
        }
        Ok(register)
    }

    pub fn find_contact(&self, name: &str) -> Option<&Contact> {
        self.indices.get(&fold_name(&escape_cell(name))).map(|index| &self.rows[*index].1)
    }

    /// Keeps an earlier entry of `name`, and corrects its kind.
    pub fn add_contact(&mut self, name: &str, contact: Contact) {
        let kind = contact.kind;
        let index = self.insert_row(escape_cell(name), contact);
        self.rows[index].1.kind = kind;
    }

    fn insert_row(&mut self, name: String, contact: Contact) -> usize {
        *self.indices.entry(fold_name(&name)).or_insert_with(|| {
            self.rows.push((name, contact));
            self.rows.len() - 1
        })
    }

    pub fn store(&self) -> anyhow::Result<()> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(["name", "address", "key"])?;
        for (name, contact) in &self.rows {
            writer.write_record([name, &contact.to_string(), &contact.key.to_string()])?;
        }
        meshpay_runtime::write_durably(&self.path, &writer.into_inner()?)
            .context("cannot write the addresses; run the command again before you delete a home")
    }
}
