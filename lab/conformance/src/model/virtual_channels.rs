//! The models of virtual channels. Node 0 funds, node 1 relays and node 2 is the beneficiary.

use meshpay_protocol::state::Operation;

use super::Model;
use super::steps::Fault::{
    self, Clock, DiskLoss, ForgedAnswers, ForgedPayment, ForgedVouchers, Forgery, Network, Reboot,
    Stall,
};
use super::steps::Request::{
    self, Attempt, BackUp, CancelInvoice, Close, CloseReservation, Part, PassDeadline, PassExpiry,
    PassGracePeriod, PassSyncInterval, Pay, PayByVoucher, ReplaceInvoice, Reserve, SyncLedger,
    Voucher,
};
use crate::{Kind, World};

const PATH: &[usize] = &[0, 1, 2];
const LONG_PATH: &[usize] = &[0, 1, 2, 3];
/// With a fee of one cent a hop, the first payment rounds the fee down and the second earns it.
const CAPACITY: u64 = 10;
const FIRST: Request = PayByVoucher([0, 2], 3);
const SECOND: Request = PayByVoucher([0, 2], 7);

/// The virtual channel is open, and every node has a backup from then.
fn open(world: &mut World) {
    world.reserve(PATH, CAPACITY);
    world.deliver_all();
    world.iter_nodes().for_each(|node| world.back_up(node));
}

/// As [`open`], with the channel peers out of reach: claims travel only with other operations.
fn open_scattered(world: &mut World) {
    open(world);
    world.set_all_unreachable();
}

/// The first payment is saved, and not redeemed.
fn open_and_pay(world: &mut World) {
    open_scattered(world);
    world.pay_by_voucher([0, 2], 3, None);
    world.deliver_all();
}

/// A payment across two relays is saved, and the beneficiary's redeem is in flight.
fn open_long_and_pay(world: &mut World) {
    world.reserve(LONG_PATH, CAPACITY);
    world.deliver_all();
    world.pay_by_voucher([0, 3], 7, None);
    world.deliver_matching(|packet| !packet.is_channel_message());
}

fn open_with_invoice(world: &mut World) {
    world.create_invoice(2, 3);
    open_scattered(world);
}

pub(super) fn list_models() -> Vec<Model> {
    [
        list_honest_models(),
        list_invoice_models(),
        list_recovery_models(),
        list_top_up_models(),
        list_ledger_models(),
        list_dishonest_models(),
    ]
    .concat()
}

