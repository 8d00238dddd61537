//! A kit: the folder that is all that one machine needs, and holds no key that its role should not have.

use std::{
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use rankfs_net::{Authority, ClusterConfig, CredentialError};
use rankfs_proto::{Identity, Role};
use rankfs_store::{CephOsds, StoreConfig, replace_file, replace_secret};

use super::ceph_key::CephKey;

const CEPH_CONF: &str = "ceph.conf";
const KEYRING: &str = "ceph.keyring";
/// The settings by which a Ceph client finds and talks to its cluster. Others may be secret, or local paths.
const CEPH_SETTINGS: [&str; 5] = ["fsid", "mon_host", "mon_dns_srv_name", "auth_", "ms_"];

/// A cephx user, without `client.`, and a keyring that has its key.
pub type CephUser = (String, PathBuf);

/// Issues the credential, and writes its kit to the new folder `out`. A client gets a new Ceph user, unless
/// `data_user` is one that was made for it. It blocks the thread.
pub fn issue(
    dir: &Path,
    identity: &Identity,
    end: Option<SystemTime>,
    out: &Path,
    data_user: Option<CephUser>,
) -> Result<()> {
    let (mut config, authority) = (ClusterConfig::load(dir)?, Authority::open(dir)?);
    // Before Ceph is asked, or a revoked credential's user would be made again.
    let taken = authority.issued()?.iter().any(|issued| issued.identity.name == identity.name);
    ensure!(!taken, CredentialError::Exists(identity.name.clone().into()));
    let files = carry_store(&mut config.store, identity, data_user)?;
    fs::DirBuilder::new()
        .mode(0o700)
        .create(out)
        .with_context(|| format!("cannot make the new folder {}", out.display()))?;
    authority.issue_until(identity, end).inspect_err(|_| _ = fs::remove_dir(out))?;
    authority.export(&identity.name, out, identity.role.name())?;
    if let Some(CephFiles { conf, keyring }) = files {
        replace_file(&out.join(CEPH_CONF), &conf)?;
        replace_secret(&out.join(KEYRING), &keyring)?;
    }
    let osd_key = dir.join(CephOsds::KEYRING);
    if identity.role == Role::Monitor && osd_key.exists() {
        replace_secret(&out.join(CephOsds::KEYRING), &read(&osd_key)?)?;
    }
    Ok(config.save(out)?)
}

struct CephFiles {
    conf: String,
    keyring: String,
}

/// Points `store` at files inside the kit, and returns their contents.
fn carry_store(
    store: &mut StoreConfig,
    identity: &Identity,
    chosen: Option<CephUser>,
) -> Result<Option<CephFiles>> {
    let own_key = CephKey::of(identity, store).filter(|_| identity.role == Role::Client);
    let StoreConfig::Rados { ceph_conf, user, keyring, data_user, data_keyring, metadata_pool, data_pool } =
        store
    else {
        ensure!(chosen.is_none(), "this cluster does not use Ceph");
        return Ok(None);
    };
    ensure!(
        own_key.is_none() || metadata_pool != data_pool,
        "this cluster has one pool, so a client's key would open the journals"
    );
    let (name, key) = match (own_key, chosen) {
        (Some(own), None) => (own.user.name.clone(), own.create()?),
        (Some(own), Some(chosen)) => {
            own.check_substitute(&chosen.0, &chosen.1)?;
            (chosen.0.clone(), key_of(&chosen)?)
        }
        (None, _) => {
            let login = user.take().zip(keyring.take()).context(
                "set `user` and `keyring` under [store] in rankfs.toml: Ceph's own admin key stays here",
            )?;
            (login.0.clone(), key_of(&login)?)
        }
    };
    let files = CephFiles { conf: client_settings(&read(ceph_conf)?), keyring: key };
    (*ceph_conf, *user, *keyring) = (CEPH_CONF.into(), Some(name), Some(KEYRING.into()));
    (*data_user, *data_keyring) = (None, None);
    Ok(Some(files))
}

fn client_settings(conf: &str) -> String {
    let conf = conf.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace("\\\n", "");
    let settings = |name, wanted: &'static [&str]| {
        section(&conf, name)
            .filter(|line| wanted.iter().any(|it| line.replace([' ', '-'], "_").starts_with(it)))
    };
    let mut lines = vec!["[global]"];
    lines.extend(["global", "client"].into_iter().flat_map(|name| settings(name, &CEPH_SETTINGS)));
    // Without `mon_host`, each of Ceph's monitors has a section.
    for line in conf.lines().map(str::trim) {
        if let Some(name) = heading(line).filter(|name| name.starts_with("mon.")) {
            lines.extend([line].into_iter().chain(settings(name, &["mon_addr"])));
        }
    }
    lines.join("\n") + "\n"
}

/// A keyring with this user's key alone.
fn key_of((user, keyring): &CephUser) -> Result<String> {
    let (entity, keys) = (format!("client.{user}"), read(keyring)?);
    match section(&keys, &entity).find(|line| line.starts_with("key")) {
        Some(key) => Ok(format!("[{entity}]\n{key}\n")),
        None => bail!("{} has no key for {entity}", keyring.display()),
    }
}

/// The trimmed lines under each `[name]`.
fn section<'a>(ini: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    let mut inside = false;
    ini.lines()
        .map(str::trim)
        .filter(move |line| heading(line).inspect(|it| inside = *it == name).is_none() && inside)
}

fn heading(line: &str) -> Option<&str> {
    Some(line.strip_prefix('[')?.split_once(']')?.0.trim())
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kit_names_cephs_monitors_however_they_are_written() {
        let continued = "\u{feff}[ global ]\r\nmon_host = a, \\\r\n [v2:b]\r\n";
        assert_eq!(client_settings(continued), "[global]\nmon_host = a,  [v2:b]\n");
        let in_sections = "[mon.a]\nmon addr = a\nkey = secret\n";
        assert_eq!(client_settings(in_sections), "[global]\n[mon.a]\nmon addr = a\n");
    }

    #[test]
    fn no_other_secret_travels_with_a_kit() {
        let conf =
            "[global]\n\tmon host = a\nkey = secret\n[osd]\nms_x = 1\n[client]\nkeyring = /k\nms_y = 2\n";
        assert_eq!(client_settings(conf), "[global]\nmon host = a\nms_y = 2\n");

        let keyring = tempfile::NamedTempFile::new().unwrap();
        fs::write(&keyring, "[client.admin]\n\tkey = A\n[client.ad]\n\tkey = B\n[client.x]\nkey = C")
            .unwrap();
        let key_of = |user: &str| key_of(&(user.into(), keyring.path().into()));
        assert_eq!(key_of("ad").unwrap(), "[client.ad]\nkey = B\n");
        assert!(key_of("a").is_err());
    }
}
