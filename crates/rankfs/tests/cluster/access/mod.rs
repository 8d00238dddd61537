//! A credential allows what it says and no more, whatever its holder sends.

mod bounds;
pub mod ceph_keys;
mod paths;

use std::{fs, os::unix::fs::PermissionsExt};

use rankfs_admin::Admin;
use rankfs_client::{Error, Paths};
use rankfs_proto::{
    Caller, Errno, Handle, Message, Name, Role,
    content::{Data, Extent},
    control::{Action, Beacon, Control, Duty, Reach, ServerId, Standing},
    lock::{FileLock, LockMode},
    manage::Manage,
    ops::{Answer, Change, Outcome, Query, RenameMode, SetAttr, Write, XattrMode},
    session::{ToClient, ToRank, WINDOW},
};

use crate::harness::{Harness, Load, Raw, connect, eventually, fails, make, succeeds};

on_the_local_store!(
    a_read_only_client_changes_nothing,
    a_squashed_root_cannot_touch_roots_files,
    a_squashed_client_reads_nothing_that_only_root_could,
    a_squashed_client_gets_no_token_from_a_directory_that_it_may_only_list,
    a_removed_sealed_tree_stays_closed_or_open_to_a_squashed_client,
    no_other_user_can_enter_the_local_store,
    a_revoked_client_is_cut_off_for_good,
    nobody_takes_anothers_session_or_role,
    the_status_shows_no_path_to_a_stranger_or_to_a_limited_credential,
    a_flooding_client_starves_nobody,
);

fn scribble(file: Handle) -> Change {
    let extents = vec![Extent { offset: 0, data: Data::Inline("scribble".into()) }];
    Change::Write { file, write: Write { extents, ..Write::default() } }
}

/// Every way to change `file`, which is `f` in `dir`, or `dir` itself, which also has the directory `d`.
fn changes_to(dir: Handle, file: Handle) -> Vec<Change> {
    let name = Name::new;
    let mut changes = vec![
        make(dir, "new"),
        Change::unlink(dir, name("f")),
        Change::rmdir(dir, name("d")),
        rename((dir, "f"), (dir, "g"), RenameMode::Replace),
        Change::Link { file, dir, name: name("g") },
        scribble(file),
        Change::SetAttr { node: file, set: SetAttr { size: Some(9), opened: true, ..SetAttr::default() } },
    ];
    for node in [dir, file] {
        changes.push(Change::SetAttr { node, set: SetAttr { mode: Some(0o777), ..SetAttr::default() } });
        changes.push(Change::SetXattr {
            node,
            name: name("user.a"),
            value: Some("b".into()),
            mode: XattrMode::Any,
        });
    }
    changes
}

fn rename((from_dir, from): (Handle, &str), (to_dir, to): (Handle, &str), mode: RenameMode) -> Change {
    Change::rename((from_dir, Name::new(from)), (to_dir, Name::new(to)), mode)
}

/// Makes the directory that [`changes_to`] expects, and returns it and its file.
async fn furnish(fs: &Paths, dir: &str) -> (Handle, Handle) {
    fs.mkdir_all(format!("{dir}/d"), 0o755).await.unwrap();
    let file = fs.create(format!("{dir}/f"), 0o600).await.unwrap().outcome.handle;
    (fs.stat(dir).await.unwrap().handle, file)
}

async fn join(cluster: &Harness, credential: &str) -> Raw {
    Raw::hello(cluster, credential, 0, rand::random(), 0).await.ready().await
}

async fn a_read_only_client_changes_nothing(cluster: &mut Harness) {
    let (dir, file) = furnish(&cluster.client().await, "/dir").await;
    let reader = connect(&cluster.issue("reader", "--read-only")).await;
    assert_eq!(reader.list("/dir", true).await.unwrap().len(), 2);

    let mut raw = join(cluster, "reader").await;
    let reserve = Change::ReserveBlocks { rank: 0, count: 1 };
    for (id, change) in (0..).zip(changes_to(dir, file).into_iter().chain([reserve])) {
        assert_eq!(raw.change(id, change.clone()).await, Outcome::Error(Errno::ReadOnly), "{change:?}");
    }
}

