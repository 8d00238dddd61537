//! Histories that the judge must refuse, each beside one that differs in one point and is sound.

use std::ops::Range;

use super::{Kind, Promise, judge};
use crate::history::{Call, Event, FILLING, History, PAGE, Runs, Way, value_of};

const SIZE: u64 = 100;

/// Worker `n` is on node `n % 2`. Each call ends before the next begins.
fn history(calls: Vec<(usize, Call)>, last: &[(u8, u64)]) -> History {
    let event = |(index, (worker, call)): (usize, (usize, Call))| {
        let begin = 10 * (index as u64 + 1);
        Event { worker, node: worker % 2, begin, end: begin + 5, call }
    };
    let events = calls.into_iter().enumerate().map(event).collect();
    History { first_size: SIZE, events, last_contents: [Runs(last.into()), Runs(last.into())] }
}

fn kinds_of(history: &History, promise: Promise) -> Vec<Kind> {
    judge(history, promise).iter().map(|finding| finding.kind).collect()
}

fn kinds(calls: Vec<(usize, Call)>) -> Vec<Kind> {
    kinds_of(&history(calls, &[]), Promise::default())
}

fn write(range: Range<u64>, value: u8) -> Call {
    Call::Write { range, value }
}

fn store(range: Range<u64>, value: u8) -> Call {
    Call::Store { range, value, bus_error_at: None }
}

fn look(way: Way, at: u64, got: &[(u8, u64)]) -> Call {
    let got = Runs(got.into());
    Call::Look { way, range: at..at + got.length().max(1), got }
}

fn read(at: u64, value: u8) -> Call {
    look(Way::Read, at, &[(value, 1)])
}

fn append(worker: usize, change: u64) -> (usize, Call) {
    (worker, Call::Append { at: None, length: 4, value: value_of(worker, change) })
}

#[test]
fn a_node_must_see_its_own_store_at_once() {
    assert_eq!(kinds(vec![(0, store(0..9, 1)), (2, read(8, 1))]), []);
    assert_eq!(kinds(vec![(0, store(0..9, 1)), (2, read(8, FILLING))]), [Kind::Replaced]);
}

#[test]
fn one_stale_byte_in_a_long_read_is_found() {
    let calls = vec![(0, write(40..41, 1)), (0, look(Way::Sendfile, 0, &[(FILLING, SIZE)]))];
    assert_eq!(kinds(calls), [Kind::Replaced]);
}

#[test]
fn another_node_must_see_a_write_after_a_sync_and_an_open() {
    let stale = || (1, read(0, FILLING));
    assert_eq!(kinds(vec![(0, write(0..1, 1)), (1, Call::Open), stale()]), []);
    assert_eq!(
        kinds(vec![(0, write(0..1, 1)), (0, Call::Fsync), (1, Call::Open), stale()]),
        [Kind::Replaced]
    );
    assert_eq!(
        kinds(vec![(0, store(0..1, 1)), (0, Call::Unlock), (1, Call::Lock), stale()]),
        [Kind::Replaced]
    );

    let unopened = history(vec![(1, Call::Open), (0, write(0..1, 1)), (0, Call::Fsync), stale()], &[]);
    assert_eq!(kinds_of(&unopened, Promise::default()), []);
    assert_eq!(kinds_of(&unopened, Promise { is_coherent: true, ..Promise::default() }), [Kind::Replaced]);
}

#[test]
fn a_store_of_the_stale_value_must_win_where_that_is_promised() {
    let calls = vec![(0, store(0..1, 1)), (0, Call::Msync), (1, write(0..1, 50)), (1, Call::Fsync)];
    let lost = history([calls, vec![(0, store(0..1, 1)), (0, read(0, 50))]].concat(), &[]);
    assert_eq!(kinds_of(&lost, Promise::default()), []);
    assert_eq!(
        kinds_of(&lost, Promise { orders_repeated_stores: true, ..Promise::default() }),
        [Kind::Replaced]
    );
}

#[test]
fn a_value_must_have_been_written_there_already() {
    assert_eq!(kinds(vec![(0, write(0..1, 1)), (1, read(1, 1))]), [Kind::Unwritten]);
    assert_eq!(kinds(vec![(1, read(0, 1)), (0, write(0..1, 1))]), [Kind::Unwritten]);
}

#[test]
fn zeros_need_a_hole() {
    assert_eq!(kinds(vec![(0, write(110..120, 1)), (1, read(105, 0))]), []);
    assert_eq!(kinds(vec![(0, Call::Truncate { size: 120 }), (1, read(105, 0))]), []);
    assert_eq!(kinds(vec![(0, write(100..120, 1)), (1, read(105, 0))]), [Kind::Zeros]);
}

#[test]
fn a_mapping_shows_zeros_only_beyond_the_size_that_was_seen() {
    let load = || (1, look(Way::Mapping, 105, &[(0, 1)]));
    assert_eq!(kinds(vec![(0, write(100..120, 1)), load()]), []);
    assert_eq!(kinds(vec![(0, write(100..120, 1)), (1, Call::Stat { size: 120 }), load()]), [Kind::Zeros]);
}

