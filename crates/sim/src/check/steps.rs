//! Turns a history into the steps that must have an order, and explains a history that has none.
//!
//! Two things are left out, and nothing else. A change that its client was told it had lost must never
//! have happened. And that client may have seen the change itself, so what it read of the inodes
//! concerned, between making the change and learning of the loss, is not held against anyone.

use std::{collections::BTreeSet, fmt::Write};

use rankfs_client::{
    Error,
    machine::{Call, Page, Read, Value},
};
use rankfs_proto::{
    Attr, Caller, Errno, Ino, Name, RankId,
    ops::{Change, Outcome, Query},
};

use super::{
    history::{ClientId, History, Record},
    search::{self, Claim, Step, Stuck},
};
use crate::{
    promise,
    reference::{Context, Fact, FileSystem, Span, names_in},
};

/// Checks a history in which every change has finished, and returns the state that it leads to.
pub fn linearize(history: &History) -> FileSystem {
    let order = |steps: &[Step]| {
        search::linearize(steps, &FileSystem::new(history.longest_walk)).unwrap_or_else(|stuck| {
            promise!(false, "{}", explain(history, steps, &stuck));
            unreachable!()
        })
    };
    let mut steps = steps(history);
    let state = order(&steps);
    // A file's count may seem to lag only because its directory shows the change first, in its own counts or by
    // taking a new mode that would have forbidden it. So without those, it may not.
    for step in &mut steps {
        step.context.ignores_directory_counts = true;
        step.context.lags_from.take_if(|_| matches!(step.claim, Claim::Saw(_)));
        if let Claim::Did(Change::Link { .. } | Change::Unlink { .. } | Change::Rename { .. }, _) = step.claim
        {
            step.context.caller = Caller::root();
        }
    }
    order(&steps);
    state
}

fn steps(history: &History) -> Vec<Step> {
    let lost: Vec<_> =
        history.records.iter().filter(|record| record.is_lost() && record.was_early()).collect();
    let mut steps = Vec::new();
    for (call, record) in history.records.iter().enumerate().filter(|(_, record)| !record.is_lost()) {
        let (Call::Read { caller, .. } | Call::Change { caller, .. }) = &record.call else { continue };
        let Some((answered, _)) =
            record.reply.as_ref().filter(|_| !history.snapshot_readers.contains_key(&record.client))
        else {
            continue;
        };
        let (from, until) = (record.began.tick, answered.tick);
        let saw_lost = |fact: &Fact| {
            lost.iter().any(|lost| {
                let learned = lost.settled.clone().map_or(u64::MAX, |settled| settled.0.tick);
                lost.client == record.client
                    && lost.began.tick < until
                    && from < learned
                    && bears_on(lost, fact)
            })
        };
        for (claim, rank) in claims(record) {
            let context = Context {
                client: record.client,
                caller: caller.clone(),
                user: caller.uid,
                lags_from: rank.is_some_and(|rank| history.had_prepared(rank, from, until)).then_some(from),
                ignores_directory_counts: false,
                call: Span { from, until },
                session_ends: history.session_ends(record),
            };
            if !matches!(&claim, Claim::Saw(fact) if saw_lost(fact)) {
                steps.push(Step { call, from, until, context, claim });
            }
        }
    }
    for (&reader, &span) in &history.snapshot_readers {
        steps.insert(
            steps.partition_point(|step| step.from < span.from),
            snapshot_step(history, reader, span),
        );
    }
    steps
}

/// All that was read of a snapshot must have been so at one instant while it was taken, counts included.
fn snapshot_step(history: &History, reader: ClientId, span: Span) -> Step {
    let is_read = |record: &&Record| record.client == reader && matches!(record.call, Call::Read { .. });
    let fact = |(claim, _)| if let Claim::Saw(fact) = claim { Some(fact) } else { None };
    Step {
        call: history.records.iter().position(|record| is_read(&record)).expect("it has read"),
        from: span.from,
        until: span.until,
        context: Context { client: reader, caller: Caller::root(), call: span, ..Context::default() },
        claim: Claim::SawAtOnce(
            history.records.iter().filter(is_read).flat_map(claims).filter_map(fact).collect(),
        ),
    }
}

