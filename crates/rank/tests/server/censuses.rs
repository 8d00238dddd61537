//! Whom a census waits for, and for how long.

use std::collections::BTreeSet;

use rankfs_proto::{
    Caller, Handle, Identity, Ino, Kind, Name, Role,
    machine::Conn,
    ops::{Answer, Change, NewNode, Outcome, Query},
    seal::{SealStep, Writers},
    session::{Acked, MAX_CANDIDATES, Request, ToClient, ToRank},
    token::{Access, ClusterKey, OpenToken},
};
use rankfs_store::MemoryStore;

use crate::rig::Rig;

pub fn inodes(rig: &Rig) -> u64 {
    rig.beacons.last().unwrap().status.as_ref().unwrap().counters.inodes
}

/// Makes files and removes them, with the requests from `2 * first` on.
pub fn make_orphans(rig: &mut Rig, conn: Conn, first: u64, count: u64) {
    let (dir, name) = (Handle::ROOT, Name::new("f"));
    let node = NewNode { kind: Kind::File, mode: 0o644, rdev: 0, target: Default::default() };
    let changes = [Change::Make { dir, name: name.clone(), node }, Change::unlink(dir, name)];
    for (id, change) in (2 * first..2 * (first + count)).zip(changes.into_iter().cycle()) {
        let (acked, caller) = (Acked { below: id, except: vec![] }, Caller::root());
        let (released, kept, proviso) = Default::default();
        rig.say(conn, ToRank::Change(Request { id, acked, caller, change, released, kept, proviso }));
        while !rig.told[&conn]
            .iter()
            .rev()
            .take(3)
            .any(|told| matches!(*told, ToClient::Reply { id: it, .. } if it == id))
        {
            rig.run(1);
        }
    }
    rig.run(1000);
}

/// Returns how many questions there were.
fn answer(rig: &mut Rig, conn: Conn, is_held: impl Fn(Ino) -> bool) -> usize {
    let (mut questions, mut open) = (0, Vec::new());
    for told in rig.told.remove(&conn).unwrap_or_default() {
        match told {
            ToClient::Candidates(candidates) => {
                open = candidates.iter().filter(|&ino| is_held(ino)).collect()
            }
            ToClient::Census(census) => {
                rig.say(conn, ToRank::Holding { census, open: open.clone() });
                questions += 1;
            }
            _ => {}
        }
    }
    questions
}

pub fn renew(rig: &mut Rig, conn: Conn) {
    rig.say(conn, ToRank::Renew { sent: rig.now.instant, acked: <_>::default() });
}

fn confined(name: &str, path: &str) -> Identity {
    Identity { path: Some(path.into()), ..Identity::unrestricted(Role::Client, name) }
}

/// Returns after how many seconds only the root is left. `act` runs every three.
fn purged_after(
    rig: &mut Rig,
    honest: Conn,
    patience: u64,
    mut act: impl FnMut(&mut Rig, u64),
) -> Option<u64> {
    (0..patience).step_by(3).find(|&second| {
        answer(rig, honest, |_| false);
        renew(rig, honest);
        act(rig, second);
        rig.run(3000);
        inodes(rig) == 1
    })
}

#[test]
fn a_confined_client_that_ignores_the_census_is_not_evicted_and_holds_up_the_purge_only_once() {
    for rejoins in [false, true] {
        let mut rig = Rig::holder(&MemoryStore::new());
        let (honest, first) = (rig.join(0, 1), rig.join_as(confined("lab", "/lab")));
        let mut deaf = first;
        rig.run(100);
        for (round, expected_seconds) in (0..).zip([24..45, 0..18]) {
            make_orphans(&mut rig, honest, round, 1);
            assert_eq!(inodes(&rig), 2);
            let seconds = purged_after(&mut rig, honest, 90, |rig, second| {
                if rejoins && second % 21 == 0 {
                    deaf = rig.rejoin_as(first, confined("lab", "/lab"));
                }
                renew(rig, deaf);
            });
            assert!(seconds.is_some_and(|seconds| expected_seconds.contains(&seconds)), "{seconds:?} s");
        }
        assert!(rig.is_welcome(deaf) && !rig.closed.contains(&honest));
    }
}

