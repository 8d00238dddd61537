"""Small things that jobs do to files."""

import fcntl
import os
import random
import signal
import time

from library.processes import start
from library.rig import create, fails, sync
from library.syscalls import error_of


def read(path):
    return path.read_bytes() if path.exists() else None


def save(path, data=b"x"):
    file = create(path)
    os.write(file, data), os.fsync(file), os.close(file)
    return "worked"


def is_free(path):
    file = os.open(path, os.O_RDONLY)
    try:
        return not fails(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    finally:
        os.close(file)


def opened(*directories):
    return [os.open(directory, os.O_RDONLY) for directory in directories]


def appender(path):
    def job():
        while True:
            with open(path, "ab", buffering=0) as log:
                log.write(b"x" * random.choice([20, 100, 700, 5000]))
            yield time.sleep(0.001)

    return job


def shrinker(path):
    def job():
        file = os.open(path, os.O_RDWR)
        while True:
            os.pwrite(file, b"x" * 200_000, 0), os.fsync(file), os.ftruncate(file, 8192)
            yield

    return job


LONG_AGO = 10**18
# Far longer than a note takes, for the cases in which none may come.
A_WHILE = 1.5


def aged(*paths):
    for path in paths:
        if not os.path.lexists(path):
            path.write_text("contents")
        os.utime(path, ns=(LONG_AGO, LONG_AGO), follow_symlinks=False)


def atime(path):
    return os.lstat(path).st_atime_ns


def has_moved(path, patience=20):
    until = time.monotonic() + patience
    while atime(path) == LONG_AGO and time.monotonic() < until:
        time.sleep(0.02)
    return atime(path) != LONG_AGO


def use_an_old_name_while_a_rename_waits(cluster, a, b, calls, make=lambda dir: (dir.mkdir(), (dir / "keep").touch())):
    """A rename waits for a silent node that has its new name cached, and another node moves the directory meanwhile. Each call has its own directory."""
    silent, seen = cluster.mount("c"), {}
    for name, call in calls.items():
        (a / name / "old").mkdir(parents=True), (a / name / "new").mkdir(), make(a / name / "old/dir"), sync(a)
        for pause in (0.05, 0.05, 0.05, 0.05, 1.1, 0):
            (silent / name / "new/dir").exists(), time.sleep(pause)
        cluster.mounts[silent].send_signal(signal.SIGSTOP)
        mover = start(fails, os.rename, a / name / "old/dir", a / name / "new/dir")
        time.sleep(0.15)
        # If the other rename has won after all, the old name has gone too.
        fails(os.rename, b / name / "old/dir", b / name / "old/safe")
        seen[name] = error_of(call, a / name / "old/dir")
        cluster.mounts[silent].send_signal(signal.SIGCONT), mover.join()
    return set(seen.values()) == {"ENOENT"}, f"after the other node's rename, the old name gave {seen}"
