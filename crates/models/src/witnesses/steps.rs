//! All that can happen next.

use stateright::{Model, Property};

use super::{
    EPOCHS, Flaw, Holder, SESSIONS, Stage, State, Stream, Witnesses, author,
    journal::{Cover, Ledger, Record, Set, members},
};

/// A `usize` is an epoch, a stream or a session, as named. A `u8` is a request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Seal,
    Adopt {
        stream: Option<usize>,
    },
    Abandon,
    Commit,
    Run {
        request: u8,
    },
    /// A record that no client asked for.
    Write(Record),
    Send {
        stream: usize,
    },
    Restart {
        stream: usize,
    },
    ReplyEarly {
        epoch: usize,
        request: u8,
    },
    /// Somebody reads the effect of a change that is not durable.
    Glimpse {
        request: u8,
        by_author: bool,
    },
    PresumeAbort,
    Reconnect {
        session: usize,
    },
    Replay {
        request: u8,
    },
    Welcome {
        session: usize,
    },
}

impl Model for Witnesses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.holders.push(Holder::default());
        open_streams(&mut state, 0, self.scene.cover);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.takeover_steps(state, steps);
        for (stream, it) in state.streams.iter().enumerate() {
            let has_more = it.is_open && it.sent < state.holders[it.epoch].log.len();
            steps.extend(has_more.then_some(Step::Send { stream }));
            // Until a successor asks, a witness that has restarted is like one that is sent nothing.
            let is_asked = state.newest().stage == Stage::Sealed;
            let may_restart = is_asked && !it.is_lost && state.spent.restarts < self.scene.restarts;
            steps.extend(may_restart.then_some(Step::Restart { stream }));
        }
        for epoch in (0..state.holders.len()).filter(|&epoch| state.holders[epoch].stage == Stage::Serving) {
            self.reply_steps(state, epoch, steps);
        }
        // Whatever record a deposed holder could make, it could have made just before the seal.
        if state.newest().stage == Stage::Serving {
            let (epoch, ledger) = (state.holders.len() - 1, self.ledger(&state.newest().log));
            self.request_steps(state, epoch, &ledger, steps);
            steps.extend(self.upkeep(state, epoch, &ledger).into_iter().map(Step::Write));
            (0..SESSIONS).for_each(|session| steps.extend(self.joining_step(state, session)));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut state, newest) = (before.clone(), before.holders.len() - 1);
        match step {
            Step::Seal => {
                let log = before.journal().into();
                let is_quiet = self.ledger(before.journal()).cover == Cover::Nothing;
                let stage = if is_quiet { Stage::Serving } else { Stage::Sealed };
                state.holders.push(Holder { log, durable: before.journal().len(), stage });
            }
            Step::Adopt { stream } => self.adopt(&mut state, stream),
            Step::Abandon => {
                state.holders[newest].log.push(Record::Abandoned);
                state.holders[newest].stage = Stage::Adopting;
            }
            Step::Commit => commit(&mut state),
            Step::Run { request } => self.run(&mut state, newest, request, true),
            Step::Replay { request } => self.run(&mut state, newest, request, false),
            Step::Write(record) => write(&mut state, newest, record),
            Step::Send { stream } => state.streams[stream].sent += 1,
            Step::Restart { stream } => {
                (state.streams[stream].is_open, state.streams[stream].is_lost) = (false, true);
                state.spent.restarts += 1;
            }
            Step::ReplyEarly { epoch, request } => {
                self.show(&mut state, epoch, request);
                state.clients[author(request)].early.push(request);
            }
            Step::Glimpse { request, by_author } => {
                self.show(&mut state, newest, request);
                state.shown_to_others |= u8::from(!by_author) << request;
            }
            Step::PresumeAbort => state.presumed_abort = true,
            Step::Reconnect { session } => {
                (state.clients[session].epoch, state.clients[session].is_replaying) = (newest, true);
            }
            Step::Welcome { session } => state.clients[session].is_replaying = false,
        }
        self.forget_the_past(&mut state);
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        super::promises::all()
    }
}

