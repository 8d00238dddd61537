"""Names and attributes through a mount and the C library: what the kernel decides between a look-up and its change, and what it does after an error."""

import collections, contextlib, ctypes, errno, fcntl, itertools, random, signal

from library.commands import issue
from library.files import use_an_old_name_while_a_rename_waits
from library.mounts import mount_with
from library.processes import end, start
from library.rig import *
from library.syscalls import NO_REPLACE, error_of, exchange, libc, rename_with


def claim_all(a, b, make, tasks=1000, uid=0):
    """Two workers try to take each task in turn. Returns how many both were told that they had, and how many nobody was."""
    maker = start(
        lambda: (
            become(uid),
            (a / "queue").mkdir(),
            (a / "running").mkdir(),
            [make(a / "queue" / str(task)) for task in range(tasks)],
        )
    )
    maker.join()
    assert maker.exitcode == 0, "the tasks could not be made"
    told, together = [multiprocessing.Array("b", tasks) for _ in range(2)], multiprocessing.Barrier(2)

    def work(top, mine):
        become(uid)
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
    return (
        now == before == "good",
        f"the file held {before!r} when it was published, after the job had gone, and now holds {now!r}",
    )


@case("C1")
@by_hand
def two_nodes_claim_one_task(cluster, a, b):
    """Workers on two nodes take tasks by renaming queue/N to running/N. Just one rename of each task may succeed."""
    twice, never = claim_all(a, b, Path.touch)
    return (
        not twice and not never,
        f"of 1000 tasks, both workers' renames succeeded for {twice}, and neither's for {never}",
    )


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
def living_directory_is_dead_on_one_mount(cluster, a, b):
    """A job works in the directory `out`. Another node moves that aside, makes an empty `out`, removes it and moves the first back, while this node
    tries `rmdir out`, which may remove only the empty one. Afterwards the job's directory must work, on both nodes."""
    (a / "out").mkdir(), (a / "out/result").write_text("kept")
    job, stop = os.open(a / "out", os.O_RDONLY), multiprocessing.Event()

    def rotate():
        while not stop.is_set():
            (
                os.rename(b / "out", b / "aside"),
                os.mkdir(b / "out"),
                fails(os.rmdir, b / "out"),
                os.rename(b / "aside", b / "out"),
            )

    other, until, removed = start(rotate), time.monotonic() + 20, 0
    while time.monotonic() < until:
        removed += not fails(os.rmdir, a / "out")
        if error_of(lambda: os.stat("result", dir_fd=job)):
            break
    stop.set(), other.join(10), time.sleep(3)
    seen = lambda top: (
        error_of(os.stat, top / "out/result"),
        error_of((top / "out/new").touch),
        os.listdir(top / "out"),
    )
    here, there = seen(a), seen(b)
    return (
        not any(here[:2]),
        f"3 s after {removed} removals of an empty one, a stat, a create and a listing by path give {here} on this node, and {there} on the other",
    )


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
    return (
        not error,
        f"getcwd gave {error or 'the path'}, and the directory {'exists' if (b / 'job').exists() else 'is gone'}",
    )


@case("C4")
def open_with_o_creat_finds_nothing(cluster, a, b):
    """One node opens a name with O_CREAT, while another makes it a link to a file that exists, and removes it. Every open must succeed."""
    (a / "target").touch()
    other = start(
        lambda: [(fails(os.symlink, "target", b / "name"), fails(os.unlink, b / "name")) for _ in iter(int, 1)]
    )
    seen, until = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < until:
        seen[error_of(lambda: os.close(create(a / "name"))) or "ok"] += 1
    end(other)
    return set(seen) == {"ok"}, f"{dict(seen)}"


@case("C5")
def library_open_with_o_creat_finds_nothing(cluster, a, b):
    """The same, with the opens made through the C library."""
    (a / "target").touch()
    other = start(
        lambda: [(fails(os.symlink, "target", b / "name"), fails(os.unlink, b / "name")) for _ in iter(int, 1)]
    )
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    seen, until = collections.Counter(), time.monotonic() + 10
    while time.monotonic() < until:
        file = library.rankfs_open(fs, b"/name", os.O_RDWR | os.O_CREAT, 0o644)
        seen[errno.errorcode[-file] if file < 0 else library.rankfs_close(fs, file) or "ok"] += 1
    end(other), library.rankfs_disconnect(fs)
    return set(seen) == {"ok"}, f"{dict(seen)}"


@case("C8")
def making_a_name_in_a_removed_directory_gives_estale(cluster, a, b):
    """Another node removed the working directory a while ago. Making a name in it must give ENOENT."""
    (a / "d").mkdir(), (a / "f").touch(), os.chdir(a / "d"), (b / "d").rmdir()
    time.sleep(20)
    calls = {
        "open": (create, "x"),
        "mkdir": (os.mkdir, "x"),
        "symlink": (os.symlink, "y", "x"),
        "link": (os.link, a / "f", "x"),
        "rename": (os.rename, a / "f", "x"),
        "stat": (os.stat, "x"),
        "list": (os.listdir, "."),
    }
    seen = {name: time.sleep(1.2) or error_of(*call) for name, call in calls.items()}
    os.chdir("/")
    return "ESTALE" not in seen.values(), f"{seen}"


