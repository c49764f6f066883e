//! Targets for the mesh and the router. An input is a series of messages from one neighbor, and
//! each record's tag is the time before it.

use std::sync::LazyLock;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, LinkKind, NodeKind};
use meshpay_mesh::{Event, Mesh, MeshConfig, Message, Priority};
use meshpay_protocol::{Amount, Identity};
use meshpay_routing::{
    ChannelInfo, Output, PathEstimate, Radio, Router, RouterConfig, RouterOptions, SearchId,
    SearchRequest,
};

use super::{Target, encode_record, iter_records};

const TICK: Duration = Duration::from_millis(100);
const TICK_COUNT: u32 = 100;
const LINK: LinkId = LinkId(0);
const MTU_BYTES: usize = 200;
/// The kinds of the receiver and of its neighbor, selected by the first byte of an input.
const KINDS: [[NodeKind; 2]; 3] = [
    [NodeKind::Kiosk, NodeKind::Kiosk],
    [NodeKind::Kiosk, NodeKind::Phone],
    [NodeKind::Phone, NodeKind::Kiosk],
];

fn get_address(node: u8) -> Address {
    get_identity(node).address()
}

fn get_identity(node: u8) -> &'static Identity {
    static IDENTITIES: LazyLock<[Identity; 16]> =
        LazyLock::new(|| std::array::from_fn(|index| Identity::from_seed(&[index as u8; 32])));
    &IDENTITIES[usize::from(node)]
}

/// A mesh with one link, and a message each for its neighbor and for an absent node.
fn create_mesh(node: u8, kind: NodeKind) -> Mesh {
    let mut mesh =
        Mesh::new(MeshConfig::new(get_identity(node).clone(), kind), [node; 32], Instant(0));
    mesh.handle_link_up(Instant(0), LINK, LinkKind::Radio, MTU_BYTES);
    for peer in [1 - node, 9].map(get_identity) {
        let destination = peer.address();
        mesh.add_peer(peer.key(), NodeKind::Phone);
        let (priority, lifetime, payload) =
            (Priority::Lock, Duration::from_secs(600), vec![7; 2 * MTU_BYTES]);
        mesh.send(
            Instant(0),
            Message {
                destination,
                locator: None,
                priority,
                is_deferrable: false,
                lifetime,
                carry: Some(Default::default()),
                topic: Some(1),
                payload,
            },
        );
    }
    mesh
}

/// Fires the timers that are due, and returns the frames to transmit.
fn run_mesh(mesh: &mut Mesh, now: Instant) -> Vec<Vec<u8>> {
    if mesh.get_next_deadline().is_some_and(|deadline| deadline <= now) {
        mesh.handle_timeout(now);
    }
    let frames: Vec<_> =
        std::iter::from_fn(|| mesh.poll_frame(now)).map(|frame| frame.bytes).collect();
    assert!(frames.iter().all(|frame| frame.len() <= MTU_BYTES));
    mesh.handle_link_drained(now, LINK, frames.len());
    frames
}

/// Radio frames.
pub(super) const MESH: Target = Target {
    name: "mesh",
    run: |input| {
        let Some((selector, input)) = input.split_first() else { return false };
        let mut mesh = create_mesh(0, KINDS[usize::from(*selector) % KINDS.len()][0]);
        let mut now = Instant(0);
        for (tick_count, frame) in iter_records(input) {
            now = now + TICK * u32::from(tick_count);
            run_mesh(&mut mesh, now);
            mesh.handle_frame(now, LINK, frame);
        }
        run_mesh(&mut mesh, now + Duration::from_secs(60));
        mesh.handle_link_down(now + Duration::from_secs(60), LINK);
        std::iter::from_fn(|| mesh.poll_event())
            .any(|event| matches!(event, Event::Delivered { .. }))
    },
    list_seeds: || {
        let record_session = |(selector, kinds): (u8, [NodeKind; 2])| {
            let [mut receiver, mut sender] =
                [0, 1].map(|node| create_mesh(node, kinds[usize::from(node)]));
            let (mut seed, mut last_tick) = (vec![selector], 0);
            for tick in 0..TICK_COUNT {
                let now = Instant(0) + TICK * tick;
                for frame in run_mesh(&mut receiver, now) {
                    sender.handle_frame(now, LINK, &frame);
                }
                for frame in run_mesh(&mut sender, now) {
                    receiver.handle_frame(now, LINK, &frame);
                    seed.extend(encode_record((tick - last_tick) as u8, &frame));
                    last_tick = tick;
                }
            }
            seed
        };
        (0..).zip(KINDS).map(record_session).collect()
    },
};