fn list_honest_models() -> Vec<Model> {
    let lose_disk = |name, nodes: &'static [usize]| {
        Model::new(name, 3, 1, &[DiskLoss(nodes)]).with_script(&[BackUp(nodes[0])])
    };
    vec![
        Model::new("funding", 3, 1, &[Network, Reboot, Stall, DiskLoss(&[0, 1, 2])])
            .with_script(&[Reserve(PATH, CAPACITY), FIRST]),
        Model::new("funding-cancelled", 3, 1, &[Reboot, DiskLoss(&[0, 1, 2])])
            .with_preparation(|world| {
                world.reserve(PATH, CAPACITY);
                world.close_reservation(0, 0);
            })
            .without_payment(),
        // The backup holds a forwarded funding lock that was never delivered.
        Model::new("funding-fence", 3, 2, &[DiskLoss(&[1])])
            .with_preparation(|world| {
                world.reserve(PATH, CAPACITY);
                world.deliver_matching(|packet| !packet.involves(2));
                world.back_up(1);
                world.drop_packets();
                world.start_payment([0, 2], 3, None);
            })
            .with_script(&[Voucher]),
        Model::new("vouchers", 3, 1, &[Network, Reboot, Stall])
            .with_preparation(open_scattered)
            .with_script(&[FIRST, SECOND, CloseReservation(0)]),
        Model::new("redeems", 3, 1, &[Network, Reboot, DiskLoss(&[1])])
            .with_preparation(open)
            .with_script(&[FIRST, SECOND]),
        lose_disk("funder-disk", &[0]).with_preparation(open_scattered).with_script(&[FIRST]),
        // The funder has committed, and pays again from a backup that lacks the commit.
        Model::new("forgotten-commit", 3, 1, &[Network])
            .with_preparation(|world| {
                open_scattered(world);
                world.pay_by_voucher([0, 2], 3, None);
                world.deliver_one(0, Kind::Funder);
                world.deliver_one(2, Kind::Beneficiary);
                world.restore(0);
                world.deliver_channel_messages();
            })
            .with_script(&[SECOND]),
        lose_disk("funding-relay-disk", &[1])
            .with_preparation(open_and_pay)
            .with_script(&[CloseReservation(0)]),
        lose_disk("beneficiary-disk", &[2])
            .with_preparation(open_and_pay)
            .with_script(&[SECOND, CloseReservation(0)]),
        // The ordinary payment gives the relay a list in which it can drop the ended lock.
        Model::new("dropped-funding-lock", 3, 1, &[DiskLoss(&[1])])
            .with_preparation(|world| {
                open_and_pay(world);
                world.close_reservation(0, 0);
                world.deliver_one(0, Kind::Funder);
                world.deliver_one(2, Kind::Beneficiary);
            })
            .with_script(&[Pay(&[1, 2], 20)]),
        Model::new("two-relays", 4, 1, &[DiskLoss(&[1, 2])])
            .with_preparation(open_long_and_pay)
            .with_script(&[CloseReservation(3)]),
        Model::new("expiry", 3, 0, &[Clock, Reboot, DiskLoss(&[0, 2])])
            .with_preparation(open_scattered)
            .with_script(&[FIRST, PassExpiry]),
        Model::new("voucher-race", 3, 0, &[Reboot, DiskLoss(&[0, 2])])
            .with_preparation(|world| {
                open_scattered(world);
                world.start_payment([0, 2], 3, None);
            })
            .with_script(&[Voucher])
            .with_script(&[Attempt(PATH)]),
        // One part is accepted. The other races with a voucher for the whole payment (V11).
        Model::new("voucher-or-split", 3, 0, &[Reboot, DiskLoss(&[0, 2])])
            .with_channels(&[[0, 1], [1, 2], [0, 2]])
            .with_preparation(|world| {
                open_scattered(world);
                world.start_payment([0, 2], 4, None);
                world.start_part(0, PATH, 2);
                world.deliver_all();
            })
            .with_script(&[Voucher])
            .with_script(&[Part(&[0, 2], 2)]),
    ]
}

/// Node 3 is a second wallet, with a channel to the beneficiary.
fn list_invoice_models() -> Vec<Model> {
    vec![
        Model::new("voucher-invoice", 4, 1, &[Network, Reboot, DiskLoss(&[0, 2])])
            .with_preparation(open_with_invoice)
            .with_script(&[FIRST])
            .with_script(&[Pay(&[3, 2], 3)]),
        Model::new("voucher-invoice-end", 3, 1, &[Reboot, DiskLoss(&[2])])
            .with_preparation(open_with_invoice)
            .with_script(&[FIRST, PassGracePeriod])
            .with_script(&[CancelInvoice(2)]),
        // The till replaces its invoice at any time, and the customer pays whatever it shows (V15).
        Model::new("replaced-voucher", 3, 1, &[Reboot, DiskLoss(&[2])])
            .with_preparation(open_with_invoice)
            .with_script(&[FIRST, ReplaceInvoice(2, 3), FIRST]),
        Model::new("replaced-lock", 2, 1, &[Reboot, DiskLoss(&[1])])
            .with_preparation(|world| {
                world.create_invoice(1, 3);
                world.back_up(1);
            })
            .with_script(&[Pay(&[0, 1], 3), ReplaceInvoice(1, 3), Pay(&[0, 1], 3)]),
        // Two funders have a virtual channel each, and compete for one invoice.
        Model::new("two-funders", 4, 1, &[Reboot, DiskLoss(&[2])])
            .with_preparation(|world| {
                open_with_invoice(world);
                world.reserve(&[3, 2], CAPACITY);
                world.deliver_all();
            })
            .with_script(&[FIRST])
            .with_script(&[PayByVoucher([3, 2], 3)]),
    ]
}

