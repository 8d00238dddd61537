"""One process's death or error never speaks for another's, and each call lands whole or not at all."""

import ctypes
import errno
import fcntl
import mmap
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from library.c_library import connect
from library.damage import NEW, damage_output, without_standbys
from library.mounts import ask
from library.processes import holding, start, stopped
from library.rig import MIB, case, create, fails, on, staged, sync
from library.space import OUTPUT, can_clean_up_after, leave_room, make_room, small_pool, waits_for_room
from library.waiting import soon

LOG = os.O_WRONLY | os.O_APPEND | os.O_CREAT


def python(program, directory, **more):
    return subprocess.Popen([sys.executable, "-c", program], cwd=directory, **more)


@case("A3052")
@on(without_standbys)
def a_killed_sibling_costs_a_living_process_no_append(cluster, a, b):
    """The log has just been shared, so the append's node has not looked at it since the other emptied it."""
    holder, found = cluster.status()["ranks"][0]["pid"], []
    for name in "first", "second":
        here, there = os.open(a / name, LOG), os.open(b / name, LOG)
        sibling = subprocess.Popen(["sleep", "100"], pass_fds=[here])
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda log: [os.write(log, b"older\n") for _ in range(100)], [here, there]))
            os.ftruncate(there, 0)
            with stopped([holder]):
                appended = threads.submit(os.write, here, b"newer\n")
                time.sleep(0.05), sibling.kill(), time.sleep(0.45)
        appended.result(), os.fsync(here), os.close(here), os.close(there), sibling.wait()
        found.append((b / name).read_bytes())
    return found == [b"newer\n"] * 2, f"the logs have {found}"


def exit_waits_for_room(cluster, a, b, program):
    leave_room(cluster)
    job = python(program, a)
    soon(lambda: job.poll() is not None or waits_for_room(cluster))
    time.sleep(1)
    has_waited = job.poll() is None
    make_room(cluster)
    status, length = job.wait(60), (b / "output").read_bytes().count(b"x")
    seen = f"the exit waited: {has_waited}; it gave {status}, and left {length} bytes"
    return (has_waited, status, length) == (True, 0, OUTPUT), seen


STORES_AND_FORKS = f"""
import ctypes, mmap, os
file = os.open('output', os.O_RDWR | os.O_CREAT)
os.ftruncate(file, {OUTPUT})
pages = mmap.mmap(file, {OUTPUT})
pages[:] = b'x' * {OUTPUT}
if not os.fork():
    CHILD
    os._exit(0)
os.wait(), os._exit(0)
"""


@case("A3053")
@on(small_pool)
def a_childs_failed_msync_does_not_end_its_parents_wait_for_room(cluster, a, b):
    child = "assert ctypes.CDLL(None).fsync(file) < 0"
    return exit_waits_for_room(cluster, a, b, STORES_AND_FORKS.replace("CHILD", child))


@case("A3053")
@on(small_pool)
def a_childs_failed_close_does_not_end_its_parents_wait_for_room(cluster, a, b):
    child = "[ctypes.CDLL(None).close(it) for it in range(3, 10)]"
    return exit_waits_for_room(cluster, a, b, STORES_AND_FORKS.replace("CHILD", child))


@case("A3053")
@on(small_pool)
def a_killed_child_does_not_end_its_parents_wait_for_room(cluster, a, b):
    child = "os.kill(os.getpid(), 9)"
    return exit_waits_for_room(cluster, a, b, STORES_AND_FORKS.replace("CHILD", child))


