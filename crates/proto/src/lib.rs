//! What every part of rankfs shares: the vocabulary, the messages, and the contract between a state
//! machine and whatever drives it. Nothing here does I/O.

pub mod access;
pub mod acl;
pub mod atime;
pub mod attr;
pub mod block;
pub mod cluster_clock;
pub mod content;
pub mod control;
mod described;
pub mod errno;
pub mod expiry;
pub mod hash;
pub mod ids;
pub mod inode_numbers;
pub mod level;
pub mod load;
pub mod lock;
pub mod machine;
pub mod manage;
pub mod message;
pub mod name;
pub mod ops;
pub mod powers;
pub mod prefetch;
pub mod probe;
pub mod quota;
pub mod seal;
pub mod session;
mod set_attr_encoding;
pub mod snapshot;
pub mod time;
pub mod token;
pub mod validate;
pub mod witness;

pub use access::{Caller, Identity, Role};
pub use attr::{Attr, Core, Counts, Entry, Kind};
pub use block::BlockId;
pub use errno::Errno;
pub use ids::{Epoch, Handle, Ino, RankId, Resource, TxnId};
pub use level::Level;
pub use message::Message;
pub use name::Name;
pub use time::{Instant, Now, Timestamp};

/// The target of the log's lines about long waits. `RANKFS_LOG=slow=info` shows them in any command.
pub const SLOW_LOG: &str = "slow";
