"""The mount's helper is stuck, dead or short of threads."""

import mmap
import multiprocessing
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from library.commands import pinned
from library.files import save
from library.limits import helpers_threads, mount_with_a_limit, room_for_tasks, write_ones
from library.mounts import children, helper_holder
from library.processes import end, start, within
from library.rig import MIB, become, case, create, expected_to_fail, on
from library.servers import rank_1_stopped

# Beyond 256 MiB of pages that can be stored to, the mount has the oldest evicted.
BEYOND_THE_BOUND = 280 * MIB


def opened_and_cut(node, other, name):
    """Returns a descriptor whose size only the helper can lower, and a call that makes it do so."""
    (other / name).write_bytes(b"x" * 60_000)
    file = os.open(node / name, os.O_RDONLY)
    assert os.pread(file, 60_000, 0) == b"x" * 60_000
    return file, lambda: os.truncate(other / name, 5000)


@case("G3100")
def a_helper_that_takes_no_errands_holds_up_no_other_job(cluster, a, b):
    """Every other page of a mapping is to be evicted, which makes an errand that is longer than a pipe or a socket holds."""
    hold_helper, far, pages = helper_holder(cluster, a, seconds=600), 1 << 40, 14_000
    write_ones(b / "table", BEYOND_THE_BOUND), os.truncate(b / "table", far + 2 * pages * mmap.PAGESIZE)
    file = create(a / "table")
    scattered = mmap.mmap(file, 0, offset=far)
    scattered.madvise(mmap.MADV_RANDOM), scattered[:: 2 * mmap.PAGESIZE], hold_helper()
    read = within(120, lambda: sum(len(os.pread(file, MIB, at)) for at in range(0, BEYOND_THE_BOUND, MIB)))
    saved = within(30, save, a / "other")
    return (read, saved) == (BEYOND_THE_BOUND, "worked"), f"the job read {read}, and another job's save {saved}"


@case("G3100")
@on(lambda _: ["--standbys", 0])
def evictions_at_a_silent_rank_take_few_threads_and_hold_up_no_other_errand(cluster, a, b):
    """The files are mapped, so their evictions are tried again and again. Each has a store that its rank does not take."""
    pinned(cluster, b, "far", 1), write_ones(b / "far/large", BEYOND_THE_BOUND)
    [write_ones(b / f"far/{number}", 4096) for number in range(200)]
    near, cut = opened_and_cut(a, b, "near")
    has_read, may_store = multiprocessing.Event(), multiprocessing.Event()

    def job():
        mappings = [mmap.mmap(create(a / f"far/{name}"), 0) for name in [*range(200), "large"]]
        [mapping[:: mmap.PAGESIZE] for mapping in mappings], has_read.set(), may_store.wait()
        [mapping.write(b"2") for mapping in mappings], time.sleep(600)

    def find_the_new_end():
        cut()
        return os.pread(near, 60_000, 0) == b"x" * 5000

    mapper = start(job)
    assert has_read.wait(300)
    with rank_1_stopped(cluster):
        may_store.set(), time.sleep(4)
        threads = helpers_threads(cluster, a)
        found = within(20, find_the_new_end)
    end(mapper)
    return threads < 100 and found is True, f"the helper had {threads} threads, and a read at rank 0 was right: {found}"


def keep_writing(path):
    """Each write makes the kernel drop the attributes that it has asked for, and disbelieve a short read."""
    file = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(file, b"x", 10)


def cut_beside_a_writer(node, other, name):
    file, cut = opened_and_cut(node, other, name)
    writer = start(keep_writing, node / name)
    time.sleep(0.05), cut()
    read = os.pread(file, 60_000, 0)
    end(writer), os.close(file)
    return read == b"x" * 5000


@case("B3101")
def no_read_shows_zeros_while_no_thread_can_start(cluster, _, b):
    node = mount_with_a_limit(cluster, "c")
    with room_for_tasks(cluster):
        wrong = sum(not cut_beside_a_writer(node, b, f"file{number}") for number in range(30))
    return not wrong, f"{wrong} of 30 reads were wrong"


@case("B3101")
@expected_to_fail
def no_read_shows_zeros_while_the_helper_is_dead_and_cannot_start(cluster, _, b):
    node, wrong = mount_with_a_limit(cluster, "c"), 0
    for number in range(4):
        with ThreadPoolExecutor() as pool, room_for_tasks(cluster):
            [os.kill(pid, signal.SIGKILL) for pid in children(cluster.mounts[node].pid, "helper")]
            reading = pool.submit(cut_beside_a_writer, node, b, f"file{number}")
            wait([reading], timeout=2)
        wrong += not reading.result()
    return not wrong, f"{wrong} of 4 reads were wrong"


@case("H3102")
def a_new_mode_decides_while_no_thread_can_start(cluster, _, b):
    node, (near, far), wrong = mount_with_a_limit(cluster, "c"), multiprocessing.Pipe(), 0
    (b / "file").write_bytes(b"x" * 5000)

    def stranger():
        become(5001)
        while far.recv():
            far.send(os.access(node / "file", os.R_OK))

    jobs = [start(keep_writing, node / "file"), start(keep_writing, node / "file"), start(stranger)]
    with room_for_tasks(cluster):
        for may_read in [False, True] * 30:
            (b / "file").chmod(0o644 if may_read else 0o600), near.send(True)
            wrong += not near.poll(120) or near.recv() != may_read
    end(*jobs)
    return not wrong, f"{wrong} of 60 answers were by the old mode"
