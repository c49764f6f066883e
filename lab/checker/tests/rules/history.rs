//! Builds histories of one payment from `PAYER` over `RELAY` to `PAYEE`.

use std::collections::BTreeSet;

use meshpay_base::Timestamp;
use meshpay_checker::{Checker, InvalidRecord, Rule, Verdict};
use meshpay_history::{
    ChannelName, Entry, FORMAT_VERSION, FaultKind, Fingerprint, Header, LockChange, NodeEvent,
    NodeId, OpenLock, PaymentName, PaymentStatus, PublicKey, Record, StateCause, Time,
};
use meshpay_protocol::{Amount, Identity, PaymentId, Receipt, SecretHash, Terms};

pub const PAYER: NodeId = 0;
pub const RELAY: NodeId = 1;
pub const PAYEE: NodeId = 2;
pub const AMOUNT: u64 = 100;
pub const FEE: u64 = 1;
pub const BALANCE: u64 = 1000;
pub const DEADLINE_S: f64 = 30.0;
pub const DRAIN_S: f64 = 1000.0;
pub const PAYMENT: PaymentName = PaymentName([7; 16]);
/// The `hop` of a hub channel from `PAYER` to `RELAY`.
pub const HUB_CHANNEL: u32 = 2;
pub const HASH: Fingerprint = Fingerprint([9; 8]);

pub fn to_time(seconds: f64) -> Time {
    Time((seconds * 1e6).round() as i64)
}

pub fn get_identity(node: NodeId) -> Identity {
    Identity::from_seed(&[node as u8; 32])
}

/// Returns the text of a receipt for `amount` that `signer` signed.
pub fn build_receipt(signer: NodeId, amount: u64) -> String {
    let terms = Terms {
        refund_token: Some(meshpay_protocol::RefundToken([3; 8])),
        blinding: None,
        payer: get_identity(PAYER).key(),
        payee: get_identity(PAYEE).key(),
        payment_id: PaymentId(PAYMENT.0),
        invoice_id: None,
        hash: SecretHash([9; 20]),
        amount: Amount(amount),
        deadline: Timestamp(30),
    };
    Receipt::sign(&get_identity(signer), terms).to_string()
}

/// One end's copy of a channel. Channel `hop` joins nodes `hop % 2` and `hop % 2 + 1`.
#[derive(Clone, Copy)]
pub struct End {
    pub version: u64,
    /// The offerer's and the receiver's.
    pub balances: [u64; 2],
    /// The refills that `balances` include, in the same order.
    pub refills: [u64; 2],
    pub locked_cents: Option<u64>,
    pub pending_list: Option<u8>,
    /// What an open funding lock still holds.
    pub reserved_cents: Option<u64>,
}

pub struct History {
    pub header: Header,
    pub records: Vec<Record>,
    /// By hop and then by side.
    pub ends: [[End; 2]; 3],
    /// The hop of the incoming lock that the relay forwards.
    pub first_hop: u32,
    /// The hash and the index of the locks that are reported next.
    pub lock: (Fingerprint, u64),
    time: Time,
}

impl History {
    /// Starts with resumed channels, and with the request and its attempt at time 0.
    pub fn new(dishonest_nodes: &[NodeId]) -> Self {
        let header = Header {
            version: FORMAT_VERSION,
            scenario: "test".to_owned(),
            runner: "test".to_owned(),
            seed: 0,
            node_count: 3,
            duration: to_time(DRAIN_S),
            time_tolerance_us: 0,
            reply_tolerance_us: 10_000,
            exchange_us: 10_000_000,
            exchange_us_per_lock: 0,
            // Only the test of this timeout lets a node sign before its exchange.
            signing_us: to_time(DRAIN_S).to_us(),
            grace_period_us: None,
        };
        let end = End {
            version: 0,
            balances: [BALANCE; 2],
            refills: [0; 2],
            locked_cents: None,
            pending_list: None,
            reserved_cents: None,
        };
        let mut history = Self {
            header,
            records: Vec::new(),
            ends: [[end; 2]; 3],
            first_hop: 0,
            lock: (HASH, 0),
            time: Time(0),
        };
        for node in 0..3 {
            let (address, key) = (get_identity(node).address(), get_identity(node).key());
            let is_dishonest = dishonest_nodes.contains(&node);
            history.push(Entry::Identity {
                node,
                address,
                public_key: PublicKey(key.0),
                is_dishonest,
            });
        }
        for hop in 0..2 {
            history.push(Entry::Channel {
                node_a: hop,
                node_b: hop + 1,
                balance_a: BALANCE,
                balance_b: BALANCE,
            });
            history.report_state(hop, 0, StateCause::Resumed).report_state(
                hop,
                1,
                StateCause::Resumed,
            );
        }
        history.push(Entry::Request {
            index: 0,
            payment: PAYMENT,
            payer: PAYER,
            payee: PAYEE,
            amount: AMOUNT,
            deadline: to_time(DEADLINE_S),
            is_repeat: false,
        });
        let route = [RELAY, PAYEE].map(|node| get_identity(node).address()).to_vec();
        let event =
            NodeEvent::Attempt { part: None, payment: PAYMENT, hash: HASH, route, fee: FEE };
        history.push(Entry::Node { node: PAYER, event });
        history
    }

