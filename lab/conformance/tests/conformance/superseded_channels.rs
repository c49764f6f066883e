//! A channel that has a successor is paid out, whatever two restored ends hold of it (S2).

use meshpay_conformance::{Kind, Setup, Status, World};

const ENDS: [usize; 2] = [0, 1];

/// Node 1 has only its key and the successor's certificate. Node 0 has a backup from before the close.
fn create_restored_ends() -> World {
    let mut world = World::new(&Setup::build_line(2));
    world.back_up(0);
    world.reopen_channel(ENDS);
    world.drop_packets();
    world.restore_key(1);
    world.run_until_stable(|_| true).unwrap();
    world.restore(0);
    world
}

/// Delivers all but the certificates of node 1, so node 0 learns no successor.
fn run_without_successor(world: &mut World) {
    world.run_until_stable(|it| it.sender == 0 || it.get_kind() != Kind::Certificate).unwrap();
    assert_eq!(ENDS.map(|node| world.get_engine(node).iter_channels().count()), [1, 2]);
}

#[test]
fn payment_is_not_committed_on_a_channel_whose_successor_the_payee_knows() {
    // An update goes to the newest channel, so the lock must arrive in a resume: the first or a later one.
    for pays_after_resume in [false, true] {
        let mut world = create_restored_ends();
        if pays_after_resume {
            run_without_successor(&mut world);
        }
        let payment = world.pay(&ENDS, 4);
        for _ in 0..3 {
            run_without_successor(&mut world);
            assert!(!world.was_shown(payment, Status::Committed), "commit on a paid-out channel");
            assert_eq!(world.count_sales(payment), 0);
            world.reboot(1);
        }
    }
}

#[test]
fn repeated_resume_of_a_superseded_channel_draws_the_successor() {
    let mut world = create_restored_ends();
    run_without_successor(&mut world);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_channel(0, 1).id, world.get_channel(1, 0).id);
    let payment = world.pay(&ENDS, 4);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    assert_eq!(world.assert_heals(), [-4, 4]);
}
