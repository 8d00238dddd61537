//! Bytes that the store refuses, or whose blocks go with a session, are kept.

use rankfs_proto::{Attr, Core, Name, ops::Change};

use super::*;

const FULL: Result<Vec<u8>, Errno> = Err(Errno::NoSpace);

fn write(stamp: u8, offset: u64, length: u64) -> Action {
    Action::Write { stamp, offset: Some(offset), length, appends: false }
}

fn bytes(stamp: u8, range: std::ops::Range<u64>) -> Vec<u8> {
    range.map(|at| record::byte(stamp, at)).collect()
}

/// The first client has had bytes 0 to 120 of `/file` accepted, and the store has refused them.
struct Refused {
    script: Script,
    file: Handle,
    writer: usize,
}

impl Refused {
    fn new() -> Refused {
        let mut script = Script::new(Shape::new(1, 0), Settings { small_file_bytes: 0, ..Settings::tiny() });
        let file = script.cluster.by(script.ids[0]).make(Handle::ROOT, "file", Kind::File);
        let writer = script.open(script.ids[0], file);
        script.clients.set_data_full(&script.cluster, true);
        script.perform(writer, write(1, 0, 120));
        script.run_for(3);
        Refused { script, file, writer }
    }
}

impl Script {
    fn make_room(&mut self) {
        self.clients.set_data_full(&self.cluster, false);
        self.run_for(3);
    }

    /// The whole file, through a new opening on this client.
    fn contents_on(&mut self, client: usize, file: Handle) -> Result<Vec<u8>, Errno> {
        let reader = self.open(self.ids[client], file);
        let found = self.outcome(reader, Action::Read(0..10_000));
        self.clients.close(&mut self.cluster, reader);
        found
    }
}

#[test]
fn refused_bytes_show_on_their_own_client_and_land_once_there_is_room() {
    let Refused { mut script, file, writer } = Refused::new();
    assert_eq!(script.contents_on(0, file), Ok(bytes(1, 0..120)));
    let attr = Attr { handle: file, core: Core::new(Kind::File, 0), counts: <_>::default() };
    script.clients.stat(&script.cluster, writer, attr);
    assert_eq!(script.clients.record.calls.last().unwrap().action, Action::Stat(120));
    for action in
        [write(2, 120, 1), Action::Flush, Action::Fsync, Action::Commit, Action::Touch, Action::Sync]
    {
        assert_eq!(script.outcome(writer, action.clone()), FULL, "{action:?}");
    }
    script.clients.close(&mut script.cluster, writer);
    assert_eq!(script.contents_on(0, file), Ok(bytes(1, 0..120)));
    script.make_room();
    assert_eq!(script.contents_on(1, file), Ok(bytes(1, 0..120)));
}

#[test]
fn an_fsync_succeeds_as_soon_as_there_is_room() {
    let Refused { mut script, file, writer } = Refused::new();
    assert_eq!(script.outcome(writer, Action::Fsync), FULL);
    script.clients.set_data_full(&script.cluster, false);
    for action in [Action::Fsync, write(1, 120, 30), Action::Flush] {
        script.perform(writer, action);
    }
    assert_eq!(script.contents_on(1, file), Ok(bytes(1, 0..150)));
}

#[test]
fn an_exit_waits_for_room_unless_its_program_has_had_the_error() {
    let Refused { mut script, writer, .. } = Refused::new();
    let exit = script.clients.submit(&mut script.cluster, writer, Action::Exit);
    script.run_for(100);
    assert!(script.clients.record.calls[exit].result.is_none());
    script.make_room();
    assert!(script.clients.record.calls[exit].succeeded());

    let Refused { mut script, writer, .. } = Refused::new();
    assert_eq!([write(2, 120, 1), Action::Exit].map(|action| script.outcome(writer, action)), [FULL, FULL]);
}

