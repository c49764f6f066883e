//! Which updates hold a lock that a person waits for, and so go before those of remote payments.
//!
//! A channel has one pending list, so a counter lock may queue behind a remote one that is still on its
//! way. That list then inherits the priority: it is sent again as urgent, and so is its answer.
//! A resume with a phone likewise ranks with remote locks until a counter payment waits for it.

use std::borrow::Cow;

use meshpay_base::Address;
use meshpay_mesh::Priority;
use meshpay_protocol::state::Operation;
use meshpay_protocol::{Message, Outgoing, SecretHash, Topic};

use crate::fifo_map::FifoMap;

/// The bit of `LockTiming::urgency_bits` that asks for an urgent answer. The locks' bits follow it.
const URGENT_ANSWER_BIT: u64 = 1;

/// What is special about the exchange with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Exchange {
    Ordinary,
    /// The last update or handshake, which has this topic, was sent as `RemoteLock`.
    Deferred(Topic),
    /// The next update is urgent whatever it holds. If this end `is_waiting`, so is its answer.
    Promoted {
        is_waiting: bool,
    },
}

#[derive(Debug, Default)]
pub(crate) struct Urgency {
    urgent_hashes: FifoMap<SecretHash, (), 1024>,
    exchanges: FifoMap<Address, Exchange, 1024>,
}

impl Urgency {
    /// Notes the urgent locks in a `message` from the channel peer `sender`.
    pub fn handle_received(&mut self, sender: Address, message: &Message) {
        let Some(update) = message.get_update() else { return };
        let bits = update.timing.as_ref().map_or(0, |timing| timing.urgency_bits);
        if bits & URGENT_ANSWER_BIT != 0 {
            self.exchanges.insert(sender, Exchange::Promoted { is_waiting: false });
        }
        for (lock, index) in update.iter_added_locks().zip(1..u64::BITS) {
            if bits >> index & 1 != 0 {
                self.urgent_hashes.insert(lock.condition.hash, ());
            }
        }
    }

    /// Notes that the lock with `hash` is queued. Returns whether it `is_urgent`, or was received as urgent.
    pub fn handle_offer(&mut self, hash: SecretHash, is_urgent: bool) -> bool {
        if is_urgent {
            self.urgent_hashes.insert(hash, ());
        }
        self.urgent_hashes.get(&hash).is_some()
    }

    /// If the last update to `peer` was deferred, makes its repeat urgent and returns its topic.
    pub fn promote_exchange(&mut self, peer: Address) -> Option<Topic> {
        let &Exchange::Deferred(topic) = self.exchanges.get(&peer)? else { return None };
        self.exchanges.insert(peer, Exchange::Promoted { is_waiting: true });
        Some(topic)
    }

    /// Makes the rest of the resume with `peer` urgent. Returns the topic of a deferred message.
    pub fn promote_resume(&mut self, peer: Address) -> Option<Topic> {
        let topic = self.promote_exchange(peer);
        self.exchanges.insert(peer, Exchange::Promoted { is_waiting: false });
        topic
    }

    /// Returns the class of `outgoing`, a handshake that is urgent only after [`Self::promote_resume`].
    pub fn classify_handshake(&mut self, outgoing: &Outgoing) -> Priority {
        if let Some(Exchange::Promoted { .. }) = self.exchanges.get(&outgoing.receiver) {
            return Priority::Resolve;
        }
        if let Some(topic) = outgoing.topic {
            self.exchanges.insert(outgoing.receiver, Exchange::Deferred(topic));
        }
        Priority::RemoteLock
    }

