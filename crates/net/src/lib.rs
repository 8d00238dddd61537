//! The shell around a state machine: a cluster's configuration and credentials, the transport
//! (framed messages over mutual TLS), and the [`Driver`] that gives a machine sockets and a clock.

pub mod clock;
mod config;
mod credential;
mod driver;
mod transport;

pub use config::{ClusterConfig, ConfigError, Tuning};
pub use credential::{Authority, Credential, CredentialError, DAY, Issued, check_credential_name};
pub use driver::{
    Driver, Threads, await_here, prepare_caller, run_ahead_of_other_threads, spin_as_a_server,
    spin_before_sleeping, start_threads_for_jobs, start_threads_for_replay,
};
pub use rankfs_spinner::Spinner;
pub use rankfs_store::locks;
pub use rankfs_store::{PerProcess, room};
pub use transport::{
    Refusal, frame,
    socket::{listen, raise_descriptor_limit},
};
