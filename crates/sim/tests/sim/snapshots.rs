//! Snapshots through crashes, the blocks that they keep, and who may read what in them. `conclude` reads each one and
//! holds it to the history, and `end` then finds whatever its removal has left behind.

use rankfs_client::machine::{Read, Value};
use rankfs_namespace::rows::Key;
use rankfs_proto::{
    Errno, Handle, Identity, Kind, Name, Role,
    control::{Action, Phase},
    ops::{Answer, Change, Outcome, Query},
    snapshot::{Schedule, SnapshotRequest},
};
use rankfs_sim::{
    check::wire::{Cue, CueKind},
    cluster::{Cluster, Fault, Shape, Ways},
    dice::{Dice, millis, seconds},
    promise,
    random::{Importer, Snapshotter},
    world::Verb,
};

use crate::{
    bounds::has_retired,
    garbage::{fill, make_file, reserve, stored},
    scene::*,
};

fn with_snapshotter(ranks: u16, standbys: usize) -> (Scene, Snapshotter) {
    let mut scene = Scene::new(ranks, standbys);
    let snapshotter = Snapshotter::set_up(&mut scene, Dice::new(0));
    (scene, snapshotter)
}

fn end(mut scene: Scene, snapshotter: Snapshotter) {
    snapshotter.conclude(&mut scene);
    scene.end();
}

/// While files are renamed between all the ranks, `strike` comes at each step of a snapshot in turn.
fn interrupt_a_snapshot(mut strike: impl FnMut(&mut Scene, usize)) {
    at_every_step(30, |step| {
        let (mut scene, mut snapshotter) = with_snapshotter(3, 1);
        let dirs = scene.dirs.clone();
        (0..3).for_each(|at| _ = scene.by(A).make(dirs[at], &format!("f{at}"), Kind::File));
        let (mut renames, mut seen) = ([(0, None), (1, None), (2, None)], 0);
        let is_step = |cue: &Cue| matches!(cue.kind, CueKind::PeerReceives | CueKind::Stored(Verb::Swap));
        snapshotter.burst(scene.now());
        // Renames make many steps of their own, so it takes every second.
        while seen <= step * 2 && snapshotter.taken.is_empty() {
            for (file, (place, call)) in renames.iter_mut().enumerate() {
                if call.is_none_or(|call| scene.is_answered(call)) {
                    let (name, from) = (format!("f{file}"), std::mem::replace(place, (*place + 1) % 3));
                    *call = Some(scene.begin(A, rename((dirs[from], &name), (dirs[*place], &name))));
                }
            }
            let limit = snapshotter.next_time.min(scene.now() + seconds(1));
            scene.step(limit);
            snapshotter.poll(&mut scene);
            seen += usize::from(scene.cues().iter().any(is_step));
        }
        let was_reached = snapshotter.taken.is_empty();
        strike(&mut scene, step);
        snapshotter.take_one(&mut scene);
        end(scene, snapshotter);
        was_reached
    });
}

#[test]
pub fn a_holder_that_dies_or_pauses_at_any_step_leaves_no_half_of_a_rename() {
    interrupt_a_snapshot(|scene, step| {
        let holder = scene.server(step as u16 % 3);
        scene.inflict(if step % 2 == 0 { Fault::Kill(holder) } else { Fault::Pause(holder) });
    });
}

#[test]
fn no_change_waits_250_ms_though_rank_0_stops_at_any_step() {
    interrupt_a_snapshot(|scene, _| {
        let (leader, dir) = (scene.server(0), scene.dirs[1]);
        let stopped = scene.inflict(Fault::Pause(leader));
        scene.run_for(millis(5));
        scene.promptly(B, create(dir, "meanwhile"), millis(250));
        scene.lift(stopped);
    });
}

#[test]
pub fn it_waits_for_an_early_reply_that_only_an_absent_client_knows_of() {
    let (mut scene, mut snapshotter) = with_snapshotter(2, 1);
    let own = scene.own_dir(A, 1);
    scene.stall_journal(1);
    scene.early(A, create(own, "f"));
    let away = scene.cut_off(A);
    scene.fail_over(1);
    let back_at = scene.now() + seconds(5);
    snapshotter.burst(scene.now());
    while scene.now() < back_at {
        scene.step(snapshotter.next_time.min(back_at));
        snapshotter.poll(&mut scene);
    }
    scene.lift(away);
    snapshotter.take_one(&mut scene);
    end(scene, snapshotter);
}

