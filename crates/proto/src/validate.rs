//! The bounds on all that a client sends, in one place.
//!
//! A rank checks each message before it keeps, fetches or forwards anything for it, and closes a connection
//! that fails. A client checks each call before it sends it, so that its caller gets the error instead.
//!
//! These are the checks that Linux makes before a file system sees a call. A name of 300 bytes passes, so that
//! the operation can refuse it in the order that POSIX expects, after the directory's permissions.

use crate::{
    Caller, Errno, Handle, Name,
    atime::MAX_NOTES,
    content::{Extent, MAX_REWRITTEN, MAX_SUPERSEDED, Room, inline_bytes},
    expiry::{Expire, MAX_BATCH},
    ids::MAX_RANKS,
    load::MAX_TALLIES,
    lock::MAX_LOCKS_NAMED,
    manage::{MAX_FREED, MAX_RESCUED, Manage},
    name::MAX_NAME,
    ops::{Change, MAX_LAYOUTS, MAX_RESERVED_BLOCKS, MAX_SYMLINK_BYTES, Query, WriteKind},
    quota::QuotaRequest,
    seal::{MAX_WRITERS, SealStep, Span},
    session::{
        Acked, Deposit, MAX_CANDIDATES, MAX_CARRIED_BYTES, MAX_RESOURCES, Proviso, Request, ToRank, WINDOW,
    },
    snapshot::{self, SnapshotRequest},
};

/// Linux's limits.
pub const MAX_PATH_BYTES: usize = 4095;
pub const MAX_GROUPS: usize = 64 << 10;
pub const MAX_XATTR_VALUE_BYTES: usize = 64 << 10;

/// The most memory that one change may hold.
pub const MAX_CHANGE_BYTES: usize = 3 << 20;
/// A change touches no more resources than this.
const MAX_RELEASED: usize = 16;
/// The rank keeps only the start of it.
const MAX_LABEL_BYTES: usize = 4096;

/// How many bytes a value holds beyond its own size, or why it must not be sent.
pub type Checked = Result<usize, Errno>;

fn at_most<T>(items: &[T], most: usize, errno: Errno) -> Checked {
    if items.len() <= most { Ok(size_of_val(items)) } else { Err(errno) }
}

fn name(name: &Name) -> Checked {
    at_most(name, MAX_PATH_BYTES, Errno::NameTooLong)
}

fn xattr_name(name: &Name) -> Checked {
    at_most(name, MAX_NAME, Errno::Range)
}

fn extents(extents: &[Extent]) -> usize {
    size_of_val(extents) + inline_bytes(extents)
}

impl ToRank {
    pub fn check(&self) -> Checked {
        match self {
            ToRank::Hello(hello) => at_most(hello.label.as_bytes(), MAX_LABEL_BYTES, Errno::TooBig),
            ToRank::Change(request) | ToRank::ChangeOn(_, request) | ToRank::Replay { request, .. } => {
                request.check()
            }
            ToRank::Deposit(deposit) => {
                let own = at_most(&deposit.replies, WINDOW as usize, Errno::TooBig)?;
                Ok(own + deposit.replies.iter().map(|(request, ..)| request.check()).sum::<Checked>()?)
            }
            ToRank::Carrying { steps, request, .. } => Ok(Deposit::check_carried(steps)? + request.check()?),
            ToRank::Load(report) if report.tallies.iter().flat_map(|it| &it.1).any(|job| !job.is_sound()) => {
                Err(Errno::Invalid)
            }
            ToRank::Load(report) => at_most(&report.tallies, MAX_TALLIES, Errno::TooBig),
            ToRank::Carried(steps) => Deposit::check_carried(steps),
            ToRank::Query { caller, query, .. } => Ok(caller.check()? + query.check()?),
            ToRank::Rejoin(resources) | ToRank::Release(resources) => {
                at_most(resources, MAX_RESOURCES, Errno::TooBig)
            }
            ToRank::HoldPages(files) => at_most(files, MAX_RESOURCES, Errno::TooBig),
            ToRank::HoldPagesByTokens(tokens) => at_most(tokens, MAX_RESOURCES, Errno::TooBig),
            ToRank::ReleasePages(_) | ToRank::KeepOnlySize(_) => Ok(0),
            ToRank::RangesDropped(..) | ToRank::MayPass(..) => Ok(0),
            ToRank::MayStore { .. } | ToRank::RecallMayLapse(_) => Ok(0),
            ToRank::HoldLog { .. } | ToRank::ReleaseLog(_) => Ok(0),
            ToRank::Holding { open, .. } => at_most(open, MAX_CANDIDATES, Errno::TooBig),
            ToRank::HoldingByTokens { open, tokens, .. } => Ok(at_most(open, MAX_CANDIDATES, Errno::TooBig)?
                + at_most(tokens, MAX_CANDIDATES, Errno::TooBig)?),
            ToRank::Unasked(held) => at_most(held, MAX_CANDIDATES, Errno::TooBig),
            ToRank::Writing { open, .. } => at_most(open, MAX_WRITERS, Errno::TooBig),
            ToRank::Renew { acked, .. } => acked.check(),
            ToRank::Ready
            | ToRank::Rests
            | ToRank::Delayed
            | ToRank::Knows { .. }
            | ToRank::Revoked { .. }
            | ToRank::LocksKept { .. }
            | ToRank::LockGivenUp { .. }
            | ToRank::WaitsNoMore { .. }
            | ToRank::Withdraw(_)
            | ToRank::Wanted { .. }
            | ToRank::ProgramIdle(..)
            | ToRank::Goodbye
            | ToRank::HasUntoldUses
            | ToRank::IsCommand
            | ToRank::Flush => Ok(0),
        }
    }
}

