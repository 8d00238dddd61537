"""A directory's new mode counts at once on other nodes, though the kernel drops answers that cross older ones."""

import multiprocessing
import os
import time

from library.processes import start
from library.rig import become, case
from library.rights import FRIEND, STRANGER


def wrong_answers(a, b, judged_mode):
    """Others keep asking about the directory, and are often preempted with an answer that they have yet to take in."""
    (a / "dir/inner").mkdir(parents=True)
    directory, (ours, theirs) = os.open(b / "dir", os.O_PATH), multiprocessing.Pipe()
    cores = sorted(os.sched_getaffinity(0))[:2]

    def watch(call):
        os.sched_setaffinity(0, cores), become(STRANGER)
        while True:
            call()

    def friend():
        os.sched_setaffinity(0, cores), become(FRIEND)
        while theirs.recv():
            theirs.send(os.access("inner", os.F_OK, dir_fd=directory))

    calls = [lambda: os.fstat(directory)] * 2 + [lambda: os.access("inner", os.F_OK, dir_fd=directory), int, int]
    processes = [start(friend), *(start(watch, call) for call in calls)]
    wrong, turns, end = [], 0, time.monotonic() + 15
    while time.monotonic() < end:
        turns += 1
        mode = 0o700 if turns % 2 else 0o755
        time.sleep(0.002)
        (a / "dir").chmod(mode)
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
