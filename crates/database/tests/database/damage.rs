//! A torn tail is cut. Damage to a table costs only the rows there. Any other halts the rank. All say where it is.

use std::sync::Arc;

use futures::FutureExt;
use rankfs_database::{
    Failure, Halt, Key, Tuning,
    inspect::{Consent, Inspector},
};
use rankfs_store::{Guard, Store};

use crate::world::{World, key};

/// A dead holder's objects. Its last append holds only the last record. Nothing checks for loss any more.
fn abandoned(tuning: Tuning, records: usize) -> World {
    let mut world = World::new(5, tuning);
    let holder = world.cold_takeover();
    world.write(holder, records - 1);
    world.run(400);
    world.commit(holder, vec![(key(1), Some(vec![9; 30].into()))]);
    world.sync(holder);
    world.kill(holder);
    world.run(20);
    world.forgive_loss();
    world
}

fn journal_only() -> Tuning {
    Tuning { hold_checkpoints: true, ..Tuning::tiny() }
}

fn length(world: &World, name: &str) -> usize {
    world.store.load(name).now_or_never().unwrap().unwrap().0.len()
}

fn written_segments(world: &World) -> Vec<String> {
    world.objects("journal").into_iter().filter(|name| length(world, name) > 0).collect()
}

fn flip(world: &World, name: &str, offset: usize) {
    world.store.tamper(name, |bytes| bytes[offset] ^= 0x10).unwrap();
}

fn damage_found(world: &mut World) -> String {
    let node = world.cold_takeover();
    if world.is_holder(node) {
        let mut next = Some(Key::new());
        while let Some(from) = next {
            next = world.try_read(node, |database| database.scan(&from, &[0xff], |_, _| true)).flatten();
        }
        let message = world.database(node).trouble().expect("the damage went unnoticed");
        assert!(message.contains(".table."), "only a table's damage may leave a holder running: {message}");
        return message;
    }
    match world.halted(node) {
        Some(Halt::Damaged(message)) => message.clone(),
        other => panic!("the damage went unnoticed: {other:?}"),
    }
}

fn one_segment() -> World {
    abandoned(Tuning { segment_bytes: 1 << 20, ..journal_only() }, 10)
}

/// As a store would leave it that committed only part of the last append. Its note never landed.
fn tear(world: &World, name: &str, length: usize) {
    let store = &world.store;
    let (bytes, Guard { epoch, .. }) = store.load(name).now_or_never().unwrap().unwrap();
    world.objects("bookmark").iter().for_each(|slot| store.delete(slot).now_or_never().unwrap().unwrap());
    store.delete(name).now_or_never().unwrap().unwrap();
    store.create(name, epoch, Default::default()).now_or_never().unwrap().unwrap();
    store.append(name, Guard { epoch, position: 0 }, bytes.slice(..length)).now_or_never().unwrap().unwrap();
}

fn abandon_tail(world: &World) -> Result<Option<u64>, Failure> {
    let inspector = Inspector::open(Arc::new(world.store.clone()), 3).now_or_never().unwrap()?.unwrap();
    inspector.abandon_tail::<usize>(Consent::OneAppend, async { Ok(()) }).now_or_never().unwrap()
}

fn the_last_record_is_cut_and_stays_cut(world: &mut World) {
    let standby = world.add_follower();
    world.run(50);
    let successor = world.cold_takeover();
    assert_eq!(world.database(successor).durable(), 9);
    world.write(successor, 5);
    world.take_over(standby);
    world.check_everything(standby);
    let last = world.cold_takeover();
    assert_eq!(world.database(last).durable(), 14);
}

#[test]
fn a_torn_tail_is_cut_and_stays_cut() {
    for from_end in 1..=60 {
        let mut world = one_segment();
        let tail = written_segments(&world).pop().unwrap();
        tear(&world, &tail, length(&world, &tail) - from_end);
        the_last_record_is_cut_and_stays_cut(&mut world);
    }
}

/// Returns the segment that the last frame has ended, and the empty one that it names.
fn killed_as_it_rolls_over() -> (World, String, String) {
    let mut world = World::new(5, journal_only());
    let holder = world.cold_takeover();
    world.write(holder, 9);
    world.run(400);
    world.commit(holder, vec![(key(1), Some(vec![9; journal_only().segment_bytes].into()))]);
    world.sync(holder);
    world.kill(holder);
    world.run(20);
    let inspector = Inspector::open(Arc::new(world.store.clone()), 3).now_or_never().unwrap();
    let end = inspector.unwrap().unwrap().journal::<usize>(drop).now_or_never().unwrap().unwrap();
    assert_eq!(end.offset, 0);
    let ended = written_segments(&world).pop().unwrap();
    (world, ended, end.object)
}

