"""A lock passes on all that was written under it, or does not pass. And its waiters get their turn."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from library.c_library import connect
from library.files import is_free
from library.processes import end, holding, start
from library.processes import returned_within as within
from library.rig import MIB, as_user, become, case, create, expected_to_fail, fails, on, staged, sync
from library.space import OUTPUT, leave_room, make_room, small_pool, waits_for_room
from library.syscalls import LIBC
from library.syscalls import ok_or_message as outcome
from library.waiting import soon


def read_under_the_lock(node, name, offset=0):
    lock = create(node / "lock")
    fcntl.flock(lock, fcntl.LOCK_EX)
    with open(node / name, "rb", 0) as file:
        seen = os.pread(file.fileno(), 3, offset)
    os.close(lock)
    return seen


def kill_a_holder_on_a_full_store(cluster, a, b, write):
    (a / "lock").touch(), (a / "table").write_bytes(b"o" * OUTPUT), sync(a / "table"), leave_room(cluster)
    holding(lambda: (fcntl.flock(create(a / "lock"), fcntl.LOCK_EX), write(create(a / "table")))).kill()
    waits, has_passed = soon(lambda: waits_for_room(cluster), 120), is_free(b / "lock")
    assert waits or has_passed
    make_room(cluster)
    seen = read_under_the_lock(b, "table", OUTPUT - 3)
    return not has_passed and seen == b"nnn", f"the lock passed without room: {has_passed}; its next holder read {seen}"


@case("A1010")
@on(small_pool)
def a_killed_holders_lock_stays_until_its_writes_have_room(cluster, a, b):
    return kill_a_holder_on_a_full_store(cluster, a, b, lambda file: os.write(file, b"n" * OUTPUT))


@case("A1010")
@on(small_pool)
def a_killed_holders_lock_stays_until_its_stores_have_room(cluster, a, b):
    def store(file):
        (mapping := mmap.mmap(file, 0)).write(b"n" * OUTPUT)
        return mapping

    return kill_a_holder_on_a_full_store(cluster, a, b, store)


@case("A1015")
@on(small_pool)
def the_librarys_unlock_waits_for_room(cluster, a, b):
    (a / "lock").touch(), (a / "table").write_bytes(b"old")
    library, fs = connect(cluster)
    lock, table = (library.rankfs_open(fs, name, os.O_RDWR, 0) for name in (b"/lock", b"/table"))
    assert library.rankfs_flock(fs, lock, fcntl.LOCK_EX) == 0
    leave_room(cluster)
    assert library.rankfs_write(fs, table, b"n" * OUTPUT, ctypes.c_size_t(OUTPUT), ctypes.c_int64(0)) == OUTPUT
    unlocked = ThreadPoolExecutor().submit(library.rankfs_flock, fs, lock, fcntl.LOCK_UN)
    assert soon(lambda: unlocked.done() or waits_for_room(cluster), 120)
    has_passed = unlocked.done()
    make_room(cluster)
    found = has_passed, unlocked.result(), read_under_the_lock(b, "table")
    return found == (False, 0, b"nnn"), f"whether it passed without room, its result, and what came next: {found}"


@case("C1016")
def a_closed_file_of_the_library_keeps_no_flock(cluster, a, b):
    """Its program ends with no disconnection, so a lock that it kept would go only with its session."""
    (a / "lock").touch()

    def program():
        library, fs = connect(cluster)
        file = library.rankfs_open(fs, b"/lock", os.O_RDWR, 0)
        results = [library.rankfs_flock(fs, file, how) for how in [fcntl.LOCK_EX, fcntl.LOCK_UN] * 20]
        os._exit(any(results) or library.rankfs_close(fs, file))

    (process := start(program)).join(120)
    assert process.exitcode == 0
    is_had = within(40, lambda: is_free(b / "lock"))
    return is_had is True, f"before the session could be evicted, another node had the lock: {is_had}"


def hand_over_stores(a, b, run, unmaps):
    """A launcher opens a table, and run(work) has a worker store to it under an flock."""
    (a / "table").write_bytes(bytes(4 * MIB)), (a / "lock").touch()
    table, missed = create(a / "table"), 0
    for value in (b"1", b"2", b"3", b"4", b"5"):
        locked = multiprocessing.Event()

        def work(value=value, locked=locked):
            fcntl.flock(lock := create(a / "lock"), fcntl.LOCK_EX), locked.set()
            (mapping := mmap.mmap(table, 0)).write(value * 4 * MIB)
            if unmaps:
                LIBC.munmap(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(4 * MIB))
            fcntl.flock(lock, fcntl.LOCK_UN), time.sleep(600)

        worker = start(run, work)
        assert locked.wait(120)
        missed += read_under_the_lock(b, "table", 4 * MIB - 1) != value
        end(worker)
    return not missed, f"the next holder read old bytes in {missed} of 5 rounds"


@case("B1011")
def an_unlock_passes_on_stores_that_were_unmapped(cluster, a, b):
    """It can fail only before Linux 6.16."""
    return hand_over_stores(a, b, lambda work: work(), unmaps=True)


@case("B1012")
def an_unlock_passes_on_stores_without_the_first_thread(cluster, a, b):
    def in_the_last_thread(work):
        assert soon(lambda: "State:\tZ" in Path("/proc/self/status").read_text())
        work()

    def run(work):
        threading.Thread(target=in_the_last_thread, args=[work]).start(), LIBC.pthread_exit(None)

    return hand_over_stores(a, b, run, unmaps=False)


def lock_and_read(path):
    fcntl.flock(file := os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
    assert os.pread(file, 3, 0) == b"old"
    return file


@case("A1014")
def a_reader_keeps_its_lock_after_a_forced_unmount(cluster, a, b):
    (b / "lock").write_bytes(b"old")
    holder = holding(lambda: lock_and_read(a / "lock"))
    subprocess.run(["umount", "-f", a], stderr=subprocess.DEVNULL, check=False)
    assert fails(os.listdir, a)
    has_passed = soon(lambda: is_free(b / "lock"), 3)
    end(holder)
    later = soon(lambda: is_free(b / "lock"), 120)
    return not has_passed and later, f"the lock passed beside the reader: {has_passed}; once that had gone: {later}"


@case("A1014")
def a_reader_outlives_its_lock_if_its_mount_is_killed(cluster, a, b):
    (b / "lock").write_bytes(b"old")
    file = lock_and_read(a / "lock")
    cluster.mounts[a].kill(), cluster.mounts[a].wait()
    assert soon(lambda: is_free(b / "lock"), 120)
    read = outcome(os.pread, file, 3, 0)
    return read != "ok", f"once another node could have its lock, its read gave: {read}"


def tick_every(seconds):
    signal.signal(signal.SIGALRM, lambda *_: None), signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, seconds, seconds)


@case("C1025")
def a_job_with_a_timer_hears_of_a_deadlock(cluster, a, b):
    (a / "table").touch()
    both, (heard, told) = multiprocessing.Barrier(2), os.pipe()

    def job(own):
        fcntl.lockf(file := create(a / "table"), fcntl.LOCK_EX, 1, own)
        both.wait(), tick_every(0.05)
        os.write(told, outcome(fcntl.lockf, file, fcntl.LOCK_EX, 1, 1 - own).encode())

    jobs = [start(job, own) for own in (0, 1)]
    said = os.read(heard, 100).decode() if select.select([heard], [], [], 60)[0] else "nothing in 60 s"
    end(*jobs)
    return "deadlock" in said, f"the jobs heard: {said}"


@case("C1026")
def a_waiter_with_a_timer_gets_its_turn(cluster, a, b):
    (a / "lock").touch()
    turns = multiprocessing.Semaphore(0)

    def take_turns():
        lock = create(b / "lock")
        while True:
            fcntl.flock(lock, fcntl.LOCK_EX), turns.release(), time.sleep(0.3)
            fcntl.flock(lock, fcntl.LOCK_UN), time.sleep(0.05)

    others = [start(take_turns) for _ in range(6)]
    assert all(turns.acquire(timeout=120) for _ in range(3))
    said = within(60, lambda: (tick_every(0.5), outcome(fcntl.flock, create(a / "lock"), fcntl.LOCK_EX))[1])
    end(*others)
    return said == "ok", f"its flock, within 60 s: {said}"


@case("C1023")
def getlk_shows_no_kept_bytes(cluster, a, b):
    def record(file, command, kind, length):
        return struct.unpack("hhqqi4x", fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, 0, 0, length, 0)))

    lengths = set()
    for number in range(10):
        owner, asker = create(a / f"f{number}"), create(a / f"f{number}")
        for kind in [fcntl.F_WRLCK, fcntl.F_UNLCK] * 10:
            record(owner, fcntl.F_OFD_SETLK, kind, 100)
        record(owner, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 10)
        lengths.add(record(asker, fcntl.F_GETLK, fcntl.F_WRLCK, 1)[3])
    return lengths == {10}, f"a lock on 10 bytes was shown with the lengths {lengths}"


@case("A1017")
@on(small_pool)
def a_childs_close_does_not_make_an_unlock_skip_held_bytes(cluster, a, b):
    lock, table = create(a / "lock"), os.open(a / "table", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX), leave_room(cluster)
    assert os.write(table, b"n" * OUTPUT) == OUTPUT
    start(lambda: None).join()
    unlocked = ThreadPoolExecutor().submit(outcome, fcntl.flock, lock, fcntl.LOCK_UN)
    has_passed = soon(unlocked.done, 3)
    make_room(cluster)
    found = has_passed, unlocked.result(), read_under_the_lock(b, "table")
    return found == (False, "ok", b"nnn"), f"whether it passed without room, its result, and what came next: {found}"


@case("B1018")
def roots_grant_renews_the_files_of_its_child_of_another_user(cluster, a, b):
    (b / "f").write_bytes(b"old")
    ours, theirs = multiprocessing.Pipe()

    def work():
        os.pread(file := os.open(a / "f", os.O_RDONLY), 3, 0)
        theirs.send(0), theirs.recv(), theirs.send(os.sendfile(os.memfd_create("copy"), file, 3, 100))

    as_user(work), ours.recv()
    with open(b / "f", "ab") as file:
        file.write(b" and new")
    fcntl.flock(create(a / "lock"), fcntl.LOCK_EX), ours.send(0)
    return (sent := ours.recv()) == 8, f"under the lock, sendfile copied {sent} of the 8 new bytes"


@case("C1019")
@on(small_pool)
def an_exec_that_closes_a_lock_and_held_bytes_ends(cluster, a, b):
    """It can fail only on kernels that close those descriptors under the lock that `/proc` needs, such as 6.1.170."""
    (a / "state").write_text("state")

    def job():
        lock, state = create(a / "lock"), create(a / "state")
        os.read(state, 5)
        for how in [fcntl.LOCK_EX, fcntl.LOCK_UN] * 10 + [fcntl.LOCK_EX]:
            fcntl.flock(lock, how)
        with contextlib.suppress(OSError):
            if os.write(create(a / "out"), b"x" * OUTPUT) == OUTPUT:
                os.execv("/bin/true", ["true"])
        was_refused.set()

    was_refused = multiprocessing.Event()
    leave_room(cluster)
    process = start(job)
    assert soon(lambda: was_refused.is_set() or waits_for_room(cluster), 120)
    staged(
        not was_refused.is_set(), "the write was so slow that the store refused its beginning before its end had come"
    )
    make_room(cluster)
    has_ended = soon(lambda: process.exitcode == 0, 120)
    return has_ended, f"the job ended once there was room: {has_ended}"


@case("C1030")
@expected_to_fail
def a_cached_read_does_not_wait_for_a_directorys_lock(cluster, a, b):
    (a / "d").mkdir(), (a / "d/counter").write_text("0")
    holder = holding(lambda: (fcntl.flock(os.open(a / "d", os.O_RDONLY), fcntl.LOCK_EX), (a / "d/counter").stat()))

    def read():
        file = create(b / "d/counter")
        fcntl.flock(os.open(b / "d", os.O_RDONLY), fcntl.LOCK_EX)
        return os.pread(file, 1, 0)

    seen = within(10, read)
    end(holder)
    return seen == "waits", f"while another node had the lock, the read: {seen}"


@case("C1650")
@on(small_pool)
def the_librarys_unlock_fails_if_another_files_bytes_stay_held(cluster, a, b):
    (a / "lock").touch(), (a / "table").write_bytes(b"old")
    library, fs = connect(cluster)
    lock, table = (library.rankfs_open(fs, name, os.O_RDWR, 0) for name in (b"/lock", b"/table"))
    assert library.rankfs_flock(fs, lock, fcntl.LOCK_EX) == 0
    leave_room(cluster)
    assert library.rankfs_write(fs, table, b"x" * OUTPUT, ctypes.c_size_t(OUTPUT), ctypes.c_int64(0)) == OUTPUT
    assert library.rankfs_fsync(fs, table) == -errno.ENOSPC
    said = library.rankfs_flock(fs, lock, fcntl.LOCK_UN)
    return said == -errno.ENOSPC, f"the unlock gave {said}"


@case("C1651")
def a_refused_upgrade_gives_its_shared_flock_up(cluster, a, b):
    """As on Linux, or two sharers that poll would never get through."""
    files = [create(mount / "lock") for mount in (a, b)]
    for file in files:
        fcntl.flock(file, fcntl.LOCK_SH)
    are_refused = [fails(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB) for file in files]
    return are_refused == [True, False], f"the upgrades were refused: {are_refused}"


@case("B1652")
def a_grant_renews_a_file_that_another_user_has_opened_for_the_job(cluster, a, b):
    """As in `sudo -u service job < table`."""
    for name in "table", "lock":
        (b / name).write_bytes(bytes(4096)), (b / name).chmod(0o666)

    def job():
        os.seteuid(1235)
        table, out = os.open(a / "table", os.O_RDONLY), os.memfd_create("out")
        os.seteuid(0), become(1234)
        assert os.sendfile(out, table, 0, 4096) == 4096
        with open(b / "table", "ab") as other:
            other.write(b"more")
        fcntl.flock(create(a / "lock"), fcntl.LOCK_EX)
        return os.sendfile(out, table, 4096, 99)

    return (sent := within(120, job)) == 4, f"under the lock, sendfile found {sent} of the 4 new bytes"