    /// Starts with the lock open on both channels.
    pub fn new_locked(dishonest_nodes: &[NodeId]) -> Self {
        let mut history = Self::new(dishonest_nodes);
        history.add_lock(0, AMOUNT + FEE).add_lock(1, AMOUNT);
        history
    }

    /// Starts with the payment saved and settled.
    pub fn new_saved() -> Self {
        let mut history = Self::new_locked(&[]);
        history.set_time(1.0).resolve_lock(1, LockChange::Settled).save_payment();
        history.resolve_lock(0, LockChange::Settled);
        history
    }

    /// Starts with both locks open, and the payment failed at its deadline.
    pub fn new_overdue() -> Self {
        let mut history = Self::new_locked(&[]);
        history.set_time(DEADLINE_S).push_reply(PaymentStatus::Failed, None);
        history
    }

    pub fn set_time(&mut self, seconds: f64) -> &mut Self {
        self.time = to_time(seconds);
        self
    }

    pub fn push(&mut self, entry: Entry) -> &mut Self {
        self.records.push(Record { time: self.time, entry });
        self
    }

    pub fn push_reply(&mut self, status: PaymentStatus, receipt: Option<String>) -> &mut Self {
        self.push(Entry::Reply { index: 0, status, reason: None, fee: Some(FEE), receipt })
    }

    pub fn report_commit(&mut self) -> &mut Self {
        let event = NodeEvent::Committed { payment: PAYMENT, hash: self.lock.0 };
        self.push(Entry::Node { node: PAYER, event })
    }

    pub fn report_loaded_commit(&mut self) -> &mut Self {
        let event = NodeEvent::CommitLoaded { payment: PAYMENT, hash: self.lock.0 };
        self.push(Entry::Node { node: PAYER, event })
    }

    pub fn report_accept(&mut self) -> &mut Self {
        let payer = get_identity(PAYER).address();
        let event = NodeEvent::Accepted { payer, payment: PAYMENT, hash: HASH };
        self.push(Entry::Node { node: PAYEE, event })
    }

    /// Makes the receiver of `hop` sign a list, which stays pending until its next version.
    pub fn sign_list(&mut self, hop: u32) -> &mut Self {
        self.get_end(hop, 1).pending_list = Some(1);
        self.report_state(hop, 1, StateCause::Updated)
    }

    pub fn save_payment(&mut self) -> &mut Self {
        self.push(Entry::Paid { index: 0, amount: AMOUNT });
        self.push_reply(PaymentStatus::Saved, Some(build_receipt(PAYEE, AMOUNT)))
    }

    pub fn push_contact(&mut self, node_a: NodeId, node_b: NodeId, end_s: f64) -> &mut Self {
        self.push(Entry::Contact { node_a, node_b, end: Some(to_time(end_s)) })
    }

    pub fn push_fault(&mut self, node: NodeId, kind: FaultKind, duration_s: f64) -> &mut Self {
        self.push(Entry::Fault { node, kind, duration_s, value_s: 0.0 })
    }

    /// Cuts the power of `node` and restarts it at once.
    pub fn restart_node(&mut self, node: NodeId, kind: FaultKind) -> &mut Self {
        self.push_fault(node, kind, 0.0);
        self.time = self.time.add_us(1);
        self.push(Entry::Restart { node })
    }

    pub fn get_end(&mut self, hop: u32, side: u32) -> &mut End {
        &mut self.ends[hop as usize][side as usize]
    }

    pub fn report_state(&mut self, hop: u32, side: u32, cause: StateCause) -> &mut Self {
        let End { version, balances, refills, locked_cents, pending_list, reserved_cents } =
            *self.get_end(hop, side);
        let lock = locked_cents.map(|amount| OpenLock {
            outgoing: side == 0,
            index: self.lock.1,
            hash: self.lock.0,
            amount,
        });
        let event = NodeEvent::State {
            reserved_cents: reserved_cents.unwrap_or(0),
            channel: ChannelName([hop as u8; 8]),
            peer: get_identity(hop % 2 + 1 - side).address(),
            cause,
            version,
            state_hash: Fingerprint((version << 32 | balances[0]).to_be_bytes()),
            own_balance: balances[side as usize],
            peer_balance: balances[1 - side as usize],
            own_refill: refills[side as usize],
            peer_refill: refills[1 - side as usize],
            open_locks: lock.into_iter().collect(),
            pending_list: pending_list.map(|byte| Fingerprint([byte; 8])),
            countersigned_version: version,
        };
        self.push(Entry::Node { node: hop % 2 + side, event })
    }

