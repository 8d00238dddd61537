//! Summing clients' reports of their load, and dividing the limits among them. See `rankfs_proto::load`.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use itertools::Itertools;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant,
    hash::HashMap,
    load::{
        Allowance, Busiest, Load, LoadReport, REPORT_EVERY, REPORT_TRICKLE_EVERY, RateLimits, Tag, weight,
    },
};

/// Of each kind. It bounds the beacon and the metrics.
const SHOWN: usize = 10;
/// A new holder has had a report from every busy client by then.
const SETTLED_AFTER: Duration = Duration::from_secs(3);
/// Rates are whole numbers of requests in this many seconds, so that the sums stay exact.
const SCALE: u64 = 1000;

pub struct Loads {
    reports: HashMap<SessionNo, Reported>,
    /// Over all the reports. They are kept up as each comes, so that no turn has to add up a crowd's.
    sums: [HashMap<Who, Rates>; 3],
    busiest: Busiest,
    allowances: Arc<[Allowance]>,
    settled_at: Instant,
}

/// As in a [`Load`].
type Who = (Option<u32>, Option<Tag>);
/// Of queries, changes, bytes read, bytes written, and microseconds waited.
type Rates = [u64; 5];

/// A session's last report.
struct Reported {
    node: Tag,
    flows: Vec<Flow>,
    holds_until: Instant,
}

struct Flow {
    uid: u32,
    job: Option<Tag>,
    rates: Rates,
    was_held_back: bool,
}

impl Loads {
    pub fn new(now: Instant) -> Loads {
        let (reports, sums, busiest, allowances) = Default::default();
        Loads { reports, sums, busiest, allowances, settled_at: now + SETTLED_AFTER }
    }

    pub fn busiest(&self) -> &Busiest {
        &self.busiest
    }

    /// They are the same for every client.
    pub fn allowances(&self) -> &Arc<[Allowance]> {
        &self.allowances
    }

    /// Says whether the client needs to hear its allowances.
    pub fn hear(&mut self, now: Instant, session: SessionNo, label: &str, report: LoadReport) -> bool {
        let span = report.span.clamp(REPORT_EVERY, 2 * REPORT_TRICKLE_EVERY);
        let rate = |count: u64| count.saturating_mul(SCALE * 1000) / span.as_millis() as u64;
        let flows = report.tallies.into_iter().map(|(uid, job, tally)| Flow {
            uid,
            job,
            rates: [
                tally.queries.into(),
                tally.changes.into(),
                tally.read_bytes,
                tally.written_bytes,
                tally.waited_micros,
            ]
            .map(rate),
            was_held_back: tally.was_held_back,
        });
        let host = label.split(',').next().unwrap_or_default();
        let new = Reported {
            node: Tag::new(host.as_bytes()),
            flows: flows.collect(),
            holds_until: now + span + REPORT_EVERY,
        };
        let is_limited =
            |flow: &Flow| self.allowances.iter().any(|it| it.subject.covers(flow.uid, flow.job.as_ref()));
        let is_concerned = new.flows.iter().any(|flow| flow.was_held_back || is_limited(flow));
        new.count(&mut self.sums, u64::wrapping_add);
        if let Some(old) = self.reports.insert(session, new) {
            old.count(&mut self.sums, u64::wrapping_sub);
        }
        is_concerned
    }

    /// Forgets old reports, and works out all that rests on the others.
    pub fn review(&mut self, now: Instant, limits: &RateLimits) {
        for (_, old) in self.reports.extract_if(|_, report| report.holds_until < now) {
            old.count(&mut self.sums, u64::wrapping_sub);
        }
        let [users, jobs, nodes] = self.sums.each_ref().map(|sums| heaviest(sums, limits));
        self.busiest = Busiest { users, jobs, nodes };
        let mut demands = vec![Vec::new(); limits.len()];
        let subjects = limits.keys().collect_vec();
        for flow in self.reports.values().take_while(|_| !limits.is_empty()).flat_map(|report| &report.flows)
        {
            for place in subjects.iter().positions(|subject| subject.covers(flow.uid, flow.job.as_ref())) {
                demands[place].push(if flow.was_held_back {
                    u64::MAX
                } else {
                    flow.rates[0] + flow.rates[1]
                });
            }
        }
        let allowances = limits.iter().zip(demands).map(|((subject, &limit), demands)| Allowance {
            subject: subject.clone(),
            spacing: Duration::from_nanos(
                SCALE * 1_000_000_000 / fair_share(u64::from(limit) * SCALE, demands).max(1),
            ),
            is_guess: now < self.settled_at,
        });
        self.allowances = allowances.collect();
    }
}

impl Reported {
    fn count(&self, sums: &mut [HashMap<Who, Rates>; 3], combine: fn(u64, u64) -> u64) {
        for Flow { uid, job, rates, .. } in &self.flows {
            let keys = [(Some(*uid), None), (Some(*uid), job.clone()), (None, Some(self.node.clone()))];
            for (sums, who) in sums.iter_mut().zip(keys) {
                let mut sum = match sums.entry(who) {
                    Entry::Occupied(sum) => sum,
                    Entry::Vacant(place) => place.insert_entry(Rates::default()),
                };
                sum.insert(std::array::from_fn(|kind| combine(sum.get()[kind], rates[kind])));
                if *sum.get() == Rates::default() {
                    sum.remove();
                }
            }
        }
    }
}

fn heaviest(sums: &HashMap<Who, Rates>, limits: &RateLimits) -> Vec<Load> {
    let heaviest = sums.iter().k_largest_by_key(SHOWN, |(_, [queries, changes, read, written, _])| {
        weight(queries.saturating_add(*changes), read.saturating_add(*written))
    });
    let loads = heaviest.map(|((uid, name), [queries, changes, read, written, waited])| {
        let covering = limits.iter().filter(|(it, _)| uid.is_some_and(|uid| it.covers(uid, name.as_ref())));
        Load {
            uid: *uid,
            name: name.clone(),
            queries_per_s: queries.div_ceil(SCALE),
            changes_per_s: changes.div_ceil(SCALE),
            read_bytes_per_s: read / SCALE,
            written_bytes_per_s: written / SCALE,
            waited_ms_per_s: waited / SCALE / 1000,
            limit: covering.map(|(_, &limit)| limit).min(),
        }
    });
    loads.collect()
}

/// The most that any one may have, by max-min fairness: what modest clients leave is divided among the others.
fn fair_share(mut left: u64, mut demands: Vec<u64>) -> u64 {
    demands.sort_unstable();
    for (demand, sharers) in demands.iter().zip((2..=demands.len() as u64).rev()) {
        if *demand >= left / sharers {
            return left / sharers;
        }
        left -= demand;
    }
    left
}

#[test]
fn what_modest_clients_leave_of_a_limit_goes_to_the_others() {
    assert_eq!(fair_share(100, vec![]), 100);
    assert_eq!(fair_share(100, vec![u64::MAX, 10, u64::MAX]), 45);
    assert_eq!(fair_share(100, vec![10, 20]), 90);
    assert_eq!(fair_share(100, vec![500, 400, 300, 200]), 25);
}
