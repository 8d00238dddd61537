//! Short histories, each with one breach or with something that only looks like one.

use rand::{Rng, SeedableRng, rngs::StdRng};
use rankfs_proto::ops::RenameMode::{Exchange, Replace};

use super::{
    Evidence,
    Promise::{self, *},
    model::{Model, Step, Value, chain},
    search::{narrow_search, whole_search},
};
use crate::{
    faults::Kind,
    history::{
        Answer::{self, *},
        Event, Fate, Fault, History, Log,
        Op::{self, *},
        SECOND, Time,
    },
    layout::{Cell, SLOTS},
};

const SAFE: Answer = Done { inode: None, early: false };
const EARLY_SET: Answer = Done { inode: None, early: true };
const EARLY: Answer = Done { inode: Some(8), early: true };

/// Times are in seconds. Clients 0 and 1 begin with inode 7 under the first name.
struct Story {
    logs: Vec<Log>,
    cell: Cell,
}

impl Story {
    fn new() -> Story {
        let log = |seat| Log { name: format!("c{seat}"), events: vec![(0, Event::Seated(seat))] };
        Story { logs: vec![log(0), log(1), log(2)], cell: Cell::Shared(0) }
            .call(0, 1..2, Make(0), Done { inode: Some(7), early: false })
            .event(2, 999, Event::Audited)
    }

    fn event(mut self, client: usize, time: Time, event: Event) -> Story {
        self.logs[client].events.push((time * SECOND, event));
        self.logs[client].events.sort_by_key(|(time, _)| *time);
        self
    }

    /// A call's id is the time at which it was sent.
    fn send(self, client: usize, time: Time, op: Op) -> Story {
        let cell = self.cell;
        self.event(client, time, Event::Call(time as u32, cell, op))
    }

    fn call(self, client: usize, span: std::ops::Range<Time>, op: Op, answer: Answer) -> Story {
        self.send(client, span.start, op).event(client, span.end, Event::Reply(span.start as u32, answer))
    }

    fn read(self, client: usize, time: Time, slot: usize, value: Option<u64>) -> Story {
        self.call(client, time..time + 1, Read(slot), Found(value))
    }

    fn fault(self, span: std::ops::Range<Time>, server: &str, silenced: &[u8]) -> Story {
        let (servers, silenced) = (vec![server.to_owned()], silenced.to_vec());
        let fault = Fault { kind: Kind::Partition, what: String::new(), servers, silenced };
        self.event(2, span.start, Event::Began(0, fault)).event(2, span.end, Event::Healed(0))
    }

    fn serving(self, time: Time, epoch: u64) -> Story {
        self.event(2, time, Event::Serving { rank: 0, epoch, server: format!("s{epoch}") })
    }

    #[track_caller]
    fn breaks(self, promises: &[Promise]) {
        let history = History { logs: self.logs };
        let findings = Evidence::of(&history).findings().0;
        assert_eq!(findings.iter().map(|finding| finding.promise).collect::<Vec<_>>(), promises);
    }
}

#[test]
fn a_read_may_be_old_only_while_the_change_is_under_way() {
    let story = || Story::new().call(0, 10..20, Remove(0), SAFE);
    story().read(1, 12, 0, Some(7)).read(1, 14, 0, None).breaks(&[]);
    story().read(1, 12, 0, None).read(1, 14, 0, Some(7)).breaks(&[Linearizable]);
    story().read(1, 21, 0, Some(7)).breaks(&[Linearizable]);
}

#[test]
fn a_change_that_runs_twice_shows() {
    Story::new().call(0, 10..20, Remove(0), Missing).breaks(&[Linearizable]);
    let both = || Story::new().call(0, 3..4, Make(1), Done { inode: Some(8), early: false });
    both().call(0, 10..20, Rename(0, 1, Exchange), SAFE).read(1, 30, 0, Some(7)).breaks(&[Linearizable]);
    both().call(0, 10..20, Make(2), EARLY).breaks(&[FreshInodes]);
}

