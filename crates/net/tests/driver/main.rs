//! The driver on real sockets, against well-behaved and hostile peers.

mod borrowing;
mod files;
mod hostile;
mod ordinary;
mod probe;
mod threads;
