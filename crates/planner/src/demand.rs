//! Estimates who will buy how much where during the outage.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::town::{Options, PlanError, Town};

/// A payee with this many distinct customers in the past purchases is a vendor.
const MIN_CUSTOMER_COUNT: usize = 5;
/// The most payees that one buyer's shares name.
const MAX_SHARE_COUNT: usize = 48;
/// The mean purchase of a town without past purchases, as a share of the median phone's money.
const DEFAULT_AMOUNT_SHARE: f64 = 0.04;
/// The number of average purchases that is added to a payee's own, for its mean amount.
const PRIOR_SALE_COUNT: f64 = 5.0;
/// The number of average buyers whose purchase counts are added to a buyer's own.
const PRIOR_BUYER_COUNT: f64 = 2.0;
/// An outage shifts the demand, so the past overstates the differences between vendors, and the
/// buyers' loyalty.
const POPULARITY_EXPONENT: f64 = 0.7;
const OUTAGE_EXPLORATION_FACTOR: f64 = 2.0;
/// The weight of the town's popularities, where the customers of each own vendor have the weight 1.
const POPULARITY_WEIGHT: f64 = 0.7;
/// The candidates for [`fit_exploration_weight`].
const EXPLORATION_WEIGHTS: [f64; 8] = [0.5, 1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 64.0];

/// What one member is expected to buy.
#[derive(Clone, Debug, Default)]
pub struct Buyer {
    /// Over the whole outage.
    pub purchase_count: f64,
    /// Its likeliest payees, each with its share of the purchases. They sum to at most 1.
    pub shares: Vec<(usize, f64)>,
}

/// The expected counter purchases. Each vector is indexed by member.
pub struct Demand {
    pub buyers: Vec<Buyer>,
    /// The sales over the whole outage; 0 for a member that is no vendor.
    pub takings_cents: Vec<f64>,
    /// The mean amount of a sale.
    pub sale_cents: Vec<f64>,
    /// The mean amount of a purchase in the whole town.
    pub purchase_cents: f64,
}

/// The number of purchases at each payee.
type Visits = BTreeMap<usize, f64>;

impl Demand {
    pub fn estimate(town: &Town, options: &Options) -> Result<Self, PlanError> {
        let member_count = town.members.len();
        let mut visits = vec![Visits::new(); member_count];
        let (mut sale_counts, mut sales_cents) = (vec![0.0; member_count], vec![0.0; member_count]);
        for purchase in &town.purchases {
            *visits[purchase.payer].entry(purchase.payee).or_default() += 1.0;
            sale_counts[purchase.payee] += 1.0;
            sales_cents[purchase.payee] += purchase.amount_cents as f64;
        }
        let purchase_cents = estimate_purchase_cents(town);
        let sale_cents =
            Vec::from_iter(sales_cents.iter().zip(&sale_counts).map(|(sum, count)| {
                (sum + PRIOR_SALE_COUNT * purchase_cents) / (count + PRIOR_SALE_COUNT)
            }));
        let takings_cents = estimate_takings_cents(town, options, &visits, &sales_cents);
        let vendors = Vec::from_iter((0..member_count).filter(|&it| takings_cents[it] > 0.0));
        if vendors.is_empty() && town.purchases.is_empty() {
            return Err(PlanError::NoDemand);
        }
        let expected_counts = vendors.iter().map(|&it| takings_cents[it] / sale_cents[it]);
        let model = ChoiceModel::fit(&visits, &vendors, expected_counts.clone().collect());

        let is_buyer = |index: usize| {
            !visits[index].is_empty()
                || !town.members[index].is_kiosk() && takings_cents[index] == 0.0
        };
        let buyer_count = (0..member_count).filter(|&index| is_buyer(index)).count() as f64;
        let past_count = town.purchases.len() as f64;
        let total_count = (past_count * options.outage_day_count / options.past_day_count)
            .max(expected_counts.sum());
        let buyers = (0..member_count).into_par_iter().map(|index| {
            if !is_buyer(index) {
                return Buyer::default();
            }
            let own_count: f64 = visits[index].values().sum();
            let activity =
                if past_count > 0.0 { own_count * buyer_count / past_count } else { 1.0 };
            let weight = (activity + PRIOR_BUYER_COUNT) / (1.0 + PRIOR_BUYER_COUNT);
            let shares = model.predict_shares(index, &visits[index]);
            Buyer { purchase_count: weight * total_count / buyer_count, shares }
        });
        Ok(Self { buyers: buyers.collect(), takings_cents, sale_cents, purchase_cents })
    }

    pub fn is_vendor(&self, member: usize) -> bool {
        self.takings_cents[member] > 0.0
    }

    pub fn iter_vendors(&self) -> impl Iterator<Item = usize> {
        (0..self.takings_cents.len()).filter(|&member| self.is_vendor(member))
    }

    /// Returns what `member` is expected to spend at counters during the outage.
    pub fn estimate_spending_cents(&self, member: usize) -> f64 {
        self.buyers[member].purchase_count * self.purchase_cents
    }
}

fn find_median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

fn estimate_purchase_cents(town: &Town) -> f64 {
    let mean_cents = if town.purchases.is_empty() {
        let phones = town.members.iter().filter(|member| !member.is_kiosk());
        let median_cents = find_median(phones.map(|phone| phone.money_cents as f64).collect());
        DEFAULT_AMOUNT_SHARE * median_cents.unwrap_or(0.0)
    } else {
        let sum_cents: f64 = town.purchases.iter().map(|it| it.amount_cents as f64).sum();
        sum_cents / town.purchases.len() as f64
    };
    mean_cents.max(1.0)
}

