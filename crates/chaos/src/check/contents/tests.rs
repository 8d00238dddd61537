//! Short histories of one file, each with one breach or with something that only looks like one.

use crate::{
    check::{
        Evidence,
        Promise::{self, *},
    },
    faults::Kind,
    history::{Event, Fault, History, Log, SECOND, Time},
    jobs::{
        FileCall::{self, *},
        Run, Source,
    },
};

const AUDIT: usize = 2;
const CONDUCTOR: usize = 3;

/// Each step takes a second. Clients 0 and 1 each have the file open.
struct Story {
    logs: Vec<Log>,
    openings: [u64; 3],
    now: Time,
    dead: Option<usize>,
}

fn whole(stamp: u64) -> Run {
    Run { length: 16, source: Source::Write { stamp, skip: 0 } }
}

const ZEROS: Run = Run { length: 16, source: Source::Zeros };

impl Story {
    fn new() -> Story {
        let logs = ["0", "1", "audit", "conductor"].map(|name| Log { name: name.into(), events: Vec::new() });
        let story = Story { logs: logs.into(), openings: [0; 3], now: 0, dead: None };
        story.event(0, Event::Seated(0)).event(1, Event::Seated(1)).open(0).open(1)
    }

    fn event(mut self, log: usize, event: Event) -> Story {
        self.now += SECOND;
        self.logs[log].events.push((self.now, event));
        self
    }

    fn answered(self, client: usize, call: FileCall, reply: Result<Vec<Run>, String>) -> Story {
        let (id, opening) = ((self.now / SECOND) as u32, self.openings[client]);
        self.event(client, Event::FileCall { id, opening, call }).event(client, Event::FileReply(id, reply))
    }

    fn call(self, client: usize, call: FileCall) -> Story {
        self.answered(client, call, Ok(Vec::new()))
    }

    fn open(mut self, client: usize) -> Story {
        self.openings[client] = self.now;
        self.call(client, Open("f".into()))
    }

    fn write(self, client: usize, stamp: u64, at: impl Into<Option<u64>>) -> Story {
        self.call(client, Write { stamp, at: at.into(), length: 16 })
    }

    fn read(self, client: usize, runs: &[Run]) -> Story {
        self.open(client).answered(client, Read, Ok(runs.to_vec()))
    }

    fn evict(self) -> Story {
        let fault =
            Fault { kind: Kind::EvictByHand, what: String::new(), servers: Vec::new(), silenced: vec![0] };
        let mut story = self.event(CONDUCTOR, Event::Began(0, fault)).event(CONDUCTOR, Event::Healed(0));
        story.now += 5 * SECOND;
        story
    }

    /// All that client 0 has done so far was a job's, which is now killed.
    fn kill_job(mut self) -> Story {
        let mut events = self.logs[0].events.split_off(1);
        events.insert(0, (0, Event::JobBegan { client: "0".into(), job: "job".into() }));
        self.logs.push(Log { name: "job".into(), events });
        self.event(0, Event::JobKilled("job".into()))
    }

    fn kill_client(self) -> Story {
        Story { dead: Some(0), ..self }
    }

