//! Bulk loading, inspection, and the decoders.

use std::sync::Arc;

use futures::FutureExt;
use proptest::prelude::*;
use rankfs_database::{Loader, SnapshotState, Tuning, fuzz, inspect::Inspector};
use rankfs_proto::Instant;
use rankfs_store::Store;

use crate::world::{History, Model, World};

#[test]
fn loaded_rows_appear_at_once_and_survive_a_takeover() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.write(holder, 50);
    let rows: Model =
        (0..2000u16).map(|n| ([&[9][..], &n.to_be_bytes()].concat(), vec![n as u8; 9])).collect();
    world.check_get(holder, &[9, 0, 0]);

    let name = world.database(holder).reserve_layer(Instant::NEVER);
    let mut loader = Loader::new(Arc::new(world.store.clone()), 3, name, Tuning::tiny());
    let mut loading = Box::pin(async {
        for (key, value) in &rows {
            loader.push(key, value).await?;
        }
        loader.finish().await
    });
    // It is slow enough for a search for leaked objects to pass over it.
    let loaded = loop {
        world.run(50);
        if let Some(loaded) = loading.as_mut().now_or_never() {
            break loaded.unwrap();
        }
    };
    world.database(holder).ingest(loaded);
    world.nodes[holder].model.extend(rows.clone());
    world.check_get(holder, &[9, 0, 0]);
    world.run_until(|world| world.database(holder).is_published());
    world.kill(holder);

    let successor = world.cold_takeover();
    world.nodes[successor].model.extend(rows.clone());
    world.write(successor, 200);
    world.check_everything(successor);
}

#[test]
fn a_layer_whose_reservation_has_lapsed_is_deleted_and_not_taken_in() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    let name = world.database(holder).reserve_layer(Instant::NEVER);
    let mut loader = Loader::new(Arc::new(world.store.clone()), 3, name, Tuning::tiny());
    loader.push(&[9], &[1]).now_or_never().unwrap().unwrap();
    let loaded = loader.finish().now_or_never().unwrap().unwrap();

    assert!(world.database(holder).renew_reservation(name, Instant(0)));
    world.run_until(|world| world.objects("table").is_empty());
    assert!(!world.database(holder).renew_reservation(name, Instant::NEVER));
    world.database(holder).ingest(loaded);
    world.check_everything(holder);
}

#[test]
fn inspection_adds_up_to_the_rank_and_finds_damage() {
    let mut world = World::new(1, Tuning::tiny());
    let store = Arc::new(world.store.clone());
    let open = || Inspector::open(store.clone(), 3).now_or_never().unwrap().unwrap();
    assert!(open().is_none());
    let holder = world.cold_takeover();
    world.write(holder, 200);
    world.run(500);
    world.write(holder, 3);

    let (inspector, mut rows) = (open().unwrap(), Model::new());
    let mut history: History = inspector.ledger().now_or_never().unwrap().unwrap();
    assert_eq!(inspector.summary().checkpoint, history.0.len() as u64);
    inspector.tables(|key, value| _ = rows.insert(key.into(), value.into())).now_or_never().unwrap().unwrap();
    let journal = inspector.journal::<usize>(|record| {
        crate::world::apply(&mut rows, &record.rows);
        history.0.extend(record.edits);
    });
    let end = journal.now_or_never().unwrap().unwrap();
    assert_eq!((end.seq, end.torn_bytes), (203, 0));
    assert_eq!((&rows, &history.0), (&world.nodes[holder].model.clone(), &world.database(holder).ledger().0));

    // A compaction that is under way leaves objects, and parts of them, that no longer count.
    world.run(3000);
    for table in world.objects("table") {
        let flip = || world.store.tamper(&table, |bytes| bytes[30] ^= 1).unwrap();
        flip();
        let verdict = open().unwrap().tables(|_, _| {}).now_or_never().unwrap();
        assert!(verdict.unwrap_err().to_string().contains(&table));
        flip();
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    /// Small bytes are lengths and tags that decoders accept, so they get further than random ones.
    #[test]
    fn no_input_panics_a_decoder(input in prop::collection::vec(prop_oneof![9 => 0..3u8, 1 => any::<u8>()], 0..60)) {
        fuzz::journal::<History>(&input);
        fuzz::table(&input);
        fuzz::manifest::<History>(&input);
    }
}

#[test]
fn a_snapshot_whose_ledger_is_damaged_makes_no_backup() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.write(holder, 50);
    world.database(holder).take_snapshot(1);
    world.run_until(|world| world.database(holder).snapshot_state(1) == SnapshotState::Stored);
    let store = Arc::new(world.store.clone());
    let image = Inspector::open(store.clone(), 3).now_or_never().unwrap().unwrap().unwrap().image(1).unwrap();
    let verify =
        || image.clone().verify::<History>(store.clone(), |_, _| {}).now_or_never().unwrap().map(drop);
    assert_eq!(verify(), Ok(()));
    let ledger = image.objects().find(|name| name.contains(".ledger.")).unwrap();
    world.store.tamper(&ledger, |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap();
    assert!(verify().unwrap_err().to_string().contains(&ledger));
}

#[test]
fn a_holder_that_wakes_amid_its_deletions_spares_what_a_restore_has_put_back() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.hanging = Some(("delete", "table".into()));
    let doomed = loop {
        world.write(holder, 5);
        let queue = world.queue.lock();
        if let Some(deletion) = queue.iter().find(|it| it.verb == "delete" && it.name.contains("table")) {
            break deletion.name.clone();
        }
    };
    world.store.delete(&doomed).now_or_never().unwrap().unwrap();
    world.store.create(&doomed, 1 << 26, "rows".into()).now_or_never().unwrap().unwrap();
    world.hanging = Some(("append", String::new()));
    world.run(200);
    assert!(world.objects("table").contains(&doomed), "a restored table was deleted");
}

#[test]
fn a_holder_that_wakes_during_a_restore_takes_nothing_that_it_finds_for_garbage() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.hanging = Some(("list", String::new()));
    world.run_until(|world| world.queue.lock().iter().any(|operation| operation.verb == "list"));
    world.hanging = Some(("append", String::new()));
    let restored = "rank.3.table.00000000.00000001.0";
    world.store.delete("rank.3.manifest").now_or_never().unwrap().unwrap();
    world.store.create(restored, 1 << 26, "rows".into()).now_or_never().unwrap().unwrap();
    world.run(200);
    assert!(world.is_holder(holder) && world.objects("table") == [restored]);
}

/// Only rank 0 is given such lists.
#[test]
fn a_holder_from_before_a_restore_leaves_its_leftovers_alone() {
    let mut world = World::new(1, Tuning::tiny());
    world.rank = 0;
    let holder = world.cold_takeover();
    world.data.create("block", 0, "contents".into()).now_or_never().unwrap().unwrap();
    let (store, names) = (Arc::new(world.store.clone()), ["block".to_owned()]);
    let stored = rankfs_database::leftovers::store(store, rankfs_proto::ids::Generation(1), &names);
    stored.now_or_never().unwrap().unwrap();
    world.log.clear();
    world.run_until(|world| world.log.iter().any(|(node, verb, ..)| (*node, *verb) == (holder, "list")));
    world.run(1000);
    assert!(world.data.guard("block").now_or_never().unwrap().is_ok());
}
