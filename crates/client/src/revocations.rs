//! The list of revoked credentials in the data pool. The rank map has the one that counts, but this one outlasts a restore.
//!
//! It is also all that a new client has to go by. Its folder is the same before and after a revocation, and a revoked monitor
//! can say just what it said before.

use std::{collections::BTreeSet, time::Duration};

use rankfs_store::StoreConfig;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

/// No client's Ceph key may write to this name.
pub const OBJECT: &str = "revoked-credentials";
/// Names must be served while the data pool is out.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// For a helper that does not even get to keep that time, or a local disk that hangs.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub fn encode(names: &BTreeSet<String>) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(names).expect("names can be encoded");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// None if it is damaged.
pub fn decode(bytes: &[u8]) -> Option<BTreeSet<String>> {
    let sound = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
    postcard::from_bytes(sound?.0).ok()
}

/// Empty if it cannot be read in time. The client then learns of a revoked monitor only from a server.
pub async fn known_to(store: &StoreConfig, patience: Duration) -> BTreeSet<String> {
    let read = timeout(LONGEST_WAIT, store.glance_at_data(OBJECT, patience)).await;
    read.ok().and_then(|bytes| decode(&bytes.ok()?)).unwrap_or_default()
}
