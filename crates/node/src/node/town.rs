//! Answers the requests and the messages about the [town](crate::town).

use std::time::Duration;

use meshpay_base::{Instant, NodeKind};
use meshpay_protocol::NodeKey;
use meshpay_protocol::town::{DirectoryEntry, Role};

use super::Node;
use crate::api::{
    ApiError, MemberStatus, QueryState, Rejection, Response, StatusRecord, TownStatus,
};
use crate::peers::PeerView;
use crate::town::StatusQuery;

impl Node {
    pub(super) fn describe_membership(&self) -> Response {
        Response::Membership(self.town.enrollment.describe_membership(&self.engine).map(Box::new))
    }

    pub(super) fn get_town_status(&mut self, now: Instant) -> Result<TownStatus, ApiError> {
        let membership = self.town.enrollment.get_membership().ok_or(ApiError::NoMembership)?;
        if membership.role != Role::Kiosk {
            return Err(ApiError::NotKiosk);
        }
        self.town.survey.start_due_round(now, &membership.directory);
        let peers = self.get_peer_view(now);
        let describe_member = |entry: &DirectoryEntry| {
            if entry.key != self.key {
                return self.town.survey.describe_member(
                    now,
                    entry,
                    peers.is_on_backbone(entry.key),
                );
            }
            let record = Some((self.build_status_record(now), Duration::ZERO));
            MemberStatus { entry: entry.clone(), state: QueryState::Answered, record }
        };
        Ok(TownStatus {
            members: membership.directory.iter().map(describe_member).collect(),
            remaining_query_count: self.town.survey.count_remaining_queries(),
        })
    }

    pub(super) fn send_status_queries(&mut self, now: Instant) {
        loop {
            let peers = PeerView::new(now, &self.transport, &self.peers.reachability);
            let query = self.town.survey.poll_query(now, |key| peers.is_on_backbone(key));
            let Some((receiver, outgoing)) = query else { return };
            self.transport.send_control_message(&self.engine, now, &outgoing, &receiver);
        }
    }

    pub(super) fn answer_status_query(
        &mut self,
        now: Instant,
        sender: NodeKey,
        query: StatusQuery,
    ) -> Result<(), Rejection> {
        let is_from_kiosk = self.town.enrollment.is_listed_kiosk(sender);
        self.town.responder.admit_query(now, self.config.kind == NodeKind::Kiosk, is_from_kiosk)?;
        let mut record = self.build_status_record(now);
        record.fill_percent.take_if(|_| !is_from_kiosk);
        let reply = self.town.responder.build_reply(record, sender, query);
        self.transport.send_control_message(&self.engine, now, &reply, &sender);
        Ok(())
    }

    fn build_status_record(&self, now: Instant) -> StatusRecord {
        let record = match self.config.kind {
            NodeKind::Kiosk => self.town.responder.build_kiosk_record(
                now,
                &self.engine,
                self.power.get_device_status(),
            ),
            NodeKind::Phone => StatusRecord::default(),
        };
        StatusRecord {
            fill_percent: self.town.enrollment.get_shared_fill_percent(&self.engine),
            ..record
        }
    }
}
