//! What every store must do. Each check panics at the first breach.

use bytes::Bytes;
use futures::future::{join, join_all};

use crate::{
    Change, Guard, Store,
    StoreError::{Exists, Missing, Refused},
};

const RACERS: u8 = 8;

/// Runs every check, on any executor. The store must be free of faults, and of names in `conformance/`.
pub async fn run(store: &dyn Store) {
    a_missing_object_stays_missing(store, "conformance/missing").await;
    an_object_is_created_once(store, "conformance/created").await;
    reads_stop_at_the_end(store, "conformance/ranges").await;
    appends_need_the_exact_guard(store, "conformance/journal").await;
    swaps_need_the_exact_guard(store, "conformance/document").await;
    seals_only_raise_the_epoch(store, "conformance/sealed").await;
    a_later_epoch_outlasts_a_deletion(store, "conformance/spared").await;
    one_racer_wins(store, "conformance/race").await;
    loads_never_see_half_a_swap(store, "conformance/whole").await;
    a_seal_stops_a_busy_writer(store, "conformance/busy").await;
    large_objects_come_back_whole(store, "conformance/large").await;
    a_future_does_nothing_until_polled(store, "conformance/lazy").await;
    listings_are_sorted_and_exact(store, "conformance/list/").await;
    let space = store.space().await.unwrap();
    assert!(0 < space.free_bytes && space.free_bytes <= space.total_bytes, "{space:?}");
}

/// For a store that a restore or a repair may work on.
pub async fn no_version_comes_twice(store: &dyn Store) {
    let name = "conformance/versions";
    assert_eq!(store.version(name).await, Err(Missing));
    let mut earlier = Vec::new();
    for _ in 0..2 {
        store.create(name, 1, "first".into()).await.unwrap();
        earlier.push(store.version(name).await.unwrap());
        store.swap(name, at(1, 0), "second".into()).await.unwrap();
        let swapped = store.version(name).await.unwrap();
        store.change_version(name, swapped, Change::Replace(1, "first".into())).await.unwrap();
        earlier.push(swapped);
        for &version in &earlier {
            assert_eq!(store.change_version(name, version, Change::Delete).await, Err(Refused));
            assert_eq!(
                store.change_version(name, version, Change::Replace(2, "late".into())).await,
                Err(Refused)
            );
        }
        assert_eq!(store.load(name).await, Ok(("first".into(), at(1, 0))));
        let present = store.version(name).await.unwrap();
        store.change_version(name, present, Change::Delete).await.unwrap();
        assert_eq!(
            store.change_version(name, present, Change::Replace(2, "late".into())).await,
            Err(Missing)
        );
        earlier.push(present);
    }
}

fn at(epoch: u64, position: u64) -> Guard {
    Guard { epoch, position }
}

async fn a_missing_object_stays_missing(store: &dyn Store, name: &str) {
    for was_deleted in [false, true] {
        if was_deleted {
            store.create(name, 0, Bytes::new()).await.unwrap();
            store.append(name, at(0, 0), "x".into()).await.unwrap();
        }
        assert_eq!(store.delete(name).await, Ok(()));
        for guard in [at(0, 0), at(0, 1)] {
            assert_eq!(store.append(name, guard, "x".into()).await, Err(Missing));
            assert_eq!(store.swap(name, guard, "x".into()).await, Err(Missing));
        }
        assert_eq!(store.seal(name, 1).await, Err(Missing));
        assert_eq!(store.read(name, 0, 1).await, Err(Missing));
        assert_eq!(store.read(name, 0, 0).await, Err(Missing));
        assert_eq!(store.load(name).await, Err(Missing));
        assert_eq!(store.guard(name).await, Err(Missing));
    }
}

async fn a_later_epoch_outlasts_a_deletion(store: &dyn Store, name: &str) {
    store.create(name, 7, "kept".into()).await.unwrap();
    assert_eq!(store.delete_up_to(name, 6).await, Ok(()));
    store.seal(name, 10).await.unwrap();
    assert_eq!(store.delete_up_to(name, 9).await, Ok(()));
    assert_eq!(store.load(name).await, Ok(("kept".into(), at(10, 0))));
    for _ in 0..2 {
        assert_eq!(store.delete_up_to(name, 10).await, Ok(()));
        assert_eq!(store.guard(name).await, Err(Missing));
    }
}

