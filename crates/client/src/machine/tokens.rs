//! For a credential that is confined to a path or squashes root: the ranks' proofs that it could open each file.
//!
//! A token comes with every answer that shows a file, so an open that the cache can decide needs no request.
//! The cache does not answer for a file whose token has been forgotten.

use rankfs_proto::{
    Caller, Core, Ino, Kind,
    ops::Query,
    token::{Access, OpenToken},
};

use super::{Config, recent::Recent};

pub(super) struct Tokens {
    /// Otherwise no rank gives any, or asks for one.
    needed: bool,
    root_squash: bool,
    recent: Recent<OpenToken>,
}

impl Tokens {
    pub fn new(config: &Config) -> Tokens {
        Tokens {
            needed: config.confined || config.root_squash,
            root_squash: config.root_squash,
            recent: Recent::new(config.cache_entries.max(1024)),
        }
    }

    pub fn are_needed(&self) -> bool {
        self.needed
    }

    /// A lesser token does not replace a greater, since the file may have been opened before a `chmod`.
    pub fn learn(&mut self, token: OpenToken) {
        let best = self.get(token.file).filter(|known| known.access > token.access).unwrap_or(token);
        self.recent.insert(token.file, best);
    }

    pub fn hold(&mut self, file: Ino) {
        if self.needed {
            self.recent.hold(file);
        }
    }

    pub fn let_go(&mut self, file: Ino) {
        self.recent.let_go(file);
    }

    /// Whether it has all the proof that a rank would send with this name, or with this core. If so it keeps that.
    pub fn covers(&mut self, file: Ino, kind: Kind, core: Option<&Core>) -> bool {
        if !self.needed || kind == Kind::Directory {
            return true;
        }
        let enough = self.get(file).filter(|token| token.access >= Access::to(core, self.root_squash));
        enough.map(|token| self.learn(token)).is_some()
    }

    pub fn attach(&self, caller: &mut Caller, file: Ino) {
        caller.token = self.get(file);
    }

    /// It goes by the query itself, so that none can be sent without its tokens.
    pub fn attach_to_query(&self, caller: &mut Caller, query: &mut Query) {
        caller.token = query.subject().and_then(|node| self.get(node));
        if let Query::NoteReads(notes) = query {
            notes.iter_mut().for_each(|note| note.token = self.get(note.node));
        }
    }

    pub fn all(&self) -> Vec<OpenToken> {
        self.recent.all().into_iter().map(|(_, token)| token).collect()
    }

    pub fn get(&self, file: Ino) -> Option<OpenToken> {
        self.recent.get(file)
    }
}
