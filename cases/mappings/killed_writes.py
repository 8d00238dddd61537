"""A job that is killed in a write through the page cache, whose bytes the kernel has by then put in a page."""

import fcntl
import mmap
import multiprocessing
import os
import signal
import subprocess
from pathlib import Path

from library.rig import case, create, staged
from library.waiting import soon

PLACE = slice(100, 103)


def is_traced(pid):
    return "TracerPid:\t0\n" not in Path(f"/proc/{pid}/status").read_text()


@case("B2701")
def a_killed_write_to_a_mapped_page_does_not_land_after_its_lock_has_gone(cluster, a, b):
    """The mount is slow to read its requests, so the kernel takes this one back."""
    (a / "table").write_bytes(b"old " * 1024)
    mapping, (ours, theirs) = mmap.mmap(create(a / "table"), 4096), multiprocessing.Pipe()

    def write():
        fcntl.lockf(create(a / "lock"), fcntl.LOCK_EX)
        table = create(a / "table")
        os.pwrite(table, b"old", 200)
        theirs.send(None)
        theirs.recv()
        os.pwrite(table, b"new", PLACE.start)
        signal.pause()

    (job := multiprocessing.Process(target=write, daemon=True)).start()
    assert ours.poll(60)
    mapping[:1] = b"1"
    mount = cluster.mounts[a].pid
    slow = ["strace", "-fqqo/dev/null", f"-p{mount}", "-etrace=read", "-einject=read:delay_enter=500000"]
    with subprocess.Popen(slow, stderr=subprocess.DEVNULL) as tracer:
        soon(lambda: is_traced(mount))
        ours.send(None)
        is_in_the_page = soon(lambda: mapping[PLACE] == b"new")
        job.kill()
        tracer.terminate()
    job.join()
    staged(is_in_the_page, "the write never began")
    fcntl.lockf(create(b / "lock"), fcntl.LOCK_EX)
    first = (b / "table").read_bytes()[PLACE]
    mapping[:1] = b"2"
    mapping.flush()
    then = (b / "table").read_bytes()[PLACE]
    return first == then, f"the lock's next holder read {first}, and after another job's store elsewhere {then}"
