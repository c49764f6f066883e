//! What the policy has learned from this node's own purchases and sales. It is stored, and its loss
//! costs only some slow payments.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Timestamp};
use meshpay_protocol::Amount;
use minicbor::{Decode, Encode};

const MAX_PAYEE_COUNT: usize = 128;
/// A mean weighs its latest value at least as one in this many.
const MEAN_WINDOW_COUNT: f32 = 32.0;
/// The typical purchase that a new wallet assumes, and as how many purchases it counts.
const PRIOR_AMOUNT: Amount = Amount(400);
const PRIOR_WEIGHT: f32 = 2.0;
/// As how many purchases the wallet's mean counts in the mean of one payee.
const WALLET_WEIGHT: f32 = 8.0;
/// A reservation's target in typical amounts: before any purchase, and with each further one.
const TARGET_FACTORS: [f32; 6] = [2.4, 3.0, 3.5, 4.0, 4.5, 5.0];
/// An advert may state at most this many of the wallet's own typical amounts.
const MAX_ADVERTISED_FACTOR: f32 = 2.0;
const SPEED_HALF_LIFE: Duration = Duration::from_secs(2 * 86_400);
/// Sales count as if a day had no night.
const SALE_HALF_LIFE: Duration = Duration::from_secs(86_400);
/// One slow purchase has this weight after two half-lives.
const MIN_RECENT_SLOW_WEIGHT: f32 = 0.25;
/// Purchases are often slow if more than one recent one was, and at least this share of them.
const MIN_SLOW_SHARE: f32 = 0.3;
/// After an attempt, a vendor's adverts are ignored for this long. It doubles with each attempt
/// since the last purchase there.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(2 * 3600);
const MAX_RETRY_DOUBLING_COUNT: u8 = 4;
const RECENT_ATTEMPT_AGE: Duration = Duration::from_secs(3600);

/// A geometric mean, which a rare large amount moves little.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct MeanAmount {
    #[n(0)]
    logarithm: f32,
    #[n(1)]
    weight: f32,
}

impl MeanAmount {
    fn new(amount: Amount, weight: f32) -> Self {
        Self { logarithm: (amount.0.max(1) as f32).ln(), weight }
    }

    fn merge(self, other: Self) -> Self {
        let weight = self.weight + other.weight;
        let logarithm = self.logarithm + (other.logarithm - self.logarithm) * other.weight / weight;
        Self { logarithm, weight: weight.min(MEAN_WINDOW_COUNT) }
    }

    fn add_amount(&mut self, amount: Amount) {
        *self = self.merge(Self::new(amount, 1.0));
    }

    fn multiply(self, factor: f32) -> Amount {
        Amount((self.logarithm.exp() * factor).round() as u64).clamp(Amount(1), Amount::MAX)
    }
}

/// A count of events whose weights halve with each half-life.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct DecayingCount {
    #[n(0)]
    weight: f32,
    #[n(1)]
    time: Timestamp,
}

impl DecayingCount {
    fn get_weight(self, time: Timestamp, half_life: Duration) -> f32 {
        self.weight
            * (-(time.0.saturating_sub(self.time.0) as f32) / half_life.as_secs_f32()).exp2()
    }

