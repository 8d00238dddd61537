//! Early replies on one rank, through two takeovers: intents, the conflict rule, witnesses, and the replays
//! that are left when the witnesses are lost too.
//!
//! Nothing ever crashes here. A holder or a client that has died is one that takes no more steps, and a takeover
//! or an eviction may come at any time. A deposed holder goes on streaming and answering early for ever, so
//! none of these rules rests on a lease. That a deposed holder answers no read is the fencing model's business.

mod journal;
mod promises;
mod steps;
mod tests;

use smallvec::SmallVec;

use self::journal::{Change, Cover, Log, Names, Set};

const EPOCHS: usize = 3;
const SESSIONS: usize = 2;

/// A rule that is taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    // Which changes are early.
    NeedsNoIntent,
    UsesAnUndurableIntent,
    UsesAnIntentThatIsBeingDropped,
    IntentsCoverOnlyWrites,
    RestsOnAnothersChange,
    RestsOnItsOwnSafeChange,
    OverwritesWhatAnotherRead,
    OverwritesWhatAReplayRead,
    RestsOnAnEviction,
    // When an early reply leaves.
    OneWitnessOfTwoIsEnough,
    IgnoresTheDurableCover,
    IgnoresCoversInFlight,
    IgnoresTheCoversBetween,
    RepliesOutOfOrder,
    SeesItsOwnChangeBeforeTheReply,
    ShowsOthersWhatIsWitnessed,
    // The witness.
    AnswersAfterARestart,
    GoesOnOnceAsked,
    ForgetsOnceAsked,
    // The successor.
    TrustsAnEarlierCover,
    WritesTheVerdictFirst,
    AnswersBeforeTheVerdictIsDurable,
    AdoptsWhenThereWasNoWitness,
    AdoptionForgivesOlderDebts,
    // Replays.
    NoLocks,
    DropsAnOwedIntent,
    ReplaysWaitForLocks,
}

/// What the clients do, and how much else may happen. Everything at once would be too many states.
#[derive(Clone, Copy, Debug)]
struct Scene {
    /// Each session's, at most two.
    changes: [&'static [Change]; SESSIONS],
    names: Names,
    /// The first holder's, at the start.
    cover: Cover,
    cover_changes: u8,
    streams: usize,
    restarts: u8,
    evictions: u8,
    /// With none, every session has its intent from the start.
    intent_changes: u8,
    /// The first holder coordinates a transaction.
    decides: bool,
}

#[derive(Debug)]
struct Witnesses {
    scene: Scene,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// By epoch. The last one's durable records are the journal.
    holders: SmallVec<[Holder; EPOCHS]>,
    streams: SmallVec<[Stream; 4]>,
    clients: [Client; SESSIONS],
    /// By request: the result that somebody has been told of, or has read.
    shown: [Option<Names>; 4],
    /// The requests that others than their authors have seen.
    shown_to_others: Set,
    /// A participant has been told that the transaction never committed.
    presumed_abort: bool,
    spent: Spent,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    /// The sealed journal, and then its own records.
    log: Log,
    durable: usize,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    Sealed,
    /// Its verdict on the predecessor's tail is not durable yet.
    Adopting,
    #[default]
    Serving,
}

/// One connection from a holder to a witness. The witness acknowledges a record as it gets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stream {
    epoch: usize,
    /// How much of that holder's log has been sent. It starts after the record that first names the stream.
    sent: usize,
    is_open: bool,
    /// The witness has lost the records.
    is_lost: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Client {
    /// The one holder that it listens to.
    epoch: usize,
    /// It has yet to be welcomed there.
    is_replaying: bool,
    /// The requests that were answered early and are not durable, in the order of their replies.
    early: SmallVec<[u8; 2]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Spent {
    cover_changes: u8,
    restarts: u8,
    evictions: u8,
    intent_changes: u8,
}

/// Each session has two requests.
fn author(request: u8) -> usize {
    usize::from(request / 2)
}

impl Witnesses {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn requests(&self) -> impl Iterator<Item = u8> {
        (0..4).filter(|&request| usize::from(request % 2) < self.scene.changes[author(request)].len())
    }

    fn change(&self, request: u8) -> Change {
        self.scene.changes[author(request)][usize::from(request % 2)]
    }
}

impl State {
    fn newest(&self) -> &Holder {
        self.holders.last().expect("there is a first holder")
    }

    fn journal(&self) -> &[journal::Record] {
        &self.newest().log[..self.newest().durable]
    }
}
