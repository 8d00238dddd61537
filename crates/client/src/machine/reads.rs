//! Reads that the cache could not answer. Most take one query. One whose inode has moved takes more, and
//! so does a name whose inode is on another rank.

use rankfs_proto::{
    Attr, Caller, Entry, Errno, Handle, Ino, Instant, Kind, RankId, mark,
    ops::{Answer, Listed, MAX_PAGE_ENTRIES, Node, Query, WholeDirectory},
    quota::QuotaAnswer,
    seal::Span,
};

use super::{
    ClientMachine, Extents, Page, PageEntry, Read, Step, Ticket, Value, routes, sealed,
    session::{Asked, Purpose},
    shadows::Hedge,
};
use crate::Result;

/// A name that leads to a dead inode this often is damaged, and not just racing a change.
const MAX_FRESH_STARTS: u32 = 64;

pub(super) struct OpenRead {
    pub caller: Caller,
    pub read: Read,
    /// For a step or a look-up: the name has been read, and the inode's attributes are wanted.
    pub found: Option<Entry>,
    /// Where the latest query went.
    pub rank: RankId,
    /// Counts the queries.
    round: u32,
    /// When to send the next, if it is resting between two.
    resume_at: Option<Instant>,
    pub hedge: Hedge,
    /// A note of an earlier move has sent it elsewhere than its handle says.
    diverted: bool,
    /// It is asking for more of this directory than it needs, in the hope of answering from the cache.
    ahead: Option<(Handle, Query)>,
    /// It is asking for these names of a sealed directory.
    sealed: Option<(Handle, Span)>,
    /// It lists a sealed directory in the ordinary way. Any attributes that come with that are not those of the seal.
    names_only: bool,
}

impl OpenRead {
    /// The next query, and the inode whose rank should get it.
    fn query(&self) -> (Handle, Query) {
        if let Some((dir, span)) = self.sealed.clone() {
            return (dir, Query::Sealed { dir: dir.ino, span });
        }
        if let Some(ahead) = self.ahead.clone() {
            return ahead;
        }
        let counts = matches!(self.read, Read::Lookup { .. } | Read::GetAttr { .. });
        if let Some(Entry { handle, .. }) = self.found {
            return (handle, Query::GetAttr { node: handle.ino, counts });
        }
        match self.read.clone() {
            Read::Step { dir, name } | Read::Lookup { dir, name } => {
                (dir, Query::Lookup { dir: dir.ino, name, counts })
            }
            Read::GetAttr { node } | Read::Core { node } => (node, Query::GetAttr { node: node.ino, counts }),
            Read::Pages { file, alone } => (file, Query::Pages { file: file.ino, alone }),
            Read::Parent { dir } => (dir, Query::Parent { dir: dir.ino }),
            Read::List { dir, after, limit, attrs } => {
                (dir, Query::List { dir: dir.ino, after, limit, attrs })
            }
            Read::ReadLink { node } => (node, Query::ReadLink { node: node.ino }),
            Read::GetXattr { node, name } => (node, Query::GetXattr { node: node.ino, name }),
            Read::ListXattrs { node } => (node, Query::ListXattrs { node: node.ino }),
            Read::Quotas { node } => (node, Query::Quotas { node: node.ino }),
            Read::IsSealed { node } => (node, Query::IsSealed { node: node.ino }),
            Read::ResumeProgram { file, how } => (file, Query::ResumeProgram { file: file.ino, how }),
            Read::Extents { file, first_chunk } => (file, Query::Extents { file: file.ino, first_chunk }),
            Read::TestLock { file, lock } => (file, Query::TestLock { file: file.ino, lock }),
            Read::TestOtherClients { file, lock } => (file, Query::TestOtherClients { file: file.ino, lock }),
            Read::QueueForLock { file, lock, waited } => {
                (file, Query::QueueForLock { file: file.ino, lock, waited })
            }
            Read::Raw { rank, query } => (Handle { ino: Ino::ROOT, rank }, query),
            Read::SealedLookup { .. } | Read::SealedList { .. } => unreachable!("they have a span"),
            Read::Usage => unreachable!("usage is a tally"),
        }
    }

    /// The inode whose rank it waits for.
    pub fn subject(&self) -> Ino {
        self.query().0.ino
    }

    /// The value of a read that wanted this inode's attributes.
    pub fn value(&self, handle: Handle, node: &Node) -> Result<Value> {
        let core = node.core.value.clone();
        Ok(match self.read {
            Read::Step { .. } => Value::Step(Step { entry: Entry { handle, kind: core.kind }, core }),
            Read::Core { .. } | Read::Pages { .. } => Value::Core(core),
            _ => Value::Attr(attr(handle, node).ok_or(Errno::Io)?),
        })
    }
}

