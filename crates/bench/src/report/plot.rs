//! Operations per second through a takeover, as SVG: a panel for each result, on one axis of time.

use anyhow::{Context, Result};
use indicatif::HumanCount;
use plotters::{coord::Shift, prelude::*};

use super::Record;
use crate::{clock, tally::TICK};

const WIDTH: u32 = 860;
const PANEL_HEIGHT: u32 = 190;
const BEFORE_S: f64 = 3.0;
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167)];

struct Curve {
    title: String,
    stall_s: f64,
    /// Seconds from the fault, and operations per second.
    points: Vec<(f64, f64)>,
}

pub fn plot(records: &[Record]) -> Result<String> {
    let curves = records.iter().map(Curve::of).collect::<Result<Vec<_>>>()?;
    let end = curves.iter().map(|curve| curve.stall_s).fold(0.0, f64::max) + BEFORE_S;
    let mut svg = String::new();
    {
        let size = (WIDTH, PANEL_HEIGHT * curves.len() as u32);
        let page = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        page.fill(&WHITE)?;
        let panels = page.split_evenly((curves.len(), 1));
        for ((curve, panel), colour) in curves.iter().zip(&panels).zip(COLOURS.into_iter().cycle()) {
            curve.draw(panel, end, colour)?;
        }
        page.present()?;
    }
    Ok(svg)
}

impl Curve {
    /// From a little before the first fault until the second.
    fn of(record: &Record) -> Result<Curve> {
        let fault =
            record.takeovers.first().with_context(|| format!("{} had no takeover", record.scenario))?;
        let ticks = record.timeline();
        // The first and last ticks are only partly measured.
        let (first, last) =
            ticks.keys().next().zip(ticks.keys().last()).context("a result has no operations")?;
        let last = record.takeovers.get(1).map_or(*last, |next| next.at / TICK);
        let point = |tick: u64| {
            let operations = ticks.get(&tick).copied().unwrap_or(0);
            (
                clock::seconds(tick * TICK + TICK / 2) - clock::seconds(fault.at),
                operations as f64 / clock::seconds(TICK),
            )
        };
        Ok(Curve {
            title: format!("{}: the longest wait is {:.2} s", record.target, fault.stall_s),
            stall_s: fault.stall_s,
            points: (first + 1..last).map(point).filter(|&(time, _)| time >= -BEFORE_S).collect(),
        })
    }

    fn draw(&self, panel: &DrawingArea<SVGBackend, Shift>, end: f64, colour: RGBColor) -> Result<()> {
        let points = || self.points.iter().copied().filter(|&(time, _)| time <= end);
        let top = 1.1 * points().map(|(_, rate)| rate).fold(1.0, f64::max);
        let mut chart = ChartBuilder::on(panel)
            .caption(&self.title, ("sans-serif", 19))
            .margin(8)
            .x_label_area_size(34)
            .y_label_area_size(76)
            .build_cartesian_2d(-BEFORE_S..end, 0.0..top)?;
        chart
            .configure_mesh()
            .disable_mesh()
            .label_style(("sans-serif", 15))
            .x_desc("seconds after the fault")
            .y_desc("operations/s")
            .y_labels(4)
            .y_label_formatter(&|&rate| HumanCount(rate as u64).to_string())
            .draw()?;
        chart.draw_series(
            AreaSeries::new(points(), 0.0, colour.mix(0.25)).border_style(colour.stroke_width(2)),
        )?;
        Ok(())
    }
}
