//! Nothing changes a sealed tree, and sealing and removal are all-or-nothing. The reference knows nothing of seals,
//! so these end with the audit of sealing instead.

use rankfs_client::{
    SealError,
    machine::{Call, ClientMachine, Read, Value},
};
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Identity, Ino, Kind, Name, Role,
    control::{Action, RankCounters},
    lock::{FileLock, LockFamily, LockMode},
    ops::{Answer, Change, Outcome, Query, SetAttr, Write, WriteKind, XattrMode},
    seal::{MAX_WRITERS, Seal, SealId, SealStep, WriterSearch},
};
use rankfs_rank::{Limits, server::Server};
use rankfs_sim::{
    check::{
        history::ClientId,
        wire::{Cue, CueKind},
    },
    cluster::{Cluster, Fault, Shape},
    dice::{millis, seconds},
    sealing::{Sealer, audit},
};

use crate::scene::{A, B, C, Scene, at_every_step, chmod, create, link, rename, unlink};

const REFUSED: Outcome = Outcome::Error(Errno::NotPermitted);

/// `/d0/env` and `lib` in it are on ranks 0 and 1. `shared` was made in `/d1`, and is linked into the top.
struct Tree {
    top: Handle,
    lib: Handle,
    file: Handle,
    shared: Handle,
}