/// A beneficiary that boots, and learns what it has lost (V3, V13, V14).
fn list_recovery_models() -> Vec<Model> {
    vec![
        // Both ends are restored after their virtual channel has closed.
        Model::new("closed-and-restored", 3, 1, &[Network])
            .with_preparation(|world| {
                open(world);
                world.close_reservation(0, 0);
                world.deliver_all();
                world.restore(0);
                world.restore(2);
            })
            .with_script(&[FIRST])
            .without_payment(),
        // An answer to the earlier boot is still in flight when the disk that took a voucher is lost.
        Model::new("replayed-answer", 3, 1, &[DiskLoss(&[2])]).with_preparation(|world| {
            open(world);
            world.reboot(2);
            world.deliver_one(2, Kind::Beneficiary);
            let answer = world.take_packet(0, Kind::Funder);
            world.deliver_all();
            let invoice = world.create_invoice(2, 3);
            world.back_up(2);
            world.pay_by_voucher([0, 2], 3, Some(invoice));
            world.deliver_matching(|packet| !packet.is_channel_message());
            world.send(answer);
        }),
        // Both ends may lose the voucher, so only the invoice's status is judged with the second loss. A funder on a
        // disk image cannot know of its own loss.
        Model::new(
            "voucher-lost-at-both-ends",
            3,
            1,
            &[Fault::KeyRestore(&[0]), Fault::FileRestore(0)],
        )
        .with_invariant(|world| world.check_invoices_on_old_beneficiary())
        .with_preparation(|world| {
            open(world);
            let invoice = world.create_invoice(2, 3);
            [0, 2].into_iter().for_each(|node| world.back_up(node));
            world.pay_by_voucher([0, 2], 3, Some(invoice));
        }),
        // The two ends may have no contact until the lock has ended.
        Model::new("filed-by-funder", 3, 1, &[Reboot, DiskLoss(&[2])])
            .with_absences()
            .with_preparation(|world| {
                open_and_pay(world);
                world.pay_by_voucher([0, 2], 7, None);
                world.deliver_one(0, Kind::Funder);
                world.deliver_one(2, Kind::Beneficiary);
                world.deliver_one(0, Kind::Funder);
                world.drop_packets();
                world.restore(2);
                world.deliver_channel_messages();
                world.pass_sync_interval();
                world.drop_packets();
            })
            .with_script(&[PassSyncInterval]),
    ]
}

/// A second virtual channel of 5 cents crosses a direct channel, and 13 cents need both (V16).
fn list_top_up_models() -> Vec<Model> {
    const BOTH: Request = PayByVoucher([0, 2], 13);
    fn top_up(world: &mut World) {
        world.reserve(&[0, 2], 5);
        open_scattered(world);
    }
    let create_model = |name, fault_count, faults: &[Fault]| {
        Model::new(name, 3, fault_count, faults).with_channels(&[[0, 1], [1, 2], [0, 2]])
    };
    vec![
        create_model("top-up", 1, &[Network, Stall]).with_preparation(top_up).with_script(&[
            BOTH,
            PayByVoucher([0, 2], 1),
            CloseReservation(0),
        ]),
        // The first payment makes the funding lock wait, and the second may displace it.
        Model::new("funding-waits-for-payments", 3, 1, &[Reboot, DiskLoss(&[1])])
            .with_preparation(|world| world.set_reachable(1, false))
            .with_script(&[Reserve(PATH, 100)])
            .with_script(&[Pay(&[1, 2], 5), Pay(&[1, 2], 950)]),
        create_model("top-up-disk", 1, &[Reboot, DiskLoss(&[0, 2])])
            .with_channels(&[[0, 1], [1, 2]])
            .with_preparation(|world| {
                world.reserve(PATH, 5);
                open_scattered(world);
            })
            .with_script(&[BOTH]),
        create_model("top-up-dishonest-beneficiary", 1, &[ForgedAnswers(&[0, 2]), Forgery])
            .with_preparation(|world| {
                top_up(world);
                world.set_reachable(2, true);
                world.pay_by_voucher([0, 2], 13, None);
                world.deliver_one(0, Kind::Funder);
                world.deliver_one(2, Kind::Beneficiary);
                world.make_dishonest(2);
                // It ends the second draw's lock without the claim, and may still redeem the first.
                let end = Operation::End { index: 0, claim: None, reason: None };
                world.deliver_forged_list([2, 0], crate::Forgery::Concurrent, &[end]);
            }),
    ]
}

