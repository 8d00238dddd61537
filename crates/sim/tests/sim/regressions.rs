//! Bugs that random runs found, each cut down to a script. journal/15 tells their stories.

use rankfs_client::machine::{Call, Read, Value};
use rankfs_database::Tuning;
use rankfs_proto::{
    Caller, Handle, Kind, Name, Timestamp,
    block::{Block, BlockName},
    content::{Data, Extent},
    control::Action,
    ops::{Answer, Change, Outcome, Query, SetTime, Write},
};
use rankfs_rank::server::Server;
use rankfs_sim::{
    check::wire::CueKind,
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    random::Importer,
};

use crate::{
    absent_clients::{cache_absence, lock},
    scene::*,
};

/// Both prepare to take the last link away, and only one commits.
#[test]
fn two_changes_that_race_to_remove_one_remote_link_count_it_once() {
    at_every_step(5, |step| {
        let mut scene = Scene::new(3, 0);
        let [d0, d1, d2] = scene.dirs[..] else { unreachable!() };
        let file = scene.by(A).make(d2, "f", Kind::File);
        scene.by(A).change(link(file, d1, "f"));
        scene.by(A).change(unlink(d2, "f"));
        scene.by(B).change(create(d0, "g"));
        let first = scene.begin(B, rename((d0, "g"), (d1, "f")));
        let reached =
            scene.run_to_step(step, |_| true, |cluster| cluster.history.records[first].is_finished());
        scene.begin(A, unlink(d1, "f"));
        scene.end();
        reached
    });
}

#[test]
fn a_goodbye_that_dies_with_the_holder_is_said_again_to_its_successor() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    scene.kill(0);
    let closed = scene.submit(A, Call::Close { patience: seconds(10) });
    scene.finish(closed);
    scene.promptly(B, create(own, "f"), seconds(1));
    scene.end();
}

#[test]
fn a_client_whose_rank_retired_while_it_was_away_still_learns_what_it_lost() {
    let mut scene = Scene::new(3, 1);
    let own = scene.own_dir(A, 2);
    let kept = scene.early(A, create(own, "kept"));
    scene.cut_off(A);
    let lost = scene.begin(A, create(own, "lost"));
    for (rank, heir) in [(2, 1), (1, 0)] {
        scene.order(Action::Drain { rank, heir });
        scene.expect("the rank retires", seconds(90), |cluster| !cluster.live_ranks().contains(&rank));
    }
    scene.heal();
    scene.finish(lost);
    assert!(!scene.is_lost(kept) && scene.is_lost(lost));
    scene.end();
}

/// Rank 0 reserved the block, so it runs the write, and dies with its client once rank 1 has prepared.
#[test]
fn a_write_that_is_aborted_leaves_the_files_time_alone() {
    let mut scene = Scene::new(2, 1);
    let dir = scene.dirs[1];
    let file = scene.by(B).make(dir, "f", Kind::File);
    let reserve = scene.begin(A, Change::ReserveBlocks { rank: 0, count: 1 });
    let Ok(Value::Changed { outcome: Outcome::Blocks { first, place, .. }, session, .. }) =
        scene.answer(reserve)
    else {
        panic!()
    };
    let block = Block::unreadable(BlockName { place, id: first }, 1);
    let extents = vec![Extent { offset: 0, data: Data::Block { block, skip: 0, length: 1 } }];
    let mtime = Some(SetTime::To(Timestamp { seconds: 7, nanos: 0 }));
    let change = Change::Write { file, write: Write { extents, mtime, ..Write::default() } };
    let write = scene.submit(A, Call::Change { caller: Caller::root(), change, session: Some(session) });
    scene.expect("rank 1 prepares", seconds(1), |cluster| cluster.prepared(1) > 0);
    let client = scene.clients[A];
    scene.inflict(Fault::Death(client));
    scene.fail_over(0);
    scene.run_for(seconds(50));
    scene.heal();
    scene.finish(write);
    assert!(scene.is_lost(write));
    scene.end();
}

