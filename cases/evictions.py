"""When a node that is cut off is evicted, and how one comes back that has stopped. They need `nft`."""

import fcntl
import os
import subprocess
import time

from durable import outcome
from known import cut, mend, mount_in_group
from rig import MIB, by_hand, case, create

GROUP = 7001


def outlive_a_cut(seconds, cluster, b):
    """A job has a lock, unsynced writes, a deleted file open and a call under way. Others keep deleting files."""
    c, data = mount_in_group(cluster, "c", GROUP), os.urandom(16 * MIB)
    lock, output, scratch = (create(c / name) for name in ("lock", "output", "scratch"))
    os.write(scratch, data[:MIB]), os.fsync(scratch), os.unlink(c / "scratch")
    fcntl.flock(lock, fcntl.LOCK_EX), os.write(output, data)
    cut(GROUP)
    maker, end = subprocess.Popen(["mkdir", c / "made"]), time.monotonic() + seconds
    while time.monotonic() < end:
        (b / "passing").write_bytes(b"x"), (b / "passing").unlink(), time.sleep(1)
    mend(GROUP)
    said = [
        maker.wait(120),
        outcome(os.fsync, output, within=120),
        outcome(fcntl.flock, create(b / "lock"), fcntl.LOCK_EX | fcntl.LOCK_NB, within=60),
        outcome(fcntl.flock, lock, fcntl.LOCK_UN, within=60),
    ]
    is_whole = said[1] == "ok" and (b / "output").read_bytes() == data and os.pread(scratch, MIB, 0) == data[:MIB]
    is_well = said == [0, "ok", "Resource temporarily unavailable", "ok"] and is_whole
    return is_well, f"mkdir, fsync, another's lock and the unlock gave {said}; the files are whole: {is_whole}"


@case("A300")
def a_mount_that_is_cut_off_for_a_minute_loses_nothing(cluster, a, b):
    return outlive_a_cut(65, cluster, b)


@case("A300")
@by_hand
def a_mount_that_is_cut_off_for_five_minutes_loses_nothing(cluster, a, b):
    return outlive_a_cut(300, cluster, b)
