//! The emulator's end of one node's session.

use std::collections::VecDeque;
use std::net::SocketAddr;

use meshpay_base::{Instant, LinkId, LinkKind};
use meshpay_emulator_client::stream::Stream;
use meshpay_emulator_client::wire::Notice;

use crate::model::LinkEventKind;

/// The frames that wait for a node that is paused or slow.
const MAX_WAITING_FRAME_BYTES: usize = 64 << 10;
/// A session with more unacknowledged notices is ended.
const MAX_WAITING_NOTICE_COUNT: usize = 1 << 17;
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
    pub fn retire_session(&mut self) {
        if let Some(session) = self.session.take() {
            self.retired_ids.truncate(RETIRED_SESSION_COUNT - 1);
            self.retired_ids.push_front(session.id);
        }
    }

    pub fn is_retired(&self, session_id: u64) -> bool {
        self.retired_ids.contains(&session_id)
    }
}

pub(super) struct Session {
    pub id: u64,
    /// The node, or its gateway.
    pub address: SocketAddr,
    pub stream: Stream<Notice>,
    /// The earliest entry of this session in the timer queue.
    pub timer: Option<Instant>,
    /// The links that the node was told are up.
    links: Vec<u32>,
}

impl Session {
    pub fn new(id: u64, address: SocketAddr) -> Self {
        Self { id, address, stream: Stream::default(), timer: None, links: Vec::new() }
    }

    /// Queues an event of the link model. Returns `false` for a frame that does not fit.
    pub fn push_event(&mut self, LinkId(link): LinkId, kind: LinkEventKind) -> bool {
        let notice = match kind {
            LinkEventKind::Up { kind, mtu_bytes } => {
                self.links.push(link);
                Notice::LinkUp { link, is_radio: kind == LinkKind::Radio, mtu_bytes }
            }
            LinkEventKind::Down => {
                self.links.retain(|other| *other != link);
                Notice::LinkDown { link }
            }
            LinkEventKind::Frame(bytes) => {
                if self.stream.get_queued_frame_bytes() + bytes.len() > MAX_WAITING_FRAME_BYTES {
                    return false;
                }
                Notice::Frame { link, bytes }
            }
            LinkEventKind::Drained => Notice::Drained { link, frame_count: 1 },
        };
        self.stream.push_item(notice);
        true
    }

    /// Tells the node that all its links are down.
    pub fn end_links(&mut self) {
        for link in self.links.drain(..) {
            self.stream.push_item(Notice::LinkDown { link });
        }
    }

    pub fn is_overflowing(&self) -> bool {
        self.stream.get_queued_count() > MAX_WAITING_NOTICE_COUNT
    }
}