#[test]
fn an_unanswered_rename_happens_whole_or_not_at_all() {
    let story =
        |from, to| Story::new().send(0, 10, Rename(0, 1, Replace)).read(1, 20, 1, to).read(1, 30, 0, from);
    story(Some(7), None).breaks(&[]);
    story(None, Some(7)).breaks(&[]);
    story(Some(7), Some(7)).breaks(&[Linearizable]);
    story(None, None).read(1, 40, 1, None).breaks(&[Linearizable]);
}

#[test]
fn an_unanswered_make_explains_one_new_inode() {
    let story = || Story::new().send(0, 10, Make(1));
    story().read(1, 20, 1, Some(9)).breaks(&[]);
    story().read(1, 20, 1, Some(7)).breaks(&[Linearizable]);
    story().read(1, 20, 1, Some(9)).read(1, 30, 1, Some(10)).breaks(&[Linearizable]);
}

#[test]
fn any_number_of_unanswered_changes_gets_a_verdict_and_each_may_happen_however_late() {
    let reads = |story: Story, times: std::ops::Range<Time>| {
        times.step_by(2).fold(story, |story, time| story.read(1, time, 0, Some(7)))
    };
    let deaths = (10..3010).step_by(10);
    let story =
        deaths.fold(Story::new(), |story, time| reads(story.send(0, time, Remove(0)), time + 1..time + 9));
    story.read(1, 4000, 0, None).breaks(&[]);

    let story = || reads(Story::new().send(0, 10, Remove(0)), 20..5000).read(1, 6000, 0, None);
    story().breaks(&[]);
    story().read(1, 6010, 0, Some(7)).breaks(&[Linearizable]);
}

/// As when every client is killed again and again while the cell's directories are locked.
#[test]
fn dozens_of_unanswered_changes_in_a_row_get_a_verdict() {
    let pairs = (0..4).flat_map(|from| (1..4).map(move |by| (from, (from + by) % 4)));
    let renames = pairs.flat_map(|(from, to)| [Rename(from, to, Replace), Rename(from, to, Exchange)]);
    let changes = (0..4).flat_map(|slot| [Make(slot), Make(slot), Remove(slot), Remove(slot)]).chain(renames);
    let story = (10..).zip(changes).fold(Story::new(), |story, (time, op)| story.send(0, time, op));
    let story = story.call(1, 100..101, Remove(3), SAFE).read(1, 102, 1, Some(7));
    (110..150)
        .step_by(2)
        .fold(story, |story, time| {
            story.call(1, time..time + 1, [Make(2), Remove(2)][time as usize / 2 % 2], SAFE)
        })
        .breaks(&[]);
}

#[test]
fn a_narrow_search_finds_no_order_where_the_whole_one_finds_none() {
    let (mut random, mut verdicts) = (StdRng::seed_from_u64(1), [[0; 2]; 2]);
    for _ in 0..20_000 {
        let story = (10..28).step_by(2).fold(Story::new(), |story, time| {
            let (client, slot, span) = (
                random.random_range(0..3),
                random.random_range(0..2),
                time..time + random.random_range(1..6),
            );
            let change =
                [Make(slot), Remove(slot), Rename(slot, 1 - slot, Replace)][random.random_range(0..3)];
            match random.random_range(0..6) {
                0 | 1 => story.send(client, time, change),
                2 => story.call(client, span, change, SAFE),
                3 => story.call(client, span, change, EARLY_SET),
                4 => story.call(client, span, Read(slot), Found(None)),
                _ => story.call(client, span, Read(slot), Found(Some(7))),
            }
        });
        let history = History { logs: story.logs };
        let (evidence, model) = (Evidence::of(&history), Model { given: [7].into_iter().collect() });
        let mut steps: Vec<_> = evidence.calls.iter().filter_map(Step::of).collect();
        chain(&mut steps);
        let (start, bounds) =
            ([Value::Absent; SLOTS], (random.random_range(1..5), random.random_range(0..4)));
        let (narrow, whole) =
            (narrow_search(&model, start, &steps, bounds), whole_search(&model, start, &steps).is_ok());
        verdicts[usize::from(narrow)][usize::from(whole)] += 1;
    }
    let [[neither, only_whole], [only_narrow, both]] = verdicts;
    assert!(only_narrow == 0 && neither.min(only_whole).min(both) > 100, "{verdicts:?}");
}

