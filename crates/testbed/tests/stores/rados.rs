//! These need Ceph's programs, and fail without them. `scripts/test` installs them.

use std::{fs, process::Command, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use rankfs_store::{DataUser, Guard, Login, Store, StoreConfig, StoreError, conformance};
use rankfs_testbed::ceph::{DATA_POOL, LocalCeph, METADATA_POOL, OSDS, Options};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::tempdir;

use crate::{finish, processes::race_seals};

struct Running(LocalCeph);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.stop().unwrap();
    }
}

/// One test, because starting Ceph costs more than all of its parts.
#[test]
fn conforms_and_survives_faults() {
    let dir = tempdir().unwrap();
    let Running(ceph) = &Running(LocalCeph::new(dir.path()));
    ceph.start(&Options::default()).unwrap();
    let store = &*ceph.store_config().open_metadata().unwrap();

    finish(conformance::run(store));
    finish(conformance::no_version_comes_twice(store));
    race_seals(&ceph.store_config(), 5);
    the_data_key_cannot_reach_the_metadata(ceph);
    a_missing_pool_is_named(ceph);
    an_object_that_was_put_back_by_hand_can_be_used(dir.path(), ceph, store);
    a_blocklisted_connection_is_replaced(ceph, store);
    operations_wait_through_a_pause(ceph, store);
    a_full_pool_refuses_only_what_needs_space(ceph, store);
    nothing_is_lost_with_a_wiped_osd_and_a_restart(ceph, store);
}

#[test]
fn an_unreachable_cluster_is_an_error_not_a_hang() {
    let dir = tempdir().unwrap();
    let conf = dir.path().join("ceph.conf");
    assert!(refusal(StoreConfig::rados(&conf, "any")).contains("cannot read Ceph's configuration"));
    fs::write(&conf, "[global]\nmon_host = [v2:127.0.0.1:1]\nauth_client_required = none\n").unwrap();
    assert!(refusal(StoreConfig::rados(&conf, "any")).contains("check that its monitors are running"));
}

#[test]
fn a_name_that_cannot_be_looked_up_is_an_outage() {
    let dir = tempdir().unwrap();
    let conf = dir.path().join("ceph.conf");
    // A label of this length fails with no question to a name server.
    fs::write(
        &conf,
        format!("[global]\nmon_host = {}.invalid\nauth_client_required = none\n", "x".repeat(64)),
    )
    .unwrap();
    let error = StoreConfig::rados(&conf, "any").open_metadata().err();
    assert!(matches!(error, Some(rankfs_store::SetupError::Silent(_))), "{error:?}");
}

#[test]
fn a_folder_that_ceph_would_misread_is_refused() {
    let dir = tempdir().unwrap();
    let error = LocalCeph::new(dir.path().join("my cluster")).start(&Options::default()).unwrap_err();
    assert!(error.to_string().contains("a path with ' ' in it"), "{error}");
}

/// It has none of the attributes that hold a guard.
fn an_object_that_was_put_back_by_hand_can_be_used(
    dir: &std::path::Path,
    ceph: &LocalCeph,
    store: &dyn Store,
) {
    let StoreConfig::Rados { ceph_conf, .. } = ceph.store_config() else { unreachable!() };
    fs::write(dir.join("copy"), "four").unwrap();
    for name in ["put-back", "map-put-back"] {
        let mut rados = Command::new("rados");
        rados.arg("--conf").arg(&ceph_conf).args(["-p", METADATA_POOL, "put", name]).arg(dir.join("copy"));
        assert!(rados.status().unwrap().success());
    }
    let swap = || finish(store.swap("map-put-back", Guard { epoch: 0, position: 4 }, "next".into()));
    assert_eq!([swap(), swap()], [Ok(()), Err(StoreError::Refused)]);
    finish(store.swap("map-put-back", Guard { epoch: 0, position: 5 }, "last".into())).unwrap();
    assert_eq!(finish(store.guard("put-back")), Ok(Guard { epoch: 0, position: 4 }));
    finish(store.seal("put-back", 7)).unwrap();
    let append = |epoch, position| finish(store.append("put-back", Guard { epoch, position }, "+".into()));
    assert_eq!([append(6, 4), append(7, 3)], [Err(StoreError::Refused), Err(StoreError::Refused)]);
    assert_eq!([append(7, 4), append(7, 4)], [Ok(()), Err(StoreError::Refused)]);
    assert_eq!(finish(store.load("put-back")), Ok(("four+".into(), Guard { epoch: 7, position: 5 })));
}

fn refusal(config: StoreConfig) -> String {
    config.open_metadata().err().expect("it must not open").to_string()
}

