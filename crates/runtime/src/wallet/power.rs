//! The power mode, and the host's reports of its device.

use meshpay_node::api::Request;

use super::{Answer, Wallet};
use crate::model::{DeviceStatus, ErrorBody, ErrorCode, Info, PowerModeRequest};

impl Wallet {
    /// Sets when this phone relays.
    pub async fn set_power_mode(&self, request: PowerModeRequest) -> Answer<Info> {
        self.request_info(Request::SetPowerMode(request.mode.into())).await
    }

    /// Tells the node of the screen, the battery and the charger. Call it at the start and after each change.
    pub async fn report_device_status(&self, status: DeviceStatus) -> Answer<Info> {
        if let Some(percent) = status.battery_percent.filter(|percent| *percent > 100) {
            let message = format!("battery_percent is {percent}; expected 0 to 100");
            return Err(ErrorBody::new(ErrorCode::InvalidRequest, message));
        }
        self.handle.set_device_status(status.into());
        self.get_info().await
    }
}
