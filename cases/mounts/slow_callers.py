"""Calls that take long in the middle, and what other calls meet meanwhile."""

import ctypes
import fcntl
import mmap
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from library.mounts import UNKNOWING, mount_by
from library.processes import end, start
from library.rig import case, create, expected_to_fail, fails
from library.waiting import soon

PAGE = 4096
PAGES_LIMIT = Path("/proc/sys/fs/fuse/max_pages_limit")


def append_beside_a_stalled_one(cluster, a, b, seconds):
    """The kernel cuts an unseen `writev` after 256 buffers, unless it allows more. The next is mapped from a mount that pauses for so long."""
    log = os.open(mount_by(cluster, "c", UNKNOWING) / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    (b / "source").write_bytes(b"x" * PAGE)
    is_cut = not PAGES_LIMIT.exists() or int(PAGES_LIMIT.read_text()) <= 256
    last = mmap.mmap(os.open(a / "source", os.O_RDONLY), PAGE, prot=mmap.PROT_READ)
    with ThreadPoolExecutor() as threads:
        cluster.mounts[a].send_signal(signal.SIGSTOP)
        stalled = threads.submit(os.writev, log, [b"x" * 10] * 256 + [last])
        has_stalled = not is_cut or soon(lambda: (b / "log").stat().st_size == 2560)
        other = threads.submit(os.write, os.open(b / "log", os.O_WRONLY | os.O_APPEND), b"!")
        soon(other.done, seconds)
        cluster.mounts[a].send_signal(signal.SIGCONT)
    assert has_stalled and (stalled.result(), other.result()) == (2560 + PAGE, 1)
    place = (b / "log").read_bytes().index(b"!")
    return place in (0, 2560 + PAGE), f"another node's byte is at {place}, and the append had {2560 + PAGE}"


def append(log, _):
    os.write(log, b"x" * 1000)


def append_under_a_lock(log, path):
    fcntl.flock(log, fcntl.LOCK_EX)
    append(log, path)
    fcntl.flock(log, fcntl.LOCK_UN)


def store_to_the_heading(_, path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), PAGE) as heading:
        heading[:8] = os.urandom(8)
        heading.flush()


def share_a_log_unseen(cluster, b, *calls_of_nodes):
    """With no fault. A longer wait for a stalled append once made such jobs wait for each other, 45 s at a time."""

    def repeat(call, path):
        log, until = os.open(path, os.O_RDWR | os.O_APPEND), time.monotonic() + 5
        while time.monotonic() < until:
            call(log, path)
            time.sleep(0.005)

    (b / "log").write_bytes(b"h" * 2 * PAGE)
    paths = [mount_by(cluster, name, UNKNOWING) / "log" for name in "cd"]
    jobs = [start(repeat, call, path) for path, calls in zip(paths, calls_of_nodes, strict=True) for call in calls]
    soon(lambda: not any(job.is_alive() for job in jobs), 40)
    ends = [job.exitcode for job in jobs]
    return set(ends) == {0}, f"jobs of 5 s ended with {ends}"


@case("B12")
def unseen_appends_do_not_wait_for_others_under_a_lock(cluster, _, b):
    return share_a_log_unseen(cluster, b, [append_under_a_lock, append], [append_under_a_lock])


@case("B12")
def unseen_appends_do_not_wait_for_stores_to_their_logs_heading(cluster, _, b):
    return share_a_log_unseen(cluster, b, [append, store_to_the_heading], [append, store_to_the_heading])


@case("B12")
@expected_to_fail
def an_unseen_append_that_stalls_stays_whole(cluster, a, b):
    return append_beside_a_stalled_one(cluster, a, b, 4)


@case("B13")
def a_covered_mount_sends_no_more_than_the_file_has(cluster, a, b):
    (a / "f").write_bytes(b"x" * 3 * PAGE)
    top = os.open(b, os.O_PATH)
    subprocess.run(["mount", "-t", "tmpfs", "none", b], check=True)
    try:
        file = os.open("f", os.O_RDONLY, dir_fd=top)
        os.truncate(a / "f", 100)
        fcntl.flock(file, fcntl.LOCK_SH)
        sent = os.sendfile(os.memfd_create("copy"), file, 0, 3 * PAGE)
    finally:
        subprocess.run(["umount", b], check=True)
    return sent == 100, f"{sent} bytes of 100 were sent"


@case("B13")
@expected_to_fail
def a_detached_mounts_mapping_ends_where_its_file_does(cluster, a, b):
    """Python's own `mmap` would keep a descriptor, by which the helper could reach the file."""
    (a / "f").write_bytes(b"x" * 3 * PAGE)
    map_file, file = ctypes.CDLL(None).mmap, os.open(b / "f", os.O_RDONLY)
    map_file.restype = ctypes.c_void_p
    pages = map_file(None, ctypes.c_size_t(3 * PAGE), mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
    os.close(file), ctypes.string_at(pages, 3 * PAGE)
    subprocess.run(["umount", "-l", b], check=True)
    os.truncate(a / "f", 100)
    (reader := start(ctypes.string_at, pages + 2 * PAGE, 1)).join()
    return reader.exitcode == -signal.SIGBUS, f"a load beyond the end ended with {reader.exitcode}"


@case("B310")
@expected_to_fail
def a_write_that_is_being_refused_is_read_by_nobody(cluster, a, b):
    (a / "lab").mkdir()
    file = create(a / "lab/f")
    os.write(file, b"." * PAGE)
    os.fsync(file)
    cluster.run("quota", "set", "/lab", "--bytes", 100).check_returncode()
    assert soon(lambda: fails((a / "lab/probe").write_bytes, b"x"))

    def write():
        while fails(os.pwrite, file, b"!" * 2 * PAGE, 0):
            pass

    writer, until, has_seen = start(write), time.monotonic() + 5, False
    while time.monotonic() < until and not has_seen:
        has_seen = os.pread(file, 1, 0) == b"!"
    assert writer.is_alive(), "a write was accepted"
    end(writer)
    return not has_seen, f"another process read refused bytes: {has_seen}"
