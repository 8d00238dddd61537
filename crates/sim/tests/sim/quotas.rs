//! Quotas refuse what they should and nothing else, through takeovers. These end with the audit of quotas.

use rankfs_proto::{
    Errno, Handle, Kind,
    ops::{Change, Outcome, SetAttr},
    quota::{Account, Owner, QuotaLimits, QuotaRequest, TreeId},
};
use rankfs_rank::Limits;
use rankfs_sim::{
    cluster::Shape,
    dice::{millis, seconds},
    promise,
    quotas::{Administrator, ask, audit},
};

use crate::scene::{A, B, C, Scene, create, link, rename, unlink};

const REFUSED: Outcome = Outcome::Error(Errno::OverQuota);

fn files(most: u64) -> QuotaLimits {
    QuotaLimits { bytes: None, files: Some(most) }
}

fn limit_files(scene: &mut Scene, top: Handle, owner: Owner, most: u64) -> TreeId {
    let tree = Administrator::new(top, owner, files(most)).set(scene, C);
    scene.run_for(seconds(1));
    tree
}

/// Makes files until one is refused, and says how many it made.
fn fill(scene: &mut Scene, dir: Handle, stem: &str) -> usize {
    (0..50).take_while(|n| scene.by(A).change(create(dir, &format!("{stem}{n}"))) != REFUSED).count()
}

#[test]
fn a_limit_binds_on_every_rank_and_their_successors_until_files_are_removed() {
    let mut scene = Scene::new(3, 3);
    let top = scene.dirs[1];
    let far = scene.by(A).mkdir_on(top, "far", 2);
    limit_files(&mut scene, top, Owner::Anyone, 10);
    assert_eq!(fill(&mut scene, top, "f"), 8);
    scene.run_for(millis(700));
    assert_eq!(fill(&mut scene, far, "f"), 0);
    for rank in [2, 0, 1] {
        scene.fail_over(rank);
        scene.run_for(millis(500));
        assert_eq!([top, far].map(|dir| fill(&mut scene, dir, "g")), [0, 0], "after rank {rank}'s takeover");
    }
    assert_eq!(scene.by(A).change(create(top, "f0")), Outcome::Error(Errno::Exists));
    assert_eq!(scene.by(A).change(rename((top, "f0"), (far, "f0"))), Outcome::Done);
    assert_eq!(scene.by(A).change(unlink(top, "f1")), Outcome::Done);
    scene.run_for(seconds(10));
    assert_eq!(fill(&mut scene, far, "h"), 1);
    audit::conclude(&mut scene, true);
}

#[test]
fn a_limit_binds_while_rank_0_is_down() {
    let mut scene = Scene::new(2, 0);
    let top = scene.dirs[1];
    limit_files(&mut scene, top, Owner::Anyone, 5);
    scene.kill(0);
    scene.run_for(seconds(10));
    assert_eq!(fill(&mut scene, top, "f"), 4);
    audit::conclude(&mut scene, true);
}

#[test]
pub fn a_limit_binds_a_successor_while_rank_0_is_down() {
    let mut scene = Scene::new(3, 1);
    let top = scene.dirs[1];
    let far = scene.by(A).mkdir_on(top, "far", 2);
    limit_files(&mut scene, top, Owner::Anyone, 10);
    (0..4).for_each(|n| _ = scene.by(A).make(far, &format!("f{n}"), Kind::File));
    scene.run_for(seconds(2));
    let (leader, servers) = (scene.server(0), scene.servers.clone());
    let others: Vec<_> = servers.into_iter().filter(|&server| server != leader).collect();
    let cut = scene.block(leader, &others);
    scene.fail_over(1);
    let made = fill(&mut scene, top, "f");
    promise!(made == 4, "a new holder has let {made} files into a tree that had room for 4");
    scene.lift(cut);
    audit::conclude(&mut scene, true);
}

#[test]
pub fn ranks_share_the_room_that_is_left_while_rank_0_is_down() {
    let mut scene = Scene::new(3, 0);
    let top = scene.dirs[1];
    let far = scene.by(A).mkdir_on(top, "far", 2);
    limit_files(&mut scene, top, Owner::Anyone, 10);
    scene.kill(0);
    assert_eq!(fill(&mut scene, top, "f"), 8);
    scene.run_for(seconds(10));
    promise!(fill(&mut scene, far, "f") == 0, "two ranks have each used the room that was left");
    audit::conclude(&mut scene, true);
}