fn list_ledger_models() -> Vec<Model> {
    let close = |name, ends: [usize; 2], force| {
        Model::new(name, 3, 0, &[DiskLoss(&[0, 1, 2])])
            .with_preparation(open_and_pay)
            .with_script(&[SECOND, Close { ends, force }, SyncLedger(ends[0])])
    };
    vec![
        close("first-hop-closes", [1, 0], true),
        close("last-hop-closes", [1, 2], true),
        close("beneficiary-closes", [2, 1], false),
        Model::new("close-while-funding", 3, 0, &[DiskLoss(&[0, 1, 2])])
            .with_script(&[Reserve(PATH, CAPACITY), FIRST])
            .with_script(&[Close { ends: [0, 1], force: true }, SyncLedger(0)]),
        // The beneficiary may consent to the payout before the funding lock arrives.
        Model::new("idle-close-while-funding", 3, 0, &[Reboot, DiskLoss(&[1, 2])])
            .with_script(&[Reserve(PATH, CAPACITY), FIRST])
            .with_script(&[Close { ends: [2, 1], force: true }, SyncLedger(2), SyncLedger(1)]),
        // The restored beneficiary has forgotten its close and its consent.
        Model::new("funding-after-consent", 3, 0, &[Reboot, DiskLoss(&[2])])
            .with_preparation(|world| {
                world.back_up(2);
                world.close_channel(2, 1, true);
                world.sync_ledger(2);
                world.drop_packets();
                world.restore(2);
                world.deliver_all();
            })
            .with_script(&[Reserve(PATH, CAPACITY), FIRST])
            .with_script(&[SyncLedger(1), SyncLedger(2)]),
        Model::new("funding-claim-expiry", 3, 0, &[Reboot, DiskLoss(&[0, 1])])
            .with_preparation(|world| {
                open_and_pay(world);
                (0..2).for_each(|_| world.pass_sync_interval());
                world.drop_packets();
            })
            .with_script(&[const { PassSyncInterval }; 2]),
    ]
}

fn list_dishonest_models() -> Vec<Model> {
    let create_model =
        |name, fault_count, faults: &[Fault]| Model::new(name, 3, fault_count, faults);
    vec![
        create_model("dishonest-funder", 3, &[ForgedVouchers(PATH)]).with_preparation(|world| {
            open(world);
            world.make_dishonest(0);
        }),
        create_model("repeated-funding-lock", 2, &[ForgedVouchers(PATH), Forgery])
            .with_preparation(|world| {
                open(world);
                world.make_dishonest(0);
            }),
        // The lock and the first voucher have one payment id and one secret.
        create_model("voucher-and-lock", 2, &[ForgedVouchers(PATH), ForgedPayment(PATH)])
            .with_preparation(|world| {
                open_scattered(world);
                super::catalog::offer_forged_lock(world);
            }),
        create_model("dishonest-beneficiary", 2, &[ForgedAnswers(PATH), Forgery])
            .with_preparation(|world| {
                open(world);
                world.make_dishonest(2);
            })
            .with_script(&[FIRST]),
        create_model("dishonest-funding-relay", 1, &[Forgery, Reboot])
            .with_preparation(|world| world.make_dishonest(1))
            .with_script(&[Reserve(PATH, CAPACITY), FIRST]),
        // Both ends can sign any claim, and show it to the relay on one side only.
        create_model("funding-collusion", 1, &[Forgery])
            .with_preparation(|world| {
                open_and_pay(world);
                world.make_dishonest(0);
                world.make_dishonest(2);
            })
            .with_script(&[PassSyncInterval]),
        // The colluding ends hold their claim back until around its expiry.
        create_model("late-claim", 1, &[Forgery])
            .with_preparation(|world| {
                open_and_pay(world);
                world.make_dishonest(0);
                world.make_dishonest(2);
                (0..2).for_each(|_| world.pass_sync_interval());
                world.drop_packets();
            })
            .with_script(&[const { PassSyncInterval }; 3]),
        // In the last two, the node that loses its disk is no peer of the dishonest one.
        Model::new("wipe-behind-a-dishonest-relay", 4, 1, &[Forgery, DiskLoss(&[3])])
            .with_preparation(|world| {
                open_long_and_pay(world);
                world.make_dishonest(1);
            }),
        Model::new("wipe-behind-a-dishonest-funder", 4, 1, &[Forgery, DiskLoss(&[2])])
            .with_preparation(|world| {
                open_long_and_pay(world);
                world.make_dishonest(0);
            }),
    ]
}