#[test]
fn a_client_that_hears_nothing_keeps_its_session_and_whatever_it_could_have_open() {
    for identity in [Identity::unrestricted(Role::Client, "node"), confined("node", "/")] {
        let mut rig = Rig::holder(&MemoryStore::new());
        let (honest, deaf) = (rig.join(0, 1), rig.join_as(identity));
        rig.run(100);
        make_orphans(&mut rig, honest, 0, 1);
        assert_eq!(purged_after(&mut rig, honest, 700, |rig, _| renew(rig, deaf)), None);
        assert!(rig.is_welcome(deaf));
    }
}

/// It may be using a file that has left its path. Only its hellos arrive, or it is a mount, which does not know what its
/// kernel is using until it hears the candidates.
#[test]
fn no_purge_passes_over_a_correct_client_that_has_not_answered_and_the_status_names_it() {
    for identity in [Identity::unrestricted(Role::Client, "lab"), confined("lab", "/lab")] {
        for speaks_unasked in [false, true] {
            let mut rig = Rig::holder(&MemoryStore::new());
            let (honest, mut deaf) = (rig.join(0, 1), rig.join_as(identity.clone()));
            let first = deaf;
            rig.run(100);
            make_orphans(&mut rig, honest, 0, 1);
            let seconds = purged_after(&mut rig, honest, 700, |rig, second| {
                if speaks_unasked {
                    rig.say(deaf, ToRank::Unasked(Vec::new()));
                    renew(rig, deaf);
                } else if second % 9 == 0 {
                    deaf = rig.rejoin_as(first, identity.clone());
                }
            });
            assert_eq!(seconds, None, "{identity:?} {speaks_unasked}");
            let waits = &rig.beacons.last().unwrap().status.as_ref().unwrap().waiting_for;
            let names_it =
                |it: &String| it.starts_with("client ") && it.ends_with("no deleted file is freed");
            assert!(waits.iter().any(names_it), "{waits:?}");

            let back = rig.rejoin_as(first, identity.clone());
            assert!(purged_after(&mut rig, honest, 9, |rig, _| _ = answer(rig, back, |_| false)).is_some());
        }
    }
}

#[test]
#[should_panic(expected = "H5 is open")]
fn a_confined_client_that_only_speaks_unasked_keeps_what_it_has_a_token_for_and_no_more() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let (honest, deaf) = (rig.join(0, 1), rig.join_as(confined("lab", "/lab")));
    rig.run(100);
    make_orphans(&mut rig, honest, 0, 3);
    let made = rig.told[&honest].iter().filter_map(|told| match told {
        ToClient::Reply { outcome: Outcome::Node(attr), .. } => Some(attr.handle.ino),
        _ => None,
    });
    let tokens = made
        .zip(["lab", "another"])
        .map(|(file, name)| ClusterKey::default().open_token(name, file, Access::Read));
    let mut held: Vec<_> = tokens.map(|token| (token, false)).collect();
    let mut freed_after = None;
    let seconds = purged_after(&mut rig, honest, 400, |rig, second| {
        freed_after = freed_after.or((inodes(rig) == 2).then_some(second));
        held.retain(|_| second < 200);
        rig.say(deaf, ToRank::Unasked(held.clone()));
        renew(rig, deaf);
    });
    assert!(freed_after.is_some_and(|seconds| (45..66).contains(&seconds)), "H5 is open: {freed_after:?} s");
    assert!(seconds.is_some_and(|seconds| seconds > 200), "{seconds:?} s");
}

#[test]
fn a_question_does_not_wait_behind_an_answer_that_waits_for_the_store() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let conn = rig.join(0, 1);
    rig.run(100);
    make_orphans(&mut rig, conn, 0, 1);
    while rig.now.instant.0 < 5_500_000_000 {
        rig.run(100);
    }
    rig.stalled = true;
    rig.run(1000);
    assert_eq!(answer(&mut rig, conn, |_| true), 0);
    let query = Query::GetAttr { node: Ino::ROOT, counts: true };
    rig.say(conn, ToRank::Query { id: 1, caller: Caller::root(), query, snapshot: None });
    rig.run(4000);
    assert!(!rig.told[&conn].iter().any(|told| matches!(told, ToClient::Answer { .. })));
    assert_eq!(answer(&mut rig, conn, |_| true), 1);
}

