//! One request across ranks, as in `rankfs_rank::txn`. Each rank may be taken over at any step, and its
//! deposed holder runs on: it hears and sends, but its journal refuses it. A crash is the case where it
//! happens to do nothing more. Messages are lost, repeated and reordered, and reach either holder.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{breaks, holds};

const COORDINATOR: usize = 0;

const ALL_OR_NOTHING: &str = "no journal commits what another has aborted or never prepared";
const AT_MOST_ONCE: &str = "a request commits once, however often it is tried";
const RESOLVES: &str = "the present holders come to rest only when nothing is in doubt";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    VotesBeforeItIsDurable,
    AnnouncesBeforeItIsDurable,
    FinishesBeforeItIsDurable,
    FinishesAnUnknownTransactionWithoutARecord,
    PresumesAbortWhileVotesAreOut,
    PresumesAbortWhileTheCommitIsInFlight,
    PresumesAbortForALaterEpoch,
    ForgetsAfterOneParticipant,
    ParticipantGivesUp,
    NoFence,
    RetryIgnoresTheResult,
    SuccessorDoesNotAnnounce,
}

/// Each holder of the coordinating rank tries the request once, so its epoch names the transaction.
type Txn = usize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Status {
    #[default]
    Unknown,
    Prepared,
    /// Committed at the coordinator, which still remembers the decision.
    Decided,
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Word {
    Yes,
    Commit,
    Abort,
    Finished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    rank: usize,
    epoch: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Message {
    from: Seat,
    txn: Txn,
    word: Word,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    txn: Txn,
    /// None for one that only proves that the holder is not fenced.
    status: Option<Status>,
    then_say: Option<Word>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    /// With the records that are not yet durable.
    memory: [Status; 2],
    unwritten: Vec<Record>,
    tried: bool,
    undecided: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Rank {
    epoch: usize,
    journal: [Status; 2],
    holders: [Holder; 2],
    /// A prepare is sent once, and so arrives at most once.
    prepare_on_its_way: [bool; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    ranks: Vec<Rank>,
    said: BTreeSet<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    TakeOver,
    Write,
    Begin,
    GiveUp,
    Decide,
    Answer(Txn),
    Forget(Txn),
    Prepare(Txn),
    Finish(Txn, Word),
}

#[derive(Debug)]
struct Commit {
    participants: usize,
    /// Whether the coordinator's successor tries the request again.
    retry: bool,
    flaw: Option<Flaw>,
}

impl State {
    fn holder(&mut self, seat: Seat) -> &mut Holder {
        &mut self.ranks[seat.rank].holders[seat.epoch]
    }

    fn say(&mut self, from: Seat, txn: Txn, word: Word) {
        self.said.insert(Message { from, txn, word });
    }

    fn submit(&mut self, seat: Seat, record: Record, hasty: bool) {
        let holder = self.holder(seat);
        holder.memory[record.txn] = record.status.unwrap_or(holder.memory[record.txn]);
        holder.unwritten.push(record);
        if let Some(word) = record.then_say.filter(|_| hasty) {
            self.say(seat, record.txn, word);
        }
    }

    fn write(&mut self, seat: Seat) {
        let Record { txn, status, then_say } = self.holder(seat).unwritten.remove(0);
        let journal = &mut self.ranks[seat.rank].journal[txn];
        *journal = status.unwrap_or(*journal);
        then_say.into_iter().for_each(|word| self.say(seat, txn, word));
    }

    fn has_committed(&self, txn: Txn) -> bool {
        self.ranks[COORDINATOR].journal[txn] != Status::Unknown
    }

    fn is_present(&self, seat: Seat) -> bool {
        self.ranks[seat.rank].epoch == seat.epoch
    }
}

impl Commit {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The steps that are open to a holder which gets only the messages from `audible` senders.
    fn steps(&self, state: &State, seat: Seat, audible: &dyn Fn(Seat) -> bool) -> Vec<Step> {
        let (rank, holder) = (&state.ranks[seat.rank], &state.ranks[seat.rank].holders[seat.epoch]);
        let heard = |rank, txn, word| {
            let senders = (0..2).map(|epoch| Seat { rank, epoch }).filter(|from| audible(*from));
            senders.into_iter().any(|from| state.said.contains(&Message { from, txn, word }))
        };
        let heard_from = |txn, word| (1..=self.participants).filter(|rank| heard(*rank, txn, word)).count();
        let mut steps = vec![];
        let mut offer = |step, open: bool| steps.extend(open.then_some(step));
        offer(
            Step::Write,
            !holder.unwritten.is_empty() && (state.is_present(seat) || self.has(Flaw::NoFence)),
        );
        if seat.rank == COORDINATOR {
            let no_result = holder.memory[0] == Status::Unknown || self.has(Flaw::RetryIgnoresTheResult);
            offer(Step::Begin, !holder.tried && no_result && (seat.epoch == 0 || self.retry));
            offer(Step::GiveUp, holder.undecided);
            offer(Step::Decide, holder.undecided && heard_from(seat.epoch, Word::Yes) == self.participants);
        }
        for txn in 0..2 {
            let status = holder.memory[txn];
            if seat.rank == COORDINATOR {
                let enough = if self.has(Flaw::ForgetsAfterOneParticipant) { 1 } else { self.participants };
                let finished = heard_from(txn, Word::Finished) >= enough;
                offer(Step::Forget(txn), status == Status::Decided && finished);
                offer(Step::Answer(txn), self.is_asked(state, txn) && self.presumes_abort(holder, seat, txn));
            } else {
                let told = |word| heard(COORDINATOR, txn, word);
                let aborts = told(Word::Abort) || self.has(Flaw::ParticipantGivesUp);
                let answering =
                    holder.unwritten.iter().any(|it| (it.txn, it.then_say) == (txn, Some(Word::Finished)));
                let answered =
                    answering || state.said.contains(&Message { from: seat, txn, word: Word::Finished });
                offer(Step::Prepare(txn), rank.prepare_on_its_way[txn]);
                offer(Step::Finish(txn, Word::Abort), status == Status::Prepared && aborts);
                offer(Step::Finish(txn, Word::Commit), told(Word::Commit) && !answered);
            }
        }
        steps
    }

    fn is_asked(&self, state: &State, txn: Txn) -> bool {
        let mut holders = state.ranks[1..].iter().flat_map(|rank| &rank.holders);
        holders.any(|holder| holder.memory[txn] != Status::Unknown)
    }

    fn presumes_abort(&self, holder: &Holder, seat: Seat, txn: Txn) -> bool {
        let voting = holder.undecided && txn == seat.epoch && !self.has(Flaw::PresumesAbortWhileVotesAreOut);
        let overlooked =
            !holder.unwritten.is_empty() && self.has(Flaw::PresumesAbortWhileTheCommitIsInFlight);
        let remembered = holder.memory[txn] == Status::Decided && !overlooked;
        !voting && !remembered && (txn <= seat.epoch || self.has(Flaw::PresumesAbortForALaterEpoch))
    }

    fn take_over(&self, state: &mut State, seat: Seat) {
        let rank = &mut state.ranks[seat.rank];
        rank.epoch = seat.epoch;
        rank.holders[seat.epoch].memory = rank.journal;
        if rank.journal[0] == Status::Decided && !self.has(Flaw::SuccessorDoesNotAnnounce) {
            state.say(seat, 0, Word::Commit);
        }
    }

    fn finish(&self, state: &mut State, seat: Seat, txn: Txn, word: Word) {
        let prepared = state.holder(seat).memory[txn] == Status::Prepared;
        let (status, then_say) = match word {
            Word::Commit => (prepared.then_some(Status::Committed), Some(Word::Finished)),
            _ => (Some(Status::Aborted), None),
        };
        let haste = if prepared {
            Flaw::FinishesBeforeItIsDurable
        } else {
            Flaw::FinishesAnUnknownTransactionWithoutARecord
        };
        state.submit(seat, Record { txn, status, then_say }, self.has(haste));
    }

    fn is_at_rest(&self, state: &State) -> bool {
        (0..=self.participants).map(|rank| Seat { rank, epoch: state.ranks[rank].epoch }).all(|seat| {
            let steps = self.steps(state, seat, &|from| state.is_present(from));
            steps.into_iter().all(|step| self.next_state(state, (seat, step)).is_none())
        })
    }
}

impl Model for Commit {
    type State = State;
    type Action = (Seat, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State { ranks: vec![Rank::default(); 1 + self.participants], said: BTreeSet::new() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(Seat, Step)>) {
        for seat in (0..=self.participants).flat_map(|rank| (0..2).map(move |epoch| Seat { rank, epoch })) {
            if seat.epoch > state.ranks[seat.rank].epoch {
                actions.push((seat, Step::TakeOver));
            } else {
                actions.extend(self.steps(state, seat, &|_| true).into_iter().map(|step| (seat, step)));
            }
        }
    }

    fn next_state(&self, before: &State, (seat, step): (Seat, Step)) -> Option<State> {
        let mut state = before.clone();
        let record = |txn, status, then_say| Record { txn, status: Some(status), then_say };
        match step {
            Step::TakeOver => self.take_over(&mut state, seat),
            Step::Write => state.write(seat),
            Step::Begin => {
                (state.holder(seat).tried, state.holder(seat).undecided) = (true, true);
                state.ranks[1..].iter_mut().for_each(|rank| rank.prepare_on_its_way[seat.epoch] = true);
            }
            Step::GiveUp => {
                state.holder(seat).undecided = false;
                state.say(seat, seat.epoch, Word::Abort);
            }
            Step::Decide => {
                state.holder(seat).undecided = false;
                let decision = record(seat.epoch, Status::Decided, Some(Word::Commit));
                state.submit(seat, decision, self.has(Flaw::AnnouncesBeforeItIsDurable));
            }
            Step::Answer(txn) => state.say(seat, txn, Word::Abort),
            Step::Forget(txn) => state.submit(seat, record(txn, Status::Committed, None), false),
            Step::Prepare(txn) => {
                state.ranks[seat.rank].prepare_on_its_way[txn] = false;
                let vote = record(txn, Status::Prepared, Some(Word::Yes));
                state.submit(seat, vote, self.has(Flaw::VotesBeforeItIsDurable));
            }
            Step::Finish(txn, word) => self.finish(&mut state, seat, txn, word),
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn statuses(state: &State, txn: Txn) -> impl Iterator<Item = Status> {
            state.ranks.iter().map(move |rank| rank.journal[txn])
        }
        vec![
            Property::always(ALL_OR_NOTHING, |_, state: &State| {
                (0..2).all(|txn| match state.has_committed(txn) {
                    true => statuses(state, txn)
                        .all(|status| !matches!(status, Status::Unknown | Status::Aborted)),
                    false => statuses(state, txn).all(|status| status != Status::Committed),
                })
            }),
            Property::always(AT_MOST_ONCE, |_, state: &State| !(0..2).all(|txn| state.has_committed(txn))),
            Property::always(RESOLVES, |model: &Commit, state: &State| {
                let mut all = (0..2).flat_map(|txn| statuses(state, txn));
                all.all(|status| !matches!(status, Status::Prepared | Status::Decided))
                    || !model.is_at_rest(state)
            }),
            Property::sometimes("successors finish a commit everywhere", |_, state: &State| {
                let inherited = |rank: &Rank| rank.holders[0].memory[0] != Status::Committed;
                statuses(state, 0).all(|status| status == Status::Committed)
                    && state.ranks.iter().all(inherited)
            }),
            Property::sometimes("a deposed coordinator's commit is undone", |_, state: &State| {
                let believed = state.ranks[COORDINATOR].holders[0].memory[0] == Status::Decided;
                believed && statuses(state, 0).skip(1).all(|status| status == Status::Aborted)
            }),
        ]
    }
}

#[test]
fn the_protocol_holds_with_two_participants() {
    holds(Commit { participants: 2, retry: false, flaw: None });
}

#[test]
fn the_protocol_holds_when_a_successor_tries_again() {
    holds(Commit { participants: 1, retry: true, flaw: None });
}

#[test]
fn each_flaw_is_caught() {
    for (flaw, invariant) in [
        (Flaw::VotesBeforeItIsDurable, ALL_OR_NOTHING),
        (Flaw::AnnouncesBeforeItIsDurable, ALL_OR_NOTHING),
        (Flaw::FinishesBeforeItIsDurable, ALL_OR_NOTHING),
        (Flaw::FinishesAnUnknownTransactionWithoutARecord, ALL_OR_NOTHING),
        (Flaw::PresumesAbortWhileVotesAreOut, ALL_OR_NOTHING),
        (Flaw::PresumesAbortWhileTheCommitIsInFlight, ALL_OR_NOTHING),
        (Flaw::PresumesAbortForALaterEpoch, ALL_OR_NOTHING),
        (Flaw::ParticipantGivesUp, ALL_OR_NOTHING),
        (Flaw::NoFence, ALL_OR_NOTHING),
        (Flaw::RetryIgnoresTheResult, AT_MOST_ONCE),
        (Flaw::SuccessorDoesNotAnnounce, RESOLVES),
    ] {
        breaks(Commit { participants: 1, retry: true, flaw: Some(flaw) }, invariant);
    }
    breaks(
        Commit { participants: 2, retry: false, flaw: Some(Flaw::ForgetsAfterOneParticipant) },
        ALL_OR_NOTHING,
    );
}