/// A restored rank would give such a tree its name, though the snapshot showed none.
#[test]
fn none_has_an_imported_tree_that_has_no_name() {
    let mut outcomes = std::collections::BTreeSet::new();
    for offset in 0..60 {
        let (mut scene, mut snapshotter) = with_snapshotter(2, 0);
        scene.inflict(Fault::StoreSlow(millis(5)));
        let mut importer = Importer::set_up(&mut scene, 1);
        let start = scene.now();
        (importer.next_time, snapshotter.next_time) = (start + millis(offset * 5), start + millis(150));
        while snapshotter.taken.is_empty() || !importer.is_done() {
            assert!(scene.now() < start + seconds(5), "they wait for each other at {offset}");
            let limit = importer.next_time.min(snapshotter.next_time).min(scene.now() + seconds(1));
            scene.step(limit);
            importer.poll(&mut scene);
            snapshotter.poll(&mut scene);
            if !snapshotter.taken.is_empty() {
                snapshotter.next_time = rankfs_proto::Instant::NEVER;
            }
        }
        let (snapshot, span) = snapshotter.taken[0];
        let reader = scene.add_snapshot_reader(snapshot, 0);
        scene.history.snapshot_readers.insert(reader, span);
        let mut from = Some(Default::default());
        while let Some(key) = from {
            let read = scene.by(reader).read(Read::Raw { rank: 1, query: Query::Rows { from: key } });
            let Ok(Value::Raw(Answer::Rows { rows, next })) = read else { panic!("rank 1 gave {read:?}") };
            let is_nameless = rows.iter().any(|(key, _)| matches!(Key::decode(key), Some(Key::Arrival(_))));
            assert!(!is_nameless, "the snapshot has a tree with no name at {offset}");
            from = next;
        }
        outcomes.insert(scene.exists(reader, Handle::ROOT, "imported"));
        assert!(scene.exists(A, Handle::ROOT, "imported"));
        end(scene, snapshotter);
    }
    assert_eq!(outcomes.len(), 2, "the import came always before the cut, or always after it");
}

#[test]
fn a_migration_waits_while_a_snapshot_would_have_it_fill_the_store() {
    let mut scene = Scene::with(Shape { tuning: rankfs_database::Tuning::default(), ..Shape::new(2, 0) }, 0);
    let mut snapshotter = Snapshotter::set_up(&mut scene, Dice::new(0));
    let dir = scene.own_dir(A, 0);
    let snapshot = snapshotter.take_one(&mut scene);
    scene.metadata.set_reserve((1 << 40) - (100 << 20));
    scene.run_for(seconds(5));
    scene.by(A).change(Change::Move { dir, to: 1, pinned: true });
    scene.run_for(seconds(10));
    assert_eq!(scene.by(B).make(dir, "meanwhile", Kind::File).rank, 0);
    assert!(format!("{:?}", scene.status()).contains("before a migration or a quota's count can go on"));
    snapshotter.ask(&mut scene, SnapshotRequest::Remove(snapshot));
    scene.by(A).await_move(dir, 1);
}

#[test]
fn a_full_store_moves_no_file_to_another_rank_while_a_snapshot_would_keep_its_old_rows() {
    let mut scene = Scene::with(Shape { tuning: rankfs_database::Tuning::default(), ..Shape::new(2, 0) }, 0);
    let mut snapshotter = Snapshotter::set_up(&mut scene, Dice::new(0));
    let (here, there) = (scene.dirs[0], scene.dirs[1]);
    scene.by(A).make(here, "f", Kind::File);
    let snapshot = snapshotter.take_one(&mut scene);
    scene.metadata.set_reserve(1 << 40);
    scene.run_for(seconds(5));
    assert_eq!(scene.by(A).change(rename((here, "f"), (there, "f"))), Outcome::Error(Errno::NoSpace));
    scene.promptly(A, rename((here, "f"), (here, "g")), seconds(1));
    snapshotter.ask(&mut scene, SnapshotRequest::Remove(snapshot));
    scene.run_for(seconds(1));
    scene.promptly(A, rename((here, "g"), (there, "g")), seconds(1));
}