/// Returns each vendor's sales over the outage. One without a figure gets at least the median's.
fn estimate_takings_cents(
    town: &Town,
    options: &Options,
    visits: &[Visits],
    sales_cents: &[f64],
) -> Vec<f64> {
    let mut customer_counts = vec![0; town.members.len()];
    visits.iter().flat_map(Visits::keys).for_each(|&payee| customer_counts[payee] += 1);
    let daily_cents = Vec::from_iter(town.members.iter().enumerate().map(|(index, member)| {
        let has_history = customer_counts[index] >= MIN_CUSTOMER_COUNT
            || member.is_vendor && customer_counts[index] > 0;
        let past_cents = has_history.then(|| sales_cents[index] / options.past_day_count);
        member.daily_takings_cents.map(|cents| cents as f64).or(past_cents)
    }));
    let median_cents = find_median(daily_cents.iter().flatten().copied().collect());
    let takings = town.members.iter().zip(daily_cents).map(|(member, daily_cents)| {
        let daily_cents = daily_cents.or(median_cents.filter(|_| member.is_vendor));
        options.outage_day_count * daily_cents.unwrap_or(0.0)
    });
    takings.collect()
}

/// A buyer returns to a payee in proportion to its visits there, or tries a vendor with the weight
/// `exploration_weight`. It tries those whose customers also buy at its own vendors, which stands in
/// for their distance.
struct ChoiceModel<'a> {
    vendors: &'a [usize],
    /// Each vendor's share of the town's purchases, in the order of `vendors`.
    popularities: Vec<f64>,
    /// For each vendor, the other vendors' shares among its customers, by index into `vendors`.
    related_shares: BTreeMap<usize, Vec<(usize, f64)>>,
    exploration_weight: f64,
}

impl<'a> ChoiceModel<'a> {
    fn fit(visits: &[Visits], vendors: &'a [usize], sale_counts: Vec<f64>) -> Self {
        let popularities =
            normalize(sale_counts.iter().map(|it| it.powf(POPULARITY_EXPONENT)).collect());
        let mut pair_counts = BTreeMap::<usize, BTreeMap<usize, f64>>::new();
        for visits in visits {
            let indices = visits.keys().filter_map(|payee| vendors.binary_search(payee).ok());
            let indices = Vec::from_iter(indices.take(MAX_SHARE_COUNT));
            for &first in &indices {
                let counts = pair_counts.entry(vendors[first]).or_default();
                for &second in indices.iter().filter(|&&second| second != first) {
                    *counts.entry(second).or_default() += 1.0;
                }
            }
        }
        let related_shares = pair_counts.into_iter().map(|(vendor, counts)| {
            let total: f64 = counts.values().sum();
            (vendor, counts.into_iter().map(|(index, count)| (index, count / total)).collect())
        });
        let related_shares = related_shares.collect();
        let mut model = Self { vendors, popularities, related_shares, exploration_weight: 0.0 };
        model.exploration_weight =
            OUTAGE_EXPLORATION_FACTOR * fit_exploration_weight(&model, visits);
        model
    }

    /// Returns the probability of each of `vendors` for a buyer with `visits` that tries one.
    fn predict_exploration(&self, visits: &Visits) -> Vec<f64> {
        let mut weights = Vec::from_iter(self.popularities.iter().map(|it| it * POPULARITY_WEIGHT));
        let related = visits.keys().filter_map(|payee| self.related_shares.get(payee));
        related.flatten().for_each(|&(index, share)| weights[index] += share);
        normalize(weights)
    }

    fn predict_shares(&self, buyer: usize, visits: &Visits) -> Vec<(usize, f64)> {
        let total_weight = self.exploration_weight + visits.values().sum::<f64>();
        let explored = self.vendors.iter().zip(self.predict_exploration(visits));
        let explored = explored.map(|(&vendor, probability)| {
            (vendor, self.exploration_weight * probability + visits.get(&vendor).unwrap_or(&0.0))
        });
        let others = visits.iter().filter(|(payee, _)| self.vendors.binary_search(payee).is_err());
        let weights = explored.chain(others.map(|(&payee, &count)| (payee, count)));
        let shares = weights.map(|(payee, weight)| (payee, weight / total_weight));
        let mut shares = Vec::from_iter(shares.filter(|&(payee, _)| payee != buyer));
        shares.sort_by(|first, second| second.1.total_cmp(&first.1));
        shares.truncate(MAX_SHARE_COUNT);
        shares.shrink_to_fit();
        shares
    }
}

/// Returns the weight that best predicts each past purchase at a vendor from its buyer's others.
fn fit_exploration_weight(model: &ChoiceModel, visits: &[Visits]) -> f64 {
    let compute_likelihoods = |visits: &Visits| {
        let probabilities = model.predict_exploration(visits);
        let other_count = visits.values().sum::<f64>() - 1.0;
        EXPLORATION_WEIGHTS.map(|weight| {
            let terms = visits.iter().filter_map(|(payee, count)| {
                let probability = probabilities[model.vendors.binary_search(payee).ok()?];
                Some(count * ((count - 1.0 + weight * probability) / (other_count + weight)).ln())
            });
            terms.sum::<f64>()
        })
    };
    // The sums are sequential, so that their rounding does not depend on the threads.
    let likelihoods: Vec<_> = visits.par_iter().map(compute_likelihoods).collect();
    let sums = EXPLORATION_WEIGHTS.iter().enumerate().map(|(index, &weight)| {
        (weight, likelihoods.iter().map(|buyer| buyer[index]).sum::<f64>())
    });
    let best = sums.max_by(|first, second| first.1.total_cmp(&second.1));
    best.expect("there are candidates").0
}

fn normalize(mut weights: Vec<f64>) -> Vec<f64> {
    let total: f64 = weights.iter().sum();
    weights.iter_mut().for_each(|weight| *weight /= total);
    weights
}
