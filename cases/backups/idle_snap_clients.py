"""The clients that a mount makes for `.snap`, and closes once they are idle."""

import os
import signal
import subprocess
import time

from library.rig import case


@case("F652")
def a_read_under_snap_before_an_outage_holds_up_no_purge(cluster, a, _):
    (a / "old").write_text("old")
    os.utime(a / "old", (0, 0))
    cluster.run("snapshot", "create", "past").check_returncode()
    time.sleep(1)
    status = cluster.status()
    assert (a / ".snap/past/old").read_text() == "old"
    time.sleep(1)
    for server in status["ranks"] + status["standbys"]:
        os.kill(server["pid"], signal.SIGKILL)
    # The snapshot's client is closed after 5 to 10 s, and tries for 2 s to end its sessions.
    time.sleep(14)
    cluster.run("up").check_returncode()
    try:
        cluster.run("find", "/", "--older-than", "30d", "--delete", timeout=120).check_returncode()
    except subprocess.TimeoutExpired as late:
        return False, late.stderr
    # Counters come with the next beacon.
    time.sleep(2)
    evictions = sum(rank["status"]["counters"]["evictions_total"] for rank in cluster.status()["ranks"])
    return evictions == 0 and not (a / "old").exists(), f"the purge ended, after {evictions} evictions"
