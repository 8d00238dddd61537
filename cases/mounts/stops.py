"""A client that an eviction has robbed of something stops, and no other does."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
import time

from library.commands import issue
from library.files import read
from library.mounts import mount_in_group_with as mount_with
from library.mounts import mount_without_loop_devices
from library.processes import kill, shell
from library.processes import outcome_within as outcome
from library.rig import MIB, become, case, create, sync
from library.servers import (
    STOPPED,
    await_stop,
    earn_early_replies,
    evict,
    keep_early_replies,
    lose_a_lock,
    lose_early_replies,
    servers,
    state,
)
from library.waiting import eventually

EIO = os.strerror(errno.EIO)


def mount_again(cluster, node):
    subprocess.run(["umount", "-l", node], check=True)
    cluster.mounts[node].kill()
    node.rmdir()
    return cluster.mount(node.name)


def lose_a_change(cluster, node):
    keeper = keep_early_replies(node)
    earn_early_replies(node)
    lose_early_replies(cluster, node, lambda: (os.mkdir(node / "lost"), keeper.kill()))
    await_stop(cluster, node)


def calls_that_succeed(node, file, directory):
    """Of all kinds, by path and by descriptors from before the loss."""
    calls = {
        "stat": lambda: os.stat(node / "old"),
        "stat of the top": lambda: os.stat(node),
        "look-up of nothing": lambda: os.stat(node / "absent"),
        "statfs": lambda: os.statvfs(node),
        "open": lambda: os.open(node / "old", os.O_RDONLY),
        "create": lambda: create(node / "new"),
        "mkdir": lambda: os.mkdir(node / "made"),
        "rename": lambda: os.rename(node / "old", node / "renamed"),
        "unlink": lambda: os.unlink(node / "old"),
        "truncate": lambda: os.truncate(node / "old", 0),
        "readlink": lambda: os.readlink(node / "link"),
        "listing": lambda: os.listdir(directory),
        "fstat": lambda: os.fstat(file),
        "read": lambda: os.pread(file, 4, 0),
        "write": lambda: os.pwrite(file, b"late", 0),
        "ftruncate": lambda: os.ftruncate(file, 0),
        "fchmod": lambda: os.fchmod(file, 0o666),
        "flock": lambda: fcntl.flock(file, fcntl.LOCK_EX),
        "fsync": lambda: os.fsync(file),
        "fsync of a directory": lambda: os.fsync(directory),
        "close": lambda: os.close(os.dup(file)),
    }
    return {name: said for name, call in calls.items() if (said := outcome(call)) != EIO}


def start_caller(node, uid):
    """Returns what has it make those calls. A child of the case's own would close its descriptors on a paused mount."""
    here, there = multiprocessing.Pipe()

    def job():
        os.setsid()
        become(uid)
        file, directory = os.open(node / "old", os.O_RDWR), os.open(node, os.O_RDONLY)
        there.send(None)
        while there.recv():
            there.send(calls_that_succeed(node, file, directory))

    multiprocessing.Process(target=job, daemon=True).start()
    here.recv()
    return lambda: here.send(True) or here.recv()


def stays_stopped_until_mounted_again(cluster, a, b, lose, pause):
    """Every call fails, for root and for a stranger, at once and after the pause. A new mount removes the file."""
    a.chmod(0o777)
    (a / "old").write_text("safe")
    os.chown(a / "old", 1234, 1234)
    os.symlink("old", a / "link")
    sync(a / "old")
    callers = [start_caller(a, uid) for uid in (0, 1234)]
    lose(cluster, a)
    wrong = []
    for seconds in (0, pause):
        time.sleep(seconds)
        wrong += [call() for call in callers]
    left = read(b / "old"), [name for name in ("new", "made", "renamed") if (b / name).exists()]
    again = outcome(os.unlink, mount_again(cluster, a) / "old")
    is_right = not any(wrong) and left == (b"safe", []) and again == "ok"
    return is_right, f"calls that did not give EIO: {wrong}; left: {left}; a removal on the next mount: {again}"


@case("A100")
def mount_that_has_lost_a_change_fails_every_call(cluster, a, b):
    return stays_stopped_until_mounted_again(cluster, a, b, lose_a_change, 7)


