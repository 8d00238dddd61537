//! Clients run and write programs while nodes fail and files move.
//!
//! The promises: only an eviction lets a program change as it runs, or half of one start. No run sees two versions. A lock that
//! is idle holds nobody up, and its loss stops nobody. `TextBusy` is never the answer to a doubt.

use rankfs_client::{
    Error,
    machine::{Call, ClientMachine, Read, Value},
};
use rankfs_proto::{
    Errno, Handle, Identity, Kind, Role,
    control::Action,
    ops::{
        Change, Outcome,
        ProgramUse::{self, Run, Write},
        SetAttr,
    },
};
use rankfs_sim::{
    check::history::{CallId, ClientId},
    cluster::{Fault, FaultId, Shape, make_with_mode},
    dice::{Dice, millis, seconds},
    promise,
};

use crate::scene::*;

const BUSY: Result<(), Errno> = Err(Errno::TextBusy);

fn truncation(node: Handle) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(0), opened: true, ..SetAttr::default() } }
}

fn installation(dir: Handle) -> Change {
    make_with_mode(dir, "tool", Kind::File, 0o755)
}

impl Scene {
    fn install(&mut self, client: ClientId) -> Handle {
        let making = self.begin(client, installation(self.dirs[0]));
        self.finish(making);
        self.made(making)
    }

    /// `/d0/tool`, which `C` has installed a while ago.
    fn with_tool(ranks: u16) -> (Scene, Handle) {
        let mut scene = Scene::new(ranks, 3);
        let tool = scene.install(C);
        scene.run_for(seconds(1));
        (scene, tool)
    }

    fn on_machine<T>(&mut self, client: ClientId, act: impl FnOnce(&mut ClientMachine) -> T) -> T {
        let node = self.clients[client];
        let result = act(self.world.machine_mut(node).expect("it is running"));
        self.poll_client(client);
        result
    }

    fn open_for(&mut self, client: ClientId, file: Handle, how: ProgramUse) {
        self.on_machine(
            client,
            |it| if how == Run { it.begin_run(file.ino) } else { it.begin_writing(file.ino) },
        );
    }

    fn end_use(&mut self, client: ClientId, file: Handle, how: ProgramUse) {
        self.on_machine(
            client,
            |it| if how == Run { it.end_run(file.ino) } else { it.end_writing(file.ino) },
        );
    }

    fn begin_use(&mut self, client: ClientId, file: Handle, how: ProgramUse) -> CallId {
        self.open_for(client, file, how);
        self.submit(client, Call::UseProgram { file, how })
    }

    fn verdict(&self, call: CallId) -> Option<Result<(), Errno>> {
        Some(match self.history.records[call].result()? {
            Ok(Value::Changed { outcome: Outcome::Error(errno), .. }) => Err(*errno),
            result => result.as_ref().map(drop).map_err(Error::errno),
        })
    }

    fn verdict_within(&mut self, call: CallId, limit: u64) -> Result<(), Errno> {
        self.expect("it is answered", millis(limit), |it| it.history.records[call].reply.is_some());
        self.verdict(call).expect("it is answered")
    }

    /// The use goes on, if it is granted.
    fn try_to(&mut self, client: ClientId, how: ProgramUse, file: Handle, limit: u64) -> Result<(), Errno> {
        let call = self.begin_use(client, file, how);
        self.verdict_within(call, limit).inspect_err(|_| self.end_use(client, file, how))
    }

    fn truncate(&mut self, client: ClientId, file: Handle, limit: u64) -> Result<(), Errno> {
        let call = self.begin(client, truncation(file));
        self.verdict_within(call, limit)
    }

    fn begin_paging_in(&mut self, client: ClientId, file: Handle) -> CallId {
        self.begin_read(client, Read::Pages { file, alone: false })
    }

    fn requests_of(&mut self, client: ClientId) -> u64 {
        self.on_machine(client, |it| it.stats().requests_sent)
    }

