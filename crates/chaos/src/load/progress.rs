//! Whether a client that has yet to end is stuck, or only has a long job.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    history::{Event, History, Log, SECOND, Time},
    layout::Seat,
};

/// For a call that is made when all has long been healed.
const LONGEST_CALL: Time = 60 * SECOND;

/// What has kept the seat's processes waiting for too long, if anything has. Those from before `seated` were killed.
pub fn hang(history: &History, seat: Option<Seat>, seated: Time, now: Time) -> Option<String> {
    let is_seated = |log: &&Log| seat.is_some() && log.seat() == seat && log.events[0].0 >= seated;
    let clients: BTreeSet<_> = history.logs.iter().filter(is_seated).map(|log| &log.name).collect();
    let killed: BTreeSet<_> = history
        .events()
        .filter_map(|(_, _, event)| if let Event::JobKilled(job) = event { Some(job) } else { None })
        .collect();
    let is_ours = |log: &&Log| match log.events.first() {
        Some((_, Event::JobBegan { client, job })) => clients.contains(client) && !killed.contains(job),
        _ => clients.contains(&log.name),
    };
    let logs = || history.logs.iter().filter(is_ours);
    let is_long_ago = |time: Time| now.saturating_sub(time) > LONGEST_CALL;
    if let Some((time, call)) = logs().flat_map(open_calls).find(|(time, _)| is_long_ago(*time)) {
        return Some(format!("has waited {} s for an answer to {call:?}", (now - time) / SECOND));
    }
    let is_idle = logs().filter_map(|log| log.events.last()).all(|(time, _)| is_long_ago(*time));
    is_idle.then(|| "has recorded nothing for a minute, and has not ended".into())
}

fn open_calls(log: &Log) -> impl Iterator<Item = &(Time, Event)> {
    let mut open = BTreeMap::new();
    for entry in &log.events {
        match entry.1 {
            Event::Call(id, ..) | Event::FileCall { id, .. } | Event::TreeCall { id, .. } => {
                _ = open.insert(id, entry)
            }
            Event::Reply(id, _) | Event::FileReply(id, _) | Event::TreeReply(id, _) => _ = open.remove(&id),
            _ => {}
        }
    }
    open.into_values()
}

#[test]
fn a_long_job_is_no_hang_and_hides_none() {
    let call = |id| Event::FileCall { id, opening: 0, call: crate::jobs::FileCall::Sync };
    let job = |name: &str, calls: Vec<(Time, Event)>| {
        let began = (0, Event::JobBegan { client: "jobs".into(), job: name.into() });
        Log { name: name.into(), events: [began].into_iter().chain(calls).collect() }
    };
    let answered =
        |id| [call(id), Event::FileReply(id, Ok(Vec::new()))].map(|it| (Time::from(id) * SECOND, it));
    let scheduler = Log { name: "jobs".into(), events: vec![(0, Event::Seated(3))] };
    let mut history = History { logs: vec![scheduler, job("long", (0..200).flat_map(answered).collect())] };
    let at = |history: &History, seconds| hang(history, Some(3), 0, seconds * SECOND);
    assert_eq!(at(&history, 200), None);
    assert!(at(&history, 300).unwrap().contains("recorded nothing"));
    history.logs.push(job("stuck", vec![(100 * SECOND, call(0))]));
    assert!(at(&history, 200).unwrap().contains("has waited 100 s"));
    history.logs[0].events.push((101 * SECOND, Event::JobKilled("stuck".into())));
    assert_eq!(at(&history, 200), None);
}