fn scene_with_tree() -> (Scene, Tree) {
    let mut scene = Scene::with(Shape { limits: Limits::tiny(), ..Shape::new(2, 2) }, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let mut maker = scene.by(A);
    let top = maker.make(d0, "env", Kind::Directory);
    let lib = maker.mkdir_on(top, "lib", 1);
    let (file, shared) = (maker.make(lib, "file", Kind::File), maker.make(d1, "shared", Kind::File));
    maker.make(lib, "link", Kind::Symlink);
    maker.change(link(shared, top, "shared"));
    (scene, Tree { top, lib, file, shared })
}

fn user(uid: u32) -> Caller {
    Caller { uid, gid: uid, ..Caller::default() }
}

fn step(node: Handle, step: SealStep) -> Change {
    Change::Seal { node, step }
}

fn remove(dir: Handle, name: &str) -> Change {
    step(dir, SealStep::Remove(Name::new(name)))
}

fn chown(node: Handle, uid: u32) -> Change {
    Change::SetAttr { node, set: SetAttr { uid: Some(uid), ..SetAttr::default() } }
}

fn change_as(scene: &mut Scene, client: ClientId, caller: Caller, change: Change) -> Outcome {
    let call = scene.submit(client, Call::Change { caller, change, session: None });
    scene.finish(call).unwrap()
}

/// `watch` sees the cluster after each step.
fn seal_watched(
    scene: &mut Scene,
    mut sealer: Sealer,
    mut watch: impl FnMut(&mut Scene),
) -> Result<(), SealError> {
    let deadline = scene.now() + seconds(90);
    loop {
        if let Some(result) = sealer.poll(scene) {
            return result;
        }
        assert!(scene.now() < deadline, "the seal never ends\n{}", scene.situation());
        scene.step(sealer.next_time().min(deadline));
        watch(scene);
    }
}

fn seal(scene: &mut Scene, client: ClientId, caller: Caller, top: Handle) -> Result<(), SealError> {
    seal_watched(scene, Sealer::new(client, caller, top), |_| {})
}

fn begin(scene: &mut Scene, top: Handle) -> SealId {
    let Outcome::Sealing { seal, .. } = scene.by(A).change(step(top, SealStep::Begin)) else {
        panic!("it did not begin")
    };
    seal
}

/// Returns the outcome of the last step.
fn mark(scene: &mut Scene, dir: Handle, seal: SealId) -> Outcome {
    loop {
        match scene.by(A).change(step(dir, SealStep::Mark(seal))) {
            Outcome::Sealing { complete: false, .. } => {}
            last => return last,
        }
    }
}

fn mark_all(scene: &mut Scene, tree: &Tree) -> SealId {
    let seal = begin(scene, tree.top);
    assert_eq!(scene.by(A).change(step(tree.lib, SealStep::Enter(seal))), Outcome::Done);
    for dir in [tree.lib, tree.top] {
        assert!(matches!(mark(scene, dir, seal), Outcome::Sealing { complete: true, .. }));
    }
    seal
}

fn sealed_lookup(scene: &mut Scene, client: ClientId, dir: Handle, name: &str) -> Result<Attr, Errno> {
    match scene.by(client).read(Read::SealedLookup { dir, name: Name::new(name) })? {
        Value::Attr(attr) => Ok(attr),
        other => panic!("a look-up gave {other:?}"),
    }
}

fn inodes(scene: &mut Scene) -> u64 {
    let Ok(Value::Usage(usage)) = scene.by(C).read(Read::Usage) else { panic!("no usage") };
    usage.inodes
}

/// Returns how many trees are sealed.
fn end(mut scene: Scene) -> usize {
    audit::conclude(&mut scene, true).len()
}

fn assert_immutable(scene: &mut Scene, &Tree { top, lib, file, shared }: &Tree) {
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let write = |file, kind| Change::Write { file, write: Write { kind, min_size: 9, ..Write::default() } };
    let truncate = SetAttr { size: Some(1), opened: true, ..SetAttr::default() };
    for change in [
        create(lib, "new"),
        unlink(lib, "file"),
        link(shared, lib, "again"),
        rename((lib, "file"), (d1, "out")),
        rename((d1, "shared"), (lib, "file")),
        rename((top, "lib"), (d0, "lib")),
        Change::rmdir(d0, Name::new("env")),
        chmod(top, 0o700),
        chmod(shared, 0o600),
        Change::SetAttr { node: file, set: truncate },
        Change::SetXattr {
            node: shared,
            name: Name::new("user.a"),
            value: Some("x".into()),
            mode: XattrMode::Any,
        },
        write(shared, WriteKind::Place),
        write(file, WriteKind::Compact { read: Vec::new() }),
        step(shared, SealStep::OpenForWriting),
    ] {
        assert_eq!(scene.by(A).change(change.clone()), REFUSED, "{change:?}");
    }
    assert_eq!(scene.by(A).change(step(lib, SealStep::Begin)), Outcome::Error(Errno::Busy));
}

#[test]
fn asking_whether_an_inode_is_sealed_voids_no_seal_and_counts_only_a_published_one() {
    let (mut scene, tree) = scene_with_tree();
    let assert_sealed = |scene: &mut Scene, wanted| {
        for node in [tree.lib, tree.file, tree.shared] {
            let said = scene.by(B).read(Read::IsSealed { node });
            assert!(matches!(said, Ok(Value::IsSealed(is_sealed)) if is_sealed == wanted), "{said:?}");
        }
    };
    assert_sealed(&mut scene, false);
    let seal = mark_all(&mut scene, &tree);
    assert_sealed(&mut scene, false);
    assert_eq!(scene.by(A).change(step(tree.top, SealStep::Publish(seal))), Outcome::Done);
    assert_sealed(&mut scene, true);
    assert_eq!(end(scene), 1);
}

#[test]
fn nothing_changes_a_sealed_tree_through_takeovers_migrations_and_a_drain() {
    let (mut scene, tree) = scene_with_tree();
    seal(&mut scene, B, Caller::root(), tree.top).unwrap();
    assert_immutable(&mut scene, &tree);
    (0..2).for_each(|rank| scene.fail_over(rank));
    assert_immutable(&mut scene, &tree);
    scene.by(A).change(Change::Move { dir: tree.top, to: 1, pinned: true });
    scene.by(A).await_move(tree.top, 1);
    assert_immutable(&mut scene, &tree);
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.expect("the drain ends", seconds(60), |cluster| cluster.live_ranks() == [0]);
    assert_immutable(&mut scene, &tree);
    assert_eq!(end(scene), 1);
}

#[test]
fn a_sealed_file_gains_and_loses_other_names_and_the_tree_does_not_show_it() {
    let (mut scene, tree) = scene_with_tree();
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    let before = sealed_lookup(&mut scene, C, tree.top, "shared").unwrap();
    for name in ["one", "two"] {
        assert!(matches!(scene.by(B).change(link(tree.shared, d0, name)), Outcome::Node(_)));
    }
    assert_eq!(scene.by(B).change(unlink(d1, "shared")), Outcome::Done);
    assert_eq!(scene.by(B).change(rename((d0, "env"), (d1, "env"))), Outcome::Done);
    assert_eq!(scene.by(C).lookup(d0, "one").unwrap().counts.links, 3);
    assert_eq!((sealed_lookup(&mut scene, C, tree.top, "shared"), before.counts.links), (Ok(before), 2));
    assert_eq!(end(scene), 1);
}

#[test]
fn a_client_that_has_read_a_sealed_directory_needs_no_rank_and_no_lease() {
    let (mut scene, tree) = scene_with_tree();
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    let d0 = scene.dirs[0];
    scene.by(B).lookup(d0, "env");
    scene.by(B).lookup(tree.top, "lib");
    let link = scene.by(B).lookup(tree.lib, "link").unwrap().handle;
    scene.cut_off(B);
    scene.run_for(seconds(15));
    assert!(scene.exists(B, tree.lib, "file") && !scene.exists(B, tree.lib, "absent"));
    assert_eq!(scene.by(B).read(Read::ReadLink { node: link }), Ok(Value::Bytes("link".into())));
    assert_eq!(end(scene), 1);
}

#[test]
fn every_name_of_a_directory_of_many_pages_is_found_and_listed() {
    let (mut scene, tree) = scene_with_tree();
    let mut names: Vec<_> = (0..100).map(|number| format!("f{number:02}")).collect();
    names.iter().for_each(|name| _ = scene.by(A).make(tree.top, name, Kind::File));
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    for name in names.iter().rev() {
        assert!(sealed_lookup(&mut scene, B, tree.top, name).is_ok(), "{name}");
        assert_eq!(sealed_lookup(&mut scene, B, tree.top, &format!("{name}x")), Err(Errno::NotFound));
    }
    names.extend(["lib", "shared"].map(String::from));
    assert_eq!(
        Vec::from_iter(audit::list(&mut scene, B, tree.top).iter().map(|(name, _)| name.to_string())),
        names
    );
    end(scene);
}

#[test]
fn cached_sealed_pages_show_nothing_to_those_who_may_not_read_them() {
    let (mut scene, tree) = scene_with_tree();
    scene.by(A).change(chmod(tree.top, 0o711));
    scene.by(A).change(chmod(tree.lib, 0o700));
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    for warm in [false, true] {
        let mut read = |read| {
            let call = scene.submit(B, Call::Read { caller: user(7), read });
            scene.answer(call).map(drop).map_err(Errno::from)
        };
        assert_eq!(read(Read::SealedLookup { dir: tree.top, name: Name::new("lib") }), Ok(()));
        assert_eq!(read(Read::SealedList { dir: tree.top, after: Name::default() }), Err(Errno::Denied));
        assert_eq!(
            read(Read::SealedLookup { dir: tree.lib, name: Name::new("file") }),
            Err(Errno::Denied),
            "{warm}"
        );
        for dir in [tree.top, tree.lib] {
            scene.by(B).read(Read::SealedList { dir, after: Name::default() }).unwrap();
        }
    }
    end(scene);
}

#[test]
fn a_change_during_the_walk_wins_and_the_void_seal_cannot_be_revived() {
    let (mut scene, tree) = scene_with_tree();
    let seal = mark_all(&mut scene, &tree);
    assert!(matches!(scene.by(B).change(chmod(tree.file, 0o600)), Outcome::Node(_)));
    assert_eq!(scene.by(A).change(step(tree.top, SealStep::Publish(seal))), Outcome::Error(Errno::Again));
    assert_eq!(scene.by(A).change(step(tree.top, SealStep::Enter(seal))), Outcome::Error(Errno::Invalid));
    assert_eq!(end(scene), 0);
}

#[test]
fn sealers_of_one_tree_share_an_attempt_only_if_they_are_one_user() {
    let (mut scene, tree) = scene_with_tree();
    scene.by(A).change(chown(tree.top, 7));
    let roots = mark_all(&mut scene, &tree);
    assert_eq!(begin(&mut scene, tree.top), roots);
    // The top's owner must not freeze the files that only root could mark.
    assert_eq!(change_as(&mut scene, B, user(7), step(tree.top, SealStep::Publish(roots))), REFUSED);
    let forged = SealStep::Publish(SealId { sealer: 7, ..roots });
    assert_eq!(change_as(&mut scene, B, user(7), step(tree.top, forged)), Outcome::Error(Errno::Again));
    assert_eq!(seal(&mut scene, B, user(7), tree.top), Err(SealError::NotOwned("./lib".to_owned())));
    assert_eq!(end(scene), 0);
}

#[test]
fn a_sealer_cannot_skip_a_directory_or_reach_outside_its_tree() {
    let (mut scene, tree) = scene_with_tree();
    let (seal, again, outside) = (begin(&mut scene, tree.top), Outcome::Error(Errno::Again), scene.dirs[1]);
    assert_eq!(mark(&mut scene, tree.top, seal), again);
    assert_eq!(scene.by(A).change(step(tree.top, SealStep::Publish(seal))), again);
    assert_eq!(scene.by(A).change(step(outside, SealStep::Enter(seal))), again);
    assert_eq!(mark(&mut scene, outside, seal), again);
    assert_eq!(end(scene), 0);
}

#[test]
fn nobody_seals_or_removes_what_is_not_theirs() {
    let (mut scene, tree) = scene_with_tree();
    let not_owned = |path: &str| Err(SealError::NotOwned(path.to_owned()));
    let link = scene.by(A).lookup(tree.lib, "link").unwrap().handle;
    for (node, path) in
        [(tree.top, "."), (tree.lib, "./lib"), (tree.file, "./lib/file"), (link, "./lib/link")]
    {
        assert_eq!(seal(&mut scene, B, user(7), tree.top), not_owned(path));
        scene.by(A).change(chown(node, 7));
    }
    assert_eq!(seal(&mut scene, B, user(7), tree.top), not_owned("./shared"));
    scene.by(A).change(chown(tree.shared, 7));

    let limited = Identity::unrestricted(Role::Client, "limited");
    let squashed = scene.add_client_as(Identity { root_squash: true, ..limited.clone() }, 100);
    assert_eq!(seal(&mut scene, squashed, Caller::root(), tree.top), not_owned("."));
    for (identity, errno) in [
        (Identity { name: "reader".to_owned(), read_only: true, ..limited.clone() }, Errno::ReadOnly),
        (Identity { name: "elsewhere".to_owned(), path: Some("/d1".to_owned()), ..limited }, Errno::Denied),
    ] {
        let client = scene.add_client_as(identity, 100);
        assert_eq!(seal(&mut scene, client, user(7), tree.top).unwrap_err().errno(), errno);
    }
    seal(&mut scene, B, user(7), tree.top).unwrap();
    let d0 = scene.dirs[0];
    assert_eq!(change_as(&mut scene, B, user(8), remove(d0, "env")), REFUSED);
    assert_eq!(seal(&mut scene, A, Caller::root(), d0), Err(SealError::Sealed("./env".to_owned())));
    assert_eq!(end(scene), 1);
}

fn set_writing(scene: &mut Scene, client: ClientId, file: Handle, set: fn(&mut ClientMachine, Ino)) {
    let node = scene.clients[client];
    set(scene.world.machine_mut(node).unwrap(), file.ino);
}

#[test]
fn a_file_that_is_open_for_writing_stops_the_seal_even_if_its_writer_is_away() {
    let (mut scene, tree) = scene_with_tree();
    scene.by(B).open(tree.file);
    set_writing(&mut scene, B, tree.file, ClientMachine::begin_writing);
    // The writer has no session at the rank that the file goes to.
    scene.by(A).change(Change::Move { dir: tree.lib, to: 0, pinned: true });
    scene.by(A).await_move(tree.lib, 0);
    let (mut cut, back_at) = (Some(scene.cut_off(B)), scene.now() + seconds(25));
    let sealed = seal_watched(&mut scene, Sealer::new(A, Caller::root(), tree.top), |scene| {
        cut.take_if(|_| scene.now() >= back_at).into_iter().for_each(|cut| scene.lift(cut));
    });
    assert_eq!(sealed, Err(SealError::OpenForWriting("./lib/file".to_owned())));
    set_writing(&mut scene, B, tree.file, |it, file| _ = it.end_writing(file));
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    assert_eq!(end(scene), 1);
}

#[test]
fn open_files_that_have_moved_do_not_cost_a_seal_a_trip_each() {
    let mut scene = Scene::new(2, 2);
    let d0 = scene.dirs[0];
    let top = scene.by(A).make(d0, "env", Kind::Directory);
    let outputs = scene.by(B).make(d0, "outputs", Kind::Directory);
    for n in 0..1000 {
        let file = scene.by(B).make(outputs, &format!("output{n}"), Kind::File);
        set_writing(&mut scene, B, file, ClientMachine::begin_writing);
    }
    scene.by(A).change(Change::Move { dir: outputs, to: 1, pinned: true });
    scene.by(A).await_move(outputs, 1);
    let began = scene.now();
    seal(&mut scene, A, Caller::root(), top).unwrap();
    assert!(scene.now() < began + seconds(1), "{:?}", scene.now() - began);
    assert_eq!(end(scene), 1);
}

#[test]
fn a_confined_client_cannot_hold_up_a_strangers_seal_by_claiming_to_write() {
    let (mut scene, tree) = scene_with_tree();
    let identity = Identity { path: Some("/d1".to_owned()), ..Identity::unrestricted(Role::Client, "liar") };
    let (liar, d1) = (scene.add_client_as(identity, 100), scene.dirs[1]);
    scene.by(liar).lookup(d1, "absent");
    set_writing(&mut scene, liar, tree.file, ClientMachine::begin_writing);
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    assert_eq!(end(scene), 1);
}

#[test]
fn a_change_that_awaits_its_replay_is_sealed_with_the_tree() {
    let mut scene = Scene::new(1, 1);
    let top = scene.own_dir(A, 0);
    scene.by(A).make(top, "first", Kind::File);
    scene.stall_journal(0);
    let early = scene.early(A, create(top, "early"));
    let (mut cut, back_at) = (Some(scene.cut_off(A)), scene.now() + seconds(20));
    scene.fail_over(0);
    let sealed = seal_watched(&mut scene, Sealer::new(B, Caller::root(), top), |scene| {
        cut.take_if(|_| scene.now() >= back_at).into_iter().for_each(|cut| scene.lift(cut));
    });
    assert!(sealed.is_ok() && scene.now() >= back_at, "{sealed:?}");
    scene.finish(early);
    assert!(!scene.is_lost(early) && sealed_lookup(&mut scene, C, top, "early").is_ok());
    assert_eq!(end(scene), 1);
}

fn is_durable_step(cluster: &Cluster) -> bool {
    let is_step =
        |kind| matches!(kind, CueKind::ChangeArrives | CueKind::SafeReply | CueKind::PrepareArrives);
    cluster.cues().iter().any(|cue| is_step(cue.kind))
}

fn kill_both(scene: &mut Scene) {
    for holder in [0, 1].map(|rank| scene.holder(rank)).into_iter().flatten() {
        let kill = scene.inflict(Fault::Kill(holder));
        scene.lift(kill);
    }
}

#[test]
fn a_seal_ends_whole_whenever_the_holders_die() {
    at_every_step(15, |step| {
        let ((mut scene, tree), mut seen) = (scene_with_tree(), 0);
        let sealed = seal_watched(&mut scene, Sealer::new(B, Caller::root(), tree.top), |scene| {
            if is_durable_step(scene) {
                seen += 1;
                (seen == step + 1).then(|| kill_both(scene));
            }
        });
        assert_eq!((sealed, end(scene)), (Ok(()), 1));
        seen > step
    });
}

/// The audit requires every inode to be sealed, or none.
#[test]
fn a_sealer_that_stops_anywhere_leaves_all_or_nothing() {
    at_every_step(15, |step| {
        let ((mut scene, tree), mut seen) = (scene_with_tree(), 0);
        let mut sealer = Sealer::new(B, Caller::root(), tree.top);
        while seen <= step && sealer.poll(&mut scene).is_none() {
            let limit = scene.now() + millis(5);
            scene.step(limit);
            seen += usize::from(is_durable_step(&scene));
        }
        kill_both(&mut scene);
        end(scene);
        seen > step
    });
}

#[test]
fn a_removed_tree_goes_whole_whenever_the_holders_die() {
    at_every_step(10, |step| {
        let (mut scene, tree) = scene_with_tree();
        seal(&mut scene, A, Caller::root(), tree.top).unwrap();
        let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
        scene.by(A).change(rename((d0, "env"), (d1, "env")));
        let (removal, until) = (scene.begin(B, remove(d1, "env")), scene.now() + seconds(12));
        let is_step = |cue: &Cue| {
            matches!(
                cue.kind,
                CueKind::PeerReceives | CueKind::PrepareArrives | CueKind::SafeReply | CueKind::Census
            )
        };
        let interrupted = scene.run_to_step(step, is_step, |cluster| cluster.now() >= until);
        kill_both(&mut scene);
        assert_eq!(scene.finish(removal), Some(Outcome::Done));
        assert!(scene.exists(C, d1, "shared") && !scene.exists(C, d1, "env"));
        assert_eq!(end(scene), 0);
        interrupted
    });
}

#[test]
fn a_removed_tree_lasts_while_it_is_held_and_only_for_those_who_could_read_it() {
    let (mut scene, tree) = scene_with_tree();
    let [tenant, stranger] = ["/d0", "/d1"].map(|path| {
        scene.add_client_as(
            Identity { path: Some(path.to_owned()), ..Identity::unrestricted(Role::Client, path) },
            0,
        )
    });
    seal(&mut scene, tenant, Caller::root(), tree.top).unwrap();
    scene.by(tenant).open(tree.top);
    let (d0, before) = (scene.dirs[0], inodes(&mut scene));
    let root = scene.by(C).read(Read::GetAttr { node: Handle::ROOT });
    assert_eq!(scene.by(tenant).change(remove(d0, "env")), Outcome::Done);
    scene.fail_over(0);
    scene.run_for(seconds(30));

    assert!(!scene.exists(C, d0, "env") && audit::list(&mut scene, C, Handle::ROOT).len() == 2);
    assert_eq!((scene.by(C).read(Read::GetAttr { node: Handle::ROOT }), inodes(&mut scene)), (root, before));
    assert!(
        matches!(scene.by(tenant).read(Read::Core { node: tree.top }), Ok(Value::Core(core)) if core.seal == Seal::Removed)
    );
    assert!(sealed_lookup(&mut scene, tenant, tree.lib, "file").is_ok());
    assert_eq!(sealed_lookup(&mut scene, stranger, tree.lib, "file"), Err(Errno::Denied));
    assert_eq!(scene.by(A).change(chmod(tree.shared, 0o600)), REFUSED);
    rankfs_sim::check::audit::check_rows(&mut scene, C).unwrap();

    scene.close(tenant, tree.top.ino);
    scene.run_for(seconds(40));
    assert_eq!(inodes(&mut scene), before - 4);
    assert_eq!(end(scene), 0);
}

#[test]
fn no_page_of_the_root_gives_away_the_path_of_a_removed_tree() {
    let (mut scene, tree) = scene_with_tree();
    let d0 = scene.dirs[0];
    scene.by(A).make(Handle::ROOT, "-first", Kind::File);
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    scene.by(A).change(remove(d0, "env"));
    let mut next = Some(Name::default());
    while let Some(after) = next {
        assert!(!after.to_string().contains("d0/"), "{after:?}");
        let query = Query::List { dir: Handle::ROOT.ino, after, limit: 1, attrs: false };
        let Ok(Value::Raw(Answer::Page { next: following, .. })) =
            scene.by(C).read(Read::Raw { rank: 0, query })
        else {
            panic!("no page")
        };
        next = following;
    }
    end(scene);
}

#[test]
fn a_file_in_two_sealed_trees_stays_sealed_until_both_have_gone() {
    let (mut scene, tree) = scene_with_tree();
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let other = scene.by(A).make(d1, "other", Kind::Directory);
    scene.by(A).change(link(tree.shared, other, "shared"));
    [tree.top, other].into_iter().for_each(|top| seal(&mut scene, A, Caller::root(), top).unwrap());
    scene.by(A).change(remove(d0, "env"));
    scene.run_for(seconds(30));
    assert_eq!(scene.by(A).change(chmod(tree.shared, 0o600)), REFUSED);
    scene.by(A).change(remove(d1, "other"));
    assert_eq!(end(scene), 0);
}

#[test]
fn a_permanent_directory_keeps_its_name_owner_and_mode_and_nothing_else() {
    let (mut scene, tree) = scene_with_tree();
    let (d0, permanent) = (scene.dirs[0], |dir| step(dir, SealStep::MakePermanent));
    let client = scene.add_client_as(Identity::unrestricted(Role::Client, "plain"), 0);
    assert_eq!(scene.by(client).change(permanent(Handle::ROOT)), REFUSED);
    assert_eq!(scene.by(A).change(permanent(d0)), Outcome::Error(Errno::Invalid));
    scene.by(A).change(chmod(tree.top, 0o750));
    for dir in [Handle::ROOT, d0, tree.top] {
        assert_eq!(scene.by(A).change(permanent(dir)), Outcome::Done);
    }
    assert_eq!(scene.by(A).change(permanent(tree.lib)), Outcome::Error(Errno::Denied));
    scene.fail_over(0);
    scene.by(A).make(d0, "spare", Kind::Directory);
    for change in [
        rename((d0, "env"), (d0, "moved")),
        rename((d0, "spare"), (d0, "env")),
        Change::rmdir(d0, Name::new("env")),
        chmod(tree.top, 0o755),
        chown(tree.top, 7),
    ] {
        assert_eq!(scene.by(B).change(change.clone()), REFUSED, "{change:?}");
    }
    assert_eq!(seal(&mut scene, A, Caller::root(), tree.top), Err(SealError::Permanent(".".to_owned())));
    scene.by(B).make(tree.top, "new", Kind::File);
    seal(&mut scene, A, Caller::root(), tree.lib).unwrap();
    assert_eq!(end(scene), 1);
}

#[test]
fn a_writer_is_found_among_more_files_than_fit_in_one_answer() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.dirs[1];
    let top = scene.by(A).make(dir, "top", Kind::Directory);
    let file = scene.by(B).make(top, "file", Kind::File);
    let others = (1..).take(MAX_WRITERS + 1).map(|before| Ino(top.ino.0 - before));
    let node = scene.clients[B];
    scene.world.with(node, |machine: &mut ClientMachine, _, _| {
        others.chain([file.ino]).for_each(|ino| machine.begin_writing(ino))
    });
    assert_eq!(seal(&mut scene, A, Caller::root(), top), Err(SealError::OpenForWriting("./file".into())));
}

