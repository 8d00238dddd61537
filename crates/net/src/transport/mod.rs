//! One connection: a plain preamble, a TLS handshake, then length-framed messages.

pub mod frame;
pub mod handshake;
mod names;
pub mod socket;
pub mod wire;

use std::io;

use rankfs_proto::{
    Level, Role,
    message::{MAX_MESSAGE_BYTES, WIRE_BEFORE_LEVELS},
};

/// Why two ends will not talk. Unlike a broken connection, it takes a person to mend.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("it does not speak the rankfs protocol: check the address")]
    NotRankfs,
    #[error("{}", too_far(*.0))]
    Version(u16),
    #[error("its certificate is not from this cluster's authority: check the cluster folder")]
    Stranger,
    #[error(
        "it belongs to another file system than this folder does: get a new folder from `rankfs credential issue`"
    )]
    OtherCluster,
    #[error("it does not accept this credential: use one that this cluster's authority issued")]
    Unwelcome,
    #[error("its credential has come to its end, unless this machine's clock is wrong")]
    Ended,
    #[error("by its clock this credential has come to its end: get another from `rankfs credential issue`")]
    Outdated,
    #[error("its credential `{0}` has been revoked: stop it, or give it another")]
    Revoked(String),
    #[error("it has the role {found:?}, where a {wanted:?} was expected: check the address")]
    Role { wanted: Role, found: Role },
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("a message of {0} bytes is over the limit of {MAX_MESSAGE_BYTES}")]
    Oversized(usize),
    #[error("a message is malformed")]
    Malformed,
}

fn too_far(wire_version: u16) -> String {
    let (own, its) = (Level::NEWEST, Level(wire_version.saturating_sub(WIRE_BEFORE_LEVELS)));
    let apart =
        format!("its release has level {its} and this program has level {own}, which are too far apart");
    match its {
        Level::NONE => {
            "its release is older than 0.2.0, and works with no later one: stop it, and install this one"
                .to_owned()
        }
        _ if its < own => format!("{apart}: upgrade it, a release at a time"),
        _ => format!("{apart}: install the release that the cluster runs on this machine"),
    }
}

impl From<rustls::Error> for Refusal {
    fn from(error: rustls::Error) -> Refusal {
        use rustls::AlertDescription::{BadCertificate, CertificateExpired, DecryptError, UnknownCA};
        use rustls::CertificateError::{Expired, ExpiredContext};
        match error {
            rustls::Error::InvalidCertificate(Expired | ExpiredContext { .. }) => Refusal::Ended,
            rustls::Error::AlertReceived(CertificateExpired) => Refusal::Outdated,
            rustls::Error::InvalidCertificate(_) | rustls::Error::NoCertificatesPresented => {
                Refusal::Stranger
            }
            rustls::Error::AlertReceived(BadCertificate | DecryptError | UnknownCA) => Refusal::Unwelcome,
            other => Refusal::Tls(other),
        }
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, refusal)
    }
}

impl Refusal {
    pub(crate) fn behind(error: &io::Error) -> Option<&Refusal> {
        error.get_ref()?.downcast_ref()
    }
}
