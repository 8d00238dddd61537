//! `rankfs find --delete` among jobs, migrations and takeovers.
//!
//! The judge has one rule for every way of touching a file. If a job has done so after the scan, and a look-up that begins
//! after that still finds the name, then the name must be there at the end.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rankfs_client::{
    expiry::{Ranks, expire},
    machine::{Call, ClientMachine, Read, Value},
};
use rankfs_namespace::{
    maintenance::{Sighting, doom},
    rows::{Key, Place, decode},
};
use rankfs_proto::{
    Caller, Epoch, Errno, Handle, Identity, Instant, Kind, Name, RankId, Role, Timestamp,
    atime::ReadNote,
    expiry::{Batch, Doomed, Expire, Fate},
    ops::{Answer, Change, Outcome, Query},
};
use rankfs_sim::{
    check::{audit, history::CallId},
    cluster::Shape,
    dice::{millis, seconds},
    promise,
};

use crate::scene::*;

const DIRECTORIES: usize = 4;
const FILES_IN_EACH: usize = 10;

/// One name that the scan has seen.
struct Target {
    file: Handle,
    /// A place in [`Play::dirs`].
    dir: usize,
    name: String,
    is_touched: bool,
    must_stay: bool,
}

struct Play {
    scene: Scene,
    rng: StdRng,
    administrator: usize,
    /// Each is `/d0/<its place>`.
    dirs: Vec<Handle>,
    targets: Vec<Target>,
    /// Calls that are under way, each with the targets that it touches.
    touches: Vec<(CallId, Vec<usize>)>,
    /// The look-ups that follow those.
    looks: Vec<(CallId, usize)>,
    /// How many touches and faults are still to come.
    deeds_left: usize,
    has_faults: bool,
    /// When the command is interrupted.
    stops_at: Option<Instant>,
}

impl Ranks for Play {
    fn ask(&mut self, rank: RankId, query: Query) -> rankfs_client::Result<Answer> {
        let call = self.scene.begin_read(self.administrator, Read::Raw { rank, query });
        let deadline = self.scene.now() + seconds(60);
        while !self.scene.is_answered(call) && self.scene.now() < deadline {
            self.live(millis(1));
        }
        let Value::Raw(answer) = self.scene.answer(call)? else { unreachable!() };
        Ok(answer)
    }

    fn pause(&mut self, length: Duration, _: Option<String>) {
        (0..length.as_millis()).for_each(|_| self.live(millis(1)));
    }

    fn epoch_of(&mut self, rank: RankId) -> Epoch {
        let node = self.scene.clients[self.administrator];
        self.scene
            .world
            .with(node, |machine: &mut ClientMachine, _, _| machine.map().ranks[usize::from(rank)].epoch)
    }

    fn is_stopped(&self) -> bool {
        self.stops_at.is_some_and(|at| at <= self.scene.now())
    }
}

impl Play {
    fn new(seed: u64) -> Play {
        Play::on(Shape { witnesses: seed as usize / 2 % 2, ..Shape::new(3, 2) }, seed)
    }

    fn on(shape: Shape, seed: u64) -> Play {
        let mut scene = Scene::with(shape, seed);
        let (top, administrator) = (scene.dirs[0], scene.add_client(0));
        let mkdir = |n: usize| scene.by(B).mkdir_on(top, &n.to_string(), n as RankId % 3);
        let (dirs, mut targets): (Vec<_>, _) = ((0..DIRECTORIES).map(mkdir).collect(), Vec::new());
        for n in 0..DIRECTORIES * FILES_IN_EACH {
            let (dir, name) = (n / FILES_IN_EACH, format!("f{n}"));
            let file = scene.by(B).make(dirs[dir], &name, Kind::File);
            let second = (n % 4 == 0).then_some((dir + 1) % DIRECTORIES);
            second.inspect(|&other| _ = scene.by(B).change(link(file, dirs[other], &name)));
            let target = |dir| Target { file, dir, name: name.clone(), is_touched: false, must_stay: false };
            targets.extend([dir].into_iter().chain(second).map(target));
        }
        // `A` gets the directories whole. `B` has the files that it has made.
        for _ in 0..3 {
            scene.run_for(seconds(2));
            for &dir in &dirs {
                scene
                    .by(A)
                    .read(Read::List { dir, after: Name::default(), limit: 100, attrs: true })
                    .unwrap();
                scene.exists(C, dir, "opens a session");
            }
        }
        let (rng, touches, looks) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
        Play {
            scene,
            rng,
            administrator,
            dirs,
            targets,
            touches,
            looks,
            deeds_left: 0,
            has_faults: false,
            stops_at: None,
        }
    }

    fn wall(&self) -> Timestamp {
        self.scene.world.clock(self.scene.clients[self.administrator]).wall
    }

