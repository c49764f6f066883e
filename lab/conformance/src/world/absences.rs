//! The promise that one lost disk costs no money, although the nodes stay apart for months (L3, V14).

use meshpay_protocol::limits::CLAIM_PERIOD;

use super::oracle::require;
use super::{DAY, LEDGER_SYNC_INTERVAL, NodeIndex, Violation, World};

/// What happens between a state and its healing.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Absence {
    /// Every node syncs with the ledger, and no message arrives until all claims have expired.
    Partition,
    /// As `Partition`, but each node syncs once in an interval, and a payee before its relays.
    ReversedPartition,
    /// This funder reaches neither the ledger nor a node until the last sync before the claim expiry.
    Funder(NodeIndex),
}

impl World {
    /// After the loss of one disk, checks every promise with each long absence before the healing.
    pub fn check_absences(&self) -> Result<(), Violation> {
        let arguments = ("absences", &self.hosts, &self.ledger, self.elapsed, &self.observations);
        self.environment.0.verdicts.get_or_compute(&arguments, || {
            self.list_absences().into_iter().try_for_each(|it| self.clone().heal_after_absence(it))
        })
    }

    /// Checks that a partition ends with the sale of each committed voucher shown, if the ledger has paid it (V14h).
    pub(crate) fn check_sales_after_partition(&self) -> Result<(), Violation> {
        self.to_partitioned().check_sales()
    }

    /// As [`check_sales_after_partition`](Self::check_sales_after_partition), once the nodes have met again.
    pub(crate) fn check_sales_after_reunion(&self) -> Result<(), Violation> {
        let mut world = self.to_partitioned();
        world.run_honest_nodes()?;
        world.check_sales()
    }

    /// Checks every promise after two sync intervals in which only the nodes that have lost a disk reach the ledger (L8c).
    pub(crate) fn check_absence_of_intact_nodes(&self) -> Result<(), Violation> {
        let mut world = self.clone();
        world.sync_in_partition(2, |node| self.hosts[node].has_lost_disk);
        world.heal()
    }

    /// Checks that node 1 loses nothing if node 2 returns to it only after every claim expiry (L4).
    pub(crate) fn check_relay_after_absence_of_payee(&self) -> Result<(), Violation> {
        let mut world = self.clone();
        world.sync_in_partition(5, |node| node != 2);
        world.run_honest_nodes()?;
        world.settle_on_ledger()?;
        let gain = world.compute_gain(1);
        require(gain >= 0, Violation::WrongBalance { node: 1, gain })
    }

    /// Checks that the hub, node 2, has lost nothing to its relayed payments if its funder, node 0, never returns (H6a).
    pub(crate) fn check_hub_after_departure_of_funder(&self) -> Result<(), Violation> {
        if !self.hosts[2].has_lost_disk {
            return Ok(());
        }
        let arguments = ("departure", &self.hosts, &self.ledger, self.elapsed, &self.observations);
        self.environment.0.verdicts.get_or_compute(&arguments, || {
            let mut world = self.clone();
            world.make_dishonest(0);
            world.heal()
        })
    }

    /// Checks that no paid invoice ends as unpaid, if the beneficiary, node 2, boots from its backup now (V15h).
    pub(crate) fn check_invoices_on_old_beneficiary(&self) -> Result<(), Violation> {
        let mut world = self.clone();
        world.drop_packets();
        world.restore(2);
        world.run_honest_nodes()?;
        world.check_unpaid_invoices()
    }

    /// Checks that node 2 gets all parts of the first payment although node 0 never returns, as long as node 1 has not
    /// dropped its settled part from their channel (M3e).
    pub(crate) fn check_split_after_absence_of_payer(&self) -> Result<(), Violation> {
        let (state, side) = self.get_state(1, 2);
        if state.sides[side].locks.is_empty() {
            return Ok(());
        }
        let mut world = self.clone();
        world.sync_in_partition(5, |node| node != 0);
        world.run_until_stable(|packet| !packet.involves(0))?;
        let (gain, amount) = (world.compute_gain(2), self.observations.payments[0].order.amount);
        require(gain == amount.0.cast_signed(), Violation::WrongBalance { node: 2, gain })
    }

