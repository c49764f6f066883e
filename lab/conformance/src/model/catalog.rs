//! The models.

use meshpay_protocol::state::Operation;

use super::Model;
use super::steps::Fault::{
    self, Clock, DiskLoss, ForgedPayment, Forgery, KeyRestore, LostAnswer, Network, Reboot, Stall,
};
use super::steps::Request::{
    self, Attempt, BackUp, CancelInvoice, Close, PassDeadline, PassGracePeriod, PassSyncInterval,
    Pay, SyncLedger, SyncOnce,
};
use crate::{Kind, Setup, World};

const ONE_HOP: &[usize] = &[0, 1];
const TWO_HOPS: &[usize] = &[0, 1, 2];

impl Model {
    pub(super) fn new(
        name: &'static str,
        node_count: usize,
        fault_count: u8,
        faults: &[Fault],
    ) -> Self {
        let (setup, faults) = (Setup::build_line(node_count), faults.to_vec());
        Self {
            name,
            fault_count,
            setup,
            prepare: |_| {},
            scripts: Vec::new(),
            faults,
            allows_several_losses: false,
            expects_payment: true,
            checks_absences: false,
            absent_node: None,
            is_instant: |_| false,
            check_invariant: |_| Ok(()),
        }
    }

    pub(super) fn with_absent_node(self, node: usize) -> Self {
        Self { absent_node: Some(node), ..self }
    }

    pub(super) fn with_instant_packets(self, is_instant: fn(&crate::Packet) -> bool) -> Self {
        Self { is_instant, ..self }
    }

    pub(super) fn without_payment(self) -> Self {
        Self { expects_payment: false, ..self }
    }

    pub(super) fn with_channels(self, channels: &[[usize; 2]]) -> Self {
        Self { setup: Setup::build_graph(channels), ..self }
    }

    /// Adds a private channel between `ends`.
    pub(super) fn with_private_channel(mut self, ends: [usize; 2]) -> Self {
        self.setup.channels.push(ends);
        self.setup.private_channels.push(ends);
        self
    }

    pub(super) fn with_preparation(self, prepare: fn(&mut World)) -> Self {
        Self { prepare, ..self }
    }

    pub(super) fn with_script(mut self, script: &[Request]) -> Self {
        self.scripts.push(script.to_vec());
        self
    }
}

/// Every model, with the number of faults that the tests use.
pub fn list_models() -> Vec<Model> {
    [
        list_honest_models(),
        list_disk_models(),
        list_carried_models(),
        list_payee_models(),
        super::history_catalog::list_history_models(),
        super::restore_catalog::list_restore_models(),
        super::answer_catalog::list_answer_models(),
        super::series_catalog::list_series_models(),
        super::split_catalog::list_split_models(),
        list_ledger_models(),
        super::gateway_catalog::list_gateway_models(),
        super::recovery_catalog::list_recovery_models(),
        super::absence_catalog::list_absence_models(),
        list_dishonest_models(),
        super::virtual_channels::list_models(),
        super::hub_channels::list_models(),
        super::refill_catalog::list_models(),
    ]
    .concat()
}

fn list_honest_models() -> Vec<Model> {
    vec![
        Model::new("crossing-payments", 2, 1, &[Network, Reboot, Stall])
            .with_script(&[Pay(ONE_HOP, 10), Pay(&[1, 0], 20)]),
        Model::new("power-loss", 2, 2, &[Reboot, Stall])
            .with_script(&[Pay(ONE_HOP, 10), PassDeadline]),
        Model::new("resume", 2, 2, &[Network, Reboot])
            .with_preparation(|world| world.reboot(0))
            .with_script(&[Pay(ONE_HOP, 10)]),
        Model::new("three-hops", 4, 0, &[Network, Reboot, DiskLoss(&[0, 1, 2, 3])])
            .with_script(&[Pay(&[0, 1, 2, 3], 10), PassDeadline]),
        Model::new("parallel-attempts", 3, 0, &[Network, Reboot, DiskLoss(&[0, 1, 2])])
            .with_channels(&[[0, 1], [1, 2], [0, 2]])
            .with_script(&[Pay(TWO_HOPS, 10), Attempt(&[0, 2])]),
        // The relay's channel to the payee can carry only one of the two amounts.
        Model::new("liquidity", 3, 1, &[Reboot, Stall]).with_script(&[
            Pay(TWO_HOPS, 600),
            Pay(&[1, 2], 600),
            Attempt(TWO_HOPS),
        ]),
        Model::new("clocks", 3, 2, &[Clock]).with_script(&[Pay(TWO_HOPS, 10), PassDeadline]),
    ]
}

