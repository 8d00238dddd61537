//! Sessions on the real kernel, with a toy file system. They need root.

use std::{
    ffi::OsStr,
    fs, io,
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use rankfs_fuse::*;
use rustix::mount::{UnmountFlags, unmount};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);
const NEVER: &Duration = &Duration::ZERO;

/// A name that is a number is a file of that size. The other names misbehave, each as it says.
#[derive(Clone, Default)]
struct Toy(Arc<State>);

#[derive(Default)]
struct State {
    is_blocking: AtomicBool,
    may_go_on: AtomicBool,
    kept: Mutex<Option<ReplyEntry>>,
    interrupts: AtomicU32,
    destroyed: AtomicU32,
}

#[rustfmt::skip]
fn attr(ino: INodeNo) -> FileAttr {
    let kind = if ino == INodeNo::ROOT { FileType::Directory } else { FileType::RegularFile };
    let [atime, mtime, ctime] = [UNIX_EPOCH; 3];
    FileAttr { ino, size: ino.0, blocks: 0, atime, mtime, ctime, kind, perm: 0o755, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0 }
}

impl Filesystem for Toy {
    fn answer_at_once(&self, request: &Request) -> Option<Encoded> {
        (request.opcode() == Opcode::Getattr).then(|| Encoded::attr(NEVER, &attr(request.node())))
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let is_poller = thread::current().name().is_some_and(|name| name.starts_with("poller"));
        match name.to_str().unwrap() {
            "drops-its-reply" => {}
            "waits" => *self.0.kept.lock() = Some(reply),
            "blocks-a-poller" if !is_poller => reply.error(Errno::ENOENT),
            "blocks" | "blocks-a-poller" => {
                self.0.is_blocking.store(true, SeqCst);
                eventually("it may go on", || self.0.may_go_on.load(SeqCst));
                reply.error(Errno::EBUSY);
            }
            number => reply.entry(NEVER, &attr(INodeNo(number.parse().unwrap())), Generation(0)),
        }
    }

    fn interrupt(&self, _: RequestId) -> bool {
        let is_ready = self.0.interrupts.fetch_add(1, SeqCst) >= 3;
        self.0.kept.lock().take_if(|_| is_ready).map(|reply| reply.error(Errno::EINTR)).is_some()
    }

    fn destroy(&self) {
        self.0.destroyed.fetch_add(1, SeqCst);
    }

    fn core_of(&self, thread: u32) -> Option<usize> {
        stat_field(Path::new(&format!("/proc/{thread}/task/{thread}")), 39)?.parse().ok()
    }
}

/// By its number in proc(5).
fn stat_field(task: &Path, number: usize) -> Option<String> {
    Some(
        fs::read_to_string(task.join("stat"))
            .ok()?
            .rsplit_once(") ")?
            .1
            .split(' ')
            .nth(number - 3)?
            .to_owned(),
    )
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came true that {what}");
        thread::sleep(Duration::from_millis(1));
    }
}

fn connect(top: &Path) -> Connection {
    let config =
        Config { source: "toy".into(), subtype: "toy", default_permissions: true, ..Config::default() };
    let terms = Terms {
        flags: InitFlags::FUSE_PARALLEL_DIROPS,
        max_transfer: 4096,
        max_pages: 1,
        max_background: 16,
    };
    Connection::accept(mount(top, &config).unwrap(), |_| terms).unwrap()
}

/// No test opens a file on it. A process that did, and died, would wait for itself to answer the close.
struct Served {
    top: TempDir,
    toy: Arc<State>,
    readers: Arc<Readers>,
    running: Option<JoinHandle<io::Result<()>>>,
}

impl Served {
    fn start() -> Served {
        let top = tempfile::tempdir().unwrap();
        Served::through(connect(top.path()), top)
    }

    fn through(connection: Connection, top: TempDir) -> Served {
        let toy = Toy::default();
        let session = Session::new(connection, toy.clone(), Staffing::SleepersAndPollers);
        Served { top, toy: toy.0, readers: session.readers(), running: Some(thread::spawn(|| session.run())) }
    }

