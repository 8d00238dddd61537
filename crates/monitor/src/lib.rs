//! The monitor as a state machine: who holds which rank.