impl Witnesses {
    /// Makes one state of those that differ only in what can no longer matter.
    fn forget_the_past(&self, state: &mut State) {
        let is_serving = |holder: &Holder| holder.stage == Stage::Serving;
        let last_to_serve = state.holders.iter().rposition(is_serving).unwrap_or(0);
        for (epoch, holder) in state.holders[..last_to_serve].iter_mut().enumerate() {
            let mut listeners = self.requests().map(|request| &state.clients[author(request)]);
            if !is_serving(holder) || listeners.all(|client| client.epoch != epoch) {
                *holder = Holder::default();
            }
        }
        for stream in &mut state.streams {
            let holder = &state.holders[stream.epoch];
            // A witness is not sent what is durable already.
            stream.sent = stream.sent.clamp(holder.durable, holder.log.len());
            if stream.epoch < last_to_serve && holder.log.is_empty() {
                (stream.is_open, stream.is_lost) = (false, true);
            }
        }
    }

    fn takeover_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let holder = state.newest();
        steps.extend((state.holders.len() < EPOCHS).then_some(Step::Seal));
        steps.extend((holder.durable < holder.log.len()).then_some(Step::Commit));
        let answers = holder.stage == Stage::Serving
            || holder.stage == Stage::Adopting && self.has(Flaw::AnswersBeforeTheVerdictIsDurable);
        if self.scene.decides && answers && state.holders.len() > 1 && !self.ledger(&holder.log).decided {
            steps.push(Step::PresumeAbort);
        }
        if holder.stage != Stage::Sealed {
            return;
        }
        // It may fail to reach a witness that is alive.
        steps.push(Step::Abandon);
        let streams = match self.ledger(&holder.log).cover {
            _ if self.has(Flaw::TrustsAnEarlierCover) => (1 << state.streams.len()) - 1,
            Cover::Witnesses(streams) => streams,
            _ if self.has(Flaw::AdoptsWhenThereWasNoWitness) => {
                return steps.push(Step::Adopt { stream: None });
            }
            _ => 0,
        };
        let answers_for_lost = self.has(Flaw::AnswersAfterARestart) || self.has(Flaw::ForgetsOnceAsked);
        let known = members(streams).filter(|&stream| !state.streams[stream].is_lost || answers_for_lost);
        steps.extend(known.map(|stream| Step::Adopt { stream: Some(stream) }));
    }

    fn adopt(&self, state: &mut State, stream: Option<usize>) {
        let mut records = Vec::new();
        if let Some(stream) = stream.map(|stream| &mut state.streams[stream]) {
            let sealed = state.holders[state.holders.len() - 1].durable;
            let tail = state.holders[stream.epoch].log[..stream.sent].iter().skip(sealed);
            records.extend(tail.filter(|_| !stream.is_lost));
            stream.is_open &= self.has(Flaw::GoesOnOnceAsked);
            stream.is_lost |= self.has(Flaw::ForgetsOnceAsked);
        }
        let place = if self.has(Flaw::WritesTheVerdictFirst) { 0 } else { records.len() };
        records.insert(place, Record::Adopted);
        let holder = state.holders.last_mut().expect("it has sealed");
        holder.log.extend(records);
        holder.stage = Stage::Adopting;
    }

    fn request_steps(&self, state: &State, epoch: usize, ledger: &Ledger, steps: &mut Vec<Step>) {
        for request in self.requests().filter(|&request| ledger.results[usize::from(request)].is_none()) {
            let (session, client) = (author(request), &state.clients[author(request)]);
            let is_welcome =
                client.epoch == epoch && !client.is_replaying && ledger.evicted >> session & 1 == 0;
            if is_welcome && self.locked(ledger, Some(session)) & self.change(request).reads() == 0 {
                steps.push(Step::Run { request });
            }
        }
    }

    fn run(&self, state: &mut State, epoch: usize, request: u8, is_new: bool) {
        let holder = &mut state.holders[epoch];
        let result = self.change(request).result(self.ledger(&holder.log).names);
        let writes = self.change(request).writes(result);
        let early = is_new && self.has_intent(holder, request) && !self.conflicts(holder, request, writes);
        holder.log.push(Record::Change { request, result, early });
    }

    fn has_intent(&self, holder: &Holder, request: u8) -> bool {
        let session = author(request);
        let is_durable = self.ledger(&holder.log[..holder.durable]).intents >> session & 1 == 1;
        let in_flight = &holder.log[holder.durable..];
        let is_coming = in_flight.contains(&Record::Intent(session as u8));
        let is_going = in_flight.contains(&Record::DropIntent(session as u8));
        self.has(Flaw::NeedsNoIntent)
            || (is_durable || is_coming && self.has(Flaw::UsesAnUndurableIntent))
                && (!is_going || self.has(Flaw::UsesAnIntentThatIsBeingDropped))
    }

    /// Whether a replay of this change could give another result, if it ran with only some of the undurable
    /// records before it, or could change another replay's result.
    fn conflicts(&self, holder: &Holder, request: u8, writes: Set) -> bool {
        let reads = self.change(request).reads();
        let owed = self.ledger(&holder.log[..holder.durable]).owe_replays;
        holder.log[holder.durable..].iter().any(|&record| match record {
            Record::Change { request: earlier, result, early } => {
                let rests_on_it = self.change(earlier).writes(result) & reads != 0;
                // A replay may have to run once more, although its session's locks are lifted by now.
                let is_replay = !early && owed >> author(earlier) & 1 == 1;
                let was_answered = early || is_replay && !self.has(Flaw::OverwritesWhatAReplayRead);
                let undermines_it = was_answered && self.change(earlier).reads() & writes != 0;
                if author(earlier) == author(request) {
                    rests_on_it && !early && !self.has(Flaw::RestsOnItsOwnSafeChange)
                } else if rests_on_it {
                    !self.has(Flaw::RestsOnAnothersChange)
                } else {
                    undermines_it && !self.has(Flaw::OverwritesWhatAnotherRead)
                }
            }
            Record::Evict(session) => owed >> session & 1 == 1 && !self.has(Flaw::RestsOnAnEviction),
            _ => false,
        })
    }

    fn reply_steps(&self, state: &State, epoch: usize, steps: &mut Vec<Step>) {
        let (holder, is_newest) = (&state.holders[epoch], epoch == state.holders.len() - 1);
        // The sessions that have an earlier reply waiting.
        let mut held: Set = 0;
        for (place, &record) in holder.log.iter().enumerate().skip(holder.durable) {
            let Record::Change { request, early: true, .. } = record else { continue };
            let (session, is_covered) = (author(request), self.is_covered(state, epoch, place));
            if is_newest && is_covered && self.has(Flaw::ShowsOthersWhatIsWitnessed) {
                steps.push(Step::Glimpse { request, by_author: false });
            }
            if state.clients[session].epoch != epoch || state.clients[session].early.contains(&request) {
                continue;
            }
            if is_newest && self.has(Flaw::SeesItsOwnChangeBeforeTheReply) {
                steps.push(Step::Glimpse { request, by_author: true });
            }
            if is_covered && (held >> session & 1 == 0 || self.has(Flaw::RepliesOutOfOrder)) {
                steps.push(Step::ReplyEarly { epoch, request });
            }
            held |= 1 << session;
        }
    }

    /// A successor may find any of the covers from the durable one up to this record. Each must know of the record.
    fn is_covered(&self, state: &State, epoch: usize, place: usize) -> bool {
        let holder = &state.holders[epoch];
        let mut covers = vec![self.ledger(&holder.log[..holder.durable]).cover];
        covers.extend(holder.log[holder.durable..place].iter().filter_map(|&record| match record {
            Record::Cover(cover) => Some(cover),
            _ => None,
        }));
        let last = covers.len() - 1;
        let is_ignored = |index: usize| match self.flaw {
            Some(Flaw::IgnoresTheDurableCover) => index == 0 && last > 0,
            Some(Flaw::IgnoresCoversInFlight) => index > 0,
            Some(Flaw::IgnoresTheCoversBetween) => index > 0 && index < last,
            _ => false,
        };
        let has_it = |stream: usize| state.streams[stream].sent > place;
        covers.iter().enumerate().filter(|&(index, _)| !is_ignored(index)).all(|(_, &cover)| match cover {
            Cover::Nothing => false,
            Cover::Clients => true,
            Cover::Witnesses(streams) if self.has(Flaw::OneWitnessOfTwoIsEnough) => {
                members(streams).any(has_it)
            }
            Cover::Witnesses(streams) => members(streams).all(has_it),
        })
    }

    fn show(&self, state: &mut State, epoch: usize, request: u8) {
        let result = self.ledger(&state.holders[epoch].log).results[usize::from(request)];
        let shown = &mut state.shown[usize::from(request)];
        *shown = shown.or(result);
    }

    /// The records that a holder may write of its own accord.
    fn upkeep(&self, state: &State, epoch: usize, ledger: &Ledger) -> Vec<Record> {
        let (scene, spent, mut records) = (&self.scene, state.spent, Vec::new());
        // Nobody asks for the last holder's tail.
        if spent.cover_changes < scene.cover_changes && epoch + 1 < EPOCHS {
            records.extend(self.other_covers(state, ledger.cover).map(Record::Cover));
        }
        records.extend((scene.decides && epoch == 0 && !ledger.decided).then_some(Record::Decide));
        let living = (0..SESSIONS as u8).filter(|session| ledger.evicted >> session & 1 == 0);
        for session in living.filter(|&session| !scene.changes[usize::from(session)].is_empty()) {
            records.extend((spent.evictions < scene.evictions).then_some(Record::Evict(session)));
            if spent.intent_changes == scene.intent_changes {
                continue;
            }
            if ledger.intents >> session & 1 == 0 {
                records.push(Record::Intent(session));
            } else if ledger.owe_replays >> session & 1 == 0 || self.has(Flaw::DropsAnOwedIntent) {
                records.push(Record::DropIntent(session));
            }
        }
        records
    }

    /// It keeps some of its witnesses, and may open a stream to one more. A stream that it has left never returns.
    fn other_covers(&self, state: &State, present: Cover) -> impl Iterator<Item = Cover> {
        let old = if let Cover::Witnesses(streams) = present { streams } else { 0 };
        let new = Set::from(state.streams.len() < self.scene.streams) << state.streams.len();
        let sets = (1..=old | new).filter(move |set| set & !(old | new) == 0 && set.count_ones() <= 2);
        sets.map(Cover::Witnesses).chain([Cover::Nothing, Cover::Clients]).filter(move |&it| it != present)
    }

    pub fn joining_step(&self, state: &State, session: usize) -> Option<Step> {
        let (holder, epoch, client) = (state.newest(), state.holders.len() - 1, &state.clients[session]);
        let ledger = self.ledger(&holder.log);
        if ledger.evicted >> session & 1 == 1 || self.scene.changes[session].is_empty() {
            return None;
        }
        if client.epoch < epoch {
            return Some(Step::Reconnect { session });
        }
        if !client.is_replaying {
            return None;
        }
        let lost = client.early.iter().find(|&&request| ledger.results[usize::from(request)].is_none());
        if let Some(&request) = lost {
            let is_locked = self.locked(&ledger, Some(session)) & self.change(request).reads() != 0;
            (!is_locked || !self.has(Flaw::ReplaysWaitForLocks)).then_some(Step::Replay { request })
        } else if ledger.owe_replays >> session & 1 == 1 {
            Some(Step::Write(Record::Replayed(session as u8)))
        } else if holder.durable < holder.log.len() {
            Some(Step::Commit)
        } else {
            Some(Step::Welcome { session })
        }
    }
}

