"""A rename that waits for a rank holds up no other job's, though the kernel has one lock for them all."""

import os
import signal
import subprocess
import time

from library.commands import pinned
from library.processes import start, within
from library.rig import case, expected_to_fail, on, sync
from library.users import shell

NO_STANDBY = on(lambda _: ["--standbys", 0])


def rename_beside(cluster, a, old, new, rank, how, head_start=4, move=os.rename):
    """Rank 1 has `far`. This rank's holder gets that signal, and a job then renames `old`, which needs it."""
    pinned(cluster, a, "far", 1)
    shell(a, "mkdir -p far/x far/y near/x near/y; touch top far/x/own near/x/own far/file; ln far/file near/x/link")
    sync(a / "far"), sync(a)
    holder, healthy = cluster.status()["ranks"][rank]["pid"], a / ["far", "near"][rank]
    os.kill(holder, how), time.sleep(head_start)
    mover = start(move, a / old, a / new)
    mover.join(3)
    seen = within(15, os.rename, healthy / "x/own", healthy / "y/own")
    assert mover.is_alive(), "the first rename did not wait"
    mover.kill(), how == signal.SIGSTOP and os.kill(holder, signal.SIGCONT)
    return seen is None, f"a rename on the other rank {seen or 'ended'}"


@case("G1705")
@NO_STANDBY
def a_rename_from_a_silent_ranks_directory_holds_up_no_other(cluster, a, _):
    return rename_beside(cluster, a, "top", "far/top", 0, signal.SIGSTOP)


@case("G1705")
@NO_STANDBY
def a_rename_of_a_dead_ranks_file_holds_up_no_other(cluster, a, _):
    return rename_beside(cluster, a, "near/x/link", "near/link", 1, signal.SIGKILL)


@case("G1705")
@NO_STANDBY
def a_rename_above_a_dead_ranks_subtree_holds_up_no_other(cluster, a, _):
    """All that it moves is on rank 0, and rank 1 only keeps a shadow of that. `mv` gets there by its second try."""

    def mv(old, new):
        subprocess.run(["setpriv", "--pdeathsig", "KILL", "mv", old, new], check=True)

    shell(a, "mkdir -p near/above near/x/y")
    pinned(cluster, a, "near/above/below", 1)
    return rename_beside(cluster, a, "near/above", "near/x/y", 1, signal.SIGKILL, move=mv)


@case("G2104")
@NO_STANDBY
def a_rename_that_moves_nothing_above_a_dead_rank_does_not_wait_for_it(cluster, a, _):
    """`mv` first tries to rename its source to the directory itself, and expects EEXIST."""
    shell(a, "mkdir -p project work/x/run work/x/taken/project; touch work/x/out")
    pinned(cluster, a, "project/far", 1)
    sync(a / "work"), os.listdir(a / "project/far")
    os.kill(cluster.status()["ranks"][1]["pid"], signal.SIGKILL), time.sleep(4)
    script = "mv work/x/out project/ && mv work/x/run project/ && ! mv -T project work/x/taken"
    seen = within(30, lambda: subprocess.call(script, shell=True, cwd=a, stderr=subprocess.DEVNULL))
    return seen == 0, f"the renames gave {seen}"


@case("G1705")
@expected_to_fail
@NO_STANDBY
def a_rename_that_is_sent_as_its_rank_falls_silent_holds_up_no_other(cluster, a, _):
    return rename_beside(cluster, a, "near/x/link", "near/link", 1, signal.SIGSTOP, head_start=0)


@case("C640")
def a_limited_job_that_makes_names_holds_up_no_rename_in_its_directory(cluster, a, _):
    shell(a, "mkdir shared own; touch shared/file")
    cluster.run("limit", "--job", "flood", 1).check_returncode()
    loops = "for n in $(seq 16); do (while mkdir $n; do rmdir $n; done) & done; wait"
    flood = subprocess.Popen(["sh", "-c", loops], cwd=a / "shared", env={"RANKFS_JOB": "flood"}, start_new_session=True)
    time.sleep(5)
    there, back = a / "own/file", a / "shared/file"
    seen = within(15, lambda: [(os.rename(back, there), os.rename(there, back)) for _ in range(3)] and None)
    os.killpg(flood.pid, signal.SIGKILL)
    return seen is None, f"six renames {seen or 'ended'}"


@case("C640")
@expected_to_fail
def nor_does_one_that_looks_up_new_names_there(cluster, a, _):
    shell(a, "mkdir shared own; touch shared/file")
    for number in range(3000):
        (a / f"shared/{number}").touch()
    c = cluster.mount("c")
    cluster.run("limit", "--job", "flood", 1).check_returncode()
    loops = "for n in $(seq 16); do (while :; do ls -f >/dev/null; stat $RANDOM >/dev/null 2>&1; done) & done; wait"
    flood = subprocess.Popen(
        ["bash", "-c", loops], cwd=c / "shared", env={"RANKFS_JOB": "flood"}, start_new_session=True
    )
    time.sleep(5)
    there, back = c / "own/file", c / "shared/file"
    seen = within(10, lambda: [(os.rename(back, there), os.rename(there, back)) for _ in range(3)] and None)
    os.killpg(flood.pid, signal.SIGKILL)
    return seen is None, f"six renames {seen or 'ended'}"