#[test]
fn an_early_reply_is_lost_only_with_an_eviction_and_unseen_by_others() {
    let story =
        || Story::new().call(0, 10..11, Make(1), EARLY).event(0, 70, Event::Settled(10, Fate::Discarded));
    let evicted = || story().fault(15..65, "", &[0]);
    evicted().read(0, 12, 1, Some(8)).read(1, 80, 1, None).breaks(&[]);
    evicted().read(1, 12, 1, Some(8)).breaks(&[Linearizable]);
    evicted().read(0, 80, 1, Some(8)).breaks(&[Linearizable]);
    story().fault(35..65, "", &[0]).breaks(&[EarlyReplies]);
    evicted().event(0, 13, Event::Synced { began: 12 * SECOND, error: None }).breaks(&[Fsync]);
}

#[test]
fn an_early_reply_must_last_once_fsync_has_vouched_for_it() {
    let story = || Story::new().call(0, 10..11, Make(1), EARLY).read(1, 80, 1, None);
    story().breaks(&[]);
    story().event(0, 13, Event::Synced { began: 12 * SECOND, error: None }).breaks(&[Linearizable]);
}

#[test]
fn the_early_replies_that_a_dead_client_loses_are_its_last() {
    let story = |first, second| {
        Story { cell: Cell::Private(0, 0), ..Story::new() }
            .call(0, 10..11, Make(1), EARLY)
            .call(0, 12..13, Make(2), Done { inode: Some(9), early: true })
            .read(1, 80, 1, first)
            .read(1, 82, 2, second)
    };
    story(Some(8), Some(9)).breaks(&[]);
    story(Some(8), None).breaks(&[]);
    story(None, None).breaks(&[]);
    story(None, Some(9)).breaks(&[Linearizable]);
    // A change that leaves the state as it was is no gap.
    let cell = Cell::Private(0, 0);
    let twice = Story { cell, ..Story::new() }.call(0, 10..11, Set(0, 1), EARLY_SET).call(
        0,
        12..13,
        Set(0, 1),
        EARLY_SET,
    );
    twice.call(0, 14..15, Set(0, 2), EARLY_SET).read(1, 80, 0, Some(2)).breaks(&[]);
}

#[test]
fn a_link_count_changes_with_the_name_and_shows_only_a_real_change() {
    let count =
        |story: Story, time, links| story.call(1, time..time + 1, Count(0), Counted { inode: 7, links });
    let link = |answer| Story::new().call(0, 10..20, Link(7, 1), answer);
    count(link(SAFE), 14, 1).breaks(&[]);
    count(link(SAFE).read(1, 12, 1, Some(7)), 14, 1).breaks(&[Linearizable]);
    count(link(SAFE), 21, 2).breaks(&[]);
    count(link(SAFE), 21, 1).breaks(&[Linearizable]);
    count(link(SAFE), 14, 2).read(1, 16, 1, None).breaks(&[Linearizable]);
    count(link(Exists).call(0, 3..4, Make(1), EARLY), 14, 2).breaks(&[Linearizable]);
    let unlink = || link(SAFE).call(0, 30..40, Remove(1), SAFE).read(1, 32, 1, None);
    count(unlink(), 34, 1).breaks(&[]);
    count(unlink(), 34, 2).breaks(&[Linearizable]);
    count(unlink(), 41, 2).breaks(&[Linearizable]);
}

