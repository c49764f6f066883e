//! Generates a town: its streets, residents, channels, contacts, payments and faults.
//!
//! The output is a function of the options alone. Nothing here depends on the router.

mod calibration;
mod channels;
mod fading;
mod faults;
mod grid;
mod layout;
mod link_settings;
mod links;
mod market;
mod movement;
mod options;
mod past_purchases;
mod payments;
mod preset;
mod profiles;
mod radio;
mod sleep;
mod spending;

use clap::ValueEnum;

use self::layout::Layout;
use self::market::Vendor;
use self::movement::Movement;
pub use self::options::{FaultClass, GeneratorOptions};
pub(crate) use self::options::{GENERATOR_VERSION, check_range, check_seed};
pub use self::preset::Preset;
use self::profiles::ResidentProfile;
use self::radio::ContactStream;
use crate::graph::ChannelGraph;
use crate::{
    Channel, Contact, Contacts, Error, Node, NodeId, NodeKind, SECOND_US, Scenario, Settings,
    merge_contacts,
};

/// How long the wallets of `storm` have the internet to prepare.
const STORM_PREPARATION_S: f64 = 600.0;

/// What contacts and payments are derived from.
struct Town {
    layout: Layout,
    /// Empty unless the preset has a market.
    vendors: Vec<Vendor>,
    channels: Vec<Channel>,
    graph: ChannelGraph,
    profiles: Vec<ResidentProfile>,
    movement: Movement,
}

impl Town {
    fn generate(options: &GeneratorOptions) -> Self {
        let layout = Layout::generate(options);
        let vendors = market::generate_vendors(options, &layout);
        let channels = channels::generate_channels(options, &layout, &vendors);
        let graph = ChannelGraph::new(layout.get_node_count(), &channels);
        let profiles = profiles::generate_profiles(options, &layout, &graph);
        let movement = Movement::generate(options, &layout, &profiles, &vendors, &graph);
        Self { layout, vendors, channels, graph, profiles, movement }
    }

    fn is_vendor(&self, node: NodeId) -> bool {
        self.vendors.iter().any(|vendor| vendor.node == node)
    }

    /// Returns whether `node` is a phone, and no vendor.
    fn is_resident(&self, node: NodeId) -> bool {
        self.layout.get_phone_ids().contains(&node) && !self.is_vendor(node)
    }
}

/// Generates the scenario that `options` describe.
pub fn generate_scenario(options: &GeneratorOptions) -> Result<Scenario, Error> {
    options.validate()?;
    let seed = calibration::select_town_seed(options);
    let mut scenario = build_scenario(&GeneratorOptions { seed, ..options.clone() });
    scenario.settings.seed = options.seed;
    Ok(scenario)
}

fn build_scenario(options: &GeneratorOptions) -> Scenario {
    let settings = build_settings(options);
    let town = Town::generate(options);
    let mut nodes = build_nodes(&town);
    let duration_us = settings.duration_us;
    let list_contacts = |movement, suspensions| {
        let stream = ContactStream::new(options, &town.layout, movement, suspensions, duration_us);
        merge_contacts(stream.collect())
    };
    let mut suspensions = Vec::new();
    let (contacts, payments) = if options.preset == Preset::TenDays {
        let streamed_options = GeneratorOptions { has_past_purchases: false, ..options.clone() };
        (Contacts::Generated(streamed_options), payments::generate_payments(options, &town, &[]))
    } else if options.preset.get_parameters().has_sleeping_phones() {
        // The payments decide when a phone is awake, and only then does it have contacts.
        let payments = payments::generate_payments(options, &town, &[]);
        suspensions = sleep::generate_suspensions(options, &town, &payments, duration_us);
        let mut movement = town.movement.clone();
        movement.visits.extend(payments::iter_resident_visits(&town, &payments));
        movement.visits.sort_unstable();
        (Contacts::Stored(list_contacts(movement, suspensions.clone())), payments)
    } else {
        let phones = &mut nodes[town.layout.kiosks.len()..];
        for (node, waypoints) in phones.iter_mut().zip(&town.movement.waypoints) {
            node.waypoints.clone_from(waypoints);
        }
        let contacts = list_contacts(town.movement.clone(), Vec::new());
        let payments = payments::generate_payments(options, &town, &contacts);
        (Contacts::Stored(contacts), payments)
    };
    let faults =
        faults::generate_faults(options, &town.layout, &payments, &suspensions, duration_us);
    let mut past_purchases = Vec::new();
    if options.has_past_purchases || options.preset == Preset::Storm {
        past_purchases = past_purchases::generate_past_purchases(options, &town);
    }
    let channels = town.channels;
    Scenario {
        channels,
        contacts,
        payments,
        faults,
        past_purchases,
        ..Scenario::new(settings, nodes)
    }
}

/// Iterates over the contacts of validated `options` until `end_us`, in order of start.
pub(crate) fn stream_contacts(
    options: &GeneratorOptions,
    end_us: u64,
) -> impl Iterator<Item = Contact> + Send + use<> {
    let Town { layout, movement, .. } = Town::generate(options);
    ContactStream::new(options, &layout, movement, Vec::new(), end_us.min(get_duration_us(options)))
}

fn get_duration_us(options: &GeneratorOptions) -> u64 {
    (options.get_schedule_duration_s() * SECOND_US as f64) as u64
}

fn build_settings(options: &GeneratorOptions) -> Settings {
    let name = options.preset.to_possible_value().map(|value| value.get_name().to_owned());
    let mut settings = Settings::new(name.unwrap_or_default(), get_duration_us(options));
    settings.seed = options.seed;
    settings.max_hop_count = profiles::MAX_HOP_COUNT;
    let preset_pre_storm_s = (options.preset == Preset::Storm).then_some(STORM_PREPARATION_S);
    if let Some(pre_storm_s) = options.pre_storm_s.or(preset_pre_storm_s) {
        settings.pre_storm_us = (pre_storm_s * SECOND_US as f64) as u64;
    }
    settings.link = link_settings::select_link(options);
    settings.backbone_link =
        options.has_wifi_backbone.then(|| link_settings::build_wifi(settings.link));
    settings
}

fn build_nodes(town: &Town) -> Vec<Node> {
    let layout = &town.layout;
    let kiosks = layout.kiosks.iter().enumerate().map(|(id, position)| {
        let role =
            if id < layout.vendor_count { ["Water point", "Market"][id % 2] } else { "Kiosk" };
        (NodeKind::Kiosk, role, *position)
    });
    let phones =
        layout.residents.iter().map(|resident| (NodeKind::Phone, "Resident", resident.home));
    let nodes = kiosks.chain(phones).enumerate().map(|(id, (kind, role, position))| Node {
        name: format!("{role} {id}"),
        position: Some(position),
        ..Node::new(kind)
    });
    let mut nodes: Vec<_> = nodes.collect();
    for vendor in town.vendors.iter().filter(|vendor| layout.get_phone_ids().contains(&vendor.node))
    {
        let role = if vendor.is_agency() { "Agency" } else { "Stall" };
        nodes[vendor.node as usize].name = format!("{role} {}", vendor.node);
    }
    nodes
}
