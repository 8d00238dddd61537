//! The file system as a program sees it through the client library, on real processes.

mod coherence;
mod contents;
mod cross_rank;
mod locks;
mod outages;
mod posix;
mod rig;
mod subtrees;
