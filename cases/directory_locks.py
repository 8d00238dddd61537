"""Locks on directories, which the kernel grants with no request."""

import errno
import fcntl
import multiprocessing
import os
import subprocess
import sys
import time

from locks import end, opened, outcome, start
from rig import case


@case("C14")
def jobs_that_wait_for_each_others_directories_hear_of_it(cluster, a, b):
    """Each of three has one, and tries for the next without waiting. The kernel refuses none, so a later call must fail."""
    nodes, all_have_one = [a, b, cluster.mount("c")], multiprocessing.Barrier(3)

    def job(number):
        own, other = (nodes[number] / str(n % 3) for n in (number, number + 1))
        first, second = opened(own, other)
        fcntl.flock(first, fcntl.LOCK_EX)
        (own / "f").touch()
        all_have_one.wait()
        fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        sys.exit({"ok": 0, os.strerror(errno.EDEADLK): errno.EDEADLK}[outcome((other / "made").mkdir)])

    for number in range(3):
        (a / str(number)).mkdir()
    jobs = [start(job, number) for number in range(3)]
    for it in jobs:
        it.join(30)
    statuses = [it.exitcode for it in jobs]
    end(*jobs)
    return set(statuses) == {0, errno.EDEADLK}, f"the jobs exited with {statuses}"


@case("C14")
def a_job_that_keeps_one_directory_waits_for_another(cluster, a, b):
    """That is no circle, so it must get no error."""
    both_have_one = multiprocessing.Barrier(2)

    def job(names, pause):
        for name, directory in zip(names, opened(*names)):
            fcntl.flock(directory, fcntl.LOCK_EX)
            (name / str(pause)).mkdir()
            if name == names[0]:
                both_have_one.wait()
        time.sleep(pause)

    (a / "one").mkdir()
    (a / "two").mkdir()
    jobs = [start(job, [a / "two"], 6), start(job, [b / "one", b / "two"], 0)]
    for it in jobs:
        it.join(120)
    return (statuses := [it.exitcode for it in jobs]) == [0, 0], f"the jobs exited with {statuses}"


@case("C1653")
def a_task_does_not_keep_its_parents_lock_on_a_directory(cluster, a, b):
    """A driver locks only `two`, and its task only `one`. Another node's job locks both. That is no circle."""
    scripts = {
        a: """(sleep 3; flock one touch one/task) & task=$!
            exec 9<two; flock 9; touch two/driver; sleep 10; exec 9<&-; wait $task""",
        b: "flock one sh -c 'touch one/other; sleep 2; flock two touch two/other'",
    }
    (a / "one").mkdir()
    (a / "two").mkdir()
    jobs = [subprocess.Popen(["bash", "-c", it], cwd=node, process_group=0) for node, it in scripts.items()]
    return (statuses := [it.wait(120) for it in jobs]) == [0, 0], f"the jobs exited with {statuses}"
