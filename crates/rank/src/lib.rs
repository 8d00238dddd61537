//! The metadata server as a state machine. It does no I/O and reads no clock.
//!
//! A request becomes a task ([`tasks`]), which runs one of the [`queries`] or [`changes`] over the
//! [`namespace`]. A change's plan waits for caches ([`coherence`]), and is then one journal record
//! ([`commit`]) or, if it reaches other ranks, a transaction ([`txn`]). Its answer waits in the [`outbox`]
//! until that is durable.
//!
//! | module | job |
//! |---|---|
//! | [`server`] | the process: a standby, or the holder of one [`Rank`] |
//! | [`takeover`] | a new holder's phases |
//! | [`rank`] | one holder's state, its connections and its status |
//! | [`sessions`] | what each client may do |
//! | [`rows`], [`ledger`] | what is stored: in tables, and wholly in memory |
//! | [`chores`], [`import`] | migration, purging, draining, balancing and bulk loading |
//! | [`quarantine`] | background tasks in which holders hung or died |
//! | [`audit`] | the rules that stored rows must keep |

pub mod audit;
mod changes;
mod chores;
mod coherence;
mod commit;
pub mod import;
mod lease;
mod ledger;
mod namespace;
mod outbox;
pub mod quarantine;
mod queries;
mod rank;
pub mod rows;
pub mod server;
mod sessions;
mod takeover;
mod tasks;
mod txn;

pub use ledger::{Edit, Ledger, number_base};
pub use rank::{Rank, RankDone, Setup};
pub use sessions::MemoryLimits;
pub use tasks::{Limits, Peaks};
pub use txn::{PeerMessage, TxnId};
