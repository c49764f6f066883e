//! `power`.

use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_runtime::model::{DeviceStatus, PowerMode, PowerState, get_variant_name};
use serde_json::json;

use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct PowerArgs {
    /// The new mode, which survives restarts
    mode: Option<Mode>,
    /// Report the battery's charge, which `town status` shows of a kiosk. The node keeps it until it stops
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    battery: Option<u8>,
    /// Report that the battery is charging
    #[arg(long, requires = "battery")]
    charging: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mode {
    /// Relay until the battery is low
    Auto,
    /// Relay at any charge
    Relay,
    /// Never relay, and sleep between payments
    Leaf,
}

pub(super) async fn manage_power(context: &Context, args: PowerArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    if let (battery_percent @ Some(_), is_charging) = (args.battery, args.charging) {
        let status = DeviceStatus { battery_percent, is_charging, ..DeviceStatus::default() };
        client.report_device_status(&status).await?;
    }
    let info = match args.mode {
        Some(Mode::Auto) => client.set_power_mode(PowerMode::Auto).await?,
        Some(Mode::Relay) => client.set_power_mode(PowerMode::Relay).await?,
        Some(Mode::Leaf) => client.set_power_mode(PowerMode::Leaf).await?,
        None => client.get_info().await?,
    };
    let explanation = match info.power_state {
        _ if info.kind == NodeKind::Kiosk => "A kiosk relays in every mode.",
        PowerState::Relaying => "The node relays other nodes' messages.",
        PowerState::Awake => "The node relays nothing, and sleeps when it is not in use.",
        PowerState::Asleep => "The node is asleep. A payment or an invoice wakes it.",
    };
    let result = json!({ "mode": info.power_mode, "state": info.power_state });
    context.printer.print_outcome(&result, || {
        vec![format!("The power mode is {}. {explanation}", get_variant_name(info.power_mode))]
    });
    Ok(Outcome::Success)
}