#[test]
fn the_owner_of_a_top_cannot_remove_what_root_has_sealed() {
    let (mut scene, tree) = scene_with_tree();
    let dir = scene.dirs[0];
    scene.by(A).change(chown(tree.top, 7));
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    assert_eq!(change_as(&mut scene, A, user(7), remove(dir, "env")), REFUSED);
    assert_eq!(end(scene), 1);
}

#[test]
fn a_strangers_empty_change_leaves_a_seal_to_be_published() {
    let (mut scene, tree) = scene_with_tree();
    let (seal, nothing) =
        (mark_all(&mut scene, &tree), Change::SetAttr { node: tree.file, set: SetAttr::default() });
    assert!(matches!(change_as(&mut scene, B, user(7), nothing.clone()), Outcome::Node(_)));
    assert_eq!(scene.by(A).change(step(tree.top, SealStep::Publish(seal))), Outcome::Done);
    assert_eq!(change_as(&mut scene, B, user(7), nothing), REFUSED);
    assert_eq!(end(scene), 1);
}

#[test]
fn a_credential_reaches_its_path_inside_a_sealed_tree_and_nothing_else() {
    let (mut scene, tree) = scene_with_tree();
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
    let confined = |scene: &mut Scene, name: &str| {
        let path = Some(format!("/d0/env/{name}"));
        scene.add_client_as(Identity { path, ..Identity::unrestricted(Role::Client, name) }, 1000)
    };
    let (tenant, of_a_file) = (confined(&mut scene, "lib"), confined(&mut scene, "shared"));
    assert!(sealed_lookup(&mut scene, tenant, tree.top, "lib").is_ok());
    assert!(sealed_lookup(&mut scene, tenant, tree.lib, "file").is_ok());
    for client in [tenant, of_a_file] {
        assert_eq!(sealed_lookup(&mut scene, client, tree.top, "shared"), Err(Errno::Denied));
    }
}