    /// For each target: its file's rank, that file's former ranks, and what to send.
    fn scan(&mut self) -> Vec<(RankId, Vec<RankId>, Doomed)> {
        let mut found = Vec::new();
        for names in self.targets.chunk_by(|one, next| one.file == next.file) {
            let Ok(Value::Attr(attr)) = self.scene.by(C).read(Read::GetAttr { node: names[0].file }) else {
                panic!()
            };
            let Handle { ino, rank } = attr.handle;
            let query = Query::Rows { from: Bytes::copy_from_slice(&Key::Inode(ino).encode()) };
            let Ok(Value::Raw(Answer::Rows { rows, .. })) = self.scene.by(C).read(Read::Raw { rank, query })
            else {
                panic!()
            };
            let Some(Place::Here(inode)) = decode(&rows[0].1) else { panic!() };
            let sighting = |it: &Target| Sighting {
                dir: self.dirs[it.dir],
                path: format!("/d0/{}", it.dir).into(),
                name: Name::new(&it.name),
            };
            let places: Vec<_> = names.iter().map(sighting).collect();
            found.extend(
                doom(ino, &inode, attr.counts, &places).map(|it| (rank, inode.came_from.to_vec(), it)),
            );
        }
        found
    }

    /// Returns each target's fate.
    fn remove(&mut self, scanned_at: Timestamp, found: &[(RankId, Vec<RankId>, Doomed)]) -> Vec<Fate> {
        let mut fates = vec![Fate::Idle; found.len()];
        for rank in 0..3 {
            let here = || found.iter().enumerate().filter(move |(_, it)| it.0 == rank);
            let former: BTreeSet<_> = here().flat_map(|(_, it)| it.1.clone()).collect();
            let names = here().map(|(_, it)| it.2.clone()).collect();
            let batch = Batch {
                id: self.rng.random(),
                names,
                scanned_at,
                sent_at: self.wall(),
                unused_since: None,
                per_second: 200,
            };
            let new = expire(self, rank, &former, batch).unwrap();
            here().zip(new).for_each(|((place, _), fate)| fates[place] = fate);
        }
        fates
    }

    fn live(&mut self, length: Duration) {
        if self.deeds_left > 0 && self.rng.random_ratio(1, 12) {
            self.deeds_left -= 1;
            if self.rng.random_ratio(1, 4) { self.disturb() } else { self.touch() }
        }
        self.scene.run_for(length);
        let records = &self.scene.history.records;
        for (look, target) in self.looks.extract_if(.., |(look, _)| records[*look].is_finished()) {
            self.targets[target].must_stay |= matches!(records[look].result(), Some(Ok(_)));
        }
        let has_worked = |call: CallId| match records[call].result() {
            Some(Ok(Value::Changed { outcome, .. })) => !matches!(outcome, Outcome::Error(_)),
            Some(Ok(Value::Raw(answer))) => *answer == Answer::NotNoted(Vec::new()),
            result => matches!(result, Some(Ok(_))),
        };
        let ended = self.touches.extract_if(.., |(call, _)| records[*call].is_finished());
        let touched: Vec<_> =
            ended.filter(|(call, _)| has_worked(*call)).flat_map(|(_, targets)| targets).collect();
        for target in touched {
            let Target { dir, ref name, .. } = self.targets[target];
            self.looks.push((self.scene.begin_lookup(C, self.dirs[dir], name), target));
        }
    }

    fn touch(&mut self) {
        let (job, chosen) = (self.rng.random_range(A..=B), self.rng.random_range(0..self.targets.len()));
        let Target { file, dir, .. } = self.targets[chosen];
        let all = |has: &dyn Fn(&Target) -> bool| {
            (0..self.targets.len()).filter(|&it| has(&self.targets[it])).collect()
        };
        let (mut touched, in_directory): (Vec<_>, Vec<_>) =
            (all(&|it| it.file == file), all(&|it| it.dir == dir));
        let (top, at, scene) = (self.scene.dirs[0], self.wall(), &mut self.scene);
        let call = match self.rng.random_range(0..12) {
            0 => {
                touched = in_directory;
                scene.begin(job, rename((top, &dir.to_string()), (Handle::ROOT, &format!("kept{dir}"))))
            }
            1 | 2 => scene.begin(job, chmod(file, 0o600)),
            3 => scene.begin(job, link(file, top, &format!("link{chosen}"))),
            4 | 5 => {
                let query = Query::NoteReads(vec![ReadNote::new(file.ino, at, None)]);
                scene.begin_read(job, Read::Raw { rank: file.rank, query })
            }
            _ => scene.begin_open_by_core(job, Caller::root(), file),
        };
        touched.iter().for_each(|&it| self.targets[it].is_touched = true);
        self.touches.push((call, touched));
    }

