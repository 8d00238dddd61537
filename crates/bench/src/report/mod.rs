//! The record of a run, and what is made from it: JSON, text and a plot.

mod brief;
mod plot;
mod record;
pub mod scaling;
mod summary;
mod text;

pub use self::{
    plot::plot,
    record::{Record, TAKEOVERS, Takeover, Usage, Window},
    summary::Summary,
};
