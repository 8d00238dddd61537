//! Judges what jobs saw of trees, before and after they were sealed. docs/checks.md has the rules.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use serde::Serialize;

use super::{Evidence, Finding, Promise, service::is_full};
use crate::{
    history::{Clock, Event, History, Log, NEVER, Time},
    jobs::trees::{TreeCall, TreeId, TreeReply},
};

type Breach = (Promise, String);

pub struct Call<'a> {
    pub tree: TreeId,
    pub call: TreeCall,
    reply: Option<&'a TreeReply>,
    sent: Time,
    returned: Time,
    job: &'a Log,
    /// The log of the client that ran the job.
    client: &'a Log,
    /// When the job began to open the top that it still has open.
    held_since: Option<Time>,
}

impl Call<'_> {
    pub fn is_done(&self) -> bool {
        self.reply == Some(&TreeReply::Done)
    }

    fn show(&self, clock: Clock) -> String {
        let (sent, returned) = (clock.show(self.sent), clock.show(self.returned));
        let reply = self.reply.filter(|reply| !matches!(reply, TreeReply::Shown { .. }));
        let reply = reply.map(|reply| format!(": {reply:?}")).unwrap_or_default();
        format!("{sent}..{returned} {} {:?}{reply}", self.job.name, self.call)
    }
}

/// In the order of sending.
pub fn calls(history: &History) -> Vec<Call<'_>> {
    let by_name: BTreeMap<_, _> = history.logs.iter().map(|log| (&log.name, log)).collect();
    let mut all = Vec::new();
    for job in &history.logs {
        let (mut client, mut held_since, mut calls) = (job, None, BTreeMap::new());
        for &(time, ref event) in &job.events {
            match *event {
                Event::JobBegan { client: ref name, .. } => {
                    client = by_name.get(name).copied().unwrap_or(job)
                }
                Event::TreeCall { id, tree, call } => {
                    let (reply, returned) = (None, NEVER);
                    calls.insert(
                        id,
                        Call { tree, call, reply, sent: time, returned, job, client, held_since },
                    );
                }
                Event::TreeReply(id, ref reply) => {
                    let Some(call) = calls.get_mut(&id) else { continue };
                    (call.reply, call.returned) = (Some(reply), time);
                    if call.call == TreeCall::Hold && call.is_done() {
                        held_since = Some(call.sent);
                    }
                }
                _ => {}
            }
        }
        all.extend(calls.into_values());
    }
    all.sort_by_key(|call| call.sent);
    all
}

/// How much was checked.
#[derive(Serialize)]
pub struct Totals {
    pub sealed: usize,
    pub removed: usize,
    pub looks: usize,
    pub changes_made: usize,
    pub changes_refused: usize,
}

impl Totals {
    pub fn of(history: &History) -> Totals {
        let calls = calls(history);
        let trees = |wanted| {
            let done = calls.iter().filter(|it| it.call == wanted && it.is_done());
            done.map(|it| it.tree).collect::<BTreeSet<_>>().len()
        };
        let changes = |reply| {
            calls
                .iter()
                .filter(|it| matches!(it.call, TreeCall::Change { .. }) && it.reply == Some(reply))
                .count()
        };
        Totals {
            sealed: trees(TreeCall::Seal),
            removed: trees(TreeCall::Remove),
            looks: calls.iter().filter(|it| matches!(it.reply, Some(TreeReply::Shown { .. }))).count(),
            changes_made: changes(&TreeReply::Done),
            changes_refused: changes(&TreeReply::Refused),
        }
    }
}

pub fn check(evidence: &Evidence<'_>, findings: &mut Vec<Finding>) {
    let calls = calls(evidence.history);
    let mut by_tree: BTreeMap<_, Vec<_>> = BTreeMap::new();
    calls.iter().for_each(|call| by_tree.entry(call.tree).or_default().push(call));
    for (id, own_calls) in by_tree {
        let tree = Tree::new(evidence, own_calls);
        for call in &tree.calls {
            let verdict = match call.call {
                TreeCall::Resolve(_) => check_resolve(evidence, &calls, call),
                _ => tree.check(call),
            };
            findings.extend(verdict.err().map(|(promise, what)| {
                let what = format!("tree {id}: {what}\n{}", call.show(evidence.clock));
                Finding { promise, time: call.sent, what }
            }));
        }
    }
}

fn require(holds: bool, promise: Promise, what: &str) -> Result<(), Breach> {
    if holds { Ok(()) } else { Err((promise, what.to_owned())) }
}

/// Only an eviction may fail a call, or a full store that says so.
fn may_fail(evidence: &Evidence<'_>, call: &Call<'_>) -> bool {
    let no_room = io::Error::from_raw_os_error(libc::ENOSPC).to_string();
    let had_no_room = matches!(call.reply, Some(TreeReply::Failed(error)) if error.ends_with(&no_room));
    evidence.timeline.may_be_evicted(call.client, call.held_since.unwrap_or(call.sent), call.returned)
        || (had_no_room && is_full(&evidence.timeline, call.sent, call.returned))
}

/// A link must name the last tree that was published through it, or a later one.
fn check_resolve(evidence: &Evidence<'_>, calls: &[Call<'_>], resolve: &Call<'_>) -> Result<(), Breach> {
    let TreeCall::Resolve(seat) = resolve.call else { return Ok(()) };
    let swaps = || calls.iter().filter(|it| it.call == TreeCall::Publish(seat));
    // A swap ends with a sync, so no fault may take it back.
    let last_owed = swaps().rfind(|swap| swap.is_done() && swap.returned < resolve.sent);
    let is_right = match resolve.reply {
        None => true,
        Some(TreeReply::Missing) => last_owed.is_none(),
        Some(&TreeReply::Resolved(tree)) => swaps().any(|swap| {
            swap.tree == tree
                && swap.sent < resolve.returned
                && last_owed.is_none_or(|last| last.sent <= swap.sent)
        }),
        Some(_) => return require(may_fail(evidence, resolve), Promise::NoErrors, "no fault explains this"),
    };
    require(is_right, Promise::Versions, "the link did not name the latest version")
}

