use super::*;
use crate::link::datagram::Hello;

const BOTH: [bool; 2] = [true; 2];

fn create_table(seed: u8) -> NeighborTable {
    NeighborTable::new(Identity::from_seed(&[seed; 32]), NodeKind::Phone, Instant(0))
}

fn describe_events(table: &mut NeighborTable) -> Vec<&'static str> {
    let describe = |event| match event {
        LinkEvent::LinkUp { kind: LinkKind::Radio, .. } => "up",
        LinkEvent::LinkUp { kind: LinkKind::Internet, .. } => "internet",
        LinkEvent::LinkDown { .. } => "down",
        LinkEvent::Frame { .. } => "frame",
        LinkEvent::Drained { .. } => "drained",
    };
    table.events.drain(..).map(describe).collect()
}

fn poll_output(table: &mut NeighborTable, now: Instant) -> Option<(SocketAddr, Vec<u8>)> {
    table.poll_datagram(now).or_else(|| table.poll_beacon())
}

/// Two tables, of which only the first lists the other.
struct Pair {
    tables: [NeighborTable; 2],
    addresses: [SocketAddr; 2],
    /// What the second table has received.
    delivered: Vec<Vec<u8>>,
}

impl Pair {
    fn new(is_internet: bool) -> Self {
        let addresses = [7000, 7001].map(|port| ([127, 0, 0, 1], port).into());
        let mut tables = [1, 2].map(create_table);
        tables[0].set_listed_addresses(
            Instant(0),
            vec![ListedAddress { address: addresses[1], is_internet }],
        );
        Self { tables, addresses, delivered: Vec::new() }
    }

    fn connect() -> Self {
        let mut pair = Self::new(false);
        assert_eq!(pair.exchange(0, BOTH), [["up"], ["up"]]);
        pair
    }

    /// Exchanges datagrams at `time_s` until none is left, and returns each end's events. End `i` is
    /// heard only if `is_audible[i]`.
    fn exchange(&mut self, time_s: u64, is_audible: [bool; 2]) -> [Vec<&'static str>; 2] {
        let now = Instant(time_s * 1_000_000);
        for index in (0..20).map(|round| round % 2) {
            self.tables[index].handle_timeout(now);
            while let Some((destination, bytes)) = poll_output(&mut self.tables[index], now) {
                if is_audible[index] && destination == self.addresses[1 - index] {
                    self.tables[1 - index].handle_datagram(now, self.addresses[index], &bytes);
                    self.delivered.extend((index == 0).then_some(bytes));
                }
            }
        }
        assert!(
            self.tables.iter().all(|table| table.datagrams.is_empty()),
            "the exchange never ends"
        );
        self.tables.each_mut().map(describe_events)
    }

    fn send_frame(&mut self, index: usize) {
        let link = *self.tables[index].by_link.keys().next().unwrap();
        self.tables[index].send_frame(link, vec![7], 0);
    }
}

#[test]
fn one_entry_makes_a_link_that_carries_frames() {
    let mut pair = Pair::connect();
    pair.send_frame(1);
    assert_eq!(pair.exchange(1, BOTH), [["frame"], ["drained"]]);
    assert_eq!(pair.tables[1].list_links()[0].key, pair.tables[0].identity.key());
    assert_eq!(pair.tables[0].iter_silent_addresses().count(), 0);
}

#[test]
fn link_starts_and_stays_up_with_a_long_round_trip() {
    for (delay_ms, is_listed_twice) in [(2600, false), (2600, true), (7000, false), (7000, true)] {
        let Pair { mut tables, addresses, .. } = Pair::new(false);
        if is_listed_twice {
            let listed = ListedAddress { address: addresses[0], is_internet: false };
            tables[1].set_listed_addresses(Instant(0), vec![listed]);
        }
        let mut in_flight = VecDeque::<(Instant, usize, Vec<u8>)>::new();
        for now in (0..1200).map(|step| Instant(step * 100_000)) {
            while let Some((_, sender, bytes)) = in_flight.pop_front_if(|it| it.0 <= now) {
                tables[1 - sender].handle_datagram(now, addresses[sender], &bytes);
            }
            for (index, table) in tables.iter_mut().enumerate() {
                table.handle_timeout(now);
                while let Some((_, bytes)) = poll_output(table, now) {
                    in_flight.push_back((now + Duration::from_millis(delay_ms), index, bytes));
                }
            }
        }
        let events = tables.each_mut().map(describe_events);
        assert_eq!(events, [["up"], ["up"]], "{delay_ms} ms, listed twice: {is_listed_twice}");
    }
}