    fn size(&self, name: impl ToString) -> Result<u64, Errno> {
        Ok(fs::metadata(self.top.path().join(name.to_string()))?.len())
    }

    /// False on one core or in another scheduling class, where there are none.
    fn call_until_pollers_serve(&self) -> bool {
        let has_pollers = rustix::thread::sched_getaffinity(None).unwrap().count() > 1
            && stat_field(Path::new("/proc/thread-self"), 41) == Some(libc::SCHED_OTHER.to_string());
        eventually("a poller serves", || {
            (2..200).for_each(|size| assert_eq!(self.size(size), Ok(size)));
            !has_pollers || self.readers.local_requests() > 0
        });
        has_pollers
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        self.toy.may_go_on.store(true, SeqCst);
        unmount(self.top.path(), UnmountFlags::DETACH).unwrap();
        if !thread::panicking() {
            self.running.take().unwrap().join().unwrap().unwrap();
            assert_eq!(self.toy.destroyed.load(SeqCst), 1);
        }
    }
}

#[test]
fn a_session_takes_over_without_init_and_a_request_that_another_had_read_can_still_be_answered() {
    let top = tempfile::tempdir().unwrap();
    let (first, path) = (connect(top.path()), top.path().to_owned());
    let caller = thread::spawn(move || fs::metadata(path).map(|it| it.len()).map_err(Errno::from));
    let (mut buffer, mut stranded) = (vec![0; first.agreed().request_room()], None);
    eventually("the request comes", || {
        let length = rustix::io::read(&first, &mut buffer[..]).unwrap_or(0);
        stranded = Request::parse(&buffer[..length]).map(|request| request.request_id());
        stranded.is_some()
    });
    let (device, agreed): (OwnedFd, _) = (first.as_fd().try_clone_to_owned().unwrap(), first.agreed());
    drop(first);
    rustix::io::write(&device, Encoded::error(Errno::EBUSY).addressed_to(stranded.unwrap())).unwrap();
    assert_eq!(caller.join().unwrap(), Err(Errno::EBUSY));
    assert_eq!(Served::through(Connection::resume(device, agreed).unwrap(), top).size(77), Ok(77));
}

#[test]
fn a_lost_reply_fails_only_its_own_request() {
    let served = Served::start();
    for _ in 0..10 {
        assert_eq!((served.size("drops-its-reply"), served.size(5)), (Err(Errno::EIO), Ok(5)));
    }
}

#[test]
fn an_interrupt_comes_again_until_the_file_system_takes_it() {
    let served = Served::start();
    let mut caller = Command::new("stat").arg(served.top.path().join("waits")).spawn().unwrap();
    eventually("it waits", || served.toy.kept.lock().is_some());
    caller.kill().unwrap();
    eventually("it has gone", || caller.try_wait().unwrap().is_some());
    assert!(served.toy.interrupts.load(SeqCst) >= 4);
}

#[test]
fn a_request_has_not_arrived_while_its_reader_still_has_it() {
    let served = Served::start();
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(served.size("blocks"), Err(Errno::EBUSY)));
        eventually("it blocks", || served.toy.is_blocking.load(SeqCst));
        let mut arrivals = served.readers.arrivals();
        let was_early = (0..100).any(|_| arrivals.have_all_arrived());
        served.toy.may_go_on.store(true, SeqCst);
        assert!(!was_early);
        eventually("it has arrived", || arrivals.have_all_arrived());
    });
}

/// Those of the session's threads whose names begin so.
fn threads(prefixes: &[&str]) -> Vec<PathBuf> {
    let has_name = |task: &PathBuf| {
        fs::read_to_string(task.join("comm")).is_ok_and(|name| prefixes.iter().any(|it| name.starts_with(it)))
    };
    fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path()).filter(has_name).collect()
}

fn is_any_poller_in_the_idle_class() -> bool {
    threads(&["poller"]).iter().any(|task| stat_field(task, 41) == Some(libc::SCHED_IDLE.to_string()))
}