#[test]
fn a_removal_on_any_client_ends_the_wait_and_drops_the_bytes() {
    let Refused { mut script, writer, .. } = Refused::new();
    let exit = script.clients.submit(&mut script.cluster, writer, Action::Exit);
    script.cluster.by(script.ids[1]).change(Change::unlink(Handle::ROOT, Name::new("file")));
    assert_eq!(script.outcome_of(exit), FULL);
    script.clients.close(&mut script.cluster, writer);
    script.clients.expect(&mut script.cluster, "the bytes go", |clients, _| clients.are_idle());
}

#[test]
fn a_truncation_goes_ahead_of_held_bytes_and_cuts_them() {
    for size in [0, 30, 100, 200] {
        let Refused { mut script, file, writer } = Refused::new();
        script.perform(writer, Action::Truncate(size));
        let mut left = bytes(1, 0..120);
        left.resize(size as usize, 0);
        assert_eq!(script.contents_on(0, file).as_ref(), Ok(&left));
        script.make_room();
        assert_eq!(script.contents_on(1, file), Ok(left));
    }
}

#[test]
fn held_bytes_of_a_closed_file_go_beneath_another_clients_write() {
    let Refused { mut script, file, writer } = Refused::new();
    script.clients.close(&mut script.cluster, writer);
    let other = script.open(script.ids[1], file);
    for action in [write(2, 0, 4), Action::Fsync] {
        script.perform(other, action);
    }
    assert_eq!(script.contents_on(0, file), FULL);
    script.make_room();
    assert_eq!(script.contents_on(0, file), Ok([bytes(2, 0..4), bytes(1, 4..120)].concat()));
}

#[test]
fn new_writes_are_refused_while_the_ranks_say_that_the_store_is_full() {
    let mut script = Script::new(Shape::new(1, 0), Settings::tiny());
    let file = script.own_file(script.ids[0]);
    script.clients.give_data_pool_a_reserve(&script.cluster);
    script.cluster.data.set_capacity((1 << 20) + script.cluster.data.used_bytes());
    script.run_for(3);
    // One has been told of the change, and the other as it joined.
    let writers = script.ids.map(|client| script.open(client, file));
    assert_eq!(writers.map(|writer| script.outcome(writer, write(1, 0, 1))), [FULL, FULL]);
    script.make_room();
    assert_eq!(writers.map(|writer| script.outcome(writer, write(1, 0, 1))), [Ok(vec![]), Ok(vec![])]);
}

#[test]
fn an_eviction_loses_no_uploaded_byte_and_no_record_lands_twice() {
    for has_sent_its_commit in [false, true] {
        let settings = Settings { commit_after: seconds(1000), small_file_bytes: 0, ..Settings::tiny() };
        let mut script = Script::new(Shape::new(1, 0), settings);
        let file = script.own_file(script.ids[1]);
        let writer = script.open(script.ids[1], file);
        script.perform(writer, Action::Write { stamp: 1, offset: None, length: 64, appends: true });
        script.run_for(1);
        assert!(script.clients.record.evicted.is_empty());

        let node = script.cluster.clients[script.ids[1]];
        let from = script.cluster.others(node, false);
        let isolation = script.cluster.inflict(Fault::Isolate { node, from, ways: Ways::Both });
        if has_sent_its_commit {
            script.clients.submit(&mut script.cluster, writer, Action::Flush);
        }
        script.cluster.expel(node, 0);
        script.run_for(60);
        script.cluster.lift(isolation);
        script.run_for(10);
        assert!(!script.clients.record.evicted.is_empty(), "it was not evicted");
        script.perform(writer, Action::Fsync);
        assert_eq!(script.contents_on(0, file), Ok(bytes(1, 0..64)));
    }
}

