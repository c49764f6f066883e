//! `agreements.bin`: the wallets and the signed openings of earlier rosters. With it, a roster that the
//! ledger has lost can be repeated after its homes have moved. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::{Digest, decode_versioned, encode_versioned, hash};
use meshpay_protocol::ledger::Agreement;
use meshpay_protocol::state::Opening;
use serde::{Deserialize, Serialize};

use super::wallets::Wallet;

pub const FILE_NAME: &str = "agreements.bin";
const FORMAT_VERSION: u8 = 4;
const CHECKSUM_DOMAIN: &str = "roster-agreements";

/// Every key starts with that of the ledger, since a home works with no other.
#[derive(Default, Serialize, Deserialize)]
struct Records {
    accounts: BTreeSet<(NodeKey, NodeKey)>,
    /// By [`Opening::to_digest`].
    agreements: BTreeMap<(NodeKey, Digest), Agreement>,
}

pub struct AgreementFile {
    path: PathBuf,
    ledger_key: NodeKey,
    records: Records,
}

impl AgreementFile {
    /// Reads the file in `homes`, if there is one.
    pub fn load(homes: &Path, ledger_key: NodeKey) -> anyhow::Result<Self> {
        let path = homes.join(FILE_NAME);
        let records = read_records(&path).with_context(|| {
            format!("cannot read {}; put a copy back, or move it away", path.display())
        })?;
        Ok(Self { path, ledger_key, records })
    }

    /// Whether a roster has listed `account` at this ledger.
    pub fn has_account(&self, account: NodeKey) -> bool {
        self.records.accounts.contains(&(self.ledger_key, account))
    }

    pub fn find_agreement(&self, opening: &Opening) -> Option<&Agreement> {
        self.records.agreements.get(&(self.ledger_key, opening.to_digest()))
    }

    /// Adds `wallets` and `agreements`, and writes the file.
    pub fn store_roster(
        &mut self,
        wallets: &[Wallet],
        agreements: Vec<Agreement>,
    ) -> anyhow::Result<()> {
        let (records, key) = (&mut self.records, self.ledger_key);
        records.accounts.extend(wallets.iter().map(|it| (key, it.contact.key)));
        let entries = agreements.into_iter().map(|it| ((key, it.opening.to_digest()), it));
        records.agreements.extend(entries);
        let bytes = encode_versioned(FORMAT_VERSION, &(&records, hash(CHECKSUM_DOMAIN, &records)));
        Ok(meshpay_runtime::write_durably(&self.path, &bytes)?)
    }
}

fn read_records(path: &Path) -> anyhow::Result<Records> {
    if !path.try_exists()? {
        return Ok(Records::default());
    }
    let (records, checksum): (Records, Digest) =
        decode_versioned(FORMAT_VERSION, &std::fs::read(path)?)?;
    ensure!(checksum == hash(CHECKSUM_DOMAIN, &records), "the checksum does not match");
    Ok(records)
}
