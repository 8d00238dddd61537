//! The metadata server as a state machine. It does no I/O and reads no clock.
//!
//! A request becomes a task ([`tasks`]), which runs one of the [`queries`] or [`changes`] over the
//! [`namespace`]. A change's plan waits for caches ([`coherence`]), and is then one journal record
//! ([`commit`]) or, if it reaches other ranks, a transaction ([`txn`]).

pub mod audit;
mod changes;
mod chores;
mod coherence;
mod commit;
mod fair_queue;
pub mod import;
mod ledger;
mod namespace;
mod outbox;
mod queries;
mod rank;
pub mod rows;
pub mod server;
mod sessions;
mod status;
mod takeover;
mod tasks;
mod txn;

pub use ledger::{Ledger, Note, number_base};
pub use rank::{Rank, RankDone, Setup};
pub use txn::{PeerMessage, TxnId};