#[test]
fn held_bytes_show_on_their_own_client_first_and_refused_ones_never() {
    let fault = || Fault { kind: Kind::FillStore, what: String::new(), servers: vec![], silenced: vec![] };
    let story =
        |answer| Story::new().event(2, 9, Event::Began(0, fault())).call(0, 10..11, Set(0, 8), answer);
    story(Held).read(0, 12, 0, Some(8)).read(1, 14, 0, Some(7)).read(1, 16, 0, Some(8)).breaks(&[]);
    story(Held).read(1, 14, 0, Some(8)).read(1, 16, 0, Some(7)).breaks(&[Linearizable]);
    let replaced = story(Held).read(1, 14, 0, Some(8));
    let replaced = replaced.call(1, 16..17, Set(0, 9), Done { inode: None, early: false });
    replaced.read(0, 18, 0, Some(8)).breaks(&[Linearizable]);
    story(NoSpace).read(0, 12, 0, Some(8)).breaks(&[Linearizable]);
}

#[test]
fn a_lock_has_one_holder() {
    let locked = |since| Event::Locked { slot: 0, since: since * SECOND };
    Story::new().event(0, 20, locked(10)).event(1, 30, locked(21)).breaks(&[]);
    Story::new().event(0, 20, locked(10)).event(1, 30, locked(19)).breaks(&[Locks]);
}

#[test]
fn errors_and_evictions_need_a_cause() {
    Story::new().call(0, 10..11, Read(0), Failed("input/output error".into())).breaks(&[NoErrors]);
    Story::new().fault(10..40, "", &[0]).event(0, 41, Event::Evicted(0)).breaks(&[LiveClients]);
    Story::new().fault(10..60, "", &[0]).event(0, 61, Event::Evicted(0)).breaks(&[]);
}

#[test]
fn a_stop_needs_a_cause_and_then_every_call_must_fail() {
    let failed = || Failed(String::new());
    Story::new().fault(10..40, "", &[0]).event(0, 41, Event::Stopped).breaks(&[LiveClients]);
    let evicted = || Story::new().fault(10..60, "", &[0]);
    evicted().call(0, 200..201, Read(0), failed()).breaks(&[NoErrors]);
    evicted().event(0, 61, Event::Stopped).call(0, 200..201, Read(0), failed()).breaks(&[]);
    evicted().event(0, 61, Event::Stopped).read(0, 200, 0, Some(7)).breaks(&[LossReported]);
}

#[test]
fn one_silence_excuses_one_eviction_by_each_rank() {
    let evicted = || Story::new().fault(10..60, "", &[0]).event(0, 90, Event::Evicted(0));
    evicted().event(0, 200, Event::Evicted(1)).breaks(&[]);
    evicted().event(0, 200, Event::Evicted(0)).breaks(&[LiveClients]);
}

#[test]
fn only_a_harmed_server_may_stall_or_be_deposed() {
    let probe = |until| Story { cell: Cell::Probe(0), ..Story::new() }.call(0, 10..until, Make(0), SAFE);
    probe(20).serving(9, 1).serving(21, 1).fault(10..20, "s2", &[]).breaks(&[OtherRanks]);
    probe(20).serving(9, 1).serving(21, 2).fault(10..20, "s1", &[]).breaks(&[]);
    probe(11).serving(9, 1).serving(21, 2).fault(10..20, "s2", &[]).breaks(&[HealthyServers]);
    probe(90).fault(10..20, "s1", &[]).breaks(&[Takeover]);
}

#[test]
fn status_may_say_healthy_only_until_a_call_has_waited_ten_seconds() {
    let healthy_at = |time| {
        let said = Event::Healthy { asked: time * SECOND };
        Story::new().call(0, 10..30, Read(0), Found(Some(7))).event(2, time, said)
    };
    healthy_at(19).breaks(&[]);
    healthy_at(21).breaks(&[HonestStatus]);
    healthy_at(31).breaks(&[]);
}
