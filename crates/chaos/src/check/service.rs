//! The checks that set what clients suffered against what was done to the cluster.

use rankfs_proto::RankId;

use super::{Evidence, Finding, Promise, calls::Call, timeline::Timeline};
use crate::{
    faults::Kind,
    history::{Answer, Event, Fate, Log, NEVER, SECOND, Time},
    layout::Cell,
};

/// The longest that a healthy rank may keep a request waiting that needs no other.
const STALL_LIMIT: Time = 5 * SECOND;
/// The promised limit on a takeover.
const TAKEOVER_LIMIT: Time = 60 * SECOND;
/// Once a call has waited this long, `status` must not say healthy.
const HEALTHY_LIMIT: Time = 10 * SECOND;

pub fn check(evidence: &Evidence<'_>, findings: &mut Vec<Finding>) {
    let Evidence { history, timeline, clock, .. } = evidence;
    for call in &evidence.calls {
        let breach = unexcused(timeline, call).or_else(|| stalled(timeline, call));
        findings.extend(breach.map(|(promise, what)| Finding {
            promise,
            time: call.sent,
            what: format!("{what}\n{}: {}", call.cell, call.show(*clock)),
        }));
    }
    for (log, time, event) in history.events() {
        let what = match event {
            // A client may learn of an eviction only when it next needs the rank.
            Event::Evicted(rank)
                if !timeline.could_have_evicted(log, last_eviction(log, *rank, time), time) =>
            {
                format!("was evicted by rank {rank}")
            }
            Event::Stopped if !timeline.could_have_evicted(log, 0, time) => "has stopped".to_owned(),
            Event::Synced { began, error: Some(error) }
                if !timeline.may_be_evicted(log, *began, time) && !is_full(timeline, *began, time) =>
            {
                format!("had an fsync fail ({error})")
            }
            _ => continue,
        };
        let what = format!("{} {what}, though it had not been silent for long", log.name);
        findings.push(Finding { promise: Promise::LiveClients, time, what });
    }
    findings.extend(deposals(timeline));
    findings.extend(false_health(evidence));
}

/// The fault that explains one eviction does not explain those of the sessions that the client opens after it.
fn last_eviction(log: &Log, rank: RankId, before: Time) -> Time {
    let is_earlier =
        |(time, event): &&(Time, Event)| *time < before && matches!(event, Event::Evicted(by) if *by == rank);
    log.events.iter().rfind(is_earlier).map_or(0, |(time, _)| *time)
}

fn false_health(Evidence { history, timeline, clock, calls }: &Evidence<'_>) -> Vec<Finding> {
    let healthy = history.events().filter_map(|(_, time, event)| match event {
        Event::Healthy { asked } => Some((*asked, time)),
        _ => None,
    });
    let healthy: Vec<_> = healthy.collect();
    // A client that is stopped or killed waits for nothing.
    let was_paused = |call: &Call<'_>| {
        timeline.felt(call.sent, call.answered).any(|span| {
            matches!(span.fault.kind, Kind::PauseClient | Kind::EvictClient | Kind::SilentRack)
                && call.log.seat().is_some_and(|seat| span.fault.silenced.contains(&seat))
        })
    };
    let long =
        calls.iter().filter(|call| call.answered != NEVER && call.answered - call.sent > HEALTHY_LIMIT);
    let findings = long.filter(|call| !was_paused(call)).filter_map(|call| {
        let (time, _) = *healthy
            .iter()
            .find(|(asked, told)| *asked >= call.sent + HEALTHY_LIMIT && *told < call.answered)?;
        let what =
            format!("status said healthy while a call had waited 10 s\n{}: {}", call.cell, call.show(*clock));
        Some(Finding { promise: Promise::HonestStatus, time, what })
    });
    findings.collect()
}

pub fn is_full(timeline: &Timeline<'_>, from: Time, to: Time) -> bool {
    timeline.felt(from, to).any(|span| span.fault.kind == Kind::FillStore)
}

/// A loss needs an eviction, as does any error but a full store's lack of room.
fn unexcused(timeline: &Timeline<'_>, call: &Call<'_>) -> Option<(Promise, &'static str)> {
    let evicted = |until| timeline.may_be_evicted(call.log, call.sent, until);
    let full = || is_full(timeline, call.sent, call.answered);
    let lost = match call.fate {
        Some(Fate::Discarded) => true,
        Some(Fate::Unknown) => {
            let sync_had_no_room =
                call.failed_sync.is_some_and(|(began, ended)| is_full(timeline, began, ended));
            call.settled != NEVER && !full() && !sync_had_no_room
        }
        _ => false,
    };
    match call.answer? {
        Answer::Failed(_) if call.sent > timeline.stop_of(call.log) => None,
        _ if call.sent > timeline.stop_of(call.log) => {
            Some((Promise::LossReported, "a client that had stopped answered a call"))
        }
        _ if lost && !evicted(call.settled) => {
            Some((Promise::EarlyReplies, "a change was lost, though its client had not been silent for long"))
        }
        Answer::NoSpace | Answer::Held if !full() => Some((Promise::NoErrors, "the store was not full")),
        Answer::Failed(_) if !evicted(call.answered) => {
            Some((Promise::NoErrors, "a call failed, and no fault explains that"))
        }
        _ => None,
    }
}

fn stalled(timeline: &Timeline<'_>, call: &Call<'_>) -> Option<(Promise, &'static str)> {
    let Cell::Probe(rank) = call.cell else { return None };
    if call.settled == NEVER || call.settled - call.sent <= STALL_LIMIT {
        return None;
    }
    if is_healthy(timeline, rank, call.sent, call.sent + STALL_LIMIT) {
        return Some((Promise::OtherRanks, "a rank that no fault had touched kept a request waiting"));
    }
    let hindrances = timeline.faults.iter().filter(|span| span.from <= call.settled);
    let unhindered_since = hindrances.map(|span| span.to).fold(call.sent, Time::max);
    (call.settled.saturating_sub(unhindered_since) > TAKEOVER_LIMIT)
        .then_some((Promise::Takeover, "a rank was out of service for over a minute"))
}

/// Whether the store and one holder of the rank were left alone throughout.
pub fn is_healthy(timeline: &Timeline<'_>, rank: RankId, from: Time, to: Time) -> bool {
    let sightings = timeline.holders.get(&rank).map_or(&[][..], Vec::as_slice);
    let before = sightings.iter().rfind(|sighting| sighting.time <= from);
    let after = sightings.iter().find(|sighting| sighting.time >= to);
    before.zip(after).is_some_and(|(before, after)| {
        before.epoch == after.epoch
            && !timeline.is_harmed(before.server, from, to)
            && !timeline.felt(from, to).any(|span| span.fault.kind.hinders_store())
    })
}

fn deposals<'a>(timeline: &'a Timeline<'_>) -> impl Iterator<Item = Finding> + 'a {
    let pairs = timeline.holders.iter().flat_map(|(rank, all)| all.windows(2).map(move |pair| (rank, pair)));
    pairs.filter_map(|(rank, pair)| {
        let (old, new) = (&pair[0], &pair[1]);
        (new.epoch > old.epoch && !timeline.is_harmed(old.server, old.time, new.time)).then(|| {
            let what =
                format!("{} lost rank {rank} to {}, though no fault had touched it", old.server, new.server);
            Finding { promise: Promise::HealthyServers, time: new.time, what }
        })
    })
}
