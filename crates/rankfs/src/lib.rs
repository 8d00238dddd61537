//! The `rankfs` command, as a library so that tests and benchmarks share its parts.

pub mod admin;
mod bench;
mod chaos;
pub mod check;
pub mod cluster;
pub mod commands;
mod daemon;
mod health;
pub mod import;
mod kit;
pub mod report;
pub mod subtree;
mod web;
