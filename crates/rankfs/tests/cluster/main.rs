//! Tests on real processes, sockets and stores.

#[macro_use]
mod harness;

mod access;
mod bad_input;
mod bad_store;
mod bench;
mod chaos;
mod check;
mod commands;
mod exactly_once;
mod fencing;
mod import;
mod library;
mod monitors;
mod mount;
mod operating;
mod package;
mod packs;
mod purge;
mod quarantine;
mod rados;
mod ranks;
mod readers;
mod scans;
mod sealing;
mod takeover;