#[test]
fn many_candidates_are_named_in_parts_and_those_that_are_held_stay() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let (conn, count) = (rig.join(0, 1), 2 * MAX_CANDIDATES as u64 + 100);
    rig.run(100);
    make_orphans(&mut rig, conn, 0, count);
    assert_eq!(inodes(&rig), 1 + count);
    let (mut held, mut largest) = (BTreeSet::new(), 0);
    for _ in 0..60 {
        for told in rig.told.get(&conn).into_iter().flatten() {
            if let ToClient::Candidates(candidates) = told {
                largest = largest.max(candidates.iter().count());
                held.extend(candidates.iter().filter(|ino| ino.0 % 1000 == 0));
            }
        }
        answer(&mut rig, conn, |ino| held.contains(&ino));
        renew(&mut rig, conn);
        rig.run(500);
    }
    assert!(held.len() >= 8 && largest == MAX_CANDIDATES);
    assert_eq!(inodes(&rig), 1 + held.len() as u64);
}

/// As behind a slow link, or at a rank that is far behind with its messages.
#[test]
fn a_client_that_answers_each_question_slowly_is_not_evicted() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let conn = rig.join(0, 1);
    rig.run(100);
    make_orphans(&mut rig, conn, 0, 3 * MAX_CANDIDATES as u64);
    let mut questions = 0;
    for second in (0..300).step_by(3) {
        if second % 30 == 0 {
            questions += answer(&mut rig, conn, |_| false);
        }
        renew(&mut rig, conn);
        rig.run(3000);
        assert!(!rig.closed.contains(&conn), "it was evicted after {second} s");
    }
    assert!(questions >= 3 && inodes(&rig) == 1);
}

#[test]
fn a_client_whose_connections_break_before_the_question_arrives_is_not_evicted() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let (steady, first) = (rig.join(0, 1), rig.join(0, 1));
    rig.run(100);
    make_orphans(&mut rig, steady, 0, 1);
    for _ in 0..12 {
        answer(&mut rig, steady, |_| false);
        renew(&mut rig, steady);
        rig.rejoin(first);
        rig.run(9000);
    }
    let back = rig.rejoin(first);
    rig.run(100);
    assert_eq!(answer(&mut rig, back, |_| true), 1);
}

/// The question may be on its way, behind the answers to those requests.
#[test]
#[should_panic(expected = "H5 is open")]
fn a_confined_client_that_is_at_work_and_never_renews_has_ten_minutes_for_a_question() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let (honest, busy) = (rig.join(0, 1), rig.join_as(confined("lab", "/lab")));
    rig.run(100);
    make_orphans(&mut rig, honest, 0, 1);
    let seconds = purged_after(&mut rig, honest, 700, |rig, id| {
        let query = Query::GetAttr { node: Ino::ROOT, counts: true };
        rig.say(busy, ToRank::Query { id, caller: Caller::root(), query, snapshot: None });
    });
    assert!(seconds.is_some_and(|seconds| (600..620).contains(&seconds)), "H5 is open: {seconds:?} s");
    assert!(rig.is_welcome(busy));
}

#[test]
fn two_confined_credentials_keep_no_more_than_each_could_use() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let (honest, greedy) = (rig.join(0, 1), ["/a", "/b"].map(|path| rig.join_as(confined(&path[1..], path))));
    rig.run(100);
    make_orphans(&mut rig, honest, 0, 10);
    let seconds = purged_after(&mut rig, honest, 30, |rig, _| {
        greedy.into_iter().for_each(|conn| _ = answer(rig, conn, |_| true));
    });
    assert!(seconds.is_some());
}

#[test]
fn a_confined_credential_keeps_only_what_it_could_use() {
    for (path, is_kept) in [("/nowhere", false), ("/", true)] {
        let mut rig = Rig::holder(&MemoryStore::new());
        let identity = Identity::unrestricted(Role::Client, "greedy");
        let greedy = rig.join_as(Identity { path: Some(path.into()), read_only: true, ..identity });
        let honest = rig.join(0, 1);
        rig.run(100);
        make_orphans(&mut rig, honest, 0, 10);
        let mut questions = 0;
        for _ in 0..30 {
            answer(&mut rig, honest, |_| false);
            questions += answer(&mut rig, greedy, |_| true);
            [honest, greedy].into_iter().for_each(|conn| renew(&mut rig, conn));
            rig.run(1000);
        }
        assert!(questions > 0);
        assert_eq!(inodes(&rig), if is_kept { 11 } else { 1 }, "{path}");
    }
}