/// No census has the number 0, so to ask for its files is an error.
#[test]
fn a_confined_client_is_refused_the_writers_of_a_tree_outside_its_path_before_any_other_error() {
    let (mut scene, tree) = scene_with_tree();
    let seal = begin(&mut scene, tree.top);
    let lab = Identity { path: Some("/d1".to_owned()), ..Identity::unrestricted(Role::Client, "lab") };
    let stranger = scene.add_client_as(lab, 0);
    for (client, errno) in [(A, Errno::TooBig), (stranger, Errno::Denied)] {
        let search = Some(WriterSearch { rank: 0, census: 0, from: Ino(0) });
        let answer = scene.by(client).read(Read::Raw { rank: 0, query: Query::Writers { seal, search } });
        assert_eq!(answer, Ok(Value::Raw(Answer::Error(errno))));
    }
}

#[test]
fn a_confined_client_begins_no_search_for_the_writers_of_a_tree_outside_its_path() {
    let (mut scene, tree) = scene_with_tree();
    let seal = mark_all(&mut scene, &tree);
    let lab = Identity { path: Some("/d1".to_owned()), ..Identity::unrestricted(Role::Client, "lab") };
    let stranger = scene.add_client_as(lab, 0);
    for (rank, census) in
        [0, 1].into_iter().flat_map(|rank| [None, Some(0), Some(u64::MAX)].map(|it| (rank, it)))
    {
        let search = census.map(|census| WriterSearch { rank, census, from: Ino(0) });
        let answer = scene.by(stranger).read(Read::Raw { rank, query: Query::Writers { seal, search } });
        assert_eq!(answer, Ok(Value::Raw(Answer::Error(Errno::Denied))), "{rank} {census:?}");
    }
}

