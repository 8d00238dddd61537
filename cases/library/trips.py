"""Counting a mount's trips from the kernel."""

import os
import time

STRANGER = 1234
DEEP = "one/two/three/four/five"


def trips(mount):
    words = os.getxattr(mount, "system.rankfs.counters").decode().split()
    return int(dict(word.split("=") for word in words)["trips"])


def trips_of_a_stat(mount, path):
    """A trip is counted only after its answer, so it takes several to tell."""
    before = trips(mount)
    for _ in range(20):
        os.stat(f"{mount}/{path}")
    return round((trips(mount) - before) / 20)


def lend(mount, path=DEEP, most=None):
    """Uses the path until a `stat` of it takes so few trips. By default that is a check at each step, and no look-up."""
    most = most or len(path.split("/")) + 1
    for _ in range(2000):
        if (count := trips_of_a_stat(mount, path)) <= most:
            return count
        time.sleep(0.01)
    raise AssertionError(f"{path} was not lent")
