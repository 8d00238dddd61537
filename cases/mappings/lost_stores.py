"""A write-back cannot do what it usually does. Its stores land all the same, or are held, or every later call says that they are lost."""

import ctypes
import fcntl
import mmap
import os
import subprocess
import time

from library.limits import SPILLS, map_and_spill, mount_with_a_disk, spill_of, write_ones
from library.mappings import first_page_of
from library.processes import within
from library.rig import MIB, case, create, fails, on, staged
from library.space import leave_room, make_room, small_pool
from library.syscalls import libc


def spoil_the_spill(cluster, node):
    with open(spill_of(cluster, node), "r+b", buffering=0) as spill:
        spill.write(bytes(8 * MIB))


@case("A3103")
def each_later_call_fails_once_stores_are_lost_with_a_pages_copy(cluster, _, b):
    """The local disk gives zeros back, so a store of zeros would look like none."""
    node = mount_with_a_disk(cluster)[0]
    write_ones(b / "table", SPILLS)

    def job():
        mapping = map_and_spill(cluster, node, file := create(node / "table"))
        spoil_the_spill(cluster, node), fcntl.flock(lock := create(node / "lock"), fcntl.LOCK_EX)
        mapping[100:106] = bytes(6)
        calls = {
            "unlock": lambda: fcntl.flock(lock, fcntl.LOCK_UN),
            "write": lambda: os.pwrite(file, b"\1", SPILLS - 1),
            "rename": lambda: os.rename(node / "table", node / "done"),
            "msync": mapping.flush,
            "fsync": lambda: os.fsync(file),
            "close": lambda: os.close(file),
        }
        return [name for name, call in calls.items() if not fails(call)]

    succeeded = within(300, job)
    return succeeded == [], f"these succeeded: {succeeded}"


@case("A3103")
def an_unlock_tells_of_lost_stores_whose_mapping_and_descriptor_have_gone(cluster, _, b):
    node = mount_with_a_disk(cluster)[0]
    write_ones(b / "table", SPILLS)

    def job():
        page = first_page_of(file := create(node / "table"))
        ctypes.string_at(page, 1), map_and_spill(cluster, node, file).close(), os.close(file)
        spoil_the_spill(cluster, node), fcntl.flock(lock := create(node / "lock"), fcntl.LOCK_EX)
        ctypes.memset(page, 2, 6), libc.munmap(ctypes.c_void_p(page), mmap.PAGESIZE), time.sleep(0.5)
        first = fails(fcntl.flock, lock, fcntl.LOCK_UN)
        return first, fails(fcntl.flock, lock, fcntl.LOCK_EX) or fails(fcntl.flock, lock, fcntl.LOCK_UN)

    failed = within(300, job)
    return failed == (True, False), f"that unlock and the next failed: {failed}"


def store_beside_a_bad_sector(cluster, a, b, step):
    """The mount would join the stores, with what the store has between them. Gives which calls failed, and whether the stores were kept."""
    ones, counted = b"\1" * MIB, (b"\2" + b"\1" * (step - 1)) * (MIB // step)
    with open(b / "counters", "wb", buffering=0) as file:
        file.write(ones), os.fsync(file.fileno())
        [block] = (cluster.folder / "cluster/store/data").rglob("block.*")
        # More than the mount's own cache of blocks holds.
        file.writelines([ones] * 160)

    def job():
        mapping = mmap.mmap(file := create(a / "counters"), 0)
        mapping[:: mmap.PAGESIZE]
        with open(block, "r+b") as stored:
            stored.seek(MIB * 3 // 4), stored.write(b"rot!")
        mapping[:MIB] = counted
        return fails(mapping.flush), fails(mapping.flush), fails(os.close, file)

    failed = within(300, job)
    return failed, os.pread(os.open(b / "counters", os.O_RDONLY | os.O_DIRECT), MIB // 4, 0) == counted[: MIB // 4]


@case("A3103")
def a_few_stores_land_beside_a_bad_sector(cluster, a, b):
    failed, is_kept = store_beside_a_bad_sector(cluster, a, b, 4096)
    return (failed, is_kept) == ((False,) * 3, True), f"msync, msync and close failed: {failed}; kept: {is_kept}"


@case("A3103")
def dense_stores_beside_a_bad_sector_fail_each_later_call(cluster, a, b):
    failed, is_kept = store_beside_a_bad_sector(cluster, a, b, 4)
    return failed == (True,) * 3, f"msync, msync and close failed: {failed}; kept: {is_kept}"


STORES_ZEROS_TOO = """
import ctypes, mmap, os, sys
file = os.open("output", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 6 << 20)
(map_it := ctypes.CDLL(None).mmap).restype = ctypes.c_void_p
output = map_it(None, ctypes.c_size_t(6 << 20), 3, mmap.MAP_SHARED, file, ctypes.c_long(0))
print(flush=True), sys.stdin.read()
ctypes.memset(output, 7, 3 << 20), ctypes.memset(output + (5 << 20), 0, 1 << 20), os._exit(0)
"""


@case("A3111")
@on(small_pool)
def an_exit_waits_for_held_stores_though_others_changed_nothing(cluster, a, b):
    """A write-back of the same bytes only sets the file's time, which fails behind held bytes."""
    script = ["sh", "-c", 'python3 -c "$0" && touch done', STORES_ZEROS_TOO]
    job = subprocess.Popen(script, cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    staged(job.stdout.readline(), "the job did not start")
    leave_room(cluster, MIB), job.stdin.close(), time.sleep(4)
    was_early = (b / "done").exists()
    make_room(cluster)
    status, found = job.wait(120), (b / "output").read_bytes().count(7)
    return (was_early, status, found) == (False, 0, 3 * MIB), (
        f"done came early: {was_early}; the job ended with {status}, and left {found} bytes"
    )