#[test]
fn a_failed_upload_takes_later_writes_with_it_and_is_told_to_a_later_opening_and_sync() {
    let mut script = Script::new(Shape::new(1, 0), Settings { small_file_bytes: 0, ..Settings::tiny() });
    let file = script.own_file(script.ids[0]);
    let writer = script.open(script.ids[0], file);
    script.clients.fail_next_upload(script.ids[0]);
    for action in [write(1, 0, 30), write(2, CHUNK_BYTES, 2)] {
        script.perform(writer, action);
    }
    assert_eq!(script.outcome(writer, Action::Flush), Err(Errno::Io));
    script.clients.close(&mut script.cluster, writer);
    assert_eq!(script.contents_on(1, file), Ok(vec![]));
    for action in [Action::Fsync, Action::Sync] {
        let outcomes = [(); 2].map(|()| {
            let later = script.open(script.ids[0], file);
            script.outcome(later, action.clone())
        });
        assert_eq!(outcomes, [Err(Errno::Io), Ok(vec![])], "{action:?}");
    }
}

/// The first client's job has written 4,000 bytes. The other then writes every second byte of the first `records` pairs, and
/// the job is killed.
fn kill_beside(records: u64, commits_each: bool) -> (Script, Handle) {
    let shape = Shape { tuning: <_>::default(), ..Shape::new(1, 0) };
    let mut script = Script::new(shape, Settings { commit_after: seconds(1000), ..Settings::default() });
    let file = script.own_file(script.ids[0]);
    let [killed, other] = script.ids.map(|client| script.open(client, file));
    script.perform(killed, write(1, 0, 4000));
    for record in 0..records {
        script.perform(other, write(2, 2 * record, 1));
        if commits_each {
            script.perform(other, Action::Flush);
        }
    }
    script.perform(other, Action::Fsync);
    script.clients.close(&mut script.cluster, killed);
    script.clients.expect(&mut script.cluster, "its bytes land", |clients, _| clients.are_idle());
    (script, file)
}

#[test]
fn a_killed_jobs_write_is_kept_however_many_parts_another_client_cuts_it_into() {
    let (mut script, file) = kill_beside(2000, false);
    let wanted = (0..4000).map(|at| record::byte(2 - at as u8 % 2, at)).collect();
    assert!(script.contents_on(1, file) == Ok(wanted));
    let later = script.open(script.ids[0], file);
    script.perform(later, Action::Fsync);
}

#[test]
fn a_killed_jobs_write_beneath_more_ranges_than_its_rank_remembers_fails_the_next_fsync() {
    for (ranges, commits_each, expected) in [(200, true, Ok(vec![])), (6300, false, Err(Errno::Io))] {
        let (mut script, file) = kill_beside(ranges, commits_each);
        let later = script.open(script.ids[0], file);
        assert_eq!(script.outcome(later, Action::Fsync), expected);
    }
}

/// Its writer's exit is waiting, since each upload fails.
fn exit_after_failed_uploads(count: usize) -> (Script, Handle, usize) {
    let mut script = Script::new(Shape::new(1, 0), Settings { small_file_bytes: 0, ..Settings::tiny() });
    let file = script.cluster.by(script.ids[0]).make(Handle::ROOT, "file", Kind::File);
    let writer = script.open(script.ids[0], file);
    (0..count).for_each(|_| script.clients.fail_next_upload(script.ids[0]));
    script.perform(writer, write(1, 0, 30));
    let exit = script.clients.submit(&mut script.cluster, writer, Action::Exit);
    script.run_for(5);
    assert!(script.clients.record.calls[exit].result.is_none());
    (script, file, exit)
}

#[test]
fn an_exit_waits_until_uploads_work_again_whatever_strangers_are_told() {
    let (mut script, file, exit) = exit_after_failed_uploads(8);
    let stranger = script.open(script.ids[0], file);
    assert_eq!(script.outcome(stranger, Action::Flush), Ok(vec![]));
    assert_eq!(script.outcome(stranger, Action::Fsync), Err(Errno::Io));
    assert_eq!(script.contents_on(0, file), Ok(bytes(1, 0..30)));
    script.run_for(200);
    assert!(script.clients.record.calls[exit].succeeded());
    assert_eq!(script.contents_on(1, file), Ok(bytes(1, 0..30)));
}

