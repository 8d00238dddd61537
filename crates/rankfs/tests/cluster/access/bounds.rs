//! What a rank keeps for a client is bounded in bytes, and ends with the session.

use rankfs_proto::{
    Handle, Ino, Name,
    ops::{Change, Outcome, RenameMode},
    session::{Deferred, ToClient, ToRank, WINDOW},
    token::Receipt,
    validate::MAX_GROUPS,
};

use super::join;
use crate::harness::{Harness, Raw, eventually, make};

on_the_local_store!(
    changes_that_wait_fill_their_session_and_end_with_it,
    replays_that_would_not_fit_are_not_kept,
    an_enormous_name_goes_no_further_than_the_door,
);

const NOWHERE: Handle = Handle { ino: Ino(5), rank: 999 };

async fn blocked(cluster: &Harness) -> u64 {
    cluster.status().await.unwrap().ranks[0].status.as_ref().map_or(0, |it| it.counters.blocked_requests)
}

async fn changes_that_wait_fill_their_session_and_end_with_it(cluster: &mut Harness) {
    let mut raw = join(cluster, "client").await;
    raw.caller.groups = vec![1; MAX_GROUPS].into();
    for id in 0..100 {
        raw.send_change(id, Change::Link { file: NOWHERE, dir: Handle::ROOT, name: Name::new("x") });
    }
    let deferred = raw.until(|message| if let ToClient::Busy(it) = message { Some(it) } else { None }).await;
    assert_eq!(deferred, Some(Deferred::Change(63)), "each holds over 256 KiB, of the session's 16 MiB");
    raw.caller.groups.clear();
    assert!(matches!(raw.change(100, make(Handle::ROOT, "small")).await, Outcome::Node(_)));

    eventually("they wait", async || blocked(cluster).await >= 63).await;
    raw.leave().await;
    eventually("they are dropped", async || blocked(cluster).await == 0).await;
}

async fn replays_that_would_not_fit_are_not_kept(cluster: &mut Harness) {
    let mut raw = Raw::hello(cluster, "client", 0, 1, 0).await;
    raw.caller.groups = vec![1; MAX_GROUPS].into();
    for id in 0..WINDOW / 4 {
        let (request, outcome) = (raw.request(id, make(Handle::ROOT, "x")), Outcome::Done.into());
        raw.send(ToRank::Replay { request, outcome, receipt: Receipt::default() });
    }
    // Any hello is told the time.
    assert_eq!(raw.until(|it| Some(it).filter(|it| !matches!(it, ToClient::Time(_)))).await, None);
}

async fn an_enormous_name_goes_no_further_than_the_door(cluster: &mut Harness) {
    let mut raw = join(cluster, "client").await;
    let (from_name, to_name) = (Name::new("x"), Name::new(vec![b'x'; 1 << 20]));
    let mode = RenameMode::Replace;
    raw.send_change(0, Change::rename((Handle::ROOT, from_name), (NOWHERE, to_name), mode));
    assert_eq!(raw.until(Some).await, None);
}