fn append_part_of_a_header(world: &World, name: &str) {
    let guard = world.store.guard(name).now_or_never().unwrap().unwrap();
    world.store.append(name, guard, vec![13; 11].into()).now_or_never().unwrap().unwrap();
}

#[test]
fn a_segments_first_append_may_be_torn() {
    let (mut world, _, empty) = killed_as_it_rolls_over();
    append_part_of_a_header(&world, &empty);
    let successor = world.cold_takeover();
    world.write(successor, 5);
    let last = world.cold_takeover();
    assert_eq!(world.database(last).durable(), 15);
    world.check_everything(last);
}

#[test]
fn bytes_after_a_segments_end_are_damage() {
    let (mut world, ended, _) = killed_as_it_rolls_over();
    append_part_of_a_header(&world, &ended);
    let message = damage_found(&mut world);
    assert!(message.contains(&ended) && message.contains("make no sense"), "{message}");
}

#[test]
fn rot_in_the_last_frame_halts_until_it_is_abandoned() {
    for (from_end, truncate) in (1..=60).flat_map(|bytes| [(bytes, true), (bytes, false)]) {
        let mut world = one_segment();
        let tail = written_segments(&world).pop().unwrap();
        let offset = length(&world, &tail) - from_end;
        match truncate {
            true => world.store.tamper(&tail, |bytes| bytes.truncate(offset)).unwrap(),
            false => flip(&world, &tail, offset),
        }
        let message = damage_found(&mut world);
        assert!(message.contains(&tail) && message.contains("journal abandon-tail 3"), "{message}");
        world.kill(world.nodes.len() - 1);
        assert!(abandon_tail(&world).unwrap().is_some());
        the_last_record_is_cut_and_stays_cut(&mut world);
    }
}

/// All that the successor writes lies within the length that the torn frame claims.
#[test]
fn rot_just_after_a_torn_tail_does_not_pass_for_part_of_it() {
    let mut world = one_segment();
    let tail = written_segments(&world).pop().unwrap();
    for (value_bytes, is_torn) in [(5000, true), (30, false)] {
        let holder = world.cold_takeover();
        world.commit(holder, vec![(key(1), Some(vec![9; value_bytes].into()))]);
        world.sync(holder);
        world.kill(holder);
        world.run(20);
        world.forgive_loss();
        match is_torn {
            true => tear(&world, &tail, length(&world, &tail) - 4000),
            false => flip(&world, &tail, length(&world, &tail) - 5),
        }
    }
    assert!(damage_found(&mut world).contains("abandon-tail"));
}

#[test]
fn a_last_frame_that_is_restored_loses_nothing() {
    let mut world = one_segment();
    let tail = written_segments(&world).pop().unwrap();
    flip(&world, &tail, length(&world, &tail) - 5);
    damage_found(&mut world);
    world.kill(world.nodes.len() - 1);
    flip(&world, &tail, length(&world, &tail) - 5);
    assert_eq!(abandon_tail(&world), Ok(None));
    let successor = world.cold_takeover();
    assert_eq!(world.database(successor).durable(), 10);
}

#[test]
fn damage_with_sound_frames_after_it_cannot_be_abandoned() {
    let mut world = one_segment();
    let tail = written_segments(&world).pop().unwrap();
    flip(&world, &tail, length(&world, &tail) - 90);
    assert!(abandon_tail(&world).is_err());
    damage_found(&mut world);
}

#[test]
fn a_follower_that_applied_a_frame_which_is_later_cut_forgets_it() {
    let mut world = one_segment();
    let standby = world.add_follower();
    world.run(50);
    let tail = written_segments(&world).pop().unwrap();
    flip(&world, &tail, length(&world, &tail) - 5);
    abandon_tail(&world).unwrap();
    let successor = world.cold_takeover();
    world.write(successor, 5);
    world.take_over(standby);
    assert_eq!(world.database(standby).durable(), 14);
    world.check_everything(standby);
}