#[test]
pub fn successors_know_what_dead_holders_added_while_rank_0_was_down() {
    let mut scene = Scene::new(3, 2);
    let top = scene.dirs[1];
    let far = scene.by(A).mkdir_on(top, "far", 2);
    limit_files(&mut scene, top, Owner::Anyone, 10);
    scene.run_for(seconds(2));
    let (leader, servers) = (scene.server(0), scene.servers.clone());
    let others: Vec<_> = servers.into_iter().filter(|&server| server != leader).collect();
    scene.block(leader, &others);
    assert_eq!(fill(&mut scene, top, "f"), 8);
    scene.run_for(seconds(2));
    scene.fail_over(1);
    scene.fail_over(2);
    scene.run_for(seconds(2));
    let made = fill(&mut scene, far, "f");
    promise!(made == 0, "{made} more files went into a full tree");
}

#[test]
fn what_a_holder_and_its_successor_both_tell_counts_once() {
    let mut scene = Scene::new(3, 2);
    let top = scene.dirs[1];
    let far = scene.by(A).mkdir_on(top, "far", 2);
    limit_files(&mut scene, top, Owner::Anyone, 10);
    scene.run_for(seconds(2));
    let (leader, servers) = (scene.server(0), scene.servers.clone());
    let others: Vec<_> = servers.into_iter().filter(|&server| server != leader).collect();
    let cut = scene.block(leader, &others);
    for name in ["first", "second"] {
        scene.by(A).make(top, name, Kind::File);
        scene.run_for(seconds(2));
        scene.fail_over(1);
    }
    scene.run_for(seconds(2));
    assert_eq!(fill(&mut scene, far, "f"), 6);
    scene.lift(cut);
    audit::conclude(&mut scene, true);
}

#[test]
fn nothing_counts_twice_as_rank_0_comes_back() {
    for delay in (0..1500).step_by(100) {
        let mut scene = Scene::new(3, 0);
        let top = scene.dirs[1];
        let far = scene.by(A).mkdir_on(top, "far", 2);
        limit_files(&mut scene, top, Owner::Anyone, 10);
        let killed = scene.kill(0);
        (0..5).for_each(|n| _ = scene.by(A).make(top, &format!("f{n}"), Kind::File));
        scene.run_for(seconds(5));
        scene.lift(killed);
        scene.expect("rank 0 is back", seconds(20), |cluster| cluster.phase(0).is_some());
        scene.run_for(millis(delay));
        assert!(fill(&mut scene, far, "f") >= 3, "after {delay} ms");
    }
}

/// E1758.
#[test]
fn a_new_leader_charges_a_dead_rank_with_nothing_that_others_have_freed() {
    let mut scene = Scene::new(3, 0);
    let top = scene.dirs[1];
    limit_files(&mut scene, top, Owner::Anyone, 5);
    assert_eq!(fill(&mut scene, top, "f"), 4);
    scene.run_for(seconds(2));
    let (silent, servers) = (scene.server(2), scene.servers.clone());
    scene.block(silent, &servers);
    let killed = scene.kill(0);
    (0..4).for_each(|n| _ = scene.by(A).change(unlink(top, &format!("f{n}"))));
    scene.run_for(seconds(15));
    scene.lift(killed);
    scene.run_for(seconds(15));
    assert_eq!(fill(&mut scene, top, "g"), 4);
}

/// E1750.
#[test]
fn a_new_leader_does_not_forget_what_a_dead_rank_uses() {
    let mut scene = Scene::new(3, 0);
    let top = scene.dirs[1];
    let far = scene.by(A).mkdir_on(top, "far", 2);
    limit_files(&mut scene, top, Owner::Anyone, 10);
    (0..5).for_each(|n| _ = scene.by(A).make(far, &format!("f{n}"), Kind::File));
    scene.add_server();
    scene.run_for(seconds(5));
    let (silent, servers) = (scene.server(2), scene.servers.clone());
    let cut = scene.block(silent, &servers);
    scene.fail_over(0);
    scene.run_for(seconds(5));
    assert_eq!(fill(&mut scene, top, "f"), 3);
    scene.lift(cut);
    audit::conclude(&mut scene, true);
}

