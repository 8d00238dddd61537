"""An open file with no name is kept through an eviction, or its node stops."""

import contextlib
import multiprocessing
import os
import signal
import time

from library.processes import start
from library.rig import await_inodes, case
from library.servers import STOPPED, evict, state
from library.waiting import eventually, soon


def evict_with_a_file(cluster, a, hold):
    """Evicts a node whose job has a synced file with no name, which it has passed to `hold`."""
    is_held = multiprocessing.Event()

    def job():
        file = os.open(a, os.O_TMPFILE | os.O_RDWR)
        os.write(file, b"result")
        os.fsync(file)
        hold(file)
        is_held.set()
        time.sleep(600)

    start(job)
    assert is_held.wait(120)
    await_inodes(cluster, 2)
    node = cluster.mounts[a]
    node.send_signal(signal.SIGSTOP)
    assert soon(lambda: evict(cluster, node.pid)), cluster.run("client", "list")
    await_inodes(cluster, 1)
    node.send_signal(signal.SIGCONT)


@case("A1101")
def a_mount_stops_if_an_eviction_takes_an_open_file(cluster, a, _):
    evict_with_a_file(cluster, a, lambda _: None)
    has_stopped = eventually(lambda: state(cluster, a)[0] == STOPPED)
    return has_stopped, f"the mount says `{state(cluster, a)[1]}`"


@case("A1108")
def a_mount_stops_if_an_eviction_takes_a_file_that_is_held_by_its_path(cluster, a, _):
    def hold(file):
        os.open(f"/proc/self/fd/{file}", os.O_PATH)
        os.close(file)

    evict_with_a_file(cluster, a, hold)
    # It has heard of its eviction by the end of this call.
    with contextlib.suppress(OSError):
        (a / "later").mkdir()
    has_stopped = eventually(lambda: state(cluster, a)[0] == STOPPED)
    return has_stopped, f"the mount says `{state(cluster, a)[1]}`"
