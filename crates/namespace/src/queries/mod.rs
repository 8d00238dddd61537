//! The operations that read. Each reads everything first and leases last, when it is sure to answer.

mod attributes;
mod contents;
mod directory;
mod list;
mod lookup;
mod sealed;

use rankfs_proto::{
    Caller, Errno, Identity,
    ops::{Answer, Query},
};

pub use self::sealed::{ReadyPages, find_writer};
use crate::{stop::Step, view::View};

/// Who asks.
pub struct Reader<'a> {
    pub identity: &'a Identity,
    pub caller: &'a Caller,
    pub client: u64,
}

/// The answers to these depend on nothing but rows and who asks, and giving one changes nothing but what is leased.
pub fn is_plain(query: &Query) -> bool {
    use Query::*;
    matches!(
        query,
        Lookup { .. }
            | GetAttr { .. }
            | Directory { .. }
            | List { .. }
            | Sealed { .. }
            | ReadLink { .. }
            | Extents { .. }
            | Layouts { .. }
    )
}

/// Questions about the rank itself are not for this function, and are invalid here.
pub fn run(view: &mut View, ready: &ReadyPages, reader: &Reader, query: &Query) -> Step<Answer> {
    let caller = reader.caller;
    match query {
        Query::Lookup { dir, name, counts } => lookup::lookup(view, caller, *dir, name, *counts),
        Query::GetAttr { node, counts } => attributes::getattr(view, *node, *counts),
        Query::Shadow { dir, name } => lookup::shadow(view, caller, *dir, name),
        Query::Parent { dir } => lookup::parent(view, *dir),
        Query::LastParent(dir) => lookup::last_parent(view, dir),
        Query::OwnName { dir } => lookup::own_name(view, *dir),
        Query::ReachShadows { dir } => lookup::reach_shadows(view, *dir),
        Query::Outermost { dir } => lookup::outermost(view, *dir),
        Query::List { dir, after, limit, attrs } => list::list(view, caller, *dir, after, *limit, *attrs),
        Query::Directory { dir, limit, or_page } => match directory::lease_whole(view, caller, *dir, *limit)?
        {
            None if *or_page => list::small_page_if_at_hand(view, caller, *dir),
            whole => Ok(Answer::Directory(whole)),
        },
        Query::GetXattr { node, name } => attributes::get_xattr(view, caller, *node, name),
        Query::ListXattrs { node } => attributes::list_xattrs(view, caller, *node),
        Query::Turn { file, .. } => view.home(*file).map(|_| Answer::Names(Vec::new())),
        Query::Pages { file, .. } | Query::RecallLog { file } => attributes::getattr(view, *file, false),
        Query::ReadLink { node } => contents::readlink(view, *node),
        Query::Extents { file, first_chunk } => contents::extents(view, reader, *file, *first_chunk),
        Query::Layouts { files } => contents::layouts(view, reader, files),
        Query::TestLock { file, lock }
        | Query::QueueForLock { file, lock, .. }
        | Query::AwaitLock { file, lock, .. } => contents::test_lock(view, reader.client, *file, lock),
        Query::TestOtherClients { file, lock } => {
            contents::test_other_clients(view, reader.client, *file, lock)
        }
        Query::Sealed { dir, span } => sealed::read(view, ready, caller, *dir, span),
        Query::IsSealed { node } => sealed::is_sealed(view, *node),
        // Only the rank knows who runs it, and this finds out whether it is the right one to ask.
        Query::ResumeProgram { .. } => Err(Errno::Invalid.into()),
        Query::Writers { .. }
        | Query::Quotas { .. }
        | Query::ManageQuotas(_)
        | Query::Expire(_)
        | Query::Limit(_)
        | Query::NoteReads(_)
        | Query::Usage
        | Query::Rows { .. }
        | Query::Import(_)
        | Query::Manage(_)
        | Query::Snapshots(_) => Err(Errno::Invalid.into()),
    }
}