/// The rank where `A` and `B` last found the file has since forgotten it.
#[test]
fn a_fresh_handle_is_not_led_astray_by_an_old_forward() {
    let mut scene = Scene::new(3, 0);
    let [d0, d1, d2] = scene.dirs[..] else { unreachable!() };
    let old = scene.by(C).make(d0, "f", Kind::File);
    scene.by(C).change(rename((d0, "f"), (d1, "f")));
    [A, B].into_iter().for_each(|client| _ = scene.by(client).read(Read::GetAttr { node: old }));
    scene.by(C).change(rename((d1, "f"), (d2, "f")));
    scene.run_for(seconds(20));
    let listing = scene.by(A).read(Read::List { dir: d2, after: Name::default(), limit: 1, attrs: false });
    let Ok(Value::Page(page)) = listing else { panic!("{listing:?}") };
    let fresh = page.entries[0].entry.handle;
    assert!(scene.by(A).read(Read::GetAttr { node: fresh }).is_ok());
    scene.promptly(B, chmod(fresh, 0o600), seconds(1));
    scene.end();
}

/// The participant needs many cold blocks, and its cache might not keep them for a second attempt.
#[test]
fn a_slow_store_does_not_make_a_transaction_abort() {
    let tuning = Tuning { cache_bytes: 0, ..Tuning::tiny() };
    let mut scene = Scene::with(Shape { tuning, ..Shape::new(2, 0) }, 0);
    let (mut deep, d1) = (scene.dirs[0], scene.dirs[1]);
    for _ in 0..16 {
        (0..12).for_each(|number| _ = scene.by(A).make(deep, &format!("f{number}"), Kind::File));
        deep = scene.by(A).make(deep, "sub", Kind::Directory);
    }
    scene.by(A).make(d1, "moved", Kind::Directory);
    let busy = scene.dirs[0];
    scene.churn(A, busy);
    scene.world.weather.store = millis(100);
    let attempts = |scene: &Scene| {
        let coordinator = scene.world.machine::<Server>(scene.server(1)).and_then(Server::rank);
        coordinator.unwrap().status().counters.transactions_total
    };
    let before = attempts(&scene);
    scene.promptly(A, rename((d1, "moved"), (deep, "moved")), seconds(30));
    assert_eq!(attempts(&scene), before + 1);
    scene.world.weather.store = millis(1);
    scene.end();
}

#[test]
fn a_client_cannot_evict_itself() {
    let mut scene = Scene::new(1, 0);
    scene.own_dir(A, 0);
    let node = scene.clients[A];
    scene.expel(node, 0);
    scene.end();
}

/// The file's last name goes while a link is prepared. That link aborts, and another must not count on it.
#[test]
fn a_link_in_flight_does_not_let_another_revive_a_deleted_file() {
    let mut scene = Scene::new(2, 1);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(B).make(d0, "f", Kind::File);
    let doomed = scene.begin(A, link(file, d1, "g"));
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    let (coordinator, participant, client) = (scene.server(1), scene.server(0), scene.clients[A]);
    scene.inflict(Fault::Death(client));
    scene.block(participant, &[coordinator]);
    scene.block(coordinator, &[participant]);
    assert!(scene.run_to_step(0, |cue| cue.kind == CueKind::PeerSends, |_| false));
    scene.begin(B, unlink(d0, "f"));
    scene.run_for(millis(100));
    scene.begin(B, link(file, d0, "again"));
    scene.run_for(seconds(1));
    scene.fail_over(1);
    scene.run_for(seconds(50));
    scene.heal();
    scene.finish(doomed);
    scene.end();
}

