"""A job's steps keep their order across ranks, and the job does not wait for a rank that it no longer needs.

In each case the journal of rank 1 stalls, and a job takes a step there and then one at rank 0. It must end. The power
then fails, for the node and every server, so that no witness and no client has the first step. That must be there all
the same once the node has been evicted. They need `chattr`, and one needs bash.
"""

import os
import signal
import subprocess
import sys

from library.files import read
from library.processes import outcome_within as outcome
from library.rig import case, fails, sync
from library.servers import PATIENCE, fail_the_power, freeze, stall_rank_one


def verdict(job, cluster, node, mend, has_first_step):
    ends = outcome(job.wait, within=PATIENCE) == "ok" and job.returncode == 0
    fail_the_power(cluster, node, mend)
    is_kept = has_first_step()
    seen = f"the job {'ended' if ends else 'did not end well'}, and its first step was {'kept' if is_kept else 'lost'}"
    return ends and is_kept, seen


def copy_survives(script, cluster, a, b, shell="sh", has_copy=None):
    """The script is one job, and copies `zero/old` to `one/copy`. $FLAG is a path for its tasks to meet at."""
    mend = stall_rank_one(cluster, a)
    variables = os.environ | {"FLAG": str(cluster.folder / "flag")}
    job = subprocess.Popen([shell, "-ec", script], cwd=a, process_group=0, env=variables)
    try:
        return verdict(
            job,
            cluster,
            a,
            mend,
            has_copy or (lambda: read(b / "one/copy") == b"safe\n"),
        )
    finally:
        fails(os.killpg, job.pid, signal.SIGKILL)


@case("A7")
def marker_keeps_its_step_through_a_loss_of_power(cluster, a, b):
    return copy_survives("cp zero/old one/copy; touch zero/done", cluster, a, b)


@case("A7")
def sync_of_another_file_keeps_a_step_through_a_loss_of_power(cluster, a, b):
    return copy_survives("cp zero/old one/copy; sync zero/old", cluster, a, b)


@case("A1")
def steps_after_one_at_a_stalled_rank_wait_only_until_that_is_deposited(cluster, a, b):
    """No deposit can be stored. The job's sync of a file on rank 0 must then wait, and so must the next step of another
    process group, which may be the same script's. Reads must not. Both go on once it can, while the rank still stalls."""
    mend = stall_rank_one(cluster, a)

    def start(script):
        return subprocess.Popen(["sh", "-ec", script], cwd=a, process_group=0)

    # In the local store, an object gets a folder when it is first changed.
    assert start("mkdir one/first; sync zero/old; mkdir one/second; sync zero/old").wait(PATIENCE) == 0
    thaw = freeze(cluster, [it for it in cluster.folder.glob("cluster/store/metadata/*/deposits.1*") if it.is_dir()])
    user = start("mkdir one/made; sync zero/old")
    waits = outcome(user.wait, within=3) == "waits"
    reader = start("cat zero/old >/dev/null; ls zero >/dev/null").wait(PATIENCE)
    follower = start("echo data > zero/other; sync zero/other zero")
    waits = waits and outcome(follower.wait, within=3) == "waits" and user.poll() is None
    waits = waits and not (b / "zero/other").exists()
    thaw()
    statuses = reader, user.wait(PATIENCE), follower.wait(PATIENCE)
    mend()
    return waits and statuses == (0, 0, 0), f"they {'waited' if waits else 'did not wait'}, and ended with {statuses}"


@case("A7")
def large_copy_is_kept_with_its_blocks(cluster, a, b):
    """Its blocks are reserved before the journal stalls, and belong to the session that is evicted."""
    contents = os.urandom(1 << 20)

    def prepare():
        (a / "zero/large").write_bytes(contents)
        (a / "one/earlier").write_bytes(contents)
        sync(a / "zero/large")
        sync(a / "one/earlier")

    mend = stall_rank_one(cluster, a, prepare)
    job = subprocess.Popen(["sh", "-ec", "cp zero/large one/copy; rm zero/large"], cwd=a, process_group=0)
    return verdict(job, cluster, a, mend, lambda: read(b / "one/copy") == contents)


@case("A7")
def job_that_goes_to_and_fro_keeps_every_step(cluster, a, b):
    script = "for n in $(seq 100); do echo $n > one/next; mv one/next one/$n; touch zero/$n; done"

    def has_all():
        return all(read(b / "one" / str(number)) == b"%d\n" % number for number in range(1, 101))

    return copy_survives(script, cluster, a, b, has_copy=has_all)


UNTIL_TOLD = "until [ -e $FLAG ]; do sleep 0.1; done"
COPIER = f"cp zero/old one/copy; echo zero/old; {UNTIL_TOLD}"


@case("A60")
def later_stage_of_a_pipeline_keeps_the_copy(cluster, a, b):
    """The two run side by side, and the second removes what the first says that it has copied."""
    return copy_survives(f"({COPIER}) | (read name; rm $name; touch $FLAG)", cluster, a, b)


