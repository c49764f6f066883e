//! Limits the answers to replayed messages.
//!
//! A message from an earlier session cannot be told from that of a peer which has just booted, so it
//! is answered with a challenge, and the live peer answers that with one of its own. A carrier that
//! replays a recording would make both nodes send more than it does. Equal challenges have the same
//! effect, so only the first within an interval is sent; the live boot's challenge is never equal to
//! that of a replayed boot. Recordings of many boots still draw many different challenges, so those
//! that a direct link shows to be old have a rate limit (`journal/decisions/fault-search.md`).

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Instant, Rate, TokenBucket};
use meshpay_protocol::envelope::PeerSession;
use meshpay_protocol::message::{Handshake, Token};
use meshpay_protocol::{Message, Outgoing};

/// Shorter than any retransmission timeout, so that a lost challenge is sent again.
const INTERVAL: Duration = Duration::from_millis(250);

/// Admits the live messages that were under way when a direct link came up.
const DETOURED_RATE: Rate = Rate { token_interval: Duration::from_secs(1), burst_token_count: 8 };

/// A challenge's token and echo.
type Challenge = (Token, Option<Token>);

#[derive(Debug, Default)]
pub(crate) struct ChallengeLimit {
    recent: BTreeSet<Challenge>,
    by_age: VecDeque<(Instant, Challenge)>,
    detoured_bucket: TokenBucket,
}

impl ChallengeLimit {
    /// Whether to handle `message`, which was relayed although its sender is a neighbor. `session`
    /// is the current one with that sender.
    pub fn admit_detoured(
        &mut self,
        now: Instant,
        message: &Message,
        session: Option<PeerSession>,
    ) -> bool {
        let may_draw_challenge = match message {
            Message::Handshake(_) | Message::HubHandshake(_) => true,
            Message::Update { echo, .. } => session.is_none_or(|session| session.echo != *echo),
            _ => false,
        };
        !may_draw_challenge || self.detoured_bucket.try_consume(now, DETOURED_RATE, 1)
    }

    /// Whether to send `outgoing`.
    pub fn admit(&mut self, now: Instant, outgoing: &Outgoing) -> bool {
        let Some(Handshake { token: Some(issued), echo, snapshot: None, pages: None, .. }) =
            outgoing.message.get_handshake()
        else {
            return true;
        };
        while let Some((_, old)) =
            self.by_age.pop_front_if(|(sent_at, _)| now - *sent_at >= INTERVAL)
        {
            self.recent.remove(&old);
        }
        let challenge = (issued.token, *echo);
        let is_new = self.recent.insert(challenge);
        if is_new {
            self.by_age.push_back((now, challenge));
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::Address;
    use meshpay_protocol::ChannelId;
    use meshpay_protocol::message::IssuedToken;

    use super::*;

    fn make_challenge(token: u8) -> Outgoing {
        let message = Message::Handshake(Handshake {
            clock: None,
            channel: ChannelId([0; 8]),
            token: Some(IssuedToken { epoch: 0, token: Token([token; 8]) }),
            echo: None,
            snapshot: None,
            pages: None,
            needs_snapshot: false,
            offered_refill: None,
            refill_answer: None,
        });
        Outgoing {
            receiver: Address([0; 6]),
            receiver_key: None,
            locator: Vec::new(),
            message,
            topic: None,
        }
    }

    #[test]
    fn a_replayed_boot_gets_one_challenge_per_interval_and_does_not_block_the_live_one() {
        let (mut limit, start) = (ChallengeLimit::default(), Instant(0));
        assert!(limit.admit(start, &make_challenge(1)));
        assert!(!limit.admit(start + INTERVAL / 2, &make_challenge(1)));
        assert!(limit.admit(start + INTERVAL / 2, &make_challenge(2)));
        assert!(limit.admit(start + INTERVAL, &make_challenge(1)));
    }

    #[test]
    fn detoured_handshakes_beyond_the_burst_are_dropped() {
        let handshake = make_challenge(1).message.get_handshake().unwrap().clone();
        for message in [Message::Handshake(handshake.clone()), Message::HubHandshake(handshake)] {
            let (mut limit, now) =
                (ChallengeLimit::default(), Instant(0) + Duration::from_secs(60));
            let admitted = (0..100).filter(|_| limit.admit_detoured(now, &message, None));
            assert!((8..=9).contains(&admitted.count()));
            assert!(limit.admit_detoured(now + DETOURED_RATE.token_interval, &message, None));
        }
    }
}