impl Deposit {
    pub fn check_carried(steps: &[Deposit]) -> Checked {
        let mut bytes = size_of_val(steps);
        for reply in steps.iter().flat_map(|deposit| &deposit.replies) {
            bytes += size_of_val(reply) + reply.0.check()?;
        }
        if bytes <= MAX_CARRIED_BYTES { Ok(bytes) } else { Err(Errno::TooBig) }
    }
}

impl Request {
    pub fn check(&self) -> Checked {
        let locks = if let Proviso::Holds(locks) = &self.proviso { &locks[..] } else { &[] };
        Ok(self.caller.check()?
            + self.change.check()?
            + at_most(locks, MAX_LOCKS_NAMED, Errno::TooBig)?
            + self.acked.check()?
            + at_most(&self.released, MAX_RELEASED, Errno::TooBig)?
            + at_most(&self.kept, MAX_RELEASED, Errno::TooBig)?)
    }
}

impl Acked {
    fn check(&self) -> Checked {
        let in_order = self.except.iter().chain([&self.below]).is_sorted_by(|one, next| one < next);
        if in_order { at_most(&self.except, WINDOW as usize, Errno::TooBig) } else { Err(Errno::Invalid) }
    }
}

impl Caller {
    pub fn check(&self) -> Checked {
        at_most(&self.groups, MAX_GROUPS, Errno::TooBig)
    }
}