#[test]
pub fn a_limit_binds_after_a_recount_that_was_cut_short() {
    let mut scene = Scene::new(2, 0);
    let top = scene.dirs[1];
    limit_files(&mut scene, top, Owner::Anyone, 5);
    ask(&mut scene, C, QuotaRequest::Open { top, path: String::new() });
    scene.run_for(seconds(2));
    let made = fill(&mut scene, top, "f");
    promise!(made == 4, "half a recount has let {made} files into a tree that had room for 4");
    limit_files(&mut scene, top, Owner::Anyone, 5);
    assert_eq!(audit::reported(&mut scene, C, None).len(), 1, "a whole recount leaves one id");
    audit::conclude(&mut scene, true);
}

#[test]
fn neither_a_rename_nor_a_chown_gets_past_a_limit() {
    let mut scene = Scene::new(2, 0);
    let (outside, top) = (scene.dirs[0], scene.dirs[1]);
    let [one, other] = ["one", "other"].map(|name| scene.by(A).make(top, name, Kind::File));
    let stranger = scene.by(A).make(outside, "stranger", Kind::File);
    scene.by(A).make(outside, "dir", Kind::Directory);
    limit_files(&mut scene, top, Owner::User(7), 1);
    let chown = |node| Change::SetAttr { node, set: SetAttr { uid: Some(7), ..SetAttr::default() } };
    let refusals = [one, stranger, other, one].map(|node| scene.by(A).change(chown(node)) == REFUSED);
    assert_eq!(refusals, [false, false, true, false]);
    scene.run_for(millis(500));
    assert_eq!(scene.by(A).change(rename((outside, "stranger"), (top, "in"))), REFUSED);
    assert_eq!(scene.by(A).change(rename((outside, "dir"), (top, "in"))), Outcome::Error(Errno::CrossDevice));
    assert_eq!(scene.by(A).change(rename((top, "one"), (outside, "one"))), Outcome::Done);
    assert_ne!(scene.by(A).change(chown(other)), REFUSED);
    audit::conclude(&mut scene, true);
}

#[test]
fn a_dead_client_keeps_deleted_files_charged_only_until_it_can_be_evicted() {
    let mut scene = Scene::new(1, 0);
    let top = scene.dirs[0];
    limit_files(&mut scene, top, Owner::Anyone, 3);
    assert_eq!(fill(&mut scene, top, "f"), 2);
    scene.exists(B, top, "f0");
    scene.cut_off(B);
    scene.run_for(seconds(1));
    scene.by(A).change(unlink(top, "f0"));
    scene.run_for(seconds(60));
    assert_eq!(fill(&mut scene, top, "g"), 1);
    audit::conclude(&mut scene, true);
}

#[test]
fn renames_from_another_rank_do_not_outrun_the_reports() {
    let mut scene = Scene::new(2, 0);
    let (outside, top, names) = (scene.dirs[0], scene.dirs[1], ["a", "b", "c", "d", "e", "f"]);
    names.iter().for_each(|name| _ = scene.by(A).make(outside, name, Kind::File));
    limit_files(&mut scene, top, Owner::Anyone, 3);
    let calls = names.map(|name| scene.begin(A, rename((outside, name), (top, name))));
    assert_eq!(calls.into_iter().filter(|&call| scene.finish(call) == Some(REFUSED)).count(), 4);
    audit::conclude(&mut scene, true);
}

pub fn replay_into_a_full_tree() {
    let mut scene = Scene::new(2, 1);
    let top = scene.dirs[1];
    let tree = limit_files(&mut scene, top, Owner::Anyone, 10);
    let dir = scene.own_dir(A, 1);
    scene.stall_journal(1);
    let made = scene.early(A, create(dir, "promised"));
    let cut = scene.cut_off(A);
    scene.fail_over(1);
    ask(&mut scene, C, QuotaRequest::Set { account: Account::whole(tree), limits: Some(files(1)) });
    scene.run_for(seconds(2));
    scene.lift(cut);
    scene.finish(made);
    promise!(scene.exists(B, dir, "promised"), "a quota has refused a replay");
    assert_eq!(fill(&mut scene, dir, "f"), 0);
    audit::conclude(&mut scene, true);
}

#[test]
fn a_quota_never_refuses_a_replay() {
    replay_into_a_full_tree();
}