@case("C23")
def mount_that_has_lost_a_strangers_shared_lock_fails_every_call(cluster, a, b):
    return stays_stopped_until_mounted_again(cluster, a, b, lose_a_lock, 7)


@case("A70")
def no_error_of_a_stopped_mount_ends_by_a_timer(cluster, a, b):
    return stays_stopped_until_mounted_again(cluster, a, b, lose_a_change, 130)


@case("A63")
def synchronous_mount_reports_what_an_eviction_takes_back(cluster, a, b):
    """Without a loop device a change returns only once it is safe. An eviction takes one back before that. Its caller
    must hear, and whatever then succeeds must be there."""
    node = mount_without_loop_devices(cluster)
    (b / "log").touch()
    earn_early_replies(node)
    jobs = []
    lose_early_replies(cluster, node, lambda: (jobs.append(subprocess.Popen(["mkdir", node / "made"])), time.sleep(1)))
    made = jobs[0].wait(60) == 0
    appended = shell(f"printf record >> {node}/log", cluster.folder, 60) == 0
    left = (b / "made").exists(), read(b / "log")
    has_stopped = state(cluster, node)[0] == STOPPED
    is_right = left == (made, b"record" * appended) and appended != has_stopped
    return is_right, f"mkdir worked: {made}, the append: {appended}, the mount has stopped: {has_stopped}; left {left}"


@case("A124")
def eviction_that_takes_nothing_stops_nobody(cluster, a, b):
    """The mount has a file open, has synced its writes, and has given its lock back."""
    file = create(a / "table")
    fcntl.flock(file, fcntl.LOCK_EX)
    os.write(file, b"rows")
    os.fsync(file)
    fcntl.flock(file, fcntl.LOCK_UN)
    evict(cluster, cluster.mounts[a].pid)
    time.sleep(3)
    said = [outcome(os.write, file, b"more"), outcome(os.fsync, file), outcome(os.mkdir, a / "made")]
    seen = said, read(b / "table"), state(cluster, a), cluster.status()["stopped"]
    return seen == (["ok"] * 3, b"rowsmore", (0, "serving"), []), f"the calls, the file, the state and status: {seen}"


@case("A210")
def stopped_mount_says_what_it_lost_and_status_names_it(cluster, a, b):
    """Until it is unmounted, which must work as usual and end its process with an error."""
    node, log = cluster.folder / "node", cluster.folder / "log"
    node.mkdir()
    process = subprocess.Popen([*cluster.command, "mount", "--foreground", node], stderr=log.open("w"))
    cluster.mounts[node] = process
    assert eventually(node.is_mount)
    lose_a_change(cluster, node)
    named = eventually(lambda: cluster.status()["stopped"])
    codes, shown = [it["code"] for it in cluster.status()["warnings"]], cluster.run("status").stdout
    is_named = [it["client"].endswith(f"pid {process.pid}") and "change" in it["lost"] for it in named] == [True]
    is_shown = "client_stopped" in codes and f"pid {process.pid}" in shown
    is_logged = eventually(lambda: "./lost" in log.read_text())
    ended = subprocess.run(["umount", node], check=False).returncode, process.wait(60)
    is_gone = eventually(lambda: not cluster.status()["stopped"])
    is_right = is_named and is_shown and is_logged and ended == (0, 1) and is_gone
    return is_right, f"status had {named} and {codes}; logged: {is_logged}; umount and mount gave {ended}; {is_gone=}"


@case("A210")
def mount_with_no_server_is_not_taken_for_a_stopped_one(cluster, a, b):
    """A call waits in its top directory meanwhile. Nor is a dead mount, or a path that is none, taken for either."""
    kill(servers(cluster) + [it["pid"] for it in cluster.status()["monitors"]])
    waits = outcome(os.mkdir, a / "made", within=3)
    cluster.mounts[b].send_signal(signal.SIGKILL)
    cluster.mounts[b].wait()
    said = [state(cluster, path) for path in (a, b, cluster.folder)]
    return (waits, said) == ("waits", [(0, "serving"), (1, ""), (1, "")]), f"a mkdir {waits}, and the states are {said}"


