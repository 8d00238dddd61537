//! What a credential allows, whatever user its client claims to act for.

pub mod authority;
pub mod confine;
