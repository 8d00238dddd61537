"""Long streams: the helper reads ahead of them, and their originals are kept in runs. And locks that are taken ahead."""

import ctypes
import fcntl
import mmap
import os
import random
import subprocess
from pathlib import Path

from library.processes import end, start
from library.rig import MIB, Cluster, case, fails
from library.waiting import soon

Verdict = tuple[bool, str]


def filled(path: Path, mib: int) -> bytearray:
    contents = bytearray(random.Random(mib).randbytes(mib * MIB))
    path.write_bytes(contents)
    return contents


def read(file: int, mib: int) -> bytes:
    return b"".join(os.read(file, MIB) for _ in range(mib))


def cached_mib(file: int) -> int:
    with mmap.mmap(file, 0, access=mmap.ACCESS_COPY) as mapping:
        states = ctypes.create_string_buffer(len(mapping) // mmap.PAGESIZE)
        start = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        assert ctypes.CDLL(None).mincore(ctypes.c_void_p(start), ctypes.c_size_t(len(mapping)), states) == 0
    return sum(state & 1 for state in states.raw) * mmap.PAGESIZE // MIB


@case("B2561")
def what_has_been_read_ahead_follows_another_nodes_changes(cluster: Cluster, a: Path, b: Path) -> Verdict:
    contents, file = filled(b / "f", 128), os.open(a / "f", os.O_RDONLY)
    found = read(file, 64)
    is_ahead = soon(lambda: cached_mib(file) >= 72, 20)
    cached = cached_mib(file)
    with (b / "f").open("r+b") as other:
        for at in range(64 * MIB, 128 * MIB, MIB + 1000):
            contents[at : at + 3] = b"new"
            os.pwrite(other.fileno(), b"new", at)
        other.truncate(100 * MIB + 5)
    os.close(os.open(a / "f", os.O_RDONLY))
    is_right = found + read(file, 64) == contents[: 100 * MIB + 5]
    return is_ahead and is_right, f"{cached} MiB were cached after 64; right: {is_right}"


@case("B2561")
def a_job_that_stops_reading_leaves_its_mount_free(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """It ends just as the helper has been sent."""
    filled(b / "f", 96)
    file = os.open(a / "f", os.O_RDONLY)
    read(file, 50)
    os.close(file)
    unmounted = subprocess.run(["umount", a], capture_output=True, text=True, check=False)
    return unmounted.returncode == 0, unmounted.stderr or "it was unmounted"


@case("B2561")
def a_store_into_a_stream_commits_only_its_own_bytes(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """The first half has been read and the second written, a MiB at a time. Both nodes then store to the same pages."""
    contents, files = filled(b / "f", 16), [os.open(at / "f", os.O_RDWR) for at in (a, b)]
    read(files[0], 8)
    for at in range(8 * MIB, 16 * MIB, MIB):
        contents[at : at + MIB] = contents[at - MIB // 2 : at + MIB // 2]
        os.write(files[0], contents[at : at + MIB])
    os.fsync(files[0])
    mappings = [mmap.mmap(file, 0) for file in files]
    for node, mapping in enumerate(mappings):
        for at in range(100 * node, 16 * MIB, 75 * mmap.PAGESIZE):
            mapping[at] = contents[at] = contents[at] ^ 1
    for mapping in reversed(mappings):
        mapping.flush()
    are_right = [(at / "f").read_bytes() == contents for at in (a, b)]
    return all(are_right), f"right on each node: {are_right}"


def stride(file: int, job: int, pieces: int) -> None:
    for at in range(job * 64, pieces * 256, 256):
        fcntl.lockf(file, fcntl.LOCK_EX, 64, at)
        os.pwrite(file, bytes([1 + job]) * 64, at)
        fcntl.lockf(file, fcntl.LOCK_UN, 64, at)


@case("C2562")
def locks_that_are_taken_ahead_refuse_nobody(cluster: Cluster, a: Path, b: Path) -> Verdict:
    files, refused = [os.open(at / "f", os.O_RDWR | os.O_CREAT) for at in (a, b)], 0
    for pieces in range(20, 40, 2):
        stride(files[0], 0, pieces)
        refused += fails(fcntl.lockf, files[1], fcntl.LOCK_EX | fcntl.LOCK_NB, 64, (pieces + 1) * 256)
        fcntl.lockf(files[1], fcntl.LOCK_UN)
    return refused == 0, f"{refused} of 10 were refused"


@case("C2562")
def jobs_that_stride_over_the_same_pieces_exclude_each_other(cluster: Cluster, a: Path, b: Path) -> Verdict:
    def count(path: Path) -> None:
        file = os.open(path, os.O_RDWR)
        for at in range(0, 200 * 16, 16):
            fcntl.lockf(file, fcntl.LOCK_EX, 1, at)
            os.pwrite(file, bytes([os.pread(file, 1, at)[0] + 1]), at)
            fcntl.lockf(file, fcntl.LOCK_UN, 1, at)

    (a / "f").write_bytes(bytes(200 * 16))
    jobs = [start(count, at / "f") for at in (a, a, b, b)]
    for job in jobs:
        job.join(300)
    end(*jobs)
    counts = set((a / "f").read_bytes()[::16])
    return counts == {4}, f"the counts are {counts}"