@case("C14")
def directory_lock_fails_on_its_own_mount(cluster, a, b):
    """A job holds flock on a directory, which is promised to exclude processes on the same mount. Another node moves a directory above it.
    A second job on the first mount must still be refused."""
    (a / "x/data").mkdir(parents=True), (a / "y").mkdir()
    lock = lambda path: error_of(fcntl.flock, os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    assert (lock(a / "x/data"), lock(a / "x/data")) == (None, "EAGAIN")
    os.rename(b / "x", b / "y/x")
    error = lock(a / "y/x/data")
    return error == "EAGAIN", f"the second exclusive lock was {'refused' if error else 'granted'}"


def process_state(folder):
    """None if it has ended."""
    with contextlib.suppress(OSError):
        return (folder / "stat").read_text().rsplit(")", 1)[1].split()[0]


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
        # It must not end before its signal has come.
        os.write(says, f"{first} {first and error_of(os.mkdir, a / 'd')}".encode()), os.read(waits, 1), os._exit(0)
    os.read(ready, 1), os.kill(holder, signal.SIGSTOP)
    # On a busy machine the holder's other threads go on for a while.
    while any(process_state(task) not in ("T", None) for task in Path(f"/proc/{holder}/task").iterdir()):
        time.sleep(0.001)
    os.write(go, b".")
    (
        time.sleep(0.1),
        os.kill(program, signal.SIGINT),
        os.write(go, b"."),
        time.sleep(0.4),
        os.kill(holder, signal.SIGCONT),
    )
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


@case("C15")
def kernels_tree_follows_another_nodes_move(cluster, a, b):
    """Another node moves a directory above a job. The job's next `..` leads to the new parent and `getcwd` gives the new path, whichever name was looked up meanwhile."""
    seen = {}
    for looked_up in ("nothing", "old", "new"):
        top = a / looked_up
        (
            (top / "from/job/work").mkdir(parents=True),
            (top / "to").mkdir(),
            (top / "to/beside").touch(),
            os.chdir(top / "from/job/work"),
        )
        os.rename(b / looked_up / "from/job", b / looked_up / "to/moved")
        os.path.exists({"nothing": "/", "old": top / "from/job", "new": top / "to/moved/work"}[looked_up])
        seen[looked_up] = (
            os.path.exists("../../beside") and not fails(os.getcwd) and os.getcwd() == str(top / "to/moved/work")
        )
    os.chdir("/")
    return all(seen.values()), f"by what was looked up, the job's tree was right: {seen}"


@case("C2841")
def dot_dot_follows_a_move_after_a_call_that_ends_with_a_look_up(cluster, a, b):
    """The kernel asks nothing more about the directory for these calls, so its next request is for the `..`."""
    last_calls = {"mkdir": os.mkdir, "readlink": os.readlink, "path": lambda path: os.open(path, os.O_PATH)}
    found = {}
    for name, last_call in last_calls.items():
        for parent in ("old", "new"):
            (b / name / parent).mkdir(parents=True)
            (b / name / parent / "beside").write_text(parent)
        (b / name / "old/job").mkdir()
        job = os.open(a / name / "old/job", os.O_PATH)
        fails(last_call, a / name / "old/job")
        os.rename(b / name / "old/job", b / name / "new/job")
        found[name] = os.read(os.open("../beside", os.O_RDONLY, dir_fd=job), 3)
    return set(found.values()) == {b"new"}, f"by the last call, `..` led to: {found}"


@case("C15")
def job_follows_a_directory_that_a_rename_found_first(cluster, a, b):
    """Another node moves a job's directory, and this node's first use of the new name is to rename it again. The kernel then has it twice.
    The job's `..` must still lead to its parent, and `getcwd` give a path that leads to it, as must that of a job that has come since."""
    (a / "from/job").mkdir(parents=True), (a / "to").mkdir(), (a / "end").mkdir(), (a / "end/beside").touch()
    first = os.open(a / "from/job", os.O_RDONLY)
    os.rename(b / "from/job", b / "to/job"), os.rename(a / "to/job", a / "end/job")
    second, seen = os.open(a / "end/job", os.O_RDONLY), []
    for job in (first, second):
        os.chdir(job)
        seen.append(
            os.path.exists("../beside") and not fails(os.getcwd) and os.path.samefile(os.getcwd(), a / "end/job")
        )
    os.chdir("/")
    return all(seen), f"the first job's tree was right, and the second's: {seen}"


@case("H13")
def mounts_inside_survive_every_use_of_the_old_name(cluster, a, b):
    """Another node moves a directory that has a mount inside. Whatever is then done with its old name, the mount stays. The call gets a disk's answer, at once or after EINTR."""
    uses = {
        "stat": (os.stat, "ENOENT"),
        "through": (lambda old: os.stat(old / "ref"), "ENOENT"),
        "list": (os.listdir, "ENOENT"),
        "chdir": (os.chdir, "ENOENT"),
        "chmod": (lambda old: old.chmod(0o700), "ENOENT"),
        "O_PATH": (lambda old: os.open(old, os.O_PATH), "ENOENT"),
        "rmdir": (os.rmdir, "ENOENT"),
        "mkdir": (os.mkdir, None),
        "create": (lambda old: os.close(create(old)), None),
        "rename": (lambda old: os.rename(old, f"{old}.2"), "ENOENT"),
    }
    calls, wrong = list(itertools.product(uses, ("beside", "to"))), {}
    for call in calls:
        top = a.joinpath(*call)
        (top / "job/ref").mkdir(parents=True), (top / "to").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "none", top / "job/ref"], check=True), (top / "job/ref/mark").touch()
    for call in calls:
        (use, expected), top, new = uses[call[0]], a.joinpath(*call), "to/job" if call[1] == "to" else "moved"
        os.rename(b.joinpath(*call, "job"), b.joinpath(*call, new))
        while (error := error_of(use, top / "job")) == "EINTR":
            time.sleep(0.05)
        if (error, (top / new / "ref/mark").exists()) != (expected, True):
            wrong[call] = error, (top / new / "ref/mark").exists()
    return not wrong, f"these got another error, or lost the mount: {wrong}"


@case("H13")
@expected_to_fail
def old_name_of_a_directory_with_mounts_gives_eintr(cluster, a, b):
    """Another node moves a directory that has a mount inside. A `mkdir` of its old name here should succeed at the first try."""
    (a / "job/ref").mkdir(parents=True), subprocess.run(["mount", "-t", "tmpfs", "none", a / "job/ref"], check=True)
    os.rename(b / "job", b / "moved")
    error = error_of(os.mkdir, a / "job")
    return not error, f"mkdir gave {error}"


@case("C15")
@expected_to_fail
def getcwd_alone_gives_the_old_path(cluster, a, b):
    """Another node moves a job's directory, and the job's very next call is `getcwd`."""
    (a / "job").mkdir(), os.chdir(a / "job"), os.rename(b / "job", b / "moved")
    name = Path.cwd().name
    os.chdir("/")
    return name == "moved", f"getcwd ended in {name!r}"


