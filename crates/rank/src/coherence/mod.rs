//! Why nobody reads old state after a reply, or sees a change that a crash could undo.
//!
//! - A *capability* lets a client cache one resource. It is revoked before a conflicting change is applied.
//! - A *grant* is a journaled note of the directories in which a session may hold capabilities or early
//!   replies. A successor knows nothing finer until the session is back.

mod capabilities;
mod grants;
mod inherited;
mod lessor;
mod prefixes;
mod reclaimed;
mod revokes;
mod undurable;
mod vacating;

pub use capabilities::{CacheId, Capabilities};
pub use grants::Writers;
pub use inherited::Inherited;
pub use lessor::Lessor;
pub use prefixes::{Habits, Portion, Sharers};
pub use revokes::Revokes;
pub use undurable::{Grant, Undurable};
pub use vacating::Vacating;