#[test]
fn both_ends_see_a_one_way_outage() {
    for is_audible in [[true, false], [false, true]] {
        let mut pair = Pair::connect();
        let mut events = [Vec::new(), Vec::new()];
        for time_s in 1..=10 {
            let is_audible = if time_s < 10 { is_audible } else { BOTH };
            events
                .iter_mut()
                .zip(pair.exchange(time_s, is_audible))
                .for_each(|(all, new)| all.extend(new));
        }
        assert_eq!(events, [["down", "up"], ["down", "up"]]);
    }
}

#[test]
fn peer_sees_a_restart_before_the_timeout_and_keeps_the_kind_of_link() {
    for (index, is_internet, up) in
        [(0, false, "up"), (1, false, "up"), (0, true, "internet"), (1, true, "internet")]
    {
        let mut pair = Pair::new(is_internet);
        assert_eq!(pair.exchange(0, BOTH), [[up], [up]]);
        pair.tables[index].restart_session(Instant(0));
        let events = pair.exchange(1, BOTH);
        assert_eq!((&events[index][..], &events[1 - index][..]), (&[up][..], &["down", up][..]));
    }
}

#[test]
fn link_follows_a_neighbor_to_a_new_address() {
    let mut pair = Pair::connect();
    pair.addresses[0] = ([127, 0, 0, 2], 9).into();
    for time_s in 1..=10 {
        assert!(pair.exchange(time_s, BOTH).iter().all(Vec::is_empty));
    }
    pair.send_frame(1);
    assert_eq!(pair.exchange(11, BOTH), [["frame"], ["drained"]]);
}

#[test]
fn replayed_set_up_leaves_the_next_link_alone() {
    let mut pair = Pair::connect();
    let recorded = std::mem::take(&mut pair.delivered);
    pair.tables[0].restart_session(Instant(0));
    pair.exchange(1, BOTH);
    for bytes in recorded {
        pair.tables[1].handle_datagram(Instant(1_000_000), pair.addresses[0], &bytes);
    }
    pair.send_frame(0);
    assert_eq!(pair.exchange(2, BOTH), [["drained"], ["frame"]]);
}

#[test]
fn claiming_a_key_neither_makes_nor_ends_a_link() {
    let (mut pair, impostor) = (Pair::connect(), Identity::from_seed(&[9; 32]));
    let source = ([127, 0, 0, 9], 9).into();
    for claimed_seed in [1, 3] {
        let (table, sender) =
            (&mut pair.tables[1], create_table(claimed_seed).describe_self(false));
        table.handle_beacon(Instant(0), source, sender, None);
        let echo = table.neighbors[&(sender.key, false)].own_session;
        let digest =
            crate::link::datagram::hash_hello(&sender, &table.identity.key(), [[5; 8], echo]);
        let proof = Some((echo, impostor.sign(&digest)));
        table.handle_hello(
            Instant(0),
            source,
            Hello { sender, session: [5; 8], proof, is_confirmed: true },
        );
    }
    pair.send_frame(1);
    assert_eq!(pair.exchange(1, BOTH), [["frame"], ["drained"]]);
}

#[test]
fn removing_a_listed_address_ends_its_link() {
    let mut pair = Pair::connect();
    pair.exchange(1, BOTH);
    pair.tables[0].set_listed_addresses(Instant(0), Vec::new());
    let events = (2..=10).flat_map(|time_s| pair.exchange(time_s, BOTH)).flatten();
    assert_eq!(Vec::from_iter(events), ["down", "down"]);
}

#[test]
fn phone_at_its_limit_refuses_phones_and_takes_kiosks() {
    let mut table = create_table(0);
    for (seed, kind) in (1..=65).map(|seed| (seed, NodeKind::Phone)).chain([(66, NodeKind::Kiosk)])
    {
        let mut pair = Pair::new(false);
        pair.tables[0] =
            NeighborTable { listed: pair.tables[0].listed.clone(), kind, ..create_table(seed) };
        std::mem::swap(&mut pair.tables[1], &mut table);
        pair.exchange(0, BOTH);
        std::mem::swap(&mut pair.tables[1], &mut table);
        assert_eq!(pair.tables[0].has_link(), seed != 65, "{seed}");
    }
    assert_eq!(
        table.list_warnings(),
        ["Some devices get no link, because this one already has 65."]
    );
}

/// Runs one second of a network on which the port of each table is its index.
fn run_multicast_network(tables: &mut [NeighborTable], time_s: u64, has_beacons: bool) {
    run_segments(tables, time_s, |_, _| has_beacons);
}