#[test]
fn a_full_store_judges_a_rename_by_what_it_moves_and_not_by_its_handles() {
    let mut scene = Scene::with(Shape { tuning: rankfs_database::Tuning::default(), ..Shape::new(2, 0) }, 0);
    let mut snapshotter = Snapshotter::set_up(&mut scene, Dice::new(0));
    let (here, there, moved) = (scene.dirs[0], scene.dirs[1], scene.own_dir(A, 0));
    scene.by(A).change(Change::Move { dir: moved, to: 1, pinned: true });
    scene.by(A).await_move(moved, 1);
    scene.by(A).make(here, "f", Kind::File);
    scene.by(A).make(there, "g", Kind::File);
    snapshotter.take_one(&mut scene);
    scene.metadata.set_reserve(1 << 40);
    scene.run_for(seconds(5));
    let outcomes = [(here, "f"), (there, "g")].map(|from| scene.by(B).change(rename(from, (moved, from.1))));
    assert!(
        outcomes[0] == Outcome::Error(Errno::NoSpace) && !matches!(outcomes[1], Outcome::Error(_)),
        "{outcomes:?}"
    );
}

#[test]
fn an_early_reply_that_only_a_witness_has_is_in_it() {
    Scene::give_each_a_witness();
    let (mut scene, mut snapshotter) = with_snapshotter(2, 1);
    let own = scene.own_dir(A, 1);
    scene.run_for(seconds(2));
    scene.by(A).change(create(own, "first"));
    scene.by(A).change(create(own, "second"));
    scene.stall_journal(1);
    scene.early(A, create(own, "f"));
    scene.cut_off(A);
    scene.fail_over(1);
    let asked = scene.now();
    snapshotter.take_one(&mut scene);
    assert!(scene.now() - asked < seconds(2));
    end(scene, snapshotter);
}

#[test]
fn each_keeps_only_the_blocks_that_it_has_and_frees_them_when_it_is_removed() {
    let (mut scene, mut snapshotter) = with_snapshotter(2, 1);
    let (dir, other) = (scene.dirs[1], scene.dirs[0]);
    let (tables_before, settle) = (scene.objects("rank.1.table.").len(), |scene: &mut Scene| {
        scene.run_for(seconds(40));
        stored(scene)
    });
    make_file(&mut scene, dir, "in both", 1);
    make_file(&mut scene, dir, "in the first", 2);
    make_file(&mut scene, dir, "before", 4);
    scene.by(A).change(unlink(dir, "before"));
    assert_eq!(settle(&mut scene), 3);
    snapshotter.take_one(&mut scene);
    scene.by(A).change(unlink(dir, "in the first"));
    make_file(&mut scene, dir, "between", 8);
    scene.by(A).change(unlink(dir, "between"));
    make_file(&mut scene, dir, "in the second", 16);
    assert_eq!(settle(&mut scene), 1 + 2 + 16);
    let second = snapshotter.take_one(&mut scene);
    scene.by(A).change(rename((dir, "in both"), (other, "moved")));
    scene.by(A).change(unlink(other, "moved"));
    scene.by(A).change(unlink(dir, "in the second"));
    scene.churn(A, dir);
    scene.fail_over(1);
    assert_eq!(settle(&mut scene), 1 + 2 + 16);

    snapshotter.taken.pop();
    snapshotter.ask(&mut scene, SnapshotRequest::Remove(second));
    assert_eq!(settle(&mut scene), 1 + 2);
    let tables_kept = scene.objects("rank.1.table.");
    snapshotter.conclude(&mut scene);
    assert_eq!(settle(&mut scene), 0);
    let gone = tables_kept.iter().filter(|table| scene.copy_of(table).is_none()).count();
    assert!(gone > 0, "of {tables_kept:?}, after {tables_before} at first");
    scene.end();
}

#[test]
fn none_keeps_a_later_block_whose_id_another_rank_had_reserved_before_it() {
    let (mut scene, mut snapshotter) = with_snapshotter(3, 0);
    let (dir, other) = (scene.dirs[1], scene.dirs[2]);
    let (names, session) = reserve(&mut scene, A, 1, 1 + 2 + 4);
    let mut ids = [&names[..1], &names[1..3], &names[3..]].into_iter();
    let mut snapshots = Vec::new();
    for name in ["in both", "in the second", "in neither"] {
        let file = scene.by(A).make(dir, name, Kind::File);
        fill(&mut scene, file, ids.next().unwrap(), session);
        scene.by(A).change(rename((dir, name), (other, name)));
        snapshots.extend((snapshots.len() < 2).then(|| snapshotter.take_one(&mut scene)));
    }
    for name in ["in both", "in the second", "in neither"] {
        scene.by(A).change(unlink(other, name));
    }
    // Only the issuer can tell them apart, and the first questions to it are lost.
    let killed = scene.kill(1);
    scene.run_for(seconds(40));
    assert_eq!(stored(&scene), 1 + 2 + 4);
    scene.lift(killed);
    scene.run_for(seconds(40));
    assert_eq!(stored(&scene), 1 + 2);
    snapshotter.taken.pop();
    snapshotter.ask(&mut scene, SnapshotRequest::Remove(snapshots[1]));
    scene.run_for(seconds(40));
    assert_eq!(stored(&scene), 1);
    end(scene, snapshotter);
}

