//! How the client behaves for a while. Each mood leaves out most kinds of message and of misbehaviour, so that
//! the rest come often enough to pile up (swarm testing).

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::Scale;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Lookup,
    Shadow,
    GetAttr,
    Parent,
    List,
    ReadLink,
    GetXattr,
    ListXattrs,
    Extents,
    TestLock,
    Usage,
    Administer,
    Make,
    Remove,
    Rename,
    Link,
    SetAttr,
    SetXattr,
    Write,
    Blocks,
    Lock,
    Place,
    Release,
    Holding,
    Flush,
    Seal,
    /// One of the shapes in `aim`.
    Aim,
}

#[rustfmt::skip]
const VERBS: [Verb; 27] = {
    use Verb::*;
    [
        Lookup, Shadow, GetAttr, Parent, List, ReadLink, GetXattr, ListXattrs, Extents, TestLock, Usage, Administer,
        Make, Remove, Rename, Link, SetAttr, SetXattr, Write, Blocks, Lock, Place, Release, Holding, Flush, Seal,
        Aim,
    ]
};

#[derive(Clone, Debug)]
pub struct Mood {
    pub verbs: Vec<Verb>,
    pub sessions: usize,
    pub burst: usize,
    pub bytes: usize,
    pub pause: Duration,
    /// The chances that a handle is outside, or names a rank that does not exist.
    pub trespass: f64,
    pub astray: f64,
    /// The chances that a field is as large as it may be, and that a message has bytes changed at random.
    pub large: f64,
    pub garble: f64,
    /// The chance that it breaks a rule for which the rank should hang up.
    pub offend: f64,
    /// The chances that it ends a connection after a burst, and then that it starts a new session.
    pub hang_up: f64,
    pub start_anew: f64,
    pub says_goodbye: bool,
    pub answers_revokes: bool,
    pub answers_censuses: bool,
    pub acknowledges: bool,
    /// Without this it sends replays and capabilities for ever.
    pub finishes_joining: bool,
    /// The chance that it asks for an epoch that has yet to come, and so stays in the server's backlog.
    pub too_early: f64,
}

impl Mood {
    pub fn draw(rng: &mut SmallRng, scale: &Scale) -> Mood {
        let kept = one_of(rng, &[0.05, 0.2, 0.5, 1.0]);
        let mut verbs: Vec<_> = VERBS.into_iter().filter(|_| rng.random_bool(kept)).collect();
        verbs.push(one_of(rng, &VERBS));
        verbs.extend(rng.random_bool(0.5).then_some(Verb::Make));
        let mut part_of = |most: usize| most.div_ceil(one_of(rng, &[1, 4, 32]));
        let mood = Mood {
            verbs,
            sessions: part_of(scale.sessions),
            burst: part_of(scale.burst),
            bytes: scale.bytes,
            pause: scale.pause,
            trespass: one_of(rng, &[0.0, 0.1, 0.6]),
            astray: one_of(rng, &[0.0, 0.0, 0.0, 0.01, 0.5]),
            large: one_of(rng, &[0.0, 0.0, 0.02, 0.9]),
            garble: one_of(rng, &[0.0, 0.01, 0.3]),
            offend: one_of(rng, &[0.0, 0.0, 0.0, 0.01]),
            hang_up: one_of(rng, &[0.0, 0.02, 0.02, 0.9]),
            start_anew: one_of(rng, &[0.0, 0.1, 1.0]),
            says_goodbye: rng.random_bool(0.7),
            answers_revokes: rng.random_bool(0.8),
            answers_censuses: rng.random_bool(0.8),
            acknowledges: rng.random_bool(0.8),
            finishes_joining: rng.random_bool(0.9),
            too_early: one_of(rng, &[0.0, 0.0, 0.0, 0.0, 0.5]),
        };
        match rng.random_range(0..25) {
            0 | 1 => mood.hoarding(scale),
            2 | 3 => mood.aiming(),
            _ => mood,
        }
    }

    /// Only what is dear to a server, and what it takes to have files for that.
    fn aiming(self) -> Mood {
        let verbs = vec![Verb::Aim, Verb::Aim, Verb::Aim, Verb::Make];
        Mood { verbs, trespass: 0.0, astray: 0.0, garble: 0.0, finishes_joining: true, ..self }
    }

    /// Large changes that wait for a rank which does not exist. Chance alone seldom takes a rank to its limits.
    fn hoarding(self, scale: &Scale) -> Mood {
        Mood {
            verbs: vec![Verb::Link, Verb::Rename],
            sessions: scale.sessions,
            trespass: 0.0,
            astray: 0.5,
            large: 1.0,
            offend: 0.0,
            finishes_joining: true,
            too_early: 0.0,
            ..self
        }
    }
}

pub fn one_of<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}