fn the_data_key_cannot_reach_the_metadata(ceph: &LocalCeph) {
    let mut config = ceph.store_config().for_credential(StoreConfig::DEFAULT_CLIENT);
    let StoreConfig::Rados { ceph_conf, user: Some(name), keyring: Some(keyring), .. } = &config else {
        unreachable!()
    };
    let user = DataUser { name: name.clone(), pool: DATA_POOL.into(), writes: Some("block".into()) };
    let admin = Login { ceph_conf: ceph_conf.clone(), user: None, keyring: None };
    fs::write(keyring, user.create(&admin).unwrap()).unwrap();
    let data = config.open_data().unwrap();
    finish(data.create("block", 0, "contents".into())).unwrap();
    assert!(finish(data.space()).is_ok());
    let StoreConfig::Rados { data_pool, .. } = &mut config else { unreachable!() };
    *data_pool = METADATA_POOL.into();
    let intruder = config.open_data().unwrap();
    for error in [
        finish(intruder.load("conformance/journal")).err(),
        finish(intruder.delete("conformance/journal")).err(),
    ] {
        assert!(error.unwrap().to_string().contains("permission denied"));
    }
}

fn a_missing_pool_is_named(ceph: &LocalCeph) {
    assert!(refusal(StoreConfig::rados(ceph.conf_path(), "absent")).contains("has no pool \"absent\""));
}

/// The steps after this one run on the new connection.
fn a_blocklisted_connection_is_replaced(ceph: &LocalCeph, store: &dyn Store) {
    let run = |words: &str| {
        let output = Command::new("ceph").arg("--conf").arg(ceph.conf_path()).args(words.split(' ')).output();
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    finish(store.create("blocklisted", 1, Bytes::new())).unwrap();
    let sessions: Vec<serde_json::Value> = serde_json::from_slice(&run("tell mon.a sessions")).unwrap();
    for session in sessions.iter().filter(|it| it["entity_name"] == "client.rankfs-server") {
        let address = &session["addrs"]["addrvec"][0];
        run(&format!("osd blocklist add {}/{}", address["addr"].as_str().unwrap(), address["nonce"]));
    }
    let guard = Guard { epoch: 1, position: 0 };
    finish(async {
        while store.guard("blocklisted").await.is_ok() {}
        while let Err(error) = store.append("blocklisted", guard, "once".into()).await {
            assert!(matches!(error, StoreError::Unknown(_)), "{error}");
            store.pause(Duration::from_millis(100)).await;
        }
    });
    assert_eq!(finish(store.load("blocklisted")).unwrap().0, "once");
}

/// More are sent than librados would take without blocking this thread, and most are then dropped.
fn operations_wait_through_a_pause(ceph: &LocalCeph, store: &dyn Store) {
    let signal_all = |signal| {
        let pids = (0..OSDS).map(|id| Pid::from_raw(ceph.osd_pid(id).unwrap() as i32).unwrap());
        pids.for_each(|pid| kill_process(pid, signal).unwrap());
    };
    finish(store.create("paused", 1, "contents".into())).unwrap();
    signal_all(Signal::STOP);
    finish(store.pause(Duration::from_millis(500)));
    let mut reads: Vec<_> = (0..3000).map(|_| store.read("paused", 0, 1 << 16)).collect();
    assert!(reads.iter_mut().all(|read| read.now_or_never().is_none()));
    let kept: Vec<_> = reads.into_iter().step_by(100).collect();
    finish(store.pause(Duration::from_secs(1)));
    signal_all(Signal::CONT);
    assert!(finish(join_all(kept)).into_iter().all(|read| read == Ok("contents".into())));
}

fn a_full_pool_refuses_only_what_needs_space(ceph: &LocalCeph, store: &dyn Store) {
    finish(store.create("filling", 1, Bytes::new())).unwrap();
    finish(store.create("spare", 1, "contents".into())).unwrap();
    let mut guard = Guard { epoch: 1, position: 0 };
    let append_until = |guard: &mut Guard, wanted| {
        finish(async {
            loop {
                let outcome = store.append("filling", *guard, "x".into()).await;
                guard.position += u64::from(outcome.is_ok());
                if outcome == wanted {
                    return;
                }
                store.pause(Duration::from_millis(100)).await;
            }
        })
    };
    ceph.set_quota(METADATA_POOL, 1).unwrap();
    append_until(&mut guard, Err(StoreError::Full));
    assert_eq!(finish(store.create("more", 1, "x".into())), Err(StoreError::Full));
    assert_eq!(finish(store.space()).unwrap().free_bytes, 0);
    guard.epoch = 2;
    assert_eq!(finish(store.seal("filling", 2)), Ok(()));
    assert_eq!(finish(store.load("filling")), Ok(("x".repeat(guard.position as usize).into(), guard)));
    assert_eq!(finish(store.delete("spare")), Ok(()));
    ceph.set_quota(METADATA_POOL, 0).unwrap();
    append_until(&mut guard, Ok(()));
}

fn nothing_is_lost_with_a_wiped_osd_and_a_restart(ceph: &LocalCeph, store: &dyn Store) {
    let at = |position| Guard { epoch: 1, position };
    finish(store.create("lasting", 1, Bytes::new())).unwrap();
    finish(store.append("lasting", at(0), "before ".into())).unwrap();
    ceph.wipe_osd(1).unwrap();
    finish(store.append("lasting", at(7), "after".into())).unwrap();
    let pids = ceph.pids();
    ceph.stop().unwrap();
    assert!(pids.len() == 4 && ceph.pids().is_empty(), "{pids:?}");
    ceph.start(&Options::default()).unwrap();
    ceph.wait_until_clean().unwrap();
    assert_eq!(finish(store.load("lasting")), Ok(("before after".into(), at(12))));
}