def getcwd_after_exchanges(a, first):
    """A process's working directory is exchanged with another on the same mount, while other processes look at its old name."""
    (a / "0").mkdir(), (a / "1").mkdir(), os.chdir(a / "0")
    at, failed = multiprocessing.Value("i", 0, lock=False), 0
    watchers = [start(lambda: [os.path.exists(a / str(at.value)) and None for _ in iter(int, 1)]) for _ in range(2)]
    for _ in range(300):
        time.sleep(0.002), exchange(a / "0", a / "1"), time.sleep(0.002), first()
        failed += fails(os.getcwd)
        at.value ^= 1
    end(*watchers), os.chdir("/")
    return not failed, f"getcwd failed with ENOENT after {failed} of 300 exchanges"


@case("C6")
@expected_to_fail
def getcwd_fails_after_an_exchange_on_its_own_node(cluster, a, b):
    return getcwd_after_exchanges(a, lambda: None)


@case("C6")
@expected_to_fail
@by_hand
def getcwd_fails_after_an_exchange_and_a_relative_path(cluster, a, b):
    return getcwd_after_exchanges(a, lambda: os.path.exists("name"))


def await_getcwd():
    until = time.monotonic() + 30
    while fails(os.getcwd) and time.monotonic() < until:
        time.sleep(0.001)
    return not fails(os.getcwd)


@case("C6")
@by_hand
def getcwd_comes_back_by_itself_after_an_exchange(cluster, a, b):
    """A job's directory is exchanged on its own node, or its old name is taken again at once, while others look at that name. The job calls only `getcwd`."""

    def replace(old, new):
        os.rmdir(new), os.rename(old, new), os.mkdir(old)

    def watch(top):
        while True:
            os.path.exists(top / str(at.value))

    at, lost = multiprocessing.Value("i", 0, lock=False), []
    for move in (exchange, replace):
        ((top := a / move.__name__) / "0").mkdir(parents=True), (top / "1").mkdir(), os.chdir(top / "0")
        at.value, watchers = 0, [start(watch, top) for _ in range(4)]
        for _ in range(200):
            time.sleep(0.002), move(top / str(at.value), top / str(at.value ^ 1)), time.sleep(0.01)
            if not await_getcwd():
                lost.append(move.__name__)
                break
            at.value ^= 1
        end(*watchers), os.chdir("/")
    return not lost, f"getcwd failed for good after these moves: {lost}"


@case("C37")
def confined_mount_loses_a_directory_that_leaves_its_path(cluster, a, b):
    """A job on a confined mount has a directory open, which is moved out of the credential's path. It must reach nothing there."""
    (a / "lab/job").mkdir(parents=True), (a / "lab/job/file").touch(), issue(cluster, "lab", "--path", "/lab")
    job = os.open(mount_with(cluster, "theirs", "credential=lab") / "job", os.O_RDONLY)
    os.rename(a / "lab/job", a / "outside"), time.sleep(2)
    error = error_of(lambda: os.close(os.open("new", os.O_CREAT, dir_fd=job)))
    return error == "EACCES" and os.listdir(a / "outside") == ["file"], f"making a file there gave {error}"


def list_moved_directories_slowly(cluster, a, b, path):
    """Another node has moved the directories of each `path` out of a busy one. Jobs list them at their new place, while their mount keeps stalling for over a second."""
    (a / "busy").mkdir(), (a / "new").mkdir()
    places = [
        Path("new", *(f"{name}{n}" for name in path[: depth + 1])) for n in range(200) for depth in range(len(path))
    ]
    inside = [((a / "busy" / place.name).mkdir(), os.open(a / "busy" / place.name, os.O_RDONLY))[1] for place in places]
    [os.rename(b / "busy" / place.name, b / place) for place in places]
    said, mount = multiprocessing.SimpleQueue(), cluster.mounts[a].pid

    def churn(n):
        while True:
            (a / f"busy/other{n}").mkdir(), (a / f"busy/other{n}").rmdir()

    churners = [start(churn, n) for n in range(8)]
    time.sleep(0.5), os.kill(mount, signal.SIGSTOP)
    jobs = [
        start(lambda place: said.put(error_of(os.listdir, a / place)), place)
        for place in places[len(path) - 1 :: len(path)]
    ]
    for _ in range(12):
        os.kill(mount, signal.SIGSTOP), time.sleep(1.2), os.kill(mount, signal.SIGCONT), time.sleep(0.03)
    errors = collections.Counter(said.get() for _ in jobs)
    end(*churners), [os.close(dir) for dir in inside]
    return errors == {None: 200}, f"the listings gave {dict(errors)}"


@case("C83")
def a_slow_second_walk_gives_estale(cluster, a, b):
    return list_moved_directories_slowly(cluster, a, b, ["moved"])


@case("C160")
@by_hand
def a_slow_walk_through_two_moved_directories_gives_estale(cluster, a, b):
    return list_moved_directories_slowly(cluster, a, b, ["outer", "inner"])


@case("C160")
@expected_to_fail
def a_slow_walk_still_gives_estale_now_and_then(cluster, a, b):
    """The next case, which a busy machine has failed once."""
    return a_slow_walk_through_a_move_and_a_new_owner_gives_estale(cluster, a, b)


@case("C160")
@by_hand
def a_slow_walk_through_a_move_and_a_new_owner_gives_estale(cluster, a, b):
    """Only one directory of each path has moved, but a third node keeps changing the owner of one above it."""

    def change_owner(dir):
        for owner in itertools.cycle((0, 1234)):
            fails(os.chown, dir, owner, 0), time.sleep(0.002)

    changer = start(change_owner, cluster.mount("c") / "new")
    verdict = list_moved_directories_slowly(cluster, a, b, ["moved"])
    end(changer)
    return verdict


@case("C82")
def confined_mount_is_refused_a_removed_directory_after_a_takeover(cluster, a, b):
    """A job on a confined mount has a directory open. It is removed, and so is its parent, and then the holder dies. It should still list as empty."""
    (a / "lab/parent/job").mkdir(parents=True), issue(cluster, "lab", "--path", "/lab")
    job = os.open(mount_with(cluster, "theirs", "credential=lab") / "parent/job", os.O_RDONLY)
    os.rmdir(a / "lab/parent/job"), os.rmdir(a / "lab/parent"), sync(a / "lab"), time.sleep(8)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL), time.sleep(3)
    errors = [error_of(call, job) for call in (os.fstat, os.listdir, os.listxattr)]
    return not any(errors), f"fstat, a listing and listxattr gave {errors}"


