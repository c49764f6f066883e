//! `town plan`: turns a town's members and their past purchases into a roster, with a forecast.

mod input;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use meshpay_base::NodeKind;
use meshpay_planner::{
    EXTRA_MONEY_PERCENT, Forecast, KIOSK_RANGE_M, PaidShares, Plan, forecast_purchases,
    plan_channels,
};
use meshpay_protocol::Amount;
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_runtime::model::format_amount;

use self::input::Input;
use crate::amount::parse_amount;
use crate::console::{print_diagnostic, print_line};
use crate::planning::{Assumptions, describe_plan};
use crate::wallet::output::{escape_text, format_table};

const DEFAULT_OUTAGE_DAY_COUNT: f64 = 10.0;
const PRIVATE_CHANNEL_NOTE: &str = "Private channels pay with no kiosk in reach. Until they close, a vendor \
    cannot spend what it takes on them, and its unpaid invoices stay `checking` after a restart. If the kiosks reach \
    every counter, pass --no-private-channels.";
const ROSTER_COLUMNS: [&str; 10] = [
    "name",
    "kind",
    "address",
    "funds",
    "peer",
    "deposit",
    "peer_deposit",
    "private",
    "daily_takings",
    "max_takings",
];

#[derive(clap::Args)]
pub struct PlanArgs {
    /// A CSV file with name, kind (resident, vendor or kiosk) and money, and optionally address,
    /// daily_takings, nearest_kiosk, x_m and y_m
    members: PathBuf,
    /// A CSV file of past purchases, with payer, payee and amount
    #[arg(long, value_name = "FILE")]
    purchases: Option<PathBuf>,
    /// The sum of all members' money by your own budget, as in 100.00. A members' file with a title or a
    /// further column needs it
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    total: Option<u64>,
    /// The roster to write, for `meshpay ledger setup`
    #[arg(long = "out", value_name = "FILE")]
    roster_path: PathBuf,
    #[command(flatten)]
    assumptions: Assumptions,
}

