//! The metadata server as a state machine. It does no I/O and reads no clock.
//!
//! A request becomes a task, which runs one of [`rankfs_namespace`]'s operations. A change's plan waits for clients'
//! caches, and is then one journal record or, if it reaches other ranks, a transaction. Its answer waits in the outbox
//! until that is durable.
//!
//! Each module uses only those above it, and keeps its fields to itself.
//!
//! | module | job |
//! |---|---|
//! | `ledger` | the journaled state that is wholly in memory |
//! | `accounts` | the memory that is charged to each session and credential |
//! | `quotas` | what inodes use of each quota, here and on all ranks, and refusing what would exceed one |
//! | `loads` | whose the requests are, and each client's part of a limit on them |
//! | `locks` | what open transactions hold |
//! | `lock_waiters` | clients that a file lock has turned away, so that each gets its turn |
//! | [`quarantine`] | background tasks in which holders hung or died |
//! | `collector` | deleting blocks that no file uses |
//! | `deposits` | keeping a late rank's unsafe requests in the store, so that their jobs can go on |
//! | `tasks` | what there is to do, and what each task waits for |
//! | `outbox` | connections, and messages that wait to leave |
//! | `context` | those of the above that every part works with |
//! | `lock_holders` | asking a file lock's holder before another is refused, and telling it who waits |
//! | `coherence` | clients' caches, and who may see what is not yet durable |
//! | `callers` | asking whether a change's caller is still alive |
//! | `host`, `snapshot_host` | the rank, and a snapshot of it, as the namespace's operations see them |
//! | `txn` | transactions with other ranks |
//! | `snapshots` | taking snapshots together with the other ranks, and removing them |
//! | `sessions` | clients joining, staying and leaving, and running each change once |
//! | `programs` | which sessions run which programs |
//! | `takeover` | a new holder's phases |
//! | `background` | migration, purging, draining and balancing |
//! | `rank` | [`Rank`], which owns all these and routes events between them |
//! | [`server`] | the process: a standby, or the holder of one rank |

mod accounts;
mod background;
mod callers;
mod coherence;
mod collector;
mod context;
mod deposits;
mod host;
mod ledger;
mod loads;
mod lock_holders;
mod lock_waiters;
mod locks;
mod outbox;
mod programs;
pub mod quarantine;
mod quotas;
mod rank;
pub mod server;
mod sessions;
mod snapshot_host;
mod snapshots;
mod takeover;
mod tasks;
mod txn;

pub use accounts::MemoryLimits;
pub use deposits::{
    Deposits,
    document::{
        Deposited, Document as DepositsDocument, PREFIX as DEPOSIT_OBJECTS, discard as discard_deposits,
        find_damage as find_damaged_deposits, object_of as deposits_object, replace as replace_deposits,
        replace_all as replace_all_deposits,
    },
};
pub use ledger::{Edit, Ledger, QuotaEdit, issuer_of, number_base};
pub use outbox::RankDone;
pub use rank::{Limits, Rank, Setup};
pub use txn::PeerMessage;
