//! Which release each client of this monitor runs.

use std::collections::BTreeMap;

use rankfs_proto::{
    Level,
    control::{ConnectedClient, MAX_STOPPED_NAMED, MountsBuild},
    machine::Conn,
};

/// About 60,000 clients. They fit in one message, however their names must be escaped.
const MAX_LISTED_BYTES: usize = 6 << 20;

#[derive(Default)]
pub struct Roster {
    clients: BTreeMap<Conn, ConnectedClient>,
    /// For the gossip, which is too frequent to go through them all.
    mounts_by_build: BTreeMap<String, BTreeMap<Conn, String>>,
}

impl Roster {
    pub fn hear(&mut self, conn: Conn, level: Level, program: MountsBuild, is_mount: bool) {
        self.forget(conn);
        let MountsBuild { build, client } = program.printable();
        let has_room =
            self.mounts_by_build.len() < MAX_STOPPED_NAMED || self.mounts_by_build.contains_key(&build);
        if is_mount && has_room {
            self.mounts_by_build.entry(build.clone()).or_default().insert(conn, client.clone());
        }
        self.clients.insert(conn, ConnectedClient { client, is_mount, build, level });
    }

    pub fn forget(&mut self, conn: Conn) {
        self.clients.remove(&conn);
        self.mounts_by_build.retain(|_, all| all.remove(&conn).is_none() || !all.is_empty());
    }

    /// One of each build.
    pub fn mounts(&self) -> Vec<MountsBuild> {
        let firsts =
            self.mounts_by_build.iter().filter_map(|(build, all)| Some((build, all.values().next()?)));
        firsts.map(|(build, client)| MountsBuild { build: build.clone(), client: client.clone() }).collect()
    }

    /// The oldest come first, since they are the ones to be replaced.
    pub fn clients(&self) -> Vec<ConnectedClient> {
        let mut clients: Vec<_> = self.clients.values().collect();
        clients.sort_by_key(|it| it.level);
        let mut bytes = 0;
        let fits = |it: &&ConnectedClient| {
            bytes += size_of::<ConnectedClient>() + it.client.len() + it.build.len();
            bytes <= MAX_LISTED_BYTES
        };
        clients.into_iter().take_while(fits).cloned().collect()
    }
}
