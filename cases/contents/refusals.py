"""Bytes that are refused for damage are not dropped unheard."""

import errno
import os
import subprocess
import sys

from library.damage import NEW, damage_output
from library.rig import case, fails
from library.servers import state
from library.waiting import eventually

WRITE = "import os; os.pwrite(3, bytes(9), 10000)"


def start_job(node, program):
    script = '"$0" -c "$1" 3<> output 2> /dev/null; rm input'
    return subprocess.Popen(["bash", "-ec", script, sys.executable, program], cwd=node, process_group=0)


def job_waits_until(cluster, a, b, end):
    """A program leaves the output to be closed by its exit. Others on its mount are not troubled."""
    job = start_job(a, f"{WRITE}; os._exit(0)")
    try:
        is_named = eventually(lambda: job.poll() is not None or "are refused" in cluster.run("status").stdout)
        assert job.poll() is None, f"the script gave {job.returncode}, and its input is there: {(b / 'input').exists()}"
        assert is_named, "status does not name the wait"
        (a / "other").write_bytes(bytes(1 << 20))
        assert (b / "other").stat().st_size == 1 << 20 and (b / "input").exists()
    finally:
        end()
    assert job.wait(120) == 0 and state(cluster, a)[0] == 0


@case("A213")
def exit_waits_until_damage_is_mended(cluster, a, b):
    job_waits_until(cluster, a, b, damage_output(cluster, a))
    return (b / "output").read_bytes() == NEW, "the output was compared"


@case("A213")
def removal_ends_an_exits_wait_for_damage(cluster, a, b):
    damage_output(cluster, a)
    job_waits_until(cluster, a, b, (b / "output").unlink)
    return not (a / "output").exists(), "the job has ended"


@case("A213")
def truncation_ends_an_exits_wait_for_damage(cluster, a, b):
    damage_output(cluster, a)
    job_waits_until(cluster, a, b, lambda: os.truncate(a / "output", 0))
    return (b / "output").read_bytes() == b"", "the job has ended"


@case("A213")
def program_that_hears_of_damage_does_not_wait(cluster, a, b):
    damage_output(cluster, a)
    given = []
    for call in ("close", "fsync"):
        program = f"{WRITE}\ntry: os.{call}(3)\nexcept OSError as error: os._exit(error.errno)"
        given.append(start_job(a, program).wait(120))
    return given == [errno.EIO] * 2 and (b / "input").exists(), f"close and fsync gave {given}"


@case("A213")
def file_that_has_lost_writes_gets_no_new_name_until_it_is_emptied(cluster, a, b):
    damage_output(cluster, a)
    assert start_job(a, f"{WRITE}; os.close(3)").wait(120) == 1
    before = [fails(call, a / "output", a / "done") for call in (os.rename, os.link)]
    os.truncate(a / "output", 0)
    after = fails(os.rename, a / "output", a / "done")
    return all(before) and not after, f"a rename and a link failed: {before}; a rename after the truncation: {after}"