async fn a_squashed_root_cannot_touch_roots_files(cluster: &mut Harness) {
    let root = cluster.client().await;
    let (dir, file) = furnish(&root, "/dir").await;
    root.mkdir("/tmp", 0o1777).await.unwrap();
    let squashed = connect(&cluster.issue("guest", "--root-squash")).await;
    let own = squashed.create("/tmp/own", 0o000).await.unwrap().outcome;
    assert_eq!((own.core.uid, own.core.gid), (65534, 65534));
    // As through a descriptor that was opened before a chmod.
    squashed.client().change(&Caller::root(), scribble(own.handle)).await.unwrap();

    let mut raw = join(cluster, "guest").await;
    let give_away = Change::SetAttr { node: own.handle, set: SetAttr { uid: Some(0), ..SetAttr::default() } };
    for (id, change) in (0..).zip(changes_to(dir, file).into_iter().chain([give_away])) {
        let outcome = raw.change(id, change.clone()).await;
        assert!(
            matches!(outcome, Outcome::Error(Errno::Denied | Errno::NotPermitted)),
            "{change:?}: {outcome:?}"
        );
    }
    assert_eq!(
        raw.query(Query::Extents { file: file.ino, first_chunk: 0 }).await,
        Answer::Error(Errno::Denied)
    );
    assert_eq!(raw.query(Query::Layouts { files: vec![file.ino] }).await, Answer::Layouts(Vec::new()));
}

async fn a_squashed_client_reads_nothing_that_only_root_could(cluster: &mut Harness) {
    let root = cluster.client().await;
    root.mkdir("/closed", 0o700).await.unwrap();
    let below = root.mkdir("/closed/below", 0o755).await.unwrap().outcome.handle;
    let squashed = connect(&cluster.issue("guest", "--root-squash")).await;
    assert_eq!(squashed.stat("/closed").await.unwrap().core.mode, 0o700);
    let (mut raw, denied) = (join(cluster, "guest").await, Answer::Error(Errno::Denied));
    for (path, mode) in
        [("/closed/f", 0o644), ("/closed/below/f", 0o644), ("/drop", 0o622), ("/run", 0o711), ("/all", 0o644)]
    {
        let file = root.create(path, mode).await.unwrap().outcome.handle.ino;
        let is_denied = raw.query(Query::Extents { file, first_chunk: 0 }).await == denied;
        assert_eq!(is_denied, path != "/all", "{path}");
    }
    assert_eq!(
        raw.query(Query::Lookup { dir: below.ino, name: Name::new("f"), counts: false }).await,
        denied
    );
}

async fn a_squashed_client_gets_no_token_from_a_directory_that_it_may_only_list(cluster: &mut Harness) {
    let root = cluster.client().await;
    cluster.issue("guest", "--root-squash");
    let mut raw = join(cluster, "guest").await;
    for (path, mode, tokens) in [("/open", 0o755, 1), ("/closed", 0o744, 0)] {
        let dir = root.mkdir(path, mode).await.unwrap().outcome.handle.ino;
        root.create(format!("{path}/f"), 0o644).await.unwrap();
        let query = Query::List { dir, after: Name::default(), limit: 10, attrs: false };
        raw.send(ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
        let mut given = 0;
        let answer = raw.until(|message| {
            given += usize::from(matches!(message, ToClient::Tokens(_)));
            if let ToClient::Answer { answer, .. } = message { Some(answer) } else { None }
        });
        assert!(matches!(answer.await, Some(Answer::Page { .. } | Answer::Directory(Some(_)))));
        assert_eq!(given, tokens, "{path}");
    }
}

async fn a_removed_sealed_tree_stays_closed_or_open_to_a_squashed_client(cluster: &mut Harness) {
    let root = cluster.client().await;
    for (path, mode, is_denied) in [("/open", 0o755, false), ("/closed", 0o700, true)] {
        let dir = root.mkdir(path, mode).await.unwrap().outcome.handle;
        let top = root.mkdir(format!("{path}/tree"), 0o755).await.unwrap().outcome.handle;
        let file = root.create(format!("{path}/tree/f"), 0o644).await.unwrap().outcome.handle.ino;
        root.client().seal(&Caller::root(), top, &Default::default()).await.unwrap();
        let _held = root.client().hold(top.ino);
        root.client().remove_sealed(&Caller::root(), dir, b"tree").await.unwrap();
        // A session that ignores the census would hold up the next seal, so each one leaves.
        let name = format!("guest{mode}");
        cluster.issue(&name, "--root-squash");
        let mut raw = Raw::hello(cluster, &name, 0, mode.into(), 0).await.ready().await;
        let answer = raw.query(Query::Extents { file, first_chunk: 0 }).await;
        assert_eq!(answer == Answer::Error(Errno::Denied), is_denied, "{path}: {answer:?}");
        raw.leave().await;
    }
}

async fn no_other_user_can_enter_the_local_store(cluster: &mut Harness) {
    let mode = fs::metadata(cluster.dir().join("store/metadata")).unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0);
}

