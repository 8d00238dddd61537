//! The clients. They use only the public library and system calls.
//!
//! [`clients`] starts a process for each. There a [`worker`] chooses calls, and a [`session`] records
//! them on their way to the [`library`] or to a mount ([`posix`]).

mod clients;
mod contents;
pub mod ending;
mod library;
mod namespace;
mod posix;
mod progress;
pub mod quotas;
mod session;
pub mod worker;

pub use self::{
    clients::{Clients, PROBE, Setting, client_name},
    namespace::{audit, prepare},
    session::connect,
};
