//! The models of a payment and its retries, of which at most one is paid (S11).
//!
//! A client runs two ids of a series at once only across a disk loss. Most models omit that loss,
//! since the payee cannot see it.

use super::Model;
use super::steps::Fault::{DiskLoss, Network, Reboot, Stall};
use super::steps::Request::PayInSeries;
use crate::{Kind, World};

const ONE_HOP: &[usize] = &[0, 1];

fn deliver_until_committed(world: &mut World) {
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
}

/// The secrets of the two ids are in flight, in this order.
fn commit_both<const FIRST: u16, const SECOND: u16>(world: &mut World) {
    world.pay_in_series(ONE_HOP, FIRST);
    world.pay_in_series(ONE_HOP, SECOND);
    deliver_until_committed(world);
}

pub(super) fn list_series_models() -> Vec<Model> {
    let race = |name, prepare| {
        Model::new(name, 2, 1, &[Network, Reboot, Stall, DiskLoss(&[0])]).with_preparation(prepare)
    };
    vec![
        // The backup precedes the first id's failure, so the restored payer derives that id again.
        Model::new("series-after-restore", 3, 1, &[Network, Reboot, Stall])
            .with_channels(&[[0, 1], [1, 2], [0, 2]])
            .with_preparation(|world| {
                world.back_up(0);
                world.pay_in_series(&[0, 1, 2], 1);
                deliver_until_committed(world);
                world.restore(0);
                world.deliver_channel_messages();
            })
            .with_script(&[PayInSeries(&[0, 2], 0)]),
        race("series-first-and-retry", commit_both::<0, 1>),
        race("series-two-retries", commit_both::<2, 1>),
        race("series-split", |world| {
            let retry = world.start_series_payment([0, 1], 10, 1);
            world.start_part(retry, ONE_HOP, 4);
            world.start_part(retry, ONE_HOP, 6);
            world.pay_in_series(ONE_HOP, 0);
            deliver_until_committed(world);
        }),
        race("series-voucher", |world| {
            world.reserve(ONE_HOP, 100);
            world.pay_in_series(ONE_HOP, 1);
            deliver_until_committed(world);
            let secrets = world.take_packets(|_| true);
            let first = world.start_series_payment([0, 1], 10, 0);
            world.request_voucher(first);
            while !world.was_shown(first, crate::Status::Committed) {
                let packet = world.remove_packet(0);
                world.deliver(&packet);
            }
            secrets.into_iter().for_each(|packet| world.send(packet));
        }),
    ]
}
