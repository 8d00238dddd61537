//! What earlier runs have brought to a directory.
//!
//! A copy that differs from its original does not show which of the two has changed, and a name that is missing may be new at the
//! source or removed here. So each directory has a record of every name that has arrived: how the copy looked, and what state the
//! original was in. A run goes by [both](super::merge).
//!
//! A record is a hidden attribute of its directory, so snapshots and backups have it too. A long one lies in the metadata
//! pool, and the attribute names it.

use std::{collections::BTreeMap, hash::Hasher};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankfs_client::Client;
use rankfs_proto::{Attr, Caller, Core, Errno, Handle, Kind, Timestamp, ops::XattrMode};
use rankfs_store::{SharedStore, create_exactly};
use serde::{Deserialize, Serialize};
use tokio::{sync::OnceCell, task::spawn_blocking};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::source::{Original, Xattrs};

/// These begin like [`ORIGIN_XATTR`](rankfs_namespace::rows::ORIGIN_XATTR), and so are never listed.
const NAMES: &[u8] = b"trusted.rankfs.origin.names";
/// The [`Look`] that a directory was last given.
pub const LOOK: &[u8] = b"trusted.rankfs.origin.look";
/// An inode has this while a run changes its attributes in several steps.
pub const UNFINISHED: &[u8] = b"trusted.rankfs.origin.unfinished";
/// About 680 names. The rest of a directory's room for attributes is its users'.
const MOST_INLINE_BYTES: usize = 16 << 10;
const PART_BYTES: usize = 8 << 20;

/// All digests are stored, so none may be computed in another way.
pub type Digest = [u8; 8];

/// A digest of the attributes that an import sets, apart from the time of access.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Look(pub Digest);

impl Look {
    /// A directory's time follows its names, and is left out.
    pub fn of(core: &Core, xattrs: &Xattrs, mtime: Timestamp) -> Look {
        let mode = if core.kind == Kind::Symlink { 0 } else { core.mode };
        let size = if core.kind == Kind::File { core.size } else { 0 };
        let mtime = (core.kind != Kind::Directory).then_some((mtime.seconds, mtime.nanos));
        let xattrs = Vec::from_iter(xattrs.iter().map(|(name, value)| (&name[..], &value[..])));
        let all = (core.kind.type_bits(), core.uid, core.gid, mode, core.device(), size, mtime, xattrs);
        Look(xxh3_64(&postcard::to_stdvec(&all).expect("these can be encoded")).to_le_bytes())
    }

    /// What stands for a directory in its parent's record.
    pub fn of_directory(copy: Handle) -> Look {
        Look(copy.ino.0.to_le_bytes())
    }
}

/// A digest of an original that any change alters. A directory's is its own plus those of all below it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State(Digest);

impl State {
    pub fn of(name: &[u8], original: &Original) -> State {
        let mut digest = Xxh3::new();
        digest.write(name);
        digest.write(&Look::of(&original.core, &original.xattrs, original.mtime()).0);
        digest.write(&original.ctime().seconds.to_le_bytes());
        digest.write(&original.ctime().nanos.to_le_bytes());
        State(digest.finish().to_le_bytes())
    }

    pub fn plus(self, other: State) -> State {
        State(u64::from_le_bytes(self.0).wrapping_add(u64::from_le_bytes(other.0)).to_le_bytes())
    }
}

/// It is stored, so its fields must stay as they are.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub look: Look,
    pub state: State,
}

/// By the digests of the names.
pub type Arrivals = BTreeMap<Digest, Arrival>;

pub fn digest_of(name: &[u8]) -> Digest {
    xxh3_64(name).to_le_bytes()
}

/// It is stored, so variants are only added.
#[derive(Serialize, Deserialize)]
enum Stored {
    Inline(Arrivals),
    InThePool { hash: u64, parts: usize },
}

#[derive(Default)]
pub struct Record {
    pub arrivals: Arrivals,
    objects: Vec<String>,
}

pub struct Records {
    client: Client,
    pool: OnceCell<SharedStore>,
}

fn objects_of(dir: Handle, hash: u64, parts: usize) -> Vec<String> {
    (0..parts).map(|part| format!("import.{:x}.{hash:016x}.{part}", dir.ino.0)).collect()
}

