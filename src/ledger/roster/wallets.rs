//! Finds the wallet of each name of a roster, or draws a key for it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{bail, ensure};
use meshpay_base::NodeKind;
use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Identity, NodeKey};
use meshpay_runtime::fold_name;
use meshpay_runtime::{Home, Seed, read_channel_list};
use rayon::prelude::*;

use super::register::Register;
use super::table::{Member, derive_directory_name};

pub struct Wallet {
    pub contact: Contact,
    /// Absent if the roster gives the address, or if the home has moved to its device.
    pub local: Option<(Home, Identity)>,
    /// The key of a wallet whose home does not exist yet.
    pub new_seed: Option<Seed>,
}

/// Returns one wallet per member, and changes nothing on disk.
pub fn find_wallets(
    members: &[Member],
    homes: &Path,
    register: &Register,
) -> anyhow::Result<Vec<Wallet>> {
    let mut directories = HashMap::new();
    if homes.try_exists()? {
        for entry in homes.read_dir()? {
            let entry = entry?;
            directories.insert(fold_name(&entry.file_name().to_string_lossy()), entry.path());
        }
    }
    let find = |member: &Member| {
        let directory_name = derive_directory_name(&member.name);
        let exact = homes.join(&directory_name);
        let similar = directories.get(&fold_name(&directory_name)).filter(|_| !exact.exists());
        find_wallet(member, Home::new(similar.unwrap_or(&exact)), register)
    };
    let wallets: Vec<Wallet> = members.par_iter().map(find).collect::<Result<_, _>>()?;
    let mut names = HashMap::new();
    for (Member { name, .. }, wallet) in members.iter().zip(&wallets) {
        if let Some(other) = names.insert(wallet.contact.key.to_address(), name) {
            bail!("{other:?} and {name:?} have the same address; list each wallet under one name");
        }
    }
    Ok(wallets)
}

impl Wallet {
    /// Fails if the home is pinned to a ledger other than `ledger_key`, or lists a channel of one.
    pub fn check_ledger(&self, ledger_key: NodeKey) -> anyhow::Result<()> {
        let (Some((home, _)), None) = (&self.local, &self.new_seed) else { return Ok(()) };
        let path = home.get_channel_list_path();
        if !path.try_exists()? {
            return Ok(());
        }
        let list = read_channel_list(&path)?;
        let open = list.channels.iter().filter(|it| !matches!(it.status, LedgerStatus::Closed(_)));
        let mut signers = open.map(|it| it.certificate.signer).chain(list.ledger_key);
        if let Some(other) = signers.find(|key| *key != ledger_key) {
            bail!(
                "{} was set up for ledger {other}, and this is ledger {ledger_key}; pass the \
                 --data-dir of that ledger, or an empty --homes to start over",
                home.get_directory().display()
            );
        }
        Ok(())
    }
}

fn find_wallet(member: &Member, home: Home, register: &Register) -> anyhow::Result<Wallet> {
    let registered = register.find_contact(&member.name);
    let kind = member.kind.unwrap_or(NodeKind::Phone);
    let (key, kind, identity, new_seed) = match (member.key, registered) {
        (Some(key), _) => (key, kind, None, None),
        (None, _) if home.is_initialized() => {
            let identity = Identity::from_seed(&*home.read_seed()?);
            (identity.key(), home.read_config()?.kind, Some(identity), None)
        }
        (None, Some(contact)) => (contact.key, contact.kind, None, None),
        (None, None) => {
            let path = home.get_directory();
            ensure!(
                path.is_dir() || path.symlink_metadata().is_err(),
                "{} is not a directory, so it cannot be a home",
                path.display()
            );
            let seed = Seed::new(rand::random());
            let identity = Identity::from_seed(&seed);
            (identity.key(), kind, Some(identity), Some(seed))
        }
    };
    let name = &member.name;
    ensure!(
        registered.is_none_or(|it| it.key == key),
        "{} has another address for {name:?}; two wallets need two names",
        register.path.display()
    );
    ensure!(member.kind.is_none_or(|it| it == kind), "{name:?} was set up as a {kind:?}");
    let contact = Contact { key, kind, locator: Vec::new(), hints: Vec::new() };
    Ok(Wallet { contact, local: identity.map(|identity| (home, identity)), new_seed })
}