    fn changes_at_rank_0(&mut self) -> u64 {
        self.run_for(seconds(3));
        self.status().ranks[0].status.as_ref().expect("it has a holder").counters.changes_total
    }

    fn waits_for_a_program(&self) -> bool {
        let waits =
            self.status().ranks.into_iter().flat_map(|rank| rank.status).flat_map(|it| it.waiting_for);
        waits.into_iter().any(|it| it.starts_with("client ") && it.contains("a program"))
    }

    fn move_tool(&mut self) {
        let dirs = self.dirs.clone();
        assert_eq!(self.by(C).change(rename((dirs[0], "tool"), (dirs[1], "tool"))), Outcome::Done);
        assert_eq!(self.by(C).lookup(dirs[1], "tool").expect("it is there").handle.rank, 1);
    }
}

const UPHEAVALS: [fn(&mut Scene); 4] = [
    |_| {},
    |scene| scene.fail_over(0),
    Scene::move_tool,
    |scene| {
        scene.move_tool();
        scene.fail_over(1);
    },
];

#[test]
fn each_use_excludes_the_other_through_takeovers_and_moves() {
    for (upheaval, how) in UPHEAVALS.into_iter().flat_map(|it| [(it, Run), (it, Write)]) {
        let (mut scene, tool) = Scene::with_tool(2);
        assert_eq!(scene.try_to(A, how, tool, 100), Ok(()));
        scene.run_for(seconds(1));
        upheaval(&mut scene);
        assert_eq!(scene.try_to(B, how.opposite(), tool, 8000), BUSY);
        assert_eq!(scene.try_to(B, how, tool, 100), Ok(()));
        [A, B].into_iter().for_each(|client| scene.end_use(client, tool, how));
        assert_eq!(scene.try_to(C, how.opposite(), tool, 500), Ok(()));
        scene.end();
    }
}

#[test]
fn a_change_is_refused_beside_a_run_whatever_the_mode_is_by_then() {
    let (mut scene, tool) = Scene::with_tool(1);
    assert_eq!(scene.try_to(A, Run, tool, 100), Ok(()));
    scene.by(B).change(chmod(tool, 0o644));
    assert_eq!(scene.truncate(B, tool, 4000), BUSY);
    scene.end_use(A, tool, Run);
    assert_eq!(scene.truncate(B, tool, 200), Ok(()));
    scene.end();
}

/// B2250, and the first find of a long wait that became an error.
#[test]
fn a_client_that_only_appeals_is_never_passed_and_its_rival_only_waits() {
    for upheaval in UPHEAVALS {
        let (mut scene, tool) = Scene::with_tool(2);
        assert_eq!(scene.try_to(A, Run, tool, 100), Ok(()));
        let cut = scene.cut_from_servers(&[A]);
        upheaval(&mut scene);
        let writing = scene.begin_use(B, tool, Write);
        scene.stays_blocked(writing, seconds(200));
        assert!(scene.waits_for_a_program(), "E2251: {:?}", scene.status());
        scene.end_use(A, tool, Run);
        scene.lift(cut);
        assert_eq!(scene.verdict_within(writing, 40_000), Ok(()));
        scene.run_for(seconds(8));
        assert!(!scene.waits_for_a_program() && scene.history.evictions.is_empty());
        scene.end();
    }
}

#[test]
fn an_appellant_holds_up_no_program_that_it_does_not_use() {
    let (mut scene, tool) = Scene::with_tool(1);
    scene.exists(C, Handle::ROOT, "d0");
    assert_eq!(scene.try_to(A, Run, tool, 100), Ok(()));
    scene.cut_from_servers(&[C]);
    scene.fail_over(0);
    scene.end_use(A, tool, Run);
    assert_eq!(scene.try_to(B, Write, tool, 2000), Ok(()));
    scene.end();
}