async fn an_object_is_created_once(store: &dyn Store, name: &str) {
    store.create(name, 7, "first".into()).await.unwrap();
    assert_eq!(store.create(name, 8, "second".into()).await, Err(Exists));
    assert_eq!(store.load(name).await, Ok(("first".into(), at(7, 0))));
}

async fn reads_stop_at_the_end(store: &dyn Store, name: &str) {
    store.create(name, 0, "0123456789".into()).await.unwrap();
    let ranges = [(0, 4, "0123"), (8, 4, "89"), (3, 0, ""), (10, 4, ""), (99, 4, ""), (7, usize::MAX, "789")];
    for (offset, length, expected) in ranges {
        assert_eq!(store.read(name, offset, length).await, Ok(expected.into()), "{length} from {offset}");
    }
}

async fn appends_need_the_exact_guard(store: &dyn Store, name: &str) {
    store.create(name, 2, Bytes::new()).await.unwrap();
    assert_eq!(store.load(name).await, Ok((Bytes::new(), at(2, 0))));
    store.append(name, at(2, 0), "abc".into()).await.unwrap();
    store.append(name, at(2, 3), Bytes::new()).await.unwrap();
    store.append(name, at(2, 3), "de".into()).await.unwrap();
    for wrong in [at(1, 5), at(3, 5), at(2, 3), at(2, 6)] {
        assert_eq!(store.append(name, wrong, "X".into()).await, Err(Refused), "{wrong:?}");
        assert_eq!(store.append(name, wrong, Bytes::new()).await, Err(Refused), "{wrong:?}");
    }
    store.seal(name, 3).await.unwrap();
    assert_eq!(store.append(name, at(2, 5), "X".into()).await, Err(Refused));
    store.append(name, at(3, 5), "fg".into()).await.unwrap();
    assert_eq!(store.load(name).await, Ok(("abcdefg".into(), at(3, 7))));
    for offset in 0..7 {
        let expected = &"abcdefg"[offset..7.min(offset + 3)];
        assert_eq!(store.read(name, offset as u64, 3).await, Ok(expected.into()));
    }
}

async fn swaps_need_the_exact_guard(store: &dyn Store, name: &str) {
    store.create(name, 2, "the longest".into()).await.unwrap();
    store.swap(name, at(2, 0), "short".into()).await.unwrap();
    for wrong in [at(1, 1), at(3, 1), at(2, 0), at(2, 2)] {
        assert_eq!(store.swap(name, wrong, "X".into()).await, Err(Refused), "{wrong:?}");
    }
    store.seal(name, 3).await.unwrap();
    assert_eq!(store.swap(name, at(2, 1), "X".into()).await, Err(Refused));
    assert_eq!(store.load(name).await, Ok(("short".into(), at(3, 1))));
    store.swap(name, at(3, 1), Bytes::new()).await.unwrap();
    assert_eq!(store.load(name).await, Ok((Bytes::new(), at(3, 2))));
}

/// The epochs are those at which a comparison of text, or of signed or little-endian bytes, goes wrong.
async fn seals_only_raise_the_epoch(store: &dyn Store, name: &str) {
    store.create(name, 0, Bytes::new()).await.unwrap();
    for epoch in [1, 10, 128, 256, 1 << 32, 1 << 63, u64::MAX] {
        assert_eq!(store.seal(name, epoch).await, Ok(()));
        assert_eq!(store.seal(name, epoch).await, Ok(()), "a seal can be retried");
        assert_eq!(store.seal(name, epoch - 1).await, Err(Refused));
        assert_eq!(store.guard(name).await, Ok(at(epoch, 0)));
    }
}

/// Starts one write for each racer, with bytes of its own, and returns those of the only winner.
async fn race(write: impl Fn(Bytes) -> crate::Pending<()>, loss: crate::StoreError) -> Bytes {
    let entry = |racer: u8| Bytes::from(vec![racer; 100 + usize::from(racer)]);
    let outcomes = join_all((0..RACERS).map(|racer| write(entry(racer)))).await;
    let lost = outcomes.iter().filter(|outcome| outcome.as_ref() == Err(&loss)).count();
    assert_eq!(lost, usize::from(RACERS) - 1, "{outcomes:?}");
    entry(outcomes.iter().position(Result::is_ok).expect("one racer wins") as u8)
}

