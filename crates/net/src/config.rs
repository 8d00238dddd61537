//! `rankfs.toml`: what every node and client of one cluster must agree on.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rankfs_proto::{RankId, ids::MAX_RANKS};
use rankfs_store::{Pools, SetupError, StoreConfig, replace_file};
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{0} does not exist: start a cluster with `rankfs up`, or name its folder with --cluster")]
    Missing(PathBuf),
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("{0} is wrong: {1}")]
    Wrong(PathBuf, String),
    #[error(transparent)]
    Store(#[from] SetupError),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub version: u32,
    /// Chosen at random when the cluster is made. Its pools are labelled with it.
    pub id: String,
    /// Each as `host:port`. They are named a, b, c and so on, in this order.
    pub monitors: Vec<String>,
    /// Where the monitors serve metrics and the status page, as `host:port`. Each that can listens
    /// there, and the others keep trying, so `0.0.0.0` means every monitor's machine.
    pub web: Option<String>,
    /// How many ranks a new file system starts with.
    pub initial_ranks: RankId,
    pub store: StoreConfig,
    #[serde(default)]
    pub tuning: Tuning,
}

/// Departures from a server's defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The cache of table blocks.
    pub cache_bytes: Option<usize>,
    /// How much is gathered in memory before it is packed into a sorted run.
    pub memtable_bytes: Option<usize>,
    /// How much journal is written between checkpoints.
    pub checkpoint_bytes: Option<usize>,
    /// The size of one journal object.
    pub segment_bytes: Option<usize>,
    // Off by default, since a takeover then has ever more to replay. It gains only a long journal to measure, so
    // turn it on for nothing else. The database's `Tuning` has the figures. See journals 07 and 33.
    /// Lets the journal grow without limit, to measure a long replay.
    pub hold_checkpoints: Option<bool>,
    /// Threads for clients' connections.
    pub threads: Option<usize>,
    /// How many other servers must have a change before it is answered early.
    pub witnesses: Option<usize>,
    /// At this many queries a second, the threads for connections begin to answer popular ones themselves.
    pub readers_from: Option<u64>,
    /// With this many sessions a rank is crowded: idle ones renew less often, and purges begin with an outline.
    pub crowded_from: Option<usize>,
    // Off by default, since a server then takes up to 70% more memory, and a hostile client can take it past its bound. It
    // saves about a tenth of a busy holder's processor time. Turn it on where memory is ample. See journals 131 and 227.
    /// Lets servers use transparent huge pages.
    pub huge_pages: Option<bool>,
}

impl ClusterConfig {
    pub const VERSION: u32 = 1;
    const MAX_MONITORS: usize = 9;

    pub fn path(dir: &Path) -> PathBuf {
        dir.join("rankfs.toml")
    }

    pub fn load(dir: impl AsRef<Path>) -> Result<ClusterConfig, ConfigError> {
        let path = ClusterConfig::path(dir.as_ref());
        let mut config = match fs::read_to_string(&path) {
            Ok(text) => ClusterConfig::parse(&text).map_err(|why| ConfigError::Wrong(path, why)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(ConfigError::Missing(path)),
            Err(error) => Err(ConfigError::Io(path, error)),
        }?;
        config.store.anchor(dir.as_ref());
        Ok(config)
    }

    pub fn new_id() -> String {
        format!("{:032x}", rand::random::<u128>())
    }

    pub fn pools(&self) -> Pools {
        Pools::new(self.id.clone(), self.store.clone())
    }

    /// Takes the pools for a new cluster, unless another has them, and saves. It blocks the thread.
    pub fn create(&self, dir: &Path) -> Result<(), ConfigError> {
        // Pools that were labelled for a configuration which then proved wrong could not be used again.
        self.check().map_err(|why| ConfigError::Wrong(ClusterConfig::path(dir), why))?;
        self.pools().claim()?;
        self.save(dir)
    }

    pub fn save(&self, dir: &Path) -> Result<(), ConfigError> {
        let path = ClusterConfig::path(dir);
        let text = self.check().and_then(|()| toml::to_string(self).map_err(|error| error.to_string()));
        let text = text.map_err(|why| ConfigError::Wrong(path.clone(), why))?;
        replace_file(&path, &text).map_err(|error| ConfigError::Io(path, error))
    }

    fn parse(text: &str) -> Result<ClusterConfig, String> {
        // The version comes first, because another version's fields may mean nothing to us.
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let Versioned { version } = toml::from_str(text).map_err(|error| error.to_string())?;
        if version != ClusterConfig::VERSION {
            return Err(format!(
                "it has version {version}, and this program reads only version {}",
                ClusterConfig::VERSION
            ));
        }
        let config: ClusterConfig = toml::from_str(text).map_err(|error| error.to_string())?;
        config.check()?;
        Ok(config)
    }

    fn check(&self) -> Result<(), String> {
        if !(1..=ClusterConfig::MAX_MONITORS).contains(&self.monitors.len()) {
            return Err(format!("`monitors` must list 1 to {} addresses", ClusterConfig::MAX_MONITORS));
        }
        for (index, address) in self.monitors.iter().enumerate() {
            if self.monitors[..index].contains(address) {
                return Err(format!("`monitors` lists {address} twice"));
            }
        }
        if let Some(address) = self.monitors.iter().chain(&self.web).find(|address| !is_address(address)) {
            return Err(format!("\"{address}\" is not an address: write it as host:port"));
        }
        if !(1..=MAX_RANKS).contains(&self.initial_ranks) {
            return Err(format!("`initial_ranks` must be between 1 and {MAX_RANKS}"));
        }
        self.tuning.check()
    }
}

impl Tuning {
    fn check(&self) -> Result<(), String> {
        if [self.cache_bytes, self.memtable_bytes, self.checkpoint_bytes, self.segment_bytes]
            .iter()
            .flatten()
            .any(|&n| n < 4096)
        {
            return Err("sizes in `tuning` are in bytes, and must be at least 4096".to_owned());
        }
        if self.threads.is_some_and(|threads| !(1..=256).contains(&threads)) {
            return Err("`tuning.threads` must be between 1 and 256".to_owned());
        }
        Ok(())
    }
}

fn is_address(text: &str) -> bool {
    text.rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port != 0))
}