/// All the calls on one tree, and what they show of its life.
struct Tree<'a> {
    evidence: &'a Evidence<'a>,
    calls: Vec<&'a Call<'a>>,
    /// It cannot have been sealed before the first of these times, and surely was by the second.
    sealed: (Time, Time),
    /// The same for its removal.
    removed: (Time, Time),
}

impl<'a> Tree<'a> {
    fn new(evidence: &'a Evidence<'a>, calls: Vec<&'a Call<'a>>) -> Tree<'a> {
        let first = |time: &dyn Fn(&Call<'_>) -> Option<Time>| {
            calls.iter().filter_map(|call| time(call)).min().unwrap_or(NEVER)
        };
        let span = |wanted| {
            let from =
                first(&|it| (it.call == wanted && it.reply != Some(&TreeReply::Busy)).then_some(it.sent));
            (from, first(&|it| (it.call == wanted && it.is_done()).then_some(it.returned)))
        };
        let (mut sealed, removed) = (span(TreeCall::Seal), span(TreeCall::Remove));
        // A seal is all or nothing, so one refusal shows it even if its sealer never heard.
        sealed.1 = sealed.1.min(first(&|it| (it.reply == Some(&TreeReply::Refused)).then_some(it.returned)));
        Tree { evidence, calls, sealed, removed }
    }

    /// Whether the tree may have been taken apart under this call. An evicted client holds nothing.
    fn may_have_gone(&self, call: &Call<'_>) -> bool {
        let is_held = |since| !self.evidence.timeline.may_be_evicted(call.client, since, call.returned);
        self.removed.0 < call.returned && !call.held_since.is_some_and(is_held)
    }

    fn check(&self, call: &Call<'_>) -> Result<(), Breach> {
        let Some(reply) = call.reply else { return Ok(()) };
        let (is_sealed, may_have_gone) = (self.sealed.1 < call.sent, self.may_have_gone(call));
        let promise =
            if self.removed.0 < call.returned { Promise::RemovedTrees } else { Promise::SealedTrees };
        match (call.call, reply) {
            (TreeCall::Hold, TreeReply::Done) => require(
                call.sent < self.removed.1,
                Promise::RemovedTrees,
                "it kept its name after its removal",
            ),
            (TreeCall::Change { .. }, TreeReply::Done) => {
                require(!is_sealed || may_have_gone, promise, "it was changed after it was sealed")
            }
            (TreeCall::Change { .. }, TreeReply::Refused) => {
                require(self.sealed.0 < call.returned, promise, "it refused a change before it was sealed")
            }
            (TreeCall::Seal, TreeReply::Busy) => require(
                !is_sealed || may_have_gone,
                promise,
                "it was sealed already, so nothing was changing it",
            ),
            (_, TreeReply::Done) => Ok(()),
            // A job that holds nothing may meet a tree that is half gone.
            _ if may_have_gone && call.call != TreeCall::Remove => Ok(()),
            (_, TreeReply::Shown { lines, tokens }) => {
                self.check_tokens(call, tokens)?;
                if is_sealed { self.check_unchanged(lines, promise) } else { Ok(()) }
            }
            _ if may_fail(self.evidence, call) => Ok(()),
            (_, TreeReply::Missing) => Err((promise, "a part of it was missing".into())),
            _ => Err((Promise::NoErrors, "a call failed, and no fault explains that".into())),
        }
    }

    /// A look shows every change that was safe before it began, and none that was refused. Each that leaves a token
    /// ends with a sync.
    fn check_tokens(&self, look: &Call<'_>, shown: &BTreeSet<u64>) -> Result<(), Breach> {
        for change in &self.calls {
            let TreeCall::Change { token: Some(token), .. } = change.call else { continue };
            let is_owed = change.is_done()
                && (change.returned < look.sent || self.sealed.1 < look.sent)
                && !self.may_have_gone(change);
            let is_barred = change.reply == Some(&TreeReply::Refused) || look.returned < change.sent;
            let (promise, what) = match shown.contains(&token) {
                false if is_owed && self.sealed.0 > look.returned => (Promise::Linearizable, "it lacked"),
                false if is_owed => (Promise::SealedTrees, "it lacked"),
                true if is_barred => (Promise::SealedTrees, "it showed"),
                _ => continue,
            };
            return Err((promise, format!("{what} this change: {}", change.show(self.evidence.clock))));
        }
        Ok(())
    }

    /// Every look at the sealed tree must match the first.
    fn check_unchanged(&self, lines: &[String], promise: Promise) -> Result<(), Breach> {
        let mut looks = self.calls.iter().filter(|it| self.sealed.1 < it.sent && !self.may_have_gone(it));
        let first = looks.find_map(|it| match it.reply {
            Some(TreeReply::Shown { lines, .. }) => Some((it, lines)),
            _ => None,
        });
        let Some((first, known)) = first.filter(|(_, known)| *known != lines) else { return Ok(()) };
        let [before, after] = [known, lines].map(BTreeSet::from_iter);
        let (gone, new): (Vec<_>, Vec<_>) =
            (before.difference(&after).collect(), after.difference(&before).collect());
        Err((
            promise,
            format!("it showed {new:?}\nand not {gone:?}\nas at {}", first.show(self.evidence.clock)),
        ))
    }
}
