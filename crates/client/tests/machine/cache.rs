//! What is cached, and for how long.

use bytes::Bytes;
use rankfs_client::{Read, Value};
use rankfs_proto::{
    Caller, Errno, Ino, Kind, Name, Resource,
    ops::{Answer, Leased, Listed, Outcome},
    session::{ToClient, ToRank},
    time::CACHE_LEASE,
};

use crate::stage::*;

fn resource(name: &str) -> Resource {
    Resource::name(Ino::ROOT, name.as_bytes())
}

fn with_a_cached() -> Stage {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.fetch(0, lookup("a"), found(file(5, 0))).unwrap();
    stage
}

fn list(after: &str, limit: u32) -> Read {
    Read::List { dir: ROOT, after: Name::new(after), limit, attrs: false }
}

fn page(names: &[&str], next: Option<&str>) -> Answer {
    let listed = |name| Listed { name: Name::new(name), entry: entry(file(9, 0)), node: None };
    Answer::Page { entries: leased(names.iter().map(listed).collect()), next: next.map(Name::new) }
}

fn cached_page(stage: &mut Stage, read: Read) -> Option<(String, Option<String>)> {
    let Ok(Value::Page(page)) = stage.cached(read)? else { panic!() };
    Some((
        page.entries.iter().map(|entry| entry.name.to_string()).collect(),
        page.next.map(|name| name.to_string()),
    ))
}

#[test]
fn hits_last_until_the_revoke() {
    let mut stage = with_a_cached();
    stage.fetch(0, lookup("b"), absent()).unwrap_err();
    stage.pass(60_000);
    stage.fetch(0, lookup("renews"), absent()).unwrap_err();
    assert_eq!(stage.cached(lookup("a")), Some(Ok(Value::Attr(file(5, 0)))));
    assert_eq!(stage.cached(lookup("b")), Some(Err(Errno::NotFound)));

    stage.tell(0, ToClient::Revoke { serial: 1, resources: vec![resource("b"), Resource::counts(Ino(5))] });
    assert_eq!(stage.sent(0), [ToRank::Revoked { serial: 1 }]);
    assert_eq!((stage.cached(lookup("a")), stage.cached(lookup("b"))), (None, None));
    assert!(stage.cached(step("a")).is_some(), "a path step needs no counts");
    stage.tell(0, ToClient::Revoke { serial: 2, resources: vec![] });
    assert_eq!(stage.cached(step("a")), None);
}

#[test]
fn what_is_not_leased_is_not_kept() {
    let mut stage = Stage::new(1).joined(&[0]);
    let Answer::Lookup { dir, node, .. } = absent() else { panic!() };
    let answer = Answer::Lookup { dir, entry: Leased { value: None, cacheable: false }, node };
    stage.fetch(0, lookup("a"), answer).unwrap_err();
    assert_eq!(stage.cached(lookup("a")), None);
}

#[test]
fn hits_check_permission_and_the_name() {
    let mut stage = with_a_cached();
    let stranger = Caller { uid: 99, gid: 99, ..Caller::default() };
    assert_eq!(stage.machine.cached(stage.now, &stranger, &lookup("a")), Some(Err(Errno::Denied)));
    assert_eq!(stage.cached(lookup("/core")), Some(Err(Errno::Invalid)));
    let below_a_file = Read::Lookup { dir: handle(5, 0), name: Name::new("x") };
    assert_eq!(stage.cached(below_a_file), Some(Err(Errno::NotDirectory)));

    let mut squashed = Stage::with(1, |config| config.root_squash = true).joined(&[0]);
    squashed.fetch(0, lookup("a"), found(file(5, 0))).unwrap();
    assert_eq!(squashed.cached(lookup("a")), Some(Err(Errno::Denied)));
}

#[test]
fn a_lease_counts_from_when_the_query_was_sent_and_lapses_even_if_no_timer_saw_it() {
    let mut stage = with_a_cached();
    let sent = stage.now;
    stage.read(lookup("b"));
    let (id, _) = stage.query(0);
    stage.now = sent + CACHE_LEASE;
    stage.renewing.clear();
    assert_eq!(stage.cached(lookup("a")), None);
    stage.tell(0, ToClient::Answer { id, answer: absent() });
    assert_eq!((stage.cached(lookup("a")), stage.cached(lookup("b"))), (None, None));
}

#[test]
fn an_idle_cache_asks_for_nothing_and_one_answer_makes_it_good_again_but_for_what_was_revoked() {
    let mut stage = with_a_cached();
    stage.fetch(0, lookup("b"), absent()).unwrap_err();
    stage.pass(1100);
    assert_eq!((stage.cached(lookup("a")), stage.sent(0)), (None, vec![]));
    stage.tell(0, ToClient::Revoke { serial: 1, resources: vec![resource("b")] });
    stage.sent(0);
    stage.fetch(0, lookup("c"), absent()).unwrap_err();
    assert!(stage.cached(lookup("a")).is_some());
    assert_eq!(stage.cached(lookup("b")), None);
}

