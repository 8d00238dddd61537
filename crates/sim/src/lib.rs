//! The shipped state machines on a seeded network, clock and store.
//!
//! From the bottom up: [`world`] runs any machines, and [`cluster`] runs rankfs in it and records its
//! clients' calls. [`check`] holds that record to the promises, with [`reference`](mod@reference) as its idea of a file
//! system. [`random`] draws a whole run from a seed, [`contents`] one that writes and reads files,
//! [`sealing`] one that seals trees, [`quotas`] one that counts them, and [`seeds`] runs many. The tests script the rest.

pub mod check;
pub mod cluster;
pub mod contents;
pub mod dice;
pub mod quotas;
pub mod random;
pub mod reference;
pub mod sealing;
pub mod seeds;
pub mod world;