/// B252.
#[test]
pub fn a_silent_runner_is_evicted_before_its_program_changes_and_then_stops() {
    for upheaval in UPHEAVALS {
        let (mut scene, tool) = Scene::with_tool(2);
        assert_eq!(scene.try_to(A, Run, tool, 100), Ok(()));
        let away = scene.cut_off(A);
        upheaval(&mut scene);
        let writing = scene.begin(B, truncation(tool));
        scene.stays_blocked(writing, seconds(30));
        assert_eq!(scene.verdict_within(writing, 30_000), Ok(()));
        scene.history.allow_overwritten_run(A);
        let paging = scene.begin_paging_in(A, tool);
        scene.lift(away);
        promise!(scene.verdict_within(paging, 40_000).is_err(), "a run was given another program's pages");
        promise!(scene.history.has_stopped(A), "a client goes on, though its running program has changed");
        scene.end();
    }
}

#[test]
fn an_evicted_runner_whose_program_is_unchanged_takes_its_lock_again() {
    let (mut scene, tool) = Scene::with_tool(1);
    assert_eq!(scene.try_to(B, Run, tool, 100), Ok(()));
    let node = scene.clients[B];
    scene.expel(node, 0);
    scene.expect("it hears of that", seconds(20), |it| !it.history.evictions.is_empty());
    scene.run_for(seconds(1));
    assert_eq!(scene.truncate(C, tool, 4000), BUSY);
    assert!(!scene.history.has_stopped(B));
    scene.end();
}

/// B2103. The lock comes with the making or the truncation, and each keeps its early reply.
#[test]
pub fn half_a_program_starts_only_after_its_writers_eviction() {
    for (upheaval, is_new) in UPHEAVALS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut scene, mut tool) = Scene::with_tool(2);
        let dir = scene.dirs[0];
        for name in ["for", "an intent"] {
            scene.by(A).make(dir, name, Kind::Fifo);
        }
        if is_new {
            scene.by(A).change(unlink(dir, "tool"));
            let making = scene.early(A, installation(dir));
            tool = scene.made(making);
            scene.open_for(A, tool, Write);
        } else {
            scene.open_for(A, tool, Write);
            scene.early(A, truncation(tool));
        }
        scene.run_for(seconds(3));
        let away = scene.cut_off(A);
        upheaval(&mut scene);
        let start = scene.begin_use(B, tool, Run);
        scene.stays_blocked(start, seconds(30));
        assert_eq!(scene.verdict_within(start, 30_000), Ok(()));
        scene.lift(away);
        scene.expect("it hears of that", seconds(40), |it| !it.history.evictions.is_empty());
        assert_eq!(scene.truncate(A, tool, 8000), BUSY);
        assert!(!scene.history.has_stopped(A));
        scene.end();
    }
}

#[test]
pub fn an_idle_lock_lapses_with_no_wait_and_no_eviction() {
    for (how, takes_over) in [(Run, false), (Run, true), (Write, false)] {
        let (mut scene, tool) = Scene::with_tool(1);
        assert_eq!(scene.try_to(A, how, tool, 100), Ok(()));
        scene.run_for(millis(100));
        scene.end_use(A, tool, how);
        if takes_over {
            scene.fail_over(0);
            scene.run_for(seconds(2));
        }
        scene.run_for(millis(20));
        let away = scene.cut_off(A);
        assert_eq!(scene.try_to(B, how.opposite(), tool, 100), Ok(()));
        let again = scene.begin_use(A, tool, how);
        scene.stays_blocked(again, seconds(5));
        scene.lift(away);
        assert_eq!(scene.verdict_within(again, 20_000), BUSY);
        assert!(scene.history.evictions.is_empty());
        scene.end();
    }
}

