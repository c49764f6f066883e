//! Finds the wallet of each name of a roster, or draws a key for it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::ensure;
use meshpay_base::NodeKind;
use meshpay_protocol::Identity;
use meshpay_protocol::text::Contact;
use meshpay_runtime::{Home, Seed};
use rayon::prelude::*;

use super::register::Register;
use super::table::Member;
use crate::names::fold_name;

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
        let exact = homes.join(&member.name);
        let similar = directories.get(&fold_name(&member.name)).filter(|_| !exact.exists());
        find_wallet(member, Home::new(similar.unwrap_or(&exact)), register)
    };
    members.par_iter().map(find).collect()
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
