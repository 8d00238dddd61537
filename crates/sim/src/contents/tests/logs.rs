//! Leases on logs.

use rankfs_client::machine::Call;

use super::*;

const LENGTH: usize = 5;

/// The first client has made the file. Its job has appended lines 1 to 4, of which the last two are buffered.
fn with_lines(standbys: usize) -> (Script, Handle, [usize; 2]) {
    let settings = Settings { commit_after: seconds(500), ..Settings::tiny() };
    let mut script = Script::new(Shape::new(1, standbys), settings);
    let file = script.own_file(script.ids[0]);
    script.clients.note_made(&mut script.cluster, script.ids[0], file);
    let [job, other] = script.ids.map(|client| script.open(client, file));
    (1..=4).for_each(|stamp| _ = script.perform(job, append(stamp)));
    assert_eq!(lines(&mut script, other), [1, 2]);
    (script, file, [job, other])
}

fn lines(script: &mut Script, opening: usize) -> Vec<u8> {
    let bytes = script.perform(opening, Action::Read(0..100));
    bytes.chunks(LENGTH).map(|line| record::stamp_of(line[0], 0)).collect()
}

/// For a read of the first or the second client's that gives the file's core.
fn size_found(script: &mut Script, client: usize, read: Read) -> u64 {
    let call = script.cluster.submit(script.ids[client], Call::Read { caller: Caller::root(), read });
    let is_answered = |_: &Clients, cluster: &Cluster| cluster.history.records[call].reply.is_some();
    script.clients.expect(&mut script.cluster, "the read ends", is_answered);
    match script.cluster.history.records[call].result() {
        Some(Ok(Value::Core(core))) => core.size,
        other => panic!("it gave {other:?}"),
    }
}

fn kill(script: &mut Script, job: usize) {
    script.abandon(job, Action::Flush);
    script.clients.close(&mut script.cluster, job);
}

/// Returns how long the work took, during which the first client could not reach the holder.
fn while_cut_off(script: &mut Script, work: impl FnOnce(&mut Script)) -> Duration {
    let (node, holder) = (script.cluster.clients[script.ids[0]], script.cluster.holder(0).unwrap());
    let began = script.cluster.now();
    script.cluster.world.cut(node, holder);
    work(script);
    let took = script.cluster.now() - began;
    script.cluster.world.mend(node, holder);
    script.run_for(20);
    took
}

#[test]
fn another_writer_comes_after_the_buffered_lines_and_ends_the_buffering() {
    for (breach, expected) in [(Some(Breach::UnrecalledLog), &[1, 2, 5][..]), (None, &[1, 2, 3, 4, 5])] {
        Breach::plant(breach);
        let (mut script, _, [job, other]) = with_lines(0);
        script.perform(other, append(5));
        assert_eq!(lines(&mut script, other), expected);
        (6..=9).for_each(|stamp| _ = script.perform(job, append(stamp)));
        assert_eq!(lines(&mut script, other).last(), Some(&9));
    }
}

#[test]
fn an_opening_for_writing_finds_the_buffered_lines() {
    let (mut script, file, [job, other]) = with_lines(0);
    assert_eq!(size_found(&mut script, 1, Read::RecallLog { file }), 4 * LENGTH as u64);
    (5..=8).for_each(|stamp| _ = script.perform(job, append(stamp)));
    assert_eq!(lines(&mut script, other).last(), Some(&8));
}

#[test]
fn a_silent_node_holds_a_writer_up_for_a_second_and_its_live_jobs_lines_still_land() {
    let (mut script, _, [job, other]) = with_lines(0);
    let took = while_cut_off(&mut script, |script| {
        let began = script.cluster.now();
        assert_eq!(lines(script, other), [1, 2]);
        assert!(script.cluster.now() - began < seconds(1) / 10, "a reader has waited");
        script.perform(other, append(5));
    });
    assert!(took < seconds(3) / 2, "{took:?}");
    script.perform(job, Action::Flush);
    assert_eq!(lines(&mut script, other), [1, 2, 5, 3, 4]);
}

/// C2840. The opening waited a second for the lines, and its first change another for the pages.
#[test]
fn a_silent_node_that_follows_its_own_log_costs_that_second_only_once() {
    let (mut script, file, [_, other]) = with_lines(0);
    size_found(&mut script, 0, Read::Pages { file, alone: false });
    let took = while_cut_off(&mut script, |script| {
        size_found(script, 1, Read::RecallLog { file });
        script.perform(other, append(5));
    });
    assert!(took < seconds(3) / 2, "{took:?}");
}

#[test]
fn a_killed_jobs_lines_never_follow_its_reruns() {
    for (breach, expected) in [(Some(Breach::LinesAfterARerun), &[1, 2, 5, 3, 4][..]), (None, &[1, 2, 5])] {
        Breach::plant(breach);
        let (mut script, _, [job, rerun]) = with_lines(0);
        while_cut_off(&mut script, |script| {
            kill(script, job);
            script.perform(rerun, append(5));
        });
        assert_eq!(lines(&mut script, rerun), expected);
    }
}

#[test]
fn a_killed_jobs_lines_are_kept_if_nobody_has_written_since() {
    let (mut script, _, [job, reader]) = with_lines(0);
    while_cut_off(&mut script, |script| {
        kill(script, job);
        script.run_for(60);
    });
    assert_eq!(lines(&mut script, reader), [1, 2, 3, 4]);
}

#[test]
fn a_successor_waits_for_the_lines_of_a_node_that_is_in_touch() {
    let [unclaimed, claimed] = [Some(Breach::UnclaimedLog), None].map(|breach| {
        Breach::plant(breach);
        let (mut script, _, [job, other]) = with_lines(1);
        (11..=18).for_each(|stamp| _ = script.perform(job, append(stamp)));
        script.run_for(3);
        // The lines are too long for a message, so this keeps them from being committed.
        let node = script.cluster.clients[script.ids[0]];
        script.cluster.inflict(Fault::Isolate { node, from: vec![STORE], ways: Ways::Out });
        script.cluster.inflict(Fault::Kill(script.cluster.holder(0).unwrap()));
        let began = script.cluster.now();
        script.perform(other, append(5));
        script.cluster.now() - began
    });
    assert!((seconds(1) / 2..seconds(3) / 2).contains(&(claimed - unclaimed)), "{unclaimed:?}, {claimed:?}");
}

#[test]
fn a_takeover_ends_the_buffering_only_for_a_moment() {
    let (mut script, _, [job, reader]) = with_lines(1);
    script.cluster.inflict(Fault::Kill(script.cluster.holder(0).unwrap()));
    script.run_for(10);
    assert_eq!(lines(&mut script, reader), [1, 2, 3, 4]);
    (5..=7).for_each(|stamp| _ = script.perform(job, append(stamp)));
    assert_eq!(lines(&mut script, reader), [1, 2, 3, 4, 5]);
}
