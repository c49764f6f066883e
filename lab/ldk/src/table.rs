//! Figures of both systems side by side.

use std::io::Write;
use std::path::Path;

use comfy_table::{CellAlignment, Table, presets};
use serde::Serialize;

/// Which way a figure improves.
#[derive(Clone, Copy)]
pub enum Better {
    Higher,
    Lower,
}

/// One quantity, measured on both systems.
#[derive(Serialize)]
pub struct Figure {
    name: &'static str,
    meshpay: Option<f64>,
    ldk: Option<f64>,
    /// Above 1 if meshpay is better. Absent unless both values are positive.
    ratio: Option<f64>,
}

impl Figure {
    pub fn new(name: &'static str, better: Better, [meshpay, ldk]: [Option<f64>; 2]) -> Self {
        let values = meshpay.zip(ldk).filter(|(meshpay, ldk)| meshpay.min(*ldk) > 0.0);
        let ratio = values.map(|(meshpay, ldk)| match better {
            Better::Higher => meshpay / ldk,
            Better::Lower => ldk / meshpay,
        });
        Self { name, meshpay, ldk, ratio }
    }
}

fn format_value(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(value) if value.abs() >= 1000.0 || value.fract() == 0.0 => format!("{value:.0}"),
        Some(value) => format!("{value:.2}"),
    }
}

/// Writes `rows` to `runs.csv` in `output_directory`.
pub fn write_rows(
    rows: impl IntoIterator<Item: Serialize>,
    output_directory: &Path,
) -> anyhow::Result<()> {
    let mut writer = csv::Writer::from_path(output_directory.join("runs.csv"))?;
    rows.into_iter().try_for_each(|row| writer.serialize(row))?;
    Ok(writer.flush()?)
}

/// Prints `figures` as a Markdown table, and writes them to `ratios.json` in `output_directory`.
pub fn publish_figures(figures: &[Figure], output_directory: &Path) -> anyhow::Result<()> {
    let mut table = Table::new();
    table.load_style(presets::ASCII_MARKDOWN).set_header(["", "meshpay", "LDK", "advantage"]);
    for figure in figures {
        let values = [figure.meshpay, figure.ldk, figure.ratio].map(format_value);
        table.add_row([figure.name.to_owned()].into_iter().chain(values));
    }
    table.column_iter_mut().skip(1).for_each(|c| c.set_cell_alignment(CellAlignment::Right));
    std::fs::write(output_directory.join("ratios.json"), serde_json::to_vec_pretty(figures)?)?;
    Ok(writeln!(std::io::stdout(), "{table}")?)
}