#[test]
fn damage_to_any_byte_of_an_earlier_segment_halts() {
    let mut world = abandoned(journal_only(), 30);
    let name = written_segments(&world).remove(1);
    for offset in 0..length(&world, &name) {
        flip(&world, &name, offset);
        let message = damage_found(&mut world);
        assert!(message.contains(&name) && message.contains("offset"), "{message}");
        flip(&world, &name, offset);
        world.kill(world.nodes.len() - 1);
    }
    world.store.tamper(&name, |bytes| bytes.truncate(bytes.len() - 3)).unwrap();
    assert!(damage_found(&mut world).contains(&name));
}

#[test]
fn damage_just_before_the_last_frame_halts_a_standby_too() {
    let mut world = one_segment();
    let tail = written_segments(&world).pop().unwrap();
    flip(&world, &tail, length(&world, &tail) - 90);
    let standby = world.add_follower();
    world.run(50);
    assert!(matches!(world.halted(standby), Some(Halt::Damaged(message)) if message.contains(&tail)));
}

#[test]
fn a_damaged_or_missing_object_of_any_kind_is_named() {
    let first_of = |world: &World, kind| match kind {
        "journal" => written_segments(world).pop().unwrap(),
        _ => world.objects(kind).remove(0),
    };
    for kind in ["manifest", "ledger", "table"] {
        let mut world = abandoned(Tuning::tiny(), 80);
        let name = first_of(&world, kind);
        flip(&world, &name, 20);
        let message = damage_found(&mut world);
        assert!(message.contains(&name) && message.contains("offset 0"), "{message}");
    }
    for kind in ["manifest", "ledger", "table", "journal"] {
        let mut world = abandoned(Tuning::tiny(), 80);
        let name = first_of(&world, kind);
        world.store.delete(&name).now_or_never().unwrap().unwrap();
        let message = damage_found(&mut world);
        assert!(message.contains(&name) && message.contains("missing"), "{message}");
    }
}

#[test]
fn an_unknown_format_version_is_refused() {
    for kind in ["manifest", "ledger", "table", "journal"] {
        let mut world = abandoned(if kind == "journal" { journal_only() } else { Tuning::tiny() }, 80);
        let name = world.objects(kind).remove(0);
        let from_the_future = |bytes: &mut Vec<u8>| {
            bytes[0] = 200;
            let checksum = crc32c::crc32c(&[name.as_bytes(), &[0; 8], &bytes[..9]].concat());
            bytes[9..13].copy_from_slice(&checksum.to_le_bytes());
        };
        world.store.tamper(&name, from_the_future).unwrap();
        let message = damage_found(&mut world);
        assert!(message.contains(&name) && message.contains("version 200"), "{message}");
    }
}

fn verify_journal(world: &World) -> Result<(), Failure> {
    let inspector = Inspector::open(Arc::new(world.store.clone()), 3).now_or_never().unwrap()?.unwrap();
    inspector.journal::<usize>(|_| {}).now_or_never().unwrap().map(drop)
}

/// Copies are taken all along, so some end between two frames and some are empty.
#[test]
fn an_older_copy_of_an_earlier_segment_or_of_the_manifest_is_noticed() {
    let mut world = World::new(5, journal_only());
    let (holder, mut copies) = (world.cold_takeover(), Vec::new());
    for _ in 0..40 {
        let names = [world.objects("journal"), world.objects("manifest")].concat();
        copies.extend(names.into_iter().map(|name| (world.copy(&name), name)));
        world.write(holder, 1);
    }
    world.run(1500);
    // The bookmark can make good the last frame, so no copy may lack only that.
    world.write(holder, 2);
    world.kill(holder);
    world.run(20);
    copies.sort_by_key(|((_, guard), name)| (name.clone(), guard.position));
    copies.dedup();
    copies.retain(|(copy, name)| *copy != world.copy(name));
    assert!(copies.len() > 30);
    let last = written_segments(&world).pop().unwrap();
    for (older, name) in copies.into_iter().filter(|(_, name)| *name != last) {
        let latest = world.copy(&name);
        world.store.put_back(&name, older);
        assert!(name.contains("manifest") || verify_journal(&world).is_err());
        let message = damage_found(&mut world);
        assert!(message.contains(&name) && message.contains("latest copy"), "{message}");
        world.kill(world.nodes.len() - 1);
        world.store.put_back(&name, latest);
    }
    let successor = world.cold_takeover();
    assert_eq!(world.database(successor).durable(), 42);
}