/// Operations that join the version of the peer's list (C1).
fn list_carried_models() -> Vec<Model> {
    /// Behind a pending list that node 1 has merged, node 0 has queued a lock and a settlement.
    fn queue_operations(world: &mut World) {
        world.set_all_unreachable();
        world.pay(&[1, 0], 20);
        world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
        world.pay(ONE_HOP, 10);
        world.pay(ONE_HOP, 1);
        world.deliver_one(1, Kind::Secret);
        world.deliver_one(0, Kind::Update);
        world.deliver_one(1, Kind::Accept);
        world.iter_nodes().for_each(|node| world.back_up(node));
    }
    vec![
        Model::new("carried-lists", 2, 1, &[Network, Reboot, DiskLoss(&[0, 1])])
            .with_preparation(queue_operations),
        Model::new("carried-close", 2, 0, &[Reboot])
            .with_preparation(queue_operations)
            .with_script(&[Close { ends: [1, 0], force: true }, SyncLedger(1), SyncLedger(0)]),
    ]
}

fn list_disk_models() -> Vec<Model> {
    let lose_disk = |name, fault_count, nodes: &'static [usize]| {
        Model::new(name, 3, fault_count, &[DiskLoss(nodes)])
            .with_script(&[Pay(TWO_HOPS, 10)])
            .with_script(&[BackUp(nodes[0])])
    };
    vec![
        lose_disk("payer-disk", 1, &[0]),
        lose_disk("relay-disk", 1, &[1]),
        lose_disk("payee-disk", 2, &[2]),
        // The backup holds a forwarded lock that was never delivered.
        Model::new("fence", 3, 2, &[DiskLoss(&[1])]).with_preparation(|world| {
            world.pay(TWO_HOPS, 10);
            world.deliver_matching(|packet| !packet.involves(2));
            world.back_up(1);
        }),
        // The second payment gives the relay a list in which it can drop the first lock.
        Model::new("dropped-lock", 3, 1, &[DiskLoss(&[1])])
            .with_preparation(|world| {
                world.pay(TWO_HOPS, 10);
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
            })
            .with_script(&[Pay(&[1, 2], 20)]),
        Model::new("forked-channel", 2, 1, &[DiskLoss(&[1])]).with_script(&[
            Pay(ONE_HOP, 10),
            Pay(&[1, 0], 20),
            BackUp(1),
        ]),
        // Both ends sign a second fence for one version, and must still converge.
        Model {
            allows_several_losses: true,
            ..Model::new("double-fork", 2, 2, &[DiskLoss(&[0, 1])])
        }
        .with_preparation(|world| {
            world.back_up(0);
            world.wipe(0);
            world.wipe(1);
        })
        .without_payment()
        .with_script(&[BackUp(1)]),
        Model::new("invoice", 3, 1, &[Reboot, DiskLoss(&[1])])
            .with_preparation(create_invoice)
            .with_script(&[Pay(ONE_HOP, 10), Pay(&[2, 1], 10)]),
        Model::new("key-restore", 3, 1, &[KeyRestore(&[0, 1, 2])])
            .with_script(&[Pay(TWO_HOPS, 10)]),
        // The channel between nodes 2 and 3 only makes the payee exist.
        Model::new("old-channel-list", 3, 1, &[Network, DiskLoss(&[1])])
            .with_channels(&[[0, 1], [2, 3]])
            .with_preparation(|world| {
                world.back_up(1);
                world.open_channel([1, 2]);
                world.deliver_all();
            })
            .with_script(&[Pay(TWO_HOPS, 10)]),
    ]
}

/// Node 1 has an invoice, and a backup that holds it.
fn create_invoice(world: &mut World) {
    world.create_invoice(1, 10);
    world.back_up(1);
}

fn list_payee_models() -> Vec<Model> {
    vec![
        Model::new("payee-timeout", 3, 1, &[Reboot, DiskLoss(&[2])])
            .with_script(&[Pay(TWO_HOPS, 10), PassGracePeriod])
            .with_script(&[BackUp(2)]),
        // The first payer has committed. A second pays the invoice after the first lock timed out.
        Model::new("invoice-after-timeout", 3, 1, &[Reboot, DiskLoss(&[1])])
            .with_preparation(|world| {
                let invoice = world.create_invoice_for(1, 10, 2 * crate::HOLD_DURATION);
                world.pay_invoice(ONE_HOP, 10, Some(invoice));
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
            })
            .with_script(&[PassGracePeriod, Pay(&[2, 1], 10), PassGracePeriod]),
        Model::new("invoice-expiry", 2, 2, &[Reboot, DiskLoss(&[1])])
            .with_preparation(create_invoice)
            .with_script(&[Pay(ONE_HOP, 10), PassDeadline]),
        Model::new("invoice-cancel", 2, 2, &[Reboot, DiskLoss(&[1])])
            .with_preparation(create_invoice)
            .with_script(&[Pay(ONE_HOP, 10)])
            .with_script(&[CancelInvoice(1)]),
        // The backup holds the payment as pending, with no lock.
        Model::new("unlocked-payment", 3, 2, &[Reboot, DiskLoss(&[0])])
            .with_preparation(|world| {
                world.start_payment([0, 2], 10, None);
                world.back_up(0);
            })
            .with_script(&[Attempt(TWO_HOPS)]),
    ]
}

