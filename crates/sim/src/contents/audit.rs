//! How a run of contents ends: a new client reads all that was written, and the data pool must hold exactly the
//! blocks that files use.

use std::{collections::BTreeSet, ops::Range};

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{Caller, Handle, Name, content::Data};

use super::{
    check,
    clients::Clients,
    files::{FileId, Files, Usage},
    jobs::WHOLE_LOG,
    record::{Action, Record},
};
use crate::{
    check::{audit, history::ClientId},
    cluster::Cluster,
    dice::Dice,
    promise,
};

/// How far around what was written the audit reads.
const MARGIN: u64 = 16;

pub fn conclude(
    cluster: &mut Cluster,
    clients: &mut Clients,
    files: &Files,
    kill_all: bool,
    dice: &mut Dice,
) {
    clients.check_memory();
    // The end of a session frees all its unused blocks, and would hide those that a running client forgets.
    if dice.chance(0.3) {
        clients.expect(cluster, "every call finishes", |_, cluster| cluster.history.unfinished().is_empty());
        let auditor = cluster.add_client(0);
        audit::eventually(cluster, |cluster| {
            clients.poll(cluster);
            check_blocks(cluster, auditor, files)
        });
    }
    audit::come_to_rest(cluster, kill_all);
    clients.retire(cluster);
    let auditor = clients.add(cluster, 1000, dice);
    for (file, handle) in find_files(cluster, auditor, files) {
        let opening = clients.open(cluster, auditor, Caller::root(), file, handle);
        for range in written_ranges(&clients.record, files, file) {
            let call = clients.submit(cluster, opening, Action::Read(range));
            clients
                .expect(cluster, "the audit reads", |clients, _| clients.record.calls[call].result.is_some());
        }
        clients.close(cluster, opening);
    }
    check::check(&clients.record, files, auditor);
    audit::eventually(cluster, |cluster| {
        check_blocks(cluster, auditor, files).and_then(|()| audit::check_rows(cluster, auditor))
    });
}

fn find_files(cluster: &mut Cluster, auditor: ClientId, files: &Files) -> Vec<(FileId, Handle)> {
    let (mut found, mut with_first_name) = (Vec::new(), BTreeSet::new());
    for &dir in &files.directories {
        let mut next = Some(Name::default());
        while let Some(after) = next {
            let listing = cluster.by(auditor).read(Read::List { dir, after, limit: 100, attrs: false });
            let Ok(Value::Page(page)) = listing else { panic!("listing {dir:?} gave {listing:?}") };
            for listed in &page.entries {
                let handle = listed.entry.handle;
                let id = files.all.iter().position(|file| file.handle.ino == handle.ino);
                found.extend(id.map(|id| (id, handle)));
                with_first_name.extend(id.filter(|&id| listed.name == Name::new(Files::name(id))));
            }
            next = page.next;
        }
    }
    // A file may have several names.
    found.sort_by_key(|found| found.0);
    found.dedup_by_key(|found| found.0);
    for (id, file) in files.all.iter().enumerate() {
        promise!(file.directory.is_none() || with_first_name.contains(&id), "file {id} has lost its name");
    }
    found
}

/// They take in every length that the file could have.
fn written_ranges(record: &Record, files: &Files, file: FileId) -> Vec<Range<u64>> {
    let base = files.all[file].base;
    if matches!(files.all[file].usage, Usage::Log { .. }) {
        return vec![base..base + WHOLE_LOG; 1];
    }
    let calls = record.calls.iter().filter(|call| record.openings[call.opening].file == file);
    let mut ranges: Vec<_> = (calls.filter_map(|call| match call.action {
        Action::Write { offset, length, .. } => offset.map(|offset| offset..offset + length),
        Action::Truncate(size) | Action::Allocate { min_size: size, .. } => Some(size..size),
        _ => None,
    }))
    .chain(Some(base..base))
    .map(|range| range.start.saturating_sub(MARGIN)..range.end + MARGIN)
    .collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, range| {
        let joins = next.start <= range.end;
        range.end = if joins { range.end.max(next.end) } else { range.end };
        joins
    });
    ranges
}

fn check_blocks(cluster: &mut Cluster, auditor: ClientId, files: &Files) -> Result<(), String> {
    let mut used = BTreeSet::new();
    for (_, file) in find_files(cluster, auditor, files) {
        let mut next = Some(0);
        while let Some(first_chunk) = next {
            let answer = cluster.by(auditor).read(Read::Extents { file, first_chunk });
            let Ok(Value::Extents(found)) = answer else {
                return Err(format!("the extents of {file:?} are {answer:?}"));
            };
            for extent in found.extents {
                used.extend(if let Data::Block { block, .. } = extent.data {
                    Some(block.name.object())
                } else {
                    None
                });
            }
            next = found.next_chunk;
        }
    }
    audit::check_data_pool(cluster, &used)
}