/// Its only name is on another rank, whose unlink is prepared and then aborts. Found by `rankfs chaos`.
#[test]
fn a_file_that_keeps_its_name_is_never_shown_without_links() {
    let mut scene = Scene::new(2, 1);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(B).make(d0, "f", Kind::File);
    for change in [link(file, d1, "g"), unlink(d0, "f")] {
        scene.promptly(B, change, seconds(1));
    }
    scene.run_for(seconds(1));
    let doomed = scene.begin(A, unlink(d1, "g"));
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    let (coordinator, participant, client) = (scene.server(1), scene.server(0), scene.clients[A]);
    scene.inflict(Fault::Death(client));
    scene.block(participant, &[coordinator]);
    scene.kill(1);
    let read = scene.by(B).read(Read::GetAttr { node: file });
    assert!(matches!(&read, Ok(Value::Attr(attr)) if attr.counts.links == 1), "{read:?}");
    scene.run_for(seconds(50));
    scene.heal();
    scene.finish(doomed);
    assert!(scene.exists(B, d1, "g"));
    scene.end();
}

/// The rank asks it to leave and dies at once, and no successor comes for a while.
#[test]
fn a_client_that_leaves_a_draining_rank_says_goodbye_however_late() {
    let mut scene = Scene::new(2, 0);
    let (dir, holder, client) = (scene.dirs[1], scene.server(1), scene.clients[A]);
    scene.exists(A, dir, "opens the session");
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.by(B).await_move(dir, 0);
    // It hears the request and the death together.
    let asleep = scene.inflict(Fault::Pause(client));
    scene.run_for(seconds(3));
    let killed = scene.inflict(Fault::Kill(holder));
    scene.run_for(millis(10));
    scene.lift(asleep);
    scene.run_for(seconds(5));
    scene.lift(killed);
    scene.expect("the rank retires", seconds(20), |cluster| cluster.live_ranks() == [0]);
    scene.end();
}

/// The last step waits for `A`'s cache. Meanwhile all that was copied is deleted, and its rank retires,
/// or would but for a file lock.
#[test]
fn a_migration_survives_the_retirement_of_the_rank_that_it_was_bound_for() {
    for (heir, locked) in [(0, false), (1, false), (0, true)] {
        let mut scene = Scene::new(3, 0);
        if locked {
            let dir = scene.dirs[2];
            let file = scene.by(C).make(dir, "locked", Kind::File);
            scene.by(C).change(lock(file));
        }
        let (dir, names) = (scene.dirs[1], (0..20).map(|number| format!("f{number}")));
        names.clone().for_each(|name| _ = scene.by(B).make(dir, &name, Kind::File));
        (0..3).for_each(|_| _ = scene.exists(A, dir, "absent"));
        scene.cut_off(A);
        scene.by(B).change(Change::Move { dir, to: 2, pinned: true });
        scene.run_for(seconds(1));
        names.for_each(|name| _ = scene.by(B).change(unlink(dir, &name)));
        scene.order(Action::Drain { rank: 2, heir });
        assert_eq!(scene.run_until(seconds(8), |cluster| cluster.live_ranks().len() == 2), !locked);
        scene.promptly(B, create(dir, "a"), seconds(15));
        scene.end();
    }
}

/// All on rank 1: a directory that is half way to rank 0, another, and a file in that one.
fn local_file_and_half_moved_directory() -> (Scene, Handle, Handle, Handle) {
    let mut scene = Scene::new(2, 0);
    let (dir, elsewhere) = (scene.dirs[1], scene.by(B).mkdir_on(Handle::ROOT, "elsewhere", 1));
    let file = scene.by(B).make(elsewhere, "f", Kind::File);
    (0..20).for_each(|number| _ = scene.by(B).make(dir, &format!("f{number}"), Kind::File));
    (0..3).for_each(|_| _ = scene.exists(A, dir, "zzz"));
    // A keeps its read grant, which holds up the move's last step, and no capability, which would hold up its first.
    scene.by(B).change(chmod(dir, 0o775));
    scene.cut_off(A);
    scene.by(B).change(Change::Move { dir, to: 0, pinned: true });
    scene.run_for(seconds(1));
    (scene, dir, elsewhere, file)
}

