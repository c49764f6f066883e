//! The decisions that the simulator and the real-process cluster share, so that both run a scenario
//! in the same way: node settings, payment ids, history records and the drain.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use meshpay_history::{Entry, Fingerprint, LockChange, NodeEvent, PaymentName};
use meshpay_node::{MIN_MTU_BYTES, NodeConfig};
use meshpay_protocol::{Amount, FeePolicy, PaymentId};
use meshpay_scenario::{Attack, Contacts, Fault, FaultKind, NodeId, Payment, SECOND_US, Scenario};
use serde_json::Value;

/// How often a runner samples the size of every node's state.
pub const SAMPLE_INTERVAL_US: u64 = 300 * SECOND_US;

/// The drain ends when no payment is open, no channel is busy and nothing changed for this long.
pub const DRAIN_QUIET_US: u64 = 2 * SECOND_US;

/// The drain gives up when every deadline has passed and nothing changed for this long.
pub const DRAIN_TIMEOUT_US: u64 = 900 * SECOND_US;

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
    settings.iter().try_fold(config, |config, setting| setting.apply_to(&config))
}

/// Returns the id of the scenario's payment `index`.
pub fn build_payment_id(index: u32) -> PaymentId {
    PaymentId(u128::from(index).to_be_bytes())
}

/// The inverse of [`build_payment_id`].
pub fn parse_payment_id(id: PaymentId) -> Option<u32> {
    u128::from_be_bytes(id.0).try_into().ok()
}

/// Returns the fee of the longest allowed route. A scenario sets no maximum fee, so none binds.
pub fn compute_max_fee(scenario: &Scenario, payment: &Payment) -> Amount {
    let policy = build_fee_policy(scenario);
    let amount = Amount(payment.amount_cents);
    let add_fee = |sum: Amount, _| sum.checked_add(policy.compute_fee(sum)).unwrap_or(Amount::MAX);
    (1..scenario.settings.max_hop_count).fold(amount, add_fee).saturating_sub(amount)
}

/// Returns the record of a client's request for the scenario's payment `index`.
pub fn build_request_entry(index: u32, payment: &Payment, is_repeat: bool) -> Entry {
    Entry::Request {
        index,
        payment: PaymentName(build_payment_id(index).0),
        payer: payment.payer,
        payee: payment.payee,
        amount: payment.amount_cents,
        deadline: meshpay_history::Time::from_us(payment.get_deadline_us()),
        is_repeat,
    }
}

/// Returns the record of a payment that failed for `reason`.
pub fn build_failure_entry(index: u32, reason: &str) -> Entry {
    let status = meshpay_history::PaymentStatus::Failed;
    Entry::Reply { index, status, reason: Some(reason.into()), fee: None, receipt: None }
}

/// Returns the record of the start of `fault`.
pub fn build_fault_entry(fault: &Fault) -> Entry {
    use meshpay_history::FaultKind as Kind;
    let (kind, value_us) = match fault.kind {
        FaultKind::Reboot => (Kind::Reboot, 0.0),
        FaultKind::Pause => (Kind::Pause, 0.0),
        FaultKind::Suspend => (Kind::Suspend, 0.0),
        FaultKind::StaleDisk { age_us } => (Kind::StaleDisk, age_us as f64),
        FaultKind::EmptyDisk => (Kind::EmptyDisk, 0.0),
        FaultKind::ClockSkew { offset_us } => (Kind::ClockSkew, offset_us as f64),
        FaultKind::Attack(Attack::Blackhole) => (Kind::Blackhole, 0.0),
        FaultKind::Attack(Attack::ForgeRoutes { interval_us }) => {
            (Kind::ForgeRoutes, interval_us as f64)
        }
        FaultKind::Attack(Attack::Impersonate { .. }) => (Kind::Impersonate, 0.0),
        FaultKind::Attack(Attack::Jam) => (Kind::Jam, 0.0),
    };
    let duration_s = fault.duration_us as f64 / SECOND_US as f64;
    Entry::Fault { node: fault.node, kind, duration_s, value_s: value_us / SECOND_US as f64 }
}

/// The pairs that have a contact in the drain.
#[derive(Debug, Default)]
pub struct DrainPairs(BTreeSet<(NodeId, NodeId)>);

impl DrainPairs {
    /// Adds the ends of every channel, and the payer and payee of the payments in `open_indices`. A
    /// payment is open until it is final and its locks are resolved. Returns the new pairs.
    pub fn add_first_pairs(
        &mut self,
        scenario: &Scenario,
        open_indices: impl IntoIterator<Item = u32>,
    ) -> Vec<(NodeId, NodeId)> {
        let payments = open_indices.into_iter().map(|index| &scenario.payments[index as usize]);
        let channel_pairs = scenario.channels.iter().map(|it| (it.node_a, it.node_b));
        self.add_pairs(channel_pairs.chain(payments.map(|it| (it.payer, it.payee))))
    }

    /// Adds `pairs`, such as the ends of virtual channels. Returns the new ones in ascending order,
    /// each with its smaller id first.
    pub fn add_pairs(
        &mut self,
        pairs: impl IntoIterator<Item = (NodeId, NodeId)>,
    ) -> Vec<(NodeId, NodeId)> {
        let pairs = BTreeSet::from_iter(pairs.into_iter().map(|(a, b)| (a.min(b), a.max(b))));
        pairs.into_iter().filter(|&pair| self.0.insert(pair)).collect()
    }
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

/// The attempts whose lock is still open at the payer, each with its payment's index.
#[derive(Debug, Default)]
pub struct OpenAttempts(BTreeMap<Fingerprint, u32>);

impl OpenAttempts {
    /// Applies an event of any node. Each node's events must come in order.
    pub fn handle_event(&mut self, event: &NodeEvent) {
        match event {
            NodeEvent::Attempt { payment, hash, .. } => {
                self.0.extend(parse_payment_id(PaymentId(payment.0)).map(|index| (*hash, index)));
            }
            NodeEvent::Lock {
                hash,
                outgoing: true,
                reference: None,
                change: LockChange::Settled | LockChange::Released,
                ..
            } => {
                self.0.remove(hash);
            }
            _ => {}
        }
    }

    /// Iterates over the payment index of each open attempt.
    pub fn iter_indices(&self) -> impl Iterator<Item = u32> {
        self.0.values().copied()
    }
}
