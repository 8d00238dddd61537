//! The database through its public interface, on a store whose every step the test controls.

mod adoption;
mod bookmark;
mod compaction;
mod damage;
mod damaged_tables;
mod fencing;
mod full;
mod limits;
mod lost_segments;
mod model;
mod offline;
mod packs;
mod segments;
mod stepped;
mod world;
