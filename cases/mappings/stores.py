"""Stores through mappings, and writes whose calls the mount cannot see, beside other nodes' changes."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time
from functools import partial

from library.mappings import first_page_of, read_into_a_mapping_while
from library.processes import holding, start
from library.rig import MIB, as_user, by_hand, case, create, expected_to_fail, on, sync
from library.rings import WRITE, by_io_uring
from library.space import leave_room, make_room, small_pool
from library.waiting import soon


@case("B44")
def a_direct_read_into_a_mapping_outlives_an_unlock(cluster, a, b):
    fcntl.flock(lock := create(a / "lock"), fcntl.LOCK_EX)
    return read_into_a_mapping_while(cluster, a, b, lambda: fcntl.flock(lock, fcntl.LOCK_UN))


@case("B44")
def a_direct_read_into_a_mapping_outlives_a_link_and_a_touch(cluster, a, b):
    return read_into_a_mapping_while(cluster, a, b, lambda: (os.link(a / "output", a / "link"), os.utime(a / "link")))


@case("B44")
def a_direct_read_into_a_mapping_outlives_anothers_change(cluster, a, b):
    def change():
        os.pwrite(file := create(b / "output"), b"x", MIB // 4), os.close(file)

    return read_into_a_mapping_while(cluster, a, b, change)


@case("B5")
def appends_by_flag_through_io_uring_lose_nothing_to_a_race(cluster, a, b):
    def append(mount, flags):
        file = os.open(mount / "log", flags)
        for number in range(300):
            line = bytearray(b"%s%d\n" % (mount.name.encode(), number))
            while line:
                count = by_io_uring(WRITE, file, line, 0, os.RWF_APPEND)
                assert count > 0 or count == -errno.EAGAIN
                line = line[max(count, 0) :]
                os.fstat(file)

    (a / "log").touch()
    ways = [(a, os.O_WRONLY), (b, os.O_RDWR), (cluster.mount("c"), os.O_WRONLY | os.O_DIRECT)]
    jobs = [multiprocessing.Process(target=append, args=it) for it in ways]
    [job.start() for job in jobs], [job.join() for job in jobs]
    lines = (a / "log").read_bytes().split()
    wanted = [b"%s%d" % (node, number) for node in (b"a", b"b", b"c") for number in range(300)]
    return sorted(lines) == sorted(wanted), f"the log has {len(lines)} of 900 lines"


@case("B5")
def io_uring_fills_its_own_region_beside_anothers(cluster, a, b):
    ours, theirs = os.open(a / "f", os.O_WRONLY | os.O_CREAT), create(b / "f")
    os.pwrite(theirs, b"b" * 3000, 3000), os.fsync(theirs)
    counts = [by_io_uring(WRITE, ours, bytearray(b"a" * 1000), at) for at in (0, 1000, 2000)]
    os.close(ours)
    return (b / "f").read_bytes() == b"a" * 3000 + b"b" * 3000, counts


def race_five_appenders(cluster, a, b, seconds):
    end, written = time.monotonic() + seconds, multiprocessing.Array("q", 5)

    def append(writer, mount, flags):
        file = os.open(mount / "log", flags)
        while time.monotonic() < end:
            record = bytearray([writer]) * random.choice([5, 3000, 70_000])
            count = (
                os.write(file, record) if flags & os.O_APPEND else by_io_uring(WRITE, file, record, 0, os.RWF_APPEND)
            )
            if count != -errno.EAGAIN:
                written[writer] += count
                time.sleep(random.random() * 0.03)
        os.fsync(file)

    (a / "log").touch()
    ways = [(a, os.O_WRONLY), (a, os.O_WRONLY), (b, os.O_RDWR), (cluster.mount("c"), os.O_WRONLY | os.O_DIRECT)]
    ways.append((cluster.mount("d"), os.O_WRONLY | os.O_APPEND))
    jobs = [multiprocessing.Process(target=append, args=(writer, *way)) for writer, way in enumerate(ways)]
    [job.start() for job in jobs], [job.join() for job in jobs]
    log = (b / "log").read_bytes()
    lost = [length - log.count(writer) for writer, length in enumerate(written)]
    return not any(lost), f"the writers lost {lost} bytes"


@case("B423")
def direct_appends_by_flag_through_io_uring_lose_nothing_to_a_short_race(cluster, a, b):
    return race_five_appenders(cluster, a, b, 8)


@case("B423")
@by_hand
def appends_by_flag_through_io_uring_lose_nothing_to_a_long_race(cluster, a, b):
    return race_five_appenders(cluster, a, b, 90)


@case("H420")
def a_users_write_by_io_uring_clears_set_uid_whoever_opened_the_file(cluster, a, b):
    os.fchmod(file := os.open(a / "f", os.O_WRONLY | os.O_CREAT), 0o4755)
    as_user(by_io_uring, WRITE, file, bytearray(b"x"), 0).join()
    found = (b / "f").stat()
    return (found.st_size, found.st_mode & 0o7777) == (1, 0o755), f"{found.st_size} bytes, mode {found.st_mode:o}"


@case("B422")
def an_overwrite_by_io_uring_at_the_old_end_succeeds_if_it_is_repeated(cluster, a, b):
    found = []
    for flags in os.O_WRONLY, os.O_RDWR, os.O_RDWR | os.O_DIRECT:
        file = os.open(a / str(flags), flags | os.O_CREAT)
        (b / str(flags)).write_bytes(b"theirs")
        if by_io_uring(WRITE, file, bytearray(b"OUR"), 0) == -errno.EAGAIN:
            by_io_uring(WRITE, file, bytearray(b"OUR"), 0)
        os.close(file)
        found.append((b / str(flags)).read_bytes())
    return found == [b"OURirs"] * 3, found


@case("A423")
@on(small_pool)
def a_write_by_io_uring_that_finds_no_room_is_refused(cluster, a, b):
    """The room goes too suddenly for a rank to have said so."""
    file, counts = os.open(a / "f", os.O_WRONLY | os.O_CREAT), []
    writer = threading.Thread(target=lambda: counts.append(by_io_uring(WRITE, file, bytearray(MIB // 2), 0)))
    leave_room(cluster, 0)
    writer.start(), writer.join(60)
    make_room(cluster)
    assert soon(lambda: by_io_uring(WRITE, file, bytearray(b"x"), 0) == 1)
    os.close(file)
    return counts == [-errno.ENOSPC] and (b / "f").read_bytes() == b"x", f"it gave {counts}"


def clear_a_flag_after(mapping, b, set_it):
    """The flag is the last byte. It is cleared once another node has set it."""
    other = os.open(b / "f", os.O_WRONLY)
    set_it(lambda: (os.pwrite(other, b"1", len(mapping) - 1), os.fsync(other)))
    mapping[-1:] = b"0"


def data_on_its_own_disk(cluster):
    image, pool = cluster.folder / "image", cluster.folder / "cluster/store/data"
    pool.mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", image, "1G"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, pool], check=True)
    (pool / "lost+found").rmdir()
    cluster.undo.append(["umount", "-l", pool])
    return []


@case("B24")
@by_hand
@on(data_on_its_own_disk)
def a_store_meets_no_stale_page_while_others_are_uploaded(cluster, a, b):
    """The data pool stands still for 0.3 s."""

    def set_it(write):
        subprocess.run(["fsfreeze", "--freeze", pool := cluster.folder / "cluster/store/data"], check=True)
        subprocess.Popen(["sh", "-c", 'sleep 0.3; fsfreeze --unfreeze "$0"', pool])
        mapping[: MIB // 4] = b"x" * (MIB // 4)
        assert mapping[-1:] == b"0"
        threading.Thread(target=os.fsync, args=[file]).start()
        time.sleep(0.05)
        write()

    (a / "f").write_bytes(b"0" * MIB)
    clear_a_flag_after(mapping := mmap.mmap(file := create(a / "f"), 0), b, set_it)
    mapping.flush()
    return (flag := (b / "f").read_bytes()[-1:]) == b"0", f"the flag is {flag}"


@case("B24")
@expected_to_fail
def a_store_meets_a_stale_page_while_its_mount_is_paused(cluster, a, b):
    (a / "f").write_bytes(b"0")
    mapping = mmap.mmap(create(a / "f"), 0)
    assert mapping[:] == b"0"
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    clear_a_flag_after(mapping, b, lambda write: write())
    cluster.mounts[a].send_signal(signal.SIGCONT)
    mapping.flush()
    return (flag := (b / "f").read_bytes()) == b"0", f"the flag is {flag}"


def killed_jobs_stores_and_its_reruns(cluster, a, b, silence, resume):
    """Before Linux 6.16 the job goes at once, since it has closed the file. Later kernels keep it, and so put its rerun off."""

    def job():
        page = first_page_of(file := create(a / "f"))
        ctypes.memmove(page, b"......", 6), os.fsync(file), os.close(file)
        ctypes.memmove(page, b"killed", 6)

    (b / "f").write_bytes(b"-" * 4096)
    first = holding(job)
    silence(), first.kill(), first.join(3)
    start(lambda: (time.sleep(6), resume())), first.join()
    with mmap.mmap(create(b / "f"), 0) as rerun:
        rerun.write(b"rerun"), rerun.flush()
    sync(a / "f")
    return (left := (b / "f").read_bytes()[:6]) == b"rerund", f"the file begins with {left}"


@case("B1600")
def a_killed_jobs_stores_go_beneath_its_reruns_after_a_pause(cluster, a, b):
    signals = (partial(os.kill, cluster.mounts[a].pid, it) for it in (signal.SIGSTOP, signal.SIGCONT))
    return killed_jobs_stores_and_its_reruns(cluster, a, b, *signals)