fn bears_on(lost: &Record, fact: &Fact) -> bool {
    let Call::Change { change, .. } = &lost.call else { return false };
    let made = if let Some(Outcome::Node(attr)) = lost.outcome() { Some(attr.handle) } else { None };
    let names_subject =
        [change.home()].into_iter().chain(change.other()).chain(made).any(|node| node.ino == fact.subject());
    // The record does not say which inode lost a name.
    let unnames = made.is_none() && !names_in(change).is_empty();
    names_subject || (unnames && matches!(fact, Fact::Counts(..) | Fact::Refused(Query::Parent { .. }, _)))
}

/// Each with the rank whose counts it shows, if any.
fn claims(record: &Record) -> Vec<(Claim, Option<RankId>)> {
    match (&record.call, record.result(), record.outcome()) {
        // Programs' locks have a judge of their own.
        (_, Some(Err(error)), _) if error.errno() == Errno::TextBusy => vec![],
        (
            Call::Change {
                change:
                    Change::Move { .. }
                    | Change::QuotaTop { .. }
                    | Change::Spread { .. }
                    | Change::ReserveBlocks { .. }
                    | Change::ReleaseBlocks { .. },
                ..
            },
            ..,
        ) => vec![],
        (Call::Change { change, .. }, _, Some(outcome)) => match outcome {
            Outcome::Error(errno) => vec![(Claim::Refused(change.clone(), errno), None)],
            Outcome::Node(ref attr) => {
                vec![(Claim::Did(change.clone(), outcome.clone()), Some(attr.handle.rank))]
            }
            _ => vec![(Claim::Did(change.clone(), outcome), None)],
        },
        (Call::Read { read, .. }, Some(Ok(value)), _) => {
            facts(read, value).into_iter().map(|(fact, rank)| (Claim::Saw(fact), rank)).collect()
        }
        (Call::Read { read, .. }, Some(Err(Error::Errno(errno))), _) => {
            refusal(read, *errno).map(|fact| (Claim::Saw(fact), None)).into_iter().collect()
        }
        (Call::Change { session: Some(_), .. }, Some(Err(Error::SessionEnded)), _)
        | (_, Some(Err(Error::Stopped)), _) => {
            vec![]
        }
        (call, result, _) => {
            promise!(false, "{call:?} cannot give {result:?}");
            vec![]
        }
    }
}

/// A name and its inode's two halves are cached, and so read, apart.
fn facts(read: &Read, value: &Value) -> Vec<(Fact, Option<RankId>)> {
    let halves = |attr: &Attr| {
        let ino = attr.handle.ino;
        [(Fact::Core(ino, attr.core.clone()), None), (Fact::Counts(ino, attr.counts), Some(attr.handle.rank))]
    };
    let mut facts = Vec::new();
    let main = match (read.clone(), value.clone()) {
        (Read::Step { dir, name }, Value::Step(step)) => {
            facts.push((Fact::Core(step.entry.handle.ino, step.core), None));
            Fact::Name { dir: dir.ino, name, is: Some((step.entry.handle.ino, step.entry.kind)) }
        }
        (Read::Lookup { dir, name }, Value::Attr(attr)) => {
            facts.extend(halves(&attr));
            Fact::Name { dir: dir.ino, name, is: Some((attr.handle.ino, attr.core.kind)) }
        }
        (Read::GetAttr { node }, Value::Attr(attr)) if node.ino == attr.handle.ino => {
            return halves(&attr).into();
        }
        (Read::Core { node } | Read::Pages { file: node, .. }, Value::Core(core)) => {
            Fact::Core(node.ino, core)
        }
        (Read::Parent { dir }, Value::Entry(parent)) => Fact::Parent { dir: dir.ino, is: parent.handle.ino },
        (Read::List { dir, after, .. }, Value::Page(page)) => {
            facts.extend(page.entries.iter().filter_map(|listed| listed.attr.as_ref()).flat_map(halves));
            page_fact(dir.ino, after, page)
        }
        (Read::ReadLink { node }, Value::Bytes(target)) => Fact::Target(node.ino, target),
        (Read::GetXattr { node, name }, Value::Bytes(value)) => Fact::Xattr(node.ino, name, value),
        (Read::ListXattrs { node }, Value::Names(names)) => Fact::XattrNames(node.ino, names),
        (Read::Extents { file, first_chunk }, Value::Extents(found)) => {
            facts.push((Fact::Core(file.ino, found.core.clone()), None));
            let chunks = (first_chunk, found.next_chunk);
            Fact::Contents { file: file.ino, version: found.core.version, chunks, extents: found.extents }
        }
        (Read::TestLock { file, lock }, Value::Lock(found)) => {
            Fact::Locked { file: file.ino, against: lock, is: found.is_some() }
        }
        (
            Read::Usage
            | Read::Raw { .. }
            | Read::Quotas { .. }
            | Read::IsSealed { .. }
            | Read::ResumeProgram { .. }
            | Read::QueueForLock { .. }
            | Read::TestOtherClients { .. },
            _,
        ) => return facts,
        _ => panic!("broken promise: {read:?} cannot give {value:?}"),
    };
    facts.push((main, None));
    facts
}

