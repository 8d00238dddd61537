//! How every run ends: the faults heal, all must finish, and what is left is checked from outside and in.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::machine::{Call, Read, Value};
use rankfs_namespace::rows::{Key, Place, decode};
use rankfs_proto::{
    Handle, Ino, Kind, Name, RankId,
    content::Data,
    control::Service,
    ops::{Answer, Query},
};
use rankfs_store::Store;

use super::repairs::try_repairs;
use super::{history::ClientId, linearize, packs::check_packs};
use crate::{
    cluster::{Cluster, Fault},
    dice::{millis, seconds},
    promise,
    reference::FileSystem,
};

const PATIENCE: Duration = seconds(30);
/// For what happens in the background: migrations, and the purge of inodes and blocks.
const CHORES: Duration = seconds(120);

/// `kill_all` first restarts every server, so that the audit sees only what is in the store.
pub fn conclude(cluster: &mut Cluster, kill_all: bool) {
    come_to_rest(cluster, kill_all);
    let auditor = cluster.add_client(0);
    read_everything(cluster, auditor, Handle::ROOT, 0);
    let expected = linearize(&cluster.history);
    eventually(cluster, |cluster| check_stored(cluster, auditor, &expected));
}

/// Heals the faults, closes the clients, and lets drains end.
pub fn come_to_rest(cluster: &mut Cluster, kill_all: bool) {
    cluster.heal();
    cluster.expect("every call finishes", PATIENCE, |cluster| cluster.history.unfinished().is_empty());
    cluster.expect("every order is answered", PATIENCE, Cluster::orders_are_answered);
    cluster.expect("every rank is active", PATIENCE, Cluster::is_active);
    for client in 0..cluster.clients.len() {
        cluster.submit(client, Call::Close { patience: PATIENCE });
    }
    cluster.expect("every client closes", PATIENCE, |cluster| cluster.history.unfinished().is_empty());
    if kill_all {
        cluster.servers.clone().into_iter().for_each(|server| _ = cluster.inflict(Fault::Kill(server)));
        cluster.heal();
    }
    cluster.expect("every drain ends", CHORES, |cluster| {
        !cluster.map().ranks.iter().any(|slot| matches!(slot.service, Service::Draining { .. }))
    });
}

/// Gives the background work time to pass a check.
pub fn eventually(cluster: &mut Cluster, mut check: impl FnMut(&mut Cluster) -> Result<(), String>) {
    let (deadline, mut pause) = (cluster.now() + CHORES, millis(200));
    while let Err(leftover) = check(cluster) {
        promise!(cluster.now() < deadline, "{leftover}\n{}", cluster.situation());
        cluster.run_for(pause);
        pause = seconds(2).min(pause * 2);
    }
}

/// For a run whose changes are not all in the history.
pub fn await_sound_rows(cluster: &mut Cluster, auditor: ClientId) {
    cluster.expect("every drain ends", CHORES, |cluster| {
        !cluster.map().ranks.iter().any(|slot| matches!(slot.service, Service::Draining { .. }))
    });
    let deadline = cluster.now() + CHORES;
    while let Err(damage) = check_rows(cluster, auditor) {
        promise!(cluster.now() < deadline, "{damage}\n{}", cluster.situation());
        cluster.run_for(seconds(2));
    }
}

/// The reads join the history, which is how they are checked.
pub fn read_everything(cluster: &mut Cluster, auditor: ClientId, dir: Handle, depth: usize) {
    promise!(depth < 1000, "the directories form a cycle");
    let mut next = Some(Name::default());
    while let Some(after) = next {
        let listing = cluster.by(auditor).read(Read::List { dir, after, limit: 100, attrs: false });
        let Ok(Value::Page(page)) = listing else {
            return promise!(false, "listing {dir:?} gave {listing:?}");
        };
        for listed in page.entries {
            let found = cluster.by(auditor).read(Read::Lookup { dir, name: listed.name });
            let Ok(Value::Attr(attr)) = found else { continue };
            let node = attr.handle;
            let xattrs = ["user.a", "user.b"].into_iter().filter(|_| attr.core.has_xattrs);
            let details = match attr.core.kind {
                Kind::Directory => Some(Read::Parent { dir: node }),
                Kind::Symlink => Some(Read::ReadLink { node }),
                Kind::File if attr.core.version > 0 => Some(Read::Extents { file: node, first_chunk: 0 }),
                _ => None,
            };
            for read in xattrs.map(|name| Read::GetXattr { node, name: Name::new(name) }).chain(details) {
                _ = cluster.by(auditor).read(read);
            }
            if attr.core.kind == Kind::Directory {
                read_everything(cluster, auditor, node, depth + 1);
            }
        }
        next = page.next;
    }
}