#[test]
fn a_sealed_name_does_not_wait_for_a_rank_that_has_only_its_neighbour() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let (top, linked) =
        (scene.by(A).make(d0, "top", Kind::Directory), scene.by(A).make(d1, "linked", Kind::File));
    scene.by(A).make(top, "own", Kind::File);
    scene.by(A).change(link(linked, top, "linked"));
    seal(&mut scene, A, Caller::root(), top).unwrap();
    scene.kill(1);
    assert!(sealed_lookup(&mut scene, B, top, "own").is_ok());
    let listed = scene.by(B).read(Read::SealedList { dir: top, after: Name::default() });
    assert!(matches!(listed, Ok(Value::Page(page)) if page.entries.len() == 2));
}

/// The rank leases a quiet directory whole, with its files as they are now, even to a client that asks only for names.
#[test]
fn a_sealed_listing_that_does_without_a_dead_rank_shows_no_later_counts() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let (top, linked) =
        (scene.by(A).make(d0, "top", Kind::Directory), scene.by(A).make(d1, "linked", Kind::File));
    let own = scene.by(A).make(top, "own", Kind::File);
    scene.by(A).change(link(linked, top, "linked"));
    seal(&mut scene, A, Caller::root(), top).unwrap();
    scene.by(A).change(link(own, d0, "outside"));
    scene.by(A).change(unlink(d0, "outside"));
    scene.run_for(seconds(30));
    scene.kill(1);
    let sealed = sealed_lookup(&mut scene, C, top, "own").unwrap();
    // The first listing only earns the read grant that a lease needs.
    for _ in 0..2 {
        let listed = scene.by(B).read(Read::SealedList { dir: top, after: Name::default() });
        let Ok(Value::Page(page)) = listed else { panic!("a listing gave {listed:?}") };
        assert_eq!(page.entries.len(), 2);
        page.entries
            .iter()
            .filter_map(|listed| listed.attr.clone())
            .for_each(|attr| assert_eq!(attr, sealed));
        scene.run_for(millis(100));
    }
}

