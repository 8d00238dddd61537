"""The lease on a file's pages: what a node's jobs share, and what a change on another node costs."""

import fcntl
import mmap
import multiprocessing
import os
import signal
import threading
import time
from pathlib import Path

from library.rig import MIB, as_user, by_hand, case, create


def counters(mount):
    pairs = (pair.split("=") for pair in os.getxattr(mount, "system.rankfs.counters").decode().split())
    return {name: int(count) for name, count in pairs}


def read_all(path):
    buffer = bytearray(MIB)
    with open(path, "rb", buffering=0) as file:
        while file.readinto(buffer):
            pass


def map_all(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert not any(mapping[at] == 0 for at in range(0, len(mapping), mmap.PAGESIZE))


def bytes_answered(cluster, mount):
    """All that the mount's process has written, which is nearly all its answers to the kernel."""
    lines = Path(f"/proc/{cluster.mounts[mount].pid}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["wchar"])


def fill(path, size, step=MIB):
    with open(path, "wb", buffering=0) as file:
        file.writelines(b"x" * step for _ in range(size // step))


@case("B240")
def jobs_fetch_a_file_once_between_them(cluster, a, b, size=64 * MIB):
    """Four jobs read a file and four map it. Then it is read again."""
    fill(b / "f", size)
    before = bytes_answered(cluster, a)
    jobs = [multiprocessing.Process(target=work, args=[a / "f"]) for work in [read_all, map_all] * 4]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join()
    between = bytes_answered(cluster, a)
    read_all(a / "f")
    first, again = (between - before) / size, (bytes_answered(cluster, a) - between) / size
    is_well = 1 <= first < 1.1 and again < 0.01 and not any(job.exitcode for job in jobs)
    return is_well, f"the mount served the file {first:.2f} times to eight jobs, and {again:.2f} times after that"


@case("B240")
@by_hand
def reading_again_is_as_fast_as_on_a_local_disk(cluster, a, b):
    """The same with 2 GiB. Then the file and a local copy are read in turn, five times.

    The copy is written a page at a time, so that it is cached in single pages, as all of FUSE's files are.
    """

    def seconds_to_read(path):
        began = time.monotonic()
        read_all(path)
        return time.monotonic() - began

    is_shared, seen = jobs_fetch_a_file_once_between_them(cluster, a, b, 2048 * MIB)
    fill(local := cluster.folder / "local", 2048 * MIB, mmap.PAGESIZE)
    ours, theirs = (sorted(times)[2] for times in zip(*[map(seconds_to_read, [a / "f", local]) for _ in range(5)]))
    asked_before = counters(a)["requests"]
    with open(a / "f", "rb", buffering=0) as file:
        before, buffer = counters(a)["trips"], bytearray(MIB)
        for _ in range(2048):
            file.readinto(buffer)
        after = counters(a)["trips"]
        requests = after - before - (counters(a)["trips"] - after)
    # The node's cache lease may have run out before the `open`, and again during the reads.
    asked = counters(a)["requests"] - asked_before
    is_well = is_shared and ours < 1.5 * theirs and requests <= 0 and asked <= 2
    return is_well, f"{seen}; that took {ours:.2f} s against {theirs:.2f} s, {requests} trips and {asked} requests"


@case("B240")
def an_open_descriptor_and_a_closed_file_see_another_nodes_change(cluster, a, b):
    """The change keeps the size and the mtime."""
    seen = []
    for keeps_it_open in (True, False):
        (b / "f").write_bytes(b"old")
        file = os.open(a / "f", os.O_RDONLY)
        assert os.read(file, 3) == b"old"
        if not keeps_it_open:
            os.close(file)
        times = (b / "f").stat()
        with open(b / "f", "r+b") as other:
            other.write(b"new")
        os.utime(b / "f", ns=(times.st_atime_ns, times.st_mtime_ns))
        seen.append(os.pread(file, 3, 0) if keeps_it_open else (a / "f").read_bytes())
        (b / "f").unlink()
    return seen == [b"new"] * 2, f"they gave {seen}"


@case("B240")
def a_stopped_reader_delays_a_writer_once_and_then_reads_the_new_bytes(cluster, a, b):
    """A mount has the pages of ten files, and is stopped while another changes them all."""
    names = [str(n) for n in range(10)]
    for name in names:
        (b / name).write_bytes(b"old")
        os.read(os.open(a / name, os.O_RDONLY), 3)
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    began = time.monotonic()
    for name in names:
        (b / name).write_bytes(b"new")
    took = time.monotonic() - began
    cluster.mounts[a].send_signal(signal.SIGCONT)
    seen = {(a / name).read_bytes() for name in names}
    return seen == {b"new"} and took < 8, f"the writes took {took:.1f} s, and the files then had {seen}"


@case("B240")
@by_hand
def leased_files_that_have_grown_hold_up_no_other_open(cluster, a, b):
    """A user locks 520 files on which it has the kernel's leases, and which another node has lengthened."""

    def user():
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        files = [create(a / str(n)) for n in range(520)]
        for n, file in enumerate(files):
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            (b / str(n)).write_text("longer")
        for file in files:
            threading.Thread(target=fcntl.flock, args=(file, fcntl.LOCK_SH)).start()
        is_ready.set()
        time.sleep(90)

    a.chmod(0o777)
    create(a / "log")
    is_ready = multiprocessing.Event()
    locker = as_user(user)
    is_ready.wait(60)
    time.sleep(3)
    (b / "log").write_text("longer")
    began = time.monotonic()
    (a / "log").read_text()
    took = time.monotonic() - began
    locker.kill()
    return took < 1, f"another user's open waited {took:.2f} s"


@case("B240")
def a_seek_to_the_end_follows_another_nodes_resizing(cluster, a, b):
    """The kernel holds the file's lock during that call, so the mount must not wait for it."""
    ours, theirs, sizes = create(a / "f"), create(b / "f"), [9000, 100, 5000, 0] * 5
    found, began = [], time.monotonic()
    for size in sizes:
        os.pread(ours, 1, 0)
        os.ftruncate(theirs, size)
        found.append(os.lseek(ours, 0, os.SEEK_END))
    took = time.monotonic() - began
    return found == sizes and took < 15, f"twenty seeks took {took:.1f} s, and began with {found[:4]}"
