"""The node can start no thread or process, or the mount can open no file."""

import fcntl
import mmap
import multiprocessing
import os
import random
import resource
import time

from library.files import save
from library.limits import mount_with_a_limit, room_for_tasks
from library.mounts import keeper_of
from library.processes import end, start, within
from library.rig import case, create, staged
from library.waiting import soon


@case("G3107")
def followers_of_logs_hold_up_no_other_job_while_no_thread_can_start(cluster, _, b):
    """Each notice that raises a log's size waits for the page that its follower is having filled."""
    node, rounds = mount_with_a_limit(cluster, "c"), multiprocessing.RawArray("q", 4)

    def append(path):
        while True:
            log = os.open(path, os.O_WRONLY | os.O_APPEND)
            os.write(log, b"x" * 3000), os.close(log), time.sleep(0.002)

    def follow(number, log):
        while True:
            os.pread(log, 1 << 20, os.fstat(log).st_size - 9000), time.sleep(0.001)
            rounds[number] += 1

    [(b / f"log{number}").write_bytes(b"x" * 60_000) for number in range(len(rounds))]
    with room_for_tasks(cluster):
        # Idle threads end.
        time.sleep(11)
        jobs = [start(follow, number, os.open(node / f"log{number}", os.O_RDONLY)) for number in range(len(rounds))]
        jobs += [start(append, b / f"log{number}") for number in range(len(rounds))]
        time.sleep(8)
        saved, before = within(60, save, node / "other"), rounds[:]
        go_on = soon(lambda: all(now > then for now, then in zip(rounds, before, strict=True)))
    end(*jobs)
    return (saved, go_on) == ("worked", True), f"another job's save {saved}, and every follower went on: {go_on}"


@case("G3108")
def a_replacement_with_too_few_threads_is_refused_and_harms_nothing(cluster, *_):
    """It finds the least room with which the command succeeds. Just below that, the new process fails at its last thread."""
    node, refusals = mount_with_a_limit(cluster, "c"), 0
    file, too_little, enough = create(node / "result"), 0, 256
    while enough - too_little > 1:
        room = (too_little + enough) // 2
        with room_for_tasks(cluster, room):
            is_replaced = cluster.run("mount", "--replace", node).returncode == 0
            time.sleep(0.3)
        too_little, enough = (too_little, room) if is_replaced else (room, enough)
        refusals += not is_replaced
        if (served := within(60, lambda: os.write(file, b"x") and os.fsync(file))) is not None:
            return False, f"with room for {room} tasks it was replaced: {is_replaced}, and a job then got {served}"
    staged(refusals and enough < 256, "it was never refused, or never replaced")
    return True, f"it needed room for {enough} tasks"


@case("A3109")
def a_keeper_drops_the_pages_though_it_could_not_fork_at_first(cluster, _, b):
    node = mount_with_a_limit(cluster, "c")
    (b / "state").write_bytes(b"old" * 4000)
    fcntl.flock(file := os.open(node / "state", os.O_RDONLY), fcntl.LOCK_EX)
    mapping, keeper = mmap.mmap(file, 0, prot=mmap.PROT_READ), keeper_of(cluster.mounts[node].pid)
    assert mapping[:3] == b"old"
    with room_for_tasks(cluster):
        cluster.mounts[node].kill(), cluster.mounts[node].wait(), time.sleep(3)
    assert soon(lambda: not os.path.exists(f"/proc/{keeper}/fd/0"))
    reader = start(lambda: mapping[:3])
    reader.join(60)
    return reader.exitcode < 0, f"a job that read its mapping afterwards ended with {reader.exitcode}"


@case("B3110")
def long_appends_stay_whole_while_the_mount_runs_out_of_descriptors(cluster, a, b):
    """The kernel cuts each of these calls, since it has so many buffers."""
    record, counts, until = b"<" + b"a" * 29_998 + b">", multiprocessing.RawArray("i", 2), time.monotonic() + 4
    (b / "log").touch()

    def append(index, node, line):
        log = os.open(node / "log", os.O_WRONLY | os.O_APPEND)
        while time.monotonic() < until or counts[0] < 20:
            assert os.writev(log, [line[at : at + 100] for at in range(0, len(line), 100)]) == len(line)
            counts[index] += 1

    mount, jobs = cluster.mounts[a].pid, [start(append, 0, a, record), start(append, 1, b, b"b\n")]
    usual = resource.prlimit(mount, resource.RLIMIT_NOFILE)
    while jobs[0].is_alive():
        resource.prlimit(mount, resource.RLIMIT_NOFILE, (3, usual[1])), time.sleep(0.0002)
        resource.prlimit(mount, resource.RLIMIT_NOFILE, usual), time.sleep(random.random() * 0.01)
    [job.join(120) for job in jobs]
    torn, ends = counts[0] - (b / "log").read_bytes().count(record), [job.exitcode for job in jobs]
    return (torn, ends) == (0, [0, 0]), f"{torn} of {counts[0]} appends were torn, and the jobs ended with {ends}"
