//! A job's own log, whose appends are each committed before they return.

use super::*;

const LENGTH: usize = 5;

/// The first client has made the file. Its job has appended lines 1 to 4.
fn with_lines(standbys: usize) -> (Script, [usize; 2]) {
    let settings = Settings { commit_after: seconds(500), ..Settings::tiny() };
    let mut script = Script::new(Shape::new(1, standbys), settings);
    let file = script.own_file(script.ids[0]);
    script.clients.record.commits_appends = true;
    let [job, other] = script.ids.map(|client| script.open(client, file));
    (1..=4).for_each(|stamp| _ = script.perform(job, append(stamp)));
    (script, [job, other])
}

fn lines(script: &mut Script, opening: usize) -> Vec<u8> {
    let bytes = script.perform(opening, Action::Read(0..100));
    bytes.chunks(LENGTH).map(|line| record::stamp_of(line[0], 0)).collect()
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
fn another_writer_comes_after_every_line_that_has_returned() {
    let (mut script, [job, other]) = with_lines(0);
    assert_eq!(lines(&mut script, other), [1, 2, 3, 4]);
    script.perform(other, append(5));
    (6..=9).for_each(|stamp| _ = script.perform(job, append(stamp)));
    assert_eq!(lines(&mut script, other), [1, 2, 3, 4, 5, 6, 7, 8, 9]);
}

/// K2, and C2840.
#[test]
fn a_silent_node_holds_no_line_back() {
    let (mut script, [job, other]) = with_lines(0);
    let took = while_cut_off(&mut script, |script| {
        assert_eq!(lines(script, other), [1, 2, 3, 4]);
        script.perform(other, append(5));
    });
    assert!(took < seconds(3) / 2, "{took:?}");
    script.perform(job, Action::Flush);
    assert_eq!(lines(&mut script, other), [1, 2, 3, 4, 5]);
}

#[test]
fn a_killed_jobs_lines_are_all_before_its_reruns() {
    let (mut script, [job, rerun]) = with_lines(0);
    while_cut_off(&mut script, |script| {
        kill(script, job);
        script.perform(rerun, append(5));
    });
    assert_eq!(lines(&mut script, rerun), [1, 2, 3, 4, 5]);
}

#[test]
fn a_takeover_holds_no_line_back() {
    let (mut script, [job, other]) = with_lines(1);
    script.cluster.inflict(Fault::Kill(script.cluster.holder(0).unwrap()));
    script.perform(other, append(5));
    (6..=8).for_each(|stamp| _ = script.perform(job, append(stamp)));
    assert_eq!(lines(&mut script, other), [1, 2, 3, 4, 5, 6, 7, 8]);
}
