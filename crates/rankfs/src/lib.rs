//! The `rankfs` command, as a library so that tests and benchmarks share its parts.
//!
//! | modules | job |
//! |---|---|
//! | `commands` | the command line; it uses all the others, and none of them uses it |
//! | `cluster`, `kit`, `daemon` | a cluster on one machine, the folders for one on several, and what daemons share |
//! | `admin`, `subtree`, `import`, `check` | what an administrator does, through the monitors or the ranks |
//! | `health`, `report`, `web` | the status as warnings, as text, and as a page and metrics |
//! | `bench`, `chaos` | measuring, and checking the promises from outside |
//! | `output`, `runtime` | printing, running a future, and exiting |

pub mod admin;
mod bench;
mod chaos;
pub mod check;
pub mod cluster;
pub mod commands;
mod daemon;
mod health;
pub mod import;
mod kit;
pub mod output;
mod report;
pub mod runtime;
pub mod subtree;
mod web;
