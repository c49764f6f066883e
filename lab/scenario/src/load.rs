//! Reads and validates a scenario directory.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use meshpay_table::{Cell, Row, read_table, read_text};
use serde::de::DeserializeOwned;

use crate::generator::GENERATOR_VERSION;
use crate::keys::check_keys;
use crate::settings::GeneratorSection;
use crate::time::parse_seconds;
use crate::{
    Attack, Channel, Contact, Contacts, Error, Fault, FaultKind, Interval, MAX_AMOUNT_CENTS,
    MAX_NODE_COUNT, MAX_TIME_US, Method, Node, NodeId, NodeKind, PastPurchase, Payment, Position,
    SECOND_US, Scenario, Settings, Uplinks, Waypoint, format_seconds, merge_contacts,
};

pub(crate) const SETTINGS_FILE_NAME: &str = "scenario.toml";
pub(crate) const NODE_KIND_NAMES: [(&str, NodeKind); 2] =
    [("phone", NodeKind::Phone), ("kiosk", NodeKind::Kiosk)];
pub(crate) const CHANNEL_COLUMNS: [&str; 4] = ["node_a", "node_b", "balance_a", "balance_b"];
pub(crate) const PRIVATE_COLUMN: &str = "private";
pub(crate) const CONTACT_COLUMNS: [&str; 4] = ["start_s", "end_s", "node_a", "node_b"];
pub(crate) const PAYMENT_COLUMNS: [&str; 6] =
    ["time_s", "payer", "payee", "amount", "timeout_s", "method"];
pub(crate) const PAST_PURCHASE_COLUMNS: [&str; 3] = ["payer", "payee", "amount"];
pub(crate) const FAULT_COLUMNS: [&str; 5] = ["time_s", "node", "kind", "duration_s", "value"];
pub(crate) const UPLINK_COLUMNS: [&str; 3] = ["start_s", "end_s", "node"];
pub(crate) const ACCOUNT_COLUMNS: [&str; 2] = ["node", "balance"];
pub(crate) const WAYPOINT_COLUMNS: [&str; 4] = ["time_s", "node", "x_m", "y_m"];

/// How far after `duration_s` a payment may start. A later one suggests a wrong unit.
const MAX_PAYMENT_OVERSHOOT_US: u64 = 600 * SECOND_US;

impl Scenario {
    /// Reads the scenario in `directory`. Contacts are merged and clipped to the duration.
    /// A payment shortly after the duration extends it, without contacts.
    pub fn load(directory: &Path) -> Result<Self, Error> {
        if !directory.join(SETTINGS_FILE_NAME).exists() && directory.exists() {
            let message = format!("not a scenario; expected a directory with {SETTINGS_FILE_NAME}");
            return Err(Error::from_file(directory, message));
        }
        let mut settings = load_settings(&directory.join(SETTINGS_FILE_NAME))?;
        let mut nodes = load_nodes(&require_table(directory, "nodes")?)?;
        let loader = Loader { node_count: nodes.len(), duration_us: settings.duration_us };
        if let Some(path) = find_table(directory, "waypoints")? {
            loader.load_waypoints(&path, &mut nodes)?;
        }
        let channels = loader.load_channels(&require_table(directory, "channels")?)?;
        let payments = loader.load_payments(&require_table(directory, "payments")?)?;
        let times_us = payments.iter().map(|payment| payment.time_us);
        settings.duration_us = times_us.fold(settings.duration_us, u64::max);
        Ok(Self {
            channels,
            payments,
            faults: match find_table(directory, "faults")? {
                Some(path) => loader.load_faults(&path)?,
                None => Vec::new(),
            },
            past_purchases: match find_table(directory, "past_purchases")? {
                Some(path) => loader.load_past_purchases(&path)?,
                None => Vec::new(),
            },
            uplinks: match find_table(directory, "uplinks")? {
                Some(path) => loader.load_uplinks(&path)?,
                None => Uplinks::default(),
            },
            account_balances: match find_table(directory, "accounts")? {
                Some(path) => loader.load_accounts(&path)?,
                None => BTreeMap::new(),
            },
            contacts: match find_table(directory, "contacts")? {
                Some(path) => loader.load_contacts(&path)?,
                None => load_generator(directory, nodes.len())?,
            },
            settings,
            nodes,
        })
    }
}

