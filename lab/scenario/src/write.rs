//! Writes a scenario directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use flate2::Compression;
use flate2::write::GzEncoder;

use crate::generator::GENERATOR_VERSION;
use crate::load::{
    ACCOUNT_COLUMNS, CHANNEL_COLUMNS, CONTACT_COLUMNS, FAULT_COLUMNS, NODE_KIND_NAMES,
    PAST_PURCHASE_COLUMNS, PAYMENT_COLUMNS, PRIVATE_COLUMN, SETTINGS_FILE_NAME, UPLINK_COLUMNS,
    WAYPOINT_COLUMNS, get_table_paths,
};
use crate::settings::{GeneratorSection, GeneratorTable};
use crate::{
    Attack, Channel, Contact, Contacts, Error, Fault, FaultKind, Method, Node, Payment, Position,
    Scenario, StagedOutput, format_seconds,
};

const TABLE_NAMES: [&str; 9] = [
    "nodes",
    "channels",
    "contacts",
    "payments",
    "faults",
    "waypoints",
    "past_purchases",
    "uplinks",
    "accounts",
];

/// Tables with more rows than this are written as `NAME.csv.gz`.
const MAX_PLAIN_ROW_COUNT: usize = 100_000;

impl Scenario {
    /// Writes the scenario into `directory`, which is created if needed. A scenario that is
    /// already there stays whole until the new one is complete.
    pub fn write(&self, directory: &Path) -> Result<(), Error> {
        let output = StagedOutput::create(directory)?;
        self.write_files(output.get_path())?;
        let tables = TABLE_NAMES.iter().flat_map(|name| get_table_paths(Path::new(""), name));
        output.commit(&[SETTINGS_FILE_NAME.into()].into_iter().chain(tables).collect::<Vec<_>>())
    }

    fn write_files(&self, directory: &Path) -> Result<(), Error> {
        let nodes = self.nodes.iter().enumerate();
        let waypoints = nodes.clone().flat_map(|(id, node)| {
            node.waypoints.iter().map(move |waypoint| {
                let [x_m, y_m] = format_position(Some(waypoint.position));
                [format_seconds(waypoint.time_us), id.to_string(), x_m, y_m]
            })
        });
        let node_columns = ["id", "kind", "name", "x_m", "y_m"];
        write_table(directory, "nodes", node_columns, nodes.map(format_node))?;
        self.write_channels(directory)?;
        if let Contacts::Stored(contacts) = &self.contacts {
            write_table(
                directory,
                "contacts",
                CONTACT_COLUMNS,
                contacts.iter().map(format_contact),
            )?;
        }
        let payments = self.payments.iter().map(format_payment);
        write_table(directory, "payments", PAYMENT_COLUMNS, payments)?;
        write_table(directory, "faults", FAULT_COLUMNS, self.faults.iter().map(format_fault))?;
        write_table(directory, "waypoints", WAYPOINT_COLUMNS, waypoints)?;
        if !self.past_purchases.is_empty() {
            let rows = self.past_purchases.iter().map(|purchase| {
                [purchase.payer.into(), purchase.payee.into(), purchase.amount_cents]
                    .map(|value| value.to_string())
            });
            write_table(directory, "past_purchases", PAST_PURCHASE_COLUMNS, rows)?;
        }
        if self.uplinks.iter_nodes().next().is_some() {
            let rows = self.uplinks.iter_windows().map(|(node, window)| {
                [format_seconds(window.start_us), format_seconds(window.end_us), node.to_string()]
            });
            write_table(directory, "uplinks", UPLINK_COLUMNS, rows)?;
        }
        if !self.account_balances.is_empty() {
            let balances = self.account_balances.iter();
            let rows = balances.map(|(node, cents)| [node.to_string(), cents.to_string()]);
            write_table(directory, "accounts", ACCOUNT_COLUMNS, rows)?;
        }
        let path = directory.join(SETTINGS_FILE_NAME);
        let text =
            self.format_settings().map_err(|error| Error::from_file(&path, error.to_string()))?;
        fs::write(&path, text).map_err(|cause| Error::from_io(&path, cause))
    }

    /// Omits the column of private channels if there is none.
    fn write_channels(&self, directory: &Path) -> Result<(), Error> {
        if self.channels.iter().all(|channel| !channel.is_private) {
            let rows = self.channels.iter().map(format_channel);
            return write_table(directory, "channels", CHANNEL_COLUMNS, rows);
        }
        fn append_cell<T>([first, second, third, fourth]: [T; 4], last: T) -> [T; 5] {
            [first, second, third, fourth, last]
        }
        let rows = self.channels.iter().map(|channel| {
            append_cell(format_channel(channel), u8::from(channel.is_private).to_string())
        });
        write_table(directory, "channels", append_cell(CHANNEL_COLUMNS, PRIVATE_COLUMN), rows)
    }