    pub fn report_lock(
        &mut self,
        hop: u32,
        side: u32,
        amount: u64,
        change: LockChange,
    ) -> &mut Self {
        let event = NodeEvent::Lock {
            channel: ChannelName([hop as u8; 8]),
            peer: get_identity(hop % 2 + 1 - side).address(),
            outgoing: side == 0,
            index: self.lock.1,
            hash: self.lock.0,
            amount,
            deadline: Timestamp(30),
            reference: (hop == 1).then_some((ChannelName([self.first_hop as u8; 8]), self.lock.1)),
            change,
            cause: None,
        };
        self.push(Entry::Node { node: hop % 2 + side, event })
    }

    /// Moves one end to its next version.
    pub fn advance_end(&mut self, hop: u32, side: u32) -> &mut Self {
        let end = self.get_end(hop, side);
        (end.version, end.pending_list) = (end.version + 1, None);
        self.report_state(hop, side, StateCause::Updated)
    }

    pub fn add_lock(&mut self, hop: u32, amount: u64) -> &mut Self {
        self.report_lock(hop, 0, amount, LockChange::Signed);
        for side in [1, 0] {
            let end = self.get_end(hop, side);
            end.balances[0] -= amount;
            end.locked_cents = Some(amount);
            self.report_lock(hop, side, amount, LockChange::Added).advance_end(hop, side);
        }
        self
    }

    pub fn resolve_lock_at(&mut self, hop: u32, side: u32, change: LockChange) -> &mut Self {
        let end = self.get_end(hop, side);
        let amount = end.locked_cents.take().expect("the lock is open");
        end.balances[usize::from(change == LockChange::Settled)] += amount;
        self.report_lock(hop, side, amount, change).advance_end(hop, side)
    }

    pub fn resolve_lock(&mut self, hop: u32, change: LockChange) -> &mut Self {
        self.resolve_lock_at(hop, 0, change).resolve_lock_at(hop, 1, change)
    }

    pub fn release_locks(&mut self) -> &mut Self {
        self.resolve_lock(1, LockChange::Released).resolve_lock(0, LockChange::Released)
    }

    /// Adds the drain, the final views, and payouts that refund any open lock.
    pub fn close_channels(&mut self) -> &mut Self {
        self.set_time(DRAIN_S).push(Entry::Drain);
        for hop in 0..2 {
            for side in 0..2 {
                let End { balances, locked_cents, reserved_cents, .. } = *self.get_end(hop, side);
                self.push(Entry::FinalView {
                    node: hop + side,
                    peer: hop + 1 - side,
                    own_balance: balances[side as usize],
                    peer_balance: balances[1 - side as usize],
                    open_lock_count: locked_cents.or(reserved_cents).is_some().into(),
                });
            }
            self.push_payout(hop, self.ends[hop as usize][0].balances[1]);
        }
        self
    }

    /// Records a payout of `receiver_cents` to the receiver and of the rest to the offerer.
    pub fn push_payout(&mut self, hop: u32, receiver_cents: u64) -> &mut Self {
        let [refill_a, refill_b] = self.get_end(hop, 0).refills;
        let payout_a = 2 * BALANCE + refill_a + refill_b - receiver_cents;
        self.push(Entry::Payout {
            node_a: hop,
            node_b: hop + 1,
            payout_a,
            payout_b: receiver_cents,
            refill_a,
            refill_b,
        })
    }

    /// Removes the lock events that report `change`, as a crash after the commit does.
    pub fn remove_lock_events(&mut self, removed: LockChange) -> &mut Self {
        self.records.retain(|record| {
            !matches!(record.entry, Entry::Node { event: NodeEvent::Lock { change, .. }, .. } if change == removed)
        });
        self
    }

    pub fn check_records(&self) -> Result<Verdict, InvalidRecord> {
        let mut checker = Checker::new(self.header.clone())?;
        self.records.iter().try_for_each(|record| checker.push(record))?;
        Ok(checker.finish().0)
    }

    /// Asserts that exactly the `expected` rules are broken inside the guarantee.
    #[track_caller]
    pub fn assert_violations(&self, expected: &[Rule]) -> Verdict {
        let verdict = self.check_records().expect("the records are valid");
        let rules: BTreeSet<_> = verdict.violations.iter().map(|finding| finding.rule).collect();
        assert_eq!(rules, expected.iter().copied().collect(), "{verdict}");
        for promise in &verdict.promises {
            assert_eq!(
                promise.is_kept,
                expected.iter().all(|rule| rule.get_promise() != promise.number)
            );
        }
        verdict
    }
}
