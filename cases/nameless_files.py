"""An open file with no name is kept through an eviction, or its node stops."""

import multiprocessing
import os
import signal
import time

from durable import evict
from locks import start
from rig import await_inodes, case
from stops import STOPPED, eventually, state


@case("A1101")
def a_mount_stops_if_an_eviction_takes_an_open_file(cluster, a, _):
    is_synced = multiprocessing.Event()

    def job():
        file = os.open(a, os.O_TMPFILE | os.O_RDWR)
        os.write(file, b"result")
        os.fsync(file)
        is_synced.set()
        time.sleep(600)

    start(job)
    assert is_synced.wait(120)
    await_inodes(cluster, 2)
    node = cluster.mounts[a]
    node.send_signal(signal.SIGSTOP)
    evict(cluster, node.pid)
    await_inodes(cluster, 1)
    node.send_signal(signal.SIGCONT)
    has_stopped = eventually(lambda: state(cluster, a)[0] == STOPPED)
    return has_stopped, f"the mount says `{state(cluster, a)[1]}`"
