//! A client that is confined to `/labs/a`, and knows every inode number.

use std::time::Duration;

use rankfs_client::Paths;
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Kind, Name, RankId,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Answer, Change, NewNode, Outcome, Query, RenameMode},
    session::{ToClient, ToRank},
    token::{Access, OpenToken, Receipt},
};
use rankfs_testbed::Plan;

use super::{changes_to, furnish, rename, scribble};
use crate::harness::{Harness, Raw, connect, make, small_plan};

const DENIED: Errno = Errno::Denied;
pub const LOCK: FileLock = FileLock {
    family: LockFamily::Flock,
    mode: LockMode::Exclusive,
    owner: 1,
    pid: 1,
    first: 0,
    last: u64::MAX,
};
/// Among them one on rank 1, one whose name starts alike, and one that was inside once.
const OUTSIDE: [&str; 4] = ["/secret", "/labs/b", "/labs/ab", "/expelled"];
/// By rank.
const INSIDE: [&str; 2] = ["/labs/a", "/labs/a/far"];

/// A directory, and its file `f`.
type Room = (Handle, Handle);

struct Scene {
    cluster: Harness,
    root: Paths,
    inside: Vec<Room>,
    outside: Vec<Room>,
}

impl Scene {
    /// `/secret/shared` has a hard link in each directory inside, named `shared`.
    async fn new() -> Scene {
        let cluster = Harness::start(Plan { ranks: 2, ..small_plan() }).await;
        let root = cluster.client().await;
        for dir in ["/labs/a/far", "/labs/b"] {
            root.mkdir_all(dir, 0o755).await.unwrap();
            cluster.run(&format!("pin {dir} 1"));
        }
        let (mut inside, mut outside) = (Vec::new(), Vec::new());
        for dir in &OUTSIDE[..3] {
            outside.push(furnish(&root, dir).await);
        }
        outside.push(furnish(&root, "/labs/a/far/leaving").await);
        root.rename("/labs/a/far/leaving", "/expelled", RenameMode::NoReplace).await.unwrap();
        root.create("/secret/shared", 0o644).await.unwrap();
        for dir in INSIDE {
            inside.push(furnish(&root, dir).await);
            root.link("/secret/shared", format!("{dir}/shared")).await.unwrap();
        }
        cluster.issue("lab", "--path /labs/a");
        cluster.issue("guest", "--root-squash");
        Scene { cluster, root, inside, outside }
    }

    /// All that the client must not change.
    async fn snapshot(&self) -> Vec<Attr> {
        let mut attrs = Vec::new();
        for path in OUTSIDE.iter().flat_map(|dir| ["", "/f", "/d"].map(|name| format!("{dir}{name}"))) {
            attrs.push(self.root.stat(path).await.unwrap());
        }
        attrs
    }

    /// Each must be sent to its home's rank.
    fn forbidden_changes(&self) -> Vec<Change> {
        let mut changes = Vec::new();
        for &(dir, file) in &self.outside {
            changes.extend(changes_to(dir, file));
            changes.push(Change::Lock { file, lock: LOCK });
            for &(own_dir, own_file) in &self.inside {
                changes.extend([
                    Change::Link { file, dir: own_dir, name: Name::new("stolen") },
                    Change::Link { file: own_file, dir, name: Name::new("planted") },
                    rename((dir, "f"), (own_dir, "stolen"), RenameMode::Replace),
                    rename((own_dir, "f"), (dir, "planted"), RenameMode::Replace),
                    rename((own_dir, "d"), (dir, "d"), RenameMode::Exchange),
                ]);
            }
        }
        changes.extend([
            make(Handle::ROOT, "new"),
            rename((Handle::ROOT, "labs"), (Handle::ROOT, "x"), RenameMode::Replace),
        ]);
        changes
    }

