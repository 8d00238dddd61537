"""Locks on directories, which the kernel grants with no request."""

import ctypes
import errno
import fcntl
import multiprocessing
import os
import subprocess
import sys
import time
from pathlib import Path

from library.files import opened
from library.processes import end, start
from library.rig import case, expected_to_fail
from library.syscalls import ok_or_message as outcome

FOR_LISTING = os.O_DIRECTORY | os.O_NONBLOCK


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


def run_scripts(scripts):
    """One on each node, in directories `one` and `two`. They meet at paths in $MEET. Returns their exit statuses."""
    node = next(iter(scripts))
    (node / "one").mkdir()
    (node / "two").mkdir()
    meet = 'meet() { touch "$MEET/$1"; until [ -e "$MEET/$2" ]; do sleep .1; done; }\n'
    environment = os.environ | {"MEET": str(node.parent)}
    jobs = [
        subprocess.Popen(["bash", "-aec", meet + it], cwd=node, env=environment, process_group=0)
        for node, it in scripts.items()
    ]
    return [it.wait(120) for it in jobs]


@case("C1653")
def a_task_does_not_keep_its_parents_lock_on_a_directory(cluster, a, b):
    """A driver locks only `two`, and its task only `one`. Another node's job locks both. That is no circle."""
    scripts = {
        a: """(sleep 3; flock one touch one/task) & task=$!
            exec 9<two; flock 9; touch two/driver; sleep 10; exec 9<&-; wait $task""",
        b: "flock one sh -c 'touch one/other; sleep 2; flock two touch two/other'",
    }
    return (statuses := run_scripts(scripts)) == [0, 0], f"the jobs exited with {statuses}"


@case("C1653")
def a_task_does_not_keep_an_inherited_lock_that_its_parent_can_give_up(cluster, a, b):
    """The same, but the task has inherited the driver's descriptor. The driver unlocks without waiting for it."""
    scripts = {
        a: """exec 9<two; flock 9; touch two/driver; meet driver other
            flock one touch one/task & sleep 8; flock -u 9; wait $!""",
        b: "flock one bash -ec 'touch one/other; meet other driver; flock two touch two/other'",
    }
    return (statuses := run_scripts(scripts)) == [0, 0], f"the jobs exited with {statuses}"


@case("C1653")
def a_circle_through_parents_that_wait_for_their_tasks_is_found(cluster, a, b):
    """On a disk, one of the inner `flock -n` would be refused."""
    script = "flock {0} bash -ec 'touch {0}/f; meet {0} {1}; flock -n {1} touch {1}/g'"
    statuses = run_scripts({a: script.format("one", "two"), b: script.format("two", "one")})
    return sorted(statuses) == [0, 1], f"the jobs exited with {statuses}"


def opendir(path):
    """Returns the descriptor of the C library's new stream."""
    libc = ctypes.CDLL(None)
    libc.opendir.restype = ctypes.c_void_p
    stream = libc.opendir(bytes(path))
    assert stream
    return libc.dirfd(ctypes.c_void_p(stream))


def list_under_the_lock(a, b, open_directory):
    """A job locks a directory, and makes two files in it. A job on another node locks and lists it in between."""
    (a / "locked").mkdir()
    has_locked, said = multiprocessing.Event(), multiprocessing.Queue()

    def list_it():
        has_locked.wait()
        fcntl.flock(directory := open_directory(b / "locked"), fcntl.LOCK_EX)
        said.put(sorted(os.listdir(directory)))

    lister = start(list_it)
    fcntl.flock(directory := open_directory(a / "locked"), fcntl.LOCK_EX)
    (a / "locked/first").touch()
    has_locked.set()
    lister.join(2)
    (a / "locked/last").touch()
    os.close(directory)
    return (names := said.get(timeout=120)) == ["first", "last"], f"the other job listed {names}"


@case("C14")
def a_lock_through_opendir_excludes_other_nodes(cluster, a, b):
    """Each job has many other listings open, which must not crowd that one out."""

    def open_among_others(path):
        for _ in range(100):
            os.listdir(opendir(path.parent))
        return opendir(path)

    return list_under_the_lock(a, b, open_among_others)


@case("C2055")
def a_lock_through_a_second_listing_is_not_taken_for_the_firsts(cluster, a, b):
    """The holder is a new program, since it must have few descriptors however many cases are running."""
    program = f"""if 1:
        import fcntl, os
        os.listdir(older := os.open(".", {FOR_LISTING}))
        directory = os.open(".", {FOR_LISTING})
        os.fstat(older), fcntl.flock(directory, fcntl.LOCK_EX)
        os.mkdir("first"), print(flush=True), input(), os.mkdir("last")"""

    def list_it():
        fcntl.flock(*opened(b), fcntl.LOCK_EX)
        said.put(sorted(os.listdir(b)))

    holder = subprocess.Popen([sys.executable, "-Ic", program], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline()
    said = multiprocessing.Queue()
    start(list_it).join(2)
    holder.communicate(b"\n")
    return (names := said.get(timeout=120)) == ["first", "last"], f"the other job listed {names}"


@case("C2055")
def a_listing_costs_no_search_of_thousands_of_descriptors(cluster, a, _):
    def reads_by_the_mount():
        return int(Path(f"/proc/{cluster.mounts[a].pid}/io").read_text().split("syscr:")[1].split()[0])

    descriptors, listings = [os.open("/dev/null", os.O_RDONLY) for _ in range(3000)], 10
    before = reads_by_the_mount()
    for _ in range(listings):
        directory = os.open(a, FOR_LISTING)
        a.stat(), os.close(directory)
    reads = (reads_by_the_mount() - before) // listings
    return reads < len(descriptors) // 2, f"the mount made {reads} reads for each"


@case("C14")
@expected_to_fail
def a_lock_on_a_directory_that_was_listed_first_excludes_other_nodes(cluster, a, b):
    def open_and_list(path):
        os.listdir(directory := opendir(path))
        return directory

    return list_under_the_lock(a, b, open_and_list)