def use_after_a_move_and_removals(cluster, a, *calls, prepare=lambda job: None):
    """The mount does not know the directory's last parent, so that is purged. Its root is squashed, so the directory itself stays."""
    (a / "job").mkdir(), prepare(a / "job"), (a / "parent").mkdir(), issue(cluster, "squashed", "--root-squash")
    job = os.open(mount_with(cluster, "theirs", "credential=squashed") / "job", os.O_RDONLY)
    # Else a report from before the directories were made would pass for one from after the purge.
    await_inodes(cluster, 3)
    os.rename(a / "job", a / "parent/job"), os.rmdir(a / "parent/job"), os.rmdir(a / "parent"), sync(a)
    until = time.monotonic() + 120
    while not (status := cluster.status()) or status["ranks"][0]["status"]["counters"]["inodes"] > 2:
        assert time.monotonic() < until, "the parent was not purged"
        time.sleep(0.5)
    os.kill(status["ranks"][0]["pid"], signal.SIGKILL), time.sleep(3)
    return [error_of(call, job) for call in calls]


@case("C82")
def limited_mount_is_refused_a_directory_that_was_moved_and_removed(cluster, a, b):
    errors = use_after_a_move_and_removals(cluster, a, os.fstat, lambda job: os.stat("name", dir_fd=job))
    return errors == [None, "ENOENT"], f"fstat and a look-up gave {errors}"


@case("C82")
def directory_that_was_moved_and_removed_cannot_be_listed(cluster, a, b):
    errors = use_after_a_move_and_removals(cluster, a, os.listdir, os.listxattr)
    return not any(errors), f"a listing and listxattr gave {errors}"


@case("C181")
def directory_that_was_moved_and_removed_loses_its_extended_attributes(cluster, a, b):
    errors = use_after_a_move_and_removals(
        cluster, a, os.listxattr, prepare=lambda job: os.setxattr(job, "user.name", b"value")
    )
    return {error for error in errors if error} <= {"ESTALE"}, f"listxattr gave {errors}"


@case("C38")
def move_of_a_large_tree_to_a_very_deep_place_fails(cluster, a, b):
    (a / "moved").mkdir(), descend(a / "moved", 1100)
    _, seen = move_to_a_very_deep_place_fails(cluster, a, b)
    return seen.endswith("ELOOP") and sorted(os.listdir(b / "moved")) == ["d", "inside"], seen


@case("C38")
def move_to_a_very_deep_place_fails(cluster, a, b):
    """A directory with another inside is moved to a place 4,200 levels deep."""
    (a / "moved/inside").mkdir(parents=True)
    error = error_of(lambda: os.rename(a / "moved", "moved", dst_dir_fd=descend(a, 4200)))
    return not error, f"the rename gave {error}"


def set_gid_bits(cluster, b, *ways):
    """Another node gives a job's set-gid directory to the job's own group, or to a third. A set-gid program that the job then makes there
    should keep its bit in the first only."""
    (b / "dir").mkdir(), os.chown(b / "dir", 0, 2000), (b / "dir").chmod(0o2777)
    wrong = []
    for option in ("lend", "nolend"):
        job = os.open(mount_with(cluster, option, option) / "dir", os.O_RDONLY)
        for (number, make), group in itertools.product(enumerate(ways), (1234, 3000)):
            name = f"{option}.{number}.{group}"
            os.chown(b / "dir", 0, 2000), os.fstat(job), os.chown(b / "dir", 0, group)
            as_user(make, job, name).join()
            if bool((b / "dir" / name).stat().st_mode & 0o2000) != (group == 1234):
                wrong.append(name)
    return not wrong, f"the bit was wrong for {wrong}"


@case("C39")
def set_gid_bit_is_judged_by_old_attributes(cluster, a, b):
    return set_gid_bits(
        cluster,
        b,
        lambda job, name: os.open(name, os.O_CREAT, 0o2755, dir_fd=job),
        lambda job, name: os.mknod(name, 0o102755, dir_fd=job),
    )


@case("C39")
def set_gid_bit_is_judged_by_old_attributes_in_openat2(cluster, a, b):
    how = (ctypes.c_uint64 * 3)(os.O_CREAT, 0o2755, 0)
    return set_gid_bits(cluster, b, lambda job, name: libc.syscall(437, job, name.encode(), how, ctypes.c_size_t(24)))


@case("C34")
@by_hand
def noreplace_is_refused_for_what_a_rename_has_left(cluster, a, b):
    """A thread looks at a file, which another node then moves. A `RENAME_NOREPLACE` of something else onto its new name must give EEXIST, and harm nothing."""
    wrong = []
    for n, make in enumerate((Path.touch, Path.mkdir) * 20):
        make(a / "x"), make(a / f"other{n}"), os.close(os.open(a / "x", os.O_PATH)), os.rename(b / "x", b / f"taken{n}")
        if (error := error_of(rename_with, NO_REPLACE, a / f"other{n}", a / f"taken{n}")) != "EEXIST" or not (
            a / f"taken{n}"
        ).exists():
            wrong.append(error)
    return not wrong, f"wrong answers: {wrong}"


@case("C32")
@by_hand
def old_name_is_reused_just_after_a_rename(cluster, a, b):
    """Within a second of a directory's rename, its old name is made here, and removed or replaced by another node. Every look must show what it holds."""
    wrong = []
    for n, (make, remove) in enumerate(
        ((Path.touch, Path.unlink), (Path.mkdir, Path.rmdir), (lambda path: path.symlink_to("."), Path.unlink)) * 10
    ):
        (a / "name").mkdir(), os.rename(a / "name", a / f"moved{n}"), make(a / "name"), remove(b / "name")
        seen = (
            error_of((a / "name").chmod, 0o700),
            error_of(os.open, a / "name", os.O_PATH),
            error_of(os.mkdir, a / "name"),
            error_of(os.rmdir, b / "name"),
        )
        if seen != ("ENOENT", "ENOENT", None, None) or (b / f"moved{n}").stat().st_mode & 0o777 == 0o700:
            wrong.append(seen)
    return not wrong, f"wrong answers: {wrong}"


