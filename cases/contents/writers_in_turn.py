"""Files that are open for writing while their job takes another file's lock."""

import fcntl
import os
import signal
import time

from library.rig import by_hand, case


@case("B503")
@by_hand
def a_lock_does_not_wait_long_for_the_rank_of_a_file_that_is_only_written(cluster, a, b):
    (a / "far").mkdir()
    cluster.run("pin", "/far", 1).check_returncode()
    time.sleep(3)
    log = os.open(a / "far/log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"line")
    os.fsync(log)
    lock, status = os.open(a / "lock", os.O_RDWR | os.O_CREAT), cluster.status()
    servers = [server["pid"] for server in (status["ranks"][1], *status["standbys"])]
    for pid in servers:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(2)
    began = time.monotonic()
    fcntl.flock(lock, fcntl.LOCK_EX)
    waited = time.monotonic() - began
    for pid in servers:
        os.kill(pid, signal.SIGCONT)
    return waited < 5, f"it waited {waited:.1f} s"
