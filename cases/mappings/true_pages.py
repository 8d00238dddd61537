"""The page cache and the kernel's size hold only what the file has, and no page goes while it is in use."""

import ctypes
import errno
import mmap
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from library.mappings import read_into_a_mapping_while, resident_mib
from library.processes import end, holding, start
from library.processes import returned_within as within
from library.rig import MIB, by_hand, case, create, sync
from library.rings import FullRing
from library.servers import jam
from library.syscalls import errno_of as error_of
from library.syscalls import ok_or_message as outcome
from library.waiting import soon


@case("B1027")
def an_append_after_a_killed_synchronous_one_overwrites_nothing(cluster, a, b):
    """The killed one has been committed by then, so the mount has counted on a larger size in the kernel."""
    (a / "d").mkdir(), (a / "d/log").touch()
    victim, other = (os.open(a / "d/log", os.O_WRONLY | os.O_APPEND | more) for more in (os.O_DSYNC, 0))
    with open(b / "d/log", "ab", 0) as far:
        far.write(b"far\n"), os.fsync(far)
    for _ in range(4):  # For early replies.
        (a / "d/warm").touch(), (a / "d/warm").unlink(), sync(a / "d")
    mend = jam(cluster, 0)
    job = start(os.write, victim, b"killed\n")
    assert soon(lambda: "fuse_" in Path(f"/proc/{job.pid}/stack").read_text())
    job.join(0.3), end(job), mend()
    os.write(other, b"later\n"), os.fsync(other)
    log = (b / "d/log").read_bytes()
    return log.replace(b"killed\n", b"") == b"far\nlater\n", f"the log holds {log}"


@case("B1020")
def lost_writes_are_not_read(cluster, a, b):
    """They are refused since another node has begun to run the file."""
    program = Path(shutil.which("sleep")).read_bytes()
    (b / "f").write_bytes(program + b"old")
    reader, writer = os.open(a / "f", os.O_RDONLY), create(a / "f")
    assert os.pread(reader, 3, len(program)) == b"old"
    (b / "f").chmod(0o755), subprocess.Popen([b / "f", "600"])
    os.pwrite(writer, b"new", len(program))
    assert error_of(os.fsync, writer) == errno.ETXTBSY
    seen = [os.pread(file, 3, len(program)) for file in (reader, writer)]
    return seen == [b"old"] * 2, f"a reader and the writer then read {seen}"