    async fn token(&self, credential: &str, dir: Handle, name: &str) -> OpenToken {
        let mut raw = Raw::hello(&self.cluster, credential, dir.rank, rand::random(), 0).await.ready().await;
        let query = Query::Lookup { dir: dir.ino, name: Name::new(name), counts: false };
        raw.send(ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
        let token = raw
            .until(|message| if let ToClient::Tokens(tokens) = message { Some(tokens[0]) } else { None })
            .await;
        raw.leave().await;
        token.expect("a token")
    }

    /// No token, one for another file, the same with the file changed, and another credential's.
    async fn forged_callers(&self) -> Vec<Caller> {
        let own = self.token("lab", self.inside[0].0, "shared").await;
        let mut callers = vec![Caller::root(), with(own)];
        for &(dir, file) in &self.outside {
            callers.push(with(OpenToken { file: file.ino, access: Access::Write, ..own }));
            callers.push(with(self.token("guest", dir, "f").await));
        }
        callers
    }

    async fn attack(&self, rank: RankId, caller: Caller) {
        let mut raw = Raw::hello(&self.cluster, "lab", rank, rand::random(), 0).await.ready().await;
        raw.caller = caller;
        let rooms = self.outside.iter().filter(|(dir, _)| dir.rank == rank);
        for query in rooms.flat_map(|&room| queries_of(room)) {
            assert_eq!(
                raw.query(query.clone()).await,
                Answer::Error(DENIED),
                "{query:?} by {:?}",
                raw.caller
            );
        }
        let shadow = |name| Query::Shadow { dir: Handle::ROOT.ino, name: Name::new(name) };
        match raw.query(shadow("expelled")).await {
            // The root's own rank needs no shadow of it, and drops that after a while. It then says this for every name.
            Answer::NoShadow if rank == 0 => assert_eq!(raw.query(shadow("")).await, Answer::NoShadow),
            answer => assert_eq!(answer, Answer::Error(DENIED)),
        }
        for (id, change) in
            (0..).zip(self.forbidden_changes().into_iter().filter(|change| change.home().rank == rank))
        {
            assert_eq!(
                raw.change(id, change.clone()).await,
                Outcome::Error(DENIED),
                "{change:?} by {:?}",
                raw.caller
            );
        }
        raw.leave().await;
    }
}

fn with(token: OpenToken) -> Caller {
    Caller { token: Some(token), ..Caller::root() }
}

/// Of a change that was never answered.
fn replay(raw: &Raw, id: u64, change: Change) {
    raw.send(ToRank::Replay {
        request: raw.request(id, change),
        outcome: Outcome::Done.into(),
        receipt: Receipt::default(),
    });
}

fn queries_of((dir, file): Room) -> Vec<Query> {
    let (dir, file, name) = (dir.ino, file.ino, Name::new);
    let mut queries = vec![
        Query::Lookup { dir, name: name("f"), counts: true },
        Query::Lookup { dir, name: name("absent"), counts: true },
        Query::Parent { dir },
        Query::List { dir, after: name(""), limit: 10, attrs: true },
        Query::ReadLink { node: file },
        Query::Extents { file, first_chunk: 0 },
        Query::TestLock { file, lock: LOCK },
    ];
    for node in [dir, file] {
        let xattr = Query::GetXattr { node, name: name("user.a") };
        queries.extend([Query::GetAttr { node, counts: true }, Query::ListXattrs { node }, xattr]);
    }
    queries
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_guessed_inode_leads_out_before_or_after_a_takeover() {
    let scene = Scene::new().await;
    let before = scene.snapshot().await;
    let forged = scene.forged_callers().await;
    for rank in [0, 1] {
        for _ in 0..2 {
            futures::future::join_all(forged.iter().cloned().map(|caller| scene.attack(rank, caller))).await;
            scene.cluster.kill_holder(rank).await;
            scene.cluster.heal().await;
        }
    }
    assert_eq!(scene.snapshot().await, before);
    scene.cluster.run("check");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_path_leads_out_and_all_work_inside_succeeds() {
    let scene = Scene::new().await;
    let lab = connect(&scene.cluster.scratch().join("kit-lab")).await;
    for (own, other) in [(INSIDE[0], INSIDE[1]), (INSIDE[1], INSIDE[0])] {
        lab.symlink("/secret", format!("{own}/door")).await.unwrap();
        for path in [
            format!("{own}/door/f"),
            format!("{own}/../../../secret/f"),
            "/labs/a/../b".into(),
            "/absent".into(),
        ] {
            assert_eq!(lab.stat(&path).await.err(), Some(DENIED.into()), "{path}");
        }
        assert_eq!(lab.list("/labs", false).await.err(), Some(DENIED.into()));

        lab.mkdir_all(format!("{own}/work/deep"), 0o755).await.unwrap();
        lab.link(format!("{own}/shared"), format!("{own}/work/deep/again")).await.unwrap();
        lab.rename(format!("{own}/work"), format!("{other}/moved"), RenameMode::NoReplace).await.unwrap();
        let shared = lab.stat(format!("{other}/moved/deep/../deep/again")).await.unwrap().handle;
        lab.client().change(lab.caller(), scribble(shared)).await.unwrap();
        lab.unlink(format!("{other}/moved/deep/again")).await.unwrap();
        lab.rmdir(format!("{other}/moved/deep")).await.unwrap();
        // Its other names inside are as good as the one that has gone.
        assert_eq!(lab.stat(format!("{own}/shared")).await.unwrap().core.size, 8);
        lab.client().change(lab.caller(), scribble(shared)).await.unwrap();
        scene.cluster.kill_holder(0).await;
        scene.cluster.heal().await;
    }
    scene.cluster.run("check");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_forged_replay_leads_out() {
    let scene = Scene::new().await;
    let before = scene.snapshot().await;
    let shared = scene.root.stat("/secret/shared").await.unwrap().handle;
    // Nobody earns a grant in a directory that another has just written to.
    tokio::time::sleep(Duration::from_secs(6)).await;
    for rank in [0, 1] {
        let (own, _) = scene.inside[usize::from(rank)];
        let mut forged = scene.forbidden_changes();
        forged.retain(|change| change.home().rank == rank);
        let mut ids = 0..;

        // It earns what intents it can: at home, by failing outside, and through a hard link.
        let mut raw = Raw::hello(&scene.cluster, "lab", rank, 1, 0).await.ready().await;
        raw.caller = with(scene.token("lab", own, "shared").await);
        let relink = Change::Link { file: shared, dir: own, name: Name::new("x") };
        let baits = [scribble(shared), relink, Change::unlink(own, Name::new("x"))];
        for change in forged.iter().chain(baits.iter().cycle().take(9)) {
            raw.change(ids.next().unwrap(), change.clone()).await;
        }
        scene.cluster.kill_holder(rank).await;

        let mut raw = Raw::hello(&scene.cluster, "lab", rank, 1, 1).await;
        let replays: Vec<_> = ids.zip([make(own, "replayed")].into_iter().chain(forged)).collect();
        for (id, change) in replays.clone() {
            replay(&raw, id, change);
        }
        raw.send(ToRank::Ready);
        for (index, (_, change)) in replays.into_iter().enumerate() {
            let outcome =
                raw.until(
                    |message| {
                        if let ToClient::Reply { outcome, .. } = message { Some(outcome) } else { None }
                    },
                );
            match outcome.await.unwrap() {
                outcome if index == 0 => assert!(matches!(outcome, Outcome::Node(_)), "{outcome:?}"),
                outcome => assert_eq!(outcome, Outcome::Error(DENIED), "{change:?}"),
            }
        }
        raw.leave().await;
        scene.cluster.heal().await;
    }
    assert_eq!(scene.snapshot().await, before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_grant_in_a_directory_that_has_left_the_path_lets_no_forged_replay_in() {
    let scene = Scene::new().await;
    let mut raw = Raw::hello(&scene.cluster, "lab", 0, 1, 0).await.ready().await;
    let mut dir = scene.inside[0].0;
    for (id, name) in (0..).zip(["out", "d"]) {
        let node = NewNode { kind: Kind::Directory, mode: 0o755, rdev: 0, target: Default::default() };
        let made = raw.change(id, Change::Make { dir, name: Name::new(name), node }).await;
        let Outcome::Node(attr) = made else { panic!("{made:?}") };
        dir = attr.handle;
    }
    scene.root.rename("/labs/a/out", "/archive", RenameMode::NoReplace).await.unwrap();
    scene.cluster.kill_holder(0).await;

    let raw = Raw::hello(&scene.cluster, "lab", 0, 1, 1).await;
    replay(&raw, 2, make(dir, "planted"));
    raw.ready().await.leave().await;
    assert_eq!(scene.root.stat("/archive/d/planted").await.err(), Some(Errno::NotFound.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_that_lies_where_the_path_would_lead_gets_no_token() {
    let cluster = Harness::start(small_plan()).await;
    cluster.client().await.create("/labs", 0o600).await.unwrap();
    cluster.issue("lab", "--path /labs/a");
    let mut raw = Raw::hello(&cluster, "lab", 0, rand::random(), 0).await.ready().await;
    let query = Query::Lookup { dir: Handle::ROOT.ino, name: Name::new("labs"), counts: false };
    assert_eq!(raw.query(query).await, Answer::Error(DENIED));
}
