//! Each neighbor's record of deliveries. Only proofs change it, and no claim of the neighbor does.

use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};

use crate::wire::dtn::Commitment;

const OVERDUE_PENALTY: i16 = 4;
const MIN_CREDIT: i16 = -3 * OVERDUE_PENALTY;
const MAX_CREDIT: i16 = 4 * OVERDUE_PENALTY;
/// The suspicion for a packet whose copy arrived first (`journal/decisions/dropping-neighbors.md`).
const LOSS_PENALTY: i16 = 32;
/// What remains of that if the packet follows.
const OVERTAKEN_PENALTY: i16 = 8;
/// The suspicion for a packet that arrived only just before its copy.
const DELAY_PENALTY: i16 = 4;
const MIN_SUSPICION: i16 = -LOSS_PENALTY;
const MAX_SUSPICION: i16 = 5 * LOSS_PENALTY;
/// How long a neighbor is avoided after its first loss. Each further one quadruples it.
const FIRST_AVOIDANCE: Duration = Duration::from_secs(5);
/// The copies around one neighbor. On a busy mesh each takes the whole burst.
const COPY_RATE: Rate = Rate::per_second(1, 8);
/// Those of packets that no customer waits for, until a copy arrives or the neighbor is suspect. Where
/// phones sleep most packets get no proof, and every relay on their paths would copy them.
const TRIAL_COPY_RATE: Rate =
    Rate { token_interval: Duration::from_secs(300), burst_token_count: 4 };

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reputation {
    /// Each timely proof adds one, and each overdue one takes [`OVERDUE_PENALTY`] until it arrives.
    /// An absent destination lowers it too, so it only decides how much a detour may cost.
    credit: i16,
    /// Rises only for packets that could be delivered. Each proof takes one.
    suspicion: i16,
    pub avoided_until: Instant,
    /// The packet that last cost [`LOSS_PENALTY`], and until when it may still follow its copy.
    lost_packet: Option<(Commitment, Instant)>,
    copy_bucket: TokenBucket,
    trial_bucket: TokenBucket,
}

impl Reputation {
    /// Whether more than four in five recent packets were proven.
    pub fn is_trusted(self) -> bool {
        self.credit > 0
    }

    /// Whether several recent packets got no proof, not even a late one.
    pub fn is_silent(self) -> bool {
        self.credit == MIN_CREDIT
    }

    /// Whether late proofs are attributed to a mesh that `is_busy`.
    pub fn is_excused(self, is_busy: bool) -> bool {
        is_busy && self.suspicion <= OVERTAKEN_PENALTY
    }

    pub fn is_avoided(self, now: Instant) -> bool {
        now < self.avoided_until
    }

    /// Whether the neighbor is avoided for repeated losses, or has lost a packet and proven none since.
    pub fn is_faulty(self, now: Instant) -> bool {
        self.is_avoided(now) && self.suspicion > LOSS_PENALTY + 2 * OVERTAKEN_PENALTY
            || self.is_silent() && self.suspicion >= LOSS_PENALTY
    }

    pub fn record_proof(&mut self, is_timely: bool) {
        self.credit = MAX_CREDIT.min(self.credit + if is_timely { 1 } else { OVERDUE_PENALTY });
        self.suspicion = (self.suspicion - 1).max(MIN_SUSPICION);
    }

    /// Records an overdue proof. Returns whether a copy of the packet may be sent.
    pub fn record_timeout(&mut self, now: Instant, is_urgent: bool, is_busy: bool) -> bool {
        self.credit = MIN_CREDIT.max(self.credit - OVERDUE_PENALTY);
        let is_busy = self.is_excused(is_busy);
        let token_count = if is_busy { COPY_RATE.burst_token_count } else { 1 };
        let is_trial = !is_urgent && self.suspicion <= OVERTAKEN_PENALTY;
        // On a busy mesh, the first late packets of an unknown neighbor show nothing.
        let is_copied = (is_urgent && (!is_busy || self.is_trusted())
            || self.credit < -OVERDUE_PENALTY)
            && (!is_trial || self.trial_bucket.get_ready_time(TRIAL_COPY_RATE) <= now)
            && self.copy_bucket.try_consume(now, COPY_RATE, token_count as usize);
        if is_copied && is_trial {
            self.trial_bucket.consume(now, TRIAL_COPY_RATE, 1);
        }
        is_copied
    }

    /// Records the first proof of a copied packet. With `lost_packet`, the copy has brought it.
    pub fn record_copy_result(
        &mut self,
        now: Instant,
        lost_packet: Option<Commitment>,
        is_busy: bool,
    ) {
        self.trial_bucket = TokenBucket::default();
        if self.is_avoided(now) || self.lost_packet.is_some_and(|(_, until)| now < until) {
            return;
        }
        let penalty = if lost_packet.is_some() { LOSS_PENALTY } else { DELAY_PENALTY };
        self.suspicion = MAX_SUSPICION.min(self.suspicion + penalty);
        self.lost_packet = lost_packet.map(|it| (it, now + FIRST_AVOIDANCE));
        if lost_packet.is_some() {
            self.copy_bucket = TokenBucket::default();
        }
        let loss_count = (self.suspicion + penalty / 2 - 1) / LOSS_PENALTY;
        // Detours for a few seconds make several payments late on a busy mesh.
        if loss_count > i16::from(is_busy) {
            self.avoided_until = now + FIRST_AVOIDANCE * 4u32.pow(loss_count as u32 - 1);
        }
    }

    /// Records a proof of a packet that another neighbor has proven before.
    pub fn record_second_proof(&mut self, commitment: Commitment) {
        if self.lost_packet.take_if(|lost| lost.0 == commitment).is_some() {
            self.suspicion -= LOSS_PENALTY - OVERTAKEN_PENALTY;
        }
    }
}