#[test]
fn a_rank_says_whom_a_seal_waits_for() {
    let (mut scene, tree) = scene_with_tree();
    scene.exists(C, tree.top, "opens a session");
    scene.cut_off(C);
    let (began, mut is_reported) = (scene.now(), false);
    let sealed = seal_watched(&mut scene, Sealer::new(A, Caller::root(), tree.top), |scene| {
        if !is_reported && scene.now() - began < seconds(15) {
            let holder = scene.world.machine::<Server>(scene.server(0)).and_then(Server::rank);
            is_reported =
                holder.unwrap().status().waiting_for.iter().any(|it| it.contains("no tree is sealed"));
        }
    });
    assert!(sealed.is_ok() && is_reported);
}

/// `B` is not at the heir when that takes its census, and has left the drained rank when that one does.
#[test]
fn a_writer_is_found_although_it_changes_ranks_between_their_censuses() {
    let mut scene = Scene::new(3, 0);
    let dir = scene.dirs[1];
    let top = scene.by(A).make(dir, "top", Kind::Directory);
    let file = scene.by(B).make(top, "file", Kind::File);
    scene.by(B).open(file);
    let (writer, sealer, drained, heir) =
        (scene.clients[B], scene.clients[A], scene.server(1), scene.server(2));
    scene.world.with(writer, |machine: &mut ClientMachine, _, _| machine.begin_writing(file.ino));
    let mode = LockMode::Shared;
    let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: 9 };
    scene.by(C).open(file);
    scene.by(C).change(Change::Lock { file, lock });
    let writer_stays = scene.block(writer, &[heir]);
    scene.order(Action::Drain { rank: 1, heir: 2 });
    scene.run_for(seconds(10));
    let top = scene.by(A).await_move(top, 2);
    let sealer_waits = scene.block(sealer, &[drained]);
    let mut lifts = vec![(scene.now() + seconds(25), sealer_waits), (scene.now() + seconds(5), writer_stays)];
    let sealed = seal_watched(&mut scene, Sealer::new(A, Caller::root(), top), |scene| {
        if let Some((_, fault)) = lifts.pop_if(|(at, _)| *at <= scene.now()) {
            scene.lift(fault);
        }
    });
    assert_eq!(sealed, Err(SealError::OpenForWriting("./file".into())));
}

