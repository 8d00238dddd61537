//! The cluster's status: as warnings, as text, and as a page and metrics.

pub mod health;
pub mod report;
pub mod web;
