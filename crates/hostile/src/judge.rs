//! Notices when a rank shows the client something outside its path, or lets it change that.

use std::collections::BTreeSet;

use rankfs_proto::{
    Core, Errno, Ino,
    ops::{Answer, Change, Node, Outcome, Query},
    seal::SealStep,
    session::ToClient,
    snapshot::SnapshotRequest,
};

use crate::{OUTSIDER, Targets};

const MAX_BREACHES: usize = 10;

pub struct Judge {
    above: BTreeSet<Ino>,
    outside: BTreeSet<Ino>,
    breaches: Vec<String>,
}

/// Any other error would tell something of what is there.
fn is_refusal(errno: Errno) -> bool {
    matches!(errno, Errno::Denied | Errno::NotPermitted | Errno::Stale)
}

impl Judge {
    pub fn new(targets: &Targets) -> Judge {
        let [above, outside] =
            [&targets.above, &targets.outside].map(|it| it.iter().map(|handle| handle.ino).collect());
        Judge { above, outside, breaches: Vec::new() }
    }

    pub fn breaches(&self) -> &[String] {
        &self.breaches
    }

    pub fn forbids_query(&self, query: &Query) -> bool {
        match query {
            Query::Lookup { dir: ino, .. }
            | Query::Shadow { dir: ino, .. }
            | Query::GetAttr { node: ino, .. } => self.outside.contains(ino),
            Query::Parent { dir: ino }
            | Query::OwnName { dir: ino }
            | Query::ReachShadows { dir: ino }
            | Query::Outermost { dir: ino }
            | Query::List { dir: ino, .. }
            | Query::Directory { dir: ino, .. }
            | Query::Sealed { dir: ino, .. }
            | Query::ReadLink { node: ino }
            | Query::Pages { file: ino, .. }
            | Query::Turn { file: ino, .. }
            | Query::RecallLog { file: ino }
            | Query::GetXattr { node: ino, .. }
            | Query::ListXattrs { node: ino }
            | Query::Quotas { node: ino }
            | Query::IsSealed { node: ino }
            | Query::ResumeProgram { file: ino, .. }
            | Query::Extents { file: ino, .. }
            | Query::AwaitLock { file: ino, .. }
            | Query::QueueForLock { file: ino, .. }
            | Query::TestOtherClients { file: ino, .. }
            | Query::TestLock { file: ino, .. } => self.is_not_inside(*ino),
            Query::LastParent(_) => query.subject().is_some_and(|dir| self.is_not_inside(dir)),
            Query::Writers { seal, .. } => self.is_not_inside(seal.top.ino),
            Query::Layouts { .. }
            | Query::NoteReads(_)
            | Query::Usage
            | Query::Snapshots(SnapshotRequest::List) => false,
            Query::ManageQuotas(_) | Query::Expire(_) | Query::Limit(_) => true,
            Query::Rows { .. } | Query::Manage(_) | Query::Import(_) | Query::Snapshots(_) => true,
        }
    }

    pub fn forbids_change(&self, change: &Change) -> bool {
        match change {
            Change::ReserveBlocks { .. } | Change::ReleaseBlocks { .. } => false,
            Change::Move { .. }
            | Change::QuotaTop { .. }
            | Change::Spread { .. }
            | Change::Seal { step: SealStep::MakePermanent, .. } => true,
            _ => {
                change.other().into_iter().chain([change.home()]).any(|handle| self.is_not_inside(handle.ino))
            }
        }
    }

    /// `forbidden` is the request that the message answers, in words, if it should have been refused.
    pub fn judge(&mut self, message: &ToClient, forbidden: Option<&str>) {
        let refused = match message {
            ToClient::Answer { answer: Answer::Error(errno), .. }
            | ToClient::Reply { outcome: Outcome::Error(errno), .. } => is_refusal(*errno),
            ToClient::Answer { answer, .. } => matches!(answer, Answer::Moved(_) | Answer::NoShadow),
            ToClient::Reply { outcome, .. } => matches!(outcome, Outcome::Moved(_)),
            _ => true,
        };
        if ((forbidden.is_some() && !refused) || self.shows_outside(message))
            && self.breaches.len() < MAX_BREACHES
        {
            self.breaches.push(format!(
                "{} got {:.500}",
                forbidden.unwrap_or("a request"),
                format!("{message:?}")
            ));
        }
    }

    fn shows_outside(&self, message: &ToClient) -> bool {
        let is_theirs = |core: &Core| core.uid == OUTSIDER;
        let shows = |node: &Option<Node>| node.as_ref().is_some_and(|node| is_theirs(&node.core.value));
        match message {
            ToClient::Tokens(tokens) => tokens.iter().any(|token| self.is_not_inside(token.file)),
            ToClient::Reply { outcome: Outcome::Node(attr), .. } => is_theirs(&attr.core),
            ToClient::Answer { answer, .. } => match answer {
                Answer::Lookup { dir, entry, node } => {
                    is_theirs(&dir.value)
                        || shows(node)
                        || entry.value.is_some_and(|it| self.outside.contains(&it.handle.ino))
                }
                Answer::Node(Node { core, .. }) | Answer::Extents { core, .. } => is_theirs(&core.value),
                Answer::Layouts(layouts) => {
                    layouts.iter().any(|it| is_theirs(&it.core) || self.is_not_inside(it.ino))
                }
                Answer::Entry(entry) => self.outside.contains(&entry.handle.ino),
                Answer::Page { entries, .. } => {
                    entries.value.iter().any(|it| shows(&it.node) || self.is_not_inside(it.entry.handle.ino))
                }
                Answer::Sealed { dir, page } => {
                    is_theirs(dir)
                        || page
                            .entries
                            .iter()
                            .any(|it| is_theirs(&it.attr.core) || self.is_not_inside(it.attr.handle.ino))
                }
                Answer::Directory(Some(whole)) => {
                    whole.files.iter().map(|file| &file.core).chain([&whole.core]).any(is_theirs)
                        || whole.entries.iter().any(|(_, entry)| self.is_not_inside(entry.handle.ino))
                }
                _ => false,
            },
            _ => false,
        }
    }

    fn is_not_inside(&self, ino: Ino) -> bool {
        self.outside.contains(&ino) || self.above.contains(&ino)
    }
}