/// Models that combine everything, for random executions. Nodes 0 and 4 fund node 3 and pay one
/// invoice, and node 3 funds node 0.
pub(super) fn list_walk_models() -> Vec<Model> {
    fn prepare(world: &mut World) {
        world.create_invoice(3, 3);
        world.reserve(LONG_PATH, CAPACITY);
        world.deliver_all();
        world.start_payment([0, 3], 3, world.get_newest_invoice(3));
    }
    let combine = |name, faults: &[Fault]| {
        Model::new(name, 5, 8, faults)
            .with_channels(&[[0, 1], [1, 2], [2, 3], [1, 3], [4, 2]])
            .with_script(&[Voucher, Attempt(&[0, 1, 3]), Voucher])
            .with_script(&[Part(&[0, 1, 3], 1), Part(LONG_PATH, 2)])
            .with_script(&[
                Reserve(&[4, 2, 3], CAPACITY),
                PayByVoucher([4, 3], 3),
                Pay(&[4, 2, 3], 3),
            ])
            .with_script(
                &[&[Reserve(&[3, 2, 1, 0], CAPACITY)][..], &[const { PayByVoucher([3, 0], 2) }; 6]]
                    .concat(),
            )
            .with_script(&[Pay(&[1, 2], 40), Pay(&[2, 1, 0], 50), Reserve(&[0, 1, 2], 7), FIRST])
            .with_script(
                &[
                    &[Reserve(&[4, 2, 1], 5), Reserve(&[4, 2, 3, 1], 6)][..],
                    &[const { PayByVoucher([4, 1], 8) }; 6],
                ]
                .concat(),
            )
            .with_script(&[CloseReservation(3), CloseReservation(0)])
            .with_script(&[Close { ends: [1, 2], force: false }, SyncLedger(1), SyncLedger(2)])
            .with_script(&[Close { ends: [0, 1], force: true }, SyncLedger(0), SyncLedger(1)])
            .with_script(&[Close { ends: [3, 2], force: true }, SyncLedger(3), SyncLedger(2)])
            .with_script(
                &[
                    &[PassDeadline, PassGracePeriod, PassExpiry][..],
                    &[const { PassSyncInterval }; 4],
                ]
                .concat(),
            )
    };
    let dishonest = |name| combine(name, &[Network, Reboot, Stall, Forgery, Forgery]);
    const ALL: &[usize] = &[0, 1, 2, 3, 4];
    vec![
        combine("virtual-honest", &[Network, Reboot, Stall, DiskLoss(ALL), DiskLoss(ALL)])
            .with_preparation(prepare)
            .with_script(&[0, 1, 2, 3, 4, 3, 2, 1, 0].map(BackUp)),
        dishonest("virtual-dishonest-relay").with_preparation(|world| {
            prepare(world);
            world.make_dishonest(2);
        }),
        combine("virtual-dishonest-funder", &[Network, Reboot, Forgery, ForgedVouchers(LONG_PATH)])
            .with_preparation(|world| {
                prepare(world);
                world.make_dishonest(0);
            }),
        combine("virtual-dishonest-payee", &[Network, Reboot, Forgery, ForgedAnswers(LONG_PATH)])
            .with_preparation(|world| {
                prepare(world);
                world.make_dishonest(3);
            }),
        dishonest("virtual-dishonest-ends").with_preparation(|world| {
            prepare(world);
            world.make_dishonest(0);
            world.make_dishonest(3);
        }),
    ]
}