    fn format_settings(&self) -> Result<String, toml::ser::Error> {
        let text = self.settings.to_toml()?;
        let options = match &self.contacts {
            Contacts::Stored(_) => return Ok(text),
            Contacts::Generated(options) => options,
            Contacts::Cached(cache) => &cache.options,
        };
        let generator = GeneratorTable { version: GENERATOR_VERSION, options: options.clone() };
        Ok(format!("{text}\n{}", toml::to_string(&GeneratorSection { generator })?))
    }
}

fn write_table<const N: usize>(
    directory: &Path,
    name: &str,
    columns: [&str; N],
    mut rows: impl Iterator<Item = [String; N]>,
) -> Result<(), Error> {
    let first_rows: Vec<_> = rows.by_ref().take(MAX_PLAIN_ROW_COUNT + 1).collect();
    let is_compressed = first_rows.len() > MAX_PLAIN_ROW_COUNT;
    let rows = first_rows.into_iter().chain(rows);
    let [plain_path, compressed_path] = get_table_paths(directory, name);
    let path = if is_compressed { compressed_path } else { plain_path };
    let result = File::create(&path).and_then(|file| {
        if is_compressed {
            write_rows(GzEncoder::new(file, Compression::fast()), columns, rows)?.finish()
        } else {
            write_rows(file, columns, rows)
        }
    });
    result.map(drop).map_err(|cause| Error::from_io(&path, cause))
}

fn write_rows<W: Write, const N: usize>(
    output: W,
    columns: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> io::Result<W> {
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(columns)?;
    for row in rows {
        writer.write_record(row)?;
    }
    writer.into_inner().map_err(csv::IntoInnerError::into_error)
}

fn find_name<T: PartialEq>(names: &[(&str, T)], value: T) -> String {
    names.iter().filter(|(_, named)| *named == value).map(|(name, _)| *name).collect()
}

fn format_position(position: Option<Position>) -> [String; 2] {
    position.map(|point| [point.x_m, point.y_m].map(|value| value.to_string())).unwrap_or_default()
}

/// Prefixes an apostrophe to a name that a spreadsheet would evaluate as a formula.
fn format_name(name: &str) -> String {
    if name.starts_with(['=', '+', '-', '@']) { format!("'{name}") } else { name.to_owned() }
}

fn format_node((id, node): (usize, &Node)) -> [String; 5] {
    let [x_m, y_m] = format_position(node.position);
    [id.to_string(), find_name(&NODE_KIND_NAMES, node.kind), format_name(&node.name), x_m, y_m]
}

fn format_channel(channel: &Channel) -> [String; 4] {
    [channel.node_a.into(), channel.node_b.into(), channel.balance_a_cents, channel.balance_b_cents]
        .map(|value| value.to_string())
}

fn format_contact(contact: &Contact) -> [String; 4] {
    [
        format_seconds(contact.start_us),
        format_seconds(contact.end_us),
        contact.node_a.to_string(),
        contact.node_b.to_string(),
    ]
}

fn format_payment(payment: &Payment) -> [String; 6] {
    [
        format_seconds(payment.time_us),
        payment.payer.to_string(),
        payment.payee.to_string(),
        payment.amount_cents.to_string(),
        format_seconds(payment.timeout_us),
        find_name(&Method::NAMES, payment.method),
    ]
}

fn format_fault(fault: &Fault) -> [String; 5] {
    let value = match fault.kind {
        FaultKind::StaleDisk { age_us } => format_seconds(age_us),
        FaultKind::ClockSkew { offset_us } => {
            let sign = if offset_us < 0 { "-" } else { "" };
            format!("{sign}{}", format_seconds(offset_us.unsigned_abs()))
        }
        FaultKind::Attack(Attack::ForgeRoutes { interval_us }) => format_seconds(interval_us),
        FaultKind::Attack(Attack::Impersonate { victim }) => victim.to_string(),
        FaultKind::Attack(Attack::Blackhole | Attack::Jam)
        | FaultKind::Reboot
        | FaultKind::Pause
        | FaultKind::Suspend
        | FaultKind::EmptyDisk => String::new(),
    };
    [
        format_seconds(fault.time_us),
        fault.node.to_string(),
        fault.kind.get_name().to_owned(),
        format_seconds(fault.duration_us),
        value,
    ]
}
