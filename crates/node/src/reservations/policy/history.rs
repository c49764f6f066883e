//! What the policy has learned from this node's own purchases and sales. It is stored, and its loss
//! costs only some slow payments.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, NodeKind, Timestamp};
use meshpay_protocol::Amount;
use minicbor::{Decode, Encode};

use super::statistics::{DecayingCount, MEAN_WINDOW_COUNT, MeanAmount};

const MAX_PAYEE_COUNT: usize = 128;
/// The typical purchase that a new wallet assumes, and as how many purchases it counts.
const PRIOR_AMOUNT: Amount = Amount(400);
const PRIOR_WEIGHT: f32 = 2.0;
/// As how many purchases the wallet's mean, and an advertised amount, count in the mean of one payee.
const WALLET_WEIGHT: f32 = 4.0;
const ADVERTISED_WEIGHT: f32 = 8.0;
/// An advertised amount counts as at most this many times above or below the wallet's typical one.
const MAX_ADVERTISED_FACTOR: u64 = 3;
/// Habits change with an outage, so a new purchase counts as this many more than an old one.
const RECENT_PURCHASE_WEIGHT: f32 = 3.0;
const RECENT_HALF_LIFE: Duration = Duration::from_secs(3 * 86_400);
/// The other purchases at a payee count half after each such time without a further one.
const HABIT_HALF_LIFE: Duration = Duration::from_secs(14 * 86_400);
/// Sales count as if a day had no night.
pub(super) const SALE_HALF_LIFE: Duration = Duration::from_secs(86_400);

/// The numbers 2 and 3 were fields of format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct PayeeRecord {
    /// Its weight is the number of purchases.
    #[n(0)]
    amount: MeanAmount,
    /// The time of the last purchase.
    #[n(1)]
    used_at: Timestamp,
    /// The purchases that this wallet has paid.
    #[cbor(n(4), default)]
    recent_purchases: DecayingCount,
}

impl PayeeRecord {
    fn get_visit_weight(&self, time: Timestamp) -> f32 {
        let purchases = DecayingCount::new(self.used_at, self.amount.weight);
        purchases.get_weight(time, HABIT_HALF_LIFE)
            + RECENT_PURCHASE_WEIGHT * self.recent_purchases.get_weight(time, RECENT_HALF_LIFE)
    }
}

/// The numbers 1 and 2 were fields of format 4.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct PurchaseHistory {
    #[n(0)]
    purchase_amount: MeanAmount,
    #[n(3)]
    payees: BTreeMap<Address, PayeeRecord>,
    #[n(4)]
    sale_amount: MeanAmount,
    #[n(5)]
    sales: DecayingCount,
}

impl PurchaseHistory {
    /// Adds a purchase to the entry of `address`, for which the least valuable one may have to go.
    fn add_amount(
        &mut self,
        time: Timestamp,
        address: Address,
        amount: Amount,
    ) -> &mut PayeeRecord {
        let get_rank = |payee: &PayeeRecord| payee.get_visit_weight(time).to_bits();
        if self.payees.len() >= MAX_PAYEE_COUNT
            && !self.payees.contains_key(&address)
            && let Some((&evicted, _)) = self.payees.iter().min_by_key(|it| get_rank(it.1))
        {
            self.payees.remove(&evicted);
        }
        self.purchase_amount.add_amount(amount);
        let payee = self.payees.entry(address).or_default();
        payee.amount.add_amount(amount);
        payee.used_at = time;
        payee
    }

    pub fn record_purchase(&mut self, time: Timestamp, address: Address, amount: Amount) {
        let payee = self.add_amount(time, address, amount);
        payee.recent_purchases.add_weight(time, RECENT_HALF_LIFE, 1.0);
    }

    /// Adopts the past purchases `amounts` at `address`, unless as many are known. A repeat of the
    /// same list so changes nothing.
    pub fn import_purchases(&mut self, time: Timestamp, address: Address, amounts: &[Amount]) {
        let amounts = &amounts[..amounts.len().min(MEAN_WINDOW_COUNT as usize)];
        for amount in amounts.iter().skip(self.count_purchases(address) as usize) {
            self.add_amount(time, address, *amount);
        }
    }

    pub fn record_sale(&mut self, time: Timestamp, amount: Amount) {
        self.sale_amount.add_amount(amount);
        self.sales.add_weight(time, SALE_HALF_LIFE, 1.0);
    }

    /// Returns roughly the number of sales of the last day, and their typical amount.
    pub fn get_sales(&self, time: Timestamp) -> (f32, Option<Amount>) {
        let typical_amount = (self.sale_amount.weight > 0.0).then(|| self.sale_amount.to_amount());
        (self.sales.get_weight(time, SALE_HALF_LIFE), typical_amount)
    }

    /// Returns the typical amount of this node's sales, also before the first.
    pub fn estimate_sale_amount(&self) -> Amount {
        MeanAmount::new(PRIOR_AMOUNT, PRIOR_WEIGHT).merge(self.sale_amount).to_amount()
    }

    /// Whether a node of `kind` is expected to make purchases. Without any, that is a phone without sales.
    pub fn is_buyer(&self, kind: NodeKind) -> bool {
        self.purchase_amount.weight > 0.0
            || kind == NodeKind::Phone && self.sale_amount.weight == 0.0
    }

    pub fn has_paid(&self, address: Address) -> bool {
        self.count_purchases(address) > 0
    }

    /// Returns the number of purchases at `address`, up to [`MEAN_WINDOW_COUNT`].
    pub fn count_purchases(&self, address: Address) -> u32 {
        self.payees.get(&address).map_or(0, |payee| payee.amount.weight as u32)
    }

    /// Returns the number of purchases at all payees, up to [`MEAN_WINDOW_COUNT`].
    pub fn count_all_purchases(&self) -> u32 {
        self.purchase_amount.weight as u32
    }

    /// Returns the purchases at `address`, weighted by their age.
    pub fn get_visit_weight(&self, time: Timestamp, address: Address) -> f32 {
        self.payees.get(&address).map_or(0.0, |payee| payee.get_visit_weight(time))
    }

    /// Returns the purchases that this wallet has paid at `address`, weighted by their age.
    pub fn get_recent_weight(&self, time: Timestamp, address: Address) -> f32 {
        let payee = self.payees.get(&address);
        payee.map_or(0.0, |payee| payee.recent_purchases.get_weight(time, RECENT_HALF_LIFE))
    }

    pub fn sum_visit_weights(&self, time: Timestamp) -> f32 {
        self.payees.values().map(|payee| payee.get_visit_weight(time)).sum()
    }

    /// Returns the typical amount of the user's purchases.
    pub fn get_typical_amount(&self) -> Amount {
        MeanAmount::new(PRIOR_AMOUNT, PRIOR_WEIGHT).merge(self.purchase_amount).to_amount()
    }

    /// Returns the typical amount of a purchase at `address`, whose own claim is `advertised`.
    pub fn estimate_amount(&self, address: Address, advertised: Option<Amount>) -> Amount {
        let typical = self.get_typical_amount();
        let own = self.payees.get(&address).map(|payee| payee.amount).unwrap_or_default();
        let advertised = advertised.map(|amount| {
            let max_cents = typical.0.saturating_mul(MAX_ADVERTISED_FACTOR);
            let cents = amount.0.clamp(typical.0 / MAX_ADVERTISED_FACTOR, max_cents);
            MeanAmount::new(Amount(cents), ADVERTISED_WEIGHT)
        });
        let mean = MeanAmount::new(typical, WALLET_WEIGHT).merge(own);
        mean.merge(advertised.unwrap_or_default()).to_amount()
    }
}
