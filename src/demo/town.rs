//! The demo's scenario.
//!
//! ```text
//! channels:  Lucia Reyes - harbour kiosk - market kiosk - Jonas - water vendor
//!                               |                |
//!                        fisher (at sea)       baker
//! ```
//!
//! The two kiosks are out of each other's range. Two passers-by without channels take turns at
//! bridging them. Later every device is switched off but Lucia's and the vendor's. Then the market kiosk,
//! which is her hub, and the baker return before the others.

use meshpay_scenario::{
    Channel, Contact, Contacts, Fault, FaultKind, Method, Node, NodeId, NodeKind, PastPurchase,
    Payment, SECOND_US, Scenario, Settings, merge_contacts,
};

/// Lucia Reyes.
pub const RESIDENT: NodeId = 0;
const HARBOUR_KIOSK: NodeId = 1;
/// The relay that the demo kills, and the hub.
pub const MARKET_KIOSK: NodeId = 2;
const NEIGHBOR: NodeId = 3;
/// The water vendor.
pub const VENDOR: NodeId = 4;
const FISHER: NodeId = 5;
const FIRST_PASSER_BY: NodeId = 6;
const SECOND_PASSER_BY: NodeId = 7;
const BAKER: NodeId = 8;

/// What Lucia reserves at the hub.
pub const HUB_CENTS: u64 = 800;

/// The payment that nothing but changing links disturbs.
pub const PLAIN_PAYMENT: u32 = 0;
/// The payment during which the relay is killed.
pub const DISRUPTED_PAYMENT: u32 = 1;
/// The payment whose payee nobody can reach.
pub const UNREACHABLE_PAYMENT: u32 = 2;

/// The payment from the reservation, while the other devices are off.
pub const RESERVED_PAYMENT: u32 = 3;
/// The payment through the hub, while the relay between Lucia and the hub is off.
pub const HUB_PAYMENT: u32 = 4;

const OUTAGE_S: std::ops::Range<u64> = 33..44;
/// When the hub and the baker return.
const MARKET_START_S: u64 = 37;
const DURATION_S: u64 = 61;

pub fn build_scenario() -> Scenario {
    let mut settings = Settings::new("demo", DURATION_S * SECOND_US);
    // New nodes need 3 to 10 s to learn their routes, and the storm cancels an unfinished preparation.
    settings.pre_storm_us = 15 * SECOND_US;
    settings.fees.base_cents = 1;
    // Slow enough for the demo to see a lock at the relay before the payment ends.
    settings.link.latency_us = 40_000;
    let nodes = [
        (NodeKind::Phone, "Lucia Reyes"),
        (NodeKind::Kiosk, "harbour kiosk"),
        (NodeKind::Kiosk, "market kiosk"),
        (NodeKind::Phone, "Jonas"),
        (NodeKind::Phone, "water vendor"),
        (NodeKind::Phone, "fisher"),
        (NodeKind::Phone, "cyclist"),
        (NodeKind::Phone, "porter"),
        (NodeKind::Phone, "baker"),
    ];
    let nodes = nodes.map(|(kind, name)| Node { name: name.into(), ..Node::new(kind) });
    let channels = [
        (RESIDENT, HARBOUR_KIOSK),
        (HARBOUR_KIOSK, MARKET_KIOSK),
        (MARKET_KIOSK, NEIGHBOR),
        (NEIGHBOR, VENDOR),
        (HARBOUR_KIOSK, FISHER),
        (MARKET_KIOSK, BAKER),
    ]
    .map(|(node_a, node_b)| Channel::new([node_a, node_b], [20_000, 20_000]));
    let payments = [
        // The first two exceed the reservations, so they take a route.
        (5, VENDOR, 4250, 20, Method::Invoice),
        (11, VENDOR, 6000, 22, Method::Invoice),
        (21, FISHER, 900, 5, Method::Address),
        (OUTAGE_S.start + 2, VENDOR, 300, 5, Method::Invoice),
        (OUTAGE_S.end - 2, BAKER, 450, 5, Method::Invoice),
    ]
    .map(|(time_s, payee, amount_cents, timeout_s, method)| Payment {
        time_us: time_s * SECOND_US,
        payer: RESIDENT,
        payee,
        amount_cents,
        timeout_us: timeout_s * SECOND_US,
        method,
    });
    let others = (0..nodes.len() as NodeId).filter(|node| ![RESIDENT, VENDOR].contains(node));
    let faults = others.map(|node| {
        let end_s =
            if [MARKET_KIOSK, BAKER].contains(&node) { MARKET_START_S } else { OUTAGE_S.end };
        Fault {
            time_us: OUTAGE_S.start * SECOND_US,
            node,
            kind: FaultKind::Reboot,
            duration_us: (end_s - OUTAGE_S.start) * SECOND_US,
        }
    });
    Scenario {
        past_purchases: vec![PastPurchase { payer: RESIDENT, payee: VENDOR, amount_cents: 300 }],
        faults: faults.collect(),
        channels: channels.into(),
        contacts: Contacts::Stored(build_contacts()),
        payments: payments.into(),
        ..Scenario::new(settings, nodes.into())
    }
}

fn build_contacts() -> Vec<Contact> {
    let contacts = [
        (RESIDENT, HARBOUR_KIOSK, 0, DURATION_S),
        (MARKET_KIOSK, NEIGHBOR, 0, DURATION_S),
        (NEIGHBOR, VENDOR, 0, DURATION_S),
        (RESIDENT, VENDOR, 3, DURATION_S),
        (MARKET_KIOSK, BAKER, 0, DURATION_S),
        (RESIDENT, BAKER, MARKET_START_S + 1, DURATION_S),
        (HARBOUR_KIOSK, FIRST_PASSER_BY, 0, 5),
        (MARKET_KIOSK, FIRST_PASSER_BY, 0, 5),
        (HARBOUR_KIOSK, SECOND_PASSER_BY, 2, DURATION_S),
        (MARKET_KIOSK, SECOND_PASSER_BY, 2, DURATION_S),
    ];
    let contacts = contacts.map(|(node_a, node_b, start_s, end_s)| Contact {
        start_us: start_s * SECOND_US,
        end_us: end_s * SECOND_US,
        node_a,
        node_b,
    });
    merge_contacts(contacts.into())
}
