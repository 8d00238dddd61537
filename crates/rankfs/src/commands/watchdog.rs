//! Ends a server that hangs, and tells a server's successors which task it hung or crashed in: see `rankfs_rank::quarantine`.

use std::{
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use futures::executor::block_on;
use rankfs_admin::runtime::exit;
use rankfs_rank::quarantine::{self, Activity, Report, Running};
use rankfs_store::SharedStore;

/// The watchdog counts its own looks, not the time, so a pause of the whole process is held against no task.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// No sound task takes a tenth as long, and the monitors are about to replace the holder.
const LOOKS_BEFORE_REPORT: u32 = 10;
/// A task is reported sooner if the process grows by this much in it, since the kernel may be about to kill that.
const GROWTH_BEFORE_REPORT: u64 = 64 << 20;
/// After a crash, this leaves the store three seconds to take the report.
const LOOKS_BEFORE_ABORT: u32 = 40;
/// A server that hangs is no use as a standby either, so it makes way for a fresh one.
const LOOKS_BEFORE_EXIT: u32 = 50;
/// For a hang anywhere else. Its rank has long had another holder by then, so there is no hurry.
const LOOKS_AT_A_TURN: u32 = 300;

static IS_ABORTING: AtomicBool = AtomicBool::new(false);

/// Exits once `between_turns`, which waits for the machine to be free, no longer returns.
pub fn watch_turns(between_turns: impl Fn() + Send + 'static) {
    thread::spawn(|| {
        until_stuck(between_turns, LOOK_EVERY);
        tracing::error!("exiting, since this daemon has hung");
        exit(1)
    });
}

fn until_stuck(probe: impl Fn() + Send + 'static, look_every: Duration) {
    let (returned, returns) = mpsc::sync_channel(0);
    thread::spawn(move || {
        while returned.send(()).is_ok() {
            probe()
        }
    });
    let mut looks = 0;
    while looks < LOOKS_AT_A_TURN {
        thread::sleep(look_every);
        looks = if returns.try_recv().is_ok() { 0 } else { looks + 1 };
    }
}

pub fn start(activity: Activity, metadata: SharedStore) {
    // A crash that a test has planned stands for one from outside, which accuses no task.
    if std::env::var_os("RANKFS_DIE_AT").is_none() {
        linger_on_abort(activity.clone());
    }
    // No thread can start while an overflow of the stack is being handled.
    let (reporter, reports) = mpsc::channel();
    thread::spawn(move || {
        reports
            .into_iter()
            .for_each(|(task, what)| block_on(quarantine::report(metadata.clone(), task, what)))
    });
    thread::spawn(move || watch(&activity, &reporter));
}

/// A panic, an overflow of the stack and a failed allocation all abort. If a task is running, this makes that look like a
/// hang for long enough that the watchdog reports it. A signal from outside ends the process too, and accuses no task. Nor does
/// a lack of memory for a small allocation.
#[expect(unsafe_code, reason = "a signal handler")]
fn linger_on_abort(activity: Activity) {
    let linger = move |signal: &libc::siginfo_t| {
        // Only `abort` sends it to one thread.
        let is_a_crash = signal.si_code == libc::SI_TKILL && !crate::allocator::has_run_out();
        let mut looks = if is_a_crash { LOOKS_BEFORE_ABORT } else { 0 };
        IS_ABORTING.store(looks > 0, Relaxed);
        while looks > 0 && activity.is_in_a_task() {
            thread::sleep(LOOK_EVERY);
            looks -= 1;
        }
        _ = signal_hook::low_level::emulate_default_handler(libc::SIGABRT);
    };
    // SAFETY: the handler neither allocates nor waits for a lock.
    let registered = unsafe { signal_hook_registry::register_sigaction(libc::SIGABRT, linger) };
    registered.expect("SIGABRT can be handled");
}

fn watch(activity: &Activity, reporter: &mpsc::Sender<(Running, Report)>) -> ! {
    let (mut last, mut looks, mut reported) = (None, 0, None);
    let (mut size, mut size_before_task) = (resident_bytes(), None);
    loop {
        thread::sleep(LOOK_EVERY);
        let running = activity.running();
        looks = if std::mem::replace(&mut last, running) == running { looks + 1 } else { 0 };
        let size_at_last_look = std::mem::replace(&mut size, resident_bytes());
        if looks == 0 {
            size_before_task = size_at_last_look;
        }
        let has_grown =
            size.zip(size_before_task).is_some_and(|(now, then)| now >= then + GROWTH_BEFORE_REPORT);
        let is_suspect = looks >= LOOKS_BEFORE_REPORT || (looks > 0 && has_grown);
        let what = if IS_ABORTING.load(Relaxed) { Report::Crash } else { Report::Stall };
        if let Some((ended, _)) = reported.take_if(|(task, _)| Some(*task) != running) {
            tracing::warn!(rank = ended.rank, "this holder has finished {} after all", ended.task);
            _ = reporter.send((ended, Report::Recovery));
        }
        match running {
            Some(running) if is_suspect && reported.replace((running, what)) != Some((running, what)) => {
                tracing::error!(rank = running.rank, "this holder is stuck in {}", running.task);
                activity.clear_black_box();
                _ = reporter.send((running, what));
            }
            Some(running) if looks == LOOKS_BEFORE_EXIT => {
                tracing::error!(rank = running.rank, "exiting, since {} does not end", running.task);
                exit(1);
            }
            Some(_) => {}
            None => looks = 0,
        }
    }
}

fn resident_bytes() -> Option<u64> {
    let sizes = procfs::process::Process::myself().and_then(|it| it.statm()).ok()?;
    Some(sizes.resident * procfs::page_size())
}

#[test]
fn a_machine_that_never_ends_its_turn_is_noticed() {
    let (turn_ends, turns) = mpsc::channel::<()>();
    until_stuck(move || _ = turns.recv(), Duration::from_micros(10));
    drop(turn_ends);
}