fn write(state: &mut State, epoch: usize, record: Record) {
    state.holders[epoch].log.push(record);
    match record {
        Record::Cover(cover) => {
            state.spent.cover_changes += 1;
            open_streams(state, epoch, cover);
        }
        Record::Evict(_) => state.spent.evictions += 1,
        Record::Intent(_) | Record::DropIntent(_) => state.spent.intent_changes += 1,
        _ => {}
    }
}

/// A stream carries only the records after the one that names it. Whoever finds that one has all the earlier ones too.
fn open_streams(state: &mut State, epoch: usize, cover: Cover) {
    let Cover::Witnesses(streams) = cover else { return };
    while streams >> state.streams.len() != 0 {
        let sent = state.holders[epoch].log.len();
        state.streams.push(Stream { epoch, sent, is_open: true, is_lost: false });
    }
}

fn commit(state: &mut State) {
    let holder = state.holders.last_mut().expect("there is a first holder");
    if let Record::Change { request, early, .. } = &mut holder.log[holder.durable] {
        // Neither matters any more, so states that differ only in them are one.
        *early = false;
        state.clients[author(*request)].early.retain(|other| other != request);
    }
    holder.durable += 1;
    if holder.durable == holder.log.len() {
        holder.stage = Stage::Serving;
    }
}
