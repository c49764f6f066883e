//! The readable summary of a report.

use std::fmt::{self, Display, Formatter};

use crate::{Day, Distribution, GroupFigures, Report};

/// Stands for a figure that is undefined or infinite.
const MISSING: &str = "-";

pub(crate) fn format_percent(share: impl Into<Option<f64>>) -> String {
    share.into().map_or(MISSING.to_owned(), |share| format!("{:.2}%", share * 100.0))
}

pub(crate) fn format_number(value: impl Into<Option<f64>>, decimal_count: usize) -> String {
    value.into().map_or(MISSING.to_owned(), |value| format!("{value:.decimal_count$}"))
}

fn format_times(times: &Distribution) -> String {
    let format = |seconds| format_number(seconds, if seconds < Some(100.0) { 2 } else { 0 });
    [times.p50, times.p99, times.max].map(format).join(" / ")
}

/// A line of the payment table: its title, and how to format a column.
pub(crate) type TableRow = (&'static str, fn(&GroupFigures) -> String);

/// The payment table of the summary and of the HTML report.
pub(crate) const TABLE_ROWS: [TableRow; 18] = [
    ("Offered", |group| group.offered_count.to_string()),
    ("On time", |group| format_percent(group.shares.on_time)),
    ("  on a virtual channel", |group| format_percent(group.virtual_channels.on_time)),
    ("On time, of the affordable", |group| format_percent(group.on_time_of_affordable)),
    ("Bound", |group| format_percent(group.bound.on_time)),
    ("Liquidity replay", |group| format_percent(group.liquidity_replay)),
    ("Ceiling", |group| format_percent(group.ceiling.on_time)),
    ("On time, of the ceiling", |group| format_percent(group.on_time_of_ceiling)),
    ("Within 15 s (bound)", |group| {
        format_share_and_limit(group.shares.within_15_s, group.bound.within_15_s)
    }),
    ("Within 60 s (bound)", |group| {
        format_share_and_limit(group.shares.within_60_s, group.bound.within_60_s)
    }),
    ("Ceiling by the deadline", |group| format_percent(group.ceiling.by_deadline)),
    ("Committed, of that ceiling", |group| format_percent(group.committed_of_ceiling)),
    ("Saved, of that ceiling", |group| format_percent(group.by_deadline_of_ceiling)),
    ("Committed by the deadline", |group| format_percent(group.committed_by_deadline)),
    ("Answered within 15 s", |group| format_percent(group.decided_within_15_s)),
    ("Answer, s: p50 / p99 / max", |group| format_times(&group.decision_time_s)),
    ("Receipt, s: p50 / p99 / max", |group| format_times(&group.receipt_time_s)),
    ("Roofline p50, s (ratio)", |group| {
        let roofline = &group.roofline;
        format!(
            "{} ({})",
            format_number(roofline.receipt_time_s.p50, 2),
            format_number(roofline.median_ratio, 2)
        )
    }),
];

fn format_share_and_limit(share: f64, limit: f64) -> String {
    format!("{} ({})", format_percent(share), format_percent(limit))
}

fn format_on_time(group: &GroupFigures) -> String {
    format_share_and_limit(group.shares.on_time, group.bound.on_time)
}

/// A column of the table of days: its title, and how to format a cell.
type DayColumn = (&'static str, fn(&Day) -> String);
pub(crate) type DayRow = [String; DAY_COLUMNS.len()];

pub(crate) const DAY_COLUMNS: [DayColumn; 8] = [
    ("Day", |day| (day.period.start_s as u64 / 86_400 + 1).to_string()),
    ("Offered", |day| day.payments.all.offered_count.to_string()),
    ("Counter on time (bound)", |day| format_on_time(&day.payments.counter)),
    ("Of the affordable", |day| format_percent(day.payments.counter.on_time_of_affordable)),
    ("Virtual", |day| format_percent(day.payments.counter.virtual_channels.on_time)),
    ("Remote on time (bound)", |day| format_on_time(&day.payments.remote)),
    ("Committed", |day| format_percent(day.payments.all.committed_by_deadline)),
    ("Saved by the deadline (ceiling)", |day| {
        let all = &day.payments.all;
        format_share_and_limit(all.shares.by_deadline, all.ceiling.by_deadline)
    }),
];

/// Joins `name count` pairs, largest count first.
fn format_counts<'a, K: Display + 'a>(
    counts: impl IntoIterator<Item = (&'a K, &'a usize)>,
) -> String {
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
    let items: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    items.join(", ")
}

impl Report {
    /// Returns the payment groups with their titles.
    pub(crate) fn list_groups(&self) -> [(&'static str, &GroupFigures); 3] {
        [
            ("Counter", &self.payments.counter),
            ("Remote", &self.payments.remote),
            ("All", &self.payments.all),
        ]
    }

    /// Returns the table of the days with payments, if there are several.
    pub(crate) fn list_day_rows(&self) -> Option<Vec<DayRow>> {
        let days = self.series.days.iter().filter(|day| day.payments.all.offered_count > 0);
        let rows: Vec<_> = days.map(|day| DAY_COLUMNS.map(|(_, format)| format(day))).collect();
        (rows.len() > 1).then_some(rows)
    }

    /// Returns the figures that are not per payment method, one titled line each.
    pub(crate) fn list_lines(&self) -> Vec<(&'static str, String)> {
        let lines = [
            ("Load", Some(self.describe_load())),
            ("Virtual channels", self.describe_virtual_channels()),
            ("Lock bound", self.describe_lock_bound()),
            ("Overhead", Some(self.describe_overhead())),
            ("Bytes", Some(self.describe_bytes())),
            ("Energy (estimate)", self.describe_energy()),
            ("Priority", self.describe_priority()),
            ("Routing state", self.describe_routing_state()),
            ("Burst", self.describe_burst()),
            ("Outage", self.describe_outage()),
            ("Attack", self.describe_attack()),
        ];
        lines.into_iter().filter_map(|(title, line)| Some((title, line?))).collect()
    }

    fn describe_load(&self) -> String {
        let ended = self.load.locks_ended_within_30_minutes.map(|share| {
            format!(
                "; {} of the locks ended within 30 minutes after their deadline",
                format_percent(share)
            )
        });
        format!(
            "at most {:.0} payments in flight and {} of the channel capacity locked{}",
            self.load.peak_in_flight_count,
            format_percent(self.load.peak_locked_share),
            ended.unwrap_or_default()
        )
    }

    fn describe_virtual_channels(&self) -> Option<String> {
        let figures = &self.payments.all.virtual_channels;
        let time = figures.counter_receipt_time_s.p50.map(|seconds| {
            format!(
                "; the counter payments among those alone took a median of {seconds:.3} s (roofline {:.3} s)",
                figures.roofline_s
            )
        });
        (self.load.virtual_channel_count > 0).then(|| {
            format!(
                "{} started, holding at most {} of the channel capacity; they paid {} of the payments{}",
                self.load.virtual_channel_count,
                format_percent(self.load.peak_funding_share),
                format_percent(figures.by_deadline),
                time.unwrap_or_default()
            )
        })
    }

    fn describe_lock_bound(&self) -> Option<String> {
        let bound = &self.lock_bound;
        let [path_order, direct, mesh] =
            [bound.path_order?, bound.any_order_direct?, bound.any_order_mesh?]
                .map(|share| 100.0 * share);
        Some(format!(
            "{path_order:.3}% in path order; in any order {direct:.3}% over direct links and {mesh:.3}% \
             over the mesh"
        ))
    }

    fn describe_overhead(&self) -> String {
        format!(
            "at most 5% of the link in {} of the 10 s windows (p99 {})",
            format_percent(self.traffic.windows_within_5_percent),
            format_percent(self.traffic.window_overhead_share.p99)
        )
    }

    fn describe_bytes(&self) -> String {
        format!(
            "{} an hour from the median phone, {} per channel hop, {} on the radio per saved \
             payment ({} without overhead)",
            format_number(self.traffic.phone_bytes_per_hour.p50, 0),
            format_number(self.traffic.payment_bytes_per_channel_hop, 0),
            format_number(self.traffic.total_bytes_per_saved_payment, 0),
            format_number(self.traffic.radio_bytes_per_saved_payment, 0)
        )
    }

    fn describe_energy(&self) -> Option<String> {
        let energy = self.energy.as_ref()?;
        Some(format!(
            "{} of a battery a day in the median phone, {} in the worst and {} in the median kiosk; \
             a suspended phone uses {}",
            format_percent(energy.phone_share_per_day.p50),
            format_percent(energy.phone_share_per_day.max),
            format_percent(energy.kiosk_share_per_day.p50),
            format_percent(Some(energy.suspended_share_per_day))
        ))
    }

    fn describe_priority(&self) -> Option<String> {
        Some(format!(
            "a lock-ending message waited for at most {} discovery or upkeep frames on a link",
            self.state.max_resolve_wait_frame_count?
        ))
    }

    fn describe_routing_state(&self) -> Option<String> {
        Some(format!(
            "{} bytes in the median phone, {} in the median kiosk; at most {} known channels \
             (limit {})",
            format_number(self.state.phone_routing_state_bytes.p50, 0),
            format_number(self.state.kiosk_routing_state_bytes.p50, 0),
            self.state.max_known_channel_count?,
            self.state.known_channel_limit
        ))
    }

    fn describe_burst(&self) -> Option<String> {
        let burst = self.burst.as_ref()?;
        let [before, during, after] =
            [burst.counter_before, burst.counter_during, burst.counter_after]
                .map(|period| format_percent(period.on_time));
        Some(format!(
            "{} of the ceiling of {} payments saved within 2 minutes; counter payments on time: \
             {before} before, {during} during, {after} after",
            format_percent(burst.within_120_s_of_ceiling),
            burst.payments.offered_count
        ))
    }

    fn describe_attack(&self) -> Option<String> {
        let attack = self.attack.as_ref()?;
        let [counter, remote, own, dependent] =
            [attack.other_counter, attack.other_remote, attack.own, attack.dependent]
                .map(|it| format!("{} of {}", format_percent(it.on_time), it.offered_count));
        Some(format!(
            "{} dishonest nodes; on time: {counter} other counter payments, {remote} other remote ones, \
             {own} of those nodes, {dependent} with no path without them",
            attack.dishonest_nodes.len()
        ))
    }

    fn describe_outage(&self) -> Option<String> {
        let outage = self.outage.as_ref()?;
        let [before, during, after] = [outage.before, outage.during, outage.after]
            .map(|period| format_percent(period.counter.on_time));
        Some(format!(
            "{} kiosks; counter payments on time: {before} before, {during} during, {after} from \
             a minute after their restart",
            outage.kiosk_count
        ))
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { runner, seed, node_count, channel_count, duration_s, .. } = self;
        writeln!(
            formatter,
            "{} ({runner}, seed {seed}): {node_count} nodes, {channel_count} channels, {duration_s} s\n",
            self.scenario.escape_debug()
        )?;
        let groups = self.list_groups();
        let titles = ("", groups.map(|(title, _)| title.to_owned()));
        let rows =
            TABLE_ROWS.map(|(title, format)| (title, groups.map(|(_, group)| format(group))));
        for (title, [counter, remote, all]) in [titles].into_iter().chain(rows) {
            writeln!(formatter, "{title:<27}  {counter:>22}  {remote:>22}  {all:>22}")?;
        }
        if let Some(rows) = self.list_day_rows() {
            for row in [DAY_COLUMNS.map(|(title, _)| title.to_owned())].into_iter().chain(rows) {
                for ((title, _), cell) in DAY_COLUMNS.iter().zip(row) {
                    let separator = if *title == DAY_COLUMNS[0].0 { "\n" } else { "  " };
                    write!(formatter, "{separator}{cell:>width$}", width = title.len())?;
                }
            }
            writeln!(formatter)?;
        }
        for (title, group) in
            groups.iter().take(2).filter(|(_, group)| !group.not_on_time_by_cause.is_empty())
        {
            writeln!(formatter, "\n{title} payments that were not on time, by cause (and stage):")?;
            for (cause, count) in &group.not_on_time_by_cause {
                let stages = group.not_on_time_by_stage.get(cause).map(format_counts);
                let stages = stages.map(|stages| format!(" ({stages})")).unwrap_or_default();
                writeln!(formatter, "{count:>8} {cause}{stages}")?;
            }
            if !group.failures_by_reason.is_empty() {
                writeln!(
                    formatter,
                    "  Failed, by reason: {}",
                    format_counts(&group.failures_by_reason)
                )?;
            }
        }
        for (title, line) in self.list_lines() {
            write!(formatter, "\n{title}: {line}")?;
        }
        if self.verdict.promises.is_empty() {
            Ok(())
        } else {
            write!(formatter, "\n\n{}", self.verdict)
        }
    }
}