/// B2423.
#[test]
fn the_first_of_thousands_of_idle_locks_lapses_too() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let makings =
        (0..2100).map(|nth| scene.begin(C, make_with_mode(dir, nth.to_string(), Kind::File, 0o755)));
    let makings: Vec<_> = makings.collect();
    makings.iter().for_each(|&call| _ = scene.finish(call));
    let tools: Vec<_> = makings.into_iter().map(|call| scene.made(call)).collect();
    scene.run_for(seconds(1));
    for &tool in &tools {
        assert_eq!(scene.try_to(A, Run, tool, 1000), Ok(()));
        scene.end_use(A, tool, Run);
    }
    scene.run_for(millis(100));
    scene.cut_off(A);
    for tool in [tools[0], tools[2099]] {
        assert_eq!(scene.try_to(B, Write, tool, 100), Ok(()));
    }
}

#[test]
fn a_lock_that_was_given_back_holds_nobody_up_after_a_takeover_or_a_move() {
    for upheaval in UPHEAVALS {
        let (mut scene, tool) = Scene::with_tool(2);
        assert_eq!(scene.try_to(A, Run, tool, 100), Ok(()));
        scene.end_use(A, tool, Run);
        scene.run_for(seconds(31));
        scene.cut_off(A);
        upheaval(&mut scene);
        assert_eq!(scene.try_to(B, Write, tool, 1000), Ok(()));
        scene.end();
    }
}

#[test]
fn starts_in_a_loop_ask_nothing_and_slower_ones_change_nothing() {
    let (mut scene, tool) = Scene::with_tool(1);
    let run = |scene: &mut Scene, times, pause| {
        let before = scene.requests_of(A);
        for _ in 0..times {
            scene.run_for(millis(pause));
            assert_eq!(scene.try_to(A, Run, tool, 100), Ok(()));
            scene.end_use(A, tool, Run);
        }
        scene.requests_of(A) - before
    };
    assert_eq!([run(&mut scene, 2, 10), run(&mut scene, 100, 10)], [2, 0]);
    let changes = scene.changes_at_rank_0();
    assert_eq!(run(&mut scene, 10, 5000), 10);
    assert_eq!(scene.changes_at_rank_0(), changes);
    scene.end();
}

#[test]
fn an_opening_for_writing_does_not_wait_for_the_journal() {
    let (mut scene, tool) = Scene::with_tool(1);
    scene.exists(A, Handle::ROOT, "d0");
    scene.run_for(millis(100));
    let stall = scene.stall_journal(0);
    assert_eq!(scene.try_to(A, Write, tool, 50), Ok(()));
    scene.lift(stall);
    assert_eq!(scene.try_to(B, Run, tool, 4000), BUSY);
    scene.end();
}

/// Neither the machine's own requests nor their answers show among its callers'.
#[test]
fn changes_keep_their_own_answers_beside_the_requests_for_their_lock() {
    let (mut scene, tool) = Scene::with_tool(1);
    for round in 0..300 {
        let opening = (round % 3 == 0).then(|| scene.begin_use(A, tool, Write));
        let cut = Change::SetAttr { node: tool, set: SetAttr { size: Some(round), ..SetAttr::default() } };
        let outcome = scene.by(A).change(cut);
        assert!(matches!(&outcome, Outcome::Node(attr) if attr.core.size == round), "{outcome:?}");
        if let Some(opening) = opening {
            assert_eq!(scene.answer(opening), Ok(Value::Done));
            scene.end_use(A, tool, Write);
        }
        // So that some meet the giving back of the lock at each of its steps.
        scene.run_for(millis(40 + round / 5));
    }
    scene.end();
}

#[test]
fn a_writer_gets_past_more_idle_and_ended_runners_than_one_request_can() {
    let (mut scene, tool) = Scene::with_tool(1);
    let runners: Vec<_> = (0..50).map(|_| scene.add_client(0)).collect();
    runners.iter().for_each(|&runner| assert_eq!(scene.try_to(runner, Run, tool, 1000), Ok(())));
    for (nth, runner) in runners.into_iter().enumerate() {
        if nth % 4 == 0 {
            let closed = scene.submit(runner, Call::Close { patience: seconds(1) });
            scene.finish(closed);
        } else {
            scene.end_use(runner, tool, Run);
        }
    }
    assert_eq!(scene.truncate(B, tool, 500), Ok(()));
    scene.end();
}