impl ClientMachine {
    pub(super) fn start_read(&mut self, ticket: Ticket, caller: Caller, read: Read) {
        if let Some(hit) = self.cached(self.env.now, &caller, &read) {
            return self.env.finish(ticket, hit.map_err(Into::into));
        }
        let sealed = self.sealed_span(&caller, &read);
        let (found, ahead) = match &read {
            _ if sealed.is_some() => (None, None),
            Read::Usage => return self.start_tally(ticket, caller),
            &Read::Pages { file, alone } => match self.claim_pages(file, alone) {
                Some(core) => return self.env.finish(ticket, Ok(Value::Core(core))),
                None => (None, None),
            },
            // At the directory's own rank, one look-up gets both the name and the inode.
            Read::Step { dir, name } | Read::Lookup { dir, name } => {
                let entry = self.cached_entry(&caller, *dir, name).and_then(Result::ok);
                let found =
                    entry.filter(|entry| self.routes.rank_of(entry.handle) != self.routes.rank_of(*dir));
                let child = entry.filter(|entry| found.is_none() && entry.kind == Kind::Directory);
                let whole =
                    child.and_then(|child| self.descend((ticket, &caller), (*dir, name), child.handle));
                (found, whole.or_else(|| found.is_none().then(|| self.note_miss(*dir, name)).flatten()))
            }
            &Read::GetAttr { node } => {
                let page = self.table_of(node).and_then(|table| table.note_miss_of_counts(node.ino));
                (None, page.map(|(ino, query)| (Handle { ino, rank: self.routes.rank_of(node) }, query)))
            }
            _ => (None, None),
        };
        match (&ahead, &read) {
            (Some((dir, query)), _) => self.note_miss_in((ticket, &caller), *dir, Some(query)),
            (None, Read::Step { dir, .. } | Read::Lookup { dir, .. }) => {
                self.note_miss_in((ticket, &caller), *dir, None)
            }
            _ => {}
        }
        let hedge = Hedge::default();
        self.ask(
            ticket,
            OpenRead {
                caller,
                read,
                found,
                rank: 0,
                round: 0,
                resume_at: None,
                hedge,
                diverted: false,
                ahead,
                sealed,
                names_only: false,
            },
        );
    }

    fn note_miss(&mut self, dir: Handle, name: &[u8]) -> Option<(Handle, Query)> {
        // With no lease it may be no miss at all.
        let ask = self.table_of(dir)?.note_miss(dir.ino, name)?;
        Some((dir, ask))
    }

    /// A rank's lease has been renewed, so reads that were sent there only for lack of it need wait no longer.
    pub(super) fn answer_from_cache(&mut self, rank: RankId) {
        let waiting = self.reads.iter().filter(|(_, open)| open.rank == rank);
        let mut tickets: Vec<Ticket> = waiting.map(|(&ticket, _)| ticket).collect();
        tickets.sort_unstable();
        for ticket in tickets {
            let open = self.reads.remove(&ticket).expect("it was just there");
            match self.cached(self.env.now, &open.caller, &open.read) {
                Some(hit) => {
                    mark!("client: a renewal let the cache answer a waiting read");
                    self.env.finish(ticket, hit.map_err(Into::into));
                }
                None => _ = self.reads.insert(ticket, open),
            }
        }
    }

    /// Sends the read's next query.
    pub(super) fn ask(&mut self, ticket: Ticket, mut open: OpenRead) {
        let (handle, mut query) = open.query();
        if let Err(errno) = open.caller.check().and(query.check()) {
            return self.env.finish(ticket, Err(errno.into()));
        }
        open.rank = self.routes.rank_of(handle);
        open.diverted |= (open.round == 0 || open.found.is_some()) && self.routes.is_diverted(handle);
        open.round += 1;
        self.tokens.attach_to_query(&mut open.caller, &mut query);
        open.resume_at = None;
        let asked = Asked {
            ticket,
            purpose: Purpose::Read { round: open.round },
            caller: open.caller.clone(),
            query,
        };
        let (session, env) = self.session(open.rank);
        session.ask(asked, env);
        self.watch(ticket, open);
    }

    /// Takes the read out, if this is the query that it is waiting for.
    pub(super) fn take_read(&mut self, asked: &Asked) -> Option<OpenRead> {
        let open = self.reads.remove(&asked.ticket)?;
        if asked.purpose == (Purpose::Read { round: open.round }) {
            return Some(open);
        }
        self.reads.insert(asked.ticket, open);
        None
    }

