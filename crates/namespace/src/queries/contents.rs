//! What is inside an inode: a link's target, a file's extents and its locks.

use rankfs_proto::{Errno, Ino, Kind, Resource, lock::FileLock, ops::Answer};

use crate::{
    rows::Key,
    stop::{Step, require},
    view::{FileLocks, View},
};

pub fn readlink(view: &mut View, ino: Ino) -> Step<Answer> {
    let link = view.home(ino)?;
    require(link.core().kind == Kind::Symlink, Errno::Invalid)?;
    let target = view.get(link.rank, Key::Target(ino))?.ok_or(Errno::Io)?;
    Ok(Answer::Bytes(view.lease(Resource::core(ino), link.scope(), target)))
}

pub fn extents(view: &mut View, ino: Ino, first_chunk: u64) -> Step<Answer> {
    let file = view.home(ino)?;
    file.check_has_contents()?;
    let (extents, next_chunk) = view.extents(&file, first_chunk)?;
    // The readers of a sealed tree have the core already, and each read grant would be a record in the journal.
    let core = view.lease_if(!file.core().seal.has_marks(), Resource::core(ino), file.scope(), *file.core());
    Ok(Answer::Extents { core, extents, next_chunk })
}

pub fn test_lock(view: &mut View, client: u64, ino: Ino, lock: &FileLock) -> Step<Answer> {
    view.home(ino)?;
    Ok(Answer::Lock(FileLocks::open(view, ino)?.conflicts(client, lock)?.err()))
}