#[test]
fn a_run_holds_up_no_drain_and_stays_guarded() {
    let (mut scene, tool) = Scene::with_tool(2);
    scene.move_tool();
    assert_eq!(scene.try_to(A, Run, tool, 500), Ok(()));
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.expect("it retires", seconds(30), |it| it.map().resolve(1) == 0);
    assert_eq!(scene.try_to(B, Write, tool, 4000), BUSY);
    assert!(scene.history.evictions.is_empty());
    scene.end();
}

#[test]
fn a_credential_locks_only_what_it_could_open() {
    let (mut scene, tool) = Scene::with_tool(2);
    let client = Identity::unrestricted(Role::Client, "lab");
    let outsider = scene.add_client_as(Identity { path: Some("/d1".into()), ..client.clone() }, 0);
    let reader = scene.add_client_as(Identity { read_only: true, ..client }, 0);
    assert_eq!(scene.try_to(outsider, Run, tool, 1000), Err(Errno::Denied));
    assert_eq!(scene.try_to(outsider, Write, tool, 1000), Err(Errno::Denied));
    assert_eq!(scene.try_to(reader, Write, tool, 1000), Err(Errno::ReadOnly));
    assert_eq!(scene.try_to(reader, Run, tool, 1000), Ok(()));
    scene.end();
}

/// One client's job, in a random run.
struct Job {
    client: ClientId,
    how: ProgramUse,
    /// Its start or opening, or else what it has done since.
    call: Option<CallId>,
    /// When it was granted.
    since: Option<u64>,
    has_written: bool,
    version_read: Option<u64>,
}

struct Play {
    scene: Scene,
    dice: Dice,
    tool: Handle,
    jobs: Vec<Job>,
    /// These have been away for long enough to be evicted.
    excused: Vec<ClientId>,
    grants: usize,
}

impl Play {
    fn begin_job(&mut self, client: ClientId) {
        let (how, tool) = (self.dice.one_of(&[Run, Run, Write]), self.tool);
        let call = if how == Write && self.dice.one_of(&[false, true]) {
            self.scene.open_for(client, tool, how);
            self.scene.begin(client, truncation(tool))
        } else {
            self.scene.begin_use(client, tool, how)
        };
        self.jobs.push(Job {
            client,
            how,
            call: Some(call),
            since: None,
            has_written: false,
            version_read: None,
        });
    }

    fn act(&mut self, client: ClientId) {
        let Some(at) = self.jobs.iter().position(|job| job.client == client) else {
            return self.begin_job(client);
        };
        let (job, tool) = (&mut self.jobs[at], self.tool);
        if job.call.is_some() {
        } else if job.since.is_none() || self.dice.one_of(&[false, true]) {
            let job = self.jobs.remove(at);
            self.scene.end_use(client, tool, job.how);
        } else if job.how == Run {
            job.call = Some(self.scene.begin_paging_in(client, tool));
        } else {
            job.call = Some(self.scene.begin(client, truncation(tool)));
        }
    }