@case("C80")
def making_the_name_of_a_moved_directory_gives_estale(cluster, a, b):
    """Another node moves a directory out of a busy one. To make its new name must give EEXIST, and a job inside must still find its new parent."""
    (a / "busy").mkdir(), (a / "new").mkdir(), (a / "file").touch()
    makers = [os.mkdir, os.mkfifo, lambda path: os.symlink("file", path), lambda path: os.link(a / "file", path)]
    inside = [((a / f"busy/{n}").mkdir(), os.open(a / f"busy/{n}", os.O_RDONLY))[1] for n in range(40)]
    [os.rename(b / f"busy/{n}", b / f"new/{n}") for n in range(40)]

    def churn(path):
        while True:
            path.mkdir(), path.rmdir()

    churners = [start(churn, a / f"busy/other{n}") for n in range(3)]
    try:
        errors = collections.Counter(error_of(makers[n % 4], a / f"new/{n}") for n in range(40))
    finally:
        end(*churners)
    astray = sum(os.stat("..", dir_fd=dir).st_ino != (a / "new").stat().st_ino for dir in inside)
    [os.close(dir) for dir in inside]
    return errors == {
        "EEXIST": 40
    } and not astray, f"the calls gave {dict(errors)}, and {astray} of 40 directories kept their old parent"


@case("C15")
@by_hand
def jobs_work_on_while_their_directories_are_moved_about(cluster, a, b):
    """Both nodes move four directories among three parents, while jobs work inside them and others look for them. No call may get an error
    that a disk would not give, and at the end each job's `..` must lead to its directory's parent."""
    [(a / parent).mkdir() for parent in "pqr"], [(a / "p" / job / "work").mkdir(parents=True) for job in "0123"]
    stop, said, parents = (
        multiprocessing.Event(),
        multiprocessing.SimpleQueue(),
        lambda top, job: [top / parent / job for parent in "pqr"],
    )

    def repeat(call, allowed, last=lambda: None):
        seen, longest = collections.Counter(), 0
        while not stop.is_set():
            began = time.monotonic()
            seen[error_of(call)] += 1
            longest = max(longest, time.monotonic() - began)
        time.sleep(6)
        said.put(
            (
                [error for error in seen if error not in (None, *allowed)] + [wrong for wrong in [last()] if wrong],
                seen[None],
                longest,
            )
        )

    def move(top):
        random.seed()
        repeat(lambda: os.rename(*random.sample(parents(top, random.choice("0123")), 2)), ["ENOENT"])

    def look(top):
        repeat(lambda: os.listdir(random.choice(parents(top, random.choice("0123"))) / "work"), ["ENOENT"])

    def work(inside, job):
        os.chdir(inside)
        is_right = lambda: any(
            path.exists() and os.path.samefile("../..", path.parent) for path in parents(b, job) + parents(a, job)
        )
        repeat(
            lambda: (os.close(create("file")), os.stat("../..")),
            [],
            lambda: not (os.stat("..") and is_right()) and f"{job} has an old parent",
        )

    jobs = [(os.open(top / "p" / job / "work", os.O_RDONLY), job) for top in (a, b) for job in "01"]
    processes = [start(work, *job) for job in jobs] + [start(role, top) for role in (move, look) for top in (a, b)]
    time.sleep(15), stop.set()
    [process.join(60) for process in processes]
    assert [process.exitcode for process in processes] == [0] * len(processes)
    wrong, calls, longest = zip(*(said.get() for _ in processes))
    return not any(
        wrong
    ), f"{sum(calls)} calls succeeded, the longest took {max(longest):.1f} s, and these were wrong: {sum(wrong, [])}"


@case("C40")
def a_name_like_an_alias_moves_a_strangers_directory(cluster, a, b):
    """A user names a directory as the mount might call a stranger's, and has the helper walk there. The stranger's `getcwd` must stay as it is."""
    (a / "closed").mkdir(0o700), (a / "closed/job").mkdir(), (a / "open").mkdir(), (a / "open").chmod(0o777)
    victim, name = (
        subprocess.Popen(["sleep", "300"], cwd=a / "closed/job"),
        f".rankfs-moved-{(a / 'closed/job').stat().st_ino}",
    )

    def lure():
        (
            (a / "open/own").mkdir(),
            os.chdir(a / "open/own"),
            os.rename(b / "open/own", b / "open" / name),
            os.path.exists("anything"),
        )

    (user := as_user(lure)).join()
    seen = Path(os.readlink(f"/proc/{victim.pid}/cwd"))
    victim.kill()
    return user.exitcode == 0 and seen == a / "closed/job", f"the stranger's working directory is {seen.relative_to(a)}"


def enter_by_alias(a, b, name):
    """Returns what `getcwd` then gives. The directory is `end/job` below the name."""
    [(a / name / below).mkdir(parents=True) for below in ("from/job", "to", "end")], os.chdir(a / name / "from/job")
    (
        os.rename(b / name / "from/job", b / name / "to/job"),
        os.rename(a / name / "to/job", a / name / "end/job"),
        os.stat(".."),
    )
    return Path.cwd()


@case("C42")
def changes_of_an_alias_miss_its_directory(cluster, a, b):
    """A job that has been told an alias removes, renames or replaces its directory by that path."""

    def replace(path):
        (a / "new/other").mkdir(parents=True), os.rename(a / "new", path)

    seen = {}
    for name, change in dict(
        rmdir=os.rmdir, rename=lambda path: path.rename(path.with_name("done")), replace=replace
    ).items():
        seen[name] = error_of(change, enter_by_alias(a, b, name)) or [
            str(path.relative_to(b / name / "end")) for path in (b / name / "end").rglob("*")
        ]
    os.chdir("/")
    return seen == dict(rmdir=[], rename=["done"], replace=["job", "job/other"]), f"another node then saw {seen}"


@case("C150")
def rename_of_a_pipe_to_its_own_name_gives_ebusy(cluster, a, b):
    """It should do nothing, also for a user who may not open the pipe."""
    b.chmod(0o777), os.mkfifo(b / "pipe", 0o600)
    (user := as_user(os.rename, a / "pipe", a / "pipe")).join()
    links = (a / "pipe").stat().st_nlink
    return (user.exitcode, links) == (
        0,
        1,
    ), f"the rename {'failed' if user.exitcode else 'worked'}, and the pipe has {links} links"


