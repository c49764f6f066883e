//! Spreads a town-wide burst of payments that are not urgent.
//!
//! A payer sees only its own payment, but the kiosk that it asks for a route sees the burst. Sent
//! at once, the locks would fill the links and channels that counter payments need.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant};

/// Payers count toward a burst for this long.
const WINDOW: Duration = Duration::from_secs(10);
/// How many distinct payers within the window start at once.
const UNPACED_PAYER_COUNT: usize = 2;

#[derive(Default)]
pub struct Pacer {
    /// The latest distinct payers, oldest first.
    payers: VecDeque<(Address, Instant)>,
}

impl Pacer {
    /// Counts `payer`, and returns whether it should defer its first lock.
    pub fn add_payer(&mut self, now: Instant, payer: Address) -> bool {
        self.payers.retain(|&(other, asked_at)| other != payer && now - asked_at < WINDOW);
        let is_burst = self.payers.len() >= UNPACED_PAYER_COUNT;
        self.payers.push_back((payer, now));
        if self.payers.len() > UNPACED_PAYER_COUNT + 1 {
            self.payers.pop_front();
        }
        is_burst
    }
}