#[test]
pub fn a_new_rank_that_cannot_hear_rank_0_deletes_no_block_of_it() {
    let (mut scene, mut snapshotter) = with_snapshotter(2, 1);
    let dir = scene.own_dir(A, 1);
    make_file(&mut scene, dir, "f", 1);
    snapshotter.take_one(&mut scene);
    let holders = [scene.server(0), scene.server(1)];
    let standby = scene.servers.iter().copied().find(|server| !holders.contains(server)).unwrap();
    scene.inflict(Fault::Isolate { node: holders[0], from: vec![standby], ways: Ways::Both });
    scene.order(Action::Grow { serving: 3 });
    scene.expect("the rank is active", seconds(20), |cluster| cluster.phase(2) == Some(Phase::Active));
    scene.by(C).change(Change::Move { dir, to: 2, pinned: true });
    let dir = scene.by(C).await_move(dir, 2);
    scene.by(A).change(unlink(dir, "f"));
    scene.run_for(seconds(40));
    promise!(stored(&scene) == 1, "the block was deleted");
    end(scene, snapshotter);
}

#[test]
fn a_rank_goes_on_freeing_blocks_though_rank_0_loses_a_change_of_the_catalog() {
    let mut scene = Scene::new(2, 1);
    let (here, there) = (scene.dirs[0], scene.dirs[1]);
    make_file(&mut scene, there, "doomed", 1);
    scene.by(A).make(here, "going", Kind::File);
    scene.by(B).make(there, "coming", Kind::File);
    scene.by(B).make(here, "first", Kind::File);
    scene.by(C).make(here, "second", Kind::File);
    scene.run_for(seconds(1));
    scene.stall_journal(0);
    let schedule = SnapshotRequest::Schedule(Schedule { every_seconds: 1 << 30, keep: 1 });
    scene.begin_read(C, Read::Raw { rank: 0, query: Query::Snapshots(schedule) });
    scene.run_for(millis(20));
    // If it could ask again, the catalog would come to that version after all.
    let administrator = scene.cut_off(C);
    scene.begin(A, rename((here, "going"), (there, "gone")));
    scene.begin(B, rename((there, "coming"), (here, "come")));
    scene.run_for(millis(100));
    scene.fail_over(0);
    scene.by(A).change(unlink(there, "doomed"));
    scene.run_for(seconds(100));
    promise!(stored(&scene) == 0, "the block is still there");
    scene.lift(administrator);
}

#[test]
fn it_outlasts_the_drain_of_a_rank_and_of_that_ones_heir() {
    let (mut scene, mut snapshotter) = with_snapshotter(3, 1);
    let dirs = scene.dirs.clone();
    for (rank, heir) in [(2, 1), (1, 0)] {
        make_file(&mut scene, dirs[usize::from(rank)], "kept", 2);
        snapshotter.take_one(&mut scene);
        scene.promptly(A, unlink(dirs[usize::from(rank)], "kept"), seconds(5));
        scene.run_for(seconds(20));
        scene.order(Action::Drain { rank, heir });
        scene.expect("the rank retires", seconds(60), |cluster| has_retired(cluster, rank));
    }
    scene.fail_over(0);
    end(scene, snapshotter);
}

#[test]
fn the_schedule_outlasts_a_takeover_and_keeps_the_newest_and_those_taken_by_hand() {
    let (mut scene, mut snapshotter) = with_snapshotter(2, 1);
    let by_hand = snapshotter.take_one(&mut scene);
    let schedule = Schedule { every_seconds: 10, keep: 2 };
    snapshotter.ask(&mut scene, SnapshotRequest::Schedule(schedule));
    scene.run_for(seconds(15));
    let earlier = snapshotter.ask(&mut scene, SnapshotRequest::List).snapshots;
    scene.fail_over(0);
    scene.run_for(seconds(30));
    let later = snapshotter.ask(&mut scene, SnapshotRequest::Unschedule(None)).snapshots;
    assert_eq!((earlier.len(), later.len(), later[0].id), (3, 3, by_hand));
    assert!(
        later[1].id > earlier[2].id && (10..=11).contains(&(later[2].time.seconds - later[1].time.seconds))
    );
    end(scene, snapshotter);
}