fn check_stored(cluster: &mut Cluster, auditor: ClientId, expected: &FileSystem) -> Result<(), String> {
    let named = || expected.nodes().filter(|(_, node)| node.links > 0);
    let usage = cluster.by(auditor).read(Read::Usage);
    if !matches!(usage, Ok(Value::Usage(usage)) if usage.inodes == named().count() as u64 && !usage.exporting && usage.silent_ranks == 0)
    {
        return Err(format!("{} inodes have names, but the ranks report {usage:?}", named().count()));
    }
    let block =
        |data: &Data| if let Data::Block { block, .. } = data { Some(block.name.object()) } else { None };
    let used: BTreeSet<_> =
        named().flat_map(|(_, node)| &node.extents).filter_map(|extent| block(&extent.data)).collect();
    check_data_pool(cluster, &used)?;
    check_rows(cluster, auditor)
}

/// It must hold exactly these blocks, and the packs that the ranks' tables point into.
pub fn check_data_pool(cluster: &Cluster, used: &BTreeSet<String>) -> Result<(), String> {
    check_packs(cluster)?;
    let checked_apart: Vec<_> = cluster.live_ranks().iter().map(|rank| format!("rank.{rank}.")).collect();
    let all = cluster.data.list("").now_or_never().and_then(Result::ok).unwrap_or_default();
    let stored: BTreeSet<_> =
        all.into_iter().filter(|name| !checked_apart.iter().any(|prefix| name.starts_with(prefix))).collect();
    promise!(used.is_subset(&stored), "blocks in use were deleted: {:?}", used - &stored);
    if *used != stored {
        return Err(format!("unused objects were never deleted: {:?}", &stored - used));
    }
    Ok(())
}

pub fn check_rows(cluster: &mut Cluster, auditor: ClientId) -> Result<(), String> {
    let ranks = cluster.live_ranks();
    let stored: Vec<_> = ranks.iter().map(|&rank| (rank, rows(cluster, auditor, rank))).collect();
    let all =
        stored.iter().flat_map(|(rank, rows)| rows.iter().map(|(key, value)| (*rank, &key[..], &value[..])));
    let mut found: Vec<_> =
        rankfs_namespace::audit::check(all.clone(), cluster.map()).iter().map(ToString::to_string).collect();
    found.extend(
        missing_shadows(all.clone())
            .iter()
            .map(|(rank, ino)| format!("rank {rank} has shadows below inode {ino}, but none of it")),
    );
    if found.is_empty() {
        found.extend(try_repairs(all.clone(), cluster.map()).err());
    }
    found.extend(leaked_stubs(all).iter().map(|ino| format!("inode {ino} is gone, and has a stub left")));
    let busy = ranks.into_iter().filter(|&rank| cluster.open_transactions(rank) != Some(0));
    found.extend(busy.map(|rank| format!("rank {rank} has transactions left")));
    if found.is_empty() { Ok(()) } else { Err(format!("the stored rows are damaged: {}", found.join("\n"))) }
}

fn missing_shadows<'a>(
    stored: impl Iterator<Item = (RankId, &'a [u8], &'a [u8])>,
) -> BTreeSet<(RankId, Ino)> {
    let (mut needed, mut shadows) = (BTreeSet::new(), BTreeSet::new());
    for (rank, key, _) in stored {
        match Key::decode(key) {
            Some(Key::ShadowName(parent, _)) if parent != Ino(0) => _ = needed.insert((rank, parent)),
            Some(Key::Shadow(ino)) => _ = shadows.insert((rank, ino)),
            _ => {}
        }
    }
    &needed - &shadows
}

/// Only a cluster at rest can be asked: an inode goes some seconds after its stubs.
fn leaked_stubs<'a>(stored: impl Iterator<Item = (RankId, &'a [u8], &'a [u8])>) -> BTreeSet<Ino> {
    let (mut stubs, mut inodes) = (BTreeSet::new(), BTreeSet::new());
    for (_, key, value) in stored {
        if let Some(Key::Inode(ino)) = Key::decode(key) {
            let is_stub = matches!(decode(value), Some(Place::Moved { .. }));
            if is_stub { &mut stubs } else { &mut inodes }.insert(ino);
        }
    }
    &stubs - &inodes
}

fn rows(cluster: &mut Cluster, auditor: ClientId, rank: RankId) -> Vec<(Bytes, Bytes)> {
    let (mut all, mut from) = (Vec::new(), Some(Bytes::new()));
    while let Some(query) = from.map(|from| Query::Rows { from }) {
        let answer = cluster.by(auditor).read(Read::Raw { rank, query });
        let Ok(Value::Raw(Answer::Rows { rows, next })) = answer else {
            panic!("rank {rank} gave {answer:?}")
        };
        all.extend(rows);
        from = next;
    }
    all
}