#[test]
fn what_was_cut_off_does_not_come_back() {
    let calls =
        vec![(0, Call::Truncate { size: 10 }), (0, Call::Truncate { size: 100 }), (0, read(50, FILLING))];
    assert_eq!(kinds(calls), [Kind::Replaced]);
}

#[test]
fn a_size_is_never_out_of_date() {
    let cut = || (0, Call::Truncate { size: 10 });
    assert_eq!(kinds(vec![cut(), (1, Call::Stat { size: 10 }), (1, Call::Stat { size: 10 })]), []);
    assert_eq!(kinds(vec![cut(), (1, Call::Stat { size: 100 })]), [Kind::TooLong]);
    assert_eq!(kinds(vec![cut(), (1, Call::Stat { size: 9 })]), [Kind::TooShort]);
    assert_eq!(kinds(vec![(0, look(Way::Read, 99, &[]))]), [Kind::TooShort]);
}

#[test]
fn a_truncation_that_was_seen_cannot_strike_again() {
    let found = |size| {
        let crash = Call::Store { range: 0..1, value: 90, bus_error_at: Some(0) };
        let calls = vec![
            (0, Call::Truncate { size: 0 }),
            (2, Call::Stat { size }),
            (2, Call::Truncate { size: 100 }),
        ];
        let mut history = history([calls, vec![(2, crash)]].concat(), &[]);
        history.events[0].end = 1000;
        kinds_of(&history, Promise::default())
    };
    assert_eq!(found(SIZE), []);
    assert_eq!(found(0), [Kind::TooShort]);
}

#[test]
fn appends_are_there_once_whole_and_in_turn() {
    let found = |log: &[(u8, u64)]| {
        kinds_of(
            &history(vec![append(0, 0), append(1, 0)], &[&[(FILLING, SIZE)], log].concat()),
            Promise::default(),
        )
    };
    let (first, second) = (value_of(0, 0), value_of(1, 0));
    assert_eq!(found(&[(first, 4), (second, 4)]), []);
    assert_eq!(found(&[(second, 4), (first, 4)]), [Kind::BrokenAppend]);
    assert_eq!(found(&[(first, 2), (second, 4), (first, 2)]), [Kind::BrokenAppend]);
    assert_eq!(found(&[(first, 4)]), [Kind::BrokenAppend]);
    assert_eq!(found(&[(first, 4), (second, 4), (second, 4)]), [Kind::BrokenAppend]);
    assert_eq!(found(&[(first, 4), (0, 4)]), [Kind::BrokenAppend]);
}

#[test]
fn only_a_store_beyond_the_end_may_show_on_one_node_alone() {
    let found = |at| {
        let mut split =
            history(vec![(0, store(at..at + 1, 1)), (0, Call::Truncate { size: 200 })], &[(0, 200)]);
        split.last_contents[0] = Runs(vec![(0, at), (1, 1), (0, 199 - at)]);
        kinds_of(&split, Promise::default())
    };
    assert_eq!(found(SIZE), []);
    assert_eq!(found(SIZE - 1), [Kind::Disagreement]);
}

#[test]
fn nodes_agree_in_the_end_and_no_call_fails() {
    let mut split = history(vec![], &[(1, 1)]);
    split.last_contents[1] = Runs(vec![(2, 1)]);
    assert_eq!(kinds_of(&split, Promise::default()), [Kind::Disagreement]);
    assert_eq!(kinds(vec![(0, Call::Failed("EIO".into()))]), [Kind::FailedCall]);
}

#[test]
fn a_truncation_excuses_no_zeros_in_a_plain_read() {
    let is_fault = |way| {
        let mut beside = history(vec![(0, Call::Truncate { size: 10 }), (1, look(way, 50, &[(0, 1)]))], &[]);
        beside.events[0].end = beside.events[1].end;
        let findings = judge(&beside, Promise::default());
        assert_eq!(findings[0].kind, Kind::ZerosBesideTruncation);
        findings[0].is_fault()
    };
    assert_eq!([Way::Read, Way::Sendfile].map(is_fault), [true, false]);
}

#[test]
fn only_the_last_page_of_a_truncation_on_the_readers_node_may_be_cleared() {
    let is_fault = |reader, size, got: &[(u8, u64)]| {
        let mut beside = history(vec![(0, Call::Truncate { size }), (reader, look(Way::Read, 50, got))], &[]);
        (beside.first_size, beside.events[0].end) = (3 * PAGE, beside.events[1].end);
        judge(&beside, Promise::default())[0].is_fault()
    };
    assert!(!is_fault(2, 10, &[(0, PAGE - 50), (FILLING, 1)]));
    assert!(is_fault(1, 10, &[(0, 1)]), "on another node");
    assert!(is_fault(2, 0, &[(0, 1)]), "in a page that goes whole");
    assert!(is_fault(2, 10, &[(0, PAGE)]), "on into the next page");
    assert!(is_fault(2, 10, &[(0, 1), (FILLING, PAGE), (0, 1)]), "and again in the next page");
}