impl Records {
    pub fn new(client: &Client) -> Records {
        Records { client: client.clone(), pool: OnceCell::new() }
    }

    async fn pool(&self) -> Result<&SharedStore> {
        let pools = self.client.pools().clone();
        self.pool.get_or_try_init(async || Ok(spawn_blocking(move || pools.open_metadata()).await??)).await
    }

    /// Empty if no run has left one.
    pub async fn load(&self, dir: &Attr) -> Result<Record> {
        let Some(stored) = self.note(dir, NAMES).await? else { return Ok(Record::default()) };
        match postcard::from_bytes(&stored)? {
            Stored::Inline(arrivals) => Ok(Record { arrivals, objects: Vec::new() }),
            Stored::InThePool { hash, parts } => {
                let (objects, mut bytes) = (objects_of(dir.handle, hash, parts), Vec::new());
                for object in &objects {
                    bytes.extend(self.pool().await?.load(object).await.with_context(|| object.clone())?.0);
                }
                ensure!(xxh3_64(&bytes) == hash, "it is damaged");
                Ok(Record { arrivals: postcard::from_bytes(&bytes)?, objects })
            }
        }
    }

    /// The names that it has must have been made by this client, or be older. They then become safe no later than it does.
    pub async fn replace(&self, dir: Handle, old: &Record, arrivals: Arrivals) -> Result<()> {
        if arrivals == old.arrivals {
            return Ok(());
        }
        let (bytes, mut objects) = (Bytes::from(postcard::to_stdvec(&arrivals)?), Vec::new());
        let mut stored = Stored::Inline(arrivals);
        if bytes.len() > MOST_INLINE_BYTES {
            let (hash, parts) = (xxh3_64(&bytes), bytes.len().div_ceil(PART_BYTES));
            (stored, objects) = (Stored::InThePool { hash, parts }, objects_of(dir, hash, parts));
            for (object, part) in objects.iter().zip(bytes.chunks(PART_BYTES)) {
                create_exactly(self.pool().await?, object, 0, bytes.slice_ref(part)).await?;
            }
        }
        let is_replaced = self.set_note(dir, NAMES, Some(postcard::to_stdvec(&stored)?.into())).await?;
        let unused = if is_replaced { &old.objects } else { &objects };
        if !unused.is_empty() {
            self.client.sync().await?;
            for object in unused {
                self.pool().await?.delete(object).await?;
            }
        }
        Ok(())
    }

    pub async fn note(&self, node: &Attr, name: &[u8]) -> Result<Option<Bytes>> {
        if !node.core.has_xattrs {
            return Ok(None);
        }
        match self.client.getxattr(&Caller::root(), node.handle, name).await {
            Err(error) if error.errno() == Errno::NoAttribute => Ok(None),
            value => Ok(Some(value?)),
        }
    }

    /// False if the inode has been sealed, so that nobody can change it.
    pub async fn set_note(&self, node: Handle, name: &[u8], value: Option<Bytes>) -> Result<bool> {
        match self.client.setxattr(&Caller::root(), node, name, value, XattrMode::Any).await {
            Err(error) if error.errno() == Errno::NotPermitted => Ok(false),
            set => set.map(|_| true).context("cannot note what has arrived"),
        }
    }
}

#[test]
fn a_record_and_its_digests_stay_as_they_have_been_stored() {
    let core = Core { uid: 7, gid: 8, size: 9, ..Core::new(Kind::File, 0o640) };
    let xattrs = Xattrs::from([(rankfs_proto::Name::new("user.a"), Bytes::from("b"))]);
    let look = Look::of(&core, &xattrs, Timestamp { seconds: 10, nanos: 11 });
    let arrivals = Arrivals::from([(digest_of(b"name"), Arrival { look, state: State([1; 8]) })]);
    let hex = |stored: Stored| {
        String::from_iter(postcard::to_stdvec(&stored).unwrap().iter().map(|it| format!("{it:02x}")))
    };
    assert_eq!(hex(Stored::Inline(arrivals)), "0001d5774ac2cd4e350cfa92d80cba33d5200101010101010101");
    assert_eq!(hex(Stored::InThePool { hash: 5, parts: 2 }), "010502");
}
