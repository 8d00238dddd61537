//! The operations that change the namespace, one to a module. Around them, [`request`] runs each exactly once,
//! and [`reply`] journals and answers it.

mod link;
mod lock;
mod make;
mod placement;
mod rename;
mod reply;
mod request;
mod reserve_blocks;
mod rmdir;
mod seal;
mod setattr;
mod unlink;
mod write;
mod xattr;

use rankfs_proto::{
    Caller, Ino,
    ops::{Change, Outcome},
};

pub use request::ChangeTask;
pub use xattr::{Xattrs, check_namespace};

use crate::{
    namespace::{Step, View},
    rows::SessionNo,
};

/// Who asks for a change.
pub struct Author<'a> {
    pub caller: &'a Caller,
    pub session: SessionNo,
    pub client: u64,
    /// The number for the inode that this request makes, if it makes one.
    pub new_ino: Ino,
}

fn run(view: &mut View, author: &Author, change: &Change) -> Step<Outcome> {
    let caller = author.caller;
    match change {
        Change::Make { dir, name, node } => make::make(view, author, dir.ino, name, node),
        Change::Unlink { dir, name } => unlink::unlink(view, caller, dir.ino, name),
        Change::Rmdir { dir, name } => rmdir::rmdir(view, caller, dir.ino, name),
        Change::Rename { from_dir, from_name, to_dir, to_name, mode } => {
            rename::rename(view, caller, (from_dir.ino, from_name), (*to_dir, to_name), *mode)
        }
        Change::Link { file, dir, name } => link::link(view, caller, *file, dir.ino, name),
        Change::SetAttr { node, set } => setattr::setattr(view, author, node.ino, set),
        Change::SetXattr { node, name, value, mode } => {
            xattr::set_xattr(view, caller, node.ino, name, value.as_ref(), *mode)
        }
        Change::Write { file, write } => write::write(view, author, *file, write),
        Change::ReleaseBlocks { ids, .. } => reserve_blocks::release_blocks(view, author.session, ids),
        Change::ReserveBlocks { count, .. } => reserve_blocks::reserve_blocks(view, author.session, *count),
        Change::Lock { file, lock } => lock::lock(view, author, file.ino, lock),
        Change::Move { dir, to, pinned } => placement::start_move(view, dir.ino, *to, *pinned),
        Change::Seal { node, step } => seal::seal(view, author, node.ino, step),
        Change::Spread { dir, on } => placement::spread(view, dir.ino, *on),
    }
}