    fn increment(&mut self, time: Timestamp, half_life: Duration) {
        *self = Self { weight: self.get_weight(time, half_life) + 1.0, time };
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
struct PayeeRecord {
    /// Its weight is the number of purchases.
    #[n(0)]
    amount: MeanAmount,
    /// The last payment, or the last reservation.
    #[n(1)]
    used_at: Timestamp,
    /// The reservations since the last purchase.
    #[n(2)]
    attempt_count: u8,
    /// Until then its adverts are ignored.
    #[n(3)]
    retry_at: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct PurchaseHistory {
    #[n(0)]
    purchase_amount: MeanAmount,
    /// The purchases by a route, and the slow ones among them.
    #[n(1)]
    routed_purchases: DecayingCount,
    #[n(2)]
    slow_purchases: DecayingCount,
    #[n(3)]
    payees: BTreeMap<Address, PayeeRecord>,
    #[n(4)]
    sale_amount: MeanAmount,
    #[n(5)]
    sales: DecayingCount,
    /// Whether anything has changed since it was last stored.
    #[cbor(skip)]
    pub is_changed: bool,
}

impl PurchaseHistory {
    /// Returns the entry of `address`, for which the least valuable one may have to go.
    fn update_payee(&mut self, time: Timestamp, address: Address) -> &mut PayeeRecord {
        if self.payees.len() >= MAX_PAYEE_COUNT
            && !self.payees.contains_key(&address)
            && let Some(&evicted) = self.payees.keys().min_by_key(|it| self.payees[*it].used_at)
        {
            self.payees.remove(&evicted);
        }
        self.is_changed = true;
        self.payees
            .entry(address)
            .or_insert(PayeeRecord { used_at: time, ..PayeeRecord::default() })
    }

    pub fn record_purchase(&mut self, time: Timestamp, address: Address, amount: Amount) {
        self.purchase_amount.add_amount(amount);
        let payee = self.update_payee(time, address);
        *payee = PayeeRecord { amount: payee.amount, used_at: time, ..PayeeRecord::default() };
        payee.amount.add_amount(amount);
    }

    /// Adopts the past purchases `amounts` at `address`, unless as many are known. A repeat of the
    /// same list so changes nothing.
    pub fn import_purchases(&mut self, time: Timestamp, address: Address, amounts: &[Amount]) {
        let amounts = &amounts[..amounts.len().min(MEAN_WINDOW_COUNT as usize)];
        for amount in amounts.iter().skip(self.get_rank(address).0 as usize) {
            self.record_purchase(time, address, *amount);
        }
    }

    /// Notes a payment to `address` that is no purchase.
    pub fn record_use(&mut self, time: Timestamp, address: Address) {
        if self.payees.contains_key(&address) {
            self.update_payee(time, address).used_at = time;
        }
    }

    pub fn record_speed(&mut self, time: Timestamp, is_slow: bool) {
        self.routed_purchases.increment(time, SPEED_HALF_LIFE);
        if is_slow {
            self.slow_purchases.increment(time, SPEED_HALF_LIFE);
        }
        self.is_changed = true;
    }

    /// Notes that a reservation at `address` starts to open.
    pub fn record_attempt(&mut self, time: Timestamp, address: Address) {
        let payee = self.update_payee(time, address);
        let delay = FIRST_RETRY_DELAY * (1 << payee.attempt_count.min(MAX_RETRY_DOUBLING_COUNT));
        (payee.used_at, payee.retry_at) = (time, time + delay);
        payee.attempt_count = payee.attempt_count.saturating_add(1);
    }

    /// The payees at which a reservation has started to open within [`RECENT_ATTEMPT_AGE`].
    pub fn iter_recent_attempts(&self, time: Timestamp) -> impl Iterator<Item = Address> {
        let recent = self.payees.iter().filter(move |(_, it)| {
            it.attempt_count > 0 && (it.used_at..it.used_at + RECENT_ATTEMPT_AGE).contains(&time)
        });
        recent.map(|(address, _)| *address)
    }

    pub fn suppress_adverts(&mut self, retry_at: Timestamp, address: Address) {
        self.update_payee(retry_at, address).retry_at = retry_at;
    }

    pub fn record_sale(&mut self, time: Timestamp, amount: Amount) {
        self.sale_amount.add_amount(amount);
        self.sales.increment(time, SALE_HALF_LIFE);
        self.is_changed = true;
    }

    /// Returns roughly the number of sales of the last day, and their typical amount.
    pub fn get_sales(&self, time: Timestamp) -> (f32, Option<Amount>) {
        let typical_amount =
            (self.sale_amount.weight > 0.0).then(|| self.sale_amount.multiply(1.0));
        (self.sales.get_weight(time, SALE_HALF_LIFE), typical_amount)
    }

    /// About how much a customer would reserve at this node after one purchase.
    pub fn estimate_customer_target(&self) -> Amount {
        MeanAmount::new(PRIOR_AMOUNT, PRIOR_WEIGHT)
            .merge(self.sale_amount)
            .multiply(TARGET_FACTORS[1])
    }

    /// False for a node that only sells.
    pub fn is_buyer(&self) -> bool {
        self.purchase_amount.weight > 0.0 || self.sale_amount.weight == 0.0
    }

    pub fn has_paid(&self, address: Address) -> bool {
        self.get_rank(address).0 > 0
    }

    /// Returns the number of purchases at `address`, and its last use.
    pub fn get_rank(&self, address: Address) -> (u32, Timestamp) {
        let payee = self.payees.get(&address).copied().unwrap_or_default();
        (payee.amount.weight as u32, payee.used_at)
    }

    /// Returns the time since the last use of `address`. Without a record, or after the clock was
    /// set back, that time starts now.
    pub fn get_idle_time(&mut self, time: Timestamp, address: Address) -> Duration {
        match self.payees.get(&address) {
            Some(payee) if payee.used_at <= time => Duration::from_secs(time.0 - payee.used_at.0),
            _ => {
                self.update_payee(time, address).used_at = time;
                Duration::ZERO
            }
        }
    }

    pub fn has_recent_slow_purchase(&self, time: Timestamp) -> bool {
        self.slow_purchases.get_weight(time, SPEED_HALF_LIFE) >= MIN_RECENT_SLOW_WEIGHT
    }

    pub fn is_often_slow(&self, time: Timestamp) -> bool {
        self.slow_purchases.get_weight(time, SPEED_HALF_LIFE) > 1.0 && self.may_be_slow(time)
    }

    /// Whether the recent purchases, and one slow one that the doubt counts as, were often slow.
    pub fn may_be_slow(&self, time: Timestamp) -> bool {
        let [slow_weight, weight] = [self.slow_purchases, self.routed_purchases]
            .map(|count| count.get_weight(time, SPEED_HALF_LIFE) + 1.0);
        slow_weight >= MIN_SLOW_SHARE * weight
    }

    /// Whether an advert of `address` is worth a reservation.
    pub fn is_ready_for_advert(&self, time: Timestamp, address: Address) -> bool {
        self.is_buyer()
            && self.may_be_slow(time)
            && self.payees.get(&address).is_none_or(|payee| payee.retry_at <= time)
    }

    /// Returns how much to reserve at `address`, whose typical sale may be `advertised`.
    pub fn compute_target(&self, address: Address, advertised: Option<Amount>) -> Amount {
        let wallet = MeanAmount::new(PRIOR_AMOUNT, PRIOR_WEIGHT).merge(self.purchase_amount);
        let own = self.payees.get(&address).map(|payee| payee.amount).unwrap_or_default();
        let typical = match advertised {
            Some(amount) if own.weight == 0.0 => {
                MeanAmount::new(amount.min(wallet.multiply(MAX_ADVERTISED_FACTOR)), 1.0)
            }
            _ => MeanAmount { weight: WALLET_WEIGHT, ..wallet }.merge(own),
        };
        typical.multiply(TARGET_FACTORS[(own.weight as usize).min(TARGET_FACTORS.len() - 1)])
    }
}