pub fn count_back_and_forth() {
    let mut scene = Scene::new(3, 0);
    let top = scene.dirs[1];
    let last = (0..30).fold(top, |dir, level| scene.by(A).mkdir_on(dir, "d", 1 + level % 2));
    // The last step must wait for this client's cache.
    let file = scene.by(B).make(last, "f", Kind::File);
    (0..3).for_each(|_| _ = scene.by(B).open(file));
    let cut = scene.cut_off(B);
    let tree = Administrator::new(top, Owner::Anyone, files(100)).set(&mut scene, C);
    let found = audit::reported(&mut scene, C, Some(tree))[0].used.files;
    promise!(found == 32, "a tree is called counted at {found} of its 32 files");
    scene.lift(cut);
    audit::conclude(&mut scene, true);
}

#[test]
fn a_tree_is_called_counted_only_when_all_ranks_are_done() {
    count_back_and_forth();
}

#[test]
fn a_file_stays_charged_when_a_second_name_is_moved_ahead_of_the_count_and_removed() {
    let mut scene = Scene::new(1, 0);
    let top = scene.dirs[0];
    let middle = scene.by(C).make(top, "middle", Kind::Directory);
    let late = scene.by(C).make(middle, "late", Kind::Directory);
    let file = scene.by(C).make(top, "file", Kind::File);
    scene.by(C).change(link(file, top, "second"));
    // The count must outwait this client's cache before it can enter that directory.
    for _ in 0..3 {
        scene.run_for(millis(200));
        scene.by(B).lookup(late, "absent");
    }
    scene.cut_off(B);
    let mut administrator = Administrator::new(top, Owner::Anyone, files(100));
    administrator.begin_setting();
    while scene.by(C).lookup(top, "file").unwrap().core.trees.is_empty() {
        administrator.poll(&mut scene, |_| Some(C));
    }
    scene.by(C).change(rename((top, "second"), (late, "second")));
    scene.by(C).change(unlink(late, "second"));
    assert!(scene.by(C).lookup(middle, "late").unwrap().core.trees.is_empty(), "the count was too quick");
    let tree = administrator.set(&mut scene, C);
    assert_eq!(audit::reported(&mut scene, C, Some(tree))[0].used.files, 4);
    audit::conclude(&mut scene, true);
}

#[test]
fn nothing_escapes_a_count_by_moving_behind_it() {
    for moment in 0..60 {
        let mut scene = Scene::with(Shape { limits: Limits::tiny(), ..Shape::new(2, 0) }, moment);
        let last = (0..8).fold(Handle::ROOT, |dir, level| scene.by(C).mkdir_on(dir, "z", level % 2));
        let linked = scene.by(C).make(last, "linked", Kind::File);
        scene.by(C).make(last, "file", Kind::File);
        let dir = scene.by(C).make(last, "dir", Kind::Directory);
        scene.by(C).make(dir, "inner", Kind::File);

        let mut administrator = Administrator::new(Handle::ROOT, Owner::Anyone, files(1));
        administrator.begin_setting();
        for _ in 0..5 * moment {
            administrator.poll(&mut scene, |_| Some(C));
            scene.run_for(millis(1));
        }
        let top = Handle::ROOT;
        let moves =
            [link(linked, top, "a"), rename((last, "file"), (top, "b")), rename((last, "dir"), (top, "c"))];
        for call in moves.map(|what| scene.begin(A, what)) {
            assert!(
                matches!(scene.finish(call), Some(Outcome::Done | Outcome::Node(_))),
                "{}",
                scene.history.describe(call)
            );
        }
        scene.by(A).change(unlink(last, "linked"));
        if !administrator.is_idle() {
            administrator.set(&mut scene, C);
        }
        audit::conclude(&mut scene, false);
    }
}

/// It commits bytes long after it has been told that the quota is full.
#[test]
#[should_panic(expected = "H1751 is open")]
fn a_limit_of_bytes_binds_a_client_that_ignores_it() {
    use rankfs_proto::{
        content::{Data, Extent},
        ops::Write,
    };

    let mut scene = Scene::new(1, 0);
    let top = scene.dirs[0];
    let file = scene.by(A).make(top, "f", Kind::File);
    Administrator::new(top, Owner::Anyone, QuotaLimits { bytes: Some(100), files: None }).set(&mut scene, C);
    let [_, second] = [0, 200].map(|offset| {
        scene.run_for(seconds(60));
        let extents = vec![Extent { offset, data: Data::Inline(vec![1; 200].into()) }];
        scene.by(A).change(Change::Write { file, write: Write { extents, ..Write::default() } })
    });
    assert_eq!(second, REFUSED, "H1751 is open");
}
