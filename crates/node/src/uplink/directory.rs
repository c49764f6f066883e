//! The gateways that a node knows, and which of them it uses.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::Signed;

use super::wire::GatewayOffer;
use crate::api::Rejection;
use crate::transport::Locator;

pub(super) const MAX_GATEWAY_COUNT: usize = 4;
/// How long a gateway counts as connected after it last said so. It exceeds two intervals between announcements.
const ONLINE_LIFETIME: Duration = Duration::from_secs(300);
/// How long a gateway is expected to have another window.
pub(super) const GATEWAY_LIFETIME: Duration = Duration::from_secs(3 * 24 * 3600);
/// One in so many unanswered requests goes to the gateway that has waited longest, whatever the others claim.
const ROUND_ROBIN_PERIOD: usize = 3;

/// What an accepted [`GatewayOffer`] has told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct DirectoryUpdate {
    /// Whether the gateway is in a window that this node did not know.
    pub is_new_window: bool,
    pub is_certified: bool,
}

#[derive(Debug)]
pub(super) struct KnownGateway {
    /// As it arrived at `received_at`.
    offer: GatewayOffer,
    received_at: Instant,
    is_certified: bool,
    online_until: Instant,
    /// When this node last sent a request, unless a valid answer has arrived since.
    unanswered_at: Option<Instant>,
    /// When this node last sent it a request, or else learned of it.
    waiting_since: Instant,
    /// Whether it has ever delivered a valid answer.
    has_answered: bool,
    /// Whether it expects no window. The entry then only keeps older offers out.
    is_retired: bool,
}

impl KnownGateway {
    pub fn get_key(&self) -> NodeKey {
        self.offer.announcement.signer
    }

    pub fn get_locator(&self) -> Option<Locator> {
        self.offer.announcement.body.locator
    }

    pub fn is_online(&self, now: Instant) -> bool {
        now < self.online_until
    }

    pub fn to_offer(&self, now: Instant) -> GatewayOffer {
        GatewayOffer {
            announcement: self.offer.announcement.clone(),
            age_s: self.get_age(now).as_secs() as u32,
            hop_count: self.offer.hop_count.saturating_add(1),
            is_offline: !self.is_online(now),
        }
    }

    fn get_age(&self, now: Instant) -> Duration {
        Duration::from_secs(self.offer.age_s.into()) + (now - self.received_at)
    }
}

#[derive(Debug, Default)]
pub(super) struct Directory {
    gateways: Vec<KnownGateway>,
    /// The requests to all gateways since the last valid answer.
    unanswered_count: usize,
}

impl Directory {
    /// Whether `offer` is not newer than the known one of its gateway.
    pub fn is_outdated(&self, offer: &GatewayOffer) -> bool {
        let Signed { body, signer, .. } = &offer.announcement;
        let mut known = self.gateways.iter().map(|it| &it.offer.announcement);
        known.any(|it| it.signer == *signer && body.sequence <= it.body.sequence)
    }

    /// Keeps `offer`, which is not [outdated](Self::is_outdated), if its gateway is among the best.
    pub fn insert_offer(
        &mut self,
        now: Instant,
        ledger_key: NodeKey,
        mut offer: GatewayOffer,
    ) -> Result<Option<DirectoryUpdate>, Rejection> {
        let (key, body) = (offer.announcement.signer, &offer.announcement.body);
        let known = self.find_gateway(key);
        if !offer.announcement.verify() {
            return Err(Rejection::Malformed);
        }
        if let Some(known) = &known {
            // Only the sender claims `age_s`, and a later announcement is not older than the known one.
            offer.age_s = offer.age_s.min(known.to_offer(now).age_s);
        }
        let age = Duration::from_secs(offer.age_s.into());
        let online_time = if offer.is_offline { Duration::ZERO } else { ONLINE_LIFETIME };
        let online_until = now + online_time.saturating_sub(age);
        let update = DirectoryUpdate {
            is_new_window: now < online_until
                && known.as_ref().is_none_or(|it| it.offer.announcement.body.window != body.window),
            is_certified: body.credential.is_some_and(|it| it.is_valid(ledger_key, key)),
        };
        let (unanswered_at, waiting_since, has_answered) = known
            .map_or((None, now, false), |it| (it.unanswered_at, it.waiting_since, it.has_answered));
        self.gateways.retain(|it| it.get_key() != key);
        self.gateways.push(KnownGateway {
            offer,
            received_at: now,
            is_certified: update.is_certified,
            online_until,
            unanswered_at,
            waiting_since,
            has_answered,
            is_retired: false,
        });
        self.remove_expired(now);
        // Any enrolled device can announce itself, but only a real gateway can have answered.
        self.gateways.sort_by_key(|it| {
            let is_proven = it.has_answered && it.is_online(now);
            let hop_count = it.offer.hop_count;
            (
                it.is_retired,
                !is_proven,
                !it.is_certified,
                !it.is_online(now),
                it.unanswered_at.is_some(),
                hop_count,
            )
        });
        self.gateways.truncate(MAX_GATEWAY_COUNT);
        Ok(self.find_gateway(key).map(|_| update))
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.gateways.retain(|it| it.get_age(now) < GATEWAY_LIFETIME);
    }