@case("C150")
@by_hand
def rename_of_a_changing_name_to_itself_gives_ebusy(cluster, a, b):
    """The same for a file, and then a directory, that another node keeps replacing. Each rename has a chance of meeting that."""

    def replace(make, name):
        while True:
            make(b / f"new-{name}"), os.rename(b / f"new-{name}", b / name)

    errors = collections.Counter()
    for name, make in dict(file=Path.touch, directory=Path.mkdir).items():
        make(b / name)
        replacer = start(replace, make, name)
        errors.update((name, error) for _ in range(3000) if (error := error_of(os.rename, a / name, a / name)))
        end(replacer)
    (a / "directory/usable").touch()
    return not errors, f"the errors were {dict(errors)}"


@case("C151")
def rename_between_links_is_refused_to_a_member(cluster, a, b):
    """A file has two names, and the first is in a directory that only a group may enter. A member's rename of one to the other should do nothing."""
    (b / "lab").mkdir(0o750), os.chown(b / "lab", 0, 2000), (b / "lab/one").touch(), os.link(b / "lab/one", b / "other")
    member = start(lambda: (become(1234, [2000]), os.rename(a / "lab/one", a / "other")))
    member.join()
    links = (b / "other").stat().st_nlink
    return (member.exitcode, links) == (
        0,
        2,
    ), f"the rename {'failed' if member.exitcode else 'worked'}, and the file has {links} links"


@case("C152")
def rename_of_what_has_just_moved_gives_enoent(cluster, a, b):
    """A job's last call ended with the look-up of a name, and another node then renamed that. The job should be able to rename it on, or what is in it."""
    seen = {}
    for option in ("lend", "nolend"):
        here, there = mount_with(cluster, option, option) / option, b / option
        there.mkdir()
        for kind, make, source in (
            ("file", Path.touch, "."),
            ("directory", Path.mkdir, "."),
            ("parent", lambda path: (path / "inner").mkdir(parents=True), "inner"),
        ):
            make(there / f"{kind}.old")
            top = os.open(here, os.O_RDONLY)
            assert error_of(lambda: os.mkdir(f"{kind}.old", dir_fd=top)) == "EEXIST"
            os.rename(there / f"{kind}.old", there / f"{kind}.new")
            if libc.renameat2(top, bytes(Path(f"{kind}.new", source)), top, f"{kind}.done".encode(), NO_REPLACE):
                seen[option, kind] = errno.errorcode[ctypes.get_errno()]
    return not seen, f"these renames failed: {seen}"


@case("C40")
def an_alias_that_was_seen_moves_its_directory(cluster, a, b):
    """A user who has seen an alias gives that name to another directory, and has the helper walk there."""
    (a / "open").mkdir(), (a / "open").chmod(0o777)
    alias = enter_by_alias(a, b, "victim")

    def lure():
        (
            (a / "open/own").mkdir(),
            os.chdir(a / "open/own"),
            os.rename(b / "open/own", b / "open" / alias.name),
            os.path.exists("anything"),
        )

    (user := as_user(lure)).join()
    seen = Path.cwd()
    os.chdir("/")
    return user.exitcode == 0 and seen == alias, f"the working directory is {seen.relative_to(a)}"


@case("C15")
@by_hand
@on(lambda _: ["--ranks", 3, "--standbys", 0])
def relative_paths_go_on_while_the_ranks_above_are_down(cluster, a, b):
    """A job on rank 1 works below a directory of rank 2, below rank 0's. Both die. No call may wait for them, even for a few seconds."""
    (b / "lab/team/job/work").mkdir(parents=True)
    [cluster.run("pin", path, rank).check_returncode() for path, rank in (("/lab/team", 2), ("/lab/team/job", 1))]
    os.chdir(a / "lab/team/job/work"), os.mkdir("before"), time.sleep(2)
    [os.kill(rank["pid"], signal.SIGKILL) for rank in cluster.status()["ranks"][::2]]
    longest = longest_wait(Path("."), 25)
    os.chdir("/")
    return longest < 4, f"the longest wait was {longest:.1f} s"


@case("C39")
def set_gid_bit_is_judged_before_the_umask(cluster, a, b):
    """The directory's own bit must still show, after a look-up and after a change."""

    def make(job, name):
        os.umask(0o077), os.open(name, os.O_CREAT, 0o2755, dir_fd=job)

    well, seen = set_gid_bits(cluster, b, make)
    dir = cluster.folder / "nolend/dir"
    modes = [oct(path.stat().st_mode & 0o7777) for path in (dir, os.utime(dir) or dir, dir / "nolend.0.3000")]
    return well and modes == ["0o2777", "0o2777", "0o700"], f"{seen}, and the modes were {modes}"


@case("C150")
@by_hand
def rename_onto_itself_fails_while_the_name_changes_hands(cluster, a, b):
    """Another node keeps exchanging two files, and two directories. To rename one onto itself must succeed, and leave the directories alive."""
    (a / "f").touch(), (a / "g").touch(), (a / "d").mkdir(), (a / "e").mkdir()
    inside = [os.open(a / name, os.O_RDONLY) for name in "de"]
    others = [
        start(lambda one, other: [exchange(b / one, b / other) for _ in iter(int, 1)], *pair) for pair in ("fg", "de")
    ]
    errors = collections.Counter(error_of(os.rename, a / name, a / name) for name in "fd" * 1000)
    end(*others)
    errors.update(error_of(lambda: os.mkdir("new", dir_fd=dir)) for dir in inside)
    return set(errors) == {None}, f"the calls gave {dict(errors)}"


@case("C91")
def a_dead_alias_changes_what_has_its_old_name(cluster, a, b):
    """A job has been told an alias, and its directory goes. Another node takes the true name. The alias must not lead changes there."""
    alias = enter_by_alias(a, b, "removed")
    alias.rmdir(), alias.mkdir(), (b / "removed/end/job").mkdir(), alias.rmdir()
    alias = enter_by_alias(a, b, "moved")
    os.rename(b / "moved/end/job", b / "moved/away"), (b / "moved/end/job").write_text("theirs")
    (a / "new").write_text("ours"), os.rename(a / "new", alias), os.chdir("/")
    seen = os.listdir(b / "removed/end"), (b / "moved/end/job").read_text()
    return seen == (["job"], "theirs"), f"the other node then saw {seen}"


