//! The verdict on a history, for people and for programs.

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::{Result, ensure};
use rankfs_admin::output::say;
use serde::Serialize;

use super::{
    check::{Call, Evidence, Finding, Promise, contents::Totals, trees},
    faults::Kind,
    history::{Answer, Event, Fate, History},
};

/// Of each promise. The first usually explains the rest.
const BREACHES_SHOWN: usize = 3;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Print one JSON object
    #[arg(long, global = true)]
    json: bool,
    // Off by default. It lets a busy machine judge the promises of safety, where six of seven runs had a call over
    // the bystanders' limit of 250 ms. It is off because a real stall then passes too. Turn it on when there are
    // more runnable processes than cores. See journal 80.
    /// The machine is short of processors: report stalls and needless takeovers, but do not fail on them
    #[arg(long, global = true)]
    starved: bool,
}

#[derive(Serialize)]
struct Report {
    calls: usize,
    safe_changes: usize,
    /// Those through mounts included, which cannot tell.
    early_replies: usize,
    discarded_changes: usize,
    unknown_changes: usize,
    evictions: usize,
    locks: usize,
    contents: Totals,
    trees: trees::Totals,
    migrations: usize,
    takeovers: u64,
    faults: usize,
    faults_by_kind: BTreeMap<Kind, usize>,
    broken: BTreeMap<Promise, usize>,
    breaches: Vec<String>,
}

/// Checks the history in `folder`, and fails if it shows a broken promise.
pub fn judge(folder: &Path, args: &Args) -> Result<()> {
    let history = History::load(folder)?;
    let report = Report::of(&Evidence::of(&history));
    if args.json { say(serde_json::to_string(&report)?) } else { say(&report) }?;
    let kept = report.broken.keys().all(|promise| args.starved && promise.is_timely());
    ensure!(kept, "a promise is broken: `rankfs chaos check {}` checks the history again", folder.display());
    Ok(())
}

impl Report {
    fn of(evidence: &Evidence<'_>) -> Report {
        let calls = |test: fn(&Call<'_>) -> bool| evidence.calls.iter().filter(|call| test(call)).count();
        let events = |test: fn(&Event) -> bool| evidence.history.events().filter(|(_, _, e)| test(e)).count();
        let holders = evidence.timeline.holders.values();
        let (findings, contents) = evidence.findings();
        let mut report = Report {
            calls: evidence.calls.len(),
            safe_changes: calls(|call| call.fate == Some(Fate::Safe)),
            early_replies: calls(|call| matches!(call.answer, Some(Answer::Done { early: true, .. }))),
            discarded_changes: calls(|call| call.fate == Some(Fate::Discarded)),
            unknown_changes: calls(|call| call.fate == Some(Fate::Unknown)),
            evictions: events(|event| matches!(event, Event::Evicted(_))),
            locks: events(|event| matches!(event, Event::Locked { .. })),
            contents,
            trees: trees::Totals::of(evidence.history),
            migrations: events(|event| matches!(event, Event::Migrated)),
            takeovers: holders.filter_map(|seen| seen.last()?.epoch.checked_sub(seen.first()?.epoch)).sum(),
            faults: evidence.timeline.faults.len(),
            faults_by_kind: BTreeMap::new(),
            broken: BTreeMap::new(),
            breaches: Vec::new(),
        };
        for span in &evidence.timeline.faults {
            *report.faults_by_kind.entry(span.fault.kind).or_default() += 1;
        }
        for finding in findings {
            let count = report.broken.entry(finding.promise).or_default();
            *count += 1;
            if *count <= BREACHES_SHOWN {
                report.breaches.push(describe(evidence, &finding));
            }
        }
        report
    }
}

fn describe(
    Evidence { timeline, clock, .. }: &Evidence<'_>,
    Finding { promise, time, what }: &Finding,
) -> String {
    let faults = timeline.felt(*time, *time).map(|span| {
        let (from, to) = (clock.show(span.from), clock.show(span.to));
        format!("\nfault {from}..{to} {}: {}", span.fault.kind, span.fault.what)
    });
    format!("{promise:?} at {}: {what}{}", clock.show(*time), faults.collect::<String>())
        .replace('\n', "\n  ")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report { calls, safe_changes, early_replies, discarded_changes, unknown_changes, .. } = self;
        let Report { evictions, locks, migrations, takeovers, faults, .. } = self;
        self.breaches.iter().try_for_each(|breach| writeln!(f, "{breach}\n"))?;
        writeln!(
            f,
            "{calls} calls, {early_replies} early replies, {locks} locks; changes: {safe_changes} safe, \
             {discarded_changes} discarded, {unknown_changes} unknown"
        )?;
        let Totals { files, writes, reads, locks, killed_jobs, failed_calls, .. } = &self.contents;
        let (written, read) = (self.contents.bytes_written >> 20, self.contents.bytes_read >> 20);
        writeln!(
            f,
            "jobs: {files} files, {writes} writes of {written} MiB, {reads} reads of {read} MiB, {locks} locks; \
             {killed_jobs} jobs killed, {failed_calls} calls failed"
        )?;
        let trees::Totals { sealed, removed, looks, changes_made, changes_refused } = &self.trees;
        writeln!(
            f,
            "trees: {sealed} sealed, {removed} removed, {looks} looks; changes: {changes_made} made, \
             {changes_refused} refused"
        )?;
        let Totals { timed_calls, longest_wait_ms, longest_own_wait_ms, .. } = &self.contents;
        writeln!(
            f,
            "bystanders: {timed_calls} calls that no fault excuses, the longest of {longest_wait_ms} ms, \
             or {longest_own_wait_ms} ms without the store's own stalls"
        )?;
        writeln!(
            f,
            "{faults} faults, {takeovers} takeovers, {migrations} migrations, {evictions} evictions"
        )?;
        self.faults_by_kind.iter().try_for_each(|(kind, count)| writeln!(f, "  {count:4} {kind}"))?;
        if self.broken.is_empty() {
            write!(f, "Every promise was kept.")
        } else {
            write!(f, "Broken: {:?}", self.broken)
        }
    }
}