/// I2684.
#[test]
fn a_job_that_was_told_of_held_bytes_is_told_once_more_when_they_are_lost() {
    let mut script = Script::new(Shape::new(1, 0), Settings::tiny());
    let (client, file) = (script.ids[0], script.own_file(script.ids[0]));
    let open = |script: &mut Script, group| {
        let caller = Caller { process_group: Some(group), ..Caller::root() };
        script.clients.open(&mut script.cluster, client, caller, 0, file)
    };
    (0..1000).for_each(|_| script.clients.fail_next_upload(client));
    let [early, late] = [1, 2].map(|group| open(&mut script, group));
    script.perform(early, write(1, 0, 30));
    script.perform(late, write(2, 30, 30));
    assert_eq!(script.outcome(early, Action::Fsync), Err(Errno::Io));
    assert!(script.clients.record.discards.is_empty(), "they are held for the other job");
    assert_eq!(script.outcome(late, Action::Fsync), Err(Errno::Io));

    for (group, is_news) in [(2, false), (1, true), (1, false)] {
        let opening = open(&mut script, group);
        assert_eq!(script.outcome(opening, Action::Fsync).is_err(), is_news);
        let record = &script.clients.record;
        assert_eq!(record.had_loss_to_report(record.calls.last().unwrap()), is_news, "the judge disagrees");
    }
}

#[test]
fn a_removal_ends_the_wait_for_failing_uploads() {
    let (mut script, _, exit) = exit_after_failed_uploads(1000);
    script.cluster.by(script.ids[1]).change(Change::unlink(Handle::ROOT, Name::new("file")));
    assert_eq!(script.outcome_of(exit), Err(Errno::Io));
}

/// Its parent keeps the opening, as after `exec > out`.
#[test]
fn held_bytes_of_a_job_that_has_exited_go_beneath_its_rerun_and_are_otherwise_kept() {
    let reruns = [
        (vec![], bytes(1, 0..120)),
        (vec![write(2, 0, 4)], [bytes(2, 0..4), bytes(1, 4..120)].concat()),
        (vec![Action::Truncate(0), write(2, 0, 4)], bytes(2, 0..4)),
    ];
    for (rerun, wanted) in reruns {
        let Refused { mut script, file, writer } = Refused::new();
        assert_eq!([Action::Fsync, Action::Exit].map(|action| script.outcome(writer, action)), [FULL, FULL]);
        let other = script.open(script.ids[1], file);
        for action in rerun.into_iter().chain([Action::Fsync]) {
            script.perform(other, action);
        }
        assert_eq!(script.outcome(writer, Action::Sync), FULL, "a sync still answers for them");
        script.clients.set_data_full(&script.cluster, false);
        script.perform(writer, Action::Fsync);
        assert_eq!(script.contents_on(1, file), Ok(wanted));
    }
}

#[test]
fn what_a_parent_writes_after_its_childs_exit_goes_on_top() {
    let Refused { mut script, file, writer } = Refused::new();
    assert_eq!([Action::Fsync, Action::Exit].map(|action| script.outcome(writer, action)), [FULL, FULL]);
    let other = script.open(script.ids[1], file);
    script.perform(other, Action::Truncate(0));
    script.make_room();
    for action in [write(3, 0, 30), Action::Fsync] {
        script.perform(writer, action);
    }
    assert_eq!(script.contents_on(1, file), Ok(bytes(3, 0..30)));
}

#[test]
fn a_killed_jobs_bytes_are_held_until_uploads_work_again() {
    let (mut script, file, exit) = exit_after_failed_uploads(12);
    script.clients.abandon(&mut script.cluster, exit);
    let writer = script.clients.record.calls[exit].opening;
    script.clients.close(&mut script.cluster, writer);
    script.run_for(5);
    assert_eq!(script.contents_on(0, file), Ok(bytes(1, 0..30)));
    assert_eq!(script.contents_on(1, file), Ok(vec![]), "the uploads have worked too soon for this test");
    script.run_for(200);
    assert_eq!(script.contents_on(1, file), Ok(bytes(1, 0..30)));
}
