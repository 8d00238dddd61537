//! A cell as it would be on one machine that never fails.

use rankfs_proto::ops::RenameMode;
use rustc_hash::FxHashSet;

use super::calls::Call;
use crate::{
    history::{Answer, Fate, NEVER, Op, SECOND, Time},
    layout::{SLOTS, Slot},
};

/// Well short of the silence that an eviction takes.
const ONE_SESSION: Time = 30 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Value {
    Absent,
    /// An inode whose number nobody has reported yet.
    Unseen,
    Is(u64),
}

pub type State = [Value; SLOTS];

/// What a call says happened, at some instant.
#[derive(Clone, Copy, Debug)]
pub enum Claim {
    Holds(Slot, Option<u64>),
    Occupied(Slot),
    EitherAbsent(Slot, Slot),
    Nameless(u64),
    /// The inode has this many names. They and its link count change at one instant.
    Names {
        inode: u64,
        links: u64,
    },
    /// The change succeeded, and made this inode if the number is known.
    Changed(Op, Option<u64>),
    /// No state allows this answer.
    Nonsense,
}

#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub call: &'a Call<'a>,
    pub claim: Claim,
    /// The latest that its instant can be.
    pub deadline: Time,
    /// It may never have happened.
    pub optional: bool,
    /// It cannot have happened without the optional change before it, or the next cannot without it.
    pub follows: bool,
    pub leads: bool,
}

impl<'a> Step<'a> {
    /// None if the call changed nothing and tells nothing.
    pub fn of(call: &'a Call<'a>) -> Option<Step<'a>> {
        let (claim, deadline) = match call.answer {
            _ if call.tainted || call.fate == Some(Fate::Discarded) => return None,
            None | Some(Answer::Failed(_) | Answer::Held) if call.op.is_change() => {
                (Claim::Changed(call.op, None), NEVER)
            }
            None | Some(Answer::Failed(_) | Answer::NoSpace) => return None,
            Some(answer) => (Claim::of(call.op, answer), call.answered),
        };
        Some(Step {
            call,
            claim,
            deadline,
            optional: call.fate == Some(Fate::Unknown),
            follows: false,
            leads: false,
        })
    }

    /// Its client never learnt whether it happened.
    pub fn is_unanswered(&self) -> bool {
        matches!(self.call.answer, None | Some(Answer::Failed(_) | Answer::Held))
    }

    pub fn is_change(&self) -> bool {
        matches!(self.claim, Claim::Changed(..))
    }
}

/// A session's early replies are journaled in order, so those that are lost are the last. That ties together a
/// client's doubtful changes in one directory, unless they are so far apart that it may have a new session.
pub fn chain(steps: &mut [Step<'_>]) {
    let mut doubtful = steps.iter_mut().filter(|step| step.optional && step.deadline != NEVER).peekable();
    while let Some((step, next)) = doubtful.next().zip(doubtful.peek_mut()) {
        step.leads = std::ptr::eq(step.call.log, next.call.log)
            && step.deadline < next.call.sent
            && next.deadline - step.call.sent < ONE_SESSION;
        next.follows = step.leads;
    }
}

impl Claim {
    fn of(op: Op, answer: &Answer) -> Claim {
        match (op, answer) {
            (Op::Read(slot) | Op::List(slot) | Op::Count(slot), Answer::Found(value)) => {
                Claim::Holds(slot, *value)
            }
            (Op::Count(_), &Answer::Counted { inode, links }) => Claim::Names { inode, links },
            (_, Answer::Done { inode, .. }) => Claim::Changed(op, *inode),
            (Op::Make(to) | Op::Link(_, to) | Op::Rename(_, to, RenameMode::NoReplace), Answer::Exists) => {
                Claim::Occupied(to)
            }
            (Op::Rename(from, to, RenameMode::Exchange), Answer::Missing) => Claim::EitherAbsent(from, to),
            (Op::Remove(from) | Op::Rename(from, ..), Answer::Missing) => Claim::Holds(from, None),
            (Op::Link(inode, _), Answer::Missing) => Claim::Nameless(inode),
            _ => Claim::Nonsense,
        }
    }
}

pub struct Model {
    /// The inode numbers that replies have given out, which no other new inode can have.
    pub given: FxHashSet<u64>,
}

impl Model {
    /// The state afterwards, unless the claim is impossible in this one.
    pub fn apply(&self, mut state: State, claim: Claim) -> Option<State> {
        let possible = match claim {
            Claim::Holds(slot, None) => state[slot] == Value::Absent,
            Claim::Holds(slot, Some(value)) => self.holds(&mut state[slot], value),
            Claim::Occupied(slot) => state[slot] != Value::Absent,
            Claim::EitherAbsent(a, b) => state[a] == Value::Absent || state[b] == Value::Absent,
            Claim::Nameless(inode) => !state.contains(&Value::Is(inode)),
            Claim::Names { inode, links } => {
                let count = |value| state.iter().filter(|&&held| held == value).count() as u64;
                let (sure, unseen) = (count(Value::Is(inode)), count(Value::Unseen));
                sure <= links && links <= sure + u64::from(unseen > 0 && !self.given.contains(&inode))
            }
            Claim::Changed(op, inode) => self.change(&mut state, op, inode),
            Claim::Nonsense => false,
        };
        possible.then_some(state)
    }

    fn holds(&self, held: &mut Value, value: u64) -> bool {
        if *held == Value::Unseen && !self.given.contains(&value) {
            *held = Value::Is(value);
        }
        *held == Value::Is(value)
    }

    fn change(&self, state: &mut State, op: Op, inode: Option<u64>) -> bool {
        let mut put = |slot: Slot, value| std::mem::replace(&mut state[slot], value);
        match op {
            Op::Make(slot) => put(slot, inode.map_or(Value::Unseen, Value::Is)) == Value::Absent,
            Op::Remove(slot) => put(slot, Value::Absent) != Value::Absent,
            Op::Set(slot, value) => {
                put(slot, Value::Is(value));
                true
            }
            Op::Rename(from, to, mode) => rename(state, from, to, mode),
            Op::Link(inode, to) => {
                let named =
                    state.contains(&Value::Is(inode)) || state.iter_mut().any(|v| self.holds(v, inode));
                named && std::mem::replace(&mut state[to], Value::Is(inode)) == Value::Absent
            }
            Op::Read(_) | Op::List(_) | Op::Count(_) => false,
        }
    }
}

fn rename(state: &mut State, from: Slot, to: Slot, mode: RenameMode) -> bool {
    match (state[from], state[to], mode) {
        (Value::Absent, ..) | (_, Value::Absent, RenameMode::Exchange) => return false,
        (_, Value::Unseen | Value::Is(_), RenameMode::NoReplace) => return false,
        (_, _, RenameMode::Exchange) => state.swap(from, to),
        // POSIX leaves two names of one inode alone.
        (Value::Is(a), Value::Is(b), _) if a == b => {}
        (moved, ..) => (state[from], state[to]) = (Value::Absent, moved),
    }
    true
}
