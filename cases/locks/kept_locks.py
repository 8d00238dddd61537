"""Locks that a node keeps for a job's loop, and the queue of those who wait."""

import fcntl
import mmap
import multiprocessing
import os
import signal
import sqlite3
import struct
import subprocess
import sys
import threading
import time

from library.rig import by_hand, case, create, fails


def loop(file, times=50):
    for _ in range(times):
        fcntl.lockf(file, fcntl.LOCK_EX), os.pread(file, 1, 0), fcntl.lockf(file, fcntl.LOCK_UN)


def seems_locked(file):
    found = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
    return struct.unpack_from("h", found)[0] != fcntl.F_UNLCK


@case("C13")
def a_lock_is_free_as_soon_as_its_loop_has_ended(cluster, a, b):
    ours, theirs, wrong = create(a / "f"), create(b / "f"), 0
    for nth in range(6):
        time.sleep(0.6), loop(ours)
        wrong += seems_locked(theirs) if nth % 2 else fails(fcntl.lockf, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.lockf(theirs, fcntl.LOCK_UN)
    return not wrong, f"it seemed to be held {wrong} times"


@case("C13")
def a_kept_lock_that_is_taken_again_outlasts_a_pause(cluster, a, b):
    ours, theirs = create(a / "f"), create(b / "f")
    loop(ours), fcntl.lockf(ours, fcntl.LOCK_EX)
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    threading.Timer(8, cluster.mounts[a].send_signal, [signal.SIGCONT]).start()
    is_refused = fails(fcntl.lockf, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return is_refused and not fails(os.fsync, ours), f"refused: {is_refused}"


@case("B3")
def an_unlock_passes_on_a_mapping_that_is_made_after_a_loop(cluster, a, b):
    (a / "f").write_bytes(b"0")
    loop(file := create(a / "f"))
    fcntl.lockf(file, fcntl.LOCK_EX)
    (mapping := mmap.mmap(file, 1))[:] = b"1"
    fcntl.lockf(file, fcntl.LOCK_UN)
    return (seen := (b / "f").read_bytes()) == mapping[:] == b"1", seen


@case("B3")
def an_unlock_passes_on_the_stores_of_a_child_that_came_after_a_loop(cluster, a, b):
    (a / "f").write_bytes(b"0")
    loop(file := create(a / "f"))
    program = f"import mmap; (pages := mmap.mmap({file}, 1))[:] = input().encode(); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    child = subprocess.Popen([sys.executable, "-c", program], pass_fds=[file], **pipes)
    loop(file), fcntl.lockf(file, fcntl.LOCK_EX)
    child.stdin.write(b"1\n"), child.stdout.readline()
    fcntl.lockf(file, fcntl.LOCK_UN)
    seen = (b / "f").read_bytes()
    child.kill()
    return seen == b"1", seen


@case("C85")
@by_hand
def queries_of_an_unchanging_database_need_no_requests(cluster, a, b):
    def changes():
        time.sleep(2)
        return cluster.status()["ranks"][0]["status"]["counters"]["changes_total"]

    (database := sqlite3.connect(a / "db")).executescript("create table t (x); insert into t values (7)")
    before = changes()
    assert all(database.execute("select x from t").fetchall() == [(7,)] for _ in range(2000))
    return (made := changes() - before) < 400, f"2,000 queries made {made} changes"


@case("C85")
@by_hand
def waiters_keep_their_order_through_a_takeover(cluster, a, b):
    def wait(nth):
        fcntl.flock(file := os.open([a, b][nth % 2] / "f", os.O_WRONLY | os.O_APPEND), fcntl.LOCK_EX)
        os.write(file, b"%d" % nth)

    fcntl.flock(file := create(a / "f"), fcntl.LOCK_EX)
    jobs = [multiprocessing.Process(target=wait, args=[nth]) for nth in range(8)]
    [(job.start(), time.sleep(0.2)) for job in jobs]
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL), time.sleep(2)
    fcntl.flock(file, fcntl.LOCK_UN), [job.join() for job in jobs]
    return (order := (a / "f").read_text()) == "01234567", order
