"""An answer that comes late is waited for, and no guess is given in its place."""

import multiprocessing
import os
import signal

from library.commands import project_in
from library.mounts import helper_holder
from library.processes import start
from library.rig import MIB, case, create, on
from library.waiting import until


@case("C2050")
def a_seek_finds_the_new_end_though_the_helper_is_late(cluster, here, there):
    hold_helper = helper_holder(cluster, here, seconds=5)
    os.write(theirs := create(there / "f"), bytes(9000)), os.fsync(theirs)
    os.pread(ours := os.open(here / "f", os.O_RDONLY), 9000, 0)
    # This starts the helper.
    os.ftruncate(theirs, 5000), os.fstat(ours)
    hold_helper(), os.ftruncate(theirs, 100)
    return (end := os.lseek(ours, 0, os.SEEK_END)) == 100, f"the seek found the end at {end}"


@case("C2051")
@on(lambda _: ["--standbys", 0])
def df_under_a_quota_waits_for_its_rank(cluster, a, _):
    def limit():
        space = os.fstatvfs(project)
        return space.f_blocks * space.f_frsize

    project = os.open(project_in(cluster, a), os.O_RDONLY)
    cluster.run("pin", "/project", 1).check_returncode()
    assert until(lambda: limit() == 4 * MIB, 60)
    os.kill(holder := cluster.status()["ranks"][1]["pid"], signal.SIGSTOP)
    said = multiprocessing.Queue()
    start(lambda: said.put(limit())).join(5)
    os.kill(holder, signal.SIGCONT)
    return (shown := said.get(timeout=120)) == 4 * MIB, f"df showed {shown} bytes"
