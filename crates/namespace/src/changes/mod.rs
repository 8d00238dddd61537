//! The operations that change the namespace, one to a module.

mod acl;
mod blocks;
mod link;
mod lock;
mod logs;
mod make;
mod placement;
pub mod programs;
mod quota;
mod rename;
mod rmdir;
mod seal;
mod setattr;
mod unlink;
mod write;
mod xattr;

use rankfs_proto::{
    Caller, Errno, Ino,
    block::Place,
    ops::{Change, Expected, InPlace, Outcome},
};

use crate::{
    rows::SessionNo,
    stop::{Step, require},
    view::{Node, View, shadows},
};
pub use lock::require_locks;
pub(crate) use rename::replace;
pub use xattr::{Xattrs, check_namespace};

/// Who asks for a change.
pub struct Author<'a> {
    pub caller: &'a Caller,
    pub session: SessionNo,
    pub client: u64,
    /// Where its blocks are stored.
    pub place: Place,
    /// The number for the inode that this request makes, if it makes one.
    pub new_ino: Ino,
}

pub fn run(view: &mut View, author: &Author, change: &Change) -> Step<Outcome> {
    let caller = author.caller;
    match change {
        Change::Make { dir, name, node } => make::make(view, author, dir.ino, name, node),
        Change::Unlink { dir, name, expected } => unlink::unlink(view, caller, dir.ino, name, *expected),
        Change::Rmdir { dir, name, expected } => rmdir::rmdir(view, caller, dir.ino, name, *expected),
        Change::Rename { from_dir, from_name, to_dir, to_name, mode, expected } => {
            rename::rename(view, author, (from_dir.ino, from_name), (*to_dir, to_name), *mode, *expected)
        }
        Change::Link { file, dir, name } => link::link(view, caller, *file, dir.ino, name),
        Change::SetAttr { node, set } => setattr::setattr(view, author, node.ino, set),
        Change::SetXattr { node, name, value, mode } => {
            xattr::set_xattr(view, caller, node.ino, name, value.as_ref(), *mode)
        }
        Change::Write { file, write } => write::write(view, author, *file, write),
        Change::ReleaseBlocks { ids, .. } => Ok(blocks::release(view, author, ids)),
        Change::ReserveBlocks { .. } => unreachable!("it needs no rows, and is made without them"),
        Change::Lock { file, lock } => lock::lock(view, author, file.ino, lock),
        Change::UseProgram { .. } => unreachable!("it needs the rank's memory too, and is run with that"),
        Change::Move { dir, to, pinned } => placement::start_move(view, dir.ino, *to, *pinned),
        Change::Seal { node, step } => seal::seal(view, author, node.ino, step),
        Change::QuotaTop { dir, tree } => quota::set_top(view, dir.ino, *tree),
        Change::Spread { dir, on } => placement::spread(view, dir.ino, *on),
    }
}

/// To be returned last. Any other refusal is true of whatever has the name, and spares the client a second try.
fn check_expected(expected: Expected, found: Option<&Node>) -> Step<()> {
    require(expected.is_met_by(found.map(|node| (node.ino, node.core()))), Errno::Again)
}

/// It comes first, since nothing else is to be said of a name that is not the one which was meant.
fn check_place(view: &mut View, expected: Expected, dir: &Node, found: Option<&Node>) -> Step<Expected> {
    let Expected::InPlace(place) = expected else { return Ok(expected) };
    // A replay could find the directory moved.
    view.plan.safe_only = true;
    let &InPlace { ino, version, dir_path } = place.open(view.map.level).ok_or(Errno::Invalid)?;
    let is_as_found =
        found.is_some_and(|it| it.ino == ino && version.is_none_or(|was| was == it.core().version));
    require(is_as_found && shadows::has_path(view, dir.handle(), dir_path)?, Errno::Again)?;
    Ok(Expected::Anything)
}
