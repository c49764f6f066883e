//! Divides the money that a resident can spare among direct channels with its likeliest payees.

use rayon::prelude::*;

use crate::demand::Demand;
use crate::town::{Options, Town};

/// The most direct channels of one resident.
const MAX_PAYEE_COUNT: usize = 32;
/// A resident's kiosk channels keep this many times what it is expected to spend while they are in
/// reach. That money pays anyone, and vendors can spend it again, so scarce money all stays there.
const RESERVE_FACTOR: f64 = 2.0;
/// The rest pays neighbors, new vendors and remote payees.
const MAX_DIRECT_SHARE: f64 = 0.7;
/// A town whose residents can spare less than this share of their money gets no private channel, since
/// a vendor has most of the costs from its first one on.
const MIN_TOWN_DIRECT_SHARE: f64 = 0.2;
/// A channel needs this probability of a purchase, and a deposit of this many mean sales.
const MIN_PROBABILITY: f64 = 0.01;
const MIN_SALE_COUNT: f64 = 0.5;
/// Enough for a precision below a cent.
const BISECTION_COUNT: usize = 50;

/// What a resident deposits toward one payee.
#[derive(Clone, Copy, Debug)]
pub struct DirectDeposit {
    pub payer: usize,
    pub payee: usize,
    pub amount_cents: u64,
    /// That the payer buys there at all.
    pub probability: f64,
}

/// The model of a resident's spending at one payee: nothing, or an exponential amount.
struct Spending {
    payee: usize,
    probability: f64,
    /// The mean, if there is any spending.
    mean_cents: f64,
    sale_cents: f64,
}

impl Spending {
    /// Returns the logarithm of the purchases that the first cent of a deposit is expected to pay.
    fn compute_log_gain(&self) -> f64 {
        (self.probability / self.sale_cents).ln()
    }

    /// Returns the deposit whose last cent has the gain `log_gain`.
    fn compute_deposit_cents(&self, log_gain: f64) -> f64 {
        self.mean_cents * (self.compute_log_gain() - log_gain).max(0.0)
    }
}

/// Returns the deposits of all residents, the likeliest to be used first.
pub fn allocate_direct_deposits(
    town: &Town,
    options: &Options,
    demand: &Demand,
) -> Vec<DirectDeposit> {
    let residents = Vec::from_iter((0..town.members.len()).filter(|&index| {
        options.uses_private_channels && !town.members[index].is_kiosk() && !demand.is_vendor(index)
    }));
    let deposits = residents.par_iter().flat_map_iter(|&payer| {
        let money_cents = town.members[payer].money_cents as f64;
        let reserve_cents =
            RESERVE_FACTOR * options.kiosk_reach_share * demand.estimate_spending_cents(payer);
        let budget_cents = (money_cents - reserve_cents).min(MAX_DIRECT_SHARE * money_cents);
        allocate_budget(demand, payer, budget_cents)
    });
    let mut deposits: Vec<DirectDeposit> = deposits.collect();
    let direct_cents: u64 = deposits.iter().map(|deposit| deposit.amount_cents).sum();
    let resident_cents: u64 = residents.iter().map(|&it| town.members[it].money_cents).sum();
    if (direct_cents as f64) < MIN_TOWN_DIRECT_SHARE * resident_cents as f64 {
        return Vec::new();
    }
    deposits.sort_by(|first, second| second.probability.total_cmp(&first.probability));
    deposits
}

/// Divides `budget_cents` so that the last cent of each deposit pays equally many purchases.
fn allocate_budget(demand: &Demand, payer: usize, budget_cents: f64) -> Vec<DirectDeposit> {
    let buyer = &demand.buyers[payer];
    let spendings = buyer.shares.iter().take(MAX_PAYEE_COUNT).map(|&(payee, share)| {
        // The number of purchases is geometric, since one visit makes further ones likelier.
        let (count, sale_cents) = (buyer.purchase_count * share, demand.sale_cents[payee]);
        let (probability, mean_cents) = (count / (1.0 + count), (1.0 + count) * sale_cents);
        Spending { payee, probability, mean_cents, sale_cents }
    });
    let mut spendings = Vec::from_iter(spendings.filter(|it| it.probability >= MIN_PROBABILITY));
    while budget_cents > 0.0 && !spendings.is_empty() {
        let log_gain = find_log_gain(&spendings, budget_cents);
        let count_sales = |it: &Spending| it.compute_deposit_cents(log_gain) / it.sale_cents;
        spendings.sort_by(|first, second| count_sales(second).total_cmp(&count_sales(first)));
        // The smallest deposit goes to the others, until all are worth a channel.
        if spendings.pop_if(|smallest| count_sales(smallest) < MIN_SALE_COUNT).is_none() {
            let deposits = spendings.iter().map(|spending| DirectDeposit {
                payer,
                payee: spending.payee,
                amount_cents: spending.compute_deposit_cents(log_gain) as u64,
                probability: spending.probability,
            });
            return deposits.collect();
        }
    }
    Vec::new()
}

/// Returns the gain at which the deposits of `spendings` sum to at most `budget_cents`.
fn find_log_gain(spendings: &[Spending], budget_cents: f64) -> f64 {
    let mut low = spendings[0].compute_log_gain() - budget_cents / spendings[0].mean_cents;
    let mut high = spendings.iter().map(Spending::compute_log_gain).fold(low, f64::max);
    for _ in 0..BISECTION_COUNT {
        let middle = low.midpoint(high);
        let sum_cents: f64 = spendings.iter().map(|it| it.compute_deposit_cents(middle)).sum();
        *(if sum_cents > budget_cents { &mut low } else { &mut high }) = middle;
    }
    high
}
