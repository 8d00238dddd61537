"""A job that is killed in a write through the page cache, whose bytes the kernel has by then put in a page."""

import fcntl
import mmap
import multiprocessing
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from library.processes import start
from library.rig import MIB, case, create, staged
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


@case("B2701")
def a_strangers_kill_drops_no_page_that_a_device_is_filling(cluster, a, b):
    """A thread that has ended has written the page before those, so the kernel might have gone on to them."""

    def be_killed_with_a_lock():
        may_begin.wait()
        fcntl.flock(create(a / "lock"), fcntl.LOCK_EX)
        os.kill(os.getpid(), signal.SIGKILL)

    may_begin = multiprocessing.Event()
    stranger = start(be_killed_with_a_lock)
    size, device = MIB // 4, cluster.mount("device")
    (b / "input").write_bytes(b"i" * size), (b / "output").write_bytes(bytes(4096 + size))
    source, output = os.open(device / "input", os.O_RDONLY | os.O_DIRECT), create(a / "output")
    (writing := threading.Thread(target=os.pwrite, args=(output, b"h" * 4096, 0))).start(), writing.join()
    mapping = mmap.mmap(output, size, offset=4096)
    cluster.mounts[device].send_signal(signal.SIGSTOP)
    (reading := threading.Thread(target=os.preadv, args=(source, [mapping], 0))).start()
    time.sleep(1), may_begin.set(), stranger.join(60)
    fcntl.flock(create(b / "lock"), fcntl.LOCK_EX)
    cluster.mounts[device].send_signal(signal.SIGCONT)
    reading.join(), mapping.flush()
    lost = size - (b / "output").read_bytes().count(b"i")
    return not lost, f"{lost} bytes were lost"
