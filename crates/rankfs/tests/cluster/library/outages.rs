//! What takes a lease, an eviction or a minute to happen. These mostly wait, so they all run at once.

use std::time::Duration;

use rankfs_client::{Ending, Error, Lost, Paths, Reply, Result};
use rankfs_proto::{Attr, Handle, ops::RenameMode, time::EVICT_AFTER};
use tokio::time::{Instant, sleep_until, timeout};

use super::{coherence, rig::*};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_waits() {
    tokio::join!(
        jobs_run_while_rank_0_is_down_for_a_minute(),
        a_client_that_dies_with_the_server_blocks_only_its_own_until_it_is_evicted(),
        a_client_that_returns_after_40_seconds_loses_nothing(),
        a_holder_that_gets_no_time_to_run_is_not_dialed_again(),
        async {
            coherence::a_client_that_is_cut_off_stops_using_its_cache().await;
            coherence::a_client_that_reaches_only_a_deposed_server_reads_nothing_old().await;
        }
    );
}

/// One step of a job, by absolute paths, with a directory rename that needs no other rank.
async fn job_step(paths: &Paths, home: &str, name: &str) {
    let (work, done) = (format!("{home}/work/{name}"), format!("{home}/done/{name}"));
    paths.mkdir(&work, 0o755).await.unwrap();
    paths.create(format!("{work}/out"), 0o644).await.unwrap().safe().await.unwrap();
    paths.rename(&work, &done, RenameMode::NoReplace).await.unwrap().safe().await.unwrap();
    assert!(exists(paths, &format!("{done}/out")).await && !exists(paths, &work).await);
}

/// Rank 0 is first silent and then dead, and there is no standby, so whatever needed it would hang.
async fn jobs_run_while_rank_0_is_down_for_a_minute() {
    let rig = Rig::start(3, 0).await;
    let homes = ["/data/projects/one", "/data/projects/two"];
    let mut jobs = Vec::new();
    for (home, rank) in homes.into_iter().zip(1..) {
        rig.dir_on(home, rank).await;
        let paths = rig.client().await;
        paths.mkdir(format!("{home}/work"), 0o755).await.unwrap();
        paths.mkdir(format!("{home}/done"), 0o755).await.unwrap();
        jobs.push((paths, home));
    }
    let (holder, failed_at) = (rig.holder(0).await.unwrap(), Instant::now());
    rig.pause(&holder);
    for second in 1..=60 {
        if second == 30 {
            rig.kill(&holder).await;
        }
        if second == 15 || second == 45 {
            jobs.push((rig.client().await, homes[1]));
        }
        for (job, (paths, home)) in jobs.iter().enumerate() {
            soon(job_step(paths, home, &format!("{job}-{second}"))).await;
        }
        sleep_until(failed_at + Duration::from_secs(second)).await;
    }
    let usage = jobs[0].0.client().usage(jobs[0].0.caller()).await.unwrap();
    assert!(usage.silent_ranks >= 1 && usage.inodes > 240, "{usage:?}");

    rig.start_node(&holder).unwrap();
    soon(jobs[0].0.create("/data/back", 0o644)).await.unwrap();
    assert!(jobs.iter().all(|(paths, _)| paths.client().stats().evictions == 0));
}

/// More handshakes would only lengthen its queue.
async fn a_holder_that_gets_no_time_to_run_is_not_dialed_again() {
    let rig = Rig::start(1, 0).await;
    let paths = rig.client().await;
    paths.create("/before", 0o644).await.unwrap();
    let (holder, dials) = (rig.holder(0).await.unwrap(), paths.client().stats().dials);
    rig.pause(&holder);
    let resume = async {
        pause(20_000).await;
        rig.resume(&holder);
    };
    tokio::join!(paths.create("/meanwhile", 0o644), resume).0.unwrap();
    assert_eq!(paths.client().stats().dials, dials);
}

/// A client that has read in `/read`, locked `/locked`, and is busy creating in `/own` when it freezes and
/// the server dies.
struct Accident {
    rig: Rig,
    victim: Freezable,
    frozen: std::sync::mpsc::Sender<()>,
    creates: Job<Vec<Result<Reply<Attr>>>>,
    locked: Handle,
    at: Instant,
}

#[derive(PartialEq)]
enum Witness {
    Lives,
    Restarts,
}