    fn disturb(&mut self) {
        let (rank, dir) = (self.rng.random_range(0..3), self.dirs[self.rng.random_range(0..DIRECTORIES)]);
        if self.has_faults && self.rng.random_ratio(1, 3) && self.scene.is_active() {
            let death = self.scene.kill(rank);
            self.scene.lift(death);
        } else if self.has_faults {
            self.scene.begin(C, Change::Move { dir, to: rank, pinned: true });
        }
    }

    fn exists(&mut self, target: usize) -> bool {
        let Target { dir, ref name, .. } = self.targets[target];
        self.scene.exists(C, self.dirs[dir], name)
    }

    /// The removals are not in the history, so only the rows can be audited.
    fn end(mut self) {
        audit::come_to_rest(&mut self.scene, true);
        let auditor = self.scene.add_client(0);
        audit::await_sound_rows(&mut self.scene, auditor);
    }
}

fn play_out(seed: u64) {
    let mut play = Play::new(seed);
    let (scanned_at, found) = (play.wall(), play.scan());
    for (job, dir) in play.dirs.clone().into_iter().flat_map(|dir| [(A, dir), (B, dir)]) {
        play.scene.begin_lookup(job, dir, "renews the lease");
    }
    (play.deeds_left, play.has_faults) = (30, seed % 2 == 1);
    let fates = play.remove(scanned_at, &found);
    play.deeds_left = 0;
    while !play.touches.is_empty() || !play.looks.is_empty() {
        play.live(millis(10));
    }
    // What has been reported as removed must be durable.
    play.scene.expect("every rank is active", seconds(30), |cluster| cluster.is_active());
    play.scene.fail_over(seed as RankId % 3);
    for (place, fate) in fates.into_iter().enumerate() {
        let (exists, Target { file, name, must_stay, .. }) = (play.exists(place), &play.targets[place]);
        // Once one of its names is spared, a file keeps the later ones too.
        let is_touched = play.targets.iter().any(|other| other.file == *file && other.is_touched);
        promise!(exists || !must_stay, "seed {seed}: {name} was removed although a job had touched it");
        let is_reported = matches!(fate, Fate::Removed | Fate::Gone);
        // A successor cannot tell a predecessor's removal, and then a job's new link, from a rename.
        let looks_renamed = play.has_faults && is_touched && fate == Fate::Moved && found[place].2.links > 1;
        promise!(exists != is_reported || looks_renamed, "seed {seed}: {name} was said to be {fate:?}");
        promise!(is_reported || is_touched || play.has_faults, "seed {seed}: {name} was spared as {fate:?}");
    }
    play.end();
}

#[test]
pub fn nothing_goes_that_a_job_has_touched_since_the_scan() {
    (0..40).for_each(play_out);
}

#[test]
#[ignore = "takes minutes"]
fn the_same_for_many_more_seeds() {
    (40..4000).for_each(play_out);
}

#[test]
fn a_batch_is_finished_through_a_takeover_at_any_moment() {
    for moment in 0..30 {
        let mut play = Play::new(moment);
        let (scanned_at, found) = (play.wall(), play.scan());
        let names = found.iter().filter(|it| it.0 == 0).map(|it| it.2.clone()).collect();
        play.ask(
            0,
            Query::Expire(Expire::Begin(Box::new(Batch {
                id: 1,
                names,
                scanned_at,
                sent_at: scanned_at,
                unused_since: None,
                per_second: 1000,
            }))),
        )
        .unwrap();
        play.scene.run_for(millis(moment));
        play.scene.kill(0);
        let fates = play.remove(scanned_at, &found);
        assert!(fates.iter().all(|fate| matches!(fate, Fate::Removed | Fate::Gone)), "{fates:?}");
        assert!(!(0..fates.len()).any(|target| play.exists(target)));
        play.end();
    }
}

#[test]
fn a_file_stays_that_is_open_at_its_former_rank_or_has_been_closed_since_the_scan() {
    let mut play = Play::new(0);
    let (job, [open, closed]) = (play.scene.add_client(0), [2, 3].map(|it| play.targets[it].file));
    play.scene.by(job).open(open);
    play.scene.by(C).change(Change::Move { dir: play.dirs[0], to: 2, pinned: true });
    play.scene.by(C).await_move(play.dirs[0], 2);
    let (scanned_at, found) = (play.wall(), play.scan());
    assert_eq!((found[2].0, &found[2].1[..]), (2, &[0][..]));
    let (node, now) = (play.scene.clients[A], play.wall());
    play.scene.world.with(node, |machine: &mut ClientMachine, _, _| machine.note_use(now, closed.ino));
    let spared =
        play.remove(scanned_at, &found).into_iter().enumerate().filter(|(_, fate)| *fate != Fate::Removed);
    assert_eq!(Vec::from_iter(spared), [(2, Fate::InUse), (3, Fate::InUse)]);
    play.end();
}

