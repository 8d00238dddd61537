"""Names and attributes through a mount and the C library: what the kernel decides between a look-up and its change, and what it does after an error."""
import collections, ctypes, errno, fcntl, random, signal

from rig import *

libc = ctypes.CDLL(None, use_errno=True)
NO_REPLACE, EXCHANGE = 1, 2


def start(work, *arguments):
    process = multiprocessing.Process(target=work, args=arguments, daemon=True)
    process.start()
    return process


def end(*processes):
    for process in processes:
        process.kill(), process.join(5)


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def rename_with(flags, one, other):
    if libc.renameat2(-100, bytes(one), -100, bytes(other), flags):
        raise OSError(ctypes.get_errno(), "renameat2")


def exchange(one, other):
    rename_with(EXCHANGE, one, other)


def claim_all(a, b, make, tasks=1000):
    """Two workers try to take each task in turn. Returns how many both were told that they had, and how many nobody was."""
    (a / "queue").mkdir(), (a / "running").mkdir()
    for task in range(tasks):
        make(a / "queue" / str(task))
    told, together = [multiprocessing.Array("b", tasks) for _ in range(2)], multiprocessing.Barrier(2)

    def work(top, mine):
        for task in range(tasks):
            together.wait(30)
            mine[task] = not fails(os.rename, top / "queue" / str(task), top / "running" / str(task))

    workers = [start(work, top, mine) for top, mine in zip((a, b), told)]
    for worker in workers:
        worker.join(60)
    end(*workers)
    winners = collections.Counter(map(sum, zip(*told)))
    return winners[2], winners[0]


@case("A11")
@by_hand
def killed_jobs_truncation_empties_a_published_file(cluster, a, b):
    """A job's open with O_TRUNC waits for a holder that has hung. The job is killed, and the holder dies without having read the request.
    The job's node is slow to find the successor. Meanwhile another node reads the file, renames it and syncs it. A truncation that was
    still waiting is promised to be dropped, as a chmod is, so the file must keep its bytes."""
    (b / "out").write_text("good"), sync(b / "out"), sync(b)
    holder, node = cluster.status()["ranks"][0]["pid"], cluster.mounts[a].pid
    for _ in range(5):
        (a / "out").read_text(), time.sleep(0.05)
    os.kill(holder, signal.SIGSTOP)
    job = start(os.open, a / "out", os.O_WRONLY | os.O_TRUNC)
    time.sleep(0.1), end(job)
    assert job.exitcode == -signal.SIGKILL
    os.kill(node, signal.SIGSTOP), os.kill(holder, signal.SIGKILL)
    before = (b / "out").read_text()
    os.rename(b / "out", b / "published"), sync(b / "published"), sync(b)
    os.kill(node, signal.SIGCONT), os.listdir(a), time.sleep(3)
    now = (b / "published").read_text()
    return now == before == "good", f"the file held {before!r} when it was published, after the job had gone, and now holds {now!r}"


@case("C1")
@by_hand
def two_nodes_claim_one_task(cluster, a, b):
    """Workers on two nodes take tasks by renaming queue/N to running/N. Just one rename of each task may succeed."""
    twice, never = claim_all(a, b, Path.touch)
    return not twice and not never, f"of 1000 tasks, both workers' renames succeeded for {twice}, and neither's for {never}"


@case("C1")
@by_hand
def exchange_does_nothing(cluster, a, b):
    """Two nodes each exchange the same two names 20 times. After an even number of exchanges the files must be back where they were."""
    (a / "x").write_text("x"), (a / "y").write_text("y")
    odd = 0
    for _ in range(100):
        before = (a / "x").read_text()
        workers = [start(lambda top: [exchange(top / "x", top / "y") for _ in range(20)], top) for top in (a, b)]
        for worker in workers:
            worker.join(30)
        assert [worker.exitcode for worker in workers] == [0, 0]
        odd += (a / "x").read_text() != before
    return not odd, f"in {odd} of 100 rounds, 40 exchanges that all succeeded left the files swapped"


@case("C2")
@by_hand
def published_directory_kills_the_old_one(cluster, a, b):
    """A job works in `current`. Another node moves that aside, just as this node renames a new directory to `current`.
    The old one still exists, with its files, so the job must go on working."""
    dead = 0
    for n in range(300):
        here, there = a / str(n), b / str(n)
        (here / "current").mkdir(parents=True), (here / "new").mkdir(), (here / "current/result").touch()
        job, other = os.open(here / "current", os.O_RDONLY), start(os.rename, there / "current", there / "old")
        until = time.monotonic() + 10
        while fails(os.rename, here / "new", here / "current"):
            assert time.monotonic() < until
        other.join(10)
        dead += os.listdir(here / "old") != os.listdir(there / "old")
        os.close(job)
    return not dead, f"in {dead} of 300 rounds this node then listed the old directory as empty, and the other did not"