async fn one_racer_wins(store: &dyn Store, name: &str) {
    let (document, journal) = (&format!("{name}.document"), &format!("{name}.journal"));
    let winner = race(|data| store.create(document, 1, data), Exists).await;
    assert_eq!(store.load(document).await, Ok((winner, at(1, 0))));
    store.create(journal, 1, Bytes::new()).await.unwrap();
    let mut appended = Vec::new();
    for round in 0..5 {
        let winner = race(|data| store.swap(document, at(1, round), data), Refused).await;
        assert_eq!(store.load(document).await, Ok((winner, at(1, round + 1))));
        let end = at(1, appended.len() as u64);
        appended.extend(race(|data| store.append(journal, end, data), Refused).await);
        assert_eq!(store.load(journal).await.unwrap().0, appended);
    }
    join_all((2..10).map(|epoch| store.seal(journal, epoch))).await;
    assert_eq!(store.guard(journal).await, Ok(at(9, appended.len() as u64)));
}

async fn loads_never_see_half_a_swap(store: &dyn Store, name: &str) {
    let version = |position: u64| Bytes::from(vec![position as u8; 50_000 - 1000 * position as usize]);
    store.create(name, 1, version(0)).await.unwrap();
    for position in 0..20 {
        let loads = join_all((0..RACERS).map(|_| store.load(name)));
        let (swapped, loads) = join(store.swap(name, at(1, position), version(position + 1)), loads).await;
        swapped.unwrap();
        for (data, guard) in loads.into_iter().map(Result::unwrap) {
            assert!(guard.position >= position && data == version(guard.position), "{guard:?}");
        }
    }
}

async fn a_seal_stops_a_busy_writer(store: &dyn Store, name: &str) {
    store.create(name, 0, Bytes::new()).await.unwrap();
    let mut acknowledged = 0;
    for epoch in 0..10 {
        let writer = async {
            for _ in 0..20 {
                match store.append(name, at(epoch, acknowledged), "record".into()).await {
                    Ok(()) => acknowledged += 6,
                    Err(error) => return assert_eq!(error, Refused),
                }
            }
        };
        let sealer = async {
            store.seal(name, epoch + 1).await.unwrap();
            store.load(name).await.unwrap()
        };
        let ((), seen) = join(writer, sealer).await;
        assert_eq!(seen, ("record".repeat(acknowledged as usize / 6).into(), at(epoch + 1, acknowledged)));
    }
}

async fn large_objects_come_back_whole(store: &dyn Store, name: &str) {
    let data: Bytes = (0..5_000_000u32).flat_map(u32::to_le_bytes).collect();
    store.create(name, 1, data.clone()).await.unwrap();
    assert!(store.load(name).await.unwrap().0 == data);
    assert!(store.read(name, 1, data.len() - 2).await.unwrap() == data[1..data.len() - 1]);
    store.delete(name).await.unwrap();
}

async fn a_future_does_nothing_until_polled(store: &dyn Store, name: &str) {
    let unpolled = store.create(name, 1, "first".into());
    store.pause(std::time::Duration::from_millis(20)).await;
    assert_eq!(store.guard(name).await, Err(Missing));
    drop(unpolled);
    assert_eq!(store.create(name, 1, "second".into()).await, Ok(()));
}

async fn listings_are_sorted_and_exact(store: &dyn Store, prefix: &str) {
    let names = ["%2F", "../up", "a", "a b", "a/b", "a~b", "gone", "é"].map(|name| format!("{prefix}{name}"));
    for name in names.iter().rev() {
        store.create(name, 1, Bytes::new()).await.unwrap();
        store.seal(name, 2).await.unwrap();
    }
    store.delete(&names[6]).await.unwrap();
    assert_eq!(store.list(prefix).await.unwrap(), [&names[..6], &names[7..]].concat());
    assert_eq!(store.list(&names[2]).await.unwrap(), names[2..6]);
}