@case("A210")
def mount_whose_credential_is_revoked_does_not_say_that_it_serves(cluster, a, b):
    issue(cluster, "lab")
    node = mount_with(cluster, "theirs", "credential=lab")
    cluster.run("credential", "revoke", "lab").check_returncode()
    await_stop(cluster, node)
    said = state(cluster, node)[1]
    return "revoked" in said, f"it says {said!r}"


@case("A210")
def stopped_mount_rests(cluster, a, b):
    """It had uncommitted writes, a sealed tree in use, and a job that waited for a lock, which must be let go."""
    (a / "tree").mkdir()
    (a / "tree/tool").write_text("tool")
    cluster.run("seal", a / "tree").check_returncode()
    fcntl.flock(create(b / "wanted"), fcntl.LOCK_EX)
    script = "exec 3< tree/tool 4> out; head -c 9M /dev/zero >&4; echo; flock wanted true"
    job = subprocess.Popen(["sh", "-c", script], cwd=a, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    job.stdout.readline()
    lose_a_lock(cluster, a)
    status = job.wait(60)

    def seconds_used():
        with open(f"/proc/{cluster.mounts[a].pid}/stat") as stat:
            return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    before = seconds_used()
    time.sleep(5)
    used = seconds_used() - before
    return status != 0 and used < 0.5, f"the job ended with {status}, and the mount used {used:.2f} s of the next 5"


def start_mapper(path, store):
    """It maps the file and touches it, waits for a word, and sends the first bytes and the result of an `msync`."""
    here, there = multiprocessing.Pipe()

    def job():
        os.setsid()
        pages = mmap.mmap(os.open(path, os.O_RDWR), 0)
        pages[:3] = store or pages[:3]
        there.send(None)
        there.recv()
        there.send(outcome(pages.flush))
        there.send(pages[:3])

    process = multiprocessing.Process(target=job, daemon=True)
    process.start()
    here.recv()

    def finish():
        here.send(None)
        synced = here.recv()
        process.join(60)
        return synced, here.recv() if process.exitcode == 0 else signal.Signals(-process.exitcode).name

    return finish


@case("A211")
def msync_is_lost_to_a_neighbours_lost_lock(cluster, a, b):
    """Two jobs have mapped one file. One has a lock, which an eviction takes. The other has stored to its mapping. Its
    `msync` must fail, or the bytes be there."""
    (b / "table").write_bytes(b"old".ljust(8192))
    sync(b / "table")
    here, there = multiprocessing.Pipe()

    def neighbour():
        os.setsid()
        fcntl.flock(create(a / "lock"), fcntl.LOCK_EX)
        pages = mmap.mmap(os.open(a / "table", os.O_RDWR), 0)
        there.send(pages[:3])
        there.recv()
        there.send(outcome(pages.flush))
        time.sleep(600)

    multiprocessing.Process(target=neighbour, daemon=True).start()
    here.recv()
    finish = start_mapper(a / "table", b"new")
    evict(cluster, cluster.mounts[a].pid)
    time.sleep(3)
    # The kernel writes back both jobs' pages for whichever asks first.
    here.send(None)
    first, (synced, _), left = here.recv(), finish(), read(b / "table")[:3]
    return synced != "ok" or left == b"new", f"the two msyncs gave {first} and {synced}, and the file holds {left}"


@case("A160")
def mapping_shows_no_page_once_its_mount_has_stopped(cluster, a, b):
    """Its job has no lock, and has lost nothing itself."""
    (b / "table").write_bytes(b"old".ljust(8192))
    sync(b / "table")
    finish = start_mapper(a / "table", None)
    lose_a_lock(cluster, a)
    time.sleep(2)
    _, seen = finish()
    return seen == "SIGBUS", f"its next look gave {seen}"


@case("A115")
def script_cannot_empty_a_safe_file_however_late_it_acts_on_a_failed_look(cluster, a, b):
    """It has added a line, which an eviction loses. A `sync` tells it, and it acts 7 s later under `timeout`."""
    (a / "table").write_text("row\n" * 1000)
    sync(a / "table")
    anew = "timeout 20 sh -c 'sleep 7; echo header > table || rm table'"
    script = f"read begun; echo more >> table; echo; read resumed; sync table; grep -q more table || {anew}"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    job = subprocess.Popen(["sh", "-c", script], cwd=a, process_group=0, bufsize=0, **pipes)
    keeper = keep_early_replies(a)
    earn_early_replies(a)
    lose_early_replies(cluster, a, lambda: (job.stdin.write(b"\n"), job.stdout.readline(), keeper.kill()))
    job.communicate(b"\n", 120)
    rows = (read(b / "table") or b"").count(b"row")
    return rows == 1000, f"the script ended with {job.returncode}, and {rows} of 1000 rows are left"


@case("C82")
def removed_directory_lists_as_empty_after_an_eviction_until_a_loss(cluster, a, b):
    """On a confined mount. Neither may give ESTALE."""
    (a / "lab/parent/job").mkdir(parents=True)
    issue(cluster, "lab", "--path", "/lab")
    node = mount_with(cluster, "theirs", "credential=lab")
    job = os.open(node / "parent/job", os.O_RDONLY)
    os.rmdir(a / "lab/parent/job")
    os.rmdir(a / "lab/parent")
    sync(a / "lab")
    evict(cluster, cluster.mounts[node].pid)
    time.sleep(8)
    before = outcome(os.listdir, job)
    lose_a_lock(cluster, node)
    after = outcome(os.listdir, job)
    return (before, after) == ("ok", EIO), f"a listing gave {before} before the loss, and {after} after it"


@case("A160")
def library_stops_and_works_again_on_a_new_connection(cluster, a, b):
    """It has written 8 MiB under a lock, which an eviction takes. Nothing may show the file without those bytes."""
    (b / "old").write_bytes(b"old")
    sync(b / "old")
    library, room = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.create_string_buffer(256)
    size, offset = ctypes.c_size_t, ctypes.c_int64

    def connect():
        fs = ctypes.c_void_p()
        assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
        return fs, library.rankfs_open(fs, b"/old", os.O_RDONLY, 0)

    fs, reader = connect()
    writer = library.rankfs_open(fs, b"/old", os.O_WRONLY, 0)
    assert library.rankfs_flock(fs, writer, fcntl.LOCK_EX) == 0
    assert library.rankfs_write(fs, writer, b"n" * 8 * MIB, size(8 * MIB), offset(0)) == 8 * MIB
    assert library.rankfs_has_stopped(fs) == 0
    evict(cluster, os.getpid())
    assert eventually(lambda: library.rankfs_has_stopped(fs) == 1)
    said = [
        library.rankfs_read(fs, reader, room, size(3), offset(0)),
        library.rankfs_lseek(fs, reader, offset(0), os.SEEK_END),
        library.rankfs_fstat(fs, reader, room),
        library.rankfs_stat(fs, b"/old", room),
        library.rankfs_statfs(fs, room),
        library.rankfs_unlink(fs, b"/old"),
        library.rankfs_fsync(fs, writer),
        library.rankfs_sync(fs),
        library.rankfs_close(fs, writer),
        library.rankfs_disconnect(fs),
    ]
    fs, reader = connect()
    count = library.rankfs_read(fs, reader, room, size(3), offset(0))
    return set(said) == {-errno.EIO} and count == 3, f"the calls gave {said}, and a read on a new connection {count}"


@case("A212")
def script_removes_its_input_after_a_seal_has_cost_its_evicted_mount_the_output(cluster, a, b):
    """The mount is evicted with a program's bytes uncommitted, and so cannot keep their directory from being sealed.
    The program leaves its output to be closed by its exit."""
    (a / "results").mkdir()
    (a / "input").write_text("input")
    sync(a / "input")
    program = "import os; os.write(3, b'result'); os.write(1, b'.'); os.read(0, 1); os._exit(0)"
    script = f'"$0" -c "{program}" 3> results/output; rm input'
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    job = subprocess.Popen(["bash", "-ec", script, sys.executable], cwd=a, process_group=0, bufsize=0, **pipes)
    job.stdout.read(1)
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    evict(cluster, cluster.mounts[a].pid)
    cluster.run("seal", "/results").check_returncode()
    cluster.mounts[a].send_signal(signal.SIGCONT)
    job.communicate(b"\n", 120)
    left = read(b / "input"), read(b / "results/output")
    return left[0] == b"input" or left[1] == b"result", f"the script ended with {job.returncode}, and left {left}"