    /// Returns the class of `outgoing`, and the message with its urgent locks marked.
    pub fn classify_message<'a>(
        &mut self,
        outgoing: &'a Outgoing,
    ) -> (Priority, Cow<'a, Outgoing>) {
        let mut marked = Cow::Borrowed(outgoing);
        let Some(update) = outgoing.message.get_update() else {
            return (Priority::Resolve, marked);
        };
        let (is_promoted, mut bits) = match self.exchanges.get(&outgoing.receiver) {
            Some(Exchange::Promoted { is_waiting: true }) => (true, URGENT_ANSWER_BIT),
            Some(Exchange::Promoted { is_waiting: false }) => (true, 0),
            _ => (false, 0),
        };
        for (lock, index) in update.iter_added_locks().zip(1..u64::BITS) {
            bits |= u64::from(self.urgent_hashes.get(&lock.condition.hash).is_some()) << index;
        }
        let priorities =
            update.pending_list.iter().flatten().filter_map(|operation| match operation {
                Operation::Settle { .. } | Operation::Release { .. } => Some(Priority::Resolve),
                Operation::Add(_) | Operation::AddFunding(_) if bits == 0 && !is_promoted => {
                    Some(Priority::RemoteLock)
                }
                Operation::Drop { .. } => None,
                _ => Some(Priority::Lock),
            });
        let priority = priorities.min().unwrap_or(Priority::Resolve);
        let topic = outgoing.topic.filter(|_| priority == Priority::RemoteLock);
        self.exchanges
            .insert(outgoing.receiver, topic.map_or(Exchange::Ordinary, Exchange::Deferred));
        if bits != 0
            && let Some(update) = marked.to_mut().message.get_update_mut()
            && let Some(timing) = &mut update.timing
        {
            timing.urgency_bits = bits;
        }
        (priority, marked)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meshpay_base::Timestamp;
    use meshpay_protocol::clock::{LockTiming, Ticks};
    use meshpay_protocol::codec::hash;
    use meshpay_protocol::message::{Token, Update};
    use meshpay_protocol::{Amount, Condition, Identity, Lock, Route};

    use super::*;

    const PEER: Address = Address([1; 6]);
    const TOPIC: Topic = Topic::ChannelQuery(PEER);
    const COUNTER_HASH: SecretHash = SecretHash([1; 20]);
    const REMOTE_HASH: SecretHash = SecretHash([2; 20]);

    /// Passes a list that adds locks with `hashes` from `sender` to `receiver`, and returns its class.
    fn send_locks(sender: &mut Urgency, receiver: &mut Urgency, hashes: &[SecretHash]) -> Priority {
        let (terms_hash, payee) = (hash("terms", &0), Identity::from_seed(&[0; 32]).key());
        let operations = hashes.iter().map(|&hash| {
            Operation::Add(Arc::new(Lock {
                condition: Condition { hash, terms_hash, payee },
                amount: Amount(1),
                deadline: Timestamp(0),
                route: Route::Clear { hops: Vec::new(), reference: None },
                payload: Vec::new(),
            }))
        });
        let timing = LockTiming {
            uptime: Ticks(0),
            min_receiver_uptime: Ticks(0),
            times_left: Vec::new(),
            ranks: Vec::new(),
            urgency_bits: 0,
        };
        let update = Update {
            version: 0,
            last_list: None,
            pending_list: Some(operations.collect()),
            signature: None,
            timing: Some(timing),
        };
        let message = Message::Update { echo: Token([0; 8]), update };
        let outgoing = Outgoing {
            receiver: PEER,
            receiver_key: None,
            locator: Vec::new(),
            message,
            topic: Some(TOPIC),
        };
        let (priority, marked) = sender.classify_message(&outgoing);
        receiver.handle_received(PEER, &marked.message);
        priority
    }

    #[test]
    fn relay_learns_which_lock_of_a_list_is_urgent() {
        let (mut payer, mut relay) = (Urgency::default(), Urgency::default());

        assert!(payer.handle_offer(COUNTER_HASH, true));
        assert_eq!(
            send_locks(&mut payer, &mut relay, &[REMOTE_HASH, COUNTER_HASH]),
            Priority::Lock
        );
        assert_eq!(
            [REMOTE_HASH, COUNTER_HASH].map(|hash| relay.handle_offer(hash, false)),
            [false, true]
        );
    }

    #[test]
    fn deferred_list_and_its_answer_inherit_the_priority_once() {
        let (mut relay, mut peer) = (Urgency::default(), Urgency::default());
        assert_eq!(send_locks(&mut relay, &mut peer, &[REMOTE_HASH]), Priority::RemoteLock);
        assert_eq!([(); 2].map(|()| relay.promote_exchange(PEER)), [Some(TOPIC), None]);
        assert_eq!(send_locks(&mut relay, &mut peer, &[REMOTE_HASH]), Priority::Lock);
        assert_eq!(send_locks(&mut peer, &mut relay, &[REMOTE_HASH]), Priority::Lock);
        assert_eq!(send_locks(&mut relay, &mut peer, &[REMOTE_HASH]), Priority::RemoteLock);
    }
}