fn page_fact(dir: Ino, after: Name, page: Page) -> Fact {
    let entries = page.entries.into_iter().map(|listed| (listed.name, listed.entry.handle.ino)).collect();
    Fact::Page { dir, after, through: page.next, entries }
}

fn refusal(read: &Read, errno: Errno) -> Option<Fact> {
    let query = match read.clone() {
        Read::Step { dir, name } | Read::Lookup { dir, name } => {
            Query::Lookup { dir: dir.ino, name, counts: false }
        }
        Read::GetAttr { node } | Read::Core { node } | Read::Pages { file: node, .. } => {
            Query::GetAttr { node: node.ino, counts: false }
        }
        Read::Parent { dir } => Query::Parent { dir: dir.ino },
        Read::List { dir, after, limit, attrs } => Query::List { dir: dir.ino, after, limit, attrs },
        Read::ReadLink { node } => Query::ReadLink { node: node.ino },
        Read::GetXattr { node, name } => Query::GetXattr { node: node.ino, name },
        Read::ListXattrs { node } => Query::ListXattrs { node: node.ino },
        Read::Extents { file, first_chunk } => Query::Extents { file: file.ino, first_chunk },
        Read::TestLock { file, lock } => Query::TestLock { file: file.ino, lock },
        Read::Usage
        | Read::Raw { .. }
        | Read::Quotas { .. }
        | Read::IsSealed { .. }
        | Read::ResumeProgram { .. }
        | Read::QueueForLock { .. }
        | Read::TestOtherClients { .. }
        | Read::SealedLookup { .. }
        | Read::SealedList { .. } => return None,
    };
    Some(Fact::Refused(query, errno))
}

fn explain(history: &History, steps: &[Step], stuck: &Stuck) -> String {
    let verdict =
        if stuck.gave_up { "the search for an order gave up" } else { "no order explains the history" };
    let mut text = format!("{verdict}. The longest order cannot go on with the first of these:");
    for step in stuck.best.open.iter().map(|&index| &steps[index]) {
        write!(text, "\n  {}", history.describe(step.call)).expect("a string has room");
    }
    if let Some(step) = stuck.best.open.first().map(|&index| &steps[index]) {
        write!(text, "\nThat is, {:?} with {:?}. By then:", step.claim, step.context)
            .expect("a string has room");
        for ino in subjects(&step.claim) {
            write!(text, "\n  {ino:?} is {:?}", stuck.best.state.get(ino)).expect("a string has room");
        }
    }
    text
}

fn subjects(claim: &Claim) -> Vec<Ino> {
    match claim {
        Claim::Saw(fact) => vec![fact.subject()],
        Claim::SawAtOnce(facts) => BTreeSet::from_iter(facts.iter().map(Fact::subject)).into_iter().collect(),
        Claim::Did(change, _) | Claim::Refused(change, _) => {
            [change.home()].into_iter().chain(change.other()).map(|handle| handle.ino).collect()
        }
    }
}
