//! What is inside an inode: a link's target, a file's extents and its locks.

use rankfs_proto::{
    Errno, Ino, Kind, Resource,
    access::READ,
    content::CHUNK_BYTES,
    lock::FileLock,
    ops::{Answer, Layout, Query},
    token::Access,
};

use super::Reader;
use crate::{
    access::{authority, confine},
    rows::Key,
    stop::{Obstacle, Step, Stop, require},
    view::{FileLocks, Node, View},
};

pub fn readlink(view: &mut View, ino: Ino) -> Step<Answer> {
    let link = view.home(ino)?;
    require(link.core().kind == Kind::Symlink, Errno::Invalid)?;
    let target = view.get(link.rank, Key::Target(ino))?.ok_or(Errno::Io)?;
    Ok(Answer::Bytes(view.lease(Resource::core(ino), link.scope(), target)))
}

pub fn extents(view: &mut View, reader: &Reader, ino: Ino, first_chunk: u64) -> Step<Answer> {
    let file = open(view, reader, ino)?;
    let (extents, next_chunk) = view.extents(&file, first_chunk)?;
    // The readers of a sealed tree have the core already, and each read grant would be a record in the journal.
    let core =
        view.lease_if(!file.core().seal.has_marks(), Resource::core(ino), file.scope(), file.core().clone());
    Ok(Answer::Extents { core, extents, next_chunk })
}

pub fn layouts(view: &mut View, reader: &Reader, files: &[Ino]) -> Step<Answer> {
    for &ino in files {
        view.prefetch(view.rank, Key::Inode(ino));
        view.prefetch(view.rank, Key::Chunk(ino, 0));
    }
    let mut layouts = Vec::new();
    for &ino in files {
        match layout(view, reader, ino) {
            Ok(layout) => layouts.push(layout),
            Err(
                Stop::Fail(_)
                | Stop::Damaged
                | Stop::Moved(_)
                | Stop::Wait(Obstacle::Lock(_) | Obstacle::Writer(_)),
            ) => {}
            Err(stop) => return Err(stop),
        }
        if !view.has_room() {
            break;
        }
    }
    Ok(Answer::Layouts(layouts))
}

fn layout(view: &mut View, reader: &Reader, ino: Ino) -> Step<Layout> {
    confine::check_query(
        view,
        reader.identity,
        reader.caller,
        &Query::Extents { file: ino, first_chunk: 0 },
    )?;
    let file = open(view, reader, ino)?;
    reader.caller.may(READ, file.core())?;
    require(file.core().size <= CHUNK_BYTES, Errno::FileTooBig)?;
    let (extents, _) = view.extents(&file, 0)?;
    Ok(Layout { ino, core: file.core().clone(), extents })
}

/// The file, if the credential could open it for reading.
fn open(view: &mut View, reader: &Reader, ino: Ino) -> Step<Node> {
    let file = view.home(ino)?;
    authority::check_opened(view, reader.identity, reader.caller, file.handle(), Access::Read)?;
    file.check_has_contents()?;
    Ok(file)
}

pub fn test_other_clients(view: &mut View, client: u64, ino: Ino, lock: &FileLock) -> Step<Answer> {
    view.home(ino)?;
    let found = FileLocks::open(view, ino)?.conflicts_but(lock, |held| held.client == client)?;
    Ok(Answer::Lock(found.err().map(|held| held.lock.unmarked())))
}

pub fn test_lock(view: &mut View, client: u64, ino: Ino, lock: &FileLock) -> Step<Answer> {
    view.home(ino)?;
    Ok(Answer::Lock(
        FileLocks::open(view, ino)?.conflicts(client, lock)?.err().map(|held| held.lock.unmarked()),
    ))
}