/// Returns the paths of the plain and the compressed form of a table.
pub(crate) fn get_table_paths(directory: &Path, name: &str) -> [PathBuf; 2] {
    ["csv", "csv.gz"].map(|extension| directory.join(format!("{name}.{extension}")))
}

fn find_table(directory: &Path, name: &str) -> Result<Option<PathBuf>, Error> {
    let mut paths = get_table_paths(directory, name).into_iter().filter(|path| path.exists());
    let path = paths.next();
    if paths.next().is_some() {
        let message = format!("has both {name}.csv and {name}.csv.gz; remove one");
        return Err(Error::from_file(directory, message));
    }
    Ok(path)
}

fn require_table(directory: &Path, name: &str) -> Result<PathBuf, Error> {
    find_table(directory, name)?.ok_or_else(|| describe_missing_table(directory, name))
}

fn describe_missing_table(directory: &Path, name: &str) -> Error {
    Error::from_file(directory, format!("has no {name}.csv or {name}.csv.gz"))
}

fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    toml::from_str(&read_text(path)?).map_err(|error| Error::from_file(path, error.to_string()))
}

/// Reads the `[generator]` table of a scenario that has no contacts file.
fn load_generator(directory: &Path, node_count: usize) -> Result<Contacts, Error> {
    let path = &directory.join(SETTINGS_FILE_NAME);
    if !load_toml::<toml::Table>(path)?.contains_key("generator") {
        return Err(describe_missing_table(directory, "contacts"));
    }
    let table = load_toml::<GeneratorSection>(path)?.generator;
    let (version, generated_count) = (table.version, table.options.get_node_count());
    let message = match table.options.validate() {
        _ if version != GENERATOR_VERSION => {
            format!("version is {version}; expected {GENERATOR_VERSION}")
        }
        Err(error) => error.to_string(),
        Ok(()) if generated_count != node_count => {
            format!("node_count is {generated_count}, but nodes.csv has {node_count} nodes")
        }
        Ok(()) => return Ok(Contacts::Generated(table.options)),
    };
    Err(Error::from_file(path, format!("in [generator], {message}")))
}

fn load_settings(path: &Path) -> Result<Settings, Error> {
    let wrap_error = |message| Error::from_file(path, message);
    let mut document = load_toml(path)?;
    check_keys(&document).map_err(wrap_error)?;
    let mut settings: Settings = load_toml(path)?;
    if let Some(toml::Value::Table(link_table)) = document.remove("link") {
        settings.read_backbone(link_table).map_err(wrap_error)?;
    }
    settings.validate().map_err(wrap_error)?;
    Ok(settings)
}

fn load_nodes(path: &Path) -> Result<Vec<Node>, Error> {
    let mut nodes: Vec<Option<Node>> = Vec::new();
    read_table(path, &["id", "kind"], &["name", "x_m", "y_m"], |row| {
        let id = row.get_cell("id").parse_integer(MAX_NODE_COUNT as u64 - 1)? as usize;
        let mut node = Node::new(row.get_cell("kind").parse_choice(&NODE_KIND_NAMES)?);
        node.name = row.get_cell("name").text.to_owned();
        if !row.get_cell("x_m").text.is_empty() {
            node.position = Some(parse_position(row)?);
        }
        nodes.resize(nodes.len().max(id + 1), None);
        match nodes[id].replace(node) {
            Some(_) => Err(format!("id {id} appears twice")),
            None => Ok(()),
        }
    })?;
    if let Some(id) = nodes.iter().position(Option::is_none).or(nodes.is_empty().then_some(0)) {
        return Err(Error::from_file(path, format!("id {id} is missing; ids are 0..node_count")));
    }
    Ok(nodes.into_iter().flatten().collect())
}

fn parse_position(row: &Row) -> Result<Position, String> {
    let (x_m, y_m) = (row.get_cell("x_m").parse_number()?, row.get_cell("y_m").parse_number()?);
    Ok(Position { x_m, y_m })
}

