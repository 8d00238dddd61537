//! Finds out which starts nobody uses any more.
//!
//! The kernel does not say when a process leaves a directory, and one `mkdir -p` enters every directory on its path. So without
//! this, a node would soon lend the attributes of none that matter. A search of `/proc` is not atomic, so a start ends only
//! once two in a row have not found it. See journal 251.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::time::sleep;

use crate::{
    kernel::{Kernel, StartsInUse},
    mount_points, process,
    readers::spawn_blocking,
};

/// These take about as long as a search of a quiet node.
const CHECKS_BEFORE_A_SEARCH: u32 = 1024;
/// How many times as long as a search took the mount rests afterwards, at least and at most.
const SHORTEST_REST: u32 = 4;
const LONGEST_REST: u32 = 256;
const BETWEEN_THE_TWO: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Searches {
    checks: AtomicU32,
    rest: AtomicU32,
}

impl Searches {
    /// For the check of a directory that is not lent because it is a start.
    pub fn note_check(self: &Arc<Self>, kernel: &Arc<Kernel>) {
        if self.checks.fetch_add(1, Relaxed) == CHECKS_BEFORE_A_SEARCH {
            tokio::spawn(self.clone().search_twice(kernel.clone()));
        }
    }

    async fn search_twice(self: Arc<Self>, kernel: Arc<Kernel>) {
        let (began, mut has_ended_any) = (Instant::now(), false);
        for _ in 0..2 {
            let kernel = kernel.clone();
            let search = move || {
                let (began, device) = (Instant::now(), kernel.device());
                // In the order in which a directory passes from one to the next with no request.
                let held = process::held_directories(device);
                let (entered, mounted) = (process::working_directories(device), mount_points::starts(device));
                kernel.end_unused_starts(&StartsInUse { began, held, entered, mounted })
            };
            has_ended_any |= spawn_blocking(search).await.unwrap_or_default();
            sleep(BETWEEN_THE_TWO).await;
        }
        let rest =
            if has_ended_any { 0 } else { self.rest.load(Relaxed) * 4 }.clamp(SHORTEST_REST, LONGEST_REST);
        self.rest.store(rest, Relaxed);
        sleep((began.elapsed() - 2 * BETWEEN_THE_TWO) * rest).await;
        self.checks.store(0, Relaxed);
    }
}
