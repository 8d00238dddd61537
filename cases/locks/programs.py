"""A program that runs on one node cannot be written on another."""

import ctypes
import errno
import mmap
import os
import select
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from library.mounts import mount_in_group_with as mount_with
from library.rig import by_hand, case, epochs, staged, sync
from library.running import install, is_unharmed, open_to_write, start
from library.servers import evict
from library.syscalls import LIBC
from library.syscalls import done_or_error as outcome

REFUSED = dict.fromkeys(["open", "open with O_TRUNC", "truncate"], "ETXTBSY")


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
    added = records() - before
    return well and added == 0, f"100 starts made {added} changes"


@case("B370")
def a_program_that_has_ended_on_a_paused_node_can_be_written(cluster, a, b):
    """Its node still announces it. Beside it runs another, which must stay guarded."""
    install(a / "ended"), install(a / "running")
    is_unharmed(start(b / "ended"))
    job, seen = start(b / "running"), []
    for name in "ended", "running":
        cluster.mounts[b].send_signal(signal.SIGSTOP)
        (waking := threading.Timer(6, cluster.mounts[b].send_signal, [signal.SIGCONT])).start()
        seen.append(open_to_write(a / name))
        waking.join()
    return seen == ["done", "ETXTBSY"] and is_unharmed(job), seen


@case("B370")
def a_program_that_has_ended_on_a_dead_node_can_be_written(cluster, a, b):
    install(a / "cat")
    is_unharmed(start(b / "cat"))
    cluster.mounts[b].kill()
    return (seen := outcome(install, a / "cat")) == "done", seen


@case("B370")
def a_script_that_another_node_keeps_starting_can_be_written(cluster, a, b):
    (a / "script").write_text("#!/bin/sh\n"), (a / "script").chmod(0o755)
    command = ["sh", "-c", 'while :; do "$0"; done', b / "script"]
    loops = [subprocess.Popen(command, stderr=subprocess.DEVNULL) for _ in range(16)]
    time.sleep(1)
    seen = {(open_to_write(a / "script"), outcome(os.truncate, a / "script", 10)) for _ in range(20)}
    for loop in loops:
        loop.kill()
    return seen == {("done", "done")}, seen


@case("B252")
def a_program_is_started_while_another_node_writes_it(cluster, a, b):
    install(a / "cat")
    with open(a / "cat", "r+b") as file:
        try:
            job = start(b / "cat")
        except OSError as error:
            return error.errno == errno.ETXTBSY, error
        file.truncate(0)
    (b / "cat").read_bytes()
    return is_unharmed(job), f"the job ended with {job.returncode}"


@case("B252")
def a_program_can_be_started_as_soon_as_its_maker_has_closed_it(cluster, a, b):
    file = os.open(a / "cat", os.O_WRONLY | os.O_CREAT, 0o755)
    seen = [outcome(start, b / "cat")]
    os.write(file, Path("/bin/cat").read_bytes()), os.fsync(file)
    seen.append(outcome(start, b / "cat"))
    os.close(file)
    return [*seen, is_unharmed(start(b / "cat"))] == ["ETXTBSY", "ETXTBSY", True], seen


@case("B252")
def a_writer_that_the_start_did_not_know_of_is_refused(cluster, a, b):
    """The file was no program yet when it was opened."""
    shutil.copyfile("/bin/cat", a / "cat")
    file = os.open(a / "cat", os.O_WRONLY)
    (b / "cat").chmod(0o755)
    job = start(b / "cat")
    seen = [outcome(os.ftruncate, file, 0), outcome(lambda: (os.write(file, bytes(20_000)), os.fsync(file)))]
    is_whole = (b / "cat").read_bytes() == Path("/bin/cat").read_bytes()
    return is_unharmed(job) and is_whole and seen == ["ETXTBSY"] * 2, seen


def start_beside_a_dead_writer(cluster, a, b, then, limit):
    install(a / "cat")
    os.fsync(os.open(a / "cat", os.O_WRONLY))
    cluster.mounts[a].kill(), then()
    began = time.monotonic()
    well = is_unharmed(start(b / "cat"))
    return well and (took := time.monotonic() - began) < limit, f"it took {took:.1f} s"


@case("B252")
def an_evicted_writer_holds_up_no_start(cluster, a, b):
    return start_beside_a_dead_writer(cluster, a, b, lambda: evict(cluster, cluster.mounts[a].pid), 20)


@case("B252")
@by_hand
def a_dead_writer_holds_up_a_start_for_under_a_minute(cluster, a, b):
    return start_beside_a_dead_writer(cluster, a, b, lambda: None, 60)


