//! Issuing credentials.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use rankfs_proto::Identity;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, SanType, SignatureAlgorithm,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use super::{
    CLUSTER_SCHEME, Cause, CredentialError, HOST_NAME, SCHEME, authority_paths, credential_path, end_of,
    identity_in, read, unusable,
};

use crate::ClusterConfig;

/// Signatures are most of a handshake's cost, and P-384, the library's default, takes ten times as long.
const SIGNATURES: &SignatureAlgorithm = &rcgen::PKCS_ED25519;

pub struct Issued {
    pub identity: Identity,
    /// In seconds since 1970.
    pub end: Option<u64>,
}

/// Signs a cluster's credentials. Only the machine that issues them needs its key.
pub struct Authority {
    dir: PathBuf,
    cluster: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// For a new cluster with this id. It makes an authority in the folder, unless one is there.
    pub fn open_or_create(dir: &Path, cluster: &str) -> Result<Authority, CredentialError> {
        let (certificate_path, key_path) = authority_paths(dir);
        if !certificate_path.exists() {
            let (certificate, key) = new_authority().map_err(unusable(&certificate_path))?;
            write_new(&key_path, &key, 0o600)?;
            write_new(&certificate_path, &certificate, 0o644)?;
        }
        Authority::open_for(dir, cluster.to_owned())
    }

    pub fn open(dir: &Path) -> Result<Authority, CredentialError> {
        let config = ClusterConfig::load(dir).map_err(unusable(dir))?;
        Authority::open_for(dir, config.id)
    }

    fn open_for(dir: &Path, cluster: String) -> Result<Authority, CredentialError> {
        let (certificate_path, key_path) = authority_paths(dir);
        if !key_path.exists() {
            return Err(CredentialError::NoAuthority(dir.to_owned()));
        }
        let key = KeyPair::from_pem(&read(&key_path)?).map_err(unusable(&key_path))?;
        let issuer =
            Issuer::from_ca_cert_pem(&read(&certificate_path)?, key).map_err(unusable(&certificate_path))?;
        Ok(Authority { dir: dir.to_owned(), cluster, issuer })
    }

    /// Writes a new key and its certificate to one file, and returns its path. It has no end.
    pub fn issue(&self, identity: &Identity) -> Result<PathBuf, CredentialError> {
        self.issue_until(identity, None)
    }

    pub fn issue_until(
        &self,
        identity: &Identity,
        end: Option<SystemTime>,
    ) -> Result<PathBuf, CredentialError> {
        let path = credential_path(&self.dir, &identity.name)?;
        write_new(&path, &self.sign(identity, end).map_err(unusable(&path))?, 0o600)?;
        Ok(path)
    }

    /// For a new cluster. One of the same name, from an earlier cluster in this folder or a failed attempt, is replaced.
    pub fn issue_first(&self, identity: &Identity) -> Result<PathBuf, CredentialError> {
        _ = fs::remove_file(credential_path(&self.dir, &identity.name)?);
        self.issue(identity)
    }

    /// Gives another cluster folder the credential `name`, under `alias`, and the authority's certificate.
    pub fn export(&self, name: &str, to: &Path, alias: &str) -> Result<(), CredentialError> {
        write_new(&authority_paths(to).0, &read(&authority_paths(&self.dir).0)?, 0o644)?;
        write_new(&credential_path(to, alias)?, &read(&credential_path(&self.dir, name)?)?, 0o600)
    }

    /// Every credential in the authority's folder, by name.
    pub fn issued(&self) -> Result<Vec<Issued>, CredentialError> {
        let folder = self.dir.join("credentials");
        let mut issued = Vec::new();
        for entry in fs::read_dir(&folder).map_err(unusable(&folder))? {
            let certificate = CertificateDer::from_pem_file(entry.map_err(unusable(&folder))?.path());
            issued.extend(certificate.ok().and_then(|certificate| {
                let end = end_of(&certificate).map(|end| end.as_secs());
                Some(Issued { identity: identity_in(&certificate)?, end })
            }));
        }
        issued.sort_by(|a, b| a.identity.name.cmp(&b.identity.name));
        Ok(issued)
    }

    fn sign(&self, identity: &Identity, end: Option<SystemTime>) -> Result<String, Cause> {
        let mut params = CertificateParams::new([HOST_NAME.to_owned()])?;
        params.not_after = end.map_or(params.not_after, Into::into);
        params.distinguished_name.push(DnType::CommonName, &identity.name);
        let uri = format!("{SCHEME}{}", serde_urlencoded::to_string(identity)?);
        for uri in [uri, format!("{CLUSTER_SCHEME}{}", self.cluster)] {
            params.subject_alt_names.push(SanType::URI(uri.try_into()?));
        }
        let key = KeyPair::generate_for(SIGNATURES)?;
        Ok(params.signed_by(&key, &self.issuer)?.pem() + &key.serialize_pem())
    }
}

fn new_authority() -> Result<(String, String), rcgen::Error> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "rankfs cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let key = KeyPair::generate_for(SIGNATURES)?;
    Ok((params.self_signed(&key)?.pem(), key.serialize_pem()))
}

fn write_new(path: &Path, text: &str, mode: u32) -> Result<(), CredentialError> {
    let write = || {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut file = fs::File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => CredentialError::Exists(path.to_owned()),
        _ => unusable(path)(error),
    })
}
