//! Trees and files that are too large for one step of a rank's work, under tiny limits.

use bytes::Bytes;
use rankfs_client::machine::{Call, Read};
use rankfs_proto::{
    Caller, Handle, Kind, Name, RankId,
    content::{CHUNK_BYTES, Data, Extent},
    ops::{Change, Outcome, Write},
};

use super::known::Known;
use crate::{
    cluster::{Cluster, change, make},
    dice::{Dice, seconds},
};

/// Casting its shadows takes several steps, and the workers can deepen it without passing `Limits::depth`.
const SHARED_DEPTH: usize = 10;
/// Walking it takes more than a task may do. Workers keep out, since a rename there would be refused.
const RUNAWAY_DEPTH: usize = 280;
const CHUNKS: u64 = 30;

/// Gives the workers a deep directory and a large file from each rank, and now and then makes a runaway tree.
pub fn set_up(cluster: &mut Cluster, known: &mut Known, dice: &mut Dice) {
    let ranks = cluster.live_ranks();
    for &rank in &ranks {
        let top = cluster.by(0).mkdir_on(Handle::ROOT, &format!("large{rank}"), rank);
        let file = large_file(cluster, top, "large", CHUNKS);
        known.keep(if rank < 2 { deep_directory(cluster, top, SHARED_DEPTH) } else { top }, Some(file));
    }
    if dice.chance(0.15) {
        runaway_tree(cluster, dice.one_of(&ranks), dice.one_of(&ranks));
    }
}

/// A tree on one rank that is busy at its bottom, where a directory is then pinned to another.
pub fn runaway_tree(cluster: &mut Cluster, rank: RankId, bottom_rank: RankId) -> Handle {
    let top = cluster.by(0).mkdir_on(Handle::ROOT, "runaway", rank);
    let dir = deep_directory(cluster, top, RUNAWAY_DEPTH);
    cluster
        .submit(1, Call::Read { caller: Caller::root(), read: Read::Lookup { dir, name: Name::new("x") } });
    cluster.run_for(seconds(2));
    cluster.by(0).mkdir_on(dir, "bottom", bottom_rank)
}

/// Makes a chain of directories by the first client, and returns the last.
pub fn deep_directory(cluster: &mut Cluster, mut dir: Handle, depth: usize) -> Handle {
    for _ in 1..depth {
        let call = cluster.submit(0, change(make(dir, "d", Kind::Directory)));
        _ = cluster.answer(call);
        let Some(Outcome::Node(made)) = cluster.history.records[call].outcome() else {
            panic!("no directory")
        };
        dir = made.handle;
    }
    cluster.by(0).make(dir, "d", Kind::Directory)
}

/// Makes a file by the first client, with a byte in each of this many chunks.
pub fn large_file(cluster: &mut Cluster, dir: Handle, name: &str, chunks: u64) -> Handle {
    let file = cluster.by(0).make(dir, name, Kind::File);
    for some in Vec::from_iter(0..chunks).chunks(10) {
        assert!(matches!(cluster.by(0).change(write_bytes(file, some, 1)), Outcome::Node(_)));
    }
    file
}

/// Puts this byte at the start of each of these chunks.
pub fn write_bytes(file: Handle, chunks: &[u64], byte: u8) -> Change {
    let extent = |index| Extent { offset: index * CHUNK_BYTES, data: Data::Inline(Bytes::from(vec![byte])) };
    let write = Write { extents: chunks.iter().map(extent).collect(), ..Write::default() };
    Change::Write { file, write }
}