@case("A103")
def loop_that_reads_a_copiers_output_keeps_the_copy(cluster, a, b):
    return copy_survives(
        f"while read name; do rm $name; touch $FLAG; done < <({COPIER})",
        cluster,
        a,
        b,
        "bash",
    )


@case("A60")
def later_step_on_another_thread_keeps_the_copy(cluster, a, b):
    program = (
        "import os, shutil; from concurrent.futures import ThreadPoolExecutor as Pool; one, other = Pool(1), Pool(1); "
        "one.submit(shutil.copyfile, 'zero/old', 'one/copy').result(); other.submit(os.unlink, 'zero/old').result()"
    )
    return copy_survives(f'python3 -c "{program}"', cluster, a, b)


def told_task(step, copy="cp zero/old one/copy", first=""):
    """One task copies, says so by a file elsewhere, and stays. Another then takes the step."""
    return f"{first} ({copy}; touch $FLAG; sleep 120) & ({UNTIL_TOLD}; {step}) & wait $!"


@case("A104")
def task_that_is_told_by_a_file_removes_an_original(cluster, a, b):
    return copy_survives(told_task("rm zero/old"), cluster, a, b)


@case("A104")
def task_that_is_told_by_a_file_replaces_an_original(cluster, a, b):
    return copy_survives(told_task("touch zero/next; mv zero/next zero/old"), cluster, a, b)


@case("A104")
def task_that_is_told_by_a_file_empties_an_original(cluster, a, b):
    return copy_survives(told_task(": > zero/old"), cluster, a, b)


@case("A104")
def task_removes_an_original_that_the_copiers_parent_has_read(cluster, a, b):
    return copy_survives(
        told_task("rm zero/old", "echo $text > one/copy", "read text < zero/old;"),
        cluster,
        a,
        b,
    )


@case("A104")
def task_removes_an_original_that_an_earlier_task_has_read(cluster, a, b):
    return copy_survives(
        told_task("rm zero/old", "echo $text > one/copy", "text=$(cat <> zero/old);"),
        cluster,
        a,
        b,
    )


@case("A104")
def task_removes_an_original_that_another_job_has_read_for_the_copier(cluster, a, b):
    script = told_task("rm zero/old", "echo $text > one/copy", "text=$(setsid -w cat zero/old);")
    return copy_survives(script, cluster, a, b)


@case("A104")
def task_removes_a_symbolic_link_that_another_has_copied(cluster, a, b):
    script = told_task("rm zero/link", "cp -P zero/link one/copy", "ln -s old zero/link;")
    return copy_survives(script, cluster, a, b, has_copy=(b / "one/copy").is_symlink)


MAPPER = """
import mmap, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
pause = lambda: (print(), signal.sigwait([signal.SIGUSR1]))
file = os.open('one/table', os.O_RDWR); os.pwrite(file, b'o', 0); os.fsync(file); table = mmap.mmap(file, 3)
"""
SYNC_A_MARKER = "os.fsync(os.open('zero/done', os.O_WRONLY | os.O_CREAT))"
REMOVE_THE_INPUT = "os.unlink('zero/old')"


def stores_survive(then, cluster, a, b, group=0, leaves=False):
    """A job stores to a table at rank 1, and unmaps and closes it. A neighbour has mapped the table later, and stores
    nothing. With no group the two are tasks of one job. A job that `leaves` its process group has no neighbour."""
    jobs = []

    def start(steps):
        command = [sys.executable, "-uc", MAPPER + steps]
        jobs.append(subprocess.Popen(command, cwd=a, process_group=group, stdout=subprocess.PIPE))
        assert jobs[-1].stdout.readline()

    def map_table():
        (a / "one/table").write_bytes(b"old")
        sync(a / "one/table")
        start(
            f"{'os.setsid()' if leaves else 'pass'}; pause(); table[:] = b'new'; table.close(); os.close(file); {then}"
        )
        if not leaves:
            start("pause()")

    mend = stall_rank_one(cluster, a, map_table)
    jobs[0].send_signal(signal.SIGUSR1)
    return verdict(jobs[0], cluster, a, mend, lambda: read(b / "one/table") == b"new")


@case("A114")
def fsync_keeps_stores_if_another_job_has_the_file_mapped(cluster, a, b):
    return stores_survive(SYNC_A_MARKER, cluster, a, b)


@case("A114")
def removal_keeps_stores_if_another_job_has_the_file_mapped(cluster, a, b):
    return stores_survive(REMOVE_THE_INPUT, cluster, a, b)


@case("A114")
def fsync_keeps_stores_if_another_task_has_the_file_mapped(cluster, a, b):
    return stores_survive(SYNC_A_MARKER, cluster, a, b, None)


@case("A114")
def removal_keeps_stores_through_an_opening_of_another_job(cluster, a, b):
    return stores_survive(REMOVE_THE_INPUT, cluster, a, b, None, leaves=True)
