"""Killing servers, stalling their journals, and losing what they had answered early."""

import contextlib
import fcntl
import glob
import itertools
import multiprocessing
import os
import signal
import subprocess
import time

from library.files import read
from library.processes import kill
from library.rig import MIB, become, create, journal_folders, sync
from library.waiting import eventually


def servers(cluster):
    status = cluster.status()
    return [it["pid"] for it in status["ranks"] + status["standbys"]]


def freeze(cluster, folders):
    cluster.undo.append(["chattr", "-f", "-i", *folders])
    subprocess.run(["chattr", "+i", *folders], check=True)
    return lambda: subprocess.run(["chattr", "-i", *folders], check=True)


def jam(cluster, rank):
    """The rank's journal takes no append, while the rest of the local store works. Returns what ends that."""
    return freeze(cluster, journal_folders(cluster, rank))


def start_again(cluster, *words):
    up = cluster.run("up", "--ranks", 2, "--standbys", 2, *words)
    assert up.returncode == 0, up.stderr


def evict(cluster, pid):
    """Returns whether the process was listed as a client."""
    clients = {line.split()[0] for line in cluster.run("client", "list").stdout.splitlines() if f"pid {pid} " in line}
    for client in clients:
        cluster.run("client", "evict", client).check_returncode()
    return bool(clients)


def earn_early_replies(*directories):
    for directory in directories * 4:
        os.close(create(directory / "warm")), os.unlink(directory / "warm"), sync(directory)


def lose_locked_writes(cluster, pid, elsewhere, written):
    """An eviction loses only what was written under a lock that it takes. `elsewhere` is the file on another node."""

    def evict_before_it_commits():
        os.kill(pid, signal.SIGSTOP)
        try:
            evict(cluster, pid)
        finally:
            os.kill(pid, signal.SIGCONT)

    (evictor := multiprocessing.Process(target=evict_before_it_commits)).start()
    evictor.join(), time.sleep(3)
    assert written not in read(elsewhere), "the eviction lost nothing"


def lose_early_replies(cluster, node, work, rank=0, meanwhile=lambda: None):
    """What work() is told early at the rank is lost: the servers die, and the node is away until it has been evicted. Then it goes on."""
    doomed, mend = servers(cluster), jam(cluster, rank)
    work()
    cluster.mounts[node].send_signal(signal.SIGSTOP), kill(doomed), mend()
    start_again(cluster), evict(cluster, cluster.mounts[node].pid), time.sleep(2), meanwhile()
    cluster.mounts[node].send_signal(signal.SIGCONT), time.sleep(2)


def read_back_lost_writes(cluster, a, b, before_opening=lambda: None, before_reading=lambda: None):
    """A job fills a new scratch file and rewrites an old one, and keeps both open. An eviction loses the writes. Its reads by those descriptors must then fail, or show what it wrote."""
    (a / "old").write_bytes(b"o" * 8 * MIB), sync(a / "old")
    here, there = multiprocessing.Pipe()

    def read_back(file):
        try:
            return os.pread(file, 3, MIB)
        except OSError as error:
            return error.strerror

    def job():
        before_opening()
        files = [create(a / "new"), create(a / "old")]
        sync(a), [fcntl.flock(file, fcntl.LOCK_EX) for file in files]
        [os.write(file, b"n" * 8 * MIB) for file in files], there.send(None), there.recv(), before_reading()
        there.send([read_back(file) for file in files])

    multiprocessing.Process(target=job, daemon=True).start(), here.recv()
    lose_locked_writes(cluster, cluster.mounts[a].pid, b / "old", b"nnn"), here.send(None)
    seen = here.recv()
    return set(seen) <= {b"nnn", "Input/output error"}, f"where it had written nnn, the job read {seen}"


def keep_early_replies(directory):
    """They end after two idle seconds, which one slow sync can take. So another job goes on making changes there."""

    def work():
        os.setsid()
        for number in itertools.count():
            os.mknod(directory / f"kept{number}"), has_begun.set(), time.sleep(0.2)

    has_begun = multiprocessing.Event()
    (keeper := multiprocessing.Process(target=work, daemon=True)).start()
    assert has_begun.wait(120)
    return keeper


