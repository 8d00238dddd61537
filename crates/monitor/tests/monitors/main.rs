//! Three real monitors and scripted servers, joined in memory, on a clock that the test moves.

mod administration;
mod false_alarms;
mod levels;
mod puppet;
mod racks;
mod service;
mod subscribers;
mod takeover;
mod world;