    #[track_caller]
    fn breaks(mut self, expected: &[Promise]) {
        let dead = self.dead;
        for client in (0..2).filter(|client| Some(*client) != dead) {
            self = self.event(client, Event::JobsEnded);
        }
        let (history, mut findings) = (History { logs: self.logs }, Vec::new());
        super::check(&Evidence::of(&history), &mut findings);
        assert_eq!(findings.iter().map(|finding| finding.promise).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn a_write_is_owed_to_others_once_it_is_closed() {
    let written = || Story::new().write(0, 1, 0);
    written().read(1, &[]).breaks(&[]);
    written().call(0, Close).read(1, &[whole(1)]).breaks(&[]);
    written().call(0, Close).read(1, &[]).breaks(&[WritesKept]);
    written().call(0, Close).read(1, &[ZEROS]).breaks(&[WritesKept]);
    written().write(0, 2, 0).call(0, Close).read(1, &[whole(1)]).breaks(&[WritesKept]);
}

#[test]
fn bytes_must_have_been_written_where_they_are_found() {
    Story::new().write(0, 1, 0).read(1, &[whole(2)]).breaks(&[TrueBytes]);
    Story::new().write(0, 1, 16).read(1, &[whole(1)]).breaks(&[TrueBytes]);
    Story::new().write(0, 1, 0).read(1, &[whole(1), ZEROS]).breaks(&[TrueBytes]);
}

#[test]
fn only_what_is_durable_must_outlive_its_client() {
    let closed = || Story::new().write(0, 1, 0).call(0, Close);
    closed().kill_client().read(AUDIT, &[]).breaks(&[]);
    closed().kill_client().read(1, &[whole(1)]).read(AUDIT, &[]).breaks(&[WritesKept]);
    Story::new().write(0, 1, 0).call(0, Sync).kill_client().read(AUDIT, &[]).breaks(&[WritesKept]);
}

#[test]
fn a_loss_to_an_eviction_must_be_reported_and_stay_so() {
    let evicted = || Story::new().write(0, 1, 0).evict();
    let failed = |story: Story| story.answered(0, Sync, Err("EIO".into()));
    failed(evicted()).read(1, &[]).breaks(&[]);
    evicted().call(0, Close).read(1, &[]).breaks(&[WritesKept]);
    failed(evicted()).write(0, 2, 16).breaks(&[LossReported]);
    failed(Story::new().write(0, 1, 0)).breaks(&[NoErrors]);
}

#[test]
fn a_full_store_excuses_only_a_lack_of_room_and_loses_no_accepted_write() {
    let fault =
        || Fault { kind: Kind::FillStore, what: String::new(), servers: Vec::new(), silenced: Vec::new() };
    let full = || Story::new().event(CONDUCTOR, Event::Began(0, fault())).write(0, 1, 0);
    let failed = |story: Story, errno| {
        story.answered(0, Sync, Err(std::io::Error::from_raw_os_error(errno).to_string()))
    };
    failed(full(), libc::ENOSPC).breaks(&[]);
    failed(full(), libc::EIO).breaks(&[NoErrors]);
    failed(full(), libc::ENOSPC).call(0, Close).breaks(&[]);
    failed(full(), libc::ENOSPC).call(0, Close).read(1, &[]).breaks(&[WritesKept]);
}

#[test]
fn a_killed_jobs_writes_are_kept_beneath_its_reruns() {
    let killed = || Story::new().write(0, 1, 0).kill_job();
    killed().read(1, &[]).breaks(&[]);
    killed().read(AUDIT, &[]).breaks(&[KilledJobs]);
    killed().write(1, 2, 0).call(1, Close).read(AUDIT, &[whole(2)]).breaks(&[]);
    killed().write(1, 2, 0).call(1, Close).read(AUDIT, &[whole(1)]).breaks(&[KilledJobs]);
    killed().call(1, Truncate(0)).read(AUDIT, &[]).breaks(&[]);
    killed().call(1, Truncate(0)).read(AUDIT, &[whole(1)]).breaks(&[KilledJobs]);
}

#[test]
fn a_log_has_each_record_once_whole_and_in_order() {
    let log = || Story::new().write(0, 1, None).write(1, 2, None).write(0, 3, None).call(0, Close);
    let half = Run { length: 8, ..whole(1) };
    log().read(AUDIT, &[whole(2), whole(1), whole(3)]).breaks(&[]);
    log().read(AUDIT, &[whole(3), whole(1)]).breaks(&[Appends]);
    log().read(AUDIT, &[whole(1), whole(3), whole(3)]).breaks(&[Appends]);
    log().read(AUDIT, &[half, whole(3)]).breaks(&[Appends]);
    Story::new().write(0, 1, None).read(1, &[half]).breaks(&[Appends]);
    log().open(1).answered(1, Follow, Ok(vec![whole(1), ZEROS, whole(3)])).breaks(&[TrueBytes]);
    log().read(AUDIT, &[whole(1), ZEROS, whole(3)]).breaks(&[TrueBytes]);
    log().read(AUDIT, &[whole(1)]).breaks(&[WritesKept]);
}

#[test]
fn a_lock_excludes_and_hands_contents_over() {
    let locked = || Story::new().call(0, Lock).write(0, 1, 0);
    locked().call(1, Lock).call(1, Unlock).call(0, Unlock).breaks(&[Locks]);
    let passed_on = |runs| locked().call(0, Unlock).call(1, Lock).answered(1, Read, Ok(runs)).call(1, Close);
    passed_on(vec![whole(1)]).breaks(&[]);
    passed_on(Vec::new()).breaks(&[WritesKept]);
}

#[test]
fn only_the_time_for_which_the_store_stalled_is_taken_off_a_wait() {
    let stalls = [(10, 30), (20, 40), (22, 24), (60, 90)];
    let events = stalls.map(|(began, ended)| (ended, Event::StoreStalled { began })).into();
    let history = History { logs: vec![Log { name: "conductor".into(), events }] };
    let timeline = Evidence::of(&history).timeline;
    let spans = [(0, 100), (25, 70), (40, 60), (65, 70)];
    assert_eq!(spans.map(|(from, to)| timeline.store_stalled_for(from, to)), [60, 25, 0, 5]);
    assert_eq!([5, 15, 35].map(|limit| timeline.own_wait_reaches(0, limit)), [5, 45, 95]);
}

#[test]
fn a_store_that_is_always_a_little_slow_excuses_no_long_wait() {
    let events = (0..100).map(|n| (10 * n + 10, Event::StoreStalled { began: 10 * n })).collect();
    let history = History { logs: vec![Log { name: "conductor".into(), events }] };
    assert_eq!(Evidence::of(&history).timeline.store_stalled_for(0, 1000), 40);
}

#[test]
fn an_ordered_eviction_explains_late_errors_only_of_a_client_that_stayed_cut_off() {
    let fault = |kind| Fault { kind, what: String::new(), servers: Vec::new(), silenced: vec![0] };
    let fails_late = |second, third| {
        let story = Story::new().event(CONDUCTOR, Event::Began(0, fault(Kind::EvictByHand)));
        let mut story = story.event(CONDUCTOR, second).event(CONDUCTOR, third);
        story.now += 20 * SECOND;
        story.event(CONDUCTOR, Event::Healed(1)).open(0).answered(0, Read, Err("EIO".into()))
    };
    let cut = || Event::Began(1, fault(Kind::Partition));
    fails_late(cut(), Event::Healed(0)).breaks(&[]);
    fails_late(Event::Healed(0), cut()).breaks(&[NoErrors]);
}
