//! The mount's one thread that deals with the helper, so that no thread which serves requests ever waits for that.
//!
//! It starts the helper, sends it the errands that the [queue](super::queue) lets run, and passes their outcomes on. An errand that
//! has met a shortage, or has lost its helper, says nothing of its file. So it is sent again until it has a true outcome.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::{
        fd::OwnedFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    path::PathBuf,
    process::{Child, Command},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rankfs_proto::RankId;
use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, eventfd, poll},
    process::{Pid, Signal, kill_process},
};
use tokio::sync::oneshot;

use super::{
    HELPER_COMMAND,
    errand::{Briefing, Done, Errand, Outcome, frame, unframe},
    queue::{Queue, Serial},
};
use crate::{callers, chores::Chore};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const PATIENCE_WITH_A_START: Duration = Duration::from_secs(2);
const REPEAT_AFTER: Duration = Duration::from_millis(10);
/// While one helper after another cannot be started, or dies before its first answer.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);

/// An error is an error number.
type Waiter = (oneshot::Sender<Result<Done, i32>>, Chore);
type RankOf = Box<dyn Fn(INodeNo) -> Option<RankId> + Send>;

/// What the mount's other threads have of the supervisor.
pub struct Inbox {
    errands: Mutex<Vec<(Errand, Waiter)>>,
    bell: OwnedFd,
    /// 0 while there is no helper.
    pid: AtomicU32,
    /// How often an errand has been put off for want of a helper, and by a helper that had no room for it.
    absences: AtomicU64,
    shortages: AtomicU64,
}

struct Supervisor {
    inbox: Arc<Inbox>,
    program: PathBuf,
    mount_point: PathBuf,
    briefing: Briefing,
    rank_of: RankOf,
    queue: Queue<Waiter>,
    helper: Option<Process>,
    /// Errands that count as running, and are to be sent again at `repeat_at`.
    to_repeat: Vec<Serial>,
    repeat_at: Instant,
    pause: Duration,
    look_at: Instant,
    /// Helpers that have been killed, and whose last threads may still be waiting in the kernel.
    dying: Vec<Child>,
}

struct Process {
    child: Child,
    /// It never blocks.
    socket: UnixStream,
    unsent: BytesMut,
    received: BytesMut,
}

impl Inbox {
    /// Starts the helper too, while there is room for its threads.
    pub fn start(
        program: PathBuf,
        mount_point: PathBuf,
        briefing: Briefing,
        rank_of: RankOf,
    ) -> io::Result<Arc<Inbox>> {
        let inbox = Arc::new(Inbox {
            errands: Mutex::default(),
            bell: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            pid: 0.into(),
            absences: 0.into(),
            shortages: 0.into(),
        });
        let mut supervisor = Supervisor {
            inbox: inbox.clone(),
            program,
            mount_point,
            briefing,
            rank_of,
            queue: Queue::new(),
            helper: None,
            to_repeat: Vec::new(),
            repeat_at: Instant::now(),
            pause: REPEAT_AFTER,
            look_at: Instant::now(),
            dying: Vec::new(),
        };
        supervisor.start_helper()?;
        supervisor.helper.iter_mut().try_for_each(Process::await_first_word)?;
        thread::Builder::new().name("helper".into()).spawn(move || supervisor.run())?;
        Ok(inbox)
    }

    /// The errand runs even if the result is dropped.
    pub fn ask(&self, errand: Errand) -> oneshot::Receiver<Result<Done, i32>> {
        let (tell, told) = oneshot::channel();
        self.errands.lock().push((errand, (tell, Chore::begin())));
        _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
        told
    }

    pub fn pid(&self) -> Option<u32> {
        Some(self.pid.load(Relaxed)).filter(|&pid| pid != 0)
    }

    pub fn absences(&self) -> u64 {
        self.absences.load(Relaxed)
    }

    pub fn shortages(&self) -> u64 {
        self.shortages.load(Relaxed)
    }
}

impl Supervisor {
    fn run(mut self) {
        loop {
            self.take_errands();
            self.look_after_processes();
            self.hand_out();
            if self.exchange().is_err() {
                self.give_helper_up();
            }
            self.hand_out();
            self.sleep();
        }
    }

    fn take_errands(&mut self) {
        _ = rustix::io::read(&self.inbox.bell, &mut [0; 8]);
        let errands = std::mem::take(&mut *self.inbox.errands.lock());
        for (errand, waiter) in errands {
            let rank = if let Errand::File(id, _) = errand { (self.rank_of)(id) } else { None };
            let waiters = self.queue.add(errand, rank);
            // Those who have stopped waiting would gather behind an errand that is stuck.
            if waiters.len().is_power_of_two() {
                waiters.retain(|(tell, _)| !tell.is_closed());
            }
            waiters.push(waiter);
        }
    }

    fn look_after_processes(&mut self) {
        self.dying.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        if Instant::now() < self.look_at {
            return;
        }
        self.look_at = Instant::now() + LOOK_EVERY;
        let Some(helper) = &self.helper else { return };
        helper.resume();
        // A killed helper keeps its socket for as long as one of its threads waits for a file's lock.
        if callers::has_lost_its_first_thread(helper.child.id()) == Ok(true) {
            self.give_helper_up();
        }
    }

