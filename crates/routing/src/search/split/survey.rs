//! The probes that collect exact balances and fees along the routes of a split.

use meshpay_base::{Address, Instant};
use meshpay_protocol::ReleaseCause;

use super::{SURVEY_TIMEOUT, Split};
use crate::Radio;
use crate::context::Shared;
use crate::search::{Route, Search};
use crate::wire::{Message, Probe, RelayReport};

impl Search {
    pub(super) fn send_surveys(
        &mut self,
        split: &mut Split,
        shared: &mut Shared,
        now: Instant,
        mut routes: Vec<Route>,
    ) {
        routes.sort();
        routes.dedup();
        for route in &routes {
            let path = [&[shared.config.address], &route[..]].concat();
            let reports = Some(Vec::new());
            let probe = Probe { search: self.id.0, amount_cents: 0, path, reports };
            shared.send_message(route[0], &Message::Probe(probe));
        }
        split.surveys = (routes, now + SURVEY_TIMEOUT);
        split.round_count += 1;
        self.schedule_wake(now, [Some(now + SURVEY_TIMEOUT)]);
    }

    /// Takes the `reports` of the relays of a surveyed route, up to the hop that failed.
    pub fn handle_survey(
        &mut self,
        shared: &mut Shared,
        now: Instant,
        (route, failed_hop): (&[Address], Option<(u8, ReleaseCause)>),
        reports: &[RelayReport],
        radio: &dyn Radio,
    ) {
        let Some(split) = &mut self.split else { return };
        let mut awaited = split.surveys.0.iter().chain(&split.silent_routes);
        if !awaited.any(|other| other == route) {
            return;
        }
        split.surveys.0.retain(|other| other != route);
        split.silent_routes.retain(|other| other != route);
        for (hop, report) in route.windows(2).map(|hop| [hop[0], hop[1]]).zip(reports) {
            let cents = report.outbound_cents.saturating_add(split.sum_locked_cents(hop));
            split.reported_cents.insert(hop, cents);
            shared.fee_demands.insert_policy(now, hop[0], report.fees);
        }
        let failed_hop = failed_hop.map(|(index, cause)| (usize::from(index), cause));
        if let Some((index, cause)) = failed_hop.filter(|(index, _)| *index < route.len()) {
            self.record_failure(shared, now, route, index, cause, radio);
        }
    }
}
