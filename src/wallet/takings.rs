//! `takings`, and the range of local days that it shares with `history`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use meshpay_runtime::model::{Takings, format_amount};
use serde::Serialize;
use serde_json::json;

use super::output::{format_local_date, format_table};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct DayRange {
    /// The first local day, such as 2027-01-31
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    since: Option<Date>,
    /// The last local day
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    until: Option<Date>,
}

fn parse_date(text: &str) -> Result<Date, String> {
    // `%Y` also takes fewer digits, and reads 27 as the year 27.
    let date = Date::strptime("%Y-%m-%d", text).ok().filter(|_| text.find('-') == Some(4));
    date.ok_or_else(|| "expected a date as YEAR-MONTH-DAY, such as 2027-01-31".to_owned())
}

/// Returns the start of the local day `date` in seconds since the Unix epoch, or 0 if it is earlier.
fn find_day_start(date: Date) -> anyhow::Result<u64> {
    let start = date.to_zoned_datetime(TimeZone::system())?.timestamp().as_second();
    Ok(start.try_into().unwrap_or(0))
}

impl DayRange {
    /// Returns the days in seconds since the Unix epoch, or `None` if neither end is given.
    pub fn to_times(&self) -> anyhow::Result<Option<Range<u64>>> {
        if let (Some(since), Some(until)) = (self.since, self.until) {
            ensure!(since <= until, "--since {since} is later than --until {until}");
        }
        let start = self.since.map_or(Ok(0), find_day_start)?;
        let end = self.until.map_or(Ok(u64::MAX), |date| find_day_start(date.tomorrow()?))?;
        Ok(self.since.or(self.until).map(|_| start..end))
    }
}

#[derive(Default, Serialize)]
struct Day {
    date: String,
    count: u64,
    amount_cents: u64,
    refund_count: u64,
    refund_cents: u64,
    net_cents: i64,
}

pub(super) async fn show_takings(context: &Context, days: DayRange) -> anyhow::Result<Outcome> {
    let times = days.to_times()?.unwrap_or(0..u64::MAX);
    let takings = context.create_client(Duration::ZERO)?.get_takings(times).await?;
    let mut days = BTreeMap::new();
    for interval in &takings.intervals {
        let date = format_local_date(interval.time);
        let day = days.entry(date.clone()).or_insert(Day { date, ..Day::default() });
        day.count += interval.count;
        day.amount_cents += interval.amount_cents;
        day.refund_count += interval.refund_count;
        day.refund_cents += interval.refund_cents;
        day.net_cents = day.amount_cents.wrapping_sub(day.refund_cents).cast_signed();
    }
    let Takings { count, amount_cents, refund_count, refund_cents, net_cents, .. } = takings;
    let days: Vec<Day> = days.into_values().collect();
    let result = json!({
        "days": days, "count": count, "amount_cents": amount_cents, "refund_count": refund_count,
        "refund_cents": refund_cents, "net_cents": net_cents, "warnings": takings.warnings
    });
    context.printer.print_result(&result, || {
        let total = Day {
            date: "Total".into(),
            count,
            amount_cents,
            refund_count,
            refund_cents,
            net_cents,
        };
        let rows = days.iter().chain([&total]).map(|day| {
            [
                day.date.clone(),
                day.count.to_string(),
                format_amount(day.amount_cents),
                format_amount(day.refund_cents),
                format_amount(day.net_cents),
            ]
        });
        vec![format_table(["DAY", "PAYMENTS", "SALES", "REFUNDS", "NET"], &[1, 2, 3, 4], rows)]
    })?;
    context.printer.print_warnings(&takings.warnings);
    Ok(Outcome::Success)
}
