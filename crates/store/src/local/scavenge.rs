//! Reading an object whose files are damaged. A bad sector at the start of one takes its header, without which an
//! ordinary read gives nothing. The names of the files say nearly as much.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{
    extent::{Extent, HEADER_BYTES},
    found,
    head::{ExtentId, Head},
};

const SECTOR_BYTES: usize = 512;

/// `path` is the file that `create` wrote.
pub fn scavenge(path: &Path) -> io::Result<Vec<u8>> {
    let Some(changes) = changes_of(path)? else { return body_of(path) };
    let names = names_in(&changes)?;
    let extents = Vec::from_iter(names.iter().filter_map(|name| ExtentId::parse(name)));
    // Only the head says what was committed.
    let Some(head) = names.iter().find_map(|name| Head::parse(name)) else { return Ok(Vec::new()) };
    let is_journal = head.length == head.guard.position;
    let mut bytes = vec![0; head.length as usize];
    let (mut id, mut unfilled) = (head.extent, bytes.len());
    while unfilled > 0 {
        let file = if id == ExtentId::ORIGINAL { path.to_owned() } else { changes.join(id.file_name()) };
        let start = if is_journal { id.position as usize } else { 0 }.min(unfilled);
        let body = found(body_of(&file))?.unwrap_or_default();
        bytes[start..unfilled].iter_mut().zip(body).for_each(|(byte, found)| *byte = found);
        let earlier = extents.iter().copied().filter(|it| it.position < id.position);
        let likeliest = earlier.max_by_key(|it| it.position).unwrap_or(ExtentId::ORIGINAL);
        (id, unfilled) = (Extent::open(&file).map_or(likeliest, |it| it.header.previous), start);
    }
    Ok(bytes)
}

/// An earlier object of the same name may have left such a directory too.
fn changes_of(path: &Path) -> io::Result<Option<PathBuf>> {
    let (shard, name) = (path.parent().unwrap_or(path), path.file_name().unwrap_or_default().display());
    let id = Extent::open(path).map(|it| format!("{:016x}", it.header.object_id)).unwrap_or_default();
    let mut all = Vec::new();
    for name in names_in(shard)?.iter().filter(|it| it.starts_with(&format!("{name}~{id}"))) {
        all.push((fs::metadata(shard.join(name))?.modified()?, shard.join(name)));
    }
    Ok(all.into_iter().max().map(|(_, newest)| newest))
}

/// All that follows the header, with zeros for the sectors that give EIO.
fn body_of(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    if file.read_exact_at(&mut bytes, 0).is_err() {
        for (offset, sector) in (0..).step_by(SECTOR_BYTES).zip(bytes.chunks_mut(SECTOR_BYTES)) {
            match file.read_exact_at(sector, offset) {
                Err(error) if error.raw_os_error() == Some(libc::EIO) => sector.fill(0),
                other => other?,
            }
        }
    }
    Ok(bytes.split_off(HEADER_BYTES.min(bytes.len())))
}

fn names_in(dir: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
