//! Is there an order of a cell's steps that agrees with the clock and the model? The search goes through
//! the history once and keeps every way in which it could have gone so far, putting a step in its place
//! only when a reply forces that (Lowe's just-in-time linearization).

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
};

use rustc_hash::FxHashMap;

use super::model::{Model, State, Step};
use crate::history::{NEVER, Time};

/// One bit for each step that is under way.
type Mask = u128;
/// How often two ways may be compared, for one cell. It takes some seconds.
const MAX_WORK: u64 = 3_000_000_000;
/// What trying a way costs, in such comparisons.
const WORK_PER_WAY: u64 = 50;
const MAX_WAYS: usize = 2_000_000;
/// The narrow searches: within how many later steps an unanswered change must happen, and how many ways each reply tries.
const NARROW: [(usize, usize); 2] = [(256, 1_000), (4096, 30_000)];

pub enum Failure {
    /// No order allows the step with this index.
    Impossible { culprit: usize, last_certain: Certainty },
    /// The search gave up, which proves nothing either way.
    TooWide(Time),
}

/// A moment at which only one state was possible, so that all before it can be left out.
#[derive(Clone)]
pub struct Certainty {
    pub time: Time,
    pub state: State,
    /// The steps that were under way and had yet to happen.
    pub outstanding: Vec<usize>,
    /// The first step that had not begun.
    pub next: usize,
}

#[derive(Clone, Copy)]
struct Way {
    state: State,
    happened: Mask,
    /// The step that the next in a chain follows did not happen.
    broken: bool,
}

struct Search<'a> {
    model: &'a Model,
    steps: &'a [Step<'a>],
    /// The index of the step that each bit stands for.
    indexes: [usize; Mask::BITS as usize],
    open: Mask,
    reads: Mask,
    /// Those that are never worse for not having happened yet.
    optional: Mask,
    /// Those of them that have no reply.
    unanswered: Mask,
    /// Once a reply has tried this many ways and kept one, it drops those that need more unanswered changes.
    width: usize,
    ways: Vec<Way>,
    work: Cell<u64>,
}

/// The steps must be in the order of sending.
///
/// A change that was never answered may happen at any later time, so each one doubles the search for good. But few of
/// them happen, and those do so soon. An order of that kind is an order all the same, so it is looked for first. Only
/// the whole search can say that there is none.
pub fn linearize(model: &Model, state: State, steps: &[Step<'_>]) -> Result<(), Failure> {
    let finds_one = |bounds| narrow_search(model, state, steps, bounds);
    if steps.iter().any(Step::is_unanswered) && NARROW.into_iter().any(finds_one) {
        return Ok(());
    }
    whole_search(model, state, steps)
}

pub fn narrow_search(
    model: &Model,
    state: State,
    steps: &[Step<'_>],
    (reach, width): (usize, usize),
) -> bool {
    search(model, state, &cut_short(steps, reach), width).is_ok()
}

pub fn whole_search(model: &Model, state: State, steps: &[Step<'_>]) -> Result<(), Failure> {
    search(model, state, steps, usize::MAX)
}

/// Each unanswered change must happen, if at all, before `reach` more steps have begun.
fn cut_short<'a>(steps: &[Step<'a>], reach: usize) -> Vec<Step<'a>> {
    let mut steps = steps.to_vec();
    for index in reach..steps.len() {
        let (time, step) = (steps[index].call.sent, &mut steps[index - reach]);
        if step.is_unanswered() {
            step.deadline = time;
        }
    }
    steps
}