#[test]
fn each_schedule_keeps_its_own_and_ends_by_itself() {
    let (mut scene, snapshotter) = with_snapshotter(2, 1);
    let [often, seldom] = [(4, 3), (25, 2)].map(|(every_seconds, keep)| Schedule { every_seconds, keep });
    for schedule in [Schedule { keep: 1, ..often }, seldom, often] {
        snapshotter.ask(&mut scene, SnapshotRequest::Schedule(schedule));
    }
    scene.fail_over(0);
    scene.run_for(seconds(60));
    let earlier = snapshotter.ask(&mut scene, SnapshotRequest::Unschedule(Some(25)));
    scene.run_for(seconds(30));
    let later = snapshotter.ask(&mut scene, SnapshotRequest::Unschedule(None));
    let [[often_before, seldom_before], [often_after, seldom_after]] = [&earlier, &later].map(|list| {
        [4, 25].map(|every| Vec::from_iter(list.snapshots.iter().filter(|it| it.nonce == every)))
    });
    assert_eq!((&earlier.schedules[..], often_before.len(), seldom_before.len()), (&[often][..], 3, 2));
    assert!(
        seldom_after == seldom_before && often_after.len() == 3 && often_after[0].id > often_before[2].id
    );
    end(scene, snapshotter);
}

#[test]
fn a_schedule_that_is_turned_off_while_it_takes_a_snapshot_leaves_the_list_as_it_was() {
    at_every_step(4, |step| {
        let (mut scene, snapshotter) = with_snapshotter(2, 0);
        let schedule = Schedule { every_seconds: 10, keep: 1 };
        snapshotter.ask(&mut scene, SnapshotRequest::Schedule(schedule));
        let is_step = |cue: &Cue| matches!(cue.kind, CueKind::PeerReceives | CueKind::Stored(Verb::Swap));
        let (mut seen, limit) = (0, scene.now() + seconds(5));
        while seen < step && scene.now() < limit {
            scene.step(limit);
            seen += usize::from(scene.cues().iter().any(is_step));
        }
        let at_the_end = snapshotter.ask(&mut scene, SnapshotRequest::Unschedule(None)).snapshots;
        scene.run_for(seconds(5));
        assert_eq!(snapshotter.ask(&mut scene, SnapshotRequest::List).snapshots, at_the_end);
        end(scene, snapshotter);
        at_the_end.is_empty()
    });
}

#[test]
fn a_confined_credential_sees_its_path_as_it_was_and_its_tokens_do_not_cross_over() {
    let (mut scene, mut snapshotter) = with_snapshotter(2, 1);
    let (inside, outside) = (scene.dirs[0], scene.dirs[1]);
    let [left, came] = [inside, outside].map(|dir| scene.by(A).make(dir, "f", Kind::File));
    let snapshot = snapshotter.take_one(&mut scene);
    scene.by(A).change(rename((inside, "f"), (outside, "left")));
    scene.by(A).change(rename((outside, "f"), (inside, "came")));

    let identity = Identity { path: Some("/d0".into()), ..Identity::unrestricted(Role::Client, "tenant") };
    let [past, present] = [Some(snapshot), None].map(|it| scene.add_client_seeing(it, identity.clone(), 0));
    assert_eq!(scene.by(past).lookup(inside, "f").map(|attr| attr.handle), Some(left));
    assert!(scene.exists(present, inside, "came"));
    let lend = |cluster: &mut Cluster, file: Handle, from: usize, to: usize| {
        let machine = |client: usize| cluster.clients[client];
        let (from, to) = (machine(from), machine(to));
        type Machine = rankfs_client::machine::ClientMachine;
        let token = cluster.world.machine::<Machine>(from).unwrap().token(file.ino).expect("it was shown");
        cluster.world.machine_mut::<Machine>(to).unwrap().learn_token(token);
    };
    lend(&mut scene, left, past, present);
    lend(&mut scene, came, present, past);
    let extents = |file| Read::Extents { file, first_chunk: 0 };
    assert!(matches!(scene.by(past).read(extents(left)), Ok(Value::Extents(_))));
    let listing = Read::List { dir: outside, after: Name::default(), limit: 10, attrs: false };
    for (client, read) in [(present, extents(left)), (past, extents(came)), (past, listing)] {
        assert_eq!(scene.by(client).read(read), Err(Errno::Denied.into()));
    }
    let write = scene.begin(past, create(inside, "new"));
    assert_eq!(scene.answer(write), Err(Errno::ReadOnly.into()));

    snapshotter.ask(&mut scene, SnapshotRequest::Remove(snapshot));
    scene.run_for(seconds(1));
    assert_eq!(scene.by(past).read(extents(left)), Err(Errno::Io.into()));
}
