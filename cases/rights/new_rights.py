"""A new mode counts at once on other nodes, though the kernel drops answers that cross older ones."""

import multiprocessing
import os
import subprocess
import time
from pathlib import Path

from library.processes import start
from library.rig import become, case
from library.rights import FRIEND, STRANGER, by


def walks_through(directory):
    return os.access("inner", os.F_OK, dir_fd=directory)


def may_read(file):
    """That path has no look-up of the file, nor has one to a file that is bound somewhere."""
    return os.access(f"/proc/self/fd/{file}", os.R_OK)


def wrong_answers(a, b, judged_mode, name="dir", is_allowed=walks_through):
    """Others keep asking about the directory, and are often preempted with an answer that they have yet to take in."""
    (a / "dir/inner").mkdir(parents=True)
    directory, (ours, theirs) = os.open(b / name, os.O_PATH), multiprocessing.Pipe()
    cores = sorted(os.sched_getaffinity(0))[:2]

    def watch(call):
        os.sched_setaffinity(0, cores), become(STRANGER)
        while True:
            call()

    def friend():
        os.sched_setaffinity(0, cores), become(FRIEND)
        while theirs.recv():
            theirs.send(is_allowed(directory))

    calls = [lambda: os.fstat(directory)] * 2 + [lambda: is_allowed(directory), int, int]
    processes = [start(friend), *(start(watch, call) for call in calls)]
    wrong, turns, end = [], 0, time.monotonic() + 15
    while time.monotonic() < end:
        turns += 1
        mode = 0o700 if turns % 2 else 0o755
        time.sleep(0.002)
        (a / name).chmod(mode)
        ours.send(True)
        if ours.recv() != (mode == 0o755) and mode == judged_mode:
            wrong.append(turns)
    for process in processes:
        process.kill()
    return not wrong, f"{len(wrong)} of {turns // 2} changes to {judged_mode:o} did not count"


@case("C2520")
def a_busy_directory_that_another_node_closes_lets_nobody_through(cluster, a, b):
    return wrong_answers(a, b, 0o700)


@case("C2521")
def a_busy_directory_that_another_node_opens_refuses_nobody(cluster, a, b):
    return wrong_answers(a, b, 0o755)


def cover(a, b):
    """Gives a directory on each node. The second node's helper finds something else at its path."""
    (a / "top").mkdir()
    top = os.open(b / "top", os.O_PATH)
    subprocess.run(["mount", "-t", "tmpfs", "none", b / "top"], check=True)
    return a / "top", Path(f"/proc/self/fd/{top}")


@case("C2521")
def a_quiet_directorys_new_mode_counts_where_the_helper_cannot_get(cluster, a, b):
    ours, theirs = cover(a, b)
    (ours / "dir").mkdir()
    directory, seen = os.open(theirs / "dir", os.O_PATH), []
    for mode in (0o711, 0o755) * 10:
        (ours / "dir").chmod(mode)
        seen.append(by(FRIEND, lambda: os.access(f"/proc/self/fd/{directory}", os.R_OK)))
    return seen == [False, True] * 10, str(seen)


@case("C2521")
def so_does_a_busy_ones(cluster, a, b):
    return wrong_answers(*cover(a, b), 0o755)


@case("C2760")
def a_busy_pipe_that_another_node_closes_lets_nobody_in(cluster, a, b):
    os.mkfifo(a / "pipe")
    return wrong_answers(a, b, 0o700, "pipe", may_read)


@case("C2760")
def nor_does_a_file(cluster, a, b):
    (a / "file").touch()
    return wrong_answers(a, b, 0o700, "file", may_read)


@case("C2760")
def a_busy_file_that_another_node_opens_refuses_nobody(cluster, a, b):
    (a / "file").touch()
    return wrong_answers(a, b, 0o755, "file", may_read)
