//! The shell around a state machine: a cluster's configuration and credentials, the transport
//! (framed messages over mutual TLS), and the [`Driver`] that gives a machine sockets and a clock.

pub mod clock;
mod config;
mod credential;
mod driver;
mod transport;
mod vigil;

pub use config::{ClusterConfig, ConfigError, Tuning};
pub use credential::{Authority, Credential, CredentialError};
pub use driver::{Driver, Threads, keep_vigil};
pub use rankfs_store::PerProcess;
pub use transport::{
    Refusal, frame,
    socket::{listen, raise_descriptor_limit},
};
pub use vigil::Vigil;
