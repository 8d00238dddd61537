"""What a later sync must wait for outlives the mount's process."""

import ctypes
import mmap
import multiprocessing
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from library.limits import SPILLS, map_and_spill, mount_with_a_disk, write_ones
from library.mappings import first_page_of
from library.mounts import PATIENT, ask
from library.processes import start
from library.rig import case, create, staged
from library.syscalls import libc


@case("A3114")
def a_sync_after_a_replacement_waits_for_another_nodes_old_page(cluster, _, b):
    """That node is writing the page back, which its stalled disk makes slow. So our store is let past it, and only our sync waits."""
    (node, fault), (ours, theirs) = mount_with_a_disk(cluster), multiprocessing.Pipe()
    write_ones(b / "table", SPILLS)

    def other_job():
        mapping = map_and_spill(cluster, node, create(node / "table"))
        time.sleep(1), theirs.send(None), theirs.recv()
        mapping[7] = 2
        theirs.send(None), mapping.flush()

    # A child that is started later would close our descriptor, and so wait for the same page.
    may_replace = multiprocessing.Event()
    replacing = start(lambda: may_replace.wait() and sys.exit(ask(cluster, b, *PATIENT).wait()))
    other = start(other_job)
    assert ours.poll(300)
    ours.recv(), fault.symlink_to("stall"), ours.send(None), ours.recv(), time.sleep(0.5)
    with ThreadPoolExecutor() as pool:
        try:
            page = first_page_of(file := create(b / "table"))
            ctypes.memset(page + 100, 3, 1), libc.munmap(ctypes.c_void_p(page), mmap.PAGESIZE)
            may_replace.set(), replacing.join(120)
            assert replacing.exitcode == 0, "it was not replaced"
            was_early = bool(wait([syncing := pool.submit(os.fsync, file)], timeout=2).done)
            staged(other.is_alive(), "the other node's write-back did not wait")
        finally:
            fault.unlink()
    syncing.result(), other.join(120)
    found = os.pread(file, 101, 0)[7::93]
    return (was_early, found) == (False, b"\2\3"), f"the sync returned early: {was_early}, and the stores gave {found}"
