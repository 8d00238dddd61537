"""What becomes of a killed job's accepted bytes if their file is damaged."""

import os
import signal
import subprocess
import sys

from library.damage import NEW, damage_output
from library.rig import case, fails, sync
from library.waiting import soon


def kill_a_writer(a, b, *prefix):
    program = "import os; os.pwrite(os.open('output', os.O_WRONLY), bytes(9), 10000); print(flush=True); input()"
    job = subprocess.Popen(
        [*prefix, sys.executable, "-c", program], cwd=a, process_group=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert job.stdout.readline(), "its write failed"
    assert fails((b / "output").read_bytes), "nothing is damaged"
    os.killpg(job.pid, signal.SIGKILL)
    job.wait(60)
    # Each tries the bytes again, so the kernel's release of the file has met their refusal too.
    for _ in range(3):
        fails(lambda: sync(a / "output"))


@case("A1106")
def a_killed_jobs_bytes_land_once_damage_is_mended(cluster, a, b):
    mend = damage_output(cluster, a)
    kill_a_writer(a, b)
    mend()
    assert soon(lambda: not fails((b / "output").read_bytes), 120), "the damage stayed"
    have_landed = soon(lambda: (b / "output").read_bytes() == NEW, 120)
    return have_landed, f"the bytes have landed: {have_landed}"


def rerun_ends(node, *prefix):
    rerun = subprocess.Popen([*prefix, "sh", "-c", "echo again > output && sync output"], cwd=node, process_group=0)
    soon(lambda: rerun.poll() is not None, 120)
    return rerun.poll() == 0, f"the rerun's status is {rerun.poll()}"


@case("A1106")
def a_rerun_gets_the_lock_of_a_killed_job_once_its_damaged_output_is_removed(cluster, a, b):
    damage_output(cluster, a)
    kill_a_writer(a, b, "flock", "lock")
    (b / "output").unlink()
    return rerun_ends(b, "flock", "lock")


@case("A1106")
def a_rerun_gets_the_lock_of_a_killed_job_once_its_damaged_output_is_emptied(cluster, a, b):
    damage_output(cluster, a)
    kill_a_writer(a, b, "flock", "lock")
    os.truncate(b / "output", 0)
    return rerun_ends(b, "flock", "lock")


@case("A1106")
def a_rerun_on_the_same_node_replaces_a_killed_jobs_damaged_output(cluster, a, b):
    damage_output(cluster, a)
    kill_a_writer(a, b)
    return rerun_ends(a)


@case("A1106")
def a_killed_jobs_bytes_outlast_damage_though_it_had_a_lock(cluster, a, b):
    mend = damage_output(cluster, a)
    kill_a_writer(a, b, "flock", "lock")
    is_free = subprocess.run(["flock", "-w", "3", "lock", "true"], cwd=b, check=False).returncode == 0
    mend()
    assert soon(lambda: not fails((b / "output").read_bytes), 120), "the damage stayed"
    have_landed = subprocess.check_output(["flock", "lock", "cat", "output"], cwd=b, timeout=120) == NEW
    return have_landed and not is_free, f"the lock passed without the bytes: {is_free}; they landed: {have_landed}"