pub fn plan_town(args: PlanArgs) -> anyhow::Result<ExitCode> {
    let input = Input::read(&args.members, args.purchases.as_deref(), args.total.map(Amount))?;
    for path in [&args.members].into_iter().chain(&args.purchases) {
        ensure!(
            args.roster_path.canonicalize().ok() != Some(path.canonicalize()?),
            "--out is the input {}; choose another file",
            path.display()
        );
    }
    let options = args.assumptions.to_options(DEFAULT_OUTAGE_DAY_COUNT);
    let plan = plan_channels(&input.town, &options)?;
    check_channel_counts(&input, &plan)?;
    let forecast = forecast_purchases(&input.town, &options)?;
    write_roster(&input, &plan, &args.roster_path)
        .with_context(|| format!("cannot write {}", args.roster_path.display()))?;
    let sections = [
        format!("{}\n{}", describe_input(&input), describe_plan(&plan)),
        describe_forecast(&input, &forecast, options.outage_day_count),
        format!(
            "Wrote {}, whose deposits total {}. Open its channels with `meshpay ledger setup`, and take \
             --total from your budget: a row of subtotals would count as a member here.",
            args.roster_path.display(),
            format_amount(input.town.members.iter().map(|member| member.money_cents).sum::<u64>())
        ),
    ];
    print_line(sections.join("\n\n"))?;
    if let Some(promotions) = describe_promotions(&input, &plan) {
        print_diagnostic(format!("warning: {promotions}"));
    }
    if plan.channels.iter().any(|channel| channel.is_private) {
        print_line(PRIVATE_CHANNEL_NOTE)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails if the ledger would refuse `plan` for the number of one member's channels.
fn check_channel_counts(input: &Input, plan: &Plan) -> anyhow::Result<()> {
    let mut counts = vec![0; input.labels.len()];
    plan.channels.iter().flat_map(|channel| channel.ends).for_each(|end| counts[end] += 1);
    for ((member, label), count) in input.town.members.iter().zip(&input.labels).zip(counts) {
        let remedy = match member.kind {
            NodeKind::Kiosk => "the town needs more kiosks",
            NodeKind::Phone => "pass --no-private-channels",
        };
        ensure!(
            count <= MAX_CHANNEL_COUNT,
            "{:?} would have {count} channels, and a wallet can have {MAX_CHANNEL_COUNT}; {remedy}",
            label.name
        );
    }
    Ok(())
}

/// Names the residents that the roster lists as vendors.
fn describe_promotions(input: &Input, plan: &Plan) -> Option<String> {
    let promoted = plan.daily_takings_cents.keys().filter(|&&index| {
        let member = &input.town.members[index];
        member.kind == NodeKind::Phone && !member.is_vendor
    });
    let names = Vec::from_iter(promoted.map(|&index| &input.labels[index].name));
    (!names.is_empty()).then(|| {
        format!(
            "the roster lists these residents as vendors because of their sales, so every kiosk learns \
             their names: {names:?}"
        )
    })
}

/// Writes a row for each member, and then one for each channel. An earlier file stays whole on an error.
fn write_roster(input: &Input, plan: &Plan, path: &Path) -> anyhow::Result<()> {
    let directory = path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
    let file = tempfile::NamedTempFile::new_in(directory)?;
    // Without quotation marks, a name that starts with # would pass for a comment.
    let mut writer =
        csv::WriterBuilder::new().quote_style(csv::QuoteStyle::NonNumeric).from_writer(&file);
    writer.write_record(ROSTER_COLUMNS)?;
    for (index, (member, label)) in input.town.members.iter().zip(&input.labels).enumerate() {
        let takings_cents = plan.daily_takings_cents.get(&index);
        let kind = match member.kind {
            NodeKind::Kiosk => "kiosk",
            NodeKind::Phone if member.is_vendor || takings_cents.is_some() => "vendor",
            NodeKind::Phone => "phone",
        };
        let [daily, max] = [takings_cents, plan.max_takings_cents.get(&index)]
            .map(|cents| cents.copied().map(format_amount).unwrap_or_default());
        writer.write_record([
            &label.name,
            kind,
            &label.address,
            "",
            "",
            "",
            "",
            "",
            &daily,
            &max,
        ])?;
    }
    for channel in &plan.channels {
        let [name, peer] = channel.ends.map(|end| input.labels[end].name.as_str());
        let [deposit, peer_deposit] = channel.deposits_cents.map(format_amount);
        let private = if channel.is_private { "yes" } else { "" };
        writer.write_record([name, "", "", "", peer, &deposit, &peer_deposit, private, "", ""])?;
    }
    writer.into_inner().map_err(csv::IntoInnerError::into_error)?.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}

fn describe_input(Input { town, labels, .. }: &Input) -> String {
    let kiosk_count = town.members.iter().filter(|member| member.kind == NodeKind::Kiosk).count();
    let total_cents: u64 = town.members.iter().map(|member| member.money_cents).sum();
    let purchase_cents: u64 = town.purchases.iter().map(|purchase| purchase.amount_cents).sum();
    format!(
        "Read {} phones with {}, {kiosk_count} kiosks with {}, {} addresses, {} positions, and {} purchases for {}.",
        town.members.len() - kiosk_count,
        format_amount(total_cents - town.sum_kiosk_money_cents()),
        format_amount(town.sum_kiosk_money_cents()),
        labels.iter().filter(|label| !label.address.is_empty()).count(),
        town.members.iter().filter(|member| member.position.is_some()).count(),
        town.purchases.len(),
        format_amount(purchase_cents),
    )
}

fn describe_forecast(input: &Input, forecast: &Forecast, day_count: f64) -> String {
    let describe_addition = |owners: &str, is_kiosk: bool| {
        let members = input.town.members.iter();
        let members = members.filter(|member| (member.kind == NodeKind::Kiosk) == is_kiosk);
        let cents: u64 = members.map(|member| member.money_cents * EXTRA_MONEY_PERCENT / 100).sum();
        format!("with {} more for the {owners} (+{EXTRA_MONEY_PERCENT}%)", format_amount(cents))
    };
    let mut rows = vec![
        ("as planned".to_owned(), forecast.planned),
        (describe_addition("kiosks", true), forecast.with_more_kiosk_money),
        (describe_addition("phones", false), forecast.with_more_phone_money),
    ];
    rows.extend(forecast.with_another_kiosk.map(|(vendor, shares)| {
        (format!("with one more kiosk, beside {}", escape_text(&input.labels[vendor].name)), shares)
    }));
    rows.push(("while no kiosk is in reach".to_owned(), forecast.without_kiosks));
    let rows = rows.into_iter().map(|(label, PaidShares { first_day, last_day, whole_outage })| {
        let [first, last, whole] =
            [first_day, last_day, whole_outage].map(|share| format!("{:.0}%", 100.0 * share));
        [label, first, last, whole]
    });
    let last_day = format!("DAY {}", day_count.ceil());
    let mut lines = vec![
        format_table(["PURCHASES THAT THE CHANNELS CAN PAY", "DAY 1", &last_day, "ALL"], &[1, 2, 3], rows),
        "The forecast assumes that vendors pay half of their takings back to their customers, as wages."
            .to_owned(),
        "It counts only money, and omits flat batteries, gaps between the kiosks, and reservations."
            .to_owned(),
    ];
    if forecast.with_another_kiosk.is_none() {
        lines.push(format!(
            "One more kiosk would add nothing to it: no vendor is known to be over {KIOSK_RANGE_M} m from every kiosk."
        ));
    }
    lines.join("\n")
}
