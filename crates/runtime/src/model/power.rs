//! Whether a phone relays or sleeps, and what its host reports of the device.

use meshpay_node as node;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// When a phone relays other nodes' messages. A kiosk always does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "lowercase")]
pub enum PowerMode {
    /// While it charges, or has at least `power.min_battery_percent`.
    Auto,
    /// Whatever its battery.
    Relay,
    /// Never. It sleeps between its own payments.
    Leaf,
}

impl From<node::PowerMode> for PowerMode {
    fn from(mode: node::PowerMode) -> Self {
        match mode {
            node::PowerMode::Auto => Self::Auto,
            node::PowerMode::Relay => Self::Relay,
            node::PowerMode::Leaf => Self::Leaf,
        }
    }
}

impl From<PowerMode> for node::PowerMode {
    fn from(mode: PowerMode) -> Self {
        match mode {
            PowerMode::Auto => Self::Auto,
            PowerMode::Relay => Self::Relay,
            PowerMode::Leaf => Self::Leaf,
        }
    }
}

/// What a node does now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[serde(rename_all = "lowercase")]
pub enum PowerState {
    /// Its radio is on, and it forwards other nodes' messages.
    Relaying,
    /// Its radio is on for its own payments.
    Awake,
    /// Its radio is off until a request needs it, or until the next check-in.
    Asleep,
}

impl From<node::PowerState> for PowerState {
    fn from(state: node::PowerState) -> Self {
        match state {
            node::PowerState::Relaying => Self::Relaying,
            node::PowerState::Awake => Self::Awake,
            node::PowerState::Asleep { .. } => Self::Asleep,
        }
    }
}

/// The switch of the power mode.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(deny_unknown_fields)]
pub struct PowerModeRequest {
    /// It is stored, and overrides `config.toml`.
    pub mode: PowerMode,
}

/// What the host knows of its device. The node keeps it until the process ends.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[serde(default, deny_unknown_fields)]
pub struct DeviceStatus {
    /// Whether the screen is on and the app can run.
    pub is_screen_on: bool,
    /// From 0 to 100; null without a battery.
    #[cfg_attr(feature = "uniffi", uniffi(default = None))]
    pub battery_percent: Option<u8>,
    #[cfg_attr(feature = "uniffi", uniffi(default = false))]
    pub is_charging: bool,
    /// Whether the system suspends the app when the screen is off.
    #[cfg_attr(feature = "uniffi", uniffi(default = false))]
    pub is_background_restricted: bool,
}

impl From<DeviceStatus> for node::DeviceStatus {
    fn from(status: DeviceStatus) -> Self {
        let DeviceStatus { is_screen_on, battery_percent, is_charging, is_background_restricted } =
            status;
        Self { is_screen_on, battery_percent, is_charging, is_background_restricted }
    }
}
