//! Requests per second against ranks, as SVG: a dot for each result, beside the line of perfect scaling.

use anyhow::{Context, Result};
use indicatif::HumanCount;
use plotters::prelude::*;

use super::{Record, Summary};

const SIZE: (u32, u32) = (640, 400);
const BLUE: RGBColor = RGBColor(0, 114, 178);

pub fn plot(records: &[Record]) -> Result<String> {
    let point = |record: &Record| (u32::from(record.ranks), Summary::of(record).figures.requests_per_s);
    let points: Vec<_> = records.iter().map(point).collect();
    let ranks = || points.iter().map(|&(ranks, _)| ranks);
    let (fewest, most) = ranks().min().zip(ranks().max()).context("there is nothing to plot")?;
    let smallest: Vec<_> =
        points.iter().filter(|(ranks, _)| *ranks == fewest).map(|(_, rate)| rate).collect();
    let per_rank = smallest.iter().copied().sum::<f64>() / smallest.len() as f64 / f64::from(fewest);
    let linear = [(0, 0.0), (most, per_rank * f64::from(most))];
    let top = 1.05 * points.iter().chain(&linear).map(|&(_, rate)| rate).fold(1.0, f64::max);

    let mut svg = String::new();
    {
        let page = SVGBackend::with_string(&mut svg, SIZE).into_drawing_area();
        page.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&page)
            .caption(format!("{}: each run, and linear scaling", records[0].scenario), ("sans-serif", 19))
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(96)
            .build_cartesian_2d(0..most + 1, 0.0..top)?;
        chart
            .configure_mesh()
            .disable_mesh()
            .label_style(("sans-serif", 15))
            .x_desc("ranks")
            .y_desc("requests/s")
            .y_labels(6)
            .y_label_formatter(&|&rate| HumanCount(rate as u64).to_string())
            .draw()?;
        chart.plotting_area().draw(&PathElement::new(linear, BLACK.mix(0.4)))?;
        chart.draw_series(points.iter().map(|&point| Circle::new(point, 5, BLUE.mix(0.7).filled())))?;
        page.present()?;
    }
    Ok(svg)
}