@case("C95")
def rmdir_of_a_moved_directory_that_is_replaced_gives_estale(cluster, a, b):
    """Another node has moved a directory out of a busy one. It replaces it just as a job removes it at its new place."""
    (a / "busy").mkdir(), (a / "new").mkdir()
    holder, said = cluster.status()["ranks"][0]["pid"], multiprocessing.SimpleQueue()
    for n in range(8):
        (a / f"busy/{n}").mkdir(), (b / "new/next").mkdir()
        inside = os.open(a / f"busy/{n}", os.O_RDONLY)
        os.rename(b / f"busy/{n}", b / f"new/{n}"), sync(b / "new")
        # The calls below must find their names in the caches. This `mkdir` does not move the kernel's entry.
        for _ in range(3):
            (b / "new/next").stat(), (b / f"new/{n}").stat(), error_of(os.mkdir, a / f"new/{n}"), (a / "busy").stat()
        os.kill(holder, signal.SIGSTOP)
        calls = [
            lambda: os.mkdir(a / f"busy/other{n}"),
            lambda: os.rename(b / "new/next", b / f"new/{n}"),
            lambda: said.put(error_of(os.rmdir, a / f"new/{n}")),
        ]
        jobs = [(start(call), time.sleep(0.2))[0] for call in calls]
        os.kill(holder, signal.SIGCONT), [job.join() for job in jobs], os.close(inside)
    errors = collections.Counter(said.get() for _ in range(8))
    return errors == {None: 8}, f"the removals gave {dict(errors)}"


@case("C180")
def getcwd_names_a_moved_directory_that_was_removed_here(cluster, a, b):
    """Another node moves a job's directory to another parent, and the job's own node removes it there."""
    (a / "old/dir").mkdir(parents=True), (a / "new").mkdir()
    os.chdir(a / "old/dir")
    os.rename(b / "old/dir", b / "new/dir"), os.rmdir(a / "new/dir")
    # The removal waits only a second for the helper.
    until = time.monotonic() + 20
    while (
        said := "ENOENT" if fails(os.getcwd) else os.path.relpath(os.getcwd(), a)
    ) != "ENOENT" and time.monotonic() < until:
        time.sleep(0.05)
    assert fails(os.mkdir, "inside")
    os.chdir("/")
    return said == "ENOENT", f"getcwd gave {said}"


@case("C180")
def getcwd_names_a_moved_directory_straight_after_its_removal_here(cluster, a, b):
    (a / "old/dir").mkdir(parents=True), (a / "new").mkdir(), os.chdir(a / "old/dir")
    os.rename(b / "old/dir", b / "new/dir"), os.rmdir(a / "new/dir")
    error = error_of(os.getcwd)
    os.chdir("/")
    return error == "ENOENT", f"getcwd gave {error or 'the old path'}"


@case("C180")
def getcwd_names_a_directory_that_another_node_removed(cluster, a, b):
    """Another node removes a job's directory, alone or with its parent. Once the job has used a relative path, `getcwd` must fail.
    That of a job in the directory which has the name by now must not."""
    seen = {}
    for gone in (["parent/dir"], ["parent/dir", "parent"]):
        top = str(len(gone))
        (a / top / "parent/dir").mkdir(parents=True)
        old = os.open(a / top / "parent/dir", os.O_RDONLY)
        [os.rmdir(b / top / name) for name in gone], (b / top / "parent/dir").mkdir(parents=True)
        os.chdir(old), os.path.exists("name")
        said = error_of(os.getcwd)
        os.chdir(a / top / "parent/dir"), os.path.exists(f"/proc/self/fd/{old}/name")
        seen[gone[-1]] = said, error_of(os.getcwd)
    os.chdir("/")
    return set(seen.values()) == {("ENOENT", None)}, f"by the top of what was removed, getcwd gave {seen}"


@case("C180")
@expected_to_fail
def getcwd_alone_names_a_directory_that_another_node_removed(cluster, a, b):
    """Another node removes a job's directory, and the job's very next call is `getcwd`."""
    (a / "job").mkdir(), os.chdir(a / "job"), (b / "job").rmdir()
    error = error_of(os.getcwd)
    os.chdir("/")
    return error == "ENOENT", f"getcwd gave {error or 'the old path'}"


@case("C181")
def extended_attributes_of_a_purged_working_directory_give_estale(cluster, a, b):
    """Another node has removed the working directory, and it has been purged. On a disk it has no attributes, and says so."""
    (a / "dir").mkdir(), os.chdir(a / "dir"), await_inodes(cluster, 2), (b / "dir").rmdir(), await_inodes(cluster, 1)
    errors = [error_of(os.listxattr, "."), error_of(os.getxattr, ".", "user.name")]
    os.chdir("/")
    return errors == [None, "ENODATA"], f"listxattr and getxattr gave {errors}"


@case("C182")
def library_gives_wrong_answers_about_working_directories(cluster, a, b):
    """A user may not enter a directory that it may not search. In one that has been purged, `rankfs_mkdirs` must give -ENOENT."""
    (a / "closed").mkdir(0o744), (a / "dir").mkdir(), await_inodes(cluster, 3)
    library, (users, fs) = (
        ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")),
        [ctypes.c_void_p() for _ in range(2)],
    )
    connect = lambda fs: library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs))
    assert connect(fs) == 0 and library.rankfs_chdir(fs, b"/dir") == 0
    (b / "dir").rmdir(), await_inodes(cluster, 2)
    said = [library.rankfs_mkdirs(fs, b"one/two", 0o755)]
    subprocess.run(["chmod", "-R", "a+rX", cluster.folder / "cluster"]), os.seteuid(1234)
    connected = connect(users)
    os.seteuid(0)
    assert connected == 0
    said.append(library.rankfs_chdir(users, b"/closed"))
    return said == [
        -errno.ENOENT,
        -errno.EACCES,
    ], f"mkdirs and chdir gave {[errno.errorcode.get(-it, it) for it in said]}"


@case("C183")
def getcwd_fails_for_good_after_a_name_has_come_back(cluster, a, b):
    """Another node renames a job's directory, and renames it back. Meanwhile somebody on the job's node has looked for it."""
    (a / "job").mkdir(), os.chdir(a / "job")
    os.rename(b / "job", b / "away"), (a / "job").exists(), os.rename(b / "away", b / "job")
    os.path.exists("name")
    error = error_of(os.getcwd)
    os.chdir("/")
    return not error, f"after a relative path, getcwd gave {error or 'the path'}"