    fn hand_out(&mut self) {
        let mut due: Vec<_> = std::iter::from_fn(|| self.queue.begin_next()).collect();
        if Instant::now() >= self.repeat_at {
            due.append(&mut self.to_repeat);
            if self.helper.is_none()
                && let Err(error) = self.start_helper()
            {
                if self.pause == REPEAT_AFTER {
                    tracing::warn!("calls that need the mount's helper wait, as it cannot start: {error}");
                }
                self.pause_before_a_start();
            }
        }
        let Some(helper) = &mut self.helper else {
            return due.into_iter().for_each(|serial| self.put_off(serial));
        };
        for &serial in &due {
            helper.unsent.extend(frame(&(serial, self.queue.errand(serial).expect("it is running"))));
        }
        if !due.is_empty() {
            helper.resume();
        }
    }

    fn exchange(&mut self) -> io::Result<()> {
        let Some(helper) = &mut self.helper else { return Ok(()) };
        // Its last answers count, even if it has ended.
        let transferred = helper.receive().and_then(|()| helper.send());
        while let Some(helper) = &mut self.helper
            && let Some((serial, outcome)) = unframe(&mut helper.received)?
        {
            self.pause = REPEAT_AFTER;
            match outcome {
                Outcome::Done(done) => self.end(serial, Ok(done)),
                Outcome::Failed(errno) => self.end(serial, Err(errno)),
                Outcome::Shortage => {
                    if self.to_repeat.is_empty() {
                        self.repeat_at = Instant::now() + REPEAT_AFTER;
                    }
                    self.put_off(serial);
                }
            }
        }
        transferred
    }

    /// An idle mount wakes for nothing.
    fn sleep(&self) {
        let has_work = self.queue.running().next().is_some() || !self.dying.is_empty();
        let must_repeat = !self.to_repeat.is_empty() || self.helper.is_none();
        let until = [has_work.then_some(self.look_at), must_repeat.then_some(self.repeat_at)];
        let time = until.into_iter().flatten().min().map(|at| at.saturating_duration_since(Instant::now()));
        let mut events = vec![PollFd::new(&self.inbox.bell, PollFlags::IN)];
        events.extend(self.helper.as_ref().map(|helper| {
            let sending = if helper.unsent.is_empty() { PollFlags::empty() } else { PollFlags::OUT };
            PollFd::new(&helper.socket, PollFlags::IN | sending)
        }));
        if poll(&mut events, time.and_then(|time| time.try_into().ok()).as_ref()).is_err() {
            thread::sleep(REPEAT_AFTER);
        }
    }

    fn end(&mut self, serial: Serial, outcome: Result<Done, i32>) {
        for (tell, _chore) in self.queue.end(serial) {
            _ = tell.send(outcome.clone());
        }
    }

    fn put_off(&mut self, serial: Serial) {
        if self.queue.errand(serial).is_none_or(Errand::is_optional) {
            return self.end(serial, Err(libc::EAGAIN));
        }
        let Inbox { absences, shortages, .. } = &*self.inbox;
        if self.helper.is_some() { shortages } else { absences }.fetch_add(1, Relaxed);
        self.to_repeat.push(serial);
    }

    fn start_helper(&mut self) -> io::Result<()> {
        let (socket, helpers) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let mut command = Command::new(&self.program);
        command.arg0("rankfs").arg(HELPER_COMMAND).arg(&self.mount_point);
        // It starts while the mount is still in its caller's group. Left there, it would get that group's signals, and its
        // end could have the kernel hang that group up.
        command.process_group(0);
        let child = command.stdin(OwnedFd::from(helpers)).stdout(std::process::Stdio::null()).spawn()?;
        self.inbox.pid.store(child.id(), Relaxed);
        let unsent = frame(&self.briefing)[..].into();
        self.helper = Some(Process { child, socket, unsent, received: BytesMut::new() });
        Ok(())
    }

    fn give_helper_up(&mut self) {
        let Some(Process { mut child, .. }) = self.helper.take() else { return };
        self.inbox.pid.store(0, Relaxed);
        _ = child.kill();
        self.dying.push(child);
        self.pause_before_a_start();
        let unsent = std::mem::take(&mut self.to_repeat);
        for serial in self.queue.running().collect::<Vec<_>>() {
            if self.queue.errand(serial).is_some_and(Errand::may_run_twice) || unsent.contains(&serial) {
                self.put_off(serial);
            } else {
                self.end(serial, Err(libc::EPIPE));
            }
        }
    }

    fn pause_before_a_start(&mut self) {
        self.repeat_at = Instant::now() + self.pause;
        self.pause = (2 * self.pause).min(LONGEST_PAUSE);
    }
}

impl Process {
    /// It speaks once it has its threads. The wait has an end, since its libraries may be on the mount, which nobody serves yet.
    fn await_first_word(&mut self) -> io::Result<()> {
        self.send()?;
        _ = poll(
            &mut [PollFd::new(&self.socket, PollFlags::IN)],
            PATIENCE_WITH_A_START.try_into().ok().as_ref(),
        );
        self.receive().map_err(|error| {
            io::Error::other(format!("it has ended at once, as it does with no room for threads: {error}"))
        })
    }

    /// Somebody may have stopped it.
    fn resume(&self) {
        _ = kill_process(Pid::from_child(&self.child), Signal::CONT);
    }

    fn send(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match self.socket.write(&self.unsent) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                sent => self.unsent.advance(sent?),
            }
        }
        Ok(())
    }

    fn receive(&mut self) -> io::Result<()> {
        let mut bytes = [0; 4096];
        loop {
            match self.socket.read(&mut bytes) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                count => self.received.extend_from_slice(&bytes[..count?]),
            }
        }
    }
}