    /// Lets `interval_count` sync intervals pass, in which no message arrives and only some nodes sync.
    fn sync_in_partition(&mut self, interval_count: usize, is_online: impl Fn(NodeIndex) -> bool) {
        for index in 0..=interval_count {
            self.advance_time(u32::from(index > 0) * LEDGER_SYNC_INTERVAL);
            self.iter_nodes()
                .filter(|node| is_online(*node))
                .for_each(|node| self.sync_ledger(node));
        }
        self.drop_packets();
    }

    fn to_partitioned(&self) -> Self {
        let mut world = self.clone();
        world.drop_packets();
        world.run_partition(Self::pass_sync_interval);
        world
    }

    fn check_sales(&self) -> Result<(), Violation> {
        let hidden = self.observations.payments.iter().enumerate().find(|(index, payment)| {
            payment.is_virtual
                && self.compute_gain(payment.payee) >= payment.order.amount.0.cast_signed()
                && self.count_sales(*index) == 0
        });
        hidden.map_or(Ok(()), |(index, _)| Err(Violation::SavedButUnpaid(index)))
    }

    pub(crate) fn list_absences(&self) -> Vec<Absence> {
        if !self.are_all_honest() || self.hosts.iter().filter(|it| it.has_lost_disk).count() != 1 {
            return Vec::new();
        }
        // A funder that misses a dispute of its own channel is outside the guarantee.
        let may_leave = self.elapsed < DAY && !self.needs_ledger();
        let paths = self.list_paths_to_damaged_node().into_iter().filter(|_| may_leave);
        paths
            .map(|path| Absence::Funder(path[0]))
            .chain([Absence::Partition, Absence::ReversedPartition])
            .collect()
    }

    pub(crate) fn heal_after_absence(&mut self, absence: Absence) -> Result<(), Violation> {
        self.iter_nodes().for_each(|node| self.set_stalled(node, false));
        self.drop_packets();
        match absence {
            Absence::Partition => self.run_partition(Self::pass_sync_interval),
            Absence::ReversedPartition => self.run_partition(|world| {
                world.advance_time(LEDGER_SYNC_INTERVAL);
                world.iter_nodes().rev().for_each(|node| world.sync_ledger(node));
            }),
            Absence::Funder(node) => self.run_without_node(node)?,
        }
        match (self.heal(), absence) {
            // A commit is paid only if it arrives before the close of its reservation.
            (Err(Violation::CommittedButUnpaid(_)), Absence::Funder(_)) => Ok(()),
            (result, _) => result,
        }
    }

    /// The paths of the reservations whose beneficiary has lost its disk.
    fn list_paths_to_damaged_node(&self) -> Vec<Vec<NodeIndex>> {
        let paths = self.observations.reservation_paths.iter();
        paths.filter(|path| self.hosts[path[path.len() - 1]].has_lost_disk).cloned().collect()
    }

    fn run_partition(&mut self, pass_interval: fn(&mut Self)) {
        let end = self.elapsed + CLAIM_PERIOD;
        while self.elapsed <= end {
            pass_interval(self);
        }
        self.drop_packets();
    }

    fn run_without_node(&mut self, absent_node: NodeIndex) -> Result<(), Violation> {
        while self.elapsed + LEDGER_SYNC_INTERVAL < CLAIM_PERIOD {
            self.advance_time(LEDGER_SYNC_INTERVAL);
            for node in self.iter_nodes().filter(|node| *node != absent_node) {
                self.sync_ledger(node);
            }
            self.run_until_stable(|packet| !packet.involves(absent_node))?;
        }
        Ok(())
    }
}
