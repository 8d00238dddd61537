//! The rows in the store: a few layers, in which newer hides older. A layer is a row of sorted, immutable tables,
//! each for its own range of keys.
//!
//! A table is a tree of three levels, spread over objects of a few megabytes. Its root lists partitions;
//! a partition has an index, a filter and up to 64 data blocks, all adjacent. Each is read only when needed.

mod build;
mod cache;
pub mod compact;
mod damage;
mod fetch;
mod holes;
mod keys;
mod layers;
mod policy;
pub mod read;
mod sample;
pub mod stored;
mod tree;

pub use build::{Budget, Built, TableBuilder, Warmth};
pub use cache::{HotBlocks, MAX_OVERSHOOT, PROTECTED_TICKS, Tables};
pub use damage::Findings;
pub use fetch::{ColdPiece, Fetched, Fetcher};
pub use keys::Keys;
pub use layers::Layer;
pub use policy::{FAN_IN, MAX_LAYERS, pick_span, table_bytes};
pub use sample::Sample;
pub use stored::{StoredTable, TableId};
pub use tree::{Step, Table, Tick};