/// Node 1 gets the release of node 2 and refunds node 0. Its countersignature is lost, and node 2 reboots.
pub(super) fn forward_release(world: &mut World) {
    world.deliver_matching(|packet| packet.is_channel_message() && packet.receiver != 2);
    assert!(world.get_channel(0, 1).locks.is_empty(), "node 1 has refunded node 0");
    world.reboot(2);
    world.drop_packets();
}

/// The channel of a [`forward_release`] closes, while its relay may lose the release with its disk.
pub(super) fn create_lost_release_model(name: &'static str) -> Model {
    Model::new(name, 3, 1, &[DiskLoss(&[1])]).without_payment().with_script(&[
        Close { ends: [2, 1], force: false },
        SyncLedger(2),
        SyncLedger(1),
        SyncLedger(2),
    ])
}

fn list_ledger_models() -> Vec<Model> {
    let close = |name, ends: [usize; 2], force| {
        Model::new(name, 3, 1, &[DiskLoss(&[0, 1, 2])]).with_script(&[
            Pay(TWO_HOPS, 10),
            Close { ends, force },
            SyncLedger(ends[0]),
        ])
    };
    vec![
        close("cooperative-close", [1, 2], false),
        close("payer-closes", [0, 1], true),
        close("relay-closes", [1, 2], true),
        close("payee-closes", [2, 1], true),
        // The payee's close races with the lock, so the payee may consent before the lock arrives.
        Model::new("idle-close", 3, 0, &[Reboot, LostAnswer, DiskLoss(&[1, 2])])
            .with_script(&[Pay(TWO_HOPS, 10)])
            .with_script(&[Close { ends: [2, 1], force: true }, SyncLedger(2), SyncLedger(1)]),
        Model::new("both-close", 3, 0, &[Reboot, LostAnswer, DiskLoss(&[1, 2])])
            .with_preparation(|world| {
                world.pay(TWO_HOPS, 10);
                world.deliver_channel_messages();
            })
            .with_script(&[
                Close { ends: [1, 2], force: false },
                SyncOnce(1),
                SyncOnce(1),
                SyncOnce(1),
            ])
            .with_script(&[SyncOnce(2), SyncOnce(2)]),
        create_lost_release_model("lost-release").with_preparation(|world| {
            world.pay(TWO_HOPS, 10);
            world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
            world.advance_time(crate::HOLD_DURATION);
            forward_release(world);
        }),
        // The restored relay has forgotten its lock, its close and its consent.
        Model::new("forgotten-consent", 3, 1, &[DiskLoss(&[1])])
            .without_payment()
            .with_preparation(|world| {
                world.back_up(1);
                world.close_channel(2, 1, true);
                world.sync_ledger(2);
                world.drop_packets();
            })
            .with_script(&[Pay(TWO_HOPS, 10)])
            .with_script(&[SyncLedger(1), SyncLedger(2)]),
        Model::new("close-from-backup", 3, 1, &[DiskLoss(&[1])]).with_script(&[
            Pay(TWO_HOPS, 10),
            BackUp(1),
            Close { ends: [1, 2], force: true },
            SyncLedger(1),
        ]),
        Model::new("reopened-channel", 3, 1, &[DiskLoss(&[1])])
            .with_preparation(|world| {
                world.back_up(1);
                world.reopen_channel([1, 2]);
            })
            .with_script(&[Pay(TWO_HOPS, 10)]),
        Model::new("claim-expiry", 3, 0, &[Network, Reboot, DiskLoss(&[0, 1, 2])])
            .with_script(&[&[Pay(TWO_HOPS, 10)][..], &[const { PassSyncInterval }; 4]].concat()),
    ]
}

/// The dishonest node 0 has a lock open up to node 2.
pub(super) fn offer_forged_lock(world: &mut World) {
    let lock = Operation::Add(world.forge_lock(TWO_HOPS, 10, 1).0);
    world.deliver_forged_list([0, 1], crate::Forgery::Concurrent, &[lock]);
    world.deliver_matching(|packet| !packet.involves(0));
    world.drop_packets();
}

