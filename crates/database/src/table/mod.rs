//! The rows in the store: a few sorted, immutable layers, in which newer hides older.
//!
//! A layer is a tree of three levels, spread over objects of a few megabytes. Its root lists partitions;
//! a partition has an index, a filter and up to 64 data blocks, all adjacent. Each is read only when needed.

mod build;
mod cache;
pub mod compact;
mod fetch;
mod layer;
mod policy;
pub mod stored;

pub use build::{LayerBuilder, Warmth};
pub use cache::{HotBlocks, Tables};
pub use fetch::{Cold, Fetched, Fetcher};
pub use layer::{Layer, Step};
pub use policy::{MAX_LAYERS, pick_compaction, pick_span};
pub use stored::StoredLayer;
