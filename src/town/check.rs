//! `town check`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::ensure;
use meshpay_protocol::Amount;
use meshpay_protocol::town::Role;
use meshpay_runtime::model::get_variant_name;

use super::findings::{Criteria, Finding, list_findings};
use crate::console::{print_diagnostic, print_line};
use crate::ledger::{OperatorArgs, exit_code};
use crate::wallet::Outcome;
use crate::wallet::output::{Printer, escape_cell, escape_text, format_csv, format_table};

#[derive(clap::Args)]
pub struct CheckArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// The days from now until the outage is expected to end. Reservations last at most 14
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=30))]
    days: u64,
    /// The hours within which each wallet must have synced with the ledger
    #[arg(long, value_name = "HOURS", default_value_t = 24, value_parser = clap::value_parser!(u32).range(1..))]
    max_sync_age: u32,
    /// Print CSV
    #[arg(long)]
    csv: bool,
    /// Print JSON
    #[arg(long, conflicts_with = "csv")]
    json: bool,
}

pub fn check_town(args: CheckArgs) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(print_findings(args));
    Ok(result.map_or_else(|error| exit_code::report_error(&error), |it| ExitCode::from(it as u8)))
}

async fn print_findings(args: CheckArgs) -> anyhow::Result<Outcome> {
    let (client, operator) = args.operator.load_client()?;
    let mut members = client.list_members(&operator).await?;
    let accounts = client.list_accounts(&operator).await?;
    let account_keys = BTreeSet::from_iter(accounts.iter().map(|account| account.key));
    members.retain(|it| {
        !it.member.is_abandoned(account_keys.contains(&it.member.key), it.last_report.is_some())
    });
    ensure!(
        !members.is_empty(),
        "the ledger has no roster; run `meshpay ledger setup` with the town's roster"
    );
    let criteria = Criteria {
        now: client.audit(&operator).await?.time,
        day_count: args.days,
        max_sync_age_hours: args.max_sync_age.into(),
    };
    let findings = list_findings(&members, criteria);
    let vendors = members.iter().filter(|it| it.member.role == Role::Vendor);
    if let count @ 1.. = vendors.filter(|it| it.member.daily_takings == Amount::ZERO).count() {
        print_diagnostic(format!(
            "warning: {count} vendors have no daily_takings in the roster, so this cannot tell whether they will run full"
        ));
    }
    if args.csv {
        let rows = findings.iter().map(|finding| {
            let [name, role, problem, explanation] = format_finding(finding, escape_cell);
            [name, role, problem, explanation, finding.key.to_string()]
        });
        print_line(format_csv(["name", "role", "problem", "explanation", "key"], rows)?)?;
    } else {
        Printer { is_json: args.json }
            .print_result(&findings, || describe_findings(&findings, members.len()))?;
    }
    Ok(if findings.is_empty() { Outcome::Success } else { Outcome::Negative })
}

/// An explanation may hold names too.
fn format_finding(finding: &Finding, escape: fn(&str) -> String) -> [String; 4] {
    let Finding { name, role, problem, explanation, .. } = finding;
    [escape(name), get_variant_name(role), get_variant_name(problem), escape(explanation)]
}

fn describe_findings(findings: &[Finding], member_count: usize) -> Vec<String> {
    let rows = findings.iter().map(|finding| format_finding(finding, escape_text));
    let table = format_table(["NAME", "ROLE", "PROBLEM", "EXPLANATION"], &[], rows);
    let mut counts = BTreeMap::<_, usize>::new();
    findings.iter().for_each(|finding| *counts.entry(finding.problem).or_default() += 1);
    let remedies = counts.into_iter().map(|(problem, count)| {
        format!("{count} {}: {}", get_variant_name(problem), problem.get_remedy())
    });
    let ready_count = member_count - BTreeSet::from_iter(findings.iter().map(|it| it.key)).len();
    let summary = format!("{ready_count} of {member_count} wallets are ready.");
    (!findings.is_empty()).then_some(table).into_iter().chain(remedies).chain([summary]).collect()
}
