"""A killed job's change undoes nothing that came after it, and living jobs do not pay for that with a flood of tries."""

import ctypes
import fcntl
import multiprocessing
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

from library.network import GROUP, connections_of, firewall, mount_in_group
from library.processes import await_call, start
from library.rig import case, create, fails, sync
from library.waiting import soon

NODES = 100


def changes_taken(cluster):
    """By rank 0, once its reports have caught up."""
    counts = [None]

    def is_steady():
        time.sleep(1)
        counts.append(cluster.status()["ranks"][0]["status"]["counters"]["changes_total"])
        return counts[-1] == counts[-2]

    assert soon(is_steady)
    return counts[-1]


@case("A11")
def a_killed_jobs_truncation_spares_a_file_whose_directory_was_published(cluster, _, b):
    """Its request waits in the connection. Nothing that the publisher does changes the file."""
    node = mount_in_group(cluster, "node", GROUP)
    (b / "work").mkdir()
    (b / "work/out").write_bytes(b"x" * 100)
    is_cut, is_calling = multiprocessing.Event(), multiprocessing.Event()

    def truncate():
        file = os.open(node / "work/out", os.O_WRONLY)
        # With a lease that runs, the truncation is the first thing that it sends.
        time.sleep(1.2)
        os.fstat(file)
        is_calling.set()
        is_cut.wait()
        os.ftruncate(file, 0)

    job = start(truncate)
    assert is_calling.wait(120)
    firewall(f"meta skgid {GROUP} meta l4proto tcp drop")
    is_cut.set()
    await_call(job)
    job.kill()
    job.join(120)
    assert not job.is_alive(), "the job stayed for as long as its node was cut off"
    sync(b / "work/out")
    (b / "work").rename(b / "done")
    firewall()
    # This follows the truncation on its connection.
    (node / "back").mkdir()
    size = (b / "done/out").stat().st_size
    return size == 100, f"100 bytes were published, and {size} are left"


@case("A1103")
def a_killed_mounts_truncation_spares_a_file_that_was_seen_whole_since(cluster, _, b):
    """Nothing keeps its job, and the kernel goes on sending its request, from a socket that no longer has a group."""
    node = mount_in_group(cluster, "node", GROUP)
    (b / "out").write_bytes(b"x" * 100)
    is_cut, is_calling = multiprocessing.Event(), multiprocessing.Event()

    def truncate():
        file = os.open(node / "out", os.O_WRONLY)
        # With a lease that runs, the truncation is the first thing that it sends.
        time.sleep(1.2)
        os.fstat(file)
        is_calling.set()
        is_cut.wait()
        assert fails(os.ftruncate, file, 0)

    job = start(truncate)
    assert is_calling.wait(120)
    ports = ", ".join(connections_of(cluster.mounts[node]))
    firewall(f"tcp sport {{ {ports} }} drop\nmeta skgid {GROUP} meta l4proto tcp drop")
    is_cut.set()
    await_call(job)
    assert soon(lambda: any(connections_of(cluster.mounts[node]).values())), "nothing is on its way"
    cluster.mounts[node].kill()
    job.join(120)
    assert job.exitcode == 0 and (b / "out").stat().st_size == 100
    firewall()
    # No change outlives its deadline of 2 s.
    time.sleep(3)
    size = (b / "out").stat().st_size
    return size == 100, f"100 bytes were there after the job had gone, and {size} are left"


@case("A140")
def a_killed_jobs_overwrite_of_a_log_outlives_many_appends(cluster, a, b):
    """It marks one of the log's records as done. Its commit is held up while another node appends 200 more."""
    log, has_written = os.open(b / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), multiprocessing.Event()

    def append(records):
        for _ in range(records):
            os.write(log, b"todo\n")
            os.fsync(log)

    def mark():
        os.pwrite(os.open(a / "log", os.O_WRONLY), b"done\n", 25)
        has_written.set()
        signal.pause()

    append(10)
    holder, job = cluster.status()["ranks"][0]["pid"], start(mark)
    assert has_written.wait(120)
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    append(200)
    assert b"done" not in (b / "log").read_bytes(), "it was committed too soon"
    os.kill(holder, signal.SIGSTOP)
    cluster.mounts[a].send_signal(signal.SIGCONT)
    job.kill()
    job.join()
    os.kill(holder, signal.SIGCONT)
    is_doubted = fails(sync, a / "log")
    is_kept = (b / "log").read_bytes() == b"todo\n" * 5 + b"done\n" + b"todo\n" * 204
    return is_kept and not is_doubted, f"its record was kept: {is_kept}; the next fsync failed: {is_doubted}"


@case("G1100")
def nodes_that_rewrite_one_file_send_a_few_changes_each(cluster, a, _):
    (a / "status").touch()
    library, ready = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), Barrier(NODES)
    before = changes_taken(cluster)

    def echo(fs, path):
        file = library.rankfs_open(fs, path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
        assert library.rankfs_write(fs, file, b"done\n", ctypes.c_size_t(5), ctypes.c_int64(-1)) == 5
        assert library.rankfs_close(fs, file) == 0

    def node(number):
        fs = ctypes.c_void_p()
        assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
        echo(fs, b"/%d" % number)
        ready.wait(300)
        echo(fs, b"/status")
        ready.wait(300)
        assert library.rankfs_rename(fs, b"/%d" % number, b"/status", 0) == 0

    with ThreadPoolExecutor(NODES) as nodes:
        list(nodes.map(node, range(NODES)))
    each = (changes_taken(cluster) - before) / NODES
    assert each >= 4, "the rank has not reported all the changes"
    return each <= 15 and (a / "status").read_bytes() == b"done\n", f"each node sent {each} changes"


@case("A1104")
def a_killed_worker_is_closed_though_its_job_has_directories_open(cluster, a, b):
    """The mount looks at those for locks before most calls. Its launcher keeps the file open."""
    file = create(a / "out")
    for _ in range(300):
        os.open(a, os.O_RDONLY | os.O_DIRECTORY)
    has_written, is_stalled = multiprocessing.Event(), multiprocessing.Event()

    def work():
        fcntl.lockf(file, fcntl.LOCK_EX)
        os.write(file, b"killed")
        has_written.set()
        is_stalled.wait()
        (a / "next").mkdir()

    status, worker = cluster.status(), start(work)
    holder, standbys = status["ranks"][0]["pid"], [it["pid"] for it in status["standbys"]]
    assert has_written.wait(120)
    for server in *standbys, holder:
        os.kill(server, signal.SIGSTOP)
    is_stalled.set()
    await_call(worker)
    worker.kill()
    for standby in standbys:
        os.kill(standby, signal.SIGCONT)
    os.waitid(os.P_PID, worker.pid, os.WEXITED | os.WNOWAIT)
    os.kill(holder, signal.SIGCONT)
    rerun = create(b / "out")
    is_free = soon(lambda: not fails(fcntl.lockf, rerun, fcntl.LOCK_EX | fcntl.LOCK_NB))
    return is_free, f"the lock of the killed worker is {'free' if is_free else 'still held'}"
