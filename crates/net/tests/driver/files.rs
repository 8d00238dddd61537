//! A wrong configuration or credential gets an error that says what to do.

use std::fs;

use rankfs_net::{ClusterConfig, Credential};
use rankfs_proto::{Identity, Role};

use crate::probe::Cluster;

const GOOD: &str = r#"
version = 1
id = "a1"
monitors = ["127.0.0.1:7000", "mon-b:7000"]
initial_ranks = 2
[store]
kind = "local"
dir = "/srv/store"
[tuning]
cache_bytes = 1000000
"#;

#[test]
fn a_wrong_configuration_is_explained() {
    let dir = tempfile::tempdir().unwrap();
    assert!(ClusterConfig::load(&dir).unwrap_err().to_string().contains("rankfs up"));
    fs::write(ClusterConfig::path(dir.path()), GOOD).unwrap();
    ClusterConfig::load(&dir).unwrap().save(dir.path()).unwrap();
    assert_eq!(ClusterConfig::load(&dir).unwrap().tuning.cache_bytes, Some(1_000_000));

    for (right, wrong, explanation) in [
        ("version = 1", "version = 2\nnovelty = true", "has version 2"),
        ("version = 1", "", "missing field `version`"),
        ("mon-b:7000", "mon-b", "host:port"),
        ("mon-b:7000", "127.0.0.1:7000", "twice"),
        ("initial_ranks = 2", "initial_ranks = 0", "between 1 and 1024"),
        ("cache_bytes", "cash_bytes", "unknown field `cash_bytes`"),
        ("1000000", "64", "in bytes"),
        ("[store]", "[store", "line 6"),
    ] {
        fs::write(ClusterConfig::path(dir.path()), GOOD.replace(right, wrong)).unwrap();
        let error = ClusterConfig::load(&dir).unwrap_err().to_string();
        assert!(error.contains("rankfs.toml") && error.contains(explanation), "{wrong}: {error}");
    }
}

#[test]
fn a_wrong_credential_is_explained() {
    let cluster = Cluster::new();
    let error = |name| Credential::load(&cluster.dir, name).unwrap_err().to_string();
    assert!(error("nobody").contains("nobody.pem does not exist"));
    assert!(error("../authority").contains("cannot name a credential"));

    let identity = Identity::unrestricted(Role::Client, "lab");
    let path = cluster.authority.issue(&identity).unwrap();
    assert!(cluster.authority.issue(&identity).unwrap_err().to_string().contains("already exists"));
    fs::write(path, "nonsense").unwrap();
    assert!(error("lab").contains("cannot use"));
}
