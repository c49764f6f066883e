//! The nodes of a scenario: their settings, identities and channels.

use std::str::FromStr;

use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities};
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_node::{MIN_MTU_BYTES, NodeConfig};
use meshpay_protocol::codec::hash;
use meshpay_protocol::limits::MAX_HOP_COUNT;
use meshpay_protocol::{Amount, FeePolicy};
use meshpay_scenario::{Contacts, NodeId, Scenario};
use serde_json::Value;

/// Why a [`Setting`], or a setting of the scenario, is unusable.
#[derive(Debug, thiserror::Error)]
pub enum SettingError {
    /// The text has no `=`.
    #[error("setting {0:?} is not of the form KEY=VALUE")]
    Malformed(String),
    /// No field of the node's configuration has this path.
    #[error("unknown setting {key:?}; the settings are: {known_keys}")]
    UnknownKey {
        /// The dotted path.
        key: String,
        /// The valid paths, separated by commas.
        known_keys: String,
    },
    /// The value does not fit the field.
    #[error("invalid value for setting {key:?}: {cause}")]
    InvalidValue {
        /// The dotted path.
        key: String,
        /// What the field expects.
        cause: serde_json::Error,
    },
    /// Nodes would ignore every radio link of the scenario.
    #[error("link.mtu_bytes is {0}; a node needs at least {MIN_MTU_BYTES}")]
    MtuTooSmall(u32),
    /// No real node starts with this fee rate.
    #[error("fees.rate_ppm is {0}; expected at most {max}", max = FeePolicy::MAX_RATE_PPM)]
    FeeRateTooHigh(u64),
}

/// A value for one field of [`NodeConfig`], written `dotted.path=VALUE`. The value is JSON, or a
/// bare word for a string.
#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    key: String,
    value: Value,
}

impl FromStr for Setting {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, SettingError> {
        let (key, value) =
            text.split_once('=').ok_or_else(|| SettingError::Malformed(text.into()))?;
        let value = serde_json::from_str(value).unwrap_or_else(|_| value.into());
        Ok(Self { key: key.into(), value })
    }
}

impl Setting {
    fn apply_to(&self, config: &NodeConfig) -> Result<NodeConfig, SettingError> {
        let wrap_error = |cause| SettingError::InvalidValue { key: self.key.clone(), cause };
        let mut tree = serde_json::to_value(config).map_err(wrap_error)?;
        let Some(field) = tree.pointer_mut(&format!("/{}", self.key.replace('.', "/"))) else {
            let known_keys = list_keys(&tree).join(", ");
            return Err(SettingError::UnknownKey { key: self.key.clone(), known_keys });
        };
        *field = self.value.clone();
        serde_json::from_value(tree).map_err(wrap_error)
    }
}

fn list_keys(tree: &Value) -> Vec<String> {
    let fields = tree.as_object().into_iter().flatten();
    fields
        .flat_map(|(name, value)| match list_keys(value) {
            keys if keys.is_empty() => vec![name.clone()],
            keys => keys.iter().map(|key| format!("{name}.{key}")).collect(),
        })
        .collect()
}

/// Returns what every relay of `scenario` charges.
pub fn build_fee_policy(scenario: &Scenario) -> FeePolicy {
    let fees = scenario.settings.fees;
    FeePolicy { base_cents: fees.base_cents, rate_ppm: fees.rate_ppm.into() }
}

/// Returns the configuration of the scenario's nodes. The caller sets `kind` per node.
pub fn build_node_config(
    scenario: &Scenario,
    settings: &[Setting],
) -> Result<NodeConfig, SettingError> {
    let mtu_bytes = scenario
        .settings
        .list_radios()
        .map(|link| link.mtu_bytes)
        .into_iter()
        .fold(u32::MAX, u32::min);
    if (mtu_bytes as usize) < MIN_MTU_BYTES {
        return Err(SettingError::MtuTooSmall(mtu_bytes));
    }
    let config = NodeConfig {
        fees: build_fee_policy(scenario),
        max_hop_count: scenario.settings.max_hop_count.into(),
        record_history: true,
        ..NodeConfig::default()
    };
    let config = settings.iter().try_fold(config, |config, setting| setting.apply_to(&config))?;
    if config.fees.rate_ppm > FeePolicy::MAX_RATE_PPM {
        return Err(SettingError::FeeRateTooHigh(config.fees.rate_ppm));
    }
    Ok(NodeConfig { max_hop_count: config.max_hop_count.min(MAX_HOP_COUNT), ..config })
}

/// Returns the nodes and channels of `scenario`, with identities that are derived from `seed`.
pub fn build_town(scenario: &Scenario, seed: u64) -> Town {
    let identities = derive_identities(seed, scenario.nodes.len() as u32);
    let channels = scenario.channels.iter().map(|channel| ChannelPlan {
        nodes: [channel.node_a as usize, channel.node_b as usize],
        deposits: [channel.balance_a_cents, channel.balance_b_cents].map(Amount),
        is_private: channel.is_private,
    });
    let kinds = scenario.nodes.iter().map(|node| node.kind);
    Town { nodes: identities.into_iter().zip(kinds).collect(), channels: channels.collect() }
}

/// Returns the deposits that give the nodes of `town` the account balances of `scenario`.
pub fn list_account_deposits(scenario: &Scenario, town: &Town) -> Vec<Deposit> {
    let build_deposit = |(&node, &cents): (&NodeId, &u64)| Deposit {
        id: DepositId(hash("scenario-account", &node).truncate()),
        account: town.nodes[node as usize].0.key(),
        amount: Amount(cents),
    };
    scenario.account_balances.iter().map(build_deposit).collect()
}

/// Ends the storm at `until_us` if that is earlier, and drops later payments, faults and contacts.
pub fn truncate_scenario(scenario: &mut Scenario, until_us: u64) {
    if until_us >= scenario.settings.duration_us {
        return;
    }
    scenario.settings.duration_us = until_us;
    scenario.payments.retain(|payment| payment.time_us < until_us);
    scenario.faults.retain(|fault| fault.time_us < until_us);
    if let Contacts::Stored(contacts) = &mut scenario.contacts {
        contacts.retain(|contact| contact.start_us < until_us);
        contacts.iter_mut().for_each(|contact| contact.end_us = contact.end_us.min(until_us));
    }
}
