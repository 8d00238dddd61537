"""What plain reads show while another node truncates their file, or stores to it."""

import ctypes
import itertools
import mmap
import multiprocessing
import os
import random
import signal
import subprocess
import time

from library.mounts import helper_below
from library.rig import MIB, by_hand, case, expected_to_fail, sync
from library.syscalls import is_misread, kernels_size
from library.trips import trips
from library.waiting import soon

SECONDS = 15


def zeros_beside_truncations(reading, writing, also_appends=False, also_seeks=False):
    """Four files have no hole. Each is lengthened and cut again and again, and has four readers."""
    end = time.monotonic() + SECONDS
    reads, wrong = multiprocessing.Value("l"), multiprocessing.Value("l")

    def read(file):
        if also_seeks and file % 2:
            os.lseek(file, 0, os.SEEK_END)
        is_wrong = is_misread(file)
        with reads.get_lock():
            reads.value += 1
            wrong.value += is_wrong

    def resize(file):
        os.write(file, b"x" * 3000)
        os.fsync(file)
        os.ftruncate(file, random.randrange(100, 1000))

    def append(file):
        os.write(file, b"y" * 50)
        time.sleep(0.02)

    def repeat(step, file):
        while time.monotonic() < end:
            step(file)

    steps = []
    for name in "0123":
        (writing / name).write_bytes(b"x" * 1000)
        steps += zip(itertools.repeat(read), [os.open(reading / name, os.O_RDONLY) for _ in range(4)])
        steps.append((resize, os.open(writing / name, os.O_WRONLY | os.O_APPEND)))
        if also_appends:
            steps.append((append, os.open(reading / name, os.O_WRONLY | os.O_APPEND)))
    jobs = [multiprocessing.Process(target=repeat, args=step) for step in steps]
    for job in jobs:
        job.start()
    for job in jobs:
        job.join()
    is_well = reads.value and not wrong.value and not any(job.exitcode for job in jobs)
    return is_well, f"{wrong.value} of {reads.value} reads failed or had zeros"


def is_size_lowered(a, b, meanwhile=lambda: None):
    """The reader asks for nothing meanwhile, so only the truncation itself can have told its kernel."""
    (b / "f").write_bytes(b"x" * 3000)
    os.pread(file := os.open(a / "f", os.O_RDONLY), 3000, 0)
    meanwhile()
    with open(b / "f", "ab") as log:
        log.write(b"y")
    os.truncate(b / "f", 100)
    end = time.monotonic() + 20
    while kernels_size(file) != 100 and time.monotonic() < end:
        time.sleep(0.01)
    return kernels_size(file) == 100, f"the kernel's size is {kernels_size(file)}"


@case("B380")
def a_truncation_lowers_the_size_of_a_node_that_has_no_pages(cluster, a, b):
    return is_size_lowered(a, b)


@case("B381")
def a_truncation_lowers_the_size_on_a_detached_mount(cluster, a, b):
    return is_size_lowered(a, b, lambda: subprocess.run(["umount", "--lazy", a], check=True))


@case("B380")
def a_node_that_slept_through_a_truncation_reads_no_zeros(cluster, a, b):
    """When it wakes, a read has the last page locked, and an append has the file locked and waits for that page."""
    (b / "f").write_bytes(b"x" * 3000)
    file, log = os.open(a / "f", os.O_RDONLY), os.open(a / "f", os.O_WRONLY | os.O_APPEND)
    steps = [lambda: os._exit(is_misread(file, 3000)), lambda: os.write(log, b"y")]
    jobs = [multiprocessing.Process(target=step) for step in steps]
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    try:
        os.truncate(b / "f", 100)
        for job in jobs:
            job.start()
            time.sleep(0.5)
    finally:
        cluster.mounts[a].send_signal(signal.SIGCONT)
    for job in jobs:
        job.join()
    codes, contents = [job.exitcode for job in jobs], (a / "f").read_bytes()
    return codes == [0, 0] and contents == b"x" * 100 + b"y", f"the jobs gave {codes}, and left {len(contents)} bytes"


def read_beside_two_truncations(cluster, a, b, meanwhile=lambda: None):
    """The read has its page locked, and waits for the store. Its node's truncation has the file locked, and waits for that page.
    So the other node's is missed. Returns whether the read went wrong, and how many requests the mount got before it ended."""
    (b / "f").write_bytes(b"x" * MIB), sync(b / "f"), os.truncate(b / "f", 3000)
    file = os.open(a / "f", os.O_RDONLY)
    pool, away = cluster.folder / "cluster/store/data", cluster.folder / "away"
    pool.rename(away)
    (job := multiprocessing.Process(target=lambda: os._exit(is_misread(file, 3000)))).start()
    job.join(1)
    multiprocessing.Process(target=os.truncate, args=(a / "f", 2000)).start()
    assert soon(lambda: kernels_size(file) == 2000)
    os.truncate(b / "f", 1000)
    assert job.is_alive()
    meanwhile()
    before = trips(a)
    away.rename(pool), job.join()
    return job.exitcode != 0, trips(a) - before


