//! Messages that arrive again, or for the first time, long after they were sent.
//!
//! The link layer undoes the duplication and reordering of frames. To get past it, the frames that
//! a node sent on a link are recorded, including those that were lost. Later a random node gets a
//! prefix of them on a new link, as from a carrier, and forwards what is not for itself.

use std::collections::BTreeMap;

use meshpay_base::{LinkId, LinkKind};
use meshpay_mesh::clear_acknowledgement;
use meshpay_node::Input;
use meshpay_scenario::NodeId;
use rand::RngExt;

use super::machine::Command;
use super::{Town, draw_log_uniform};

/// The link model never uses this id.
const REPLAY_LINK: LinkId = LinkId(u32::MAX);

/// A recording ends after this many frames.
const MAX_FRAME_COUNT: usize = 400;

/// The shortest time from the end of a link to a replay.
const MIN_DELAY_US: u64 = 10_000;

/// What one node sent on one radio link, from the link's start.
#[derive(Clone)]
pub(super) struct Recording {
    mtu_bytes: usize,
    frames: Vec<Vec<u8>>,
    has_payment_traffic: bool,
}

impl Recording {
    /// Returns the inputs of a link that delivers the frames and ends at once.
    pub fn into_inputs(self) -> impl Iterator<Item = Input> {
        let link = REPLAY_LINK;
        let frames = self.frames.into_iter().map(move |bytes| Input::Frame { link, bytes });
        let up = Input::LinkUp { link, kind: LinkKind::Radio, mtu_bytes: self.mtu_bytes };
        [up].into_iter().chain(frames).chain([Input::LinkDown { link }])
    }
}

/// The recordings of one node's current links.
#[derive(Default)]
pub(super) struct FrameRecorder(BTreeMap<LinkId, Recording>);

impl FrameRecorder {
    pub fn start_recording(&mut self, link: LinkId, mtu_bytes: usize) {
        self.0
            .insert(link, Recording { mtu_bytes, frames: Vec::new(), has_payment_traffic: false });
    }

    pub fn record_frame(&mut self, link: LinkId, bytes: &[u8], is_payment: bool) {
        if let Some(recording) = self.0.get_mut(&link).filter(|r| r.frames.len() < MAX_FRAME_COUNT)
        {
            recording.frames.push(clear_acknowledgement(bytes).expect("a node sends valid frames"));
            recording.has_payment_traffic |= is_payment;
        }
    }

    /// Ends the recording of `link`, or of every link, and returns those with payment traffic.
    pub fn take_recordings(&mut self, link: Option<LinkId>) -> impl Iterator<Item = Recording> {
        let range = link.unwrap_or(LinkId(0))..=link.unwrap_or(REPLAY_LINK);
        let recordings = self.0.extract_if(range, |_, _| true).map(|(_, recording)| recording);
        recordings.filter(|recording| recording.has_payment_traffic)
    }
}

impl Town<'_> {
    /// Schedules replays of what `sender` sent, at random times in the rest of the storm.
    pub(super) fn schedule_replays(&mut self, sender: NodeId, recording: &Recording) {
        let (now_us, node_count) = (self.engine.get_now_us(), self.keys.len() as NodeId);
        let remaining_us = self.scenario.settings.duration_us.saturating_sub_signed(now_us);
        while remaining_us > MIN_DELAY_US && self.random.random_bool(self.replay_rate) {
            let delay_us = draw_log_uniform(&mut self.random, MIN_DELAY_US..remaining_us);
            let node = (sender + self.random.random_range(1..node_count)) % node_count;
            let mut prefix = recording.clone();
            prefix.frames.truncate(self.random.random_range(1..=2 * recording.frames.len()));
            let command = Command::Replay(Box::new(prefix));
            self.engine.schedule_command(now_us + delay_us.cast_signed(), node, command);
            self.replay_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meshpay_base::{Instant, NodeKind};
    use meshpay_mesh::{Mesh, MeshConfig, Message, Priority};
    use meshpay_protocol::Identity;

    use super::*;

    const NOW: Instant = Instant(0);
    const LINK: LinkId = LinkId(0);
    const MTU_BYTES: usize = 100;

    fn boot_mesh(node: u8) -> Mesh {
        let config = MeshConfig::new(Identity::from_seed(&[node; 32]), NodeKind::Phone);
        let mut mesh = Mesh::new(config, [node; 32], NOW);
        mesh.handle_link_up(NOW, LINK, LinkKind::Radio, MTU_BYTES);
        mesh
    }

    /// A change of the link layer that stops replays would otherwise only make the search pass.
    #[test]
    fn recording_delivers_every_message_to_a_new_boot() {
        let (mut meshes, mut recorder) = ([boot_mesh(0), boot_mesh(1)], FrameRecorder::default());
        recorder.start_recording(LINK, MTU_BYTES);
        for index in 0..20 {
            let message = Message {
                destination: Identity::from_seed(&[1; 32]).address(),
                locator: None,
                priority: Priority::Resolve,
                is_deferrable: false,
                lifetime: Duration::from_secs(60),
                carry: None,
                topic: None,
                payload: vec![index; 150],
            };
            meshes[0].send(NOW, message);
            for sender in [0, 1].repeat(4) {
                while let Some(frame) = meshes[sender].poll_frame(NOW) {
                    if sender == 0 {
                        recorder.record_frame(LINK, &frame.bytes, frame.payment_byte_count > 0);
                    }
                    meshes[sender].handle_link_drained(NOW, LINK, 1);
                    meshes[1 - sender].handle_frame(NOW, LINK, &frame.bytes);
                }
            }
        }
        let mut receiver = boot_mesh(1);
        for bytes in recorder.take_recordings(None).flat_map(|recording| recording.frames) {
            receiver.handle_frame(NOW, LINK, &bytes);
        }
        assert_eq!(receiver.get_statistics().delivered_count, 20);
    }
}