impl Accident {
    async fn happen(witness: Witness) -> Accident {
        let rig = Rig::start(1, 1).await;
        let named = rig.wait_for(|status| Some(status.witnesses_of(&status.ranks[0]).first()?.to_string()));
        let standby = named.await.unwrap();
        rig.dir_on("/read", 0).await;
        rig.dir_on("/free", 0).await;
        let locked = rig.admin.create("/locked", 0o666).await.unwrap().outcome.handle;
        let victim = Freezable::connect(&rig).await;
        let paths = victim.paths.clone();
        coherence::cache_absence(&paths, "/read", "new").await;
        assert!(try_lock(&paths, locked).await);
        paths.mkdir("/own", 0o777).await.unwrap();
        let creates = Job::start_on(&victim.runtime, async move |running| {
            let mut replies = Vec::new();
            while running.still().await {
                let batch = (replies.len()..).take(8).map(|n| paths.create(format!("/own/{n}"), 0o644));
                replies.extend(futures::future::join_all(batch).await);
            }
            replies
        });
        let holder = rig.holder(0).await.unwrap();
        soon(async {
            while victim.paths.client().stats().early_replies < 100 {
                pause(1).await;
            }
        })
        .await;
        // The server stops first, so that it cannot notice the client's silence and end its intent.
        rig.pause(&holder);
        let (frozen, at) = (victim.freeze().await, Instant::now());
        if witness == Witness::Restarts {
            rig.restart(&standby).await.unwrap();
        }
        rig.kill(&holder).await;
        Accident { rig, victim, frozen, creates, locked, at }
    }
}

async fn a_client_that_dies_with_the_server_blocks_only_its_own_until_it_is_evicted() {
    let Accident { rig, victim, frozen, creates, locked, at } = Accident::happen(Witness::Restarts).await;
    let mut ends = victim.paths.client().session_ends();
    let other = rig.client().await;
    soon(other.create("/free/f", 0o644)).await.unwrap().safe().await.unwrap();
    assert!(!soon(exists(&other, "/read/new")).await);
    soon(other.create("/read/new", 0o644)).await.unwrap();
    assert!(!try_lock(&other, locked).await, "all that was served before the eviction");

    let survivors = soon(names(&other, "/own")).await;
    assert!(at.elapsed() >= EVICT_AFTER, "its directory was read after {:?}", at.elapsed());
    assert!(soon(try_lock(&other, locked)).await);

    drop(frozen);
    let replies = creates.stop().await;
    let end = soon(ends.recv()).await.unwrap();
    assert_eq!((end.why, victim.paths.client().is_live(end.session)), (Ending::Evicted, false));
    let present = names(&other, "/own").await;
    assert!(survivors.iter().all(|name| present.contains(name)));
    for (n, reply) in replies.into_iter().enumerate() {
        let kept = match reply {
            Ok(reply) => soon(reply.safe()).await.is_ok(),
            Err(Error::Lost(Lost::Discarded) | Error::Stopped) => false,
            Err(error) => panic!("{error}"),
        };
        assert_eq!(present.contains(&n.to_string()), kept, "the client was told wrongly of /own/{n}");
    }
    // Whatever became of those, it has lost its lock.
    assert_eq!(victim.paths.client().sync().await, Err(Error::Stopped));
    assert_eq!(victim.paths.create("/own/again", 0o644).await.err(), Some(Error::Stopped));
    soon(rig.client().await.create("/own/again", 0o644)).await.unwrap().safe().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_a_witness_nobody_waits_for_a_client_that_dies_with_the_server() {
    let Accident { rig, victim, frozen, creates, .. } = Accident::happen(Witness::Lives).await;
    let answered = victim.paths.client().stats().early_replies;
    let listed = soon(names(&rig.client().await, "/own")).await;
    assert!(
        listed.len() as u64 >= answered - 1,
        "one reply made the directory, and the others are {listed:?}"
    );
    rig.wait_for_counters(0, |it| {
        (it.absent_sessions, it.sessions_owing_replays, it.evictions_total) == (1, 0, 0)
    })
    .await;

    drop(frozen);
    let replies = creates.stop().await;
    soon(victim.paths.client().sync()).await.unwrap();
    assert!(replies.iter().all(Result::is_ok));
    assert_eq!(names(&rig.admin, "/own").await.len(), replies.len());
}

async fn a_client_that_returns_after_40_seconds_loses_nothing() {
    let Accident { rig, victim, frozen, creates, locked, at } = Accident::happen(Witness::Restarts).await;
    let other = rig.client().await;
    let listed = timeout(Duration::from_secs(40).saturating_sub(at.elapsed()), names(&other, "/own")).await;
    assert!(listed.is_err(), "its directory was read without its early replies");
    drop(frozen);

    let replies = creates.stop().await;
    soon(victim.paths.client().sync()).await.unwrap();
    let listed = other.list("/own", false).await.unwrap();
    assert_eq!(listed.len(), replies.len());
    for entry in listed {
        let reply = replies[entry.name.to_string().parse::<usize>().unwrap()].as_ref().unwrap();
        assert_eq!(reply.outcome.handle, entry.entry.handle);
    }
    assert!(!try_lock(&other, locked).await);
    assert_eq!(victim.paths.client().stats().evictions, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_that_is_given_up_while_its_rank_is_down_leaves_nothing_behind() {
    let rig = Rig::start(1, 0).await;
    let paths = rig.client().await;
    rig.kill(&rig.holder(0).await.unwrap()).await;
    assert!(timeout(Duration::from_millis(50), exists(&paths, "/name")).await.is_err());
    assert_eq!(paths.client().open_calls(), 0);
}