impl Query {
    pub fn check(&self) -> Checked {
        match self {
            Query::Writers { seal, .. } if seal.top.rank >= MAX_RANKS => Err(Errno::Stale),
            Query::Lookup { name: it, .. }
            | Query::Shadow { name: it, .. }
            | Query::Sealed { span: Span::After(it) | Span::Only(it), .. }
            | Query::List { after: it, .. } => name(it),
            Query::GetXattr { name, .. } => xattr_name(name),
            Query::NoteReads(notes) => at_most(notes, MAX_NOTES, Errno::TooBig),
            Query::Expire(Expire::Begin(batch)) => Ok(at_most(&batch.names, MAX_BATCH, Errno::TooBig)?
                + batch.names.iter().map(|it| name(&it.name)).sum::<Checked>()?
                + batch
                    .names
                    .iter()
                    .flat_map(|it| &it.successor)
                    .map(|it| name(&it.name))
                    .sum::<Checked>()?),
            Query::Limit(Some((subject, _))) if !subject.is_sound() => Err(Errno::Invalid),
            Query::Expire(Expire::Poll(_) | Expire::Withdraw(_)) | Query::Limit(_) => Ok(0),
            Query::Layouts { files } => at_most(files, MAX_LAYOUTS, Errno::TooBig),
            // Only an administrator's are run, and anyone's are charged for.
            Query::Rows { from: bytes } | Query::Import(bytes) => Ok(bytes.len()),
            Query::Manage(Manage::Free(blocks)) => at_most(blocks, MAX_FREED, Errno::TooBig),
            Query::Manage(Manage::Rescue(keys)) => {
                at_most(keys, MAX_RESCUED, Errno::TooBig)?;
                keys.iter().map(|key| at_most(key, 2 * MAX_NAME, Errno::NameTooLong)).sum()
            }
            Query::Snapshots(SnapshotRequest::Create { name, .. }) => {
                at_most(name.as_bytes(), snapshot::MAX_NAME_BYTES, Errno::NameTooLong)
            }
            Query::ManageQuotas(request) => match &**request {
                QuotaRequest::Open { top, .. } if top.rank >= MAX_RANKS => Err(Errno::Stale),
                QuotaRequest::Open { path, .. } | QuotaRequest::Marked { path, .. } => {
                    at_most(path.as_bytes(), MAX_PATH_BYTES, Errno::NameTooLong)
                }
                _ => Ok(0),
            },
            Query::GetAttr { .. }
            | Query::Snapshots(_)
            | Query::Parent { .. }
            | Query::LastParent(_)
            | Query::OwnName { .. }
            | Query::ReachShadows { .. }
            | Query::Outermost { .. }
            | Query::Directory { .. }
            | Query::ReadLink { .. }
            | Query::Pages { .. }
            | Query::Turn { .. }
            | Query::RecallLog { .. }
            | Query::ListXattrs { .. }
            | Query::Quotas { .. }
            | Query::IsSealed { .. }
            | Query::ResumeProgram { .. }
            | Query::Extents { .. }
            | Query::TestLock { .. }
            | Query::TestOtherClients { .. }
            | Query::QueueForLock { .. }
            | Query::AwaitLock { .. }
            | Query::Usage
            | Query::Writers { .. }
            | Query::Manage(_) => Ok(0),
        }
    }
}

impl Change {
    pub fn check(&self) -> Checked {
        let is_possible = |handle: Handle| handle.rank < MAX_RANKS;
        if !is_possible(self.home()) || !self.other().is_none_or(is_possible) {
            return Err(Errno::Stale);
        }
        let bytes = match self {
            Change::Make { name: it, node, .. } => {
                at_most(&node.target, MAX_SYMLINK_BYTES, Errno::NameTooLong)? + name(it)?
            }
            Change::Unlink { name: it, .. }
            | Change::Rmdir { name: it, .. }
            | Change::Seal { step: SealStep::Remove(it), .. }
            | Change::Link { name: it, .. } => name(it)?,
            Change::Rename { from_name, to_name, .. } => name(from_name)? + name(to_name)?,
            Change::SetXattr { name, value, .. } => {
                xattr_name(name)?
                    + at_most(value.as_deref().unwrap_or_default(), MAX_XATTR_VALUE_BYTES, Errno::TooBig)?
            }
            Change::Write { write, .. } => {
                let read = if let WriteKind::Compact { read } = &write.kind { &read[..] } else { &[] };
                at_most(read, 4 * usize::from(Room::MOST.extents), Errno::TooBig)?;
                let changed =
                    if let WriteKind::Rewrite { changed } = &write.kind { &changed[..] } else { &[] };
                extents(&write.extents)
                    + at_most(changed, MAX_REWRITTEN, Errno::TooBig)?
                    + extents(read)
                    + at_most(&write.superseded, MAX_SUPERSEDED, Errno::TooBig)?
            }
            Change::ReleaseBlocks { ids, .. } => at_most(ids, MAX_RESERVED_BLOCKS, Errno::TooBig)?,
            Change::SetAttr { .. }
            | Change::ReserveBlocks { .. }
            | Change::Lock { .. }
            | Change::UseProgram { .. }
            | Change::Seal { .. }
            | Change::Move { .. }
            | Change::QuotaTop { .. }
            | Change::Spread { .. } => 0,
        };
        if bytes <= MAX_CHANGE_BYTES { Ok(bytes) } else { Err(Errno::TooBig) }
    }
}
