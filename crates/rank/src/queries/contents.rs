//! What is inside an inode: a link's target, a file's extents and its locks.

use rankfs_proto::{Errno, Ino, Kind, Resource, lock::FileLock, ops::Answer};

use crate::{
    coherence::Lessor,
    namespace::{FileLocks, Step, View, require},
    rows::{Key, SessionNo},
};

pub fn readlink(view: &mut View, lessor: &mut Lessor, ino: Ino) -> Step<Answer> {
    let link = view.home(ino)?;
    require(link.core().kind == Kind::Symlink, Errno::Invalid)?;
    let target = view.get(link.rank, Key::Target(ino))?.ok_or(Errno::Io)?;
    Ok(Answer::Bytes(lessor.lease(view, Resource::core(ino), link.scope(), target)))
}

pub fn extents(view: &mut View, lessor: &mut Lessor, ino: Ino, first_chunk: u64) -> Step<Answer> {
    let file = view.home(ino)?;
    file.check_has_contents()?;
    let (extents, next_chunk) = view.extents(&file, first_chunk)?;
    let mut lease = |lessor: &mut Lessor| lessor.lease(view, Resource::core(ino), file.scope(), *file.core());
    // The readers of a sealed tree have the core already, and each read grant would be a record in the journal.
    let core = if file.core().seal.has_marks() { lessor.without_new_grants(lease) } else { lease(lessor) };
    Ok(Answer::Extents { core, extents, next_chunk })
}

pub fn test_lock(view: &mut View, session: SessionNo, ino: Ino, lock: &FileLock) -> Step<Answer> {
    view.home(ino)?;
    let client = view.db.ledger().sessions.get(&session).map_or(0, |record| record.client);
    Ok(Answer::Lock(FileLocks::open(view, ino)?.conflicts(client, lock)?.err()))
}
