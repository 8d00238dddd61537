//! The calls on files, put together from the logs of all jobs and grouped by opening.

use std::collections::{BTreeMap, HashMap};

use crate::{
    check::{Evidence, service::is_full},
    history::{Clock, Event, History, Log, NEVER, Time},
    jobs::{FileCall, Run},
};

/// A mount or a client of the library, which all its jobs share.
pub struct Client<'a> {
    /// That of its scheduler, or of the audit.
    pub log: &'a Log,
    /// The last sign of life of one that was killed.
    pub died: Time,
}

impl Client<'_> {
    pub fn is_audit(&self) -> bool {
        self.log.seat().is_none()
    }
}

pub struct Call<'a> {
    pub what: &'a FileCall,
    pub log: &'a Log,
    pub sent: Time,
    pub returned: Time,
    pub reply: Option<&'a Result<Vec<Run>, String>>,
    /// When its job was gone, if that was killed.
    pub killed: Time,
}

impl<'a> Call<'a> {
    pub fn succeeded(&self) -> bool {
        matches!(self.reply, Some(Ok(_)))
    }

    pub fn error(&self) -> Option<&'a String> {
        self.reply?.as_ref().err()
    }

    pub fn had_no_room(&self) -> bool {
        self.error()
            .is_some_and(|error| *error == std::io::Error::from_raw_os_error(libc::ENOSPC).to_string())
    }

    pub fn show(&self, clock: Clock) -> String {
        let (sent, returned) = (clock.show(self.sent), clock.show(self.returned));
        let error = self.error().map(|error| format!(" failed: {error}")).unwrap_or_default();
        format!("{sent}..{returned} {} {:?}{error}", self.log.name, self.what)
    }
}

pub struct Opening<'a> {
    pub path: &'a str,
    pub client: &'a Client<'a>,
    pub opened: Time,
    /// In the order of sending, from all processes that have a copy.
    pub calls: Vec<Call<'a>>,
}

impl<'a> Opening<'a> {
    /// Whether faults excuse an error at this time.
    pub fn may_fail(&self, Evidence { timeline, .. }: &Evidence<'_>, time: Time) -> bool {
        timeline.may_be_evicted(self.client.log, self.opened, time) || is_full(timeline, self.opened, time)
    }

    pub fn is_mapped(&self) -> bool {
        self.calls.iter().any(|call| *call.what == FileCall::Unmap)
    }

    /// Each lock that was granted, with the call that gave it up.
    pub fn tenures(&self) -> impl Iterator<Item = (&Call<'a>, &Call<'a>)> {
        let locks =
            (0..).zip(&self.calls).filter(|(_, call)| *call.what == FileCall::Lock && call.succeeded());
        locks.filter_map(|(index, lock)| {
            let ends = |call: &&Call<'_>| matches!(call.what, FileCall::Unlock | FileCall::Close);
            Some((lock, self.calls[index..].iter().find(ends)?))
        })
    }

    /// The lock under which a call was sent at this time.
    pub fn lock_at(&self, time: Time) -> Option<&Call<'a>> {
        self.tenures().find(|(lock, end)| lock.returned <= time && time <= end.sent).map(|(lock, _)| lock)
    }
}

/// By the name of its log.
pub fn clients(history: &History) -> BTreeMap<&str, Client<'_>> {
    let mut clients: BTreeMap<_, _> =
        history.logs.iter().map(|log| (&*log.name, Client { log, died: 0 })).collect();
    for (log, time, event) in history.events() {
        if let Some(client) = clients.get_mut(client_of(log)) {
            client.died = client.died.max(if matches!(event, Event::JobsEnded) { NEVER } else { time });
        }
    }
    clients
}

fn client_of(log: &Log) -> &str {
    match log.events.first() {
        Some((_, Event::JobBegan { client, .. })) => client,
        _ => &log.name,
    }
}

pub fn openings<'a>(history: &'a History, clients: &'a BTreeMap<&str, Client<'a>>) -> Vec<Opening<'a>> {
    let kills: HashMap<_, _> = (history.events())
        .filter_map(
            |(_, time, event)| if let Event::JobKilled(job) = event { Some((job, time)) } else { None },
        )
        .collect();
    let mut by_opening: BTreeMap<u64, Vec<Call<'_>>> = BTreeMap::new();
    for log in &history.logs {
        let (mut calls, mut killed) = (BTreeMap::new(), NEVER);
        for (time, event) in &log.events {
            match event {
                Event::JobBegan { job, .. } => killed = kills.get(job).copied().unwrap_or(NEVER),
                Event::FileCall { id, opening, call } => {
                    let call = Call { what: call, log, sent: *time, returned: NEVER, reply: None, killed };
                    calls.insert(id, (opening, call));
                }
                Event::FileReply(id, reply) => {
                    calls
                        .entry(id)
                        .and_modify(|(_, call)| (call.returned, call.reply) = (*time, Some(reply)));
                }
                _ => {}
            }
        }
        calls.into_values().for_each(|(opening, call)| by_opening.entry(*opening).or_default().push(call));
    }
    let opening = |mut calls: Vec<Call<'a>>| {
        calls.sort_by_key(|call| call.sent);
        let FileCall::Open(path) = calls[0].what else { return None };
        Some(Opening { path, client: clients.get(client_of(calls[0].log))?, opened: calls[0].sent, calls })
    };
    by_opening.into_values().filter_map(opening).collect()
}