@case("C184")
def an_old_name_works_while_a_rename_of_it_waits(cluster, a, b):
    calls = dict(
        stat=os.stat,
        listxattr=os.listxattr,
        statvfs=os.statvfs,
        chmod=lambda old: old.chmod(0o777),
        setxattr=lambda old: os.setxattr(old, "trusted.name", b"1"),
        open=lambda old: os.unlink("keep", dir_fd=os.open(old, os.O_PATH)),
    )
    return use_an_old_name_while_a_rename_waits(cluster, a, b, calls)


def statx(path, flags, mask):
    if libc.statx(-100, bytes(path), flags, mask, ctypes.create_string_buffer(256)):
        raise OSError(ctypes.get_errno(), "statx")


@case("C186")
def calls_that_the_kernel_answers_alone_find_a_directorys_old_name(cluster, a, b):
    DONT_SYNC, BASIC, MOUNT_ID = 0x4000, 0x7FF, 0x1000
    calls = dict(
        dont_sync=lambda old: statx(old, DONT_SYNC, BASIC),
        mount_id=lambda old: statx(old, 0, MOUNT_ID),
        truncate=lambda old: os.truncate(old, 0),
        open=lambda old: os.open(old, os.O_WRONLY),
    )
    return use_an_old_name_while_a_rename_waits(cluster, a, b, calls)


@case("C186")
def calls_that_want_a_directory_find_an_open_files_old_name(cluster, a, b):
    calls = dict(chdir=os.chdir, open=lambda old: os.open(old, os.O_DIRECTORY))
    return use_an_old_name_while_a_rename_waits(
        cluster, a, b, calls, make=lambda file: os.open(file, os.O_CREAT | os.O_WRONLY)
    )


POLLER = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int main() {
    static char path[4096];
    static struct stat about;
    while (scanf("%4095s", path) == 1)
        printf("%d\n", syscall(SYS_newfstatat, AT_FDCWD, path, &about, 0L, 0L, 0L) ? errno : 0), fflush(stdout);
}
"""


@case("C185")
@by_hand
def a_slow_poller_is_refused_its_later_calls(cluster, a, b):
    """One thread makes the very same `stat` every 2.5 s, each time of a name that a directory with a mount inside has just left."""
    subprocess.run(["cc", "-x", "c", "-", "-o", cluster.folder / "poller"], input=POLLER, text=True, check=True)
    poller, seen = (
        subprocess.Popen(
            [cluster.folder / "poller"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        ),
        [],
    )
    (a / "running").mkdir()
    for job in "abcd":
        (
            (a / job / "inside").mkdir(parents=True),
            subprocess.run(["mount", "-t", "tmpfs", "none", a / job / "inside"], check=True),
            time.sleep(2.5),
        )
        os.rename(b / job, b / "running" / job), (b / job).mkdir()
        print(a / job, file=poller.stdin), seen.append(errno.errorcode.get(int(poller.stdout.readline())))
    poller.communicate()
    return not any(seen), f"its calls gave {seen}"


@case("C187")
def a_move_is_not_followed_soon_after_another(cluster, a, b):
    """One thread is the first to find two directories that another node has moved. Neither of its calls asks for attributes."""
    for name in ("first", "second", "new"):
        (a / name).mkdir()
    job = os.open(a / "second", os.O_RDONLY)
    for name in ("first", "second"):
        os.rename(b / name, b / "new" / name)
    os.listxattr(a / "new/first"), os.statvfs(a / "new/second"), os.stat("..", dir_fd=job)
    path = os.path.relpath(os.readlink(f"/proc/self/fd/{job}"), a)
    return path == "new/second", f"the kernel has the second at {path}"


def rename_while_the_old_name_is_opened(a, is_well):
    """Returns the first of 200 renames after which `is_well` never held of the new path. Others keep opening the old one with `O_PATH`."""
    at, well = multiprocessing.Value("i", 0, lock=False), True

    def look():
        while True:
            fails(lambda: os.close(os.open(a / str(at.value), os.O_PATH)))

    lookers = [start(look) for _ in range(2)]
    while (n := at.value) < 200 and well:
        time.sleep(0.002), os.rename(a / str(n), a / str(n + 1)), time.sleep(0.05)
        until = time.monotonic() + 30
        while not (well := is_well(a / str(n + 1))) and time.monotonic() < until:
            time.sleep(0.01)
        at.value = n + 1
    end(*lookers), os.chdir("/")
    return None if well else at.value


@case("C184")
@by_hand
def getcwd_comes_back_after_the_truth_about_an_old_name(cluster, a, b):
    (a / "0").mkdir(), os.chdir(a / "0")
    lost_at = rename_while_the_old_name_is_opened(a, lambda new: not fails(os.getcwd))
    return not lost_at, f"getcwd failed for good after rename {lost_at}" if lost_at else "getcwd always came back"


@case("C184")
@by_hand
def mounts_inside_survive_the_truth_about_an_old_name(cluster, a, b):
    (
        (a / "0/ref").mkdir(parents=True),
        subprocess.run(["mount", "-t", "tmpfs", "none", a / "0/ref"], check=True),
        (a / "0/ref/mark").touch(),
    )
    lost_at = rename_while_the_old_name_is_opened(a, lambda new: (new / "ref/mark").exists())
    return not lost_at, f"the mount was detached at rename {lost_at}" if lost_at else "the mount stayed"


@case("C186")
@expected_to_fail
def a_slash_in_a_link_finds_an_open_files_old_name(cluster, a, b):
    def stat_by_a_link(old):
        (link := cluster.folder / "link").symlink_to(f"{old}/")
        os.stat(link)

    return use_an_old_name_while_a_rename_waits(
        cluster, a, b, dict(stat=stat_by_a_link), make=lambda file: os.open(file, os.O_CREAT | os.O_WRONLY)
    )


@case("C186")
def a_trailing_slash_finds_an_open_files_old_name(cluster, a, b):
    calls = dict(stat=lambda old: os.stat(f"{old}/"), open=lambda old: os.open(f"{old}/", os.O_RDONLY))
    return use_an_old_name_while_a_rename_waits(
        cluster, a, b, calls, make=lambda file: os.open(file, os.O_CREAT | os.O_WRONLY)
    )
