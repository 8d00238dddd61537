//! Which ranks keep shadows of which directories, as far as the client has been shown.
//!
//! No revoke tells of a new shadow, so a hint may lack some. But a rank that has a subtree or a shadow below a directory
//! has that directory's shadow too. A client that meets one which its hints do not explain climbs to the root and mends
//! them. So they are right for every path by which it has reached another rank.

use rankfs_proto::{
    Entry, Handle, Ino, Kind, RankId, mark,
    ops::{Answer, Node, Query, RankMask},
};

use super::{
    ClientMachine,
    recent::Recent,
    session::{Asked, Purpose},
};

/// Few directories have shadows.
const GENERATION: usize = 4 << 10;

pub(super) struct ShadowHints(Recent<RankMask>);

impl Default for ShadowHints {
    fn default() -> ShadowHints {
        ShadowHints(Recent::new(GENERATION))
    }
}

impl ShadowHints {
    pub fn of(&self, dir: Ino) -> RankMask {
        if dir == Ino::ROOT { RankMask::ALL } else { self.0.get(dir).unwrap_or_default() }
    }

    fn learn(&mut self, ino: Ino, node: &Node) {
        match node.core.value.kind {
            Kind::Directory if node.shadows.is_empty() => self.0.remove(ino),
            Kind::Directory => self.0.insert(ino, node.shadows),
            _ => {}
        }
    }
}

impl ClientMachine {
    /// For each answer of `rank`.
    pub(super) fn learn_of_shadows(&mut self, rank: RankId, asked: &Asked, answer: &Answer) {
        let Some(ino) = asked.query.subject().filter(|_| asked.purpose != Purpose::Shadow) else { return };
        let mut dir = Handle { ino, rank };
        let below = match (answer, &asked.query) {
            (Answer::Node(node), _) => return self.shadow_hints.learn(ino, node),
            (Answer::Lookup { entry, node: Some(node), .. }, _) => {
                entry.value.inspect(|entry| self.shadow_hints.learn(entry.handle.ino, node));
                node.shadows
            }
            (Answer::Lookup { entry, .. }, _) => other_ranks(rank, entry.value),
            (Answer::Directory(Some(whole)), _) => other_ranks(rank, whole.entries.iter().map(|it| it.1)),
            (Answer::Page { entries, .. }, _) => other_ranks(rank, entries.value.iter().map(|it| it.entry)),
            (Answer::Entry(parent), Query::Parent { .. }) => {
                dir = parent.handle;
                self.shadow_hints.of(ino)
            }
            _ => return,
        };
        if below.is_empty() || self.shadow_hints.of(dir.ino).covers(below) {
            return;
        }
        mark!("client: climbs to mend its hints of shadows");
        self.shadow_hints.0.insert(dir.ino, self.shadow_hints.of(dir.ino).and(below));
        // A hint is not worth a new session.
        if let Some(session) = self.sessions.get_mut(&self.routes.rank_of(dir)) {
            let (ticket, query) = (self.env.own_ticket(), Query::Parent { dir: dir.ino });
            let climb = Asked { ticket, purpose: Purpose::Ahead, caller: asked.caller.clone(), query };
            session.ask(climb, &mut self.env);
        }
    }
}

/// Those that have subdirectories of a directory on `own`.
fn other_ranks(own: RankId, entries: impl IntoIterator<Item = Entry>) -> RankMask {
    let elsewhere = entries.into_iter().filter(|it| it.kind == Kind::Directory && it.handle.rank != own);
    elsewhere.map(|entry| entry.handle.rank).fold(RankMask::default(), RankMask::with)
}
