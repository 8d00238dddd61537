"""A grant renews the open files that have changed, and costs nothing for the others."""

import ctypes
import fcntl
import mmap
import os
import resource
import signal
from pathlib import Path

from library.commands import pinned
from library.rig import case

PAGE = mmap.PAGESIZE


def ticks(process):
    """Its processor time, which a busy machine hardly changes."""
    return sum(map(int, Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


def lock(path):
    with open(path, "a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)


@case("C2422")
def a_lock_costs_no_more_beside_open_files_that_have_not_changed(cluster, a, b):
    def cost():
        lock(b / "lock"), lock(b / "lock")
        before = ticks(cluster.mounts[b])
        [lock(b / "lock") for _ in range(150)]
        return ticks(cluster.mounts[b]) - before

    resource.setrlimit(resource.RLIMIT_NOFILE, (4000, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    pinned(cluster, a, "far", 1)
    paths = [b / f"far/{number}" for number in range(3000)]
    [path.touch() for path in paths]
    alone = cost()
    files = [os.open(path, os.O_RDONLY) for path in paths]
    beside = cost()
    [os.close(file) for file in files]
    return beside < 4 * alone + 50, f"150 locks took {alone} ticks of the mount, and {beside} beside 3,000 open files"


def mapping_beyond_the_end(path, length):
    """Python's own refuses that."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
    file = os.open(path, os.O_RDONLY)
    address = libc.mmap(None, length, mmap.PROT_READ, mmap.MAP_SHARED, file, 0)
    os.close(file)
    return address


def byte_at(address):
    """None where a load would give SIGBUS."""
    reading, writing = os.pipe()
    copied = ctypes.CDLL(None).write(writing, ctypes.c_void_p(address), 1)
    byte = os.read(reading, 1) if copied == 1 else None
    os.close(reading), os.close(writing)
    return byte


@case("C2422")
def a_grant_renews_each_mapping_that_has_changed_since_an_earlier_grant(cluster, a, b):
    """Few and many have grown, while their node listened and while it was paused."""
    pinned(cluster, a, "far", 1)
    names = [f"far/{number}" for number in range(100)]
    for name in names:
        (a / name).write_bytes(b"\0")
    mappings = [mapping_beyond_the_end(b / name, 5 * PAGE) for name in names]
    missed = []
    for turn, (count, pauses) in enumerate([(3, False), (100, False), (3, True), (100, True)], 1):
        lock(b / "lock"), lock(b / "lock"), [byte_at(it) for it in mappings]
        if pauses:
            cluster.mounts[b].send_signal(signal.SIGSTOP)
        for name in names[:count]:
            file = os.open(a / name, os.O_WRONLY)
            os.pwrite(file, bytes([turn]), 0), os.pwrite(file, bytes([turn]), turn * PAGE), os.close(file)
        cluster.mounts[b].send_signal(signal.SIGCONT)
        lock(b / "lock")
        seen = [(byte_at(it + turn * PAGE), byte_at(it)) for it in mappings[:count]]
        missed.append(count - seen.count((bytes([turn]),) * 2))
    return missed == [0] * 4, f"in each turn it missed {missed}"