async fn a_revoked_client_is_cut_off_for_good(cluster: &mut Harness) {
    let kit = cluster.issue("laptop", "");
    let (laptop, mut raw) = (connect(&kit).await, join(cluster, "laptop").await);
    laptop.create("/before", 0o644).await.unwrap().into_safe().await.unwrap();
    cluster.refuses("credential revoke lapdog", "no credential is called lapdog");
    cluster.refuses("credential revoke admin", "would lock out");
    cluster.run("credential revoke laptop");
    assert!(
        cluster
            .run("credential list")
            .lines()
            .any(|line| line.starts_with("laptop") && line.ends_with("REVOKED"))
    );

    assert_eq!(raw.until(Some).await, None);
    let late = crate::harness::within("the client learns", laptop.create("/after", 0o644)).await;
    assert!(matches!(late, Err(Error::Refused(_) | Error::Lost(_))), "{:?}", late.err());
    cluster.kill_all().await;
    cluster.heal().await;
    let answer = Raw::hello(cluster, "laptop", 0, rand::random(), 0).await.until(Some).await;
    assert!(
        matches!(&answer, Some(ToClient::Refused { reason }) if reason.contains("revoked")),
        "{answer:?}"
    );
    fails(&kit, "fs ls", "revoked");
    assert_eq!(cluster.run("fs ls"), "before\n");
}

async fn the_status_shows_no_path_to_a_stranger_or_to_a_limited_credential(cluster: &mut Harness) {
    let load = Load::start(cluster.dir(), "/patient-4711").await;
    let kits = [("lab", "--path /lab"), ("guest", "--root-squash")]
        .map(|(name, limits)| cluster.issue(name, limits));
    let is_shown = || cluster.run("status --json").contains("patient-4711");
    eventually("root sees the busy directory before and after the others look", async || {
        let was_shown = is_shown();
        let mut seen: Vec<_> = kits.iter().map(|kit| succeeds(kit, "status --json")).collect();
        seen.push(crate::operating::get(cluster, "/status.json"));
        assert!(!seen.iter().any(|status| status.contains("patient-4711")), "{seen:?}");
        was_shown && is_shown() && seen.iter().all(|status| status.contains("hot_subtrees"))
    })
    .await;
    load.finish().await;
}