#[test]
fn a_rank_that_is_slow_to_answer_is_asked_for_renewals_so_that_hits_do_not_add_to_its_queue() {
    let mut stage = with_a_cached();
    stage.pass(1100);
    let (missed, known) = (stage.read(lookup("b")), stage.read(lookup("a")));
    stage.pass(310);
    assert!(stage.result(missed).is_none() && stage.result(known).is_some());
    for _ in 0..50 {
        stage.pass(100);
        assert!(stage.cached(lookup("a")).is_some());
    }
}

#[test]
fn capabilities_outlive_a_takeover_but_count_only_while_the_lease_runs() {
    let mut stage = with_a_cached();
    stage.renewing.clear();
    stage.take_over(0);
    let [_, ToRank::Rejoin(resources), _] = &stage.sent(0)[..] else { panic!() };
    assert_eq!(resources.len(), 4);
    stage.pass(900);
    assert!(stage.cached(lookup("a")).is_some());
    stage.tell(0, ToClient::Renewed { sent: stage.now, lease: None });
    stage.pass(100);
    assert_eq!(stage.cached(lookup("a")), None);
    let waiting = stage.read(lookup("a"));
    stage.take_over(0);
    stage.welcome(0);
    assert!(stage.result(waiting).is_some() && stage.sent(0).is_empty(), "the cache has answered it");
}

#[test]
fn an_answer_that_a_revoke_overtook_is_not_cached() {
    let mut stage = with_a_cached();
    stage.read(lookup("b"));
    let (id, _) = stage.query(0);
    stage.tell(0, ToClient::Revoke { serial: 1, resources: vec![resource("b")] });
    stage.tell(0, ToClient::Answer { id, answer: absent() });
    assert_eq!(stage.cached(lookup("b")), None);
}

#[test]
fn a_change_releases_what_it_touches_and_bars_the_answers_that_overlap_it() {
    let mut stage = with_a_cached();
    stage.change(unlink("a"));
    let released = stage.request(0).released;
    assert_eq!(released[..], [resource("a"), Resource::counts(Ino(5)), Resource::core(Ino(5))]);
    stage.fetch(0, lookup("a"), found(file(5, 0))).unwrap();
    assert_eq!(stage.cached(step("a")), None);

    stage.take_over(0);
    stage.welcome(0);
    assert_eq!(stage.request(0).released, released);
    stage.read(lookup("a"));
    let (id, _) = stage.query(0);
    stage.reply(0, 0, Outcome::Done);
    stage.tell(0, ToClient::Answer { id, answer: found(file(5, 0)) });
    assert_eq!(stage.cached(step("a")), None, "the answer was worked out before the unlink");

    stage.fetch(0, lookup("a"), absent()).unwrap_err();
    assert_eq!(stage.cached(lookup("a")), Some(Err(Errno::NotFound)));
}

#[test]
fn a_create_is_cached_from_its_own_reply_unless_a_later_change_released_the_name() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.fetch(0, lookup("a"), absent()).unwrap_err();
    stage.change(create(ROOT, "a"));
    stage.request(0);
    stage.reply_early(0, 0, Outcome::Node(file(5, 0)));
    assert_eq!(stage.cached(lookup("a")), Some(Ok(Value::Attr(file(5, 0)))));

    stage.change(create(ROOT, "b"));
    stage.request(0);
    stage.fetch(0, lookup("b"), found(file(6, 0))).unwrap();
    stage.change(unlink("b"));
    stage.reply(0, 2, Outcome::Done);
    stage.reply(0, 1, Outcome::Node(file(6, 0)));
    assert_eq!(stage.cached(step("b")), None);
}

#[test]
fn the_cache_is_bounded_and_gives_back_what_it_drops() {
    let mut stage = Stage::with(1, |config| config.cache_entries = 64).joined(&[0]);
    stage.fetch(0, lookup("hot"), absent()).unwrap_err();
    let (mut batches, mut released) = (0, 0);
    for n in 0..1000 {
        stage.fetch(0, lookup(&n.to_string()), absent()).unwrap_err();
        for sent in stage.sent(0) {
            let ToRank::Release(resources) = sent else { panic!() };
            (batches, released) = (batches + 1, released + resources.len() as u64);
        }
        assert!(stage.cached(lookup("hot")).is_some() && stage.machine.stats().capabilities <= 64);
    }
    assert_eq!(released + stage.machine.stats().capabilities, 1002);
    assert!(batches < 250);
}

