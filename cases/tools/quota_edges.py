"""A quota refuses only what would add to it while it is full, and no file slips out of it."""

import errno
import json
import os
import subprocess
import time

from library.commands import project_in, run
from library.rig import MIB, case, create
from library.waiting import until


def is_refused(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        assert error.errno == errno.EDQUOT, error
        return True
    return False


def fill(project):
    (project / "table").write_bytes(bytes(4 * MIB))
    assert until(lambda: is_refused((project / "probe").write_text, "x"), 60)


@case("A1330")
def a_write_gets_the_room_that_its_job_has_just_made(cluster, a, _):
    project, refused = project_in(cluster, a), []
    for _ in range(3):
        fill(project)
        refused.append(is_refused((project / "table").write_text, "short"))
    if not any(refused):
        fill(project), (project / "table").rename(a / "out")
        refused += [is_refused(path.write_text, "short") for path in (project / "new", a / "out")]
    return not any(refused), f"refused: {refused}"


@case("B1331")
def bytes_that_are_not_yet_committed_can_be_overwritten_in_a_full_quota(cluster, a, _):
    project = project_in(cluster, a)
    os.write(output := create(project / "output"), bytes(MIB)), fill(project)
    refused = [is_refused(os.pwrite, output, b"header", offset) for offset in (0, MIB)]
    return refused == [False, True], f"refused at the start, and at the end: {refused}"


@case("C1332")
def a_file_stays_in_its_quota_when_a_second_name_leaves(cluster, a, _):
    project = project_in(cluster, a)
    (project / "data").write_bytes(bytes(MIB)), os.link(project / "data", project / "second")
    (project / "second").rename(a / "trash").unlink()
    counted = json.loads(run(cluster, "quota", "list", "--json"))["quotas"][0]["bytes"]
    return counted == MIB, f"it counts {counted} bytes"


@case("C1335")
def a_tree_with_no_bytes_left_still_has_inodes(cluster, a, _):
    fill(project := project_in(cluster, a))
    assert until(lambda: os.statvfs(project).f_bavail == 0, 60)
    return (free := os.statvfs(project).f_favail) > 0, f"{free} inodes are free"


@case("B1336")
def a_limit_holds_back_no_append(cluster, a, _):
    """At the limit's pace they would take five minutes."""
    run(cluster, "limit", "--job", "4711", 1)
    job = f"exec >>{a}/log; sleep 2; for line in $(seq 300); do echo $line; done"
    status = subprocess.run(
        ["env", "SLURM_JOB_ID=4711", "timeout", "-sKILL", "60", "sh", "-c", job], check=False
    ).returncode
    return status == 0, f"the job gave {status}"


@case("E1338")
def status_names_a_limit_that_keeps_a_call_waiting(cluster, a, _):
    run(cluster, "limit", "--job", "4711", 1)
    for number in range(30):
        (a / str(number)).mkdir()
    job = f"for n in $(seq 0 29); do while mktemp -dp {a}/$n; do true; done & done >/dev/null 2>&1; wait"
    subprocess.Popen(["env", "SLURM_JOB_ID=4711", "sh", "-c", job])
    return until(lambda: "over its limit" in cluster.run("status").stdout, 60), cluster.run("status").stdout[-200:]


@case("G1327")
def deleted_files_leave_their_quota_though_a_command_was_killed(cluster, a, _):
    def counted():
        return json.loads(run(cluster, "quota", "list", "--json"))["quotas"][0]["files"]

    (file := project_in(cluster, a) / "deleted").touch()
    command = subprocess.Popen([*cluster.command, "import", "/new", "--listing", "-"], stdin=subprocess.PIPE)
    assert until(lambda: f"pid {command.pid} " in run(cluster, "client", "list"), 60)
    time.sleep(1), command.kill(), file.unlink()
    return until(lambda: counted() == 1, 100), f"it counts {counted()} files, and a walk finds 1"
