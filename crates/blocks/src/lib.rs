//! File contents as they are stored: encrypted, verified blocks.
//!
//! A block is encrypted under a random key of its own, and its [`Block`](rankfs_proto::block::Block) reference,
//! which only the metadata holds, has that key and a digest. So the data pool alone reveals no contents, and nobody
//! who can write to it can change what a reader gets, even with the key.
//!
//! Nothing here has a clock or a source of randomness, and [`Upload::put`] and [`get`] await only the store. So
//! they can be a state machine's jobs. Each tries once, and leaves it to its caller when to try again.

mod format;
mod read;
mod soundness;
mod write;

pub use format::{SEGMENT_BYTES, stored_bytes};
pub use read::{Index, ReadError, get, owner};
pub use soundness::{bad_segments, is_another, is_sound, merge};
pub use write::{Upload, encrypt, reindex};