@case("C2")
@by_hand
def living_directory_is_dead_on_one_mount(cluster, a, b):
    """A job works in the directory `out`. Another node moves that aside, makes an empty `out`, removes it and moves the first back, while this node
    tries `rmdir out`, which may remove only the empty one. Afterwards the job's directory must work, on both nodes."""
    (a / "out").mkdir(), (a / "out/result").write_text("kept")
    job, stop = os.open(a / "out", os.O_RDONLY), multiprocessing.Event()

    def rotate():
        while not stop.is_set():
            os.rename(b / "out", b / "aside"), os.mkdir(b / "out"), fails(os.rmdir, b / "out"), os.rename(b / "aside", b / "out")

    other, until, removed = start(rotate), time.monotonic() + 20, 0
    while time.monotonic() < until:
        removed += not fails(os.rmdir, a / "out")
        if error_of(lambda: os.stat("result", dir_fd=job)):
            break
    stop.set(), other.join(10), time.sleep(3)
    seen = lambda top: (error_of(os.stat, top / "out/result"), error_of((top / "out/new").touch), os.listdir(top / "out"))
    here, there = seen(a), seen(b)
    return not any(here[:2]), f"3 s after {removed} removals of an empty one, a stat, a create and a listing by path give {here} on this node, and {there} on the other"


@case("C6")
@by_hand
def getcwd_fails_after_a_rename_on_its_own_node(cluster, a, b):
    """A process's working directory is renamed on the same mount, while another process looks for the old name. getcwd must give the new path."""
    (a / "0").mkdir(), os.chdir(a / "0")
    at, failed = multiprocessing.Value("i", 0, lock=False), 0
    watcher = start(lambda: [os.path.exists(a / str(at.value)) for _ in iter(int, 1)])
    for n in range(500):
        time.sleep(0.002), os.rename(a / str(n), a / str(n + 1)), time.sleep(0.002)
        failed += fails(os.getcwd)
        at.value = n + 1
    end(watcher), os.chdir("/")
    return not failed, f"getcwd failed with ENOENT after {failed} of 500 renames"


@case("C7")
def strangers_killed_rmdir_breaks_getcwd(cluster, a, b):
    """A user with no right to it calls rmdir on root's working directory, and is killed while the holder is slow. Nothing has changed, so getcwd must work."""
    (a / "job").mkdir(), os.chdir(a / "job")
    holder = cluster.status()["ranks"][0]["pid"]
    for _ in range(5):
        os.stat(a / "job"), time.sleep(0.05)
    os.kill(holder, signal.SIGSTOP)
    stranger = as_user(os.rmdir, a / "job")
    time.sleep(0.15), end(stranger), os.kill(holder, signal.SIGCONT), time.sleep(2)
    error = error_of(os.getcwd)
    os.chdir("/")
    return not error, f"getcwd gave {error or 'the path'}, and the directory {'exists' if (b / 'job').exists() else 'is gone'}"


@case("C4")
def open_with_o_creat_finds_nothing(cluster, a, b):
    """One node opens a name with O_CREAT, while another makes it a link to a file that exists, and removes it. Every open must succeed."""
    (a / "target").touch()
    other = start(lambda: [(fails(os.symlink, "target", b / "name"), fails(os.unlink, b / "name")) for _ in iter(int, 1)])
    seen, until = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < until:
        seen[error_of(lambda: os.close(create(a / "name"))) or "ok"] += 1
    end(other)
    return set(seen) == {"ok"}, f"{dict(seen)}"


@case("C5")
def library_open_with_o_creat_finds_nothing(cluster, a, b):
    """The same, with the opens made through the C library."""
    (a / "target").touch()
    other = start(lambda: [(fails(os.symlink, "target", b / "name"), fails(os.unlink, b / "name")) for _ in iter(int, 1)])
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    seen, until = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < until:
        file = library.rankfs_open(fs, b"/name", os.O_RDWR | os.O_CREAT, 0o644)
        seen[errno.errorcode[-file] if file < 0 else library.rankfs_close(fs, file) or "ok"] += 1
    end(other), library.rankfs_disconnect(fs)
    return set(seen) == {"ok"}, f"{dict(seen)}"