fn list_dishonest_models() -> Vec<Model> {
    vec![
        Model::new("dishonest-payer", 3, 2, &[Forgery, ForgedPayment(TWO_HOPS)])
            .with_preparation(offer_forged_lock),
        Model::new("abort-after-wipe", 3, 2, &[ForgedPayment(TWO_HOPS), DiskLoss(&[2])])
            .with_preparation(offer_forged_lock),
        // The payee's engine has signed the settlement, so both ends of the relay can use the proof.
        Model::new("collusion", 3, 1, &[Forgery, Reboot])
            .with_preparation(|world| {
                world.make_dishonest(0);
                world.make_dishonest(2);
                world.pay(TWO_HOPS, 10);
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
                world.deliver_one(0, Kind::Secret);
            })
            .with_script(&[PassSyncInterval, SyncLedger(2)]),
        Model::new("dishonest-relay", 3, 1, &[Forgery, Reboot])
            .with_preparation(|world| world.make_dishonest(1))
            .with_script(&[Pay(TWO_HOPS, 10), PassDeadline]),
        Model::new("route-tampering", 4, 1, &[Forgery])
            .with_channels(&[[0, 1], [1, 2], [2, 3], [1, 3]])
            .with_preparation(|world| world.make_dishonest(1))
            .with_script(&[Pay(&[0, 1, 2, 3], 10)]),
        // The payee's own sync files the proof of a settlement that it withholds.
        Model::new("dishonest-payee", 3, 1, &[Forgery])
            .with_preparation(|world| world.make_dishonest(2))
            .with_script(&[Pay(TWO_HOPS, 10), SyncLedger(2)]),
        Model::new("late-proof", 3, 0, &[Forgery, Reboot])
            .with_preparation(|world| {
                world.make_dishonest(2);
                world.pay(TWO_HOPS, 10);
                world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
            })
            .with_script(&[const { PassSyncInterval }; 5])
            .with_script(&[SyncLedger(2)]),
    ]
}

/// Models that combine everything, and are too large for anything but random executions.
pub fn list_walk_models() -> Vec<Model> {
    [
        list_ordinary_walk_models(),
        super::virtual_channels::list_walk_models(),
        super::hub_channels::list_walk_models(),
        super::absence_catalog::list_walk_models(),
        super::split_catalog::list_walk_models(),
        super::refill_catalog::list_walk_models(),
    ]
    .concat()
}

fn list_ordinary_walk_models() -> Vec<Model> {
    /// Payers 0 and 4 compete for an invoice of node 3, which also pays node 0.
    fn start_payment(world: &mut World) {
        world.create_invoice(3, 10);
        world.start_payment([0, 3], 10, world.get_newest_invoice(3));
    }
    let combine = |name, faults: &[Fault]| {
        Model::new(name, 5, 8, faults)
            .with_channels(&[[0, 1], [1, 2], [2, 3], [1, 3], [4, 2]])
            .with_script(&[Attempt(&[0, 1, 2, 3]), Attempt(&[0, 1, 3]), Attempt(&[0, 1, 2, 3])])
            .with_script(&[Pay(&[4, 2, 3], 10), Pay(&[4, 2, 1], 600), Pay(&[4, 2, 1], 600)])
            .with_script(&[Pay(&[3, 2, 1, 0], 30), Pay(&[1, 2], 40), Pay(&[2, 1, 0], 50)])
            .with_script(&[Close { ends: [1, 2], force: false }, SyncLedger(1), SyncLedger(2)])
            .with_script(&[Close { ends: [0, 1], force: true }, SyncLedger(0), SyncLedger(1)])
            .with_script(&[Close { ends: [3, 2], force: true }, SyncLedger(3), SyncLedger(2)])
            .with_script(
                &[&[PassDeadline, PassGracePeriod][..], &[const { PassSyncInterval }; 4]].concat(),
            )
    };
    let dishonest = |name| combine(name, &[Network, Reboot, Stall, Forgery, Forgery]);
    vec![
        combine(
            "mixed-honest",
            &[Network, Reboot, Stall, DiskLoss(&[0, 1, 2, 3, 4]), DiskLoss(&[0, 1, 2, 3, 4])],
        )
        .with_preparation(start_payment)
        .with_script(&[Request::Resend(10), Attempt(&[0, 1, 3]), Request::Resend(10)])
        .with_script(&[0, 1, 2, 3, 4, 3, 2, 1, 0].map(BackUp)),
        dishonest("mixed-dishonest-relay").with_preparation(|world| {
            world.make_dishonest(2);
            start_payment(world);
        }),
        dishonest("mixed-dishonest-ends").with_preparation(|world| {
            world.make_dishonest(0);
            world.make_dishonest(3);
            start_payment(world);
        }),
    ]
}
