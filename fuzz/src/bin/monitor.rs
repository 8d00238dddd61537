//! A monitor, alone or one of three, under beacons, gossip and requests from every role.
#![no_main]

use rankfs_proto::Role;
use rankfs_store::MemoryStore;

rankfs_fuzz::target!(|input: &[u8]| {
    let Some((&alone, script)) = input.split_first() else { return };
    let mut rig = rankfs_fuzz::monitor(if alone % 2 == 0 { 1 } else { 3 }, &MemoryStore::new());
    for role in [Role::Server, Role::Server, Role::Admin, Role::Monitor, Role::Client] {
        rig.accept(role);
    }
    rig.play(script);
});
