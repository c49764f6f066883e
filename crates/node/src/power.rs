//! Whether a phone relays, and when it may sleep. docs/internals/power.md describes the states.

pub(crate) mod wake;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Instant, MAX_INTERACTIVE_TIMEOUT, NodeKind};
use meshpay_protocol::SecretHash;
use serde::{Deserialize, Serialize};

/// How long a phone whose system suspends it must be in use before it relays. Most uses are shorter,
/// and would strand the routes and bundles that they attract.
const MIN_RELAY_SCREEN_TIME: Duration = Duration::from_secs(300);
/// How long a leaf stays awake after a client's request. It exceeds the search of a counter payment.
pub(crate) const REQUEST_AWAKE_TIME: Duration = Duration::from_secs(20);
/// How long it stays awake for a check-in, after its screen goes off, and after a payment message.
const QUIET_TIME: Duration = Duration::from_secs(10);
/// Payment messages keep it awake for at most this long after the last other reason.
const MAX_EXTENSION: Duration = Duration::from_secs(60);
/// A message that it owes keeps it awake for at most this long beyond that, since a link may be stalled.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(10);
/// The longest that a client's wait keeps it awake. It exceeds two direct syncs and one through a gateway.
const MAX_CLIENT_WAIT: Duration = Duration::from_secs(120);
/// How often it looks whether a message is still owed, and whether a client or a payment still waits.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const WAIT_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// It is awake for this long before the deadline of a pending payment, which so has a last chance.
const DEADLINE_AWAKE_TIME: Duration = MAX_INTERACTIVE_TIMEOUT;
/// The longest that an invoice keeps it awake.
pub(crate) const MAX_INVOICE_AWAKE_TIME: Duration = Duration::from_secs(900);
/// While a payment or a lock is open, the interval of the check-ins starts at this and doubles.
const FIRST_BUSY_INTERVAL: Duration = Duration::from_secs(120);
/// How long it then stays awake in a town without live routes, where a carrier passes within seconds.
const MAX_CARRIER_WAIT: Duration = Duration::from_secs(3600);

/// The user's choice of when a phone relays. A kiosk always does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PowerMode {
    /// While it charges, or has at least [`PowerOptions::min_battery_percent`].
    #[default]
    Auto,
    /// Whatever its battery.
    Relay,
    /// Never.
    Leaf,
}

/// The settings of a phone's power modes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PowerOptions {
    pub mode: PowerMode,
    /// The charge below which a phone in [`PowerMode::Auto`] stops relaying
    /// (`journal/decisions/power-modes.md`).
    pub min_battery_percent: u8,
    /// The longest that a leaf sleeps before it fetches its messages.
    pub check_in_interval_s: u32,
}

impl Default for PowerOptions {
    fn default() -> Self {
        Self { mode: PowerMode::Auto, min_battery_percent: 20, check_in_interval_s: 1800 }
    }
}

/// What the host knows of its device. The default is that of a host that reports nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeviceStatus {
    /// Whether the screen is on and the app can run.
    pub is_screen_on: bool,
    /// `None` without a battery.
    pub battery_percent: Option<u8>,
    pub is_charging: bool,
    /// Whether the system suspends the app when the screen is off.
    pub is_background_restricted: bool,
}

/// What a node does now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PowerState {
    /// Its radio is on, and it forwards other nodes' packets.
    Relaying,
    /// Its radio is on for its own payments.
    Awake,
    /// Its radio may be off, and it has no timer before `check_in_at` unless a payment does.
    Asleep { check_in_at: Instant },
}

/// What a leaf that could sleep is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Workload {
    Idle,
    /// A payment or a lock is open, and a kiosk keeps its next message.
    AwaitsMailbox,
    /// A payment or a lock is open, and its next message probably comes as a bundle.
    AwaitsCarrier,
}

