//! A kiosk's map across boots.

use meshpay_mesh::{Event, PathEstimate};

use crate::network::{Network, get_address};

/// A square grid of kiosks that have stored their maps, and two phones without links.
fn build_grid(width: usize) -> Network {
    let mut network = Network::new(&format!("{}PP", "K".repeat(width * width)));
    for line in 0..width {
        network.connect_path(&Vec::from_iter((0..width).map(|index| line * width + index)));
        network.connect_path(&Vec::from_iter((0..width).map(|index| index * width + line)));
    }
    network.run_for_ms(100_000);
    network
}

#[test]
fn frames_of_a_kiosk_after_a_boot_of_the_town_do_not_grow_with_the_town() {
    let [small_count, large_count] = [6, 12].map(|width| {
        let (mut network, kiosk_count) = (build_grid(width), width * width);
        let frame_count = network.count_frames();
        network.reboot_with_maps(&Vec::from_iter(0..kiosk_count));
        network.run_for_ms(100);
        assert!(network.is_delivered(0, kiosk_count - 1, 500), "width {width}");
        network.run_for_ms(4000);
        (network.count_frames() - frame_count) / kiosk_count
    });
    assert!(large_count < 3 * small_count / 2, "{small_count} and {large_count} frames per kiosk");
}

#[test]
fn phone_is_found_after_its_resolvers_have_booted_with_stored_maps() {
    let (mut network, [alice, bob]) = (build_grid(4), [16, 17]);
    network.connect(alice, 0);
    network.connect(bob, 15);
    network.run_for_ms(100_000);
    for kiosk in 0..15 {
        network.reboot_with_maps(&[kiosk]);
        network.run_for_ms(1000);
    }
    network.run_for_ms(5000);
    assert!(network.is_delivered(alice, bob, 1000));
}

#[test]
fn kiosk_with_an_old_map_learns_of_a_distant_new_kiosk() {
    let mut network = Network::new(&"K".repeat(12));
    let links = network.connect_path(&Vec::from_iter(0..11));
    network.run_for_ms(100_000);
    network.disconnect(links[0]);
    network.connect(10, 11);
    network.run_for_ms(10_000);
    network.reboot_with_maps(&[0]);
    network.connect(0, 1);
    network.run_for_ms(1000);
    assert!(network.is_delivered(0, 11, 500));
}

#[test]
fn kiosk_that_does_not_boot_with_the_town_leaves_the_maps() {
    let mut network = Network::new("KKKK");
    let links = network.connect_path(&[0, 1, 2, 3]);
    network.run_for_ms(100_000);
    network.disconnect(links[2]);
    network.reboot_with_maps(&[0, 1, 2]);
    for (delay_ms, is_live) in [(1000, true), (65_000, false)] {
        network.run_for_ms(delay_ms);
        let estimate = network.meshes[0].estimate_path(network.now, get_address(3), None);
        assert_eq!(matches!(estimate, PathEstimate::Live { .. }), is_live);
    }
}

#[test]
fn damaged_or_foreign_map_is_refused() {
    let mut network = build_grid(2);
    let Some((_, kiosk, Event::StoreMap(bytes))) =
        network.events.iter().find(|event| matches!(event.2, Event::StoreMap(_))).cloned()
    else {
        panic!("no map was stored");
    };
    let mut mesh = network.create_mesh(kiosk);
    assert!(mesh.restore_map(network.now, &bytes[..bytes.len() - 1]).is_err());
    let mut other = Network::new("KKKKK").create_mesh(4);
    assert!(other.restore_map(network.now, &bytes).is_err());
    assert_eq!(mesh.restore_map(network.now, &bytes), Ok(()));
}

#[test]
fn phone_away_from_its_anchor_is_found_after_a_boot_of_the_town() {
    let (mut network, [alice, bob]) = (build_grid(12), [144, 145]);
    network.connect(alice, 0);
    let link = network.connect(bob, 143);
    network.run_for_ms(60_000);
    network.disconnect(link);
    network.connect(bob, 142);
    network.run_for_ms(5000);
    network.reboot_with_maps(&Vec::from_iter(0..144));
    network.run_for_ms(4000);
    assert!(network.is_delivered(alice, bob, 1500), "no resolver has the phone's binding");
}

#[test]
fn kiosks_that_boot_with_the_maps_of_different_towns_learn_each_other() {
    let mut network = Network::new("KKKKKK");
    let links = [0, 1, 2].map(|kiosk| network.connect(kiosk, kiosk + 3));
    network.run_for_ms(100_000);
    links.into_iter().for_each(|link| network.disconnect(link));
    network.reboot_with_maps(&[0, 1, 2]);
    for kiosk in [1, 2] {
        network.connect(kiosk - 1, kiosk);
        network.run_for_ms(2000);
    }
    assert!(network.is_delivered(2, 0, 500));
    assert!(network.is_delivered(0, 2, 500));
}

#[test]
fn kiosk_learns_a_kiosk_that_only_its_own_stored_map_lacks_in_a_boot_of_the_town() {
    let mut network = Network::new("KKKK");
    let links = network.connect_path(&[0, 1, 2]);
    network.run_for_ms(100_000);
    network.disconnect(links[0]);
    network.connect(2, 3);
    network.run_for_ms(300_000);
    network.reboot_with_maps(&[0, 1, 2, 3]);
    network.connect(0, 1);
    network.run_for_ms(20_000);
    let estimate = network.meshes[0].estimate_path(network.now, get_address(3), None);
    assert!(matches!(estimate, PathEstimate::Live { .. }), "{estimate:?}");
}