fn is_any_poller_in_the_idle_group() -> bool {
    let is_in = |task: &PathBuf| {
        fs::read_to_string(task.join("cgroup")).is_ok_and(|it| it.contains(":/fuse-pollers"))
    };
    threads(&["poller"]).iter().any(is_in)
}

/// None unless this process is in the root cgroup of version 1, and may make another.
fn idle_flag_of_group() -> Option<PathBuf> {
    let root = Path::new("/sys/fs/cgroup/cpu");
    let is_in_root = fs::read_to_string("/proc/self/cgroup").unwrap().contains(":cpu:/\n");
    let is_usable = rustix::fs::access(root.join("cpu.idle"), rustix::fs::Access::WRITE_OK).is_ok();
    (is_in_root && is_usable).then(|| root.join("fuse-pollers/cpu.idle"))
}

#[test]
fn pollers_at_work_are_in_the_idle_group_which_gives_way_to_nobody_while_one_is_stuck() {
    let served = Served::start();
    let Some(flag) = idle_flag_of_group().filter(|_| served.call_until_pollers_serve()) else { return };
    eventually("a poller is in the group", || {
        (2..200).all(|size| served.size(size) == Ok(size)) && is_any_poller_in_the_idle_group()
    });
    thread::scope(|scope| {
        scope.spawn(|| {
            while served.size("blocks-a-poller") == Err(Errno::ENOENT) && !served.toy.may_go_on.load(SeqCst) {
            }
        });
        eventually("a poller blocks", || served.toy.is_blocking.load(SeqCst));
        eventually("the group is an ordinary one", || fs::read(&flag).is_ok_and(|it| it == b"0\n"));
        served.toy.may_go_on.store(true, SeqCst);
    });
}

#[test]
fn a_poller_that_is_stuck_with_a_request_holds_nobody_else_up_and_loses_the_idle_class() {
    let served = Served::start();
    if !served.call_until_pollers_serve() {
        return;
    }
    thread::scope(|scope| {
        scope.spawn(|| {
            while served.size("blocks-a-poller") == Err(Errno::ENOENT) && !served.toy.may_go_on.load(SeqCst) {
            }
        });
        eventually("a poller blocks", || served.toy.is_blocking.load(SeqCst));
        eventually("it is an ordinary thread", || !is_any_poller_in_the_idle_class());
        assert_eq!(served.size(9), Ok(9));
        served.toy.may_go_on.store(true, SeqCst);
    });
}

#[test]
fn no_thread_of_an_idle_session_ever_runs() {
    let served = Served::start();
    served.call_until_pollers_serve();
    let turns = || {
        let of = |task: PathBuf| fs::read_to_string(task.join("schedstat")).unwrap_or_default();
        threads(&["poller", "reader", "supervisor"]).into_iter().map(of).collect::<Vec<_>>()
    };
    eventually("none runs for a second", || {
        let before = turns();
        thread::sleep(Duration::from_secs(1));
        before.len() > 1 && !before.contains(&String::new()) && turns() == before
    });
    assert!(!is_any_poller_in_the_idle_class() && !is_any_poller_in_the_idle_group());
}

#[test]
fn each_caller_gets_its_own_answers_while_busy_loops_come_and_go() {
    let (served, is_done) = (Served::start(), AtomicBool::new(false));
    let cores = thread::available_parallelism().unwrap().get().min(4) as u64;
    thread::scope(|scope| {
        let compute = || {
            while !is_done.load(SeqCst) {
                let began = Instant::now();
                while began.elapsed() < Duration::from_millis(30) {}
                thread::sleep(Duration::from_millis(70));
            }
        };
        (0..cores).for_each(|_| drop(scope.spawn(compute)));
        let served = &served;
        let call =
            |first: u64| scope.spawn(move || (first..first + 5000).all(|size| served.size(size) == Ok(size)));
        let callers: Vec<_> = (1..=cores + 1).map(|index| call(index << 20)).collect();
        let outcomes: Vec<_> = callers.into_iter().map(|caller| caller.join().unwrap_or(false)).collect();
        is_done.store(true, SeqCst);
        assert!(!outcomes.contains(&false));
    });
}