def hears_nothing_from(cluster, a, b, call):
    """The rank is paused until the job has begun to exit, so the error comes too late for the thread that asked."""
    holder = cluster.status()["ranks"][0]["pid"]
    wake = f"read go; while grep -q VmSize /proc/$PPID/status; do sleep 0.1; done; sleep 0.5; kill -CONT {holder}"
    program = f"""if 1:
        import glob, os, signal, subprocess, threading, time
        subprocess.Popen(['sh', '-c', {wake!r}], cwd='/', stdin=(pipe := os.pipe())[0])
        file = os.open('output', os.O_WRONLY | os.O_CREAT)
        assert os.write(file, b'x' * {OUTPUT}) == {OUTPUT}
        os.kill({holder}, signal.SIGSTOP), os.write(pipe[1], b'\\n')
        while not all(') T ' in open(it).read() for it in glob.glob('/proc/{holder}/task/*/stat')):
            time.sleep(0.01)
        threading.Thread(target={call}, args=[file]).start()
        time.sleep(0.2), os._exit(0)"""
    return exit_waits_for_room(cluster, a, b, program)


def small_pool_without_standbys(cluster):
    return small_pool(cluster) + without_standbys(cluster)


@case("A3053")
@on(small_pool_without_standbys)
def an_exit_waits_for_room_though_a_thread_was_in_fsync(cluster, a, b):
    return hears_nothing_from(cluster, a, b, "os.fsync")


@case("A3053")
@on(small_pool_without_standbys)
def an_exit_waits_for_room_though_a_thread_was_in_close(cluster, a, b):
    return hears_nothing_from(cluster, a, b, "os.close")


def library_write(library, fs, file, data):
    library.rankfs_write.restype = ctypes.c_int64
    return library.rankfs_write(fs, file, data, ctypes.c_size_t(len(data)), ctypes.c_int64(-1))


@case("A3054")
@on(small_pool)
def a_disconnect_keeps_its_lock_until_its_bytes_have_landed(cluster, a, b):
    library, fs = connect(cluster)
    table, lock = (library.rankfs_open(fs, it, os.O_RDWR | os.O_CREAT, 0o644) for it in (b"/table", b"/lock"))
    assert library.rankfs_flock(fs, table, fcntl.LOCK_EX) == library.rankfs_flock(fs, lock, fcntl.LOCK_EX) == 0
    leave_room(cluster)
    assert library_write(library, fs, table, b"x" * OUTPUT) == OUTPUT
    with ThreadPoolExecutor() as threads:
        disconnected = threads.submit(library.rankfs_disconnect, fs)
        time.sleep(3)
        are_kept = [fails(fcntl.flock, create(a / it), fcntl.LOCK_EX | fcntl.LOCK_NB) for it in ("lock", "table")]
        make_room(cluster)
    seen = are_kept, disconnected.result(), len((b / "table").read_bytes())
    return seen == ([True, True], 0, OUTPUT), "the locks stayed: {}; it gave {}, and left {} bytes".format(*seen)


@case("A3055")
def a_replacement_keeps_bytes_that_are_held_for_damage(cluster, a, b):
    mend = damage_output(cluster, a)
    job = python("import os; os.pwrite(os.open('output', os.O_WRONLY), bytes(9), 10000); os._exit(0)", a)
    assert soon(lambda: job.poll() is not None or not Path(f"/proc/{job.pid}/maps").read_text())
    staged(fails(sync, a / "output"), "nothing is damaged")
    said = ask(cluster, a, "--within", 2).communicate()[0]
    has_waited = job.poll() is None
    mend()
    status = job.wait(120)
    has_landed = soon(lambda: not fails((b / "output").read_bytes)) and (b / "output").read_bytes() == NEW
    seen = f"the exit waited: {has_waited}; it gave {status}; its bytes landed: {has_landed}. {said}"
    return (has_waited, status, has_landed) == (True, 0, True), seen


@case("A3056")
def a_killed_jobs_append_is_whole_or_missing(cluster, a, b):
    """The kernel sends a call of over 256 buffers in parts."""
    record = [b"field " * 2] * 999 + [b"end\n"]

    def append(path):
        log = os.open(path, LOG)
        while True:
            os.writev(log, record)

    for number in range(40):
        (log := b / f"log{number}").touch()
        job = start(append, a / log.name)
        assert soon(lambda log=log: log.stat().st_size > 0)
        time.sleep(number / 10000), job.kill(), job.join()
    time.sleep(0.5)
    torn = sum(len(log.read_bytes()) % len(b"".join(record)) > 0 for log in b.glob("log*"))
    return torn == 0, f"{torn} of 40 killed jobs left a torn record"


