//! `rankfs.toml`: what every node and client of one cluster must agree on.

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use rankfs_proto::{RankId, ids::MAX_RANKS};
use rankfs_store::{Pools, SetupError, StoreConfig, replace_file};
use serde::{Deserialize, Deserializer, Serialize, de::Error};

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
    #[serde(deserialize_with = "size")]
    pub cache_bytes: Option<usize>,
    /// How much is gathered in memory before it is packed into a sorted run.
    #[serde(deserialize_with = "size")]
    pub memtable_bytes: Option<usize>,
    /// How much journal is written between checkpoints.
    #[serde(deserialize_with = "size")]
    pub checkpoint_bytes: Option<usize>,
    /// The size of one journal object.
    #[serde(deserialize_with = "size")]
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
    let is_name = |host: &str| {
        let is_label = |it: &str| {
            !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
        };
        let is_a_mistyped_number = host.bytes().all(|it| it.is_ascii_digit() || it == b'.');
        !is_a_mistyped_number && host.strip_suffix('.').unwrap_or(host).split('.').all(is_label)
    };
    text.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (is_name(host) || text.parse::<SocketAddr>().is_ok())
    })
}

/// A number of bytes, or a text such as "4GiB" or "4G".
fn size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<usize>, D::Error> {
    let bytes = match toml::Value::deserialize(from)? {
        toml::Value::Integer(bytes) => bytes.try_into().ok(),
        toml::Value::String(text) => {
            let (number, unit) =
                text.split_at(text.find(|it: char| !it.is_ascii_digit()).unwrap_or(text.len()));
            let unit = unit.trim().to_ascii_uppercase();
            let power = ["", "K", "M", "G", "T"].iter().position(|it| *it == unit.trim_end_matches("IB"));
            power
                .zip(number.parse::<usize>().ok())
                .and_then(|(power, number)| number.checked_mul(1 << (10 * power)))
        }
        _ => None,
    };
    bytes.map(Some).ok_or(D::Error::custom(
        "give a number of bytes, or a whole number of KiB, MiB, GiB or TiB in quotes",
    ))
}

#[test]
fn an_address_has_a_host_that_could_be_found() {
    assert!(["a:1", "node-1.example.org.:7000", "0.0.0.0:80", "[::1]:7000"].into_iter().all(is_address));
    let wrong =
        ["http://127.0.0.1:7080", " b:7000", "a,b:7000", ":7000", "a:0", "*:80", "10.0.1:7000", "me@a:1"];
    assert!(!wrong.into_iter().any(is_address));
}

#[test]
fn a_size_may_have_a_binary_unit() {
    let read = |text: &str| toml::from_str::<Tuning>(&format!("cache_bytes = {text}")).ok()?.cache_bytes;
    assert_eq!(["4294967296", "'4GiB'", "'4 g'", "'4096M'"].map(read), [Some(4 << 30); 4]);
    assert_eq!(["'4GB'", "'1.5G'", "-1", "'G'"].map(read), [None; 4]);
}