#[test]
fn a_holder_notices_that_its_store_has_gone_back() {
    let mut world = World::new(5, Tuning { segment_bytes: 1 << 20, ..journal_only() });
    let holder = world.cold_takeover();
    world.write(holder, 5);
    let name = written_segments(&world).pop().unwrap();
    let older = Vec::from_iter(world.objects("").into_iter().map(|name| (world.copy(&name), name)));
    world.write(holder, 5);
    older.into_iter().for_each(|(copy, name)| world.store.put_back(&name, copy));
    world.run_until(|world| world.halted(holder).is_some());
    assert!(matches!(world.halted(holder), Some(Halt::Damaged(message)) if message.contains(&name)));
}

#[test]
fn a_record_that_no_append_could_take_stops_only_its_holder() {
    let mut world = World::new(5, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 5);
    world.database(holder).start_copying();
    world.commit(holder, vec![(key(1), Some(vec![9; 17 << 20].into()))]);
    assert!(matches!(world.halted(holder), Some(Halt::Damaged(_))));
    assert!(world.database(holder).take_copies().is_none());
    let successor = world.cold_takeover();
    world.check_everything(successor);
}

#[test]
fn a_later_segment_is_found_however_many_names_were_used_up() {
    let mut world = World::new(5, journal_only());
    let holder = world.cold_takeover();
    world.hanging = Some(("create", "journal.00000001.0000000".into()));
    world.write(holder, 30);
    world.kill(holder);
    let [first, second, ..] = &written_segments(&world)[..] else { panic!("it did not roll over") };
    assert!(first.ends_with("01") && second.ends_with("10"));
    flip(&world, first, length(&world, first) - 1);
    assert!(abandon_tail(&world).unwrap_err().to_string().contains(second));
}

/// As `rados put` does it, which leaves the object's guard as it was.
#[test]
fn an_older_manifest_under_the_latest_guard_is_noticed() {
    let mut world = World::new(5, journal_only());
    let holder = world.cold_takeover();
    world.write(holder, 10);
    let name = "rank.3.manifest";
    let older = world.copy(name).0;
    world.write(holder, 30);
    world.kill(holder);
    world.run(20);
    world.store.tamper(name, |bytes| *bytes = older.to_vec()).unwrap();
    assert!(verify_journal(&world).is_err());
    let message = damage_found(&mut world);
    assert!(message.contains(name) && message.contains("latest copy"), "{message}");

    // Deleted first, it has its length for a position. Then only the journal knows better.
    world.kill(world.nodes.len() - 1);
    world.store.put_back(name, (older.clone(), Guard { epoch: 0, position: older.len() as u64 }));
    assert!(verify_journal(&world).is_err());
    assert!(damage_found(&mut world).contains("latest copy"));
}

#[test]
fn a_rank_is_not_formatted_beside_its_own_objects() {
    for tuning in [Tuning::tiny(), journal_only()] {
        let mut world = abandoned(tuning, 80);
        for name in ["rank.3.manifest", "rank.3.formatted"] {
            world.store.delete(name).now_or_never().unwrap().unwrap();
        }
        let left = world.objects("");
        assert!(damage_found(&mut world).contains("rank.3.manifest is missing"));
        assert!(
            Inspector::open_unless_lost(Arc::new(world.store.clone()), 3).now_or_never().unwrap().is_err()
        );
        assert_eq!(world.objects(""), left);
    }
}

#[test]
fn consent_to_lose_one_append_loses_no_more() {
    let mut world = one_segment();
    let tail = written_segments(&world).pop().unwrap();
    world.store.tamper(&tail, |bytes| bytes.truncate(bytes.len() / 2)).unwrap();
    assert!(abandon_tail(&world).unwrap_err().to_string().contains("may be many appends"));
    assert!(damage_found(&mut world).contains(&tail));
}

/// The first successor dies once it has cut the tail, before it could do anything about the loss.
#[test]
fn an_abandoned_tail_is_remembered_until_a_record_follows_it() {
    let mut world = one_segment();
    let tail = written_segments(&world).pop().unwrap();
    flip(&world, &tail, length(&world, &tail) - 5);
    let bytes = abandon_tail(&world).unwrap().unwrap();
    let mut holder = 0;
    for _ in 0..3 {
        holder = world.cold_takeover();
        world.run(300);
        assert_eq!(world.database(holder).abandoned_bytes(), bytes);
    }
    world.write(holder, 1);
    let holder = world.cold_takeover();
    assert_eq!(world.database(holder).abandoned_bytes(), 0);
}