fn search(model: &Model, state: State, steps: &[Step<'_>], width: usize) -> Result<(), Failure> {
    let mut endings: Vec<_> = (0..steps.len()).filter(|&index| steps[index].deadline != NEVER).collect();
    endings.sort_by_key(|&index| steps[index].deadline);
    let ways = vec![Way { state, happened: 0, broken: false }];
    let mut search = Search {
        model,
        steps,
        indexes: [0; Mask::BITS as usize],
        open: 0,
        reads: 0,
        optional: 0,
        unanswered: 0,
        width,
        work: Cell::new(0),
        ways,
    };
    let mut last_certain = Certainty { time: 0, state, outstanding: Vec::new(), next: 0 };
    let mut next = 0;
    for index in endings {
        let time = steps[index].deadline;
        while steps.get(next).is_some_and(|step| step.call.sent <= time) {
            search.begin(next).ok_or(Failure::TooWide(time))?;
            next += 1;
        }
        search.end(index).ok_or(Failure::TooWide(time))?;
        match search.ways[..] {
            [] => return Err(Failure::Impossible { culprit: index, last_certain }),
            [Way { state, happened, broken: false }] => {
                let outstanding = bits(search.open & !happened).map(|bit| search.indexes[bit]).collect();
                last_certain = Certainty { time, state, outstanding, next };
            }
            _ => {}
        }
    }
    Ok(())
}

impl Search<'_> {
    fn begin(&mut self, index: usize) -> Option<()> {
        let bit = bits(!self.open).next()?;
        let step = &self.steps[index];
        self.indexes[bit] = index;
        self.open |= 1 << bit;
        self.reads |= Mask::from(!step.is_change()) << bit;
        self.optional |= Mask::from(step.optional && !step.leads) << bit;
        self.unanswered |= Mask::from(step.is_unanswered()) << bit;
        Some(())
    }

    /// Keeps the ways in which the step has happened by now, or need not.
    fn end(&mut self, index: usize) -> Option<()> {
        let ending: Mask = 1 << bits(self.open).find(|&bit| self.indexes[bit] == index)?;
        let (mut seen, mut kept) = (BestWays::default(), BestWays::default());
        let mut queue = Queue { unanswered: self.unanswered, ..Queue::default() };
        self.ways.drain(..).for_each(|way| queue.push(way));
        while let Some(way) = queue.pop() {
            if queue.tried > self.width && way.happened & self.unanswered != 0 && !kept.0.is_empty() {
                break;
            }
            let way = self.with_reads(way);
            if !seen.offer(self, way) {
                continue;
            }
            if way.happened & ending != 0 || self.steps[index].optional {
                let Step { follows, leads, .. } = self.steps[index];
                let broken = if follows || leads { leads && way.happened & ending == 0 } else { way.broken };
                kept.offer(self, Way { happened: way.happened & !ending, broken, ..way });
            }
            if way.happened & ending == 0 {
                bits(self.open & !way.happened)
                    .filter_map(|bit| self.take(way, bit))
                    .for_each(|way| queue.push(way));
            }
            if queue.waiting + seen.0.len() > MAX_WAYS || self.work.get() > MAX_WORK {
                return None;
            }
        }
        for mask in [&mut self.open, &mut self.reads, &mut self.optional, &mut self.unanswered] {
            *mask &= !ending;
        }
        self.ways = kept.into_ways();
        Some(())
    }

    fn take(&self, way: Way, bit: usize) -> Option<Way> {
        let step = Some(&self.steps[self.indexes[bit]]).filter(|step| !(step.follows && way.broken))?;
        Some(Way {
            state: self.model.apply(way.state, step.claim)?,
            happened: way.happened | 1 << bit,
            ..way
        })
    }

    /// A read that fits the state loses nothing by happening at once.
    fn with_reads(&self, way: Way) -> Way {
        bits(self.reads & !way.happened)
            .fold(way, |way, bit| self.take(way, bit).filter(|next| next.state == way.state).unwrap_or(way))
    }
}

/// The ways that are still to be tried. Those that need the fewest unanswered changes come first.
#[derive(Default)]
struct Queue {
    unanswered: Mask,
    by_need: BTreeMap<u32, VecDeque<Way>>,
    waiting: usize,
    tried: usize,
}

impl Queue {
    fn push(&mut self, way: Way) {
        self.by_need.entry((way.happened & self.unanswered).count_ones()).or_default().push_back(way);
        self.waiting += 1;
    }

    fn pop(&mut self) -> Option<Way> {
        let way = self.by_need.values_mut().find_map(VecDeque::pop_front)?;
        (self.waiting, self.tried) = (self.waiting - 1, self.tried + 1);
        Some(way)
    }
}

/// Ways, without any that another makes needless: one with the same state and the same sure changes, which
/// has as many reads behind it and as many optional changes still to spend.
#[derive(Default)]
struct BestWays(FxHashMap<(State, bool, Mask), Vec<Mask>>);

impl BestWays {
    /// Whether the way was worth keeping.
    fn offer(&mut self, search: &Search<'_>, way: Way) -> bool {
        let covers = |a: Mask, b: Mask| b & !a & search.reads == 0 && a & !b & search.optional == 0;
        let sure_changes = way.happened & !search.reads & !search.optional;
        let rivals = self.0.entry((way.state, way.broken, sure_changes)).or_default();
        search.work.set(search.work.get() + WORK_PER_WAY + rivals.len() as u64);
        if rivals.iter().any(|&rival| covers(rival, way.happened)) {
            return false;
        }
        rivals.retain(|&rival| !covers(way.happened, rival));
        rivals.push(way.happened);
        true
    }

    fn into_ways(self) -> Vec<Way> {
        let groups = self.0.into_iter();
        groups
            .flat_map(|((state, broken, _), all)| {
                all.into_iter().map(move |happened| Way { state, happened, broken })
            })
            .collect()
    }
}

fn bits(mut mask: Mask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(bit)
    })
}