    pub(super) fn on_answer(&mut self, rank: RankId, asked: Asked, answer: Answer) {
        self.continue_scan(rank, &asked, &answer);
        self.learn_of_shadows(rank, &asked, &answer);
        match asked.purpose {
            Purpose::Ahead => {}
            Purpose::Search(ino) => self.on_search_answer(rank, ino, &answer),
            Purpose::Shadow => self.on_shadow(rank, asked.ticket, answer),
            Purpose::Tally => self.tallies.on_answer(rank, asked.ticket, &answer, &mut self.env),
            Purpose::Read { .. } => {
                if let Some(open) = self.take_read(&asked) {
                    self.note_slowness(&open);
                    self.advance(asked.ticket, open, answer);
                }
            }
        }
    }

    /// Goes on to the inode that a name has led to.
    pub(super) fn follow_entry(&mut self, ticket: Ticket, mut open: OpenRead, entry: Entry) {
        if let Some(value) = self.cached_node(&open.read, entry) {
            return self.env.finish(ticket, Ok(value));
        }
        (open.found, open.ahead, open.sealed) = (Some(entry), None, None);
        self.ask(ticket, open);
    }

    pub(super) fn tick_reads(&mut self) {
        let mut tickets: Vec<Ticket> = self.reads.keys().copied().collect();
        tickets.sort_unstable();
        for ticket in tickets {
            match self.reads[&ticket].resume_at {
                None => self.hedge(ticket),
                Some(time) if self.env.is_due(time) => {
                    let open = self.reads.remove(&ticket).expect("it was just there");
                    self.ask(ticket, open);
                }
                Some(_) => {}
            }
        }
    }

    fn advance(&mut self, ticket: Ticket, mut open: OpenRead, answer: Answer) {
        if !matches!(answer, Answer::Moved(_))
            && let Some((dir, span)) = open.sealed.take()
        {
            return self.advance_sealed(ticket, open, (dir, span), answer);
        }
        if open.ahead.take().is_some() {
            return match self.cached(self.env.now, &open.caller, &open.read) {
                Some(hit) => self.env.finish(ticket, hit.map_err(Into::into)),
                None => self.ask(ticket, open),
            };
        }
        let rank = open.rank;
        let result = match answer {
            _ if matches!(open.read, Read::Raw { .. }) => Ok(Value::Raw(answer)),
            Answer::Error(Errno::Stale) if open.diverted && open.round < MAX_FRESH_STARTS => {
                self.routes.forget(open.query().0.ino);
                (open.diverted, open.found) = (false, None);
                return self.detour(ticket, open);
            }
            _ if open.found.is_some() && is_dead(&answer) && open.round < MAX_FRESH_STARTS => {
                mark!("client: a name changed before its inode was read");
                open.found = None;
                return self.detour(ticket, open);
            }
            Answer::Moved(to) => {
                mark!("client: a query was sent on");
                self.routes.note_move(open.query().0.ino, to);
                return self.detour(ticket, open);
            }
            Answer::Lookup { entry, node, .. } => match (entry.value, node) {
                (None, _) => Err(Errno::NotFound.into()),
                (Some(entry), None) => {
                    self.routes.note_entry(entry);
                    return self.follow_entry(ticket, open, entry);
                }
                (Some(entry), Some(node)) => {
                    let handle = Handle { rank, ..entry.handle };
                    self.routes.note_sighting(handle);
                    open.value(handle, &node)
                }
            },
            Answer::Node(node) if matches!(open.read, Read::Pages { file, .. } if self.env.programs.doubts_run(file.ino, node.core.value.version)) =>
            {
                return self.resume_after(ticket, open, super::TICK);
            }
            Answer::Node(node) => open.value(Handle { rank, ..open.query().0 }, &node),
            Answer::Error(errno) => Err(errno.into()),
            Answer::Entry(entry) => Ok(Value::Entry(entry)),
            Answer::Page { entries, next } => {
                let entries = entries.value.into_iter().map(|listed| page_entry(rank, listed)).collect();
                Ok(Value::Page(Page { entries, next }))
            }
            Answer::Directory(Some(mut whole)) => {
                whole.files.retain(|_| !open.names_only);
                Ok(Value::Page(whole_page(rank, *whole)))
            }
            Answer::Bytes(bytes) => Ok(Value::Bytes(bytes.value)),
            Answer::Names(names) => Ok(Value::Names(names)),
            Answer::Extents { core, extents, next_chunk } => {
                Ok(Value::Extents(Extents { core: core.value, extents, next_chunk }))
            }
            Answer::Resumed(version) => Ok(Value::Resumed(version)),
            Answer::Quota(QuotaAnswer::Quotas(quotas)) => Ok(Value::Quotas(quotas)),
            Answer::IsSealed(is_sealed) => Ok(Value::IsSealed(is_sealed)),
            Answer::Lock(lock) => Ok(Value::Lock(lock)),
            _ => Err(Errno::Io.into()),
        };
        match open.read {
            Read::Pages { file, .. } => self.finish_page_lease(ticket, file.ino, rank, result),
            _ => self.env.finish(ticket, result),
        }
    }

