//! The `rankfs` command, as a library so that tests and benchmarks share its parts.

pub mod admin;
mod bench;
mod chaos;
pub mod check;
pub mod cluster;
pub mod commands;
mod daemon;
mod health;
mod kit;
pub mod import;
pub mod report;
pub mod subtree;
mod web;
