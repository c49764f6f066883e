//! `town status`.

use std::time::{Duration, Instant};

use meshpay_protocol::town::Role;
use meshpay_runtime::model::{MemberStatus, QueryState, TownStatus, get_variant_name};

use crate::console::print_line;
use crate::wallet::output::{escape_cell, escape_text, format_csv, format_table};
use crate::wallet::{Context, Outcome};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Seconds to wait for the answers; the node goes on asking after that
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    /// Print CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

pub async fn show_status(context: &Context, args: StatusArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let deadline = Instant::now() + Duration::from_secs(args.timeout.into());
    let mut status = client.get_town_status().await?;
    while status.remaining_query_count > 0 && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        status = client.get_town_status().await?;
    }
    if args.csv {
        print_line(format_members_as_csv(&status.members)?)?;
    } else {
        context.printer.print_result(&status, || describe_status(&status))?;
    }
    Ok(if status.members.iter().any(|member| !member.problems.is_empty()) {
        Outcome::Negative
    } else if status.remaining_query_count > 0 {
        Outcome::Undecided
    } else {
        Outcome::Success
    })
}

fn format_problems(member: &MemberStatus) -> String {
    Vec::from_iter(member.problems.iter().map(get_variant_name)).join(" ")
}

fn format_members_as_csv(members: &[MemberStatus]) -> anyhow::Result<String> {
    let format_number = |number: Option<u64>| number.map(|it| it.to_string()).unwrap_or_default();
    let rows = members.iter().map(|member| {
        [
            escape_cell(&member.name),
            get_variant_name(member.role),
            get_variant_name(member.state),
            format_problems(member),
            format_number(member.record_age_s),
            format_number(member.uptime_s),
            format_number(member.relay_count),
            format_number(member.refused_relay_count),
            format_number(member.battery_percent.map(u64::from)),
            format_number(member.fill_percent.map(u64::from)),
            member.key.to_string(),
        ]
    });
    let header = [
        "name",
        "role",
        "state",
        "problems",
        "record_age_s",
        "uptime_s",
        "relay_count",
        "refused_relay_count",
        "battery_percent",
        "fill_percent",
        "key",
    ];
    format_csv(header, rows)
}

fn describe_status(status: &TownStatus) -> Vec<String> {
    let rows = status.members.iter().map(|member| {
        let name = escape_text(&member.name);
        [name, get_variant_name(member.role), format_problems(member), member.explanation.clone()]
    });
    let format_share = |role| {
        let members = status.members.iter().filter(|member| member.role == role);
        let answer_count = members.clone().filter(|it| it.state == QueryState::Answered).count();
        format!("{answer_count} of {}", members.count())
    };
    let mut lines = vec![
        format_table(["NAME", "ROLE", "PROBLEM", "STATUS"], &[], rows),
        format!(
            "{} kiosks and {} vendors have answered.",
            format_share(Role::Kiosk),
            format_share(Role::Vendor)
        ),
    ];
    lines.extend((status.remaining_query_count > 0).then(|| {
        format!(
            "The node goes on asking {} more, slowly, to spare the radio. Repeat this command for their answers.",
            status.remaining_query_count
        )
    }));
    lines
}
