"""`rankfs mount --replace`: a mount goes to a new process while its jobs run.

No case here judges a time, so they can run under emulation. `large_mounts.py` has the one that does.
"""

import contextlib
import ctypes
import errno
import fcntl
import json
import mmap
import multiprocessing
import os
import re
import shutil
import signal
import sqlite3
import struct
import subprocess
import threading
import time
from pathlib import Path

from library.mappings import run_races
from library.mounts import PATIENT, Replacer, ask
from library.rig import MIB, as_user, by_hand, case, create, fails, on, staged, sync


def replace(cluster, mount):
    """Returns the new process."""
    said = (asker := ask(cluster, mount, *PATIENT)).communicate()[0]
    assert asker.returncode == 0, said
    return int(re.search(r"as process (\d+)", said)[1])


def until(holds, what, seconds=120):
    end = time.monotonic() + seconds
    while not (found := holds()):
        assert time.monotonic() < end, f"gave up waiting until {what}"
        time.sleep(0.002)
    return found


def is_locked(path, lock=fcntl.flock):
    with open(path, "r+b") as file:
        return fails(lock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def verdict(checks):
    wrong = {what: found for what, (found, wanted) in checks.items() if found != wanted}
    return not wrong, wrong or f"all {len(checks)} as before"


def race_while_replaced(shape):
    def run(cluster, a, b):
        with Replacer(cluster, a, b) as replacer:
            well, said = run_races(cluster, a, b, shape, seconds=10)
        staged(not well or len(replacer.pauses) >= 2, replacer)
        return well, f"{replacer}\n{said}"

    run.__name__ = f"race_{shape.replace('-', '_')}_while_replaced"
    return case("G2640")(run)


for shape in "anything", "writes-and-stores", "log-stores", "truncations":
    race_while_replaced(shape)
for shape in (
    "one-node",
    "turns",
    "writes",
    "stores",
    "log-read",
    "log-cut",
    "shrinking",
    "flag",
    "long-appends",
    "emptying",
):
    by_hand(race_while_replaced(shape))


@case("G2640")
def open_files_go_on_in_a_new_process(cluster, a, b):
    (a / "dir/below").mkdir(parents=True)
    for n in range(3000):
        (a / f"dir/{n:04}").touch()
    written, log = create(a / "written"), os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(written, b"buffered")
    nameless, unnamed = create(a / "nameless"), os.open(a, os.O_TMPFILE | os.O_RDWR)
    os.write(nameless, contents := os.urandom(MIB)), os.fsync(nameless), os.unlink(b / "nameless")
    os.write(unnamed, b"unnamed")
    listing = os.scandir(a / "dir")
    names = [next(listing).name for _ in range(1500)]
    by_path = os.open(a / "dir/0007", os.O_PATH)
    os.chdir(a / "dir/below")
    for _ in range(40):
        os.stat(a / "dir/below")
    for n in range(3):
        os.write(log, b"%d" % n)
        replace(cluster, a)
    os.write(written, b" and more"), os.close(written), os.close(log)
    names += [it.name for it in listing]
    # Once a later file has been purged, a census has asked the new process about the nameless one.
    (b / "later").write_bytes(os.urandom(MIB)), sync(b / "later")
    stored = set(cluster.folder.glob("cluster/**/block.*"))
    os.unlink(b / "later")
    until(lambda: not all(it.exists() for it in stored), "a file is purged")
    os.rename(b / "dir/below", b / "moved")
    Path("here").write_text("made by a relative path")
    os.posix_fadvise(nameless, 0, 0, os.POSIX_FADV_DONTNEED)
    checks = {
        "buffered bytes": ((b / "written").read_bytes(), b"buffered and more"),
        "appends": ((b / "log").read_bytes(), b"012"),
        "a nameless file": (os.pread(nameless, MIB, 0) == contents, True),
        "O_TMPFILE": (os.pread(unnamed, 99, 0), b"unnamed"),
        "a listing": (sorted(names) == sorted([*(f"{n:04}" for n in range(3000)), "below"]), True),
        "O_PATH": (os.fstat(by_path).st_ino, (b / "dir/0007").stat().st_ino),
        "a working directory": (os.listdir(b / "moved"), ["here"]),
        "a name that the kernel had on loan": ((a / "dir/below").exists(), False),
    }
    os.chdir("/")
    return verdict(checks)


@case("G2640")
def locks_and_programs_go_on_in_a_new_process(cluster, a, b):
    flocked, recorded, awaited = create(a / "flocked"), create(a / "recorded"), create(b / "awaited")
    (
        fcntl.flock(flocked, fcntl.LOCK_EX),
        fcntl.lockf(recorded, fcntl.LOCK_EX, 10, 5),
        fcntl.flock(awaited, fcntl.LOCK_EX),
    )
    (a / "directory").mkdir()
    fcntl.flock(directory := os.open(a / "directory", os.O_RDONLY), fcntl.LOCK_EX)
    os.stat(a / "directory")
    shutil.copy("/bin/sleep", a / "program")
    program = subprocess.Popen([a / "program", "900"])
    waiters = [subprocess.Popen(["flock", a / "awaited", "true"]) for _ in range(2)]
    (b / "other").mkdir(), fcntl.flock(other := os.open(b / "other", os.O_RDONLY), fcntl.LOCK_EX), os.stat(b / "other")
    pipes = {"stdout": subprocess.PIPE, "text": True, "start_new_session": True}
    late = subprocess.Popen(["flock", a / "other", "sh", "-c", f"echo begun; mkdir {a}/other/made"], **pipes)
    late.stdout.readline()
    until(lambda: all("fuse_setlk" in Path(f"/proc/{it.pid}/stack").read_text() for it in waiters), "both wait")
    for _ in range(2):
        replace(cluster, a)
    waiters[1].terminate()
    checks = {
        "flock": (is_locked(b / "flocked"), True),
        "fcntl": (is_locked(b / "recorded", fcntl.lockf), True),
        "a running program": (error_of(os.open, b / "program", os.O_WRONLY), "ETXTBSY"),
        "a waiter": (waiters[0].poll(), None),
        "a waiter that gets a signal": (waiters[1].wait(), -signal.SIGTERM),
        "a directory's lock": (is_directory_locked(b), True),
        "a directory's waiter": (os.listdir(b / "other"), []),
    }
    os.write(flocked, b"under the lock"), fcntl.flock(flocked, fcntl.LOCK_UN)
    os.close(recorded), os.close(awaited), os.close(directory), os.close(other), program.kill(), program.wait()
    checks |= {
        "an unlock": ((is_locked(b / "flocked"), (b / "flocked").read_bytes()), (False, b"under the lock")),
        "a close": (is_locked(b / "recorded", fcntl.lockf), False),
        "the waiter's turn": (waiters[0].wait(), 0),
        "the turn of the directory's waiter": ((late.wait(), os.listdir(b / "other")), (0, ["made"])),
        "a program that has ended": (error_of(os.open, b / "program", os.O_WRONLY), None),
        "the directory's next holder": (
            subprocess.run(["flock", b / "directory", "test", "-e", b / "program"], check=False).returncode,
            0,
        ),
    }
    return verdict(checks)


def is_directory_locked(mount):
    job = subprocess.Popen(["setsid", "flock", mount / "directory", "ls", mount], stdout=subprocess.DEVNULL)
    try:
        return job.wait(3) != 0
    except subprocess.TimeoutExpired:
        os.killpg(job.pid, signal.SIGKILL), job.wait()
        return True


def stores_go_on(size):
    def run(cluster, a, b):
        (a / "mapped").write_bytes(b"." * size)
        with open(a / "mapped", "r+b") as file:
            mapping = mmap.mmap(file.fileno(), size)
        places = range(0, size, 4096)
        for at in places:
            mapping[at] = ord("a")
        replace(cluster, a)
        # Without the pages' originals, their write-back would undo this.
        other = os.open(b / "mapped", os.O_WRONLY)
        for at in places[:: len(places) // 16]:
            mapping[at + 1] = ord("m")
            os.pwrite(other, b"b", at + 2)
        os.close(other)
        mapping.flush()
        found = (b / "mapped").read_bytes()
        wrong = [
            at for at in places if found[at : at + 4] != (b"a..." if at // 4096 % (len(places) // 16) else b"amb.")
        ]
        return not wrong and mapping[:4] == b"amb.", f"{len(wrong)} of {len(places)} pages are wrong"

    return run


@case("G2640")
def dirty_pages_go_on_in_a_new_process(cluster, a, b):
    return stores_go_on(4 * MIB)(cluster, a, b)


@by_hand
@case("G2640")
def dirty_pages_whose_copies_were_spilled_go_on_in_a_new_process(cluster, a, b):
    return stores_go_on(512 * MIB)(cluster, a, b)


@case("G2640")
def sealed_trees_and_snapshots_go_on_in_a_new_process(cluster, a, b):
    (a / "tree/sub").mkdir(parents=True)
    (a / "tree/sub/file").write_bytes(sealed := os.urandom(MIB))
    (a / "past").write_bytes(past := os.urandom(MIB))
    sync(a / "past")
    for words in ("seal", "/tree"), ("snapshot", "create", "before"):
        cluster.run(*words).check_returncode()
    mounts = {"sealed": ["--sealed", "/tree"], "snapshot": ["--snapshot", "before"]}
    for name, words in mounts.items():
        cluster.adapt_mount = lambda usual, words=words: [*usual, *words]
        mounts[name] = cluster.mount(name)
    paths = a / "tree/sub/file", mounts["sealed"] / "sub/file", a / ".snap/before/past", mounts["snapshot"] / "past"
    files, listing = [os.open(path, os.O_RDONLY) for path in paths], os.scandir(a / ".snap/before")
    numbers = [path.stat().st_ino for path in paths]
    for mount in a, *mounts.values():
        replace(cluster, mount)
    (b / "past").write_bytes(b"changed")
    return verdict(
        {
            "contents": ([os.read(file, MIB) for file in files] == [sealed, sealed, past, past], True),
            "numbers": ([path.stat().st_ino for path in paths], numbers),
            "a listing": (sorted(it.name for it in listing), ["past", "tree"]),
            "the seal": (error_of(os.open, paths[0], os.O_WRONLY) is not None, True),
        }
    )


@case("G2640")
def a_container_goes_on_in_a_new_process(cluster, a, b):
    (a / "job").mkdir(), (a / "job/input").write_text("input"), (inside := cluster.folder / "inside").mkdir()
    script = f"""
        mount --bind {a}/job {inside} && mount --bind -o ro {inside}/input {inside}/input && umount -l {a} {b} && cd {inside}
        echo ready; read go
        cat input; echo; {{ echo more >> input; }} 2> /dev/null || echo refused; echo output > output"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    container = subprocess.Popen(["unshare", "--mount", "--pid", "--fork", "sh", "-c", script], **pipes)
    assert container.stdout.readline() == "ready\n"
    replace(cluster, a)
    said = container.communicate("\n")[0].split()
    return verdict(
        {"its input": (said, ["input", "refused"]), "its output": ((b / "job/output").read_text(), "output\n")}
    )


@case("G2640")
def sqlite_on_two_nodes_loses_no_row_while_both_are_replaced(cluster, a, b):
    def count_up(mount, is_over, done):
        database = sqlite3.connect(mount / "database", timeout=600, isolation_level=None)
        while not is_over.is_set():
            database.execute("update counts set n = n + 1")
            done.value += 1

    with contextlib.closing(sqlite3.connect(a / "database")) as database:
        database.executescript("create table counts (n); insert into counts values (0)")
    is_over, counts = multiprocessing.Event(), [multiprocessing.Value("i") for _ in range(3)]
    jobs = [multiprocessing.Process(target=count_up, args=[it, is_over, done]) for it, done in zip([a, a, b], counts)]
    for job in jobs:
        job.start()
    for mount in [a, b] * 3:
        before = sum(it.value for it in counts)
        until(lambda before=before: sum(it.value for it in counts) > before + 3 or not jobs[0].is_alive(), "it counts")
        replace(cluster, mount)
    is_over.set()
    ends = [job.join() or job.exitcode for job in jobs]
    found = sqlite3.connect(b / "database").execute("select n from counts").fetchone()[0]
    return verdict({"the jobs": (ends, [0] * 3), "the count": (found, sum(it.value for it in counts))})


def children_of(pid):
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in words_of(path)]


def words_of(path, between=None):
    with contextlib.suppress(OSError):
        return path.read_text().split(between)
    return []


def successor_of(pid):
    return next((it for it in children_of(pid) if "--successor" in words_of(Path(f"/proc/{it}/cmdline"), "\0")), None)


def baton_of(pid):
    """Gives the process that holds it, and the one to which it is offered."""
    links = Path(f"/proc/{pid}/fd").iterdir()
    with open(next(it for it in links if "rankfs-baton" in str(it.resolve())), "rb") as file:
        memory = mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ)
    return lambda: divmod(struct.unpack("Q", memory)[0], 1 << 32)


def keep_a_log(path, synced, is_over):
    """Exits with the error that it meets, if any."""
    try:
        fcntl.flock(log := os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), fcntl.LOCK_EX)
        while not is_over.is_set():
            os.mkdir(f"{path}.{synced.value}"), os.write(log, b"%d\n" % synced.value), os.fsync(log)
            synced.value += 1
    except OSError as error:
        os._exit(error.errno)


def struck(step, victim, blow):
    """A process is killed or stopped at one step. The mount must end if that was the one which had it, and otherwise go on."""

    def run(cluster, a, b):
        (a / "mapped").write_bytes(b"." * 64 * MIB)
        # Its copies of these pages make the tables slow enough to strike at.
        with open(a / "mapped", "r+b") as file:
            len(file.read())
            synced, is_over = multiprocessing.Value("i"), multiprocessing.Event()
            (job := multiprocessing.Process(target=keep_a_log, args=[a / "log", synced, is_over])).start()
            until(lambda: synced.value > 2, "the job runs")
            baton, asker = baton_of(old := cluster.mounts[a].pid), ask(cluster, a, "--within", 5)
            os.kill(new := until(lambda: successor_of(old), "it starts"), signal.SIGSTOP)
            if step != "start":
                os.kill(new, signal.SIGCONT)
                while baton() == (old, 0) and asker.poll() is None:
                    pass
                os.kill(new, signal.SIGSTOP)
            staged(baton() == (old, new * (step != "start")), f"the baton shows {baton()}")
            if step == "end":
                os.kill(new, signal.SIGCONT)
                while baton() == (old, new):
                    pass
                staged(baton()[0] == new, "it was too slow")
            os.kill({"old": old, "new": new}[victim], blow)
            if (victim, blow) != ("new", signal.SIGSTOP):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(new, signal.SIGCONT)
            if blow == signal.SIGSTOP and victim == "old":
                time.sleep(1), os.kill(old, signal.SIGCONT)
            said = asker.communicate()[0].strip()
            must_end = blow == signal.SIGKILL and victim == ("new" if step == "end" else "old")
            before = synced.value
            until(lambda: synced.value > before + 2 or not job.is_alive(), "the job goes on or fails")
            checks = {"the job": (job.is_alive(), not must_end), "its lock": (is_locked(b / "log"), True)}
            if not must_end:
                replace(cluster, a)
            is_over.set(), job.join()
            with contextlib.suppress(OSError):
                file.close()
        lines = [int(line) for line in (b / "log").read_text().split()]
        checks["its log"] = lines, list(range(max(synced.value, min(len(lines), synced.value + must_end))))
        checks["its end"] = job.exitcode in ([errno.ENOTCONN, errno.ECONNABORTED] if must_end else [0]), True
        well, seen = verdict(checks)
        return well, f"{seen}: {said}"

    run.__name__ = (
        f"the_{victim}_process_is_{'killed' if blow == signal.SIGKILL else 'stopped'}_at_a_replacements_{step}"
    )
    return case("G2640")(run)


for step in "start", "offer", "end":
    for victim in "old", "new":
        struck(step, victim, signal.SIGKILL)
struck("offer", "new", signal.SIGSTOP)
struck("offer", "old", signal.SIGSTOP)


@on(lambda cluster: ["--ranks", 1, "--standbys", 0])
@case("G2640")
def a_mount_that_cannot_come_to_rest_serves_on_and_says_why(cluster, a, b):
    os.write(file := create(a / "file"), b"buffered")
    os.kill(holder := cluster.status()["ranks"][0]["pid"], signal.SIGSTOP)
    (waiting := threading.Thread(target=os.mkdir, args=[a / "made"])).start()
    said = (asker := ask(cluster, a)).communicate()[0].strip()
    os.kill(holder, signal.SIGCONT), waiting.join(), os.close(file)
    replace(cluster, a)
    well, seen = verdict(
        {
            "the refusal": ((asker.returncode, "come to rest" in said, "goes on" in said), (1, True, True)),
            "the files": ((sorted(os.listdir(b)), (b / "file").read_text()), (["file", "made"], "buffered")),
        }
    )
    return well, f"{seen}: {said}"


@case("G2640")
def a_successor_with_another_credential_is_refused(cluster, a, b):
    for name, limits in ("first", []), ("second", ["--read-only"]):
        cluster.run("credential", "issue", name, "--out", cluster.folder / name, *limits).check_returncode()
    cluster.adapt_mount = lambda words: [cluster.binary, "--cluster", cluster.folder / "first", *words[3:]]
    mount = cluster.mount("c")
    (
        (cluster.folder / "first").rename(cluster.folder / "old"),
        (cluster.folder / "second").rename(cluster.folder / "first"),
    )
    said = ask(cluster, mount).communicate()[0].strip()
    (mount / "still").mkdir()
    return "another file system or credential" in said and (b / "still").exists(), said


@case("G2640")
def only_the_owner_and_root_may_replace_a_mount(cluster, a, b):
    def try_it(said):
        said.value = ask(cluster, a).communicate()[0].encode()[:200]

    cluster.binary = shutil.copy(cluster.binary, cluster.folder)
    baton = baton_of(old := cluster.mounts[a].pid)
    as_user(try_it, said := multiprocessing.Array(ctypes.c_char, 256)).join()
    return b"only its owner and root" in said.value and baton() == (old, 0), said.value


@case("G2640")
def a_supervisor_still_stops_a_mount_that_has_been_replaced(cluster, a, b):
    for mount in a, a, b:
        last = replace(cluster, mount)
    (a / "file").write_text("saved")
    has_stayed = [process.poll() for process in cluster.mounts.values()]
    cluster.mounts[a].terminate()
    checks = {
        "the first processes": (has_stayed, [None, None]),
        "a stop": ((cluster.mounts[a].wait(), a.is_mount(), (b / "file").read_text()), (0, False, "saved")),
    }
    os.kill(last, signal.SIGKILL)
    return verdict(checks | {"a crash": (cluster.mounts[b].wait(), 128 + signal.SIGKILL)})


@case("G2640")
def a_remount_replaces_a_mount_only_if_the_program_has_changed(cluster, a, b):
    """That is what `systemctl reload` of a mount's unit runs."""
    baton, holders = baton_of(first := cluster.mounts[a].pid), []
    newer = shutil.copy(cluster.binary, cluster.folder)
    for program in cluster.binary, newer, newer:
        subprocess.run([program, "mount", a, "-o", "remount"], stdout=subprocess.DEVNULL, check=True)
        holders.append(baton()[0])
    (a / "file").write_text("served"), (listed := cluster.run("client", "list").stdout)
    return verdict(
        {
            "the processes": ((holders[0], holders[1] != first, holders[2]), (first, True, holders[1])),
            "the program": (os.readlink(f"/proc/{holders[2]}/exe"), newer),
            "the list of clients": ((f"pid {holders[2]} " in listed, f"pid {first} " in listed), (True, False)),
        }
    )


@case("G2640")
def syncfs_still_saves_and_still_fails_after_a_replacement(cluster, a, b):
    """Before Linux 6.18, the tripwire and the canary must have gone over."""
    library, top = ctypes.CDLL(None), os.open(a, os.O_RDONLY)
    for _ in range(2):
        new = replace(cluster, a)
    os.write(create(a / "file"), b"buffered")
    saved = library.syncfs(top), (b / "file").read_text()
    os.kill(new, signal.SIGKILL), cluster.mounts[a].wait()
    until(lambda: fails(os.listdir, a), "it has ended")
    return verdict({"before the crash": (saved, (0, "buffered")), "after it": (library.syncfs(top), -1)})


@case("G2640")
def replacements_leak_no_descriptor(cluster, a, b):
    def kept_by(pid):
        """Sockets and files come and go."""
        links = [str(it.resolve()) for it in Path(f"/proc/{pid}/fd").iterdir()]
        return sorted(re.sub(r"^/proc/\d+/fd/|\d", "", it) for it in links if re.search("fuse|abort|memfd", it))

    first, *_, last = [kept_by(replace(cluster, a)) for _ in range(6)]
    return len(last) < len(first) + 3, f"{first}, then {last}"


@by_hand
@case("G2640")
def a_job_over_its_limit_holds_up_no_replacement(cluster, a, b):
    def make_directories(job):
        for n in range(10**6):
            os.mkdir(a / f"shared/{job}/{n}")

    for job in range(16):
        (a / f"shared/{job}").mkdir(parents=True), (a / f"shared/{job}").chmod(0o777)
    cluster.run("limit", "--user", 1234, 2).check_returncode()
    jobs = [as_user(make_directories, job) for job in range(16)]
    # By then the mount has heard of the limit, and the job is deep in debt.
    time.sleep(5)
    answers = [ask(cluster, a).communicate()[0].strip() for _ in range(8)]
    ends, refusals = [job.exitcode for job in jobs], [it for it in answers if "is now served" not in it]
    for job in jobs:
        job.kill()
    return len(refusals) <= 1 and ends == [None] * len(jobs), refusals


@case("G2640")
def a_mount_that_has_stopped_is_not_replaced(cluster, a, b):
    fcntl.flock(file := create(a / "locked"), fcntl.LOCK_EX)
    replace(cluster, a)
    for client in {it["client"] for it in json.loads(cluster.run("client", "list", "--json").stdout)["found"]}:
        cluster.run("client", "evict", client)
    until(lambda: fails(os.write, file, b"x") or fails(os.fsync, file), "it has stopped")
    said = ask(cluster, a, *PATIENT).communicate()[0].strip()
    return "mount it again" in said and fails(os.mkdir, a / "new"), said


@case("G2700")
def a_refusal_beside_a_silent_rank_does_not_last(cluster, a, b):
    """A job keeps reading new files, so some times of access are still to be sent as the mount tries to come to rest."""
    paths = [a / str(n) for n in range(200)]
    [path.write_text("x") for path in paths], sync(paths[-1])
    files, status = [os.open(path, os.O_RDONLY) for path in paths], cluster.status()
    servers = [it["pid"] for it in status["ranks"] + status["standbys"]]
    reader = threading.Thread(target=lambda: [(os.read(file, 1), time.sleep(0.01)) for file in files])
    [os.kill(pid, signal.SIGSTOP) for pid in servers], reader.start()
    first = ask(cluster, a).communicate()[0]
    [os.kill(pid, signal.SIGCONT) for pid in servers], reader.join()
    staged("has not come to rest" in first, first)
    second = ask(cluster, a, *PATIENT).communicate()[0]
    return "is now served" in second, second