#[test]
fn a_spread_tree_is_taken_apart_by_a_few_transactions_for_each_directory() {
    const DIRECTORIES: u64 = 400;
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(4, 0) }, 0);
    let total = |scene: &Scene, count: fn(RankCounters) -> u64| {
        scene.status().ranks.into_iter().map(|rank| count(rank.status.unwrap().counters)).sum::<u64>()
    };
    let top = scene.by(A).make(Handle::ROOT, "top", Kind::Directory);
    scene.by(A).change(Change::Spread { dir: top, on: true });
    for n in 0..DIRECTORIES {
        let dir = scene.by(A).make(top, &n.to_string(), Kind::Directory);
        scene.by(A).make(dir, "f", Kind::File);
    }
    seal(&mut scene, A, Caller::root(), top).unwrap();
    scene.run_for(seconds(5));
    let before = total(&scene, |it| it.transactions_total);
    scene.by(A).change(remove(Handle::ROOT, "top"));
    scene.run_for(seconds(40));
    assert_eq!(total(&scene, |it| it.inodes), 5);
    let spent = total(&scene, |it| it.transactions_total) - before;
    assert!(spent <= 4 * DIRECTORIES, "{spent}");
}

#[test]
fn a_read_only_credential_that_appeals_and_never_greets_a_successor_holds_up_no_seal() {
    let (mut scene, tree) = scene_with_tree();
    let reader = Identity { read_only: true, ..Identity::unrestricted(Role::Client, "reader") };
    let reader = scene.add_client_as(reader, 0);
    scene.exists(reader, tree.top, "absent");
    scene.cut_from_servers(&[reader]);
    scene.fail_over(0);
    seal(&mut scene, A, Caller::root(), tree.top).unwrap();
}

