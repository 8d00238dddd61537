"""A job keeps many files open that it could have mapped."""

import mmap
import os
import time

from library.commands import pinned
from library.mounts import children, denying, mount_by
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

    def threads():
        return sum(len(os.listdir(f"/proc/{pid}/task")) for pid in children(cluster.mounts[c].pid, "helper"))

    with rank_1_stopped(cluster):
        until, most = time.monotonic() + 9, 0
        while time.monotonic() < until:
            most = max(most, threads())
            time.sleep(0.1)
        mapping[0] = ord("1")
        # The kernel by itself would take 30 s.
        is_seen = soon(lambda: (b / "near").read_bytes() == b"1", 25)
    return most < 100 and is_seen, f"the helper had {most} threads, and a store on rank 0 was seen: {is_seen}"
