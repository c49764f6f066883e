//! The query for a member's status, and its signed reply.

use meshpay_base::{Address, Instant, Rate, TokenBucket};
use meshpay_protocol::codec::{Digest, hash};
use meshpay_protocol::town::Role;
use meshpay_protocol::{Engine, Identity, NodeKey, Signature};
use serde::{Deserialize, Serialize};

use super::Enrollment;
use crate::api::{Rejection, StatusRecord};
use crate::power::DeviceStatus;
use crate::transport::Priority;
use crate::transport::control::{ControlBody, ControlKind, Disclosure, OutgoingControlMessage};

const REPLY_RATE: Rate = Rate::per_second(1, 16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StatusQuery {
    pub nonce: u32,
}

impl ControlBody for StatusQuery {
    const KIND: ControlKind = ControlKind::StatusQuery;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StatusReply {
    pub record: StatusRecord,
    /// Of [`hash_record`], so that the reply fits only one query.
    pub signature: Signature,
}

impl ControlBody for StatusReply {
    const KIND: ControlKind = ControlKind::Status;

    fn is_well_formed(&self) -> bool {
        let StatusRecord { battery_percent, fill_percent, relay_counts, .. } = self.record;
        battery_percent.max(fill_percent) <= Some(100)
            && relay_counts.refused <= relay_counts.received
    }
}

pub(super) fn hash_record(record: &StatusRecord, requester: NodeKey, query: StatusQuery) -> Digest {
    hash("status-record", &(record, requester, query))
}

/// Addresses a query or a reply. Every payment and every search for a counter payment goes first.
pub(super) fn address_body(receiver: Address, body: &impl ControlBody) -> OutgoingControlMessage {
    OutgoingControlMessage::new(receiver, Priority::Background, Disclosure::Public, body)
}

pub(crate) struct Responder {
    identity: Identity,
    booted_at: Instant,
    kiosk_bucket: TokenBucket,
    /// Other senders cannot use up the kiosks' share.
    stranger_bucket: TokenBucket,
}

impl Responder {
    pub fn new(now: Instant, identity: Identity) -> Self {
        let (kiosk_bucket, stranger_bucket) = Default::default();
        Self { identity, booted_at: now, kiosk_bucket, stranger_bucket }
    }

    /// Applies the rate limit to a query. A phone answers only the kiosks in its directory. A kiosk
    /// answers anybody, since it lacks the directory after the loss of its disk.
    pub fn admit_query(
        &mut self,
        now: Instant,
        is_kiosk: bool,
        is_from_kiosk: bool,
    ) -> Result<(), Rejection> {
        let bucket = match is_from_kiosk {
            true => &mut self.kiosk_bucket,
            false if is_kiosk => &mut self.stranger_bucket,
            false => return Err(Rejection::UnexpectedKind),
        };
        bucket.try_consume(now, REPLY_RATE, 1).then_some(()).ok_or(Rejection::RequestRateLimit)
    }

    /// Describes a kiosk, without its fill level.
    pub fn build_kiosk_record(
        &self,
        now: Instant,
        engine: &Engine,
        device: DeviceStatus,
    ) -> StatusRecord {
        StatusRecord {
            uptime_s: (now - self.booted_at).as_secs(),
            relay_counts: engine.get_relay_counts(),
            battery_percent: device.battery_percent,
            is_charging: device.is_charging,
            fill_percent: None,
        }
    }

    pub fn build_reply(
        &self,
        record: StatusRecord,
        requester: NodeKey,
        query: StatusQuery,
    ) -> OutgoingControlMessage {
        let signature = self.identity.sign(&hash_record(&record, requester, query));
        address_body(requester.to_address(), &StatusReply { record, signature })
    }
}

impl Enrollment {
    /// Whether the directory lists `key` as a kiosk.
    pub fn is_listed_kiosk(&self, key: NodeKey) -> bool {
        let mut entries = self.get_membership().into_iter().flat_map(|it| &it.directory);
        entries.any(|entry| entry.key == key && entry.role == Role::Kiosk)
    }
}
