"""`..` just after another node's move, on a mount that may not trace its callers."""

import os
from pathlib import Path

from conditions import forbid_tracing
from rig import case, expected_to_fail
from snap_directories import shell


def climb_after(here, there, enter):
    """A job enters `old/job`, which another node then moves. A slow machine can hide the fault, so it is tried five times."""
    seen = []
    for top in "12345":
        shell(there, f"mkdir -p {top}/old/job {top}/new; cd {top}; printf old > old/name; printf new > new/name")
        enter(here / top / "old/job"), os.rename(there / top / "old/job", there / top / "new/job")
        seen.append(Path("../name").read_text()), os.chdir("/")
    return set(seen) == {"new"}, f"it read those of {seen}"


def rename_and_enter(job):
    os.rename(job, draft := job.with_name("draft")), os.rename(draft, job), os.chdir(job)


def enter_and_ask_for_space(job):
    os.chdir(job), os.statvfs(job)


@case("C2254")
@expected_to_fail
def dot_dot_follows_a_move_after_an_untraced_jobs_own_rename(cluster, _, b):
    forbid_tracing(cluster)
    return climb_after(cluster.mount("c"), b, rename_and_enter)


@case("C2254")
@expected_to_fail
def dot_dot_follows_a_move_after_an_untraced_jobs_statfs(cluster, _, b):
    forbid_tracing(cluster)
    return climb_after(cluster.mount("c"), b, enter_and_ask_for_space)
