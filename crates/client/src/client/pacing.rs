//! Putting off the calls of a user or a job that is over its limit.
//!
//! A call waits here, before the machine has it. So it takes no place in a window, no other job's call is ordered after
//! it, and renewals and answers to revokes go on as ever.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use rankfs_net::locks::Mutex;
use rankfs_proto::{Caller, load::Tag, lock::LockMode, ops::Change};
use rustc_hash::FxHashMap;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout_at},
};

use super::Client;
use crate::{
    Read,
    contents::Op,
    machine::{Call, Pause},
};

/// The limit may have been lifted meanwhile.
const LONGEST_SLEEP: Duration = Duration::from_millis(250);
const NAMING_TAKES: Duration = Duration::from_millis(1);
/// Beyond so many, a thread's job is asked for again later.
const THREADS_TO_NAME: usize = 4096;

/// Each call that waits has a clone, which counts them. It is no lock: a caller may put one call aside unpolled and await
/// another, which would then wait for ever behind the first.
type Line = Arc<()>;

tokio::task_local! {
    static IS_EXCUSED: ();
}

#[derive(Default)]
pub(super) struct Pacing {
    /// Whether any limit exists. It is read without the machine's lock.
    pub is_on: AtomicBool,
    serves_others: AtomicBool,
    /// While the client [winds down](Client::wind_down), no call is put off. Each is still charged.
    is_suspended: AtomicBool,
    on_suspension: Notify,
    lines: Mutex<FxHashMap<(u32, Option<Tag>), Line>>,
}

impl Pacing {
    pub fn set_suspended(&self, is_suspended: bool) {
        self.is_suspended.store(is_suspended, Relaxed);
        if is_suspended {
            self.on_suspension.notify_waiters();
        }
    }
}

/// None for what others may be waiting for, and for an administrator's own questions.
pub(super) fn payer_of_call(call: &Call) -> Option<&Caller> {
    match call {
        Call::Change { change: Change::Lock { lock, .. }, .. } if lock.mode == LockMode::Unlock => None,
        Call::Read { read: Read::Raw { .. } | Read::Pages { .. }, .. }
        | Call::Sync { .. }
        | Call::UseProgram { .. }
        | Call::Close { .. } => None,
        Call::Read { caller, .. } | Call::Change { caller, .. } => Some(caller),
    }
}

/// None unless each such operation costs a request. An append does too, but it is only charged: a write is never held back,
/// and other jobs that share the log would wait behind it in the kernel.
pub(super) fn payer_of_op(op: &Op) -> Option<&Caller> {
    match op {
        Op::Fsync { caller, .. } | Op::Allocate { caller, .. } | Op::SetAttr { caller, .. } => Some(caller),
        _ => None,
    }
}

impl Client {
    /// For a client that serves other processes. `job_of` gives a thread's job, or fails if that can no longer be told. It
    /// runs on a thread of its own, and no call waits for it for more than a moment.
    pub fn name_jobs_by(&self, job_of: fn(u32) -> std::io::Result<Option<Tag>>) {
        let (sender, threads) = mpsc::sync_channel(THREADS_TO_NAME);
        self.0.pacing.serves_others.store(true, Relaxed);
        self.0.driver.read(|shell, _| {
            shell.threads_to_name = Some(sender);
            shell.machine.disown_job();
        });
        let client = Arc::downgrade(&self.0);
        thread::spawn(move || {
            for thread in threads {
                if let (Ok(job), Some(client)) = (job_of(thread), client.upgrade()) {
                    client.driver.read(|shell, now| shell.machine.learn_job(now.instant, thread, job));
                }
            }
        });
    }

    /// Whether any user or job has a limit on its rate.
    pub fn knows_of_limits(&self) -> bool {
        self.0.pacing.is_on.load(Relaxed)
    }

    /// Whether this caller's next request would have to [wait](Self::await_turn).
    pub fn is_over_its_limit(&self, caller: &Caller) -> bool {
        self.pause_for(caller).is_some()
    }

    /// No call of `work` is put off, though each is charged. It is for a caller that holds a lock which others need.
    pub async fn unpaced<T>(work: impl Future<Output = T>) -> T {
        IS_EXCUSED.scope((), work).await
    }

    fn pause_for(&self, caller: &Caller) -> Option<Pause> {
        self.0.driver.with(|shell, now, _| shell.machine.pause_for(now.instant, caller))
    }

    pub(super) async fn pace(&self, payer: Option<&Caller>) {
        let Pacing { is_on, serves_others, .. } = &*self.0.pacing;
        // What a mount does by itself, it does for all its jobs.
        if let Some(caller) =
            payer.filter(|it| is_on.load(Relaxed) && (it.thread.0 != 0 || !serves_others.load(Relaxed)))
            && IS_EXCUSED.try_with(|()| ()).is_err()
        {
            Box::pin(self.await_turn(caller)).await;
        }
    }

    /// Returns when this caller's limits allow it one more request.
    pub async fn await_turn(&self, caller: &Caller) {
        let pacing = &self.0.pacing;
        let look = || self.pause_for(caller).filter(|_| !pacing.is_suspended.load(Relaxed));
        let (job, left, spacing) = loop {
            match look() {
                None => return,
                Some(Pause::UntilNamed) => sleep(NAMING_TAKES).await,
                Some(Pause::ForDebt { job, left, spacing }) => break (job, left, spacing),
            }
        };
        let line = self.line_of(caller.uid, job);
        // The table has one clone, and this call another.
        let ahead = Arc::strong_count(&line) as u32 - 2;
        let began = Instant::now();
        let turn = began + left + spacing * ahead;
        loop {
            _ = timeout_at(turn.min(Instant::now() + LONGEST_SLEEP), pacing.on_suspension.notified()).await;
            if turn <= Instant::now() || look().is_none() {
                return;
            }
            self.0.driver.with(|shell, now, _| shell.machine.note_put_off(now.instant, began.elapsed()));
        }
    }

    fn line_of(&self, uid: u32, job: Option<Tag>) -> Line {
        let mut lines = self.0.pacing.lines.lock();
        lines.retain(|_, line| Arc::strong_count(line) > 1);
        lines.entry((uid, job)).or_default().clone()
    }
}
