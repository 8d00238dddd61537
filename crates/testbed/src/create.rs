//! Laying out a new cluster's folder.

use std::{
    fs,
    os::unix::fs::DirBuilderExt,
    path::{self, Path},
};

use anyhow::{Context, Result, ensure};
use rankfs_admin::ceph_key::CephKey;
use rankfs_net::{Authority, ClusterConfig};
use rankfs_proto::{Identity, Role};
use rankfs_store::{CephOsds, StoreConfig, replace_secret};

use super::{
    Launch, Layout, LocalCluster, MONITORS, Plan, StoreChoice, ceph::Options, free_address, own_ceph,
    server_name, start_ceph,
};

impl LocalCluster {
    /// Makes a new cluster's store, credentials and configuration, and starts no node.
    pub async fn create(dir: &Path, plan: Plan, launch: Launch) -> Result<LocalCluster> {
        let dir = &path::absolute(dir)?;
        ensure!(!ClusterConfig::path(dir).exists(), "{} already holds a cluster", dir.display());
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        for folder in ["logs", "run"] {
            fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(dir.join(folder))
                .with_context(|| format!("cannot write in {}", dir.display()))?;
        }
        let id = ClusterConfig::new_id();
        issue_credentials(dir, &id)?;

        let address = |name: &str| free_address(&launch, name);
        let servers = (0..plan.ranks + plan.standbys).map(|index| address(&server_name(index.into())));
        let has_own_ceph = matches!(plan.store, StoreChoice::OwnCeph { .. });
        // Whoever has brought a Ceph, or a configuration for one, keeps its settings. `status` says what that costs.
        let prepares_ceph = has_own_ceph && !own_ceph(dir).conf_path().exists();
        Layout {
            racks: plan.racks,
            own_ceph: has_own_ceph,
            mounts: Default::default(),
            servers: servers.collect::<Result<_>>()?,
        }
        .save(dir)?;

        // Written last, so that a failure before it leaves a folder that can be tried again.
        let config = ClusterConfig {
            version: ClusterConfig::VERSION,
            id,
            monitors: MONITORS.into_iter().map(address).collect::<Result<_>>()?,
            web: Some(address(MONITORS[0])?),
            initial_ranks: plan.ranks,
            store: create_store(dir, plan.store, plan.racks).await?,
            tuning: plan.tuning,
        };
        let folder = dir.clone();
        tokio::task::spawn_blocking(move || -> Result<()> {
            create_default_clients_key(&config.store)?;
            if let Some(osds) = CephOsds::of(&folder, &config.store).filter(|_| prepares_ceph) {
                osds.prepare()?;
            }
            Ok(config.create(&folder)?)
        })
        .await??;
        LocalCluster::open(dir, launch)
    }
}

fn issue_credentials(dir: &Path, cluster: &str) -> Result<()> {
    let authority = Authority::open_or_create(dir, cluster)?;
    for role in Role::ALL {
        authority.issue_first(&Identity::unrestricted(role, role.name()))?;
    }
    Ok(())
}

fn create_default_clients_key(store: &StoreConfig) -> Result<()> {
    let client = Identity::unrestricted(Role::Client, StoreConfig::DEFAULT_CLIENT);
    if let (StoreConfig::Rados { data_keyring: Some(keyring), .. }, Some(key)) =
        (store, CephKey::of(&client, store))
    {
        replace_secret(keyring, &key.create()?)?;
    }
    Ok(())
}

async fn create_store(dir: &Path, choice: StoreChoice, racks: u16) -> Result<StoreConfig> {
    Ok(match choice {
        StoreChoice::Folder => StoreConfig::Local { dir: dir.join("store") },
        StoreChoice::OwnCeph { erasure_coded } => {
            let ceph = own_ceph(dir);
            let options = Options { erasure_coded, is_like_a_site: racks > 0, ..Options::default() };
            start_ceph(ceph.clone(), options).await?;
            ceph.store_config()
        }
        StoreChoice::Given(store) => store,
    })
}
