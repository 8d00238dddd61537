//! The client library. It hides takeovers from its caller: a call waits, and takes effect exactly once.
//!
//! [`machine::ClientMachine`] holds all of the protocol and does no I/O. [`Client`] drives it over
//! real sockets and offers operations by handle, and [`Paths`] offers them by path. [`contents`] is a second machine
//! beside it, for the bytes of files, and [`file`](mod@file) offers those as open files, with their locks.

mod client;
pub mod contents;
mod error;
pub mod expiry;
pub mod file;
mod lock_set;
pub mod machine;
mod paths;
pub mod placed;
pub mod protections;
pub mod revocations;
pub mod saving;
pub mod sealing;
mod user;

pub use client::{Client, Connector, Held, Options, Reply, StatFs, label};
pub use error::{ConnectError, Error, Lost, Result};
pub use machine::{
    Casualty, Ending, Extents, Loss, Page, PageEntry, Read, Receipt, SessionEnd, SessionId, Stats, Step,
    Ticket, Usage, Value,
};
pub use paths::{MAX_SYMLINKS_FOLLOWED, Paths, UntrustedLink, is_roots_link};
pub use sealing::{SealError, SealProgress};
pub use user::current_user;