/// What a leaf whose awake time has ended has not finished.
#[derive(Debug)]
pub(crate) struct PendingWork {
    /// Whether a message waits for a commit, for its delay or for its link.
    pub owes_message: bool,
    /// Whether a request waits for another node or the ledger.
    pub has_open_request: bool,
    /// The earliest deadline of an own payment that is not decided.
    pub payment_deadline: Option<Instant>,
    pub lock_hashes: BTreeSet<SecretHash>,
    pub workload: Workload,
}

/// The subject of an answer that only another node can make definite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum UnverifiedSubject {
    Invoice,
    History,
}

#[derive(Debug)]
pub(crate) struct Power {
    kind: NodeKind,
    pub options: PowerOptions,
    device: DeviceStatus,
    screen_changed_at: Instant,
    /// When the user last wanted something.
    used_at: Instant,
    /// Until when a request, the screen, a check-in or a wait keeps a leaf awake.
    awake_until: Instant,
    /// The same for payment messages.
    extended_until: Instant,
    /// The next interval of the check-ins while a payment or a lock is open.
    busy_interval: Duration,
    /// The locks that were open when the leaf last fell asleep.
    lock_hashes: BTreeSet<SecretHash>,
    /// The end of the present or last wait for a carrier, until the leaf is idle or used again.
    carrier_deadline: Option<Instant>,
    /// The first and the last read of the latest series of unverified answers.
    read_series: BTreeMap<UnverifiedSubject, (Instant, Instant)>,
    state: PowerState,
}

impl Power {
    pub fn new(now: Instant, kind: NodeKind, options: PowerOptions) -> Self {
        Self {
            kind,
            options,
            device: DeviceStatus::default(),
            screen_changed_at: now,
            used_at: now,
            awake_until: now + REQUEST_AWAKE_TIME,
            extended_until: now,
            busy_interval: FIRST_BUSY_INTERVAL,
            lock_hashes: BTreeSet::new(),
            carrier_deadline: None,
            read_series: BTreeMap::new(),
            state: PowerState::Relaying,
        }
    }

    pub fn get_state(&self) -> PowerState {
        self.state
    }

    pub fn get_device_status(&self) -> DeviceStatus {
        self.device
    }

    pub fn is_asleep(&self) -> bool {
        matches!(self.state, PowerState::Asleep { .. })
    }

    /// Returns whether the screen has come on.
    pub fn set_device_status(&mut self, now: Instant, device: DeviceStatus) -> bool {
        let has_screen_changed = device.is_screen_on != self.device.is_screen_on;
        if has_screen_changed {
            self.screen_changed_at = now;
            self.keep_awake(now, QUIET_TIME);
        }
        self.device = device;
        has_screen_changed && device.is_screen_on
    }

    /// Wakes a leaf for `duration`, because its user wants something.
    pub fn keep_awake(&mut self, now: Instant, duration: Duration) {
        self.awake_until = self.awake_until.max(now + duration);
        self.used_at = now;
        (self.busy_interval, self.carrier_deadline) = (FIRST_BUSY_INTERVAL, None);
    }

    /// Wakes a leaf that has given an unverified answer. Reads less than [`REQUEST_AWAKE_TIME`] apart are one
    /// client's wait, which keeps it awake for at most [`MAX_CLIENT_WAIT`].
    pub fn record_unverified_read(&mut self, now: Instant, subject: UnverifiedSubject) {
        let (first_at, last_at) = self.read_series.entry(subject).or_insert((now, now));
        if now - std::mem::replace(last_at, now) >= REQUEST_AWAKE_TIME {
            *first_at = now;
        }
        if now + REQUEST_AWAKE_TIME <= *first_at + MAX_CLIENT_WAIT {
            self.keep_awake(now, REQUEST_AWAKE_TIME);
        }
    }

    /// Keeps a leaf awake for the answer to a payment message that has arrived.
    pub fn record_payment_message(&mut self, now: Instant) {
        let until = (now + QUIET_TIME).min(self.awake_until + MAX_EXTENSION);
        self.extended_until = self.extended_until.max(until);
    }