@case("B1021")
@by_hand
def a_rings_overwrite_is_not_refused_beside_stats(cluster, a, b):
    """It is a race. `a_length_is_kept_until_the_file_may_have_been_shorter` tests the rule."""
    file, ring, began, results = os.open(a / "log", os.O_WRONLY | os.O_CREAT), FullRing(), time.monotonic(), []
    watchers = [start(lambda: all(iter((a / "log").stat, None))) for _ in range(6)]
    while time.monotonic() < began + 50:
        results.append(ring.do(ring.WRITE, file, b"x" * 4096, length=4096, offset=len(results) // 3 * 4096))
    end(*watchers)
    return set(results) == {4096}, f"{len(results) - results.count(4096)} of {len(results)} writes were refused"


@case("B1022")
def advice_to_read_ahead_on_a_writer_returns(cluster, a, b):
    def trips():
        return int(os.getxattr(a, "system.rankfs.counters").split()[0].removeprefix(b"trips="))

    file = os.open(a / "out", os.O_CREAT | os.O_WRONLY)
    os.write(file, b"x" * 10000), os.lseek(file, 0, os.SEEK_END)
    before = trips()
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_WILLNEED)
    taken = trips() - before
    return taken < 1000 and (a / "out").read_bytes() == b"x" * 10000, f"it took {taken} trips out of the kernel"


@case("B1024")
def stores_are_seen_with_no_sync(cluster, a, b):
    """It fails without its mend only where `vm.dirty_expire_centisecs` is over a minute."""
    (b / "f").write_bytes(b"old")
    (mapping := mmap.mmap(create(a / "f"), 0)).write(b"new")
    began = time.monotonic()
    is_seen = soon(lambda: (b / "f").read_bytes() == mapping[:])
    return is_seen, f"another node saw them: {is_seen}, after {time.monotonic() - began:.0f} s"


@case("B44")
def a_direct_read_into_a_mapping_outlives_the_bound_on_originals(cluster, a, b):
    def crowd():
        file = create(a / "large")
        for _ in range(288):
            os.write(file, b"x" * MIB)
        assert soon(lambda: resident_mib(file) <= 256, 120), "the bound did not hold"

    return read_into_a_mapping_while(cluster, a, b, crowd)


@case("B250")
def berkeley_dbs_regions_are_for_one_node_at_a_time(cluster, a, b):
    def use(node):
        return outcome(lambda: os.close(create(node / "__db.001")))

    user = holding(lambda: create(a / "__db.001"))
    meanwhile = use(a), use(b), outcome((b / "__db.001").read_bytes)
    end(user)
    later = soon(lambda: use(b) == "ok", 120)
    wanted = "ok", os.strerror(errno.ETXTBSY), "ok"
    return (
        meanwhile == wanted and later,
        f"its node, another and a reader got {meanwhile}; the other got it later: {later}",
    )


def resume_after(seconds, mount):
    """Not by a thread, since Python keeps its lock during `msync`."""
    start(lambda: (time.sleep(seconds), os.kill(mount.pid, signal.SIGCONT)))


@case("B1028")
def a_killed_jobs_late_punch_leaves_no_old_page(cluster, a, b):
    """The punch waits for a node that is paused. Its job is killed, and another on its node reads the file meanwhile."""
    (a / "f").write_bytes(b"x" * 8192), sync(a / "f")
    for node in (b, a):
        holding(lambda node=node: os.pread(os.open(node / "f", os.O_RDONLY), 1, 0))
    writer = os.open(a / "f", os.O_WRONLY)
    cluster.mounts[b].send_signal(signal.SIGSTOP), resume_after(0.7, cluster.mounts[b])
    job = start(ctypes.CDLL(None).fallocate, writer, 3, ctypes.c_int64(0), ctypes.c_int64(4096))
    # Time for the punch to reach the rank. If it is too short or too long, the case passes without the race.
    time.sleep(0.2)
    job.kill(), job.join(), (a / "f").read_bytes()
    # The punch may also expire, and never be made.
    soon(lambda: (b / "f").read_bytes()[:1] != b"x", 3)
    seen = [(node / "f").read_bytes()[:1] for node in (b, a)]
    return seen[0] == seen[1], f"once the job had gone, new openings on the two nodes read {seen}"


@case("B24")
def no_change_goes_past_a_paused_node_that_can_store(cluster, a, b):
    """Its job puts the old value back as soon as the other node has synced a new one."""
    (a / "f").write_bytes(b"0")
    mapping, theirs = mmap.mmap(create(a / "f"), 0), os.open(b / "f", os.O_WRONLY)
    assert mapping[:] == b"0"
    # The rank has heard of the mapping by the time that it answers this.
    (a / "g").mkdir(), cluster.mounts[a].send_signal(signal.SIGSTOP)
    resume_after(5, cluster.mounts[a])
    os.pwrite(theirs, b"1", 0), os.fsync(theirs)
    mapping[:] = b"0"
    mapping.flush()
    return (flag := (b / "f").read_bytes()) == b"0", f"the flag is {flag}"


def silence_a_user_of(cluster, node, name, mode):
    holding(lambda: os.pread(os.open(node / name, mode), 1, 0))
    # The rank has heard of the page by the time that it answers this.
    (node / f"mark{mode}").mkdir(), sync(node)
    cluster.mounts[node].send_signal(signal.SIGSTOP)


def seconds_for(work, most=10):
    began = time.monotonic()
    return within(most, lambda: (work(), round(time.monotonic() - began, 1))[1])


@case("C1036")
def a_move_that_waits_for_a_silent_storer_holds_up_no_reader_of_other_files(cluster, a, b):
    def wait_of_a_reader(mode):
        top = f"d{mode}"
        (a / top).mkdir()
        for name in "used", "other":
            (a / top / name).write_bytes(b"x"), sync(a / top / name)
        silence_a_user_of(cluster, a, f"{top}/used", mode)
        move = start(cluster.run, "pin", f"/{top}", 1)
        move.join(3)
        waited = seconds_for((b / top / "other").read_bytes, 30)
        cluster.mounts[a].send_signal(signal.SIGCONT), move.join()
        return waited

    assert wait_of_a_reader(os.O_RDONLY) != "waits"
    waited = wait_of_a_reader(os.O_RDWR)
    return waited != "waits", f"the read of another file: {waited}"


@case("C1037")
def a_rename_that_waits_for_a_silent_storer_holds_up_no_other_job(cluster, a, b):
    for name in "d", "e", "x", "y":
        (b / name).mkdir()
    cluster.run("pin", "/e", 1).check_returncode()

    def waits_of_others(mode):
        name = f"f{mode}"
        (b / "x" / name).touch(), (a / "d" / name).write_bytes(b"x"), sync(a / "d" / name)
        silence_a_user_of(cluster, a, f"d/{name}", mode)
        mover = start(os.rename, b / "d" / name, b / "e" / name)
        mover.join(3)
        others = lambda: os.listdir(b / "e"), lambda: os.rename(b / "x" / name, b / "y" / name)
        # The storer is evicted after 45 s, and only that would end the wait.
        waits = [seconds_for(other, 30) for other in others]
        cluster.mounts[a].send_signal(signal.SIGCONT), mover.join()
        return waits

    assert "waits" not in waits_of_others(os.O_RDONLY)
    waits = waits_of_others(os.O_RDWR)
    return "waits" not in waits, f"a listing of the target, and a rename elsewhere: {waits}"
