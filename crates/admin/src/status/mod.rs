//! The cluster's status: as warnings and as text.

pub mod health;
pub mod quotas;
pub mod racks;
pub mod report;
