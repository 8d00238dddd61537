"""Answers that must be a local disk's, where the kernel shows the mount only a part of what a program does."""

import fcntl
import itertools
import mmap
import os
import signal
import time

from library.files import A_WHILE, LONG_AGO, has_moved
from library.rig import case, create, sync
from library.rings import WRITE, by_io_uring
from library.running import install, is_unharmed, open_to_write, start


@case("C360")
def reading_back_cached_writes_moves_the_atime(cluster, a, b):
    uses = {
        "read": lambda file: os.pread(file, 1, 8192),
        "mapped": lambda file: mmap.mmap(file, 4096)[:1],
        "unread": lambda file: b"x",
    }
    moved = []
    for (name, use), is_new in itertools.product(uses.items(), (False, True)):
        path = f"{name}-{is_new}"
        if not is_new:
            (b / path).touch()
        os.utime(file := create(a / path), ns=(LONG_AGO, LONG_AGO))
        os.write(file, b"x" * 65536)
        assert use(file) == b"x"
        os.close(file)
        moved += [name] * has_moved(b / path, A_WHILE if name == "unread" else 20)
    return moved == ["read", "read", "mapped", "mapped"], f"the atime of {moved} moved"


@case("B422")
def io_uring_overwrites_at_an_old_end_after_a_lock_or_an_open(cluster, a, b):
    wrong, lock = [], create(a / "lock")
    ways = itertools.product((os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_DIRECT), ("own lock", "other lock", "open"))
    for flags, way in ways:
        name = f"{flags} {way}"
        file = os.open(a / name, flags | os.O_CREAT)
        (b / name).write_bytes(b"theirs")
        if way == "open":
            os.close(file)
            file = os.open(a / name, flags)
        else:
            fcntl.flock(file if way == "own lock" else lock, fcntl.LOCK_EX)
        counts = [by_io_uring(WRITE, file, bytearray(b"OUR"), 0, flag) for flag in (0, os.RWF_APPEND)]
        fcntl.flock(lock, fcntl.LOCK_UN)
        os.close(file)
        if (counts, found := (b / name).read_bytes()) != ([3, 3], b"OURirsOUR"):
            wrong.append((name, counts, found))
    return not wrong, f"wrong: {wrong}"


@case("B510")
def an_append_by_flag_after_anothers_truncation_covers_nothing(cluster, a, b):
    ways = {
        "lock": lambda file: fcntl.flock(file, fcntl.LOCK_EX),
        "other lock": lambda file: fcntl.flock(create(a / "lock file"), fcntl.LOCK_EX),
        "write": lambda file: (os.fsync(file), os.pwrite(file, b"1", 0), os.fsync(file)),
    }
    found = {}
    for name, way in ways.items():
        os.write(file := os.open(a / name, os.O_WRONLY | os.O_CREAT | os.O_DSYNC), b"1" * 1000)
        os.truncate(b / name, 2)
        os.fstat(file)
        with open(b / name, "ab") as other:
            other.write(b"22")
        way(file)
        os.pwritev(file, [b"33"], 0, os.RWF_APPEND)
        os.close(file)
        found[name] = (b / name).read_bytes()
    return set(found.values()) == {b"112233"}, found


@case("B510")
def io_uring_appends_to_a_truncated_file_after_a_lock_or_an_open(cluster, a, b):
    found = {}
    for way in ("lock", "open"):
        os.write(file := os.open(a / way, os.O_WRONLY | os.O_CREAT | os.O_DSYNC), b"1" * 1000)
        os.truncate(b / way, 2)
        if way == "lock":
            fcntl.flock(create(a / "lock file"), fcntl.LOCK_EX)
        else:
            # Another descriptor's path takes no look-up.
            file = os.open(f"/proc/self/fd/{file}", os.O_WRONLY)
        by_io_uring(WRITE, file, bytearray(b"22"), 0, os.RWF_APPEND)
        os.close(file)
        found[way] = (b / way).read_bytes()[:9]
    return set(found.values()) == {b"1122"}, found


@case("B252")
def a_program_made_since_a_takeover_waits_for_no_absent_node(cluster, a, b):
    (b / "touched").touch(), sync(b)
    c = cluster.mount("c")
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    install(a / "cat")
    began = time.monotonic()
    free, waited = open_to_write(a / "cat"), time.monotonic() - began
    job = start(c / "cat")
    busy = open_to_write(a / "cat")
    cluster.mounts[b].send_signal(signal.SIGCONT)
    is_well = (free, busy) == ("done", "ETXTBSY") and waited < 20 and is_unharmed(job)
    return is_well, f"{free} after {waited:.1f} s, and {busy} while it ran"