    /// A look-up asks for one page, and then for its name alone if that page lacks it or cannot be had.
    fn advance_sealed(
        &mut self,
        ticket: Ticket,
        mut open: OpenRead,
        (dir, span): (Handle, Span),
        answer: Answer,
    ) {
        if let Answer::Sealed { dir: core, page } = &answer {
            self.sealed.learn(dir.ino, core.clone(), span.clone(), page);
        }
        let name = match &open.read {
            Read::Step { name, .. } | Read::Lookup { name, .. } | Read::SealedLookup { name, .. } => {
                Some(name)
            }
            _ => None,
        };
        let result = match (answer, name) {
            (Answer::Sealed { page, .. }, None) => Ok(Value::Page(sealed::listing(&open.read, &page))),
            (Answer::Sealed { page, .. }, Some(name)) if page.reaches(name) => page
                .find(name)
                .map(|found| sealed::looked_up(&open.read, found.attr.clone()))
                .ok_or(Errno::NotFound),
            (Answer::Sealed { .. } | Answer::Error(Errno::Denied | Errno::Again), Some(name))
                if matches!(span, Span::After(_)) =>
            {
                open.sealed = Some((dir, Span::Only(name.clone())));
                return self.ask(ticket, open);
            }
            // Some of the page's files are on a rank that is down. Their names are not.
            (Answer::Error(Errno::Again), None) => {
                open.read = match open.read {
                    Read::SealedList { dir, after } => {
                        Read::List { dir, after, limit: MAX_PAGE_ENTRIES, attrs: false }
                    }
                    Read::List { dir, after, limit, .. } => Read::List { dir, after, limit, attrs: false },
                    read => read,
                };
                open.names_only = true;
                return self.ask(ticket, open);
            }
            (Answer::Error(Errno::Stale), _) if std::mem::take(&mut open.diverted) => {
                self.routes.forget(dir.ino);
                open.sealed = Some((dir, span));
                return self.detour(ticket, open);
            }
            (Answer::Error(errno), _) => Err(errno),
            _ => Err(Errno::Io),
        };
        self.env.finish(ticket, result.map_err(Into::into));
    }

    fn detour(&mut self, ticket: Ticket, open: OpenRead) {
        match routes::rest(open.round) {
            Some(rest) => self.resume_after(ticket, open, rest),
            None => self.ask(ticket, open),
        }
    }

    fn resume_after(&mut self, ticket: Ticket, mut open: OpenRead, rest: std::time::Duration) {
        open.resume_at = Some(self.env.now + rest);
        self.env.wake_by(self.env.now + rest);
        self.reads.insert(ticket, open);
    }
}

/// Whether the inode has no name any more.
fn is_dead(answer: &Answer) -> bool {
    match answer {
        Answer::Node(node) => node.counts.as_ref().is_some_and(|counts| counts.value.links == 0),
        _ => *answer == Answer::Error(Errno::Stale),
    }
}

fn attr(handle: Handle, node: &Node) -> Option<Attr> {
    Some(Attr { handle, core: node.core.value.clone(), counts: node.counts.as_ref()?.value })
}

fn page_entry(rank: RankId, listed: Listed) -> PageEntry {
    let attr = listed.node.and_then(|node| attr(Handle { rank, ..listed.entry.handle }, &node));
    PageEntry { name: listed.name, entry: listed.entry, attr }
}

fn whole_page(rank: RankId, WholeDirectory { entries, files, .. }: WholeDirectory) -> Page {
    // The files are in the order of their names.
    let mut files = files.into_iter().peekable();
    let page_entry = |(name, entry): (_, Entry)| {
        let (file, handle) =
            (files.next_if(|file| file.ino == entry.handle.ino), Handle { rank, ..entry.handle });
        PageEntry {
            name,
            entry,
            attr: file.and_then(|file| Some(Attr { handle, core: file.core, counts: file.counts? })),
        }
    };
    Page { entries: entries.into_iter().map(page_entry).collect(), next: None }
}
