//! Freshness over time, as SVG.

use plotters::prelude::*;

use super::timeline::Second;
use super::window::Window;

const SIZE: (u32, u32) = (1000, 380);
const FONT: (&str, u32) = ("sans-serif", 16);
const WORST: RGBColor = RGBColor(200, 60, 40);
const MEDIAN: RGBColor = RGBColor(30, 100, 170);
const WRITES: RGBColor = RGBColor(60, 140, 80);
/// The windows' names take turns on this many lines, above the curves.
const NAME_LINES: usize = 3;

type Curve = (&'static str, RGBColor, fn(&Second) -> Option<f64>);

const CURVES: [Curve; 3] = [
    ("freshness, worst dashboard", WORST, |second| second.freshness_max_s),
    ("freshness, median", MEDIAN, |second| second.freshness_p50_s),
    ("write acknowledged, p99", WRITES, |second| second.ack_p99_s),
];

pub fn svg(series: &[Second], windows: &[Window]) -> anyhow::Result<String> {
    let mut text = String::new();
    draw(&SVGBackend::with_string(&mut text, SIZE).into_drawing_area(), series, windows)?;
    Ok(text)
}

type Area<'a> = DrawingArea<SVGBackend<'a>, plotters::coord::Shift>;

fn draw(page: &Area, series: &[Second], windows: &[Window]) -> anyhow::Result<()> {
    page.fill(&WHITE)?;
    let (legend, area) = page.split_vertically(28);
    let values = CURVES.iter().flat_map(|(.., value)| series.iter().filter_map(value));
    let top = values.fold(2.0, f64::max) * 1.25;
    let mut chart = ChartBuilder::on(&area)
        .margin_right(24)
        .margin_top(4)
        .x_label_area_size(48)
        .y_label_area_size(56)
        .build_cartesian_2d(0.0..series.len().max(1) as f64, 0.0..top)?;
    chart
        .configure_mesh()
        .disable_x_mesh()
        .max_light_lines(1)
        .light_line_style(TRANSPARENT)
        .x_label_formatter(&|second| second.to_string())
        .bold_line_style(BLACK.mix(0.1))
        .label_style(FONT)
        .x_desc("seconds of the load")
        .y_desc("seconds")
        .draw()?;
    for (number, Window { name, from_s, to_s, .. }) in windows.iter().enumerate() {
        let shade = BLACK.mix(if number % 2 == 0 { 0.04 } else { 0.08 }).filled();
        chart.draw_series([Rectangle::new([(*from_s as f64, 0.0), (*to_s as f64, top)], shade)])?;
        let place = (4, 4 + (number % NAME_LINES) as i32 * 16);
        chart.draw_series([
            EmptyElement::at((*from_s as f64, top)) + Text::new(name.clone(), place, FONT)
        ])?;
    }
    for (x, (name, color, value)) in (56..).step_by(250).zip(CURVES) {
        let points =
            series.iter().filter_map(|second| Some((second.second as f64, value(second)?)));
        chart.draw_series(LineSeries::new(points, color))?;
        legend.draw(&PathElement::new([(x, 14), (x + 20, 14)], color.stroke_width(3)))?;
        legend.draw(&Text::new(name, (x + 26, 8), FONT))?;
    }
    Ok(page.present()?)
}