#[test]
fn nothing_goes_while_a_client_is_silent_nor_after_the_command_has_gone() {
    let mut play = Play::new(0);
    let (scanned_at, found) = (play.wall(), play.scan());
    let batch = Batch {
        id: 1,
        names: vec![found[2].2.clone()],
        scanned_at,
        sent_at: scanned_at,
        unused_since: None,
        per_second: 1000,
    };
    let (away, query) = (play.scene.cut_off(A), Query::Expire(Expire::Begin(Box::new(batch))));
    play.ask(0, query.clone()).unwrap();
    play.scene.run_for(seconds(20));
    play.scene.lift(away);
    play.administrator = play.scene.add_client_as(Identity::unrestricted(Role::Client, "node"), 0);
    assert_eq!(play.ask(0, query), Ok(Answer::Error(Errno::NotPermitted)));
    play.scene.run_for(seconds(20));
    assert!(play.exists(2) && !play.scene.history.was_ever_evicted(A));
    play.end();
}

#[test]
fn a_purge_waits_for_a_dead_client_only_until_it_may_be_evicted() {
    // The usual shape evicts after 45 s whether or not anybody waits.
    let mut play = Play::on(Shape { limits: <_>::default(), ..Shape::new(3, 2) }, 0);
    let (scanned_at, found) = (play.wall(), play.scan());
    let (_dead, began) = (play.scene.cut_off(A), play.scene.now());
    play.remove(scanned_at, &found[2..3]);
    let waited = play.scene.now() - began;
    assert!((seconds(40)..seconds(60)).contains(&waited), "it waited {waited:?}");
}

#[test]
pub fn a_file_stays_whose_user_can_no_longer_say_so() {
    for way in ["leaves", "is evicted", "forgets"] {
        let mut play = Play::new(0);
        play.scene.run_for(seconds(1));
        let (scanned_at, found) = (play.wall(), play.scan());
        let (node, now, used) = (play.scene.clients[A], play.wall(), play.targets[2].file.ino);
        let others = (1..if way == "forgets" { 40_000 } else { 0 }).map(|n| rankfs_proto::Ino(u64::MAX - n));
        play.scene.world.with(node, |machine: &mut ClientMachine, _, _| {
            [used].into_iter().chain(others).for_each(|file| machine.note_use(now, file))
        });
        let mut cut = None;
        if way == "leaves" {
            play.scene.submit(A, Call::Close { patience: seconds(10) });
        } else if way == "is evicted" {
            cut = Some(play.scene.cut_off(A));
        }
        play.scene.run_for(seconds(if cut.is_some() { 700 } else { 1 }));
        play.scene.fail_over(0);
        play.remove(scanned_at, &found);
        promise!(
            play.exists(2),
            "a file was removed that a client had used since the scan, which then {way}"
        );
        cut.into_iter().for_each(|cut| play.scene.lift(cut));
        play.scene.run_for(seconds(30));
        let scanned_at = play.wall();
        assert_eq!(play.remove(scanned_at, &found[2..3]), [Fate::Removed], "by a later scan, after it {way}");
    }
}

#[test]
pub fn a_read_whose_note_was_answered_outlives_the_holder_and_the_reader() {
    let mut play = Play::new(0);
    let (file, found) = (play.targets[2].file, play.scan());
    let query = Query::NoteReads(vec![ReadNote::new(file.ino, play.wall(), None)]);
    let note = play.scene.begin_read(A, Read::Raw { rank: 0, query });
    play.scene.answer(note).unwrap();
    play.scene.fail_over(0);
    play.scene.run_for(seconds(5));
    let scanned_at = play.wall();
    play.remove(scanned_at, &found);
    promise!(play.exists(2), "a file was removed although its read had been noted");
}

#[test]
pub fn an_interrupted_batch_has_removed_just_what_it_reports() {
    for moment in 0..20 {
        let mut play = Play::new(moment);
        let (scanned_at, found) = (play.wall(), play.scan());
        let away = (moment % 2 == 0).then(|| play.scene.cut_off(A));
        let stop = play.scene.now() + millis(1 + 5 * moment);
        play.stops_at = Some(stop);
        let fates = play.remove(scanned_at, &found);
        promise!(play.scene.now() < stop + seconds(1), "an interrupted command has gone on waiting");
        away.into_iter().for_each(|away| play.scene.lift(away));
        play.scene.run_for(seconds(20));
        for (place, fate) in fates.into_iter().enumerate() {
            promise!(
                play.exists(place) != (fate == Fate::Removed),
                "at {moment}, name {place} was said to be {fate:?}"
            );
        }
        play.end();
    }
}
