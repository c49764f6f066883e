//! What `town plan` and `scenario replan` share: the planner's options and the summary of a plan.

use meshpay_planner::{Options, Plan};

/// The longest outage: every node must reach the ledger within 30 days.
const MAX_OUTAGE_DAY_COUNT: f64 = 30.0;
const MAX_PAST_DAY_COUNT: f64 = 3660.0;
const MIN_DAY_COUNT: f64 = 0.1;

#[derive(clap::Args)]
pub struct Assumptions {
    /// The length of the outage [default: 10, or a scenario's duration]
    #[arg(long = "outage-days", value_name = "DAYS")]
    #[arg(value_parser = |text: &str| parse_day_count(text, MAX_OUTAGE_DAY_COUNT))]
    outage_day_count: Option<f64>,
    /// The period that the past purchases cover
    #[arg(long = "past-days", value_name = "DAYS", default_value_t = 2.0)]
    #[arg(value_parser = |text: &str| parse_day_count(text, MAX_PAST_DAY_COUNT))]
    past_day_count: f64,
    /// The share of purchases during which the kiosks are in radio reach. A lower one moves more money
    /// into private channels
    #[arg(long, value_name = "PERCENT", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u8).range(0..=100))]
    kiosk_reach_percent: u8,
    /// Plan no private channels between residents and vendors
    #[arg(long)]
    no_private_channels: bool,
}

impl Assumptions {
    pub fn to_options(&self, default_outage_day_count: f64) -> Options {
        Options {
            outage_day_count: self.outage_day_count.unwrap_or(default_outage_day_count),
            past_day_count: self.past_day_count,
            kiosk_reach_share: f64::from(self.kiosk_reach_percent) / 100.0,
            uses_private_channels: !self.no_private_channels,
        }
    }
}

fn parse_day_count(text: &str, max_count: f64) -> Result<f64, String> {
    let count = text.parse().ok().filter(|count| (MIN_DAY_COUNT..=max_count).contains(count));
    count.ok_or_else(|| format!("expected {MIN_DAY_COUNT} to {max_count} days"))
}

pub fn describe_plan(plan: &Plan) -> String {
    let private_count = plan.channels.iter().filter(|channel| channel.is_private).count();
    format!(
        "{} channels with kiosks, and {private_count} private ones. {} kiosks are hubs, and {} \
         wallets are vendors.\nThe kiosks have {:.0}% of the money that the expected flows need.",
        plan.channels.len() - private_count,
        plan.hubs.len(),
        plan.daily_takings_cents.len(),
        100.0 * plan.funding_ratio
    )
}
