//! The few files that the jobs share, and where in each they write.

use rankfs_proto::{
    Handle, Kind,
    content::CHUNK_BYTES,
    ops::{Change, SetAttr},
};

use crate::{check::history::ClientId, cluster::Cluster, dice::Dice};

pub type FileId = usize;

/// No chunk is written at both its ends, since compaction would join them, and tiny fetches would take for ever to
/// read so large a block.
const STRIDE: u64 = 2 * CHUNK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usage {
    /// Anyone writes, truncates and punches it.
    Ranges,
    /// The same by this job alone, which therefore knows where an append must land.
    Private(usize),
    /// Anyone appends to it. One that rotates is also truncated, back to where it began.
    Log { rotates: bool },
}

pub struct File {
    pub handle: Handle,
    pub maker: ClientId,
    pub usage: Usage,
    /// Writes fall within `spread` of the start of one of this many chunks, on either side.
    pub chunks: u64,
    pub spread: u64,
    /// Its length at first, which is just short of a chunk if appends are to cross into the next.
    pub base: u64,
    /// Of its first name. None once the removal of that has been asked for.
    pub directory: Option<Handle>,
}

pub struct Files {
    pub all: Vec<File>,
    pub directories: Vec<Handle>,
}

impl Files {
    /// Each client makes a directory and the files in it. While it has them to itself, its commits get early replies.
    pub fn make(cluster: &mut Cluster, clients: &[ClientId], are_own_logs: bool, dice: &mut Dice) -> Files {
        let homes = clients.iter().zip(cluster.live_ranks().into_iter().cycle());
        let directories: Vec<_> = homes
            .map(|(&client, rank)| cluster.by(client).mkdir_on(Handle::ROOT, &format!("d{client}"), rank))
            .collect();
        let logs = if are_own_logs { 1.0 } else { dice.one_of(&[0.0, 0.3, 0.3, 1.0]) };
        let all = (0..dice.one_of(&[1, 1, 2, 3, 6, 24])).map(|id| {
            let home = dice.below(clients.len());
            let (client, directory) = (clients[home], directories[home]);
            let handle = cluster.by(client).make(directory, &Files::name(id), Kind::File);
            let usage =
                if dice.chance(logs) { Usage::Log { rotates: dice.chance(0.3) } } else { Usage::Ranges };
            let base = if dice.chance(0.3) { STRIDE - dice.within(0..=200) } else { 0 };
            let set = SetAttr { mode: Some(0o666), size: Some(base), ..SetAttr::default() };
            cluster.by(client).change(Change::SetAttr { node: handle, set });
            let (chunks, spread) = (dice.one_of(&[1, 1, 2, 5, 40]), dice.one_of(&[20, 150, 600]));
            File { handle, maker: client, usage, chunks, spread, base, directory: Some(directory) }
        });
        Files { all: all.collect(), directories }
    }

    pub fn name(id: FileId) -> String {
        format!("f{id}")
    }
}

impl File {
    pub fn any_offset(&self, dice: &mut Dice) -> u64 {
        let chunk = dice.within(0..=self.chunks - 1) * STRIDE;
        (chunk + dice.within(0..=self.spread * 2)).saturating_sub(self.spread)
    }
}