    /// Judges each answer by the jobs that were under way for all of its call.
    fn judge(&mut self) {
        for at in 0..self.jobs.len() {
            let Some(call) = self.jobs[at].call.take_if(|call| self.scene.is_answered(*call)) else {
                continue;
            };
            if self.scene.verdict(call) != Some(Ok(())) {
                continue;
            }
            let (record, client) = (&self.scene.history.records[call], self.jobs[at].client);
            let mut rivals = self.jobs.iter().filter(|it| {
                it.client != client
                    && !self.excused.contains(&it.client)
                    && it.since.is_some_and(|since| since < record.began.tick)
            });
            let (answered, result) = record.reply.clone().expect("it is answered");
            match result {
                Ok(Value::Core(core)) => {
                    let first = *self.jobs[at].version_read.get_or_insert(core.version);
                    promise!(
                        first == core.version,
                        "a run has read two versions: {}",
                        self.scene.history.describe(call)
                    );
                }
                Ok(Value::Changed { .. }) => {
                    promise!(
                        !rivals.any(|it| it.how == Run),
                        "a running program has changed: {}",
                        self.scene.history.describe(call)
                    );
                    let job = &mut self.jobs[at];
                    if !std::mem::replace(&mut job.has_written, true) {
                        job.since = Some(answered.tick);
                    }
                }
                _ => {
                    let is_in_the_way =
                        |it: &Job| if self.jobs[at].how == Run { it.has_written } else { it.how == Run };
                    let is_excused = self.excused.contains(&client);
                    promise!(
                        is_excused || !rivals.any(is_in_the_way),
                        "granted beside a rival: {}",
                        self.scene.history.describe(call)
                    );
                    self.jobs[at].since = Some(answered.tick);
                    self.grants += 1;
                }
            }
        }
    }

    fn harm(&mut self) -> Option<(FaultId, u64)> {
        let (client, rank) = (self.dice.one_of(&[A, B]), self.dice.one_of(&[0, 1]));
        let (node, holder) = (self.scene.clients[client], self.scene.holder(rank)?);
        Some(match self.dice.one_of(&[0, 1, 2, 3, 4, 5, 6]) {
            0 => (self.scene.kill(rank), 3),
            1 => (self.scene.stall_journal(rank), 3),
            2 => (self.scene.inflict(Fault::Reset { node, with: vec![holder] }), 0),
            3 => (self.scene.cut_off(client), 5),
            4 if self.excused.is_empty() => {
                self.excused.push(client);
                self.scene.history.allow_overwritten_run(client);
                (self.scene.cut_off(client), 70)
            }
            _ => {
                let dirs = self.scene.dirs.clone();
                let [from, to] = [rank, 1 - rank].map(|rank| (dirs[usize::from(rank)], "tool"));
                self.scene.begin(C, rename(from, to));
                return None;
            }
        })
    }
}

fn play(seed: u64) -> usize {
    let mut scene = Scene::with(Shape { witnesses: (seed % 2) as usize, ..Shape::new(2, 3) }, seed);
    let tool = scene.install(C);
    let clients = [A, B, scene.add_client(1000)];
    let mut play =
        Play { scene, dice: Dice::new(seed), tool, jobs: Vec::new(), excused: Vec::new(), grants: 0 };
    let mut fault = None;
    for _ in 0..600 {
        let client = play.dice.one_of(&clients);
        play.act(client);
        play.scene.run_for(millis(play.dice.one_of(&[0, 1, 3, 20, 100, 400, 1200])));
        play.judge();
        let now = play.scene.now();
        if let Some((id, _)) = fault.take_if(|(_, until)| now >= *until) {
            play.scene.lift(id);
        } else if fault.is_none() && play.dice.one_of(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]) == 0 {
            fault = play.harm().map(|(id, lasts)| (id, now + seconds(lasts)));
        }
    }
    play.scene.heal();
    while !play.jobs.is_empty() {
        for job in play.jobs.extract_if(.., |job| job.call.is_none()).collect::<Vec<_>>() {
            play.scene.end_use(job.client, tool, job.how);
        }
        if let Some(call) = play.jobs.first().and_then(|job| job.call) {
            _ = play.scene.verdict_within(call, 100_000);
        }
        play.judge();
    }
    play.scene.end();
    play.grants
}

#[test]
pub fn random_starts_and_writes_keep_the_promises() {
    let seeds = std::env::var("RANKFS_SEEDS").map_or(24, |it| it.parse().expect("a number of seeds"));
    let grants = (0..seeds).inspect(|seed| println!("seed {seed}")).map(play).sum::<usize>();
    assert!(grants as u64 > 10 * seeds, "only {grants} were granted");
}