@case("C8")
@by_hand
def making_a_name_in_a_removed_directory_gives_estale(cluster, a, b):
    """Another node removed the working directory a while ago. Making a name in it must give ENOENT."""
    (a / "d").mkdir(), (a / "f").touch(), os.chdir(a / "d"), (b / "d").rmdir()
    time.sleep(20)
    calls = {"open": (create, "x"), "mkdir": (os.mkdir, "x"), "symlink": (os.symlink, "y", "x"), "link": (os.link, a / "f", "x"), "rename": (os.rename, a / "f", "x"), "stat": (os.stat, "x"), "list": (os.listdir, ".")}
    seen = {name: time.sleep(1.2) or error_of(*call) for name, call in calls.items()}
    os.chdir("/")
    return "ESTALE" not in seen.values(), f"{seen}"


@case("C14")
@by_hand
def directory_lock_fails_on_its_own_mount(cluster, a, b):
    """A job holds flock on a directory, which is promised to exclude processes on the same mount. Another node moves a directory above it.
    A second job on the first mount must still be refused."""
    (a / "x/data").mkdir(parents=True), (a / "y").mkdir()
    lock = lambda path: error_of(fcntl.flock, os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert (lock(a / "x/data"), lock(a / "x/data")) == (None, "EAGAIN")
    os.rename(b / "x", b / "y/x")
    error = lock(a / "y/x/data")
    return error == "EAGAIN", f"the second exclusive lock was {'refused' if error else 'granted'}"


@case("C9")
def interrupt_in_a_debugger_fails_a_change_that_happens(cluster, a, b):
    """A program runs under a debugger. Ctrl-C comes while its mkdir waits for a slow holder, and the debugger lets it go on without the signal,
    as gdb does. The program was never killed, so its mkdir must succeed, or else succeed when it is repeated."""
    TRACE_ME, CONTINUE = 0, 7
    (b / "first").mkdir(), os.stat(a / "first")
    holder, (ready, says), (waits, go) = cluster.status()["ranks"][0]["pid"], os.pipe(), os.pipe()
    if not (program := os.fork()):
        signal.signal(signal.SIGINT, signal.SIG_DFL), libc.ptrace(TRACE_ME, 0, 0, 0)
        for _ in range(3):
            fails(os.stat, a / "d"), time.sleep(0.05)
        os.write(says, b"."), os.read(waits, 1)
        first = error_of(os.mkdir, a / "d")
        os.write(says, f"{first} {first and error_of(os.mkdir, a / 'd')}".encode()), os._exit(0)
    os.read(ready, 1), os.kill(holder, signal.SIGSTOP), os.write(go, b".")
    time.sleep(0.1), os.kill(program, signal.SIGINT), time.sleep(0.4), os.kill(holder, signal.SIGCONT)
    os.waitpid(program, 0), libc.ptrace(CONTINUE, program, 0, 0), os.waitpid(program, 0)
    first, second = os.read(ready, 100).decode().split()
    return second == "None", f"the mkdir's error was {first}, and its repeat's {second}"


@case("C34")
def loser_of_a_rename_without_replacing_gets_eexist(cluster, a, b):
    """Two nodes claim each job with `RENAME_NOREPLACE`. The job never has both names, so the loser must get ENOENT."""
    jobs, gate, said = range(400), multiprocessing.Barrier(2), multiprocessing.SimpleQueue()
    (a / "taken").mkdir(), [(Path.mkdir if job % 2 else Path.touch)(a / str(job)) for job in jobs]

    def claim(mount):
        seen = collections.Counter()
        for job in jobs:
            gate.wait(), time.sleep(random.random() / 1000)
            seen[error_of(rename_with, NO_REPLACE, mount / str(job), mount / "taken" / str(job)) or "won"] += 1
        said.put(seen)

    workers = [start(claim, mount) for mount in (a, b)]
    [worker.join(300) for worker in workers]
    assert [worker.exitcode for worker in workers] == [0, 0], "the workers did not finish"
    seen = said.get() + said.get()
    return seen == {"won": len(jobs), "ENOENT": len(jobs)}, f"{dict(seen)}"


@case("C35")
@expected_to_fail
def callers_that_the_mount_cannot_see_both_win_a_rename(cluster, a, b):
    """As C1, through mounts that each run in a PID namespace of their own, while another process looks at a file there."""
    def mount_apart(name):
        (path := cluster.folder / name).mkdir()
        cluster.mounts[path] = subprocess.Popen(["unshare", "--pid", "--kill-child", *cluster.command, "mount", "--foreground", path], stderr=subprocess.DEVNULL)
        while not path.is_mount():
            assert cluster.mounts[path].poll() is None, "the mount did not start"
            time.sleep(0.05)
        return path

    (a / "other").touch()
    mounts = [mount_apart(name) for name in "cd"]
    lookers = [start(lambda top: [os.stat(top / "other") and None for _ in iter(int, 1)], top) for top in mounts]
    twice, _ = claim_all(*mounts, Path.touch, 300)
    end(*lookers)
    return not twice, f"of 300 tasks, both workers' renames succeeded for {twice}"
