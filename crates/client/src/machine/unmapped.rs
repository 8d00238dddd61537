//! Calls whose handles name a rank that our map lacks.
//!
//! The rank may be new and our map behind, or it may never have existed. A monitor that adds a rank has it in
//! its own map before anyone else does. So if every monitor lacks it, when asked afresh, the handle is stale.

use std::mem;

use rankfs_proto::{Errno, RankId};

use super::{Call, ClientMachine, Read, Ticket, endings::Life};

pub(super) struct Unmapped {
    /// The client's serial number when the call came.
    since: u64,
    ticket: Ticket,
    call: Call,
}

impl ClientMachine {
    /// Before the first map, a session does the waiting.
    pub(super) fn is_unmapped(&self, call: &Call) -> bool {
        let ranks = self.routes.map.ranks.len();
        ranks > 0 && usize::from(highest_rank(call)) >= ranks
    }

    pub(super) fn await_map(&mut self, ticket: Ticket, call: Call) {
        let since = self.env.next_serial();
        if self.unmapped.is_empty() {
            self.monitors.ask_afresh(since, &mut self.env);
        }
        self.unmapped.push(Unmapped { since, ticket, call });
    }

    /// Starts or fails each call that need wait no longer.
    pub(super) fn review_unmapped(&mut self) {
        for waiting in mem::take(&mut self.unmapped) {
            if !self.is_unmapped(&waiting.call)
                || self.shut_out.is_some()
                || self.has_stopped()
                || !matches!(self.life, Life::Open)
            {
                self.start(waiting.call, waiting.ticket);
            } else if self.monitors.all_answered_since(waiting.since) {
                self.env.finish(waiting.ticket, Err(Errno::Stale.into()));
            } else {
                self.unmapped.push(waiting);
            }
        }
        if let Some(oldest) = self.unmapped.first() {
            self.monitors.ask_afresh(oldest.since, &mut self.env);
        }
    }
}

fn highest_rank(call: &Call) -> RankId {
    match call {
        Call::Read { read, .. } => match read {
            Read::Step { dir, .. }
            | Read::Lookup { dir, .. }
            | Read::SealedLookup { dir, .. }
            | Read::SealedList { dir, .. }
            | Read::Parent { dir }
            | Read::List { dir, .. } => dir.rank,
            Read::GetAttr { node }
            | Read::Core { node }
            | Read::ReadLink { node }
            | Read::GetXattr { node, .. }
            | Read::Quotas { node }
            | Read::IsSealed { node }
            | Read::ResumeProgram { file: node, .. }
            | Read::ListXattrs { node } => node.rank,
            Read::Extents { file, .. }
            | Read::Pages { file, .. }
            | Read::TestLock { file, .. }
            | Read::QueueForLock { file, .. }
            | Read::TestOtherClients { file, .. } => file.rank,
            Read::Raw { rank, .. } => *rank,
            Read::Usage => 0,
        },
        Call::Change { change, .. } => change.home().rank.max(change.other().map_or(0, |other| other.rank)),
        Call::UseProgram { file, .. } => file.rank,
        Call::Sync { .. } | Call::Close { .. } => 0,
    }
}