#[test]
fn a_spread_tree_goes_whole_through_a_takeover_and_a_drain() {
    let inodes = |scene: &Scene| {
        let ranks = scene.status().ranks.into_iter().filter_map(|rank| rank.status);
        ranks.map(|rank| rank.counters.inodes).sum::<u64>()
    };
    for (moment, rank) in (0..8).flat_map(|moment| [(moment, 1), (moment, 2)]) {
        let mut scene = Scene::with(Shape { limits: Limits::tiny(), ..Shape::new(3, 1) }, moment);
        let top = scene.by(A).mkdir_on(Handle::ROOT, "top", 1);
        scene.by(A).change(Change::Spread { dir: top, on: true });
        for n in 0..12 {
            let dir = scene.by(A).make(top, &n.to_string(), Kind::Directory);
            let inner = scene.by(A).mkdir_on(dir, "inner", n % 3);
            scene.by(A).make(inner, "f", Kind::File);
        }
        seal(&mut scene, A, Caller::root(), top).unwrap();
        scene.by(A).change(remove(Handle::ROOT, "top"));
        scene.run_for(seconds(1));
        let whole = inodes(&scene);
        let mut steps = 0;
        while inodes(&scene) + 3 * moment >= whole && inodes(&scene) > 4 {
            scene.run_for(millis(2));
            steps += 1;
            assert!(steps < 30_000, "it is never taken apart");
        }
        scene.order(Action::Drain { rank, heir: 0 });
        scene.kill(3 - rank);
        scene.run_for(seconds(90));
        assert_eq!((inodes(&scene), scene.live_ranks().len()), (4, 2), "{moment} {rank}");
    }
}
