"""What becomes of the further client through which a mount reads under `.snap`."""

import os
import signal
import subprocess
import time

from library.rig import by_hand, case, sync


def read_under_snap(cluster, mount):
    (mount / "old").write_text("x")
    os.utime(mount / "old", (0, 0)), sync(mount / "old")
    cluster.run("snapshot", "create", "past").check_returncode()
    return (mount / ".snap/past/old").open()


@case("F1904")
def a_killed_mounts_read_under_snap_holds_up_no_expiry(cluster, a, b):
    read_under_snap(cluster, a).close()
    cluster.mounts[a].kill()
    subprocess.run(["umount", "-l", a], check=False)
    time.sleep(1), a.rmdir()
    cluster.mount("a")
    try:
        return True, cluster.run("find", "/", "--older-than", "30d", "--delete", timeout=40).stderr
    except subprocess.TimeoutExpired:
        return False, "find --delete still waits after 40 s"


@case("F1904")
@by_hand
def a_reader_under_snap_goes_on_after_a_long_pause(cluster, a, b):
    """A purge has its session evicted after 45 s."""
    file = read_under_snap(cluster, a)
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    (b / "junk").touch(), (b / "junk").unlink()
    time.sleep(70)
    evictions = cluster.status()["ranks"][0]["status"]["counters"]["evictions_total"]
    cluster.mounts[a].send_signal(signal.SIGCONT)
    assert evictions == 1, evictions
    seen = [file.read(), (a / ".snap/past/old").read_text(), (a / "old").read_text()]
    return seen == ["x"] * 3, seen
