//! A fixed number of places, such as a session's open requests, shared among the users of a node.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

/// A user may have this many places for each one that is still free. So a user alone gets three quarters of them,
/// and however many of its calls are stuck, there are places left for others.
/// Likewise a job, for each that its user has left.
const PLACES_FOR_EACH_FREE: usize = 3;
/// By that rule alone, four jobs could use up their user's places. So this part of all is only for jobs that have none.
const KEPT_ONE_IN: usize = 32;

/// Most things take one place.
pub(super) trait Placed {
    fn places(&self) -> usize {
        1
    }

    /// Which of its user's jobs it is for, if that is known.
    fn process_group(&self) -> Option<u32> {
        None
    }
}

/// What waits for a place, in order for each user, and how many places each user has.
pub(super) struct Shares<T> {
    all: usize,
    /// The last item to get in may take this beyond `all`.
    taken: usize,
    users: BTreeMap<u32, User<T>>,
    /// Who was served last, so that users take turns.
    last: u32,
}

struct User<T> {
    places: usize,
    /// By process group.
    jobs: BTreeMap<u32, usize>,
    waiting: VecDeque<T>,
}

impl<T: Placed> Shares<T> {
    pub fn new(places: usize) -> Shares<T> {
        Shares { all: places, taken: 0, users: BTreeMap::new(), last: 0 }
    }

    /// Whether nothing has a place or waits for one.
    pub fn is_idle(&self) -> bool {
        self.users.values().all(User::is_idle)
    }

    pub fn push(&mut self, uid: u32, item: T) {
        if !self.users.contains_key(&uid) {
            self.users.retain(|_, user| !user.is_idle());
        }
        self.user(uid).waiting.push_back(item);
    }

    /// Takes an item's place away, and puts it ahead of its user's others.
    pub fn put_back(&mut self, uid: u32, item: T) {
        self.release(uid, &item);
        self.user(uid).waiting.push_front(item);
    }

    /// The next item that can have a place. It keeps that until its user releases one.
    pub fn pop(&mut self) -> Option<T> {
        let free = self.all.saturating_sub(self.taken);
        let later = self.users.range(self.last..).skip_while(|(uid, _)| **uid == self.last);
        let mut in_turn = later.chain(self.users.range(..=self.last));
        let (uid, position) =
            in_turn.find_map(|(&uid, user)| Some((uid, user.next(free, self.all / KEPT_ONE_IN)?)))?;
        self.last = uid;
        let user = self.user(uid);
        let item = user.waiting.remove(position)?;
        user.places += item.places();
        if let Some(job) = item.process_group() {
            *user.jobs.entry(job).or_default() += item.places();
        }
        self.taken += item.places();
        Some(item)
    }

    pub fn release(&mut self, uid: u32, item: &T) {
        self.taken -= item.places();
        let user = self.user(uid);
        user.places -= item.places();
        if let Some(Entry::Occupied(mut job)) = item.process_group().map(|job| user.jobs.entry(job)) {
            *job.get_mut() -= item.places();
            if *job.get() == 0 {
                job.remove();
            }
        }
    }

    /// Says whether it dropped any of those that wait.
    pub fn retain(&mut self, wanted: impl Fn(&T) -> bool) -> bool {
        let mut has_dropped = false;
        for user in self.users.values_mut() {
            let before = user.waiting.len();
            user.waiting.retain(&wanted);
            has_dropped |= user.waiting.len() < before;
        }
        has_dropped
    }

    pub fn waiting_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.users.values_mut().flat_map(|user| &mut user.waiting)
    }

    pub fn take_waiting(&mut self) -> Vec<T> {
        self.users.values_mut().flat_map(|user| user.waiting.drain(..)).collect()
    }

    fn user(&mut self, uid: u32) -> &mut User<T> {
        self.users.entry(uid).or_insert_with(|| User {
            places: 0,
            jobs: BTreeMap::new(),
            waiting: VecDeque::new(),
        })
    }
}

impl<T: Placed> User<T> {
    /// The position of the first that waits and can have a place.
    fn next(&self, free: usize, kept: usize) -> Option<usize> {
        let left = (PLACES_FOR_EACH_FREE * free).checked_sub(self.places).filter(|left| *left > 0)?;
        let places_of = |item: &T| item.process_group().and_then(|job| self.jobs.get(&job).copied());
        // Each place that the user takes is one more of its own and one fewer that is free.
        let has_plenty = left > (PLACES_FOR_EACH_FREE + 1) * kept;
        let may_have = |places| has_plenty && places < PLACES_FOR_EACH_FREE * left;
        self.waiting.iter().position(|item| places_of(item).is_none_or(may_have))
    }

    fn is_idle(&self) -> bool {
        self.places == 0 && self.waiting.is_empty()
    }
}

#[cfg(test)]
impl Placed for (u32, u32) {}

#[test]
fn users_take_turns_and_none_gets_the_last_places() {
    let mut shares = Shares::new(8);
    (0..20).for_each(|n| shares.push(1, (1, n)));
    assert_eq!(std::iter::from_fn(|| shares.pop()).count(), 6);
    (0..20).for_each(|n| shares.push(2, (2, n)));
    assert_eq!(std::iter::from_fn(|| shares.pop()).collect::<Vec<_>>(), [(2, 0), (2, 1)]);
    (0..6).for_each(|_| shares.release(1, &(1, 0)));
    assert_eq!([(); 4].map(|()| shares.pop().unwrap()), [(1, 6), (2, 2), (1, 7), (2, 3)]);
}
