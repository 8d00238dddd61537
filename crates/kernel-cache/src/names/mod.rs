//! What the kernel keeps of names, links and modes.

pub mod acls;
pub mod departures;
pub mod groupless;
pub mod links;
pub mod loans;
pub mod lookups;
pub mod moves;
pub mod pauses;
pub mod permissions;
pub mod stale;
pub mod stand_ins;
pub mod unlinked;
pub mod wide_modes;