fn parse_interval(row: &Row) -> Result<Interval, String> {
    let start_us = parse_seconds(row.get_cell("start_s"))?;
    let end_us = parse_seconds(row.get_cell("end_s"))?;
    if end_us < start_us {
        let expected = format!("at least start_s ({})", format_seconds(start_us));
        return Err(row.get_cell("end_s").describe_error(expected));
    }
    Ok(Interval { start_us, end_us })
}

fn parse_amount(row: &Row) -> Result<u64, String> {
    match row.get_cell("amount").parse_integer(MAX_AMOUNT_CENTS)? {
        0 => Err(row.get_cell("amount").describe_error("at least 1 cent")),
        amount_cents => Ok(amount_cents),
    }
}

fn parse_fault_kind(loader: &Loader, row: &Row) -> Result<FaultKind, String> {
    let kinds = [
        FaultKind::Reboot,
        FaultKind::Pause,
        FaultKind::Suspend,
        FaultKind::StaleDisk { age_us: 0 },
        FaultKind::EmptyDisk,
        FaultKind::ClockSkew { offset_us: 0 },
        FaultKind::Attack(Attack::Blackhole),
        FaultKind::Attack(Attack::ForgeRoutes { interval_us: 0 }),
        FaultKind::Attack(Attack::Impersonate { victim: 0 }),
        FaultKind::Attack(Attack::Jam),
    ];
    let value = row.get_cell("value");
    Ok(match row.get_cell("kind").parse_choice(&kinds.map(|kind| (kind.get_name(), kind)))? {
        FaultKind::StaleDisk { .. } => FaultKind::StaleDisk { age_us: parse_seconds(value)? },
        FaultKind::ClockSkew { .. } => {
            let seconds = value.parse_magnitude((MAX_TIME_US / SECOND_US) as f64)?;
            FaultKind::ClockSkew { offset_us: (seconds * SECOND_US as f64).round() as i64 }
        }
        FaultKind::Attack(Attack::ForgeRoutes { .. }) => match parse_seconds(value)? {
            interval_us @ 1000.. => FaultKind::Attack(Attack::ForgeRoutes { interval_us }),
            _ => return Err("the value of forge_routes must be at least 0.001 seconds".to_owned()),
        },
        FaultKind::Attack(Attack::Impersonate { .. }) => FaultKind::Attack(Attack::Impersonate {
            victim: loader.parse_pair(row, ["node", "value"])?.1,
        }),
        kind => kind,
    })
}

/// Reads the tables that refer to nodes.
struct Loader {
    node_count: usize,
    duration_us: u64,
}

impl Loader {
    fn parse_node(&self, cell: Cell) -> Result<NodeId, String> {
        Ok(cell.parse_integer(self.node_count as u64 - 1)? as NodeId)
    }

    fn parse_pair(&self, row: &Row, names: [&str; 2]) -> Result<(NodeId, NodeId), String> {
        let first = self.parse_node(row.get_cell(names[0]))?;
        let second = self.parse_node(row.get_cell(names[1]))?;
        if first == second {
            return Err(format!("{} and {} are both {first}", names[0], names[1]));
        }
        Ok((first, second))
    }

    fn load_channels(&self, path: &Path) -> Result<Vec<Channel>, Error> {
        let mut channels = Vec::new();
        let mut pairs = HashSet::new();
        read_table(path, &CHANNEL_COLUMNS, &[PRIVATE_COLUMN], |row| {
            let (node_a, node_b) = self.parse_pair(row, ["node_a", "node_b"])?;
            if !pairs.insert((node_a.min(node_b), node_a.max(node_b))) {
                return Err(format!("a second channel between nodes {node_a} and {node_b}"));
            }
            channels.push(Channel {
                node_a,
                node_b,
                balance_a_cents: row.get_cell("balance_a").parse_integer(MAX_AMOUNT_CENTS)?,
                balance_b_cents: row.get_cell("balance_b").parse_integer(MAX_AMOUNT_CENTS)?,
                is_private: row.get_cell(PRIVATE_COLUMN).parse_flag()?,
            });
            Ok(())
        })?;
        Ok(channels)
    }

