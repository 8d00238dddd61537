//! Jobs that write and read file contents as a pipeline's programs do, through mounts and `librankfs.so`.
//!
//! Beside each client's other calls runs a [`scheduler`], which starts one [`program`] after another in several
//! lanes, kills some, and passes their outputs on to other clients through a [`queue`]. A program records each call
//! on a [`file`] on its way to an [`interface`]. Every eight bytes that it writes carry a [`stamp`], so a reader can
//! tell which write it has been shown. Other jobs seal [`trees`], and run from them.

mod audit;
mod bindings;
mod file;
mod interface;
pub mod program;
mod queue;
pub mod scheduler;
mod stamp;
pub mod trees;

pub use self::{
    audit::read_every_file,
    bindings::library_is_installed,
    file::{FileCall, Run, Source},
    program::JobKind,
};
