//! The namespace's keys, and every kind of row.
#![no_main]

use rankfs_proto::{Entry, Name, content::Extent};
use rankfs_namespace::rows::{self, Export, HeldLock, Key, Place, Purge, Shadow, StoredCounts};
use serde::{Serialize, de::DeserializeOwned};

rankfs_fuzz::target!(|input: &[u8]| {
    if let Some(key) = Key::decode(input) {
        assert_eq!(&key.encode()[..], input, "two keys must not decode alike");
        key.resource();
    }
    survives::<Entry>(input);
    survives::<Place>(input);
    survives::<StoredCounts>(input);
    survives::<Vec<(Name, Vec<u8>)>>(input);
    survives::<Vec<HeldLock>>(input);
    survives::<Vec<Extent>>(input);
    survives::<Shadow>(input);
    survives::<Export>(input);
    survives::<Purge>(input);
});

fn survives<Row: Serialize + DeserializeOwned>(input: &[u8]) {
    if let Some(stored) = rows::decode::<Row>(input).as_ref().map(rows::encode) {
        assert_eq!(rows::decode::<Row>(&stored).as_ref().map(rows::encode), Some(stored));
    }
}