    fn load_contacts(&self, path: &Path) -> Result<Contacts, Error> {
        let mut contacts = Vec::new();
        read_table(path, &CONTACT_COLUMNS, &[], |row| {
            let (node_a, node_b) = self.parse_pair(row, ["node_a", "node_b"])?;
            let Interval { start_us, end_us } = parse_interval(row)?;
            contacts.push(Contact {
                start_us,
                end_us: end_us.min(self.duration_us),
                node_a,
                node_b,
            });
            Ok(())
        })?;
        Ok(Contacts::Stored(merge_contacts(contacts)))
    }

    fn load_payments(&self, path: &Path) -> Result<Vec<Payment>, Error> {
        let mut payments = Vec::new();
        read_table(path, &PAYMENT_COLUMNS, &[], |row| {
            let (payer, payee) = self.parse_pair(row, ["payer", "payee"])?;
            let payment = Payment {
                time_us: parse_seconds(row.get_cell("time_s"))?,
                payer,
                payee,
                amount_cents: parse_amount(row)?,
                timeout_us: parse_seconds(row.get_cell("timeout_s"))?,
                method: row.get_cell("method").parse_choice(&Method::NAMES)?,
            };
            if payment.time_us > self.duration_us + MAX_PAYMENT_OVERSHOOT_US {
                let [overshoot_s, duration_s] =
                    [MAX_PAYMENT_OVERSHOOT_US, self.duration_us].map(format_seconds);
                let expected = format!("at most {overshoot_s} s after duration_s ({duration_s})");
                return Err(row.get_cell("time_s").describe_error(expected));
            }
            payments.push(payment);
            Ok(())
        })?;
        Ok(payments)
    }

    fn load_past_purchases(&self, path: &Path) -> Result<Vec<PastPurchase>, Error> {
        let mut purchases = Vec::new();
        read_table(path, &PAST_PURCHASE_COLUMNS, &[], |row| {
            let (payer, payee) = self.parse_pair(row, ["payer", "payee"])?;
            purchases.push(PastPurchase { payer, payee, amount_cents: parse_amount(row)? });
            Ok(())
        })?;
        Ok(purchases)
    }

    fn load_uplinks(&self, path: &Path) -> Result<Uplinks, Error> {
        let mut windows = Vec::new();
        read_table(path, &UPLINK_COLUMNS, &[], |row| {
            windows.push((self.parse_node(row.get_cell("node"))?, parse_interval(row)?));
            Ok(())
        })?;
        Ok(windows.into_iter().collect())
    }

    fn load_accounts(&self, path: &Path) -> Result<BTreeMap<NodeId, u64>, Error> {
        let mut balances = BTreeMap::new();
        read_table(path, &ACCOUNT_COLUMNS, &[], |row| {
            let node = self.parse_node(row.get_cell("node"))?;
            match balances.insert(node, row.get_cell("balance").parse_integer(MAX_AMOUNT_CENTS)?) {
                Some(_) => Err(format!("node {node} appears twice")),
                None => Ok(()),
            }
        })?;
        balances.retain(|_, balance_cents| *balance_cents > 0);
        Ok(balances)
    }

    fn load_faults(&self, path: &Path) -> Result<Vec<Fault>, Error> {
        let mut faults = Vec::new();
        let (required, optional) = FAULT_COLUMNS.split_at(4);
        read_table(path, required, optional, |row| {
            faults.push(Fault {
                time_us: parse_seconds(row.get_cell("time_s"))?,
                node: self.parse_node(row.get_cell("node"))?,
                kind: parse_fault_kind(self, row)?,
                duration_us: parse_seconds(row.get_cell("duration_s"))?,
            });
            Ok(())
        })?;
        faults.sort_by_key(|fault| fault.time_us);
        Ok(faults)
    }

    fn load_waypoints(&self, path: &Path, nodes: &mut [Node]) -> Result<(), Error> {
        read_table(path, &WAYPOINT_COLUMNS, &[], |row| {
            let time_us = parse_seconds(row.get_cell("time_s"))?;
            let node = &mut nodes[self.parse_node(row.get_cell("node"))? as usize];
            node.waypoints.push(Waypoint { time_us, position: parse_position(row)? });
            Ok(())
        })?;
        for node in nodes {
            node.waypoints.sort_by_key(|waypoint| waypoint.time_us);
        }
        Ok(())
    }
}
