//! What the hub knows of one node's session.

use std::collections::VecDeque;
use std::net::SocketAddr;

use meshpay_base::{LinkId, LinkKind};
use meshpay_emulator_client::wire::Notice;

use crate::model::LinkEventKind;

const RETIRED_SESSION_COUNT: usize = 8;

/// What the emulator knows of one node.
#[derive(Default)]
pub(super) struct NodeSlot {
    pub session: Option<Session>,
    /// The address of the latest session, also after its end.
    pub last_address: Option<SocketAddr>,
    /// The start of the outage that the node is in.
    pub outage_start_us: Option<i64>,
    /// Ended sessions, whose delayed packets must not replace the current one.
    retired_ids: VecDeque<u64>,
}

impl NodeSlot {
    /// Returns the address of the ended session.
    pub fn retire_session(&mut self) -> Option<SocketAddr> {
        let session = self.session.take()?;
        self.retired_ids.truncate(RETIRED_SESSION_COUNT - 1);
        self.retired_ids.push_front(session.id);
        Some(session.address)
    }

    pub fn is_retired(&self, session_id: u64) -> bool {
        self.retired_ids.contains(&session_id)
    }
}

pub(super) struct Session {
    pub id: u64,
    /// The node, or its gateway.
    pub address: SocketAddr,
    /// The links that the node was told are up.
    links: Vec<u32>,
}

impl Session {
    pub fn new(id: u64, address: SocketAddr) -> Self {
        Self { id, address, links: Vec::new() }
    }

    /// Returns the notice of an event of the link model.
    pub fn record_event(&mut self, LinkId(link): LinkId, kind: LinkEventKind) -> Notice {
        match kind {
            LinkEventKind::Up { kind, mtu_bytes } => {
                self.links.push(link);
                Notice::LinkUp { link, is_radio: kind == LinkKind::Radio, mtu_bytes }
            }
            LinkEventKind::Down => {
                self.links.retain(|other| *other != link);
                Notice::LinkDown { link }
            }
            LinkEventKind::Frame(bytes) => Notice::Frame { link, bytes },
            LinkEventKind::Drained => Notice::Drained { link, frame_count: 1 },
        }
    }

    /// Returns the notices that all links of the node are down.
    pub fn end_links(&mut self) -> impl Iterator<Item = Notice> {
        self.links.drain(..).map(|link| Notice::LinkDown { link })
    }
}
