"""An answer that comes late is waited for, and no guess is given in its place."""

import multiprocessing
import os
import signal
from pathlib import Path

from conditions import forbid_tracing
from locks import start
from names import mount_apart
from pages import helper_holder
from quota_edges import project_in
from rig import MIB, case, create, expected_to_fail, fails, on
from slurm import until
from snap_directories import shell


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


def is_link_refused(here, there, name, before_the_removal=lambda: None):
    """A file gains a name on another node, grows here, and loses its first name. It must be possible to link to it."""
    ours = create(here / name)
    assert os.fstat(ours).st_nlink == 1
    os.link(there / name, there / f"{name}.theirs"), os.write(ours, b"x")
    before_the_removal(), os.unlink(here / name)
    return fails(lambda: os.link(str(ours), here / name, src_dir_fd=os.open("/proc/self/fd", os.O_RDONLY)))


@case("C92")
def an_unseen_caller_can_link_a_file_that_has_just_grown(cluster, _, b):
    """Before the mend, most were refused. A busy machine can hold the helper up for one, as in the next case."""
    ((here := mount_apart(cluster, "c")) / "dir").mkdir()
    refused = sum(is_link_refused(here, b, f"dir/{n}") for n in range(30))
    return refused < 6, f"{refused} of 30 links were refused"


@case("C92")
@expected_to_fail
def an_unseen_caller_can_link_a_file_though_the_helper_is_late(cluster, _, b):
    ((here := mount_apart(cluster, "c")) / "dir").mkdir()
    hold_helper = helper_holder(cluster, here)
    is_link_refused(here, b, "dir/starts the helper")
    is_refused = is_link_refused(here, b, "dir/f", hold_helper)
    return not is_refused, f"the link was refused: {is_refused}"


@case("C15")
def dot_dot_follows_a_move_just_after_chdir_on_a_mount_that_may_not_trace(cluster, _, b):
    forbid_tracing(cluster)
    here = cluster.mount("c")
    shell(b, "mkdir -p old/job new; printf old > old/name; printf new > new/name")
    os.chdir(here / "old/job"), os.rename(b / "old/job", b / "new/job")
    seen = Path("../name").read_text()
    os.chdir("/")
    return seen == "new", f"it read that of {seen}"
