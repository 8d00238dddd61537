//! The FUSE device of Linux 5.14 and later. This crate knows nothing of the file system that it serves.
//!
//! 1. [`mount`] attaches a file system to the machine's tree, and returns the device.
//! 2. [`Connection::accept`] agrees on features with the kernel. [`Connection::resume`] takes over from a process that has.
//! 3. [`Session::run`] has the [`Readers`] read each [`Request`] and hand it to a [`Filesystem`], until the mount ends.
//! 4. The file system answers through the reply that came with the request, at any time and from any thread. It speaks
//!    unasked through a [`Notifier`].

mod connection;
mod encoded;
mod filesystem;
mod gate;
mod interrupts;
mod mounting;
mod notices;
mod readers;
mod replies;
mod request;
mod session;
mod types;
mod wire;

pub use connection::{Agreed, Connection, Terms};
pub use encoded::Encoded;
pub use filesystem::Filesystem;
pub use gate::Gate;
pub use mounting::{Config, MountOption, mount, mount_on_block_device, open_device};
pub use notices::Notifier;
pub use readers::{Arrivals, Readers, Staffing, enter_root_cgroup, is_poller, leave_core};
pub use replies::*;
pub use request::{Opcode, Request};
pub use session::{Session, Standby};
pub use types::*;
