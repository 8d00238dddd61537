//! Certificates. A cluster has one authority, and each certificate that it signs carries an
//! [`Identity`] as a URI, such as `rankfs:role=client&name=lab&path=%2Flab&read_only=true&…`. A second URI names the cluster,
//! since an authority may outlive the file system that it was made for.

mod authority;
mod calendar;

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rankfs_proto::Identity;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    version::TLS13,
};
use x509_parser::{extensions::GeneralName, parse_x509_certificate};

pub use self::authority::{Authority, Issued};
use self::calendar::Calendar;
use crate::{ClusterConfig, transport::handshake};

/// Every certificate has this host name. Nodes are told apart by role, not by address.
pub(crate) const HOST_NAME: &str = "rankfs";
const SCHEME: &str = "rankfs:";
const CLUSTER_SCHEME: &str = "rankfs-cluster:";
const AUTHORITY: &str = "authority";
pub const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// A credential with less time left than this is warned of.
const NOTICE: Duration = DAY.saturating_mul(90);
/// In seconds since 1970. A certificate that lasts until 4096 has no end.
const NEVER: u64 = 67_090_118_400;

type Cause = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error(
        "{0} does not exist: name a credential that this folder has, or get a folder from `rankfs credential issue`"
    )]
    Missing(PathBuf),
    #[error("{0} already exists, and a credential's name is never reused: choose another")]
    Exists(PathBuf),
    #[error(
        "\"{0}\" cannot name a credential: use up to 64 letters, digits, '-', '_' and '.', with no '.' first"
    )]
    BadName(String),
    #[error("{0} lacks the authority's key: use the folder that `rankfs init` or `rankfs up` made")]
    NoAuthority(PathBuf),
    #[error(
        "{0} is for the cluster {1}, and rankfs.toml for {2}: get both anew from `rankfs credential issue`"
    )]
    Foreign(PathBuf, String, String),
    #[error("cannot use {0}: {1}")]
    Unusable(PathBuf, Cause),
}

/// A key, its certificate, and the authority that it trusts. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Credential {
    identity: Identity,
    pub(crate) cluster: String,
    pub(crate) calendar: Calendar,
    end: Option<UnixTime>,
    has_ended: Arc<AtomicBool>,
    pub(crate) dialing: Arc<ClientConfig>,
    pub(crate) accepting: Arc<ServerConfig>,
}

impl Credential {
    /// Reads `credentials/NAME.pem` and `credentials/authority.pem` in the cluster's folder.
    pub fn load(dir: impl AsRef<Path>, name: &str) -> Result<Credential, CredentialError> {
        let (authority_path, _) = authority_paths(dir.as_ref());
        let roots = parse_roots(&read(&authority_path)?).map_err(unusable(&authority_path))?;
        let path = credential_path(dir.as_ref(), name)?;
        let credential = Credential::parse(&read(&path)?, Arc::new(roots)).map_err(unusable(&path))?;
        // The configuration says which store is used, and the credential which nodes are talked to.
        match ClusterConfig::load(dir) {
            Ok(config) if config.id != credential.cluster => {
                Err(CredentialError::Foreign(path, credential.cluster, config.id))
            }
            _ => Ok(credential),
        }
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// Whether a daemon has refused it for its date, and this machine agreed. One clock alone may be wrong.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Relaxed)
    }

    pub(crate) fn note_refused_as_ended(&self) {
        if self.end.is_some_and(|end| self.calendar.time_until(end).is_zero()) {
            self.has_ended.store(true, Relaxed);
        }
    }

    fn parse(pem: &str, roots: Arc<RootCertStore>) -> Result<Credential, Cause> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())?;
        let identity = identity_in(&certificate)
            .ok_or("its certificate carries no identity that this version of rankfs understands")?;
        let cluster = cluster_in(&certificate).ok_or("its certificate names no cluster: issue a new one")?;
        let (calendar, end) = (Calendar::open(), end_of(&certificate));
        if let Some(left) = end.map(|end| calendar.time_until(end)).filter(|&it| it < NOTICE) {
            let (name, days) = (&identity.name, left.as_secs() / DAY.as_secs());
            tracing::warn!(
                "the credential {name} has {days} days left: get another from `rankfs credential issue`"
            );
        }
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, which would slow a reconnect storm"
        )]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            // The default is P-384, which triples the cost of a handshake.
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });

        // No resumption: after a takeover the server is a different one, and could not resume.
        let mut dialing = ClientConfig::builder_with_details(provider.clone(), Arc::new(calendar))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        dialing.resumption = Resumption::disabled();
        dialing.alpn_protocols = handshake::protocols();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let mut accepting = ServerConfig::builder_with_details(provider, Arc::new(calendar))
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        accepting.alpn_protocols = handshake::protocols();
        accepting.send_tls13_tickets = 0;
        accepting.session_storage = Arc::new(NoServerSessionStorage {});

        Ok(Credential {
            identity,
            cluster,
            calendar,
            end,
            has_ended: Arc::default(),
            dialing: Arc::new(dialing),
            accepting: Arc::new(accepting),
        })
    }
}

fn parse_roots(pem: &str) -> Result<RootCertStore, Cause> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(pem.as_bytes())?)?;
    Ok(roots)
}

pub(crate) fn identity_in(certificate: &CertificateDer) -> Option<Identity> {
    serde_urlencoded::from_str(&uri_in(certificate, SCHEME)?).ok()
}

pub(crate) fn cluster_in(certificate: &CertificateDer) -> Option<String> {
    uri_in(certificate, CLUSTER_SCHEME)
}

pub(crate) fn end_of(certificate: &CertificateDer) -> Option<UnixTime> {
    let seconds = parse_x509_certificate(certificate).ok()?.1.validity().not_after.timestamp().max(0) as u64;
    (seconds < NEVER).then(|| UnixTime::since_unix_epoch(Duration::from_secs(seconds)))
}

fn uri_in(certificate: &CertificateDer, scheme: &str) -> Option<String> {
    let (_, certificate) = parse_x509_certificate(certificate).ok()?;
    let names = certificate.subject_alternative_name().ok()??;
    names.value.general_names.iter().find_map(|name| match name {
        GeneralName::URI(uri) => uri.strip_prefix(scheme).map(str::to_owned),
        _ => None,
    })
}

fn authority_paths(dir: &Path) -> (PathBuf, PathBuf) {
    let stem = dir.join("credentials").join(AUTHORITY);
    (stem.with_extension("pem"), stem.with_extension("key"))
}

pub fn check_credential_name(name: &str) -> Result<(), CredentialError> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        && !name.starts_with('.');
    if !plain || !(1..=64).contains(&name.len()) || name == AUTHORITY {
        return Err(CredentialError::BadName(name.to_owned()));
    }
    Ok(())
}

fn credential_path(dir: &Path, name: &str) -> Result<PathBuf, CredentialError> {
    check_credential_name(name).map(|()| dir.join("credentials").join(format!("{name}.pem")))
}

fn read(path: &Path) -> Result<String, CredentialError> {
    fs::read_to_string(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => CredentialError::Missing(path.to_owned()),
        _ => unusable(path)(error),
    })
}

fn unusable<E: Into<Cause>>(path: &Path) -> impl FnOnce(E) -> CredentialError {
    move |cause| CredentialError::Unusable(path.to_owned(), cause.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_from_a_later_version_is_not_ignored() {
        let known = "role=client&name=lab&read_only=false&root_squash=false";
        assert!(serde_urlencoded::from_str::<Identity>(known).is_ok());
        assert!(serde_urlencoded::from_str::<Identity>(&format!("{known}&expires=2030")).is_err());
    }
}
