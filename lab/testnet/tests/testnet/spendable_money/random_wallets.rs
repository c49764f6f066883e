//! In an idle town, a quote succeeds exactly if its payment does, and each shown maximum is payable.

use std::ops::Range;

use meshpay_protocol::codec::hash;

use super::*;

/// Has a wide channel from the relay and one from the hub, so that only the payer's own channels limit it.
const SHOP: NodeIndex = 4;
/// A phone whose only channel is that with the payer.
const FRIEND: NodeIndex = 5;
const WIDE_CENTS: u64 = 200_000;

struct Random {
    seed: u64,
    draw_count: u64,
}

impl Random {
    fn draw_below(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        u64::from_le_bytes(hash("test-draw", &(self.seed, self.draw_count)).truncate()) % limit
    }

    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.draw_below(values.len() as u64) as usize]
    }
}

/// Starts the town of `seed`, which decides the payer's kinds of channel, their expiry, the vendor's channels and the clocks.
fn start_town(seed: u64) -> (TestNetwork, Random) {
    let mut random = Random { seed, draw_count: 0 };
    let hub_cents = Vec::from_iter((0..random.draw_below(3)).map(|_| random.choose(&[1000, 4000])));
    let reserved_cents = random.choose(&[0, 0, 200]);
    let own_cents = random.choose(&[10, 1500]) + reserved_cents + hub_cents.iter().sum::<u64>();
    let last_relays = Vec::from_iter(6..6 + random.choose(&[0, 1, 2, 9]));
    let mut channels =
        vec![([PAYER, RELAY], own_cents), ([PAYER, FRIEND], random.choose(&[1, 400]))];
    channels.extend([[RELAY, HUB], [RELAY, SHOP], [HUB, SHOP]].map(|nodes| (nodes, WIDE_CENTS)));
    let last_cents = if last_relays.len() > 2 { 400 } else { 2000 };
    channels.push(([HUB, VENDOR], 1000));
    channels
        .extend(last_relays.iter().flat_map(|&it| [([HUB, it], 5000), ([it, VENDOR], last_cents)]));
    let mut setup = create_setup(&channels, &[&last_relays[..], &[RELAY, HUB]].concat());
    setup.seed = seed;
    setup.links.extend([[PAYER, HUB], [PAYER, VENDOR]]);
    let mut add_channel = |nodes, cents, is_private| {
        setup.channels.push(ChannelPlan { nodes, deposits: [cents, 0].map(Amount), is_private })
    };
    if random.choose(&[false, true]) {
        add_channel([PAYER, VENDOR], 700, true);
    }
    let is_hub_private = random.choose(&[None, Some(false), Some(true)]);
    is_hub_private.inspect(|&is_private| add_channel([HUB, PAYER], 2500, is_private));
    let mut network = setup.start();
    for cents in hub_cents {
        network.open_hub_channel(PAYER, HUB, cents);
    }
    if reserved_cents > 0 {
        network.open_reservation(PAYER, VENDOR, reserved_cents);
    }
    if is_hub_private.is_some() {
        network.pay_invoice(HUB, PAYER, 2500);
    }
    for node in [PAYER, HUB] {
        network.set_ledger_reachable(node, random.choose(&[false, true]));
        network.set_clock_offset(node, random.choose(&[-6, 0, 0, 6]) * DAY.as_secs() as i64);
    }
    age_reservations(&mut network, random.choose(&[45 * SECOND, 5 * MINUTE, 5 * DAY, 13 * DAY]));
    (network, random)
}

/// Returns whether the payment of `seed` is saved.
fn check_quote(seed: u64) -> bool {
    let start_sale = || {
        let (mut network, mut random) = start_town(seed);
        let payable_cents = network.probe_funds(PAYER).max_payable.0;
        let cents = match random.draw_below(3) {
            0 => payable_cents.saturating_sub(random.draw_below(100)),
            _ => random.draw_below(payable_cents + 1500),
        };
        let (_, invoice) =
            network.create_invoice(random.choose(&[VENDOR, VENDOR, SHOP]), cents + 1);
        (network, invoice, random.choose(&[30 * SECOND, 6 * MINUTE]))
    };
    let (mut network, invoice, timeout) = start_sale();
    let quote = network.request_quote(PAYER, &invoice, None, Some(timeout / 2)).map(|it| it.fee);
    if quote.is_ok() {
        assert_eq!(pay_within(&mut network, &invoice, timeout), quote, "seed is {seed}");
    }
    // This payment has no quoted routes to try first.
    let (mut network, invoice, timeout) = start_sale();
    let result = pay_within(&mut network, &invoice, timeout);
    let reasons = [quote, result].map(|it| it.err().map(|reason| reason.as_str()));
    assert_eq!(reasons[0], reasons[1], "seed is {seed}: {quote:?} is quoted for {result:?}");
    result.is_ok()
}

fn check_maximum(seed: u64) {
    let (mut network, mut random) = start_town(seed);
    let funds = network.probe_funds(PAYER);
    let (payee, amount) = match random.choose(&[SHOP, SHOP, SHOP, VENDOR, FRIEND, HUB]) {
        SHOP => (SHOP, random.choose(&[funds.max_payable, funds.max_payable, funds.max_sendable])),
        payee => {
            let (key, address) = (network.get_info(payee).key, network.get_address(payee));
            let peer = funds.peers.iter().find(|peer| peer.key == key);
            let limit = peer.map(|peer| peer.compute_payable()).filter(|it| *it > Amount::ZERO);
            let mut quote_all = || network.request_quote(PAYER, &address, None, None).ok();
            (payee, limit.or_else(|| Some(quote_all()?.amount)).unwrap_or_default())
        }
    };
    if amount > Amount::ZERO {
        let (_, invoice) = network.create_invoice(payee, amount.0);
        let result = pay_within(&mut network, &invoice, 30 * SECOND);
        assert!(result.is_ok(), "seed is {seed}: {amount} to node {payee} fail with {result:?}");
    }
}

fn check_seeds(seeds: Range<u64>) {
    seeds.clone().for_each(check_maximum);
    let paid_count = seeds.clone().filter(|seed| check_quote(*seed)).count();
    let seed_count = seeds.count();
    assert!((seed_count / 4..=seed_count * 3 / 4).contains(&paid_count), "{paid_count} are paid");
}

#[test]
fn quotes_and_maxima_are_true_for_random_wallets() {
    check_seeds(0..30);
}

#[test]
#[ignore = "slow"]
fn quotes_and_maxima_are_true_for_more_random_wallets() {
    check_seeds(30..200);
}
