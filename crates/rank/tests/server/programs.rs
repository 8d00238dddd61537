//! Whom a rank believes that it runs a program, and for how long.

use rankfs_proto::{
    Caller, Identity, Ino, Role,
    control::{Control, Vouched},
    machine::Conn,
    ops::{Answer, ProgramUse::Run, Query, Running},
    session::{MAX_PROGRAMS, ToClient, ToRank},
    time::EVICT_AFTER,
    token::{Access, ClusterKey},
};
use rankfs_store::MemoryStore;

use crate::rig::Rig;

/// The rank does not care what kind of inode it is.
const FILE: Ino = Ino::ROOT;
const RUNS: ToRank = ToRank::Uses { file: FILE, how: Run, token: None };

fn rig() -> (Rig, Conn, Conn) {
    let mut rig = Rig::holder(&MemoryStore::new());
    let [writer, runner] = [(); 2].map(|()| rig.join(0, 1));
    rig.run(100);
    (rig, writer, runner)
}

fn is_running(rig: &mut Rig, asker: Conn) -> bool {
    ask(rig, asker) != Running::No
}

fn ask(rig: &mut Rig, asker: Conn) -> Running {
    rig.told.remove(&asker);
    let query = Query::IsRunning { file: FILE, how: Run };
    rig.say(asker, ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
    rig.run(100);
    let answer = rig.told[&asker].iter().find_map(|told| match *told {
        ToClient::Answer { answer: Answer::IsRunning(is_running), .. } => Some(is_running),
        _ => None,
    });
    answer.unwrap()
}

#[test]
fn a_runner_is_told_once_and_does_not_block_itself() {
    let (mut rig, writer, runner) = rig();
    rig.say(runner, RUNS);
    assert!(!is_running(&mut rig, runner));
    assert!(is_running(&mut rig, writer) && is_running(&mut rig, writer));
    assert_eq!(
        rig.told[&runner].iter().filter(|it| matches!(it, ToClient::ProgramWanted(FILE, Run))).count(),
        1
    );
    rig.say(runner, ToRank::UsesNoMore(FILE, Run));
    assert!(!is_running(&mut rig, writer));
}

#[test]
fn a_run_is_in_doubt_until_its_runner_answers() {
    let (mut rig, writer, runner) = rig();
    rig.say(runner, RUNS);
    rig.say(runner, RUNS);
    assert_eq!([(); 2].map(|()| ask(&mut rig, writer)), [Running::Yes, Running::Perhaps]);
    rig.say(runner, RUNS);
    assert_eq!(ask(&mut rig, writer), Running::Yes);
}

#[test]
fn a_run_ends_with_a_new_connection_or_a_long_silence() {
    let (mut rig, writer, first) = rig();
    rig.say(first, RUNS);
    let second = rig.rejoin(first);
    rig.run(100);
    assert!(!is_running(&mut rig, writer));

    rig.say(second, RUNS);
    let blocked_for = (0..100).take_while(|_| {
        // Silence counts only while the holder hears its monitors.
        rig.order("old", 1, |_| {});
        rig.run(900);
        is_running(&mut rig, writer)
    });
    let seconds = blocked_for.count() as u64;
    assert!(seconds.abs_diff(EVICT_AFTER.as_secs()) <= 2, "{seconds} s");
}

#[test]
fn a_session_is_believed_only_of_so_many_programs() {
    let (mut rig, writer, runner) = rig();
    for file in (1000..).take(MAX_PROGRAMS).map(Ino).chain([FILE]) {
        rig.say(runner, ToRank::Uses { file, how: Run, token: None });
    }
    assert!(!is_running(&mut rig, writer));
}

#[test]
fn a_confined_credential_blocks_only_what_it_could_read() {
    let (mut rig, writer, _) = rig();
    let lab =
        rig.join_as(Identity { path: Some("/lab".into()), ..Identity::unrestricted(Role::Client, "lab") });
    rig.run(100);
    let token = |name, file, access| Some(ClusterKey::default().open_token(name, file, access));
    for (token, is_believed) in [
        (None, false),
        (token("other", FILE, Access::Read), false),
        (token("lab", Ino(1000), Access::Read), false),
        (token("lab", FILE, Access::Attributes), false),
        (token("lab", FILE, Access::Read), true),
    ] {
        rig.say(lab, ToRank::Uses { file: FILE, how: Run, token });
        assert_eq!(is_running(&mut rig, writer), is_believed, "{token:?}");
    }
}

#[test]
fn the_status_names_a_silent_rival_while_somebody_waits_for_it() {
    let (mut rig, writer, runner) = rig();
    rig.say(runner, RUNS);
    let mut is_named_after = |seconds: u32, asks: bool| {
        for _ in 0..2 * seconds {
            rig.order("old", 1, |_| {});
            rig.run(400);
            assert!(!asks || is_running(&mut rig, writer));
        }
        let waits = &rig.beacons.last().unwrap().status.as_ref().unwrap().waiting_for;
        waits.iter().any(|it| it.starts_with("client ") && it.contains("a program"))
    };
    assert_eq!(
        [is_named_after(2, true), is_named_after(6, true), is_named_after(4, false)],
        [false, true, false]
    );
}

/// It cannot reach the holder, and lives.
#[test]
fn a_runner_that_a_monitor_vouches_for_keeps_its_program_busy() {
    let (mut rig, writer, runner) = rig();
    rig.say(runner, RUNS);
    let Conn::Accepted(secret) = runner else { unreachable!() };
    let clients = vec![(ClusterKey::default().client_id("client", secret), None)];
    for second in 0..2 * EVICT_AFTER.as_secs() {
        rig.order("old", 1, |_| {});
        let vouched = Vouched { clients: clients.clone(), limits: None };
        rig.say(*rig.dialed.last().unwrap(), Control::Vouch(vec![vouched]));
        rig.run(900);
        assert!(is_running(&mut rig, writer), "it was free after {second} s");
    }
}

#[test]
#[should_panic(expected = "B252 is open")]
fn a_silent_runner_keeps_its_program_busy() {
    let (mut rig, writer, runner) = rig();
    rig.say(runner, RUNS);
    for _ in 0..60 {
        rig.order("old", 1, |_| {});
        rig.run(900);
        assert!(is_running(&mut rig, writer), "B252 is open");
    }
}
