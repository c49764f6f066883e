//! The models in which the nodes stay apart for months after a disk loss.

use super::Model;
use super::steps::Fault::DiskLoss;
use super::steps::Request::{CloseReservation, Pay, PayByVoucher};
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