/// The same, where `hears_beacon` selects by the indices of sender and receiver.
fn run_segments(
    tables: &mut [NeighborTable],
    time_s: u64,
    hears_beacon: impl Fn(usize, usize) -> bool,
) {
    let now = Instant(time_s * 1_000_000);
    let get_address = |index| SocketAddr::from(([127, 0, 0, 1], index as u16));
    for index in 0..tables.len() {
        tables[index].handle_timeout(now);
        let beacon = tables[index].make_multicast_beacon(index as u16);
        for (_, table) in tables.iter_mut().enumerate().filter(|it| hears_beacon(index, it.0)) {
            table.handle_datagram(now, get_address(index), &beacon);
        }
    }
    while let Some(index) = tables.iter().position(|table| !table.datagrams.is_empty()) {
        while let Some((destination, bytes)) = tables[index].poll_datagram(now) {
            tables[usize::from(destination.port())].handle_datagram(
                now,
                get_address(index),
                &bytes,
            );
        }
    }
}

#[test]
fn phones_join_a_network_whose_phones_are_at_their_limit() {
    let mut tables = Vec::from_iter((0..65).map(create_table));
    run_multicast_network(&mut tables, 0, true);
    assert!(tables.iter().all(|table| table.by_link.len() == 64));
    tables.extend((65..75).map(create_table));
    (1..=20).for_each(|time_s| run_multicast_network(&mut tables, time_s, time_s % 5 == 0));
    for table in &tables[65..] {
        let links =
            table.neighbors.values().filter(|it| it.link.is_some() && it.address.port() < 65);
        let (requested, granted): (Vec<_>, Vec<_>) =
            links.partition(|it| it.requested_at.is_some());
        assert_eq!(requested.len(), 4, "requested links to the earlier phones");
        assert!(granted.len() <= 1, "only its predecessor on the ring asks a phone for a link");
    }
    assert!(!tables.iter_mut().flat_map(describe_events).any(|event| event == "down"));
}

#[test]
fn link_requests_leave_links_for_kiosks() {
    let mut tables = vec![create_table(0)];
    for seed in 1..=100 {
        let kind = if seed == 100 { NodeKind::Kiosk } else { NodeKind::Phone };
        let mut table = NeighborTable { kind, ..create_table(seed) };
        let request = Datagram::LinkRequest(table.describe_self(false));
        table.datagrams.push_back((([127, 0, 0, 1], 0).into(), request.encode()));
        tables.push(table);
        run_multicast_network(&mut tables, 0, false);
        assert_eq!(tables[usize::from(seed)].has_link(), !(97..100).contains(&seed), "{seed}");
    }
}

#[test]
fn two_segments_whose_phones_are_at_their_limit_get_a_link() {
    let mut tables = Vec::from_iter((0..130).map(create_table));
    run_segments(&mut tables, 1, |sender, receiver| sender / 65 == receiver / 65);
    assert!(tables.iter().all(|table| table.by_link.len() == 64));
    (2..=20).for_each(|time_s| run_multicast_network(&mut tables, time_s, time_s % 5 == 0));
    let mut neighbors = tables[65..].iter().flat_map(|table| table.neighbors.values());
    assert!(
        neighbors.any(|it| it.link.is_some() && it.address.port() < 65),
        "no link joins the segments"
    );
}

fn create_numbered_kiosk(number: u16) -> NeighborTable {
    let seed = std::array::from_fn(|index| *number.to_le_bytes().get(index).unwrap_or(&0xee));
    NeighborTable::new(Identity::from_seed(&seed), NodeKind::Kiosk, Instant(0))
}

/// Whether the kiosk `number` at `source` gets a link with `table`.
fn try_connect(table: &mut NeighborTable, number: u16, source: &str, time_s: u64) -> bool {
    try_connect_table(table, create_numbered_kiosk(number), source, time_s)
}

fn try_connect_table(
    table: &mut NeighborTable,
    newcomer: NeighborTable,
    source: &str,
    time_s: u64,
) -> bool {
    let mut pair = Pair::new(false);
    pair.addresses[0] = source.parse().unwrap();
    pair.tables[0] = NeighborTable { listed: pair.tables[0].listed.clone(), ..newcomer };
    std::mem::swap(&mut pair.tables[1], table);
    pair.exchange(time_s, BOTH);
    std::mem::swap(&mut pair.tables[1], table);
    table.list_links().iter().any(|link| link.key == pair.tables[0].identity.key())
}

fn create_table_with_listed_address(address: &str) -> NeighborTable {
    let listed = vec![ListedAddress { address: address.parse().unwrap(), is_internet: false }];
    NeighborTable { listed, ..create_table(0) }
}