/// Root's, with the id that follows the last one answered.
fn change(rig: &mut Rig, conn: Conn, change: Change) -> Outcome {
    let replies = |rig: &Rig| {
        let outcome = |told: &ToClient| {
            if let ToClient::Reply { outcome, .. } = told { Some(outcome.clone()) } else { None }
        };
        rig.told[&conn].iter().filter_map(outcome).collect::<Vec<_>>()
    };
    let (id, (acked, released, kept, proviso)) = (replies(rig).len() as u64, Default::default());
    rig.say(
        conn,
        ToRank::Change(Request { id, acked, caller: Caller::root(), change, released, kept, proviso }),
    );
    // It may have to wait out its own cache lease, since nothing here answers a revoke.
    while replies(rig).len() as u64 == id {
        rig.run(10);
    }
    replies(rig)[id as usize].clone()
}

fn make(rig: &mut Rig, conn: Conn, dir: Handle, kind: Kind) -> Handle {
    let node = NewNode { kind, mode: 0o755, rdev: 0, target: Default::default() };
    let Outcome::Node(made) = change(rig, conn, Change::Make { dir, name: Name::new("tree"), node }) else {
        panic!()
    };
    made.handle
}

/// Marks a tree of one file, and looks for its writers beside a session that answers no question. That renews every three
/// seconds, after saying unasked what `holds` gives, if anything. Returns after how many seconds the search found what.
fn writers_beside(
    identity: Identity,
    holds: impl Fn(Ino) -> Option<Vec<(OpenToken, bool)>>,
) -> Option<(u64, Option<Ino>)> {
    writers_beside_one_that(identity, |rig, deaf, file| {
        holds(file).into_iter().for_each(|held| rig.say(deaf, ToRank::Unasked(held)));
        renew(rig, deaf);
    })
}

/// The same for a session that `speaks` in any way every three seconds.
fn writers_beside_one_that(
    identity: Identity,
    speaks: impl Fn(&mut Rig, Conn, Ino),
) -> Option<(u64, Option<Ino>)> {
    let mut rig = Rig::holder(&MemoryStore::new());
    let (sealer, deaf) = (rig.join(0, 1), rig.join_as(identity));
    rig.run(100);
    let top = make(&mut rig, sealer, Handle::ROOT, Kind::Directory);
    let file = make(&mut rig, sealer, top, Kind::File);
    let Outcome::Sealing { seal, .. } =
        change(&mut rig, sealer, Change::Seal { node: top, step: SealStep::Begin })
    else {
        panic!()
    };
    change(&mut rig, sealer, Change::Seal { node: top, step: SealStep::Mark(seal) });
    let mut search = None;
    for second in (0..700).step_by(3) {
        let query = Query::Writers { seal, search };
        rig.say(sealer, ToRank::Query { id: second, caller: Caller::root(), query, snapshot: None });
        speaks(&mut rig, deaf, file.ino);
        rig.run(3000);
        assert!(rig.is_welcome(deaf));
        for told in rig.told.remove(&sealer).unwrap_or_default() {
            match told {
                ToClient::WriterCensus(census) => rig.say(sealer, ToRank::Writing { census, open: vec![] }),
                ToClient::Answer { answer: Answer::Writers(writers), .. } => match writers {
                    Writers::Searching(next) => search = Some(next),
                    Writers::Found(file) => return Some((second, Some(file))),
                    Writers::None => return Some((second, None)),
                },
                _ => {}
            }
        }
    }
    None
}

#[test]
fn a_seal_waits_for_a_deaf_client_only_as_far_as_that_could_be_writing() {
    let node = Identity::unrestricted(Role::Client, "node");
    assert_eq!(writers_beside(node.clone(), |_| None), None);
    assert_eq!(writers_beside(Identity { read_only: true, ..node }, |_| None), Some((3, None)));
    assert!(matches!(writers_beside(confined("lab", "/lab"), |_| None), Some((..30, None))));
}

