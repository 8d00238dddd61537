//! The FUSE device: attaching it, the threads that read it, and replies.

pub mod answer;
pub mod attach;
pub mod readers;
pub mod table;
