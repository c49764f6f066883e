//! A line chart with one series per system, as SVG.

use std::path::Path;

use plotters::prelude::*;

const COLORS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const NAMES: [&str; 2] = ["meshpay", "LDK"];
/// A series with more points has no markers.
const MAX_MARKER_COUNT: usize = 30;

/// Both axes start at 0.
pub struct Chart<'a> {
    pub title: &'a str,
    pub x_label: &'a str,
    pub y_label: &'a str,
    /// The points of meshpay and of LDK, sorted by x.
    pub series: [Vec<(f64, f64)>; 2],
}

impl Chart<'_> {
    pub fn write_svg(&self, path: &Path) -> anyhow::Result<()> {
        let points = self.series.iter().flatten();
        let (max_x, max_y) = points.fold((1.0, 1.0), |(x, y), p| (p.0.max(x), p.1.max(y)));
        let area = SVGBackend::new(path, (720, 380)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .caption(self.title, ("sans-serif", 20))
            .margin(16)
            .x_label_area_size(48)
            .y_label_area_size(68)
            .build_cartesian_2d(0.0..max_x * 1.03, 0.0..max_y * 1.05)?;
        let format_label = |value: &f64| format!("{}", (value * 100.0).round() / 100.0);
        chart
            .configure_mesh()
            .max_light_lines(0)
            .label_style(("sans-serif", 16))
            .x_label_formatter(&format_label)
            .y_label_formatter(&format_label)
            .x_desc(self.x_label)
            .y_desc(self.y_label)
            .draw()?;
        for ((points, color), name) in self.series.iter().zip(COLORS).zip(NAMES) {
            let style = color.stroke_width(2);
            let marker_size = if points.len() <= MAX_MARKER_COUNT { 3 } else { 0 };
            chart
                .draw_series(LineSeries::new(points.clone(), style).point_size(marker_size))?
                .label(name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
        let mut legend = chart.configure_series_labels();
        legend.label_font(("sans-serif", 16)).background_style(WHITE).border_style(BLACK).draw()?;
        Ok(area.present()?)
    }
}
