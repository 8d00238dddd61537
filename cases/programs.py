"""A program that runs on one node cannot be written on another."""

import errno
import os
import shutil
import signal
import subprocess
import time

from rig import case, epochs

REFUSED = dict.fromkeys(["open", "open with O_TRUNC", "truncate"], "ETXTBSY")


def start(program):
    """It runs until its input ends. `Popen` returns only once it has been started."""
    return subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def install(path):
    shutil.copy("/bin/cat", path)


def is_unharmed(job):
    return job.communicate(b"alive")[0] == b"alive" and job.returncode == 0


def outcome(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "done"


def open_to_write(path, flags=0):
    return outcome(lambda: os.close(os.open(path, os.O_WRONLY | flags)))


def attempts(path):
    return dict(zip(REFUSED, [open_to_write(path), open_to_write(path, os.O_TRUNC), outcome(os.truncate, path, 1)]))


@case("B251")
def running_program_is_overwritten(cluster, a, b):
    install(a / "cat")
    job = start(b / "cat")
    copy = subprocess.run(["cp", "/bin/true", a / "cat"], capture_output=True, text=True, check=False)
    seen = attempts(a / "cat")
    # Somebody uses the new version, if there is one, on the job's node.
    (b / "cat").read_bytes()
    well = is_unharmed(job) and "Text file busy" in copy.stderr and seen == REFUSED
    return well, f"cp said '{copy.stderr.strip()}', {seen}, and the job ended with {job.returncode}"


@case("B251")
def a_program_can_be_written_as_soon_as_its_last_run_has_ended(cluster, a, b):
    install(a / "cat")
    first, last = start(b / "cat"), start(b / "cat")
    seen = [is_unharmed(first), open_to_write(a / "cat"), is_unharmed(last), open_to_write(a / "cat")]
    for _ in range(30):
        seen.append(is_unharmed(start(b / "cat")) and outcome(install, a / "cat"))
    return seen == [True, "ETXTBSY", True, *["done"] * 31], seen


@case("B251")
def a_running_program_can_be_replaced_and_touched(cluster, a, b):
    install(a / "cat")
    job = start(b / "cat")
    os.utime(a / "cat"), os.chmod(a / "cat", 0o700), os.link(a / "cat", a / "other")
    by_other_name = open_to_write(a / "other")
    subprocess.run(["install", "/bin/true", a / "cat"], check=True)
    subprocess.run([b / "cat"], check=True)
    return is_unharmed(job) and by_other_name == "ETXTBSY", f"its other name gave {by_other_name}"


@case("B251")
def a_running_program_stays_busy_through_a_takeover(cluster, a, b):
    install(a / "cat")
    os.fsync(os.open(a, os.O_RDONLY))
    job, before = start(b / "cat"), epochs(cluster)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    # Until the job's node has reached the successor, nobody there can know.
    os.mkdir(b / "reached")
    seen = open_to_write(a / "cat")
    return seen == "ETXTBSY" and is_unharmed(job) and epochs(cluster) != before, seen


@case("B251")
def a_running_program_stays_busy_when_it_moves_to_another_rank(cluster, a, b):
    for name in "bin", "data":
        (a / name).mkdir()
    cluster.run("pin", "/data", 1).check_returncode()
    (b / "data/input").write_text("The job's node uses that rank too.")
    install(a / "bin/cat")
    job = start(b / "bin/cat")
    cluster.run("pin", "/bin", 1).check_returncode()
    seen = open_to_write(a / "bin/cat")
    return seen == "ETXTBSY" and is_unharmed(job), seen


@case("B251")
def starts_of_a_program_are_not_journaled(cluster, a, b):
    def records():
        time.sleep(3)
        return cluster.status()["ranks"][0]["status"]["counters"]["changes_total"]

    install(a / "cat")
    is_unharmed(start(b / "cat"))
    before = records()
    well = all(is_unharmed(start(b / "cat")) for _ in range(100))
    return well and (added := records() - before) == 0, f"100 starts made {added} changes"
