"""A drain must not wait for room while it keeps the files whose deletion would make some."""

import os
import signal
import time

from library.rig import MIB, case, fails, on, staged, sync
from library.space import disk, free, leave, start
from library.waiting import soon


@case("D1753")
@on(disk("400M"))
def a_drain_of_an_emptied_rank_lets_a_full_store_be_emptied(cluster, a, b):
    (a / "d").mkdir()
    cluster.run("pin", "/d", 1).check_returncode()
    for number in range(10):
        (a / f"d/{number}").write_bytes(os.urandom(8 * MIB))
    sync(a / "d")
    cluster.run("pin", "/d", 0).check_returncode()
    leave(cluster, -2 * MIB)
    assert soon(lambda: fails(os.mkdir, a / os.urandom(4).hex()))
    time.sleep(3)
    start(cluster, "rank", "drain", 1)
    time.sleep(8)
    before = free(cluster)
    for number in range(10):
        (b / f"d/{number}").unlink()
    return soon(lambda: free(cluster) > before + 60, 90), f"{before} MiB were free, and then {free(cluster)}"


@case("D1756")
@on(disk("800M"))
def a_large_file_that_is_half_moved_is_freed_on_a_full_store(cluster, a, b):
    (a / "d").mkdir()
    cluster.run("pin", "/d", 1).check_returncode()
    with open(a / "d/large", "wb", buffering=0) as file:
        file.write(os.urandom(120 * MIB))
        for chunk in range(100, 8000):
            os.pwrite(file.fileno(), os.urandom(3000), chunk * 4 * MIB)
        os.fsync(file.fileno())
    time.sleep(3)
    holder, before = cluster.status()["ranks"][1]["pid"], free(cluster)
    start(cluster, "rank", "drain", 1)
    while free(cluster) > before - 3:
        os.kill(holder, signal.SIGCONT), time.sleep(0.005)
        os.kill(holder, signal.SIGSTOP), time.sleep(0.005)
    # Its successor finds the store full.
    leave(cluster, -2 * MIB)
    os.kill(holder, signal.SIGKILL)
    assert soon(lambda: "more room in the store" in str(cluster.status()["ranks"][1]["status"]), 120)
    staged(cluster.status()["ranks"][1]["status"]["counters"]["inodes"] > 0, "the file has moved already")
    before = free(cluster)
    (b / "d/large").unlink()
    return soon(lambda: free(cluster) > before + 60, 90), f"{before} MiB were free, and then {free(cluster)}"
