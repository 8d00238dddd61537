//! A client's key to Ceph. Each credential has a Ceph user of its own, who can only add blocks to that credential's
//! place in the data pool, and none if it is read-only.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use rankfs_proto::{Identity, block::Place, control::MAP_OBJECT};
use rankfs_store::{DataUser, Login, RadosStore, Store, StoreConfig, StoreError};

pub struct CephKey {
    pub user: DataUser,
    place: Place,
    ceph_conf: PathBuf,
    metadata_pool: String,
}

impl CephKey {
    /// None if the cluster does not use Ceph.
    pub fn of(client: &Identity, store: &StoreConfig) -> Option<CephKey> {
        let StoreConfig::Rados { ceph_conf, data_user, metadata_pool, data_pool, .. } = store else {
            return None;
        };
        // No two clusters share a data pool, so their users' names differ too.
        let name = data_user.clone().filter(|_| client.name == StoreConfig::DEFAULT_CLIENT);
        let name = name.unwrap_or_else(|| format!("{data_pool}.{}", client.name));
        let place = Place::of(&client.name);
        let user =
            DataUser { name, pool: data_pool.clone(), writes: (!client.read_only).then(|| place.prefix()) };
        Some(CephKey { user, place, ceph_conf: ceph_conf.clone(), metadata_pool: metadata_pool.clone() })
    }

    /// Returns the keyring. It needs the key of Ceph's administrator, where `ceph.conf` says that is.
    pub fn create(&self) -> Result<String> {
        self.user.create(&self.login(None, None)).with_context(|| {
            format!(
                "cannot make the client's Ceph user; have Ceph's administrator run `{}`, and pass what that \
                 prints with --data-user and --data-keyring",
                self.user.command()
            )
        })
    }

    pub fn remove(&self) -> Result<()> {
        Ok(self.user.remove(&self.login(None, None))?)
    }

    /// Tries what a user that someone else has made can do, and requires that it is just what ours could.
    pub fn check_substitute(&self, user: &str, keyring: &Path) -> Result<()> {
        let login = self.login(Some(user), Some(keyring));
        let data = RadosStore::connect(&login, &self.user.pool)?;
        let can_read = |store: &RadosStore| {
            matches!(block_on(store.guard(MAP_OBJECT)), Ok(_) | Err(StoreError::Missing))
        };
        let can_delete = |place: Place| block_on(data.delete(&place.spare_object())).is_ok();
        let can_write = |place: Place| block_on(data.may_create(&place.spare_object())) == Ok(true);
        let faults = [
            (!can_read(&data), "cannot read the data pool"),
            (can_write(Place(!self.place.0)), "can write to other credentials' blocks"),
            (
                self.user.writes.is_none() && can_write(self.place),
                "can write, and the credential is read-only",
            ),
            (self.user.writes.is_some() && !can_write(self.place), "cannot write this credential's blocks"),
            (can_delete(self.place), "can delete the blocks that it has written"),
            (
                RadosStore::connect(&login, &self.metadata_pool).is_ok_and(|metadata| can_read(&metadata)),
                "can read the metadata pool, which has the key of every block",
            ),
        ];
        for (found, fault) in faults {
            ensure!(!found, "client.{user} {fault}: make one as `{}` does", self.user.command());
        }
        Ok(())
    }

    fn login(&self, user: Option<&str>, keyring: Option<&Path>) -> Login {
        Login {
            ceph_conf: self.ceph_conf.clone(),
            user: user.map(Into::into),
            keyring: keyring.map(Into::into),
        }
    }
}