#[test]
fn source_with_all_links_loses_one_to_a_newcomer() {
    for (pattern, newcomer) in [
        ("127.0.0.2:1", "127.0.0.2:2"),
        ("127.0.0.2:N", "127.0.0.3:1"),
        ("[2001:db8::N]:1", "[2001:db8:1::1]:1"),
        ("127.0.1.N:1", "127.0.0.9:9"),
    ] {
        let mut table = create_table_with_listed_address("127.0.0.9:9");
        for number in 1..=140 {
            if number == 130 {
                assert!(try_connect(&mut table, 0, newcomer, 0), "{newcomer} gets no link");
            }
            let source = pattern.replace('N', &number.to_string());
            assert_eq!(try_connect(&mut table, number, &source, 0), number <= 128, "{source}");
        }
        assert_eq!(table.by_link.len(), 128);
        assert!(table.list_links().iter().any(|link| link.address == newcomer));
    }
}

#[test]
fn unsigned_hello_replaces_no_link() {
    let mut table = create_table(0);
    assert!((1..=128).all(|number| try_connect(&mut table, number, "127.0.0.2:1", 0)));
    let sender = create_numbered_kiosk(0).describe_self(false);
    let hello = Hello { sender, session: [5; 8], proof: None, is_confirmed: true };
    table.handle_hello(Instant(0), ([127, 0, 0, 3], 1).into(), hello);
    assert_eq!(table.by_link.len(), 128);
}

#[test]
fn beacons_of_one_host_starve_no_other_source() {
    let mut table = create_table_with_listed_address("127.0.0.2:9");
    let senders =
        Vec::from_iter((10..3000).map(|it| create_numbered_kiosk(it).describe_self(false)));
    for time_s in 0..4 {
        for (port, sender) in (10..).zip(&senders) {
            if !table.neighbors.contains_key(&(sender.key, false)) {
                let source = ([127, 0, 0, 2], port).into();
                table.handle_beacon(Instant(time_s * 1_000_000), source, *sender, None);
            }
        }
    }
    assert!(try_connect(&mut table, 0, "127.0.0.3:1", 3), "another host gets no link");
    assert!(try_connect(&mut table, 1, "127.0.0.2:9", 3), "a listed address gets no link");
}

/// Gives `table` the credential of the ledger with `ledger_seed`.
fn certify_table(mut table: NeighborTable, ledger_seed: u8) -> NeighborTable {
    let ledger = Identity::from_seed(&[ledger_seed; 32]);
    let credential = Credential::issue(&ledger, table.identity.key(), table.kind);
    table.set_certification((Some(ledger.key()), Some(credential)));
    table
}

#[test]
fn host_with_many_addresses_leaves_half_of_the_links_to_certified_neighbors() {
    let mut table = certify_table(create_table(0), 200);
    for number in 1..=128 {
        assert!(try_connect(&mut table, number, &format!("127.0.1.{number}:1"), 0));
    }
    let forger = certify_table(create_numbered_kiosk(129), 201);
    assert!(!try_connect_table(&mut table, forger, "127.0.0.8:1", 0), "another ledger counts");
    for port in 1..=65 {
        let neighbor = certify_table(create_numbered_kiosk(1000 + port), 200);
        let is_linked = try_connect_table(&mut table, neighbor, &format!("127.0.0.9:{port}"), 0);
        assert_eq!(is_linked, port <= 64, "certified neighbor {port}");
    }
    // The certified neighbors share one IP address, as behind a NAT.
    assert!(!try_connect(&mut table, 130, "127.0.2.1:1", 0), "a certified link was replaced");
    assert_eq!(table.by_link.len(), 128);
}

#[test]
fn beacon_with_a_credential_fits_the_buffer_of_discovery() {
    let beacon = certify_table(create_table(0), 200).make_multicast_beacon(u16::MAX);
    assert!(beacon.len() < crate::link::discovery::BUFFER_BYTES, "{} bytes", beacon.len());
}

#[test]
fn two_segments_of_130_phones_get_a_link() {
    let create_phone =
        |number| NeighborTable { kind: NodeKind::Phone, ..create_numbered_kiosk(number) };
    let mut tables = Vec::from_iter((0..260).map(create_phone));
    for time_s in 0..=60 {
        run_segments(&mut tables, time_s, |sender, receiver| {
            time_s % 5 == 0 && (time_s > 30 || sender / 130 == receiver / 130)
        });
    }
    let mut neighbors = tables[130..].iter().flat_map(|table| table.neighbors.values());
    assert!(
        neighbors.any(|it| it.link.is_some() && it.address.port() < 130),
        "no link joins the segments"
    );
}
