//! The steps of an episode.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::town::{CUSTOMER, KIOSK, VENDOR};

#[derive(Clone, Copy, Debug)]
pub enum Disk {
    OldStore,
    /// The store and the channel list.
    OldHome,
    Empty,
}

/// A step does nothing if the node that takes it is stopped.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    CreateInvoice,
    /// Pays the oldest invoice that nobody has tried to pay, or a new one.
    PayInvoice,
    PayAddress,
    PayBatch,
    /// The vendor refunds the latest saved payment.
    Refund,
    /// Runs every earlier command again, with and without `--repeat`.
    RepeatAll,
    Reserve,
    /// The kiosk dies before it gets the vendor's countersignature of the funding lock.
    ReserveAsKioskDies,
    CloseReservations,
    /// This node forces the close of its channel that has changed most, and both ends sync with the ledger.
    ForceClose(usize),
    Stop(usize),
    Start(usize),
    /// Copies the homes of the victims without a restart.
    BackUp,
    /// Restarts the victims with that disk.
    Restore(Disk),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    AllMeet,
    /// First, for over 100 days, the customer reaches nothing but the ledger.
    OnlyLedger,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// Whether customer and vendor share a channel, besides those with the kiosk.
    pub has_direct_channel: bool,
    /// The nodes that lose their disks.
    pub victims: Vec<usize>,
    pub steps: Vec<Step>,
    pub ending: Ending,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        use Step::*;
        let rng = &mut StdRng::seed_from_u64(seed);
        let victims = match rng.random_range(0..10) {
            0..4 => vec![CUSTOMER],
            4..8 => vec![VENDOR],
            8 => vec![KIOSK],
            _ => vec![CUSTOMER, VENDOR],
        };
        let mut steps = [draw_steps(rng, 0..3), vec![BackUp], draw_steps(rng, 1..4)].concat();
        if victims.len() > 1 {
            // No copy of an unredeemed voucher would be left.
            steps.extend([
                Start(KIOSK),
                Start(CUSTOMER),
                Start(VENDOR),
                RepeatAll,
                CloseReservations,
            ]);
        }
        for _ in 0..rng.random_range(1..=3 - victims.len()) {
            steps.extend(
                [KIOSK, CUSTOMER, VENDOR].map(Stop).iter().filter(|_| rng.random_bool(0.3)),
            );
            let disks = [Disk::OldStore, Disk::OldStore, Disk::OldHome, Disk::Empty];
            steps.push(Restore(*disks.choose(rng).unwrap()));
            steps.extend(rng.random_bool(0.5).then_some(RepeatAll));
            steps.extend(draw_steps(rng, 0..3));
        }
        let ending = if rng.random_bool(0.25) { Ending::OnlyLedger } else { Ending::AllMeet };
        Self {
            seed,
            has_direct_channel: victims.len() == 1 && rng.random_bool(0.3),
            victims,
            steps,
            ending,
        }
    }
}

fn draw_steps(rng: &mut StdRng, counts: std::ops::Range<usize>) -> Vec<Step> {
    use Step::*;
    let mut steps = Vec::new();
    for _ in 0..rng.random_range(counts) {
        let node = *[CUSTOMER, KIOSK, VENDOR].choose(rng).unwrap();
        let sequences: [&[Step]; 16] = [
            &[CreateInvoice],
            &[PayInvoice],
            &[PayAddress],
            &[PayInvoice, Refund],
            &[PayBatch],
            &[Stop(node), Stop(VENDOR), PayBatch, Start(VENDOR), RepeatAll],
            &[Reserve],
            &[Reserve, Stop(KIOSK), PayInvoice],
            &[ReserveAsKioskDies, PayInvoice],
            &[Stop(KIOSK), PayInvoice],
            &[CloseReservations],
            &[ForceClose(node)],
            &[Stop(VENDOR), ForceClose(CUSTOMER)],
            &[Start(node), RepeatAll],
            &[Stop(node), Start(node)],
            &[Start(KIOSK), Start(CUSTOMER), Start(VENDOR)],
        ];
        steps.extend(*sequences.choose(rng).unwrap());
    }
    steps
}