def after_a_late_write(cluster, a, b, flags):
    """A full store holds a killed job's bytes until its rerun has ended. Returns the file's size, mode and mtime."""
    (b / "out").touch(), os.chown(b / "out", 1234, 1234), leave_room(cluster)
    write = f"os.write(os.open('out', os.O_WRONLY), b'x' * {OUTPUT})"
    python(f"import os; os.setuid(1234); {write}; os.kill(os.getpid(), 9)", a, start_new_session=True).wait(60)
    rerun = os.open(b / "out", os.O_WRONLY | flags)
    os.write(rerun, b"the rerun"), os.fchmod(rerun, 0o4755), os.utime(rerun, (10**9, 10**9)), os.close(rerun)
    make_room(cluster), sync(a / "out")
    found = (b / "out").stat()
    return found.st_size, oct(found.st_mode & 0o7777), found.st_mtime


@case("A3057")
@on(small_pool)
def a_late_write_that_is_hidden_changes_no_attribute(cluster, a, b):
    found = after_a_late_write(cluster, a, b, os.O_TRUNC)
    return found == (9, "0o4755", 10**9), f"the size, mode and mtime are {found}"


@case("A3057")
@on(small_pool)
def a_late_write_that_shows_in_part_keeps_the_reruns_time_but_no_set_id_bit(cluster, a, b):
    found = after_a_late_write(cluster, a, b, 0)
    return found == (OUTPUT, "0o755", 10**9), f"the size, mode and mtime are {found}"


def lands_once(cluster, path, write, size):
    """The job goes on after each short count or ENOSPC, as `write_all` does. Its buffer does not begin a page."""
    record = memoryview(mmap.mmap(-1, 100 + size))[100:]
    for number in range(6):
        if number == 3:
            leave_room(cluster, MIB // 2)
            (room := threading.Timer(2, make_room, [cluster])).start()
        record[:], done = bytes([number]) * size, 0
        while done < size:
            done += write(record[done:])
            time.sleep(0.1 * (done < size))
    staged(not (cluster.pool / "ballast").exists(), "the store refused nothing")
    room.join()
    extra = len(found := path.read_bytes()) - 6 * size
    return found == b"".join(bytes([number]) * size for number in range(6)), f"it has {extra} bytes too many"


@case("B3058")
@on(small_pool)
def a_long_synchronous_append_lands_once_on_a_full_store(cluster, a, b):
    journal = os.open(a / "journal", LOG | os.O_DSYNC)

    def write(data):
        try:
            return os.write(journal, data)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return 0

    return lands_once(cluster, b / "journal", write, MIB)


@case("B3058")
@on(small_pool)
def a_refused_synchronous_write_does_not_move_the_librarys_position(cluster, a, b):
    library, fs = connect(cluster)
    journal = library.rankfs_open(fs, b"/journal", os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o644)
    return lands_once(cluster, b / "journal", lambda it: max(library_write(library, fs, journal, bytes(it)), 0), MIB)


@case("B3058")
@on(small_pool)
def a_job_that_fills_the_store_by_long_appends_gets_the_error_and_can_clean_up(cluster, a, b):
    leave_room(cluster)
    append = "os.write(log, memoryview(mmap.mmap(-1, 100 + 2**20))[100:])"
    program = f"import mmap, os; log = os.open('log', {LOG}); [{append} for _ in range(100)]"
    return can_clean_up_after(a, program)


@case("A3059")
def an_unlock_passes_on_what_a_child_wrote_before_the_lock(cluster, a, b):
    worker = holding(lambda: os.write(os.open(a / "batch", os.O_WRONLY | os.O_CREAT), b"results"))
    fcntl.flock(index := create(a / "index"), fcntl.LOCK_EX), fcntl.flock(index, fcntl.LOCK_UN)
    fcntl.flock(create(b / "index"), fcntl.LOCK_EX)
    found = (b / "batch").read_bytes()
    worker.kill()
    return found == b"results", f"the next holder finds {found}"