#[test]
fn a_seal_never_passes_over_a_confined_client_that_has_had_no_chance_to_say_what_it_writes() {
    let is_barely_heard = |rig: &mut Rig, deaf, _| rig.say(deaf, ToRank::Flush);
    assert_eq!(writers_beside_one_that(confined("lab", "/lab"), is_barely_heard), None);
}

#[test]
fn a_seal_finds_the_writer_that_a_deaf_client_has_named_unasked() {
    for (name, access, is_written, is_found) in [
        ("lab", Access::Write, true, true),
        ("lab", Access::Write, false, false),
        ("lab", Access::Read, true, false),
        ("another", Access::Write, true, false),
    ] {
        let holds = |file| Some(vec![(ClusterKey::default().open_token(name, file, access), is_written)]);
        let (_, found) = writers_beside(confined("lab", "/lab"), holds).unwrap();
        assert_eq!(found.is_some(), is_found, "{name} {access:?} {is_written}");
    }
}

#[test]
#[should_panic(expected = "H5 is open")]
fn a_confined_credential_does_not_delay_a_seal_outside_its_path() {
    let (seconds, _) = writers_beside(confined("lab", "/lab"), |_| Some(Vec::new())).unwrap();
    assert!(seconds < 10, "H5 is open: the seal waited for {seconds} s");
}

/// A successor at epoch 2, and a client that has an intent in a directory and may owe it replays.
fn after_a_lost_tail() -> (Rig, Conn, Handle) {
    let store = MemoryStore::new();
    let mut old = Rig::holder(&store);
    let maker = old.join(0, 1);
    old.run(100);
    let dir = make(&mut old, maker, Handle::ROOT, Kind::Directory);

    let mut rig = Rig::new("new", &store);
    rig.order("new", 2, |_| {});
    rig.run(1000);
    (rig, maker, dir)
}

/// A look-up has waited for a quarter of an hour in a directory whose maker has only said hello and renewed. Returns the
/// maker's connection and the reader's.
fn beside_a_client_that_never_finishes_joining() -> (Rig, Conn, Conn) {
    let (mut rig, maker, dir) = after_a_lost_tail();
    let (lingering, reader) = (rig.greet(0, 2), rig.join(0, 2));
    rig.run(3000);
    assert!(lingering == maker && rig.is_welcome(reader));
    let query = Query::Lookup { dir: dir.ino, name: Name::new("f"), counts: false };
    rig.say(reader, ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
    for _ in 0..300 {
        rig.order("new", 2, |_| {});
        [lingering, reader].into_iter().for_each(|conn| renew(&mut rig, conn));
        rig.run(3000);
    }
    (rig, lingering, reader)
}

fn is_answered(rig: &Rig, reader: Conn) -> bool {
    rig.told[&reader].iter().any(|told| matches!(told, ToClient::Answer { .. }))
}

#[test]
#[should_panic(expected = "H22 is open")]
fn a_client_that_never_finishes_joining_does_not_keep_its_intents_for_ever() {
    let (rig, _, reader) = beside_a_client_that_never_finishes_joining();
    assert!(is_answered(&rig, reader), "H22 is open: a look-up has waited for a quarter of an hour");
}

/// It may be honest, behind a path that drops its replays, and then only it knows of its last changes.
#[test]
fn a_client_that_never_finishes_joining_is_named_and_not_evicted() {
    let (rig, lingering, _) = beside_a_client_that_never_finishes_joining();
    assert!(!rig.told[&lingering].iter().any(|told| matches!(told, ToClient::Evicted { .. })));
    let waits = &rig.beacons.last().unwrap().status.as_ref().unwrap().waiting_for;
    let name = "early replies of 1, among them client ";
    assert!(waits.iter().any(|it| it.contains(name)), "{waits:?}");
}

/// Its path passes a hello, and drops the larger packets that follow. Only it knows of its last changes.
#[test]
fn a_client_whose_replays_do_not_arrive_is_not_evicted() {
    let (mut rig, ..) = after_a_lost_tail();
    for second in (0..120).step_by(3) {
        rig.order("new", 2, |_| {});
        let conn = rig.accept(Role::Client);
        rig.greet_as(conn, 1, 0, 2);
        rig.run(3000);
        let mut told = rig.told.get(&conn).into_iter().flatten();
        assert!(!told.any(|it| matches!(it, ToClient::Evicted { .. })), "it was evicted by {second} s");
    }
}
