//! What the processes cost: CPU time and memory from /proc, and requests by the servers' own count.

use std::{collections::BTreeMap, mem};

use crate::{report::Usage, testbed::Process};

#[derive(Clone, Copy, Default)]
pub struct Reading {
    cpu_s: f64,
    pub memory_mib: f64,
    pub peak_memory_mib: f64,
}

impl Reading {
    pub fn of(pid: u32) -> Option<Reading> {
        let process = procfs::process::Process::new(pid.try_into().ok()?).ok()?;
        let (stat, status) = (process.stat().ok()?, process.status().ok()?);
        Some(Reading {
            cpu_s: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
            memory_mib: status.vmrss? as f64 / 1024.0,
            peak_memory_mib: status.vmhwm? as f64 / 1024.0,
        })
    }
}

/// It must be read just before a process is killed, or that one's share is lost.
#[derive(Default)]
pub struct Meter {
    last: BTreeMap<u32, Reading>,
    /// By process, with None for all that are elsewhere, and by the kind of reply, with None for all requests.
    last_counts: BTreeMap<(Option<u32>, Option<&'static str>), u64>,
    usage: Usage,
}

impl Meter {
    pub fn read(&mut self, processes: &[Process]) {
        let mut counts = BTreeMap::new();
        for process in processes {
            *counts.entry((process.pid, None)).or_default() += process.requests;
            for &(kind, count) in &process.replies {
                *counts.entry((process.pid, Some(kind))).or_default() += count;
            }
            let Some((pid, now)) = process.pid.and_then(|pid| Some((pid, Reading::of(pid)?))) else {
                continue;
            };
            let before = self.last.insert(pid, now).unwrap_or_default();
            self.usage.note(process.kind, now.cpu_s - before.cpu_s, now.peak_memory_mib);
        }
        for (key @ (_, kind), now) in counts {
            let before = self.last_counts.insert(key, now).filter(|&before| before <= now);
            let total =
                kind.map_or(&mut self.usage.requests, |kind| self.usage.replies.entry(kind).or_default());
            *total += now - before.unwrap_or(0);
        }
    }

    pub fn last(&self, pid: u32) -> Reading {
        self.last.get(&pid).copied().unwrap_or_default()
    }

    /// All that was used since this was last called.
    pub fn take(&mut self) -> Usage {
        mem::take(&mut self.usage)
    }
}