/// The new name goes to a half-moved directory, so the link is a transaction though its file is local.
#[test]
fn a_link_that_waits_for_a_vote_does_not_revive_a_local_file() {
    let (mut scene, dir, elsewhere, file) = local_file_and_half_moved_directory();
    scene.stall_journal(0);
    scene.begin(B, link(file, dir, "a"));
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    scene.begin(C, unlink(elsewhere, "f"));
    scene.run_for(millis(100));
    scene.end();
}

/// Otherwise the link must have come before the unlink, and yet its directory does not count it.
#[test]
fn a_files_last_name_stays_until_a_link_in_flight_is_decided() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1, coordinator, participant) = (scene.dirs[0], scene.dirs[1], scene.server(1), scene.server(0));
    let file = scene.by(B).make(d0, "f", Kind::File);
    scene.begin(A, link(file, d1, "g"));
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    scene.block(participant, &[coordinator]);
    scene.begin(B, unlink(d0, "f"));
    scene.run_for(millis(100));
    scene.begin_read(C, Read::GetAttr { node: d1 });
    scene.run_for(millis(100));
    scene.end();
}

/// The link is a transaction, as its name goes to a half-moved directory. Another link comes meanwhile.
#[test]
fn a_link_that_waited_for_a_vote_reports_the_count_as_of_its_commit() {
    let (mut scene, dir, elsewhere, file) = local_file_and_half_moved_directory();
    scene.by(B).change(link(file, elsewhere, "popular"));
    let stall = scene.stall_journal(0);
    scene.begin(B, link(file, dir, "a"));
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    scene.begin(C, link(file, elsewhere, "g"));
    scene.run_for(millis(100));
    scene.lift(stall);
    scene.end();
}

/// The next block is still on its way when the next page is asked for.
#[test]
fn a_page_of_names_always_gets_further() {
    let tuning = Tuning { cache_bytes: 0, ..Tuning::tiny() };
    let mut scene = Scene::with(Shape { tuning, ..Shape::new(1, 0) }, 0);
    let (parent, dir) = (scene.dirs[0], scene.own_dir(C, 0));
    (0..60).for_each(|number| _ = scene.by(C).make(dir, &format!("f{number}"), Kind::File));
    scene.churn(C, parent);
    scene.world.weather.store = millis(100);
    let mut next = Some(Name::default());
    while let Some(after) = next {
        let query = Query::List { dir: dir.ino, after: after.clone(), limit: 100, attrs: false };
        let page = scene.by(C).read(Read::Raw { rank: 0, query });
        let Ok(Value::Raw(Answer::Page { next: resume, .. })) = page else { panic!("{page:?}") };
        assert!(resume.as_ref().is_none_or(|resume| *resume > after), "it stays at {after:?}");
        next = resume;
    }
    scene.world.weather.store = millis(1);
    scene.end();
}

/// Whether the import has ended after this long.
fn import_for(scene: &mut Scene, importer: &mut Importer, duration: std::time::Duration) -> bool {
    let end = scene.now() + duration;
    while scene.now() < end {
        scene.step(end.min(importer.next_time));
        importer.poll(scene);
    }
    importer.is_done()
}

/// The heir gets its requests, and once took in a layer that had been stored under the retired rank's name.
#[test]
fn an_import_to_a_rank_that_has_retired_leaves_its_heir_sound() {
    let mut scene = Scene::new(2, 0);
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.expect("rank 1 retires", seconds(60), |cluster| !cluster.live_ranks().contains(&1));
    let mut importer = Importer::set_up(&mut scene, 1);
    assert!(import_for(&mut scene, &mut importer, seconds(20)), "the import never ended");
    assert!(!scene.exists(A, Handle::ROOT, "imported"));
    scene.end();
}

