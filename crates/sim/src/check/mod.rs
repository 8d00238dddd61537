//! Holds a run to the promises. A check that fails panics, with "broken promise" and the evidence.

pub mod audit;
pub mod history;
mod order;
mod packs;
mod repairs;
mod search;
mod steps;
mod stops;
mod syncs;
pub mod wire;

pub use steps::linearize;

/// Like `assert!`, for what the system has promised rather than what the simulator assumes.
#[macro_export]
macro_rules! promise {
    ($kept:expr, $($evidence:tt)+) => {
        assert!($kept, "broken promise: {}", format_args!($($evidence)+))
    };
}
