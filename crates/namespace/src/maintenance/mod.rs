//! The steps of the work that a rank finds for itself. Each is bounded, and commits like a client's change.

mod cast;
mod dismantle;
mod evacuate;
mod expire;
mod export;
mod purge;
mod recount;
mod survey;
mod unshadow;

pub use self::{
    cast::Cast,
    dismantle::dismantle,
    evacuate::{evacuate, pass_on_watched},
    expire::{Expiring, Sighting, digest_of_settings, doom},
    export::{export, gather, sweep},
    purge::{Closure, Purging},
    recount::recount,
    survey::Survey,
    unshadow::unshadow,
};
