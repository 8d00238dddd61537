"""When a node that is cut off is evicted, and how one comes back that has stopped. They need `nft`."""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from library.network import cut, mend, mount_in_group
from library.processes import outcome_within as outcome
from library.rig import MIB, by_hand, case, create, sync
from library.waiting import soon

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


@case("A315")
@by_hand
def change_that_a_paused_mount_was_about_to_send_does_not_outlast_its_lock(cluster, a, b):
    """The lock and the file have different ranks. `strace` often makes the pause begin just before a request leaves."""
    (a / "data").mkdir()
    cluster.run("pin", "/data", 1).check_returncode()
    (a / "data/result").touch()
    program = """import fcntl, os
fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
result = os.open("data/result", os.O_RDONLY)
print(flush=True)
while True: os.setxattr(result, "user.state", b"stale")"""
    job = subprocess.Popen(["python3", "-c", program], cwd=a, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    job.stdout.readline(), time.sleep(1)
    mount, calls = cluster.mounts[a], "sendto,sendmsg"
    delay = ["strace", "-fqqo/dev/null", f"-p{mount.pid}", f"-etrace={calls}", f"-einject={calls}:delay_enter=300s"]
    with subprocess.Popen(delay) as tracer:
        assert soon(lambda: "TracerPid:\t0" not in Path(f"/proc/{mount.pid}/status").read_text())
        time.sleep(1)
        mount.send_signal(signal.SIGSTOP)
        fcntl.flock(create(b / "lock"), fcntl.LOCK_EX)
        os.setxattr(b / "data/result", "user.state", b"new")
        sync(b / "data/result")
        time.sleep(5)
        tracer.kill()
    mount.send_signal(signal.SIGCONT)
    job.wait(60), time.sleep(2)
    found = os.getxattr(b / "data/result", "user.state").decode()
    return found == "new", f"the next holder's result reads {found!r}"


@case("G300")
def status_is_healthy_a_minute_after_a_takeover_beside_a_dead_client(cluster, a, b):
    cluster.mounts[a].kill()
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    cluster.run("up", "--ranks", 2, "--standbys", 2)
    time.sleep(65)
    said = cluster.run("status").stdout.split("\n\n")[-1].strip()
    return said.startswith("healthy"), said
