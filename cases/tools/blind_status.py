"""Troubles that `rankfs status` must name."""

import fcntl
import mmap
import multiprocessing
import os
import subprocess
import time

from library.mounts import mount_by, stopped
from library.processes import end, holding, start, within
from library.rig import MIB, case, create, expected_to_fail, fails, staged
from library.servers import own_clock
from library.waiting import until


def is_healthy(cluster):
    return (status := cluster.status()) is not None and not status["warnings"]


@case("G3410")
@expected_to_fail
def status_is_not_healthy_while_a_mapping_waits_for_room_in_tmpdir(cluster, a, _):
    (scratch := cluster.folder / "scratch").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", scratch], check=True)
    cluster.undo.append(["umount", "-l", scratch])
    node, last_page = mount_by(cluster, "node", ["env", f"TMPDIR={scratch}"]), multiprocessing.RawValue("d", 0)
    with open(a / "array", "wb") as file:
        for _ in range(448):
            file.write(b"o" * MIB)

    def job():
        mapped = mmap.mmap(os.open(node / "array", os.O_RDWR), 0)
        for offset in range(0, len(mapped), mmap.PAGESIZE):
            last_page.value = mapped[offset] and time.monotonic()

    mapper = start(job)
    until(lambda: not mapper.is_alive() or 0 < last_page.value < time.monotonic() - 15, 200)
    waits, was_healthy = mapper.is_alive(), is_healthy(cluster)
    subprocess.run(["mount", "-o", "remount,size=512m", scratch], check=True), end(mapper)
    return not (waits and was_healthy), f"the job {'waited 15 s' if waits else 'ended'}, and healthy was {was_healthy}"


@case("G3411")
@expected_to_fail
def status_is_not_healthy_while_a_job_waits_for_its_paused_mount(cluster, a, b):
    """A rank names the silent node only until it has evicted it, which it does for a lock that another node wants."""
    holding(lambda: fcntl.flock(create(a / "lock"), fcntl.LOCK_EX))
    with stopped(cluster, a):
        job = start(fails, (a / "output").mkdir)
        rival = within(120, lambda: fcntl.flock(create(b / "lock"), fcntl.LOCK_EX) or "got it")
        staged(rival == "got it" and job.is_alive(), "the node was not evicted while its job waited")
        was_healthy = until(lambda: is_healthy(cluster), 10)
    job.join(30)
    return not was_healthy, f"while the job waited, healthy was {was_healthy}"


@case("G3417")
@expected_to_fail
def status_names_a_node_whose_clock_is_far_off(cluster, *_):
    before = own_clock(cluster)
    (cluster.folder / "clock").write_text("+40d\n")
    (mount_by(cluster, "wrong", before) / "file").write_text("x")
    is_named = until(lambda: "clock" in cluster.run("status").stdout, 12)
    return is_named, f"with a node 40 days ahead, status {'names a clock' if is_named else 'names no clock'}"