async fn nobody_takes_anothers_session_or_role(cluster: &mut Harness) {
    let kit = cluster.issue("thief", "");
    let mut victim = Raw::join(cluster, 7, 0).await;
    let answer = Raw::hello(cluster, "thief", 0, 7, 1).await.until(Some).await;
    assert!(matches!(answer, Some(ToClient::Refused { .. })), "{answer:?}");
    assert!(matches!(victim.change(0, make(Handle::ROOT, "mine")).await, Outcome::Node(_)));

    // It says all that the victim said of itself, and is still another client to the file's locks.
    let Outcome::Node(file) = victim.change(1, make(Handle::ROOT, "lock")).await else { panic!("no file") };
    let lock = |mode| Change::Lock { file: file.handle, lock: FileLock { mode, ..paths::LOCK } };
    assert_eq!(victim.change(2, lock(LockMode::Exclusive)).await, Outcome::Done);
    let mut double = Raw::hello(cluster, "thief", 0, 1 << 64 | 7, 0).await.ready().await;
    double.change(0, lock(LockMode::Unlock)).await;
    assert_eq!(double.change(1, lock(LockMode::Exclusive)).await, Outcome::Error(Errno::Again));

    let mut thief = join(cluster, "thief").await;
    for query in [
        Query::Rows { from: Default::default() },
        Query::Manage(Manage::Evict { client: 7, up_to_session: u64::MAX }),
    ] {
        assert_eq!(thief.query(query).await, Answer::Error(Errno::NotPermitted));
    }
    let spread = Change::Spread { dir: Handle::ROOT, on: true };
    assert_eq!(thief.change(0, spread).await, Outcome::Error(Errno::NotPermitted));

    let before = cluster.status().await.unwrap();
    for credential in ["thief", "server"] {
        let act =
            Admin::open_as(cluster.dir(), credential).unwrap().act(Action::Fail { rank: 0, epoch: 1 }).await;
        assert!(act.unwrap_err().to_string().contains("not an administrator's"));
    }
    let gossip = || Control::Gossip("?".into());
    for (credential, message) in
        [("thief", beacon()), ("admin", beacon()), ("thief", gossip()), ("server", gossip())]
    {
        let mut raw = Raw::dial_as(cluster, credential, before.monitors[0].address.clone(), Role::Monitor);
        raw.send(message);
        assert_eq!(raw.until(Some).await, None);
    }
    // A file's name gives no role.
    fs::copy(kit.join("credentials/client.pem"), kit.join("credentials/server.pem")).unwrap();
    fails(&kit, "server --listen 127.0.0.1:0", "is a client's credential");
    fails(&kit, "credential issue another", "lacks the authority's key");
    let after = cluster.status().await.unwrap();
    assert_eq!((after.ranks[0].epoch, after.standbys.len()), (before.ranks[0].epoch, before.standbys.len()));
}

fn beacon() -> Control {
    let duty = Duty::Standby { following: Some(0), warm: true };
    Control::Beacon(Box::new(Beacon {
        rack: None,
        replayed: None,
        stood_still: Default::default(),
        stolen_percent: 0,
        reached: None,
        counts_silence: false,
        paths: Default::default(),
        server: ServerId { name: "impostor".into(), incarnation: 1, address: "127.0.0.1:1".into() },
        build: String::new(),
        level: Default::default(),
        pid: 1,
        serial: 1,
        orders_version: 0,
        standing: Standing {
            duty,
            store: Reach::Steady,
            cannot_reach: None,
            reaches: vec![],
            hears_monitors: true,
            stopping: false,
        },
        status: None,
        progress: String::new(),
        trouble: None,
    }))
}

async fn a_flooding_client_starves_nobody(cluster: &mut Harness) {
    let mut load = Load::start(cluster.dir(), "/flood").await;
    let flooding = async {
        loop {
            // Far past its window, and never waiting for an answer.
            let mut raw = join(cluster, "client").await;
            for id in 0..4 * WINDOW {
                let query = Query::List {
                    dir: Handle::ROOT.ino,
                    after: Name::default(),
                    limit: u32::MAX,
                    attrs: true,
                };
                raw.send(Message::from(ToRank::Query { id, caller: Caller::root(), query, snapshot: None }));
                raw.send_change(id, make(Handle::ROOT, &id.to_string()));
            }
            raw.until(|_| None::<()>).await;
        }
    };
    let both_get_on = async {
        let requests = async || {
            cluster.status().await.unwrap().ranks[0].status.as_ref().map_or(0, |s| s.counters.queries_total)
        };
        eventually("the flood is under way", async || requests().await > 4 * WINDOW).await;
        load.advance(20).await;
    };
    tokio::select! { () = flooding => {}, () = both_get_on => {} }
    load.finish().await;
    assert_eq!(cluster.status().await.unwrap().ranks[0].epoch, 1);
}
