//! The shipped state machines on a seeded network, clock and store.
