"""How long a dead node's lock stays, whatever the servers and the other nodes do meanwhile."""

import fcntl
import os
import signal
import subprocess
import threading
import time

from library.processes import outcome_within as outcome
from library.rig import case, create

LIMIT = 60


def limp(pid, stopped, running, after=0.0):
    """Returns a function that ends it."""
    is_over = threading.Event()

    def loop():
        time.sleep(after)
        while not is_over.wait(running):
            os.kill(pid, signal.SIGSTOP), is_over.wait(stopped), os.kill(pid, signal.SIGCONT)

    (thread := threading.Thread(target=loop, daemon=True)).start()
    return lambda: (is_over.set(), thread.join())


def lock_is_freed_in_time(cluster, dead, live, limps):
    fcntl.flock(create(dead / "lock"), fcntl.LOCK_EX)
    wanted, ends = create(live / "lock"), [limp(*it) for it in limps]
    cluster.mounts[dead].kill()
    began = time.monotonic()
    said = outcome(fcntl.flock, wanted, fcntl.LOCK_EX, within=LIMIT)
    waited = time.monotonic() - began
    for end in ends:
        end()
    return said == "ok", f"after {waited:.0f} s the lock: {said}"


@case("G480")
def a_limping_holder_frees_a_dead_nodes_lock(cluster, a, b):
    """It has no standby that could replace it."""
    status = cluster.status()
    for standby in status["standbys"]:
        os.kill(standby["pid"], signal.SIGKILL)
    return lock_is_freed_in_time(cluster, a, b, [(status["ranks"][0]["pid"], 0.7, 0.08)])


@case("G481")
def stuttering_nodes_keep_no_dead_nodes_lock(cluster, a, b):
    others = [cluster.mount(f"other{number}") for number in range(5)]
    for other in others:
        os.listdir(other)
    limps = [(cluster.mounts[other].pid, 10.5, 0.5, 2.2 * number) for number, other in enumerate(others)]
    return lock_is_freed_in_time(cluster, a, b, limps)


def mount_again(cluster, path):
    subprocess.run(["umount", "--lazy", "--no-canonicalize", path], check=True)
    path.rmdir()
    return cluster.mount(path.name)


@case("G482")
def mounting_again_frees_a_killed_mounts_locks_at_every_rank(cluster, a, b):
    (a / "far").mkdir()
    cluster.run("pin", "/far", 1).check_returncode()
    names = ["lock", "far/lock"]
    locks = [create(a / name) for name in names]
    for lock in locks:
        fcntl.flock(lock, fcntl.LOCK_EX)
    cluster.mounts[a].kill(), cluster.mounts[a].wait()
    mount_again(cluster, a)
    time.sleep(5)
    if outcome(fcntl.flock, create(b / "lock"), fcntl.LOCK_EX | fcntl.LOCK_NB) == "ok":
        return False, "the lock was freed under a living job"
    for lock in locks:
        outcome(os.close, lock)
    said = [outcome(fcntl.flock, create(b / name), fcntl.LOCK_EX, within=20) for name in names]
    return said == ["ok", "ok"], said


@case("G482")
def mounting_again_spares_a_detached_mount_that_lives(cluster, a, b):
    lock, detached = create(a / "lock"), cluster.mounts[a]
    fcntl.flock(lock, fcntl.LOCK_EX)
    mount_again(cluster, a)
    time.sleep(5)
    said = [outcome(fcntl.flock, create(b / "lock"), fcntl.LOCK_EX | fcntl.LOCK_NB), outcome(os.write, lock, b"x")]
    detached.kill()
    return said == ["Resource temporarily unavailable", "ok"], said