#[test]
fn a_listing_answers_for_as_far_as_it_reaches() {
    let mut stage = with_a_cached();
    stage.fetch(0, list("", 2), page(&["a", "c"], Some("c"))).unwrap();
    assert_eq!((stage.cached(lookup("b")), stage.cached(lookup("d"))), (Some(Err(Errno::NotFound)), None));
    stage.fetch(0, list("c", 2), page(&["e"], None)).unwrap();
    assert_eq!(stage.cached(lookup("z")), Some(Err(Errno::NotFound)));
    assert_eq!(cached_page(&mut stage, list("", 9)), Some(("ace".into(), None)));
    assert_eq!(cached_page(&mut stage, list("a", 1)), Some(("c".into(), Some("c".into()))));
    stage.change(create(ROOT, "z"));
    assert_eq!((stage.cached(lookup("z")), stage.cached(list("", 9))), (None, None));
}

#[test]
fn pages_from_either_side_of_a_revoke_do_not_make_a_listing() {
    let mut stage = with_a_cached();
    stage.fetch(0, list("", 2), page(&["a", "c"], Some("c"))).unwrap();
    stage.tell(0, ToClient::Revoke { serial: 1, resources: vec![Resource::counts(Ino::ROOT)] });
    stage.sent(0);
    stage.fetch(0, list("c", 2), page(&["e"], None)).unwrap();
    assert_eq!((stage.cached(lookup("b")), stage.cached(list("", 9))), (None, None));
}

#[test]
fn link_targets_and_extended_attributes_live_under_the_core() {
    let mut stage = with_a_cached();
    let xattr = |ino| Read::GetXattr { node: handle(ino, 0), name: Name::new("security.capability") };
    assert_eq!(stage.cached(xattr(5)), Some(Err(Errno::NoAttribute)));

    let mut link = attr(handle(6, 0), Kind::Symlink);
    link.core.has_xattrs = true;
    stage.fetch(0, lookup("l"), found(link.clone())).unwrap();
    let reads = [(xattr(6), "value"), (Read::ReadLink { node: link.handle }, "target")];
    for (read, bytes) in reads.clone() {
        stage.fetch(0, read.clone(), Answer::Bytes(leased(Bytes::from(bytes)))).unwrap();
        assert_eq!(stage.cached(read), Some(Ok(Value::Bytes(bytes.into()))));
    }
    stage.tell(0, ToClient::Revoke { serial: 1, resources: vec![Resource::core(Ino(6))] });
    assert_eq!(reads.map(|(read, _)| stage.cached(read)), [None, None]);
}

#[test]
fn a_client_gives_back_the_idle_names_of_a_directory_that_is_being_cleared() {
    let mut stage = Stage::new(1).joined(&[0]);
    for n in 0..100 {
        stage.fetch(0, lookup(&n.to_string()), found(file(100 + n, 0))).unwrap();
    }
    assert!(stage.cached(lookup("99")).is_some());
    let mut released = Vec::new();
    for serial in 0..10 {
        stage.tell(0, ToClient::Revoke { serial, resources: vec![resource(&serial.to_string())] });
        for sent in stage.sent(0) {
            if let ToRank::Release(resources) = sent {
                released.extend(resources);
            }
        }
    }
    assert!(released.contains(&resource("50")) && released.contains(&Resource::counts(Ino(150))));
    assert_eq!(stage.cached(lookup("50")), None);
    assert!(!released.contains(&resource("99")) && stage.cached(lookup("99")).is_some());
}

#[test]
fn a_claim_to_pages_waits_for_company_and_is_never_overtaken() {
    let claim = || {
        let mut stage = with_a_cached();
        stage.read(Read::Pages { file: handle(5, 0), alone: false });
        assert_eq!(stage.sent(0), []);
        stage
    };
    let held = ToRank::HoldPages(vec![Ino(5)]);
    let mut stage = claim();
    stage.tell(0, ToClient::Revoke { serial: 1, resources: vec![Resource::core(Ino(5))] });
    assert_eq!(stage.sent(0), [held.clone(), ToRank::Revoked { serial: 1 }]);

    let mut stage = claim();
    stage.pass(30);
    assert_eq!(stage.sent(0), [held]);
}

#[test]
fn scattered_revokes_give_back_a_wide_run_and_nothing_beyond_it() {
    let mut stage = with_a_cached();
    let inos = Vec::from_iter((64..128).map(|run| run << 10));
    let counts = |ino| Read::GetAttr { node: handle(ino, 0) };
    for &ino in &inos {
        stage.fetch(0, counts(ino), Answer::Node(node(file(ino, 0)))).unwrap();
    }
    for (&ino, serial) in inos[..24].iter().zip(1..) {
        assert!(stage.cached(counts(inos[63])).is_some());
        stage.tell(0, ToClient::Revoke { serial, resources: vec![Resource::counts(Ino(ino))] });
    }
    assert!(stage.cached(counts(inos[63])).is_none() && stage.cached(lookup("a")).is_some());
}