/// The tree is in the tables and waits for rank 0 to give it a name, when its own rank is told to drain.
#[test]
fn a_drain_lets_an_imported_tree_get_its_name_first() {
    let mut scene = Scene::new(2, 0);
    scene.kill(0);
    let mut importer = Importer::set_up(&mut scene, 1);
    assert!(!import_for(&mut scene, &mut importer, seconds(1)));
    scene.order(Action::Drain { rank: 1, heir: 0 });
    assert!(!import_for(&mut scene, &mut importer, seconds(2)));
    // A successor finds all of its chores at once.
    scene.kill(1);
    scene.heal();
    assert!(import_for(&mut scene, &mut importer, seconds(20)), "the import never ended");
    assert!(scene.exists(A, Handle::ROOT, "imported"));
    scene.end();
}

/// It knew of no successor, since its monitor had died unnoticed, and so its grants were locked for 45 s.
#[test]
fn a_client_that_closes_during_a_takeover_says_goodbye_whichever_monitor_is_dead() {
    for index in 0..3 {
        let mut scene = Scene::new(1, 1);
        let (own, monitor) = (scene.own_dir(A, 0), scene.monitors[index]);
        scene.run_for(millis(100));
        scene.inflict(Fault::PowerCut(monitor));
        scene.kill(0);
        let closed = scene.submit(A, Call::Close { patience: seconds(30) });
        scene.finish(closed);
        scene.promptly(B, create(own, "f"), seconds(5));
        scene.end();
    }
}

/// It waits for a cut-off cache, and meanwhile the rank that had a shadow of its directory retires.
#[test]
fn a_change_does_not_wait_for_a_retired_rank_that_its_old_rows_name() {
    let mut scene = Scene::new(3, 0);
    let d1 = scene.dirs[1];
    let moved = scene.by(C).mkdir_on(d1, "old", 0);
    scene.by(C).mkdir_on(moved, "below", 2);
    cache_absence(&mut scene, A, d1, "new");
    // That leaves it a lease which is long enough for a whole drain.
    let slowness = scene.inflict(Fault::StoreSlow(seconds(1)));
    scene.run_for(seconds(15));
    scene.cut_off(A);
    scene.lift(slowness);
    let renamed = scene.begin(B, rename((d1, "old"), (d1, "new")));
    scene.run_for(millis(100));
    scene.order(Action::Drain { rank: 2, heir: 0 });
    scene.expect("rank 2 retires", seconds(8), |cluster| !cluster.live_ranks().contains(&2));
    assert!(!scene.is_answered(renamed));
    assert_eq!(scene.finish(renamed), Some(Outcome::Done));
    scene.end();
}

/// All the stubs once went to the heir in one transaction, which any change to any of their inodes undid.
#[test]
fn a_drain_ends_while_the_inodes_that_have_left_it_keep_changing() {
    let mut scene = Scene::with(Shape { tuning: Tuning::default(), ..Shape::new(3, 0) }, 0);
    let top = scene.own_dir(C, 1);
    let dirs: Vec<_> = (0..100).map(|n| scene.by(C).make(top, &format!("d{n}"), Kind::Directory)).collect();
    scene.by(C).change(Change::Move { dir: top, to: 2, pinned: true });
    dirs.iter().for_each(|&dir| _ = scene.by(C).await_move(dir, 2));
    scene.order(Action::Drain { rank: 1, heir: 0 });
    let (deadline, mut change) = (scene.now() + seconds(10), 0);
    while scene.live_ranks().contains(&1) {
        assert!(scene.now() < deadline, "it is still draining");
        change += 1;
        let dir = Handle { rank: 2, ..dirs[change * 37 % dirs.len()] };
        scene.begin(C, chmod(dir, 0o700 + (change / dirs.len() % 8) as u16));
        scene.run_for(millis(1));
    }
    scene.end();
}
