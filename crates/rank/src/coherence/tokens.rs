//! Giving a limited credential a token for each file that it is shown.
//!
//! Opening a file never reaches a rank, so this is the moment at which a rank decides what it may be opened for.

use rankfs_database::Seq;
use rankfs_proto::{
    Core, Identity, Ino, Kind,
    machine::Conn,
    ops::{Answer, Node, Outcome, Query},
    session::ToClient,
    snapshot::SnapshotId,
    token::{Access, ClusterKey},
};

use crate::context::Context;

/// An inode that a client is told of. Its core is known only if it is on this rank.
pub type Shown<'a> = (Ino, Kind, Option<&'a Core>);

pub fn shown_by_answer<'a>(query: &Query, answer: &'a Answer) -> impl Iterator<Item = Shown<'a>> {
    let core = |node: &'a Option<Node>| node.as_ref().map(|node| &node.core.value);
    let (one, many) = match (query, answer) {
        (_, Answer::Lookup { entry, node, .. }) => {
            (entry.value.map(|entry| (entry.handle.ino, entry.kind, core(node))), &[][..])
        }
        (&Query::GetAttr { node: ino, .. }, Answer::Node(Node { core, .. })) => {
            (Some((ino, core.value.kind, Some(&core.value))), &[][..])
        }
        (_, Answer::Page { entries, .. }) => (None, &entries.value[..]),
        _ => (None, &[][..]),
    };
    let listed = many.iter().map(move |it| (it.entry.handle.ino, it.entry.kind, core(&it.node)));
    let whole = if let Answer::Directory(Some(whole)) = answer { &whole.files[..] } else { &[] };
    let whole = whole.iter().map(|file| (file.ino, &file.core));
    let sealed = if let Answer::Sealed { page, .. } = answer { &page.entries[..] } else { &[] };
    let sealed = sealed.iter().map(|entry| (entry.attr.handle.ino, &entry.attr.core));
    one.into_iter().chain(listed).chain(whole.chain(sealed).map(|(ino, core)| (ino, core.kind, Some(core))))
}

pub fn shown_by_outcome(outcome: &Outcome) -> Option<Shown<'_>> {
    let Outcome::Node(attr) = outcome else { return None };
    Some((attr.handle.ino, attr.core.kind, Some(&attr.core)))
}

/// They must go just before the message that shows the files, which waits for record `seq`.
pub fn send<'a>(
    cx: &mut Context,
    seq: Seq,
    conn: Conn,
    (identity, snapshot): (&Identity, Option<SnapshotId>),
    shown: impl IntoIterator<Item = Shown<'a>>,
) {
    if let Some(tokens) = signed(&cx.key, (identity, snapshot), shown) {
        cx.send_after(seq, conn, tokens);
    }
}

/// None if none is needed.
pub fn signed<'a>(
    key: &ClusterKey,
    (identity, snapshot): (&Identity, Option<SnapshotId>),
    shown: impl IntoIterator<Item = Shown<'a>>,
) -> Option<ToClient> {
    if !identity.needs_tokens() {
        return None;
    }
    let files = shown.into_iter().filter(|(_, kind, _)| *kind != Kind::Directory);
    let key = key.within(snapshot);
    let sign = |(file, _, core)| key.open_token(&identity.name, file, Access::to(core, identity.root_squash));
    let tokens: Vec<_> = files.map(sign).collect();
    (!tokens.is_empty()).then_some(ToClient::Tokens(tokens))
}
