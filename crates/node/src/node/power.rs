//! Carries out the changes of the [power state](crate::power).

use std::time::Duration;

use meshpay_base::Instant;

use super::Node;
use crate::api::Request;
use crate::api::io::{Output, RadioState};
use crate::power::{
    DeviceStatus, MAX_INVOICE_AWAKE_TIME, PowerState, REQUEST_AWAKE_TIME, Workload,
};

impl Node {
    pub(super) fn set_device_status(&mut self, now: Instant, device: DeviceStatus) {
        let has_woken = self.power.set_device_status(now, device);
        self.update_power_state(now);
        // The system may have suspended the node before it fell asleep.
        if has_woken && self.power.get_state() == PowerState::Awake {
            self.transport.handle_wake(now);
        }
    }

    pub(super) fn update_power_state(&mut self, now: Instant) {
        let (old, engine) = (self.power.get_state(), &self.engine);
        self.power.update_state(now, || {
            let is_busy = engine.iter_active_payments().len() > 0
                || engine.iter_channels().any(|it| it.is_pending || !it.locks.is_empty());
            match (is_busy, self.transport.is_town_connected(now)) {
                (false, _) => Workload::Idle,
                (true, true) => Workload::AwaitsMailbox,
                (true, false) => Workload::AwaitsCarrier,
            }
        });
        let new = self.power.get_state();
        if new == old {
            return;
        }
        self.transport.set_leaf(now, new != PowerState::Relaying);
        if let PowerState::Asleep { check_in_at } = new {
            self.outputs.push(Output::Radio(RadioState::Off { check_in_at }));
        } else if let PowerState::Asleep { .. } = old {
            self.outputs.push(Output::Radio(RadioState::On));
            self.transport.handle_wake(now);
        }
    }

    /// Wakes a leaf if `request` needs other nodes or the ledger.
    pub(super) fn wake_for_request(&mut self, now: Instant, request: &Request) {
        if let Some(duration) = find_awake_time(request) {
            self.power.keep_awake(now, duration);
            self.update_power_state(now);
        }
    }
}

fn find_awake_time(request: &Request) -> Option<Duration> {
    match request {
        Request::CreateInvoice { lifetime, .. } | Request::ReplaceInvoice { lifetime, .. } => {
            Some((*lifetime).clamp(REQUEST_AWAKE_TIME, MAX_INVOICE_AWAKE_TIME))
        }
        Request::GetInfo
        | Request::GetInvoice { .. }
        | Request::ListInvoices { .. }
        | Request::FindInvoicePayment { .. }
        | Request::GetPayment { .. }
        | Request::GetLockedFunds { .. }
        | Request::GetSentHistory { .. }
        | Request::GetKnownChannelHistory { .. }
        | Request::ListActivePayments
        | Request::ListHistory { .. }
        | Request::CountOldEntries { .. }
        | Request::ListChannels
        | Request::ListReservations
        | Request::ListProposals
        | Request::GetMembership
        | Request::SetPowerMode(_) => None,
        _ => Some(REQUEST_AWAKE_TIME),
    }
}
