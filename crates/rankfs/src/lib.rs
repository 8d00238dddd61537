//! The `rankfs` command, as a library so that tests and benchmarks share its parts.
//!
//! | modules | job |
//! |---|---|
//! | `commands` | the command line; it uses all the others, and none of them uses it |
//! | `bench`, `chaos` | measuring, and checking the promises from outside |
//! | `cluster` | a whole cluster on one machine |
//! | `admin` | what an administrator does: orders, placement, credentials, `import` and `check` |
//! | `status` | the status as warnings, as text, and as a page and metrics |
//! | `output`, `runtime` | printing, running a future, and exiting |

pub mod admin;
mod bench;
mod chaos;
pub mod cluster;
pub mod commands;
pub mod output;
pub mod runtime;
mod status;
