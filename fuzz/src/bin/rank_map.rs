//! The stored rank map, as it is and with a sound header and checksum, read by a monitor that then leads.
#![no_main]

use std::sync::LazyLock;

use futures::executor::block_on;
use rankfs_proto::{
    Role,
    control::{AdminRequest, Control},
};
use rankfs_store::{MemoryStore, Store};

const HEADER_BYTES: usize = 6;

/// The object's name and header, as a monitor writes them.
static MODEL: LazyLock<(String, Vec<u8>)> = LazyLock::new(|| {
    let store = MemoryStore::new();
    rankfs_fuzz::monitor(1, &store);
    let name = block_on(store.list("")).unwrap().remove(0);
    let header = block_on(store.read(&name, 0, HEADER_BYTES)).unwrap().to_vec();
    (name, header)
});

rankfs_fuzz::target!(|input: &[u8]| {
    let (name, header) = &*MODEL;
    let mut sound = [header, input].concat();
    sound.extend(crc32c::crc32c(&sound).to_le_bytes());
    for stored in [input.to_vec(), sound] {
        let store = MemoryStore::new();
        block_on(store.create(name, 0, stored.into())).unwrap();
        let mut rig = rankfs_fuzz::monitor(1, &store);
        let admin = rig.accept(Role::Admin);
        rig.receive(admin, Control::AdminRequest { id: 0, request: AdminRequest::Status });
    }
});
