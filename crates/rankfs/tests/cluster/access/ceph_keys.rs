//! What a client can do with its Ceph key, going round rankfs.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use bytes::Bytes;
use rankfs_client::{Client, Options};
use rankfs_net::{ClusterConfig, Credential};
use rankfs_proto::{Errno, block::Place, control::MAP_OBJECT};
use rankfs_store::{StoreConfig, StoreError};
use rankfs_testbed::ceph::{DATA_POOL, METADATA_POOL};

use crate::harness::{Harness, connect, succeeds};

const SECRET: &str = "a patient's name. ";

/// Runs Ceph's own program with a kit's key, and returns what it printed if it succeeded.
fn rados(kit: &Path, pool: &str, words: &[&str]) -> Option<Vec<u8>> {
    let StoreConfig::Rados { ceph_conf, user, keyring, .. } = ClusterConfig::load(kit).unwrap().store else {
        panic!("the cluster does not use Ceph")
    };
    let mut command = Command::new("rados");
    command.arg("--conf").arg(ceph_conf).arg("--keyring").arg(keyring.unwrap());
    let output = command.args(["--id", &user.unwrap(), "--pool", pool]).args(words).output().unwrap();
    output.status.success().then_some(output.stdout)
}

/// As a client stores a block.
async fn create(kit: &Path, object: &str, contents: &'static str) -> Result<(), StoreError> {
    ClusterConfig::load(kit).unwrap().store.open_data().unwrap().create(object, 0, contents.into()).await
}

/// Acts on `/secret` through a new mount of this kit, which has nothing cached.
fn on_a_mount<T>(kit: &Path, act: impl FnOnce(PathBuf) -> T) -> T {
    let point = kit.with_extension("mount");
    fs::create_dir_all(&point).unwrap();
    succeeds(kit, &format!("mount {}", point.display()));
    let result = act(point.join("secret"));
    // Another test's child may still have a copy of the descriptor.
    let unmount = || Command::new("fusermount3").arg("-u").arg(&point).status().unwrap().success();
    crate::mount::eventually("the mount is free", unmount);
    result
}

pub async fn a_clients_ceph_key_reveals_nothing_and_writes_only_to_its_own_place(cluster: &mut Harness) {
    let [owner, stranger, reader, server] =
        [("owner", ""), ("stranger", ""), ("reader", "--read-only"), ("machine", "--role server")]
            .map(|(name, options)| cluster.issue(name, options));
    let (contents, scratch) = (Bytes::from(SECRET.repeat(10_000)), cluster.scratch().join("contents"));
    fs::write(&scratch, &contents).unwrap();
    let put = |kit: &Path, object: &str| {
        rados(kit, DATA_POOL, &["put", object, scratch.to_str().unwrap()]).is_some()
    };
    on_a_mount(&owner, |path| fs::write(path, &contents)).unwrap();

    let listing = String::from_utf8(rados(&reader, DATA_POOL, &["ls"]).unwrap()).unwrap();
    let block = listing.lines().find(|name| name.starts_with(&Place::of("owner").prefix())).unwrap();
    let stolen = rados(&reader, DATA_POOL, &["get", block, "-"]).unwrap();
    assert!(stolen.len() >= contents.len() && !String::from_utf8_lossy(&stolen).contains(SECRET));

    assert!(!put(&stranger, block) && rados(&stranger, DATA_POOL, &["rm", block]).is_none());
    let spare = |name| Place::of(name).prefix() + "x";
    assert!(!put(&stranger, "cluster-id") && create(&stranger, &spare("stranger"), "first").await.is_ok());
    assert!(create(&stranger, &spare("owner"), "first").await.is_err());
    assert!(!put(&reader, block) && !put(&reader, &spare("reader")));
    assert!(create(&reader, &spare("reader"), "first").await.is_err());

    // Nor can the credential that wrote a block do anything to it.
    assert_eq!(create(&owner, block, "second").await, Err(StoreError::Exists));
    for words in [&["rm", block][..], &["truncate", block, "0"], &["setxattr", block, "rankfs.epoch", "9"]] {
        assert!(rados(&owner, DATA_POOL, words).is_none(), "{words:?}");
    }
    assert!(!put(&owner, block));
    let opens_metadata = |kit| rados(kit, METADATA_POOL, &["stat", MAP_OBJECT]).is_some();
    assert!(!opens_metadata(&owner) && opens_metadata(&server));
    assert_eq!(on_a_mount(&reader, fs::read).unwrap(), contents);

    // A daemon's key can destroy a block, but not change what is read.
    assert!(put(&server, block));
    assert_eq!(on_a_mount(&reader, fs::read).unwrap_err().raw_os_error(), Some(Errno::Io as i32));
    assert!(fs::read_to_string(reader.join("logs/mount.log")).unwrap().contains("cannot read /secret"));
    // A later scenario may check the cluster before the file is purged.
    fs::write(&scratch, &stolen).unwrap();
    assert!(put(&server, block));
    cluster.run("credential revoke owner");
    assert!(rados(&owner, DATA_POOL, &["ls"]).is_none());
    let issue = format!("credential issue owner --out {}", cluster.scratch().join("again").display());
    cluster.refuses(&issue, "never reused");

    let said = cluster.run("credential revoke machine");
    assert!(said.contains("client.rankfs-server") && !said.contains(".machine"), "{said}");

    let keyring = stranger.join("ceph.keyring");
    let substitute = |user: &str, keyring: &Path| {
        let out = cluster.scratch().join("other");
        format!(
            "credential issue other --out {} --data-user {user} --data-keyring {}",
            out.display(),
            keyring.display()
        )
    };
    cluster.refuses(&substitute("rankfs-data.stranger", &keyring), "cannot write this credential's blocks");
    cluster.refuses(&substitute("rankfs-server", &server.join("ceph.keyring")), "can write to other");
    cluster.run(&(substitute("rankfs-data.reader", &reader.join("ceph.keyring")) + " --read-only"));

    assert_eq!(fs::read_to_string(keyring).unwrap().matches("key =").count(), 1);
    assert_eq!(fs::read_dir(stranger.join("credentials")).unwrap().count(), 2);
    assert_eq!(Credential::load(&stranger, "client").unwrap().identity().name, "stranger");
    Client::connect(&stranger, Options::default()).await.unwrap().close().await.unwrap();
    let root = connect(cluster.dir()).await;
    root.unlink("/secret").await.unwrap();
    root.client().close().await.unwrap();
}