    /// When the state changes without an input.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        match self.state {
            PowerState::Relaying => None,
            PowerState::Asleep { check_in_at } => Some(check_in_at),
            PowerState::Awake if !self.device.is_screen_on => Some(self.get_sleep_time()),
            PowerState::Awake => {
                self.may_relay().then(|| self.screen_changed_at + MIN_RELAY_SCREEN_TIME)
            }
        }
    }

    /// Brings the state up to date. Only [`Self::try_sleep`] lets a leaf fall asleep.
    pub fn update_state(&mut self, now: Instant) {
        let is_available = !self.device.is_background_restricted
            || self.device.is_screen_on && now - self.screen_changed_at >= MIN_RELAY_SCREEN_TIME;
        if self.kind == NodeKind::Kiosk || self.may_relay() && is_available {
            self.state = PowerState::Relaying;
            return;
        }
        // A new leaf must tell its kiosk before it sleeps.
        if self.state == PowerState::Relaying
            || matches!(self.state, PowerState::Asleep { check_in_at } if check_in_at <= now)
        {
            self.awake_until = self.awake_until.max(now + QUIET_TIME);
        }
        if self.device.is_screen_on || now < self.get_sleep_time() {
            self.state = PowerState::Awake;
        }
    }

    /// Whether this is an awake leaf whose time has ended.
    pub fn is_sleep_due(&self, now: Instant) -> bool {
        self.state == PowerState::Awake && !self.device.is_screen_on && self.get_sleep_time() <= now
    }

    /// Lets a leaf whose sleep is due fall asleep, or gives it more time for `work`.
    pub fn try_sleep(&mut self, now: Instant, work: PendingWork) {
        let last_wake_at = (work.payment_deadline.filter(|deadline| now < *deadline))
            .map(|deadline| deadline - DEADLINE_AWAKE_TIME);
        if work.has_open_request && now < self.used_at + MAX_CLIENT_WAIT
            || last_wake_at.is_some_and(|wake_at| wake_at <= now)
        {
            self.awake_until = now + WAIT_POLL_INTERVAL;
        } else if work.workload == Workload::AwaitsCarrier
            && !self.device.is_background_restricted
            && now < *self.carrier_deadline.get_or_insert(now + MAX_CARRIER_WAIT)
        {
            self.awake_until = now + QUIET_TIME;
        } else if work.owes_message && now < self.awake_until + MAX_EXTENSION + MAX_DRAIN_TIME {
            self.extended_until = now + DRAIN_POLL_INTERVAL;
        } else {
            let check_in_at = now + self.take_check_in_interval(work);
            let check_in_at = last_wake_at.map_or(check_in_at, |wake_at| wake_at.min(check_in_at));
            self.state = PowerState::Asleep { check_in_at };
        }
    }

    fn take_check_in_interval(&mut self, work: PendingWork) -> Duration {
        let max_interval = Duration::from_secs(self.options.check_in_interval_s.into());
        let has_new_lock = !work.lock_hashes.is_subset(&self.lock_hashes);
        self.lock_hashes = work.lock_hashes;
        if work.workload == Workload::Idle {
            (self.busy_interval, self.carrier_deadline) = (FIRST_BUSY_INTERVAL, None);
            return max_interval;
        }
        let interval =
            max_interval.min(if has_new_lock { FIRST_BUSY_INTERVAL } else { self.busy_interval });
        self.busy_interval = 2 * interval;
        interval
    }

    /// Whether the user and the battery allow relaying.
    fn may_relay(&self) -> bool {
        let DeviceStatus { battery_percent, is_charging, .. } = self.device;
        match self.options.mode {
            PowerMode::Auto => {
                is_charging
                    || battery_percent.is_none_or(|it| it >= self.options.min_battery_percent)
            }
            PowerMode::Relay => true,
            PowerMode::Leaf => false,
        }
    }

    fn get_sleep_time(&self) -> Instant {
        self.awake_until.max(self.extended_until)
    }
}