def start_beside_a_paused_writer(cluster, a, b, meanwhile):
    half = Path("/bin/cat").read_bytes()[:8192]
    file = os.open(a / "cat", os.O_CREAT | os.O_WRONLY, 0o755)
    os.write(file, half), os.fsync(file)
    # A later fork would close its copy of the file, and wait for the paused mount.
    starter = subprocess.Popen(
        ["sh", "-c", 'read go; exec "$0"', b / "cat"], stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    holder = cluster.status()["ranks"][0]["pid"]
    cluster.mounts[a].send_signal(signal.SIGSTOP), meanwhile(holder)
    (waking := threading.Timer(6, cluster.mounts[a].send_signal, [signal.SIGCONT])).start()
    said = starter.communicate("\n")[1].strip()
    waking.join()
    return "busy" in said, f"the start of half a program ended with {starter.returncode}: {said!r}"


@case("B2103")
def half_a_program_is_not_started_while_its_writers_node_pauses(cluster, a, b):
    return start_beside_a_paused_writer(cluster, a, b, lambda _: None)


@case("B2103")
def half_a_program_is_not_started_while_its_writers_node_misses_a_takeover(cluster, a, b):
    return start_beside_a_paused_writer(cluster, a, b, lambda holder: os.kill(holder, signal.SIGKILL))


@case("B252")
def refused_writers_fail_no_start(cluster, a, b):
    install(a / "cat")
    job, c = start(b / "cat"), cluster.mount("c")
    writers = [subprocess.Popen(["cp", "/bin/true", a / "cat"], stderr=subprocess.DEVNULL) for _ in range(4)]
    while any(writer.poll() is None for writer in writers):
        assert is_unharmed(start(c / "cat"))
    return is_unharmed(job) and all(writer.returncode for writer in writers), "all starts went well"


@case("B252")
def a_running_program_stays_busy_while_its_node_misses_a_takeover(cluster, a, b):
    install(a / "cat")
    os.fsync(os.open(a, os.O_RDONLY))
    job = start(b / "cat")
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    (waking := threading.Timer(8, cluster.mounts[b].send_signal, [signal.SIGCONT])).start()
    seen = open_to_write(a / "cat")
    waking.join()
    return seen == "ETXTBSY" and is_unharmed(job), seen


@case("B252")
def a_running_program_stays_busy_on_a_rank_that_its_node_never_used(cluster, a, b):
    (a / "bin").mkdir()
    install(a / "bin/cat")
    job = start(b / "bin/cat")
    time.sleep(1)
    cluster.run("pin", "/bin", 1).check_returncode()
    time.sleep(3)
    seen = open_to_write(a / "bin/cat")
    return seen == "ETXTBSY" and is_unharmed(job), seen


@case("B252")
def a_writer_that_the_start_did_not_know_of_is_refused_through_a_takeover(cluster, a, b):
    shutil.copyfile("/bin/cat", a / "cat")
    file = os.open(a / "cat", os.O_WRONLY)
    (b / "cat").chmod(0o755), sync(b / "cat")
    job = start(b / "cat")
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    (waking := threading.Timer(8, cluster.mounts[b].send_signal, [signal.SIGCONT])).start()
    seen = outcome(os.ftruncate, file, 0)
    waking.join()
    return seen == "ETXTBSY" and is_unharmed(job), seen


@case("B252")
def a_running_program_stays_busy_while_its_node_misses_a_move(cluster, a, b):
    (a / "far").mkdir()
    cluster.run("pin", "/far", 1).check_returncode()
    install(a / "cat"), sync(a / "cat")
    job = start(b / "cat")
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    (a / "cat").rename(a / "far/cat")
    (waking := threading.Timer(3, cluster.mounts[b].send_signal, [signal.SIGCONT])).start()
    seen = open_to_write(a / "far/cat")
    waking.join()
    return seen == "ETXTBSY" and is_unharmed(job), seen


@case("G1759")
def a_program_that_has_moved_and_ended_can_be_written_after_a_handover(cluster, a, b):
    (a / "far").mkdir()
    cluster.run("pin", "/far", 1).check_returncode()
    install(a / "cat"), sync(a / "cat")
    assert is_unharmed(start(b / "cat"))
    (a / "cat").rename(a / "far/cat")
    os.stat(b / "far/cat")
    cluster.run("rank", "handover", 1).check_returncode()
    began, seen = time.monotonic(), open_to_write(a / "far/cat")
    took = time.monotonic() - began
    return seen == "done" and took < 25, f"{seen} after {took:.0f} s"


@case("C420")
def a_snapshots_program_and_the_present_file_do_not_block_each_other(cluster, a, b):
    install(a / "cat"), sync(a / "cat")
    cluster.run("snapshot", "create", "old").check_returncode()
    old = mount_with(cluster, "old", "snapshot=old")
    with open(a / "cat", "r+b"):
        job = start(old / "cat")
    shutil.copyfile("/bin/true", a / "cat")
    return is_unharmed(job), f"the job ended with {job.returncode}"


@case("B2424")
def a_script_that_becomes_a_program_as_it_starts_is_not_run_from_anothers_pages(cluster, a, b):
    """fanotify holds the start between its opening and its first read."""
    may_refuse, before_a_read, add, remove, allow = 4, ctypes.c_uint64(0x20000), 1, 2, 1
    (a / "tool").write_text("#!/bin/sh\n")
    (a / "tool").chmod(0o755)
    sync(a / "tool")
    with open(LIBC.fanotify_init(may_refuse | 1, os.O_RDONLY), "r+b", 0) as gate:
        assert LIBC.fanotify_mark(gate.fileno(), add, before_a_read, -1, bytes(b / "tool")) == 0
        started = subprocess.Popen(["env", b / "tool"], stderr=subprocess.PIPE, text=True, env={"LC_ALL": "C"})
        staged(select.select([gate], [], [], 60)[0], "the start was not held")
        (held,) = struct.unpack_from("i", gate.read(24), 16)
        LIBC.fanotify_mark(gate.fileno(), remove, before_a_read, -1, bytes(b / "tool"))
        with open(a / "tool", "r+b", 0) as writer:
            writer.write(Path("/bin/true").read_bytes())
            os.fsync(writer.fileno())
            with open(b / "tool", "rb") as reader, mmap.mmap(reader.fileno(), 4, access=mmap.ACCESS_COPY) as pages:
                assert pages[:4] == b"\x7fELF"
                gate.write(struct.pack("iI", held, allow))
                said = started.communicate()[1]
    return "Text file busy" in said, f"its start said {said!r}, while another node had it open for writing"