@case("B1601")
def a_read_does_not_wait_for_a_truncation_that_waits_for_it(cluster, a, b):
    """Each of the mount's looks at the kernel's size is a request, and it used to make 15,000 for each of two tries."""
    _, requests = read_beside_two_truncations(cluster, a, b)
    return requests < 30_000, f"it ended after {requests} requests"


@case("B380")
@expected_to_fail
def a_read_fails_if_its_node_cannot_take_the_smaller_size(cluster, a, b):
    is_wrong, _ = read_beside_two_truncations(cluster, a, b)
    return not is_wrong, f"it failed or had zeros: {is_wrong}"


@case("B2004")
def a_killed_helper_is_replaced_while_one_of_its_threads_waits_for_a_lock(cluster, a, b):
    """Only a helper can lower the size of the second file."""
    (b / "other").write_bytes(b"x" * 3000)
    other, sizes, outcomes = os.open(a / "other", os.O_RDONLY), itertools.count(2999, -1), []

    def is_lowered():
        os.pread(other, 1, 0)
        os.truncate(b / "other", size := next(sizes))
        return soon(lambda: kernels_size(other) == size, 1)

    def kill_the_helper():
        os.kill(helper_below(cluster.mounts[a].pid), signal.SIGKILL)
        began = time.monotonic()
        outcomes.append(soon(is_lowered, 25) and time.monotonic() - began < 25)

    read_beside_two_truncations(cluster, a, b, kill_the_helper)
    return outcomes == [True], f"another file's size was lowered meanwhile: {outcomes[0]}"


@case("B241")
def a_seek_does_not_wait_for_its_own_lock(cluster, a, b):
    """Another node has changed the file's size and mode."""
    (b / "f").write_bytes(b"x")
    file, times = os.open(a / "f", os.O_RDONLY), []
    for size in range(2, 7):
        os.truncate(b / "f", size), (b / "f").chmod(0o660 + size)
        began = time.monotonic()
        assert os.lseek(file, 0, os.SEEK_END) == size
        times.append(time.monotonic() - began)
    return min(times) < 1, f"the quickest of five took {min(times):.2f} s"


@case("B380")
@by_hand
def a_read_that_cannot_get_the_smaller_size_shows_no_zeros(cluster, a, b):
    """The readers' node appends too. It is by hand since a local disk can show zeros too."""
    return zeros_beside_truncations(a, b, also_appends=True)


@case("B381")
def a_read_only_mount_shows_no_zeros_beside_truncations(cluster, a, b):
    """It needs Linux 6.6."""
    (path := cluster.folder / "read-only").mkdir()
    command = [*cluster.command, "mount", "--foreground", "-o", "ro", path]
    cluster.mounts[path] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not path.is_mount():
        assert cluster.mounts[path].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return zeros_beside_truncations(path, b)


@case("B383")
@by_hand
def a_seek_to_the_end_leaves_no_zeros_in_the_pages(cluster, a, b):
    """Some readers seek to the end first, as `tail` does. It is by hand since a local disk can show zeros too."""
    return zeros_beside_truncations(a, b, also_seeks=True)


@case("B382")
def stores_are_seen_after_munmap_beside_another_nodes_stores(cluster, a, b):
    """Both nodes keep storing to other pages of the file. It needs a kernel whose `munmap` waits for its write-back."""
    page, end = mmap.PAGESIZE, time.monotonic() + 5
    (a / "f").write_bytes(b"x" * 4 * page)

    def keep_storing(mount, at):
        mapping = mmap.mmap(os.open(mount / "f", os.O_RDWR), 0)
        while time.monotonic() < end:
            mapping[at] ^= 1
            mapping.flush(at, page)
            mapping[at + 1] ^= 1
            time.sleep(0.003)

    jobs = [multiprocessing.Process(target=keep_storing, args=(m, n * page)) for n, m in enumerate([a, b, b], 1)]
    for job in jobs:
        job.start()
    # Python's own mappings keep a descriptor, whose `close` would write the page back.
    libc, rounds, stale = ctypes.CDLL(None), 0, 0
    libc.mmap.restype = ctypes.c_void_p
    while time.monotonic() < end:
        rounds += 1
        with open(a / "f", "r+b") as file:
            address = libc.mmap(None, page, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
        ctypes.memmove(address, stored := rounds.to_bytes(4, "big"), 4)
        libc.munmap(ctypes.c_void_p(address), page)
        stale += (b / "f").read_bytes()[:4] != stored
    for job in jobs:
        job.join()
    return rounds and not stale, f"the other node missed {stale} of {rounds} stores"
