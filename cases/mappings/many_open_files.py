"""A job keeps many files open that it could have mapped."""

import fcntl
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from library.commands import pinned
from library.limits import helpers_threads
from library.mounts import denying, mount_by
from library.rig import case, create, on
from library.servers import rank_1_stopped
from library.waiting import soon


@case("B2443")
@on(lambda _: ["--standbys", 0])
def files_that_may_be_mapped_take_few_threads_and_hold_up_no_other_rank(cluster, _, b):
    """The search for mappings fails, as it does on a busy node. So every file is written back, and those on rank 1 wait."""
    pinned(cluster, b, "far", 1), (b / "near").write_bytes(b"0")
    [(b / f"far/{number}").write_bytes(b"x") for number in range(300)]
    c = mount_by(cluster, "c", denying(cluster, "maps"))
    mapping = mmap.mmap(create(c / "near"), 0)
    [os.pread(create(c / f"far/{number}"), 1, 0) for number in range(300)]

    with rank_1_stopped(cluster):
        until, most = time.monotonic() + 9, 0
        while time.monotonic() < until:
            most = max(most, helpers_threads(cluster, c))
            time.sleep(0.1)
        mapping[0] = ord("1")
        # The kernel by itself would take 30 s.
        is_seen = soon(lambda: (b / "near").read_bytes() == b"1", 25)
    return most < 100 and is_seen, f"the helper had {most} threads, and a store on rank 0 was seen: {is_seen}"


@case("B2800")
@on(lambda _: ["--standbys", 0])
def unlocks_beside_many_files_take_few_threads_and_pass_every_store_on(cluster, a, b):
    """Each unlock has all the job's files written back. They are on rank 1, which is stopped, so that the errands gather."""
    pinned(cluster, b, "far", 1)
    [(b / f"far/{number}").write_bytes(b"0") for number in range(150)]
    locks = [create(a / f"lock{number}") for number in range(4)]
    [fcntl.flock(lock, fcntl.LOCK_EX) for lock in locks]
    files = [create(a / f"far/{number}") for number in range(150)]
    mappings = [mmap.mmap(file, 0) for file in files]
    [mapping.write(b"1") for mapping in mappings]
    with ThreadPoolExecutor(len(locks)) as pool:
        with rank_1_stopped(cluster):
            unlocks = [pool.submit(fcntl.flock, lock, fcntl.LOCK_UN) for lock in locks]
            until, most = time.monotonic() + 3, 0
            while time.monotonic() < until:
                most = max(most, helpers_threads(cluster, a))
                time.sleep(0.1)
        [unlock.result() for unlock in unlocks]
    unseen = sum((b / f"far/{number}").read_bytes() != b"1" for number in range(150))
    return most < 100 and not unseen, f"the helper had {most} threads, and {unseen} stores were not seen"