struct LiveRadio;

impl Radio for LiveRadio {
    fn estimate_path(&self, _: Address) -> PathEstimate {
        PathEstimate::Live { latency: TICK, hop_count: 1 }
    }
}

const DEADLINE: Instant = Instant(600_000_000);
const MAX_HOP_COUNT: u8 = 6;

/// Node `node` of a line, in search of a node that is not on the line.
fn create_router(node: u8) -> Router {
    let (kind, options) = (NodeKind::Kiosk, RouterOptions::default());
    let config = RouterConfig {
        address: get_address(node),
        kind,
        fees: Default::default(),
        max_hop_count: MAX_HOP_COUNT,
        options,
    };
    let mut router = Router::new(config, [node; 32], Instant(0));
    for peer in [node - 1, node + 1].map(get_address) {
        let channel = ChannelInfo {
            is_pending: false,
            peer,
            peer_kind: kind,
            outbound: Amount(500),
            inbound: Amount(500),
            locked: Amount(0),
            offered_lock_count: 0,
            is_usable: true,
            is_resuming: false,
        };
        router.update_channel(Instant(0), channel);
    }
    router.start_search(
        Instant(0),
        SearchId(0),
        create_request(get_address(9), &[], 100),
        &LiveRadio,
    );
    router
}

/// Fires the timers that are due, and returns the messages to `receiver`.
fn run_router(router: &mut Router, now: Instant, receiver: u8) -> Vec<Vec<u8>> {
    if router.get_next_deadline().is_some_and(|deadline| deadline <= now) {
        router.handle_timeout(now, &LiveRadio);
    }
    let mut payloads = Vec::new();
    while let Some(output) = router.poll_output() {
        match output {
            Output::Send { destination, payload, .. } if destination == get_address(receiver) => {
                payloads.push(payload)
            }
            Output::Attempt { route, .. } => {
                assert!((1..=usize::from(MAX_HOP_COUNT)).contains(&route.len()))
            }
            _ => {}
        }
    }
    payloads
}

/// Routing messages. Each record is also tried as the hints of an invoice.
pub(super) const ROUTING: Target = Target {
    name: "routing",
    run: |input| {
        let (mut router, mut now, mut is_accepted) = (create_router(1), Instant(0), false);
        for (search, (tick_count, bytes)) in (1..64).map(SearchId).zip(iter_records(input)) {
            now = now + TICK * u32::from(tick_count);
            run_router(&mut router, now, 2);
            is_accepted |= router.handle_message(now, get_address(2), bytes, &LiveRadio).is_ok();
            router.start_search(
                now,
                search,
                create_request(get_address(4), bytes, 100),
                &LiveRadio,
            );
        }
        run_router(&mut router, now + Duration::from_secs(60), 2);
        assert!(router.get_hints(now, 160, Some(100), &LiveRadio).len() <= 160);
        is_accepted
    },
    list_seeds: || {
        let [mut receiver, mut sender] = [1, 2].map(create_router);
        let mut seed =
            encode_record(0, &create_router(4).get_hints(Instant(0), 160, None, &LiveRadio));
        for tick in 0..TICK_COUNT {
            let now = Instant(0) + 10 * TICK * tick;
            for payload in run_router(&mut receiver, now, 2) {
                sender.handle_message(now, get_address(1), &payload, &LiveRadio).unwrap();
            }
            for payload in run_router(&mut sender, now, 1) {
                receiver.handle_message(now, get_address(2), &payload, &LiveRadio).unwrap();
                seed.extend(encode_record(10, &payload));
            }
        }
        vec![seed]
    },
};

fn create_request(payee: Address, hints: &[u8], amount_cents: u64) -> SearchRequest<'_> {
    SearchRequest {
        payee,
        hints,
        amount: Amount(amount_cents),
        max_fee: Amount(50),
        max_open_attempt_count: 8,
        uses_reservations: true,
        deadline: DEADLINE,
        is_invoice: true,
    }
}