    pub fn iter_gateways(&self) -> impl Iterator<Item = &KnownGateway> {
        self.gateways.iter().filter(|it| !it.is_retired)
    }

    pub fn has_certified_gateway(&self) -> bool {
        self.gateways.iter().any(|it| it.is_certified)
    }

    pub fn has_online_gateway(&self, now: Instant) -> bool {
        self.gateways.iter().any(|it| it.is_online(now))
    }

    /// Returns the gateway for the next request. One that has left a request unanswered goes last. Anybody can claim a
    /// connection under a new key, so the selection is round-robin once in [`ROUND_ROBIN_PERIOD`] unanswered requests.
    pub fn select_gateway(&self, now: Instant) -> Option<&KnownGateway> {
        if (self.unanswered_count + 1).is_multiple_of(ROUND_ROBIN_PERIOD) {
            return self.iter_gateways().min_by_key(|it| it.waiting_since);
        }
        self.iter_gateways().min_by_key(|it| {
            (it.unanswered_at.is_some(), !it.is_online(now), it.unanswered_at, !it.has_answered)
        })
    }

    pub fn record_request(&mut self, now: Instant, key: NodeKey) {
        self.unanswered_count += 1;
        if let Some(gateway) = self.find_gateway(key) {
            (gateway.unanswered_at, gateway.waiting_since) = (Some(now), now);
        }
    }

    /// Notes that the gateway with `key` has said that it has no connection.
    pub fn record_offline(&mut self, now: Instant, key: NodeKey, expects_window: bool) {
        if let Some(gateway) = self.find_gateway(key) {
            gateway.online_until = now;
            gateway.is_retired = !expects_window;
        }
    }

    /// Notes a valid answer from the gateway with `key`.
    pub fn record_answer(&mut self, now: Instant, key: NodeKey, is_online: bool) {
        self.unanswered_count = 0;
        if let Some(gateway) = self.find_gateway(key) {
            gateway.online_until = if is_online { now + ONLINE_LIFETIME } else { now };
            gateway.unanswered_at = None;
            gateway.has_answered = true;
            gateway.is_retired = false;
        }
    }

    fn find_gateway(&mut self, key: NodeKey) -> Option<&mut KnownGateway> {
        self.gateways.iter_mut().find(|it| it.get_key() == key)
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::NodeKind;
    use meshpay_protocol::{Credential, Identity};

    use super::super::wire::Announcement;
    use super::*;

    const LEDGER: u8 = 0;
    const HONEST: u8 = 1;

    fn create_identity(index: u8) -> Identity {
        Identity::from_seed(&[index; 32])
    }

    /// Inserts an offer of the gateway with `index`. Only [`HONEST`] is certified, and only it is offline.
    fn insert_offer(directory: &mut Directory, now: Instant, index: u8, sequence: u64, age_s: u32) {
        let (ledger, gateway) = (create_identity(LEDGER), create_identity(index));
        let is_honest = index == HONEST;
        let credential =
            is_honest.then(|| Credential::issue(&ledger, gateway.key(), NodeKind::Kiosk));
        let announcement = Announcement { sequence, window: 0, credential, locator: None };
        let announcement = Signed::sign(&gateway, announcement);
        let offer = GatewayOffer { announcement, age_s, hop_count: 0, is_offline: is_honest };
        directory.insert_offer(now, ledger.key(), offer).unwrap();
    }

    #[test]
    fn gateways_that_never_answer_do_not_get_every_request() {
        for has_fresh_keys in [false, true] {
            let (mut directory, honest_key) = (Directory::default(), create_identity(HONEST).key());
            insert_offer(&mut directory, Instant(0), HONEST, 0, 0);
            let receivers = Vec::from_iter((0..100).map(|index| {
                let now = Instant(0) + Duration::from_secs(index.into());
                let key_index = if has_fresh_keys { 2 + index } else { 2 };
                insert_offer(&mut directory, now, key_index, index.into(), 0);
                let key = directory.select_gateway(now).unwrap().get_key();
                directory.record_request(now, key);
                key
            }));
            let mut windows = receivers.windows(ROUND_ROBIN_PERIOD * MAX_GATEWAY_COUNT);
            assert!(
                windows.all(|it| it.contains(&honest_key)),
                "has_fresh_keys = {has_fresh_keys}"
            );
        }
    }

    #[test]
    fn false_age_of_a_relayed_announcement_removes_no_gateway() {
        let mut directory = Directory::default();
        insert_offer(&mut directory, Instant(0), HONEST, 0, 0);
        insert_offer(&mut directory, Instant(0), HONEST, 1, u32::MAX);
        assert_eq!(directory.iter_gateways().count(), 1);
    }
}