def stall_rank_one(cluster, node, first=lambda: None):
    """Leaves `one` on rank 1, whose journal stalls, and a safe file `zero/old` on rank 0. Returns what ends the stall."""
    (node / "one").mkdir(), (node / "zero").mkdir(), cluster.run("pin", "/one", 1).check_returncode()
    (node / "zero/old").write_text("safe\n"), sync(node / "zero/old"), first()
    keeper = keep_early_replies(node / "one")
    earn_early_replies(node / "one")
    mend = jam(cluster, 1)
    return lambda: (mend(), keeper.kill())


PATIENCE = 20


def fail_the_power(cluster, node, mend):
    pid = cluster.mounts[node].pid
    # The one that keeps early replies coming would only complain of its mount's end.
    for helper in multiprocessing.active_children():
        helper.kill()
    kill([*servers(cluster), pid])
    mend()
    start_again(cluster)
    evict(cluster, pid)


def start_daemons(cluster):
    """Says whether the cluster came up."""
    try:
        return cluster.run("up", timeout=25).returncode == 0
    except subprocess.TimeoutExpired:
        return False


def checkpoint(cluster):
    """Taking a snapshot makes each rank write one."""
    cluster.run("snapshot", "create", "passing").check_returncode()
    cluster.run("snapshot", "remove", "passing").check_returncode()
    time.sleep(1)


def cold_holder(cluster, rank):
    """Gives the rank to a server that has cached nothing of it."""
    status = cluster.status()
    for server in status["standbys"] + [status["ranks"][rank]]:
        os.kill(server["pid"], signal.SIGKILL)
    time.sleep(0.5), start_daemons(cluster), time.sleep(2)


@contextlib.contextmanager
def rank_1_stopped(cluster):
    holder = cluster.status()["ranks"][1]["pid"]
    os.kill(holder, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(holder, signal.SIGCONT)


def daemon(cluster, *words, folder=None, before=(), **options):
    """It ends with this process."""
    command = [*before, cluster.binary, "--cluster", folder or cluster.folder / "cluster", *words, "--exit-with-stdin"]
    process = subprocess.Popen(
        list(map(str, command)), stdin=subprocess.PIPE, **{"stderr": subprocess.DEVNULL, **options}
    )
    cluster.daemons = [*getattr(cluster, "daemons", []), process]
    return process


def again(cluster, server, **options):
    """Kills a server, and starts it anew."""
    kill([server["pid"]])
    process = daemon(cluster, "server", "--name", server["server"], "--listen", server["address"], **options)
    time.sleep(2)
    return process


def own_clock(cluster):
    """The words that start a process as `rankfs chaos` does, with a wall clock that set_clock moves."""
    [library], clock = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), cluster.folder / "clock"
    clock.write_text("+0\n")
    return [
        "env",
        f"LD_PRELOAD={library}",
        f"FAKETIME_TIMESTAMP_FILE={clock}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1",
    ]


STOPPED = 3


def state(cluster, node):
    asked = cluster.run("mount", "--state", node)
    return asked.returncode, asked.stdout.strip()


def await_stop(cluster, node):
    assert eventually(lambda: state(cluster, node)[0] == STOPPED), "the mount did not stop"


def lose_a_lock(cluster, node, mode=fcntl.LOCK_SH):
    """It is a stranger's, in a process that is no relation of the case's jobs."""
    (node / "lock").touch(mode=0o644)
    sync(node / "lock")
    is_locked = multiprocessing.Event()

    def stranger():
        os.setsid()
        become(4321)
        fcntl.flock(os.open(node / "lock", os.O_RDONLY), mode)
        is_locked.set()
        time.sleep(600)

    multiprocessing.Process(target=stranger, daemon=True).start()
    assert is_locked.wait(60)
    evict(cluster, cluster.mounts[node].pid)
    await_stop(cluster, node)
