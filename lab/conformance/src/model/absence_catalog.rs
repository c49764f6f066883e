//! The models in which the nodes stay apart for months after a disk loss.

use super::Model;
use super::steps::Fault::{DiskLoss, Network, Reboot};
use super::steps::Request::{BackUp, CloseReservation, Pay, PayByVoucher};
use crate::World;

const PATH: &[usize] = &[0, 1, 2];

fn back_up_all(world: &mut World) {
    world.iter_nodes().for_each(|node| world.back_up(node));
}

pub(super) fn list_absence_models() -> Vec<Model> {
    let lose_disk = |name| Model::new(name, 3, 1, &[DiskLoss(PATH)]).with_absences();
    vec![
        lose_disk("absence-after-payment").with_script(&[Pay(PATH, 10)]),
        lose_disk("absence-after-voucher")
            .with_preparation(|world| {
                world.reserve(PATH, 10);
                world.deliver_all();
                back_up_all(world);
                world.set_all_unreachable();
            })
            .with_script(&[PayByVoucher([0, 2], 3), CloseReservation(0)]),
    ]
}

/// Payments of both kinds cross two relays in both directions. The absences follow each fault.
pub(super) fn list_walk_models() -> Vec<Model> {
    const LINE: &[usize] = &[0, 1, 2, 3];
    let model =
        Model::new("mixed-absences", 4, 8, &[Network, Reboot, DiskLoss(LINE), DiskLoss(LINE)])
            .with_absences()
            .with_preparation(|world| {
                world.reserve(LINE, 10);
                world.deliver_all();
                for path in [LINE, &[3, 2, 1, 0]] {
                    world.pay(path, 10);
                }
                world.deliver_channel_messages();
            })
            .with_script(&[Pay(LINE, 20), Pay(&[3, 2, 1], 30), Pay(PATH, 40)])
            .with_script(&[PayByVoucher([0, 3], 3), PayByVoucher([0, 3], 4), CloseReservation(0)])
            .with_script(&[0, 1, 2, 3].map(BackUp));
    vec![model]
}
