"""The memory that mapped files cost a mount, and how soon their stores are seen."""

import mmap
import os
import random
import time
from pathlib import Path

from library.mappings import resident_mib
from library.processes import end, start
from library.rig import MIB, by_hand, case, create
from library.waiting import soon


@case("B1040")
def the_bound_on_originals_holds_again_once_a_file_is_unmapped(cluster, a, b):
    with open(b / "f", "wb") as file:
        file.writelines(b"x" * MIB for _ in range(400))
    file = create(a / "f")
    for offset in range(0, 400 * MIB, MIB):
        os.pread(file, MIB, offset)
    assert soon(lambda: resident_mib(file) <= 256, 120)
    with mmap.mmap(file, 0) as mapping:
        assert set(mapping[:: mmap.PAGESIZE]) == {ord("x")}
    return soon(lambda: resident_mib(file) <= 256, 120), f"{resident_mib(file)} MiB of pages have originals"


def memory_beside_a_scan(cluster, a, b, most_mib, seconds):
    def used_mib():
        status = Path(f"/proc/{cluster.mounts[a].pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) // 1024

    def scan():
        file = create(a / "large")
        while True:
            for offset in range(0, 330 * MIB, MIB):
                os.pread(file, MIB, offset)

    def poke(name):
        (b / name).write_bytes(random.randbytes(8 * MIB))
        file = create(a / name)
        while True:
            pages = [random.randrange(0, 8 * MIB, 4096) for _ in range(4)]
            os.pwrite(file, random.randbytes(4), pages[0] + 99), os.pwrite(file, random.randbytes(4096), pages[1])
            os.pread(file, 4096, pages[2])
            with mmap.mmap(file, 4096, offset=pages[3]) as mapping:
                mapping[200:204] = random.randbytes(4)

    with open(b / "large", "wb") as file:
        file.writelines(b"x" * MIB for _ in range(330))
    jobs = start(scan), start(poke, "p"), start(poke, "q")
    is_over = soon(lambda: used_mib() > most_mib, seconds)
    assert all(job.is_alive() for job in jobs)
    used = used_mib()
    end(*jobs)
    return not is_over, f"the mount has {used} MiB"


@case("B1041")
@by_hand
def small_random_calls_beside_a_scan_keep_a_mount_within_its_memory(cluster, a, b):
    return memory_beside_a_scan(cluster, a, b, most_mib=2048 + 256 + 200, seconds=200)


@case("B1041")
def the_stores_threads_keep_none_of_a_scans_memory(cluster, a, b):
    """Contents and originals may take 856 MiB."""
    return memory_beside_a_scan(cluster, a, b, most_mib=1500, seconds=40)


def daemons_stores_are_seen(cluster, a, b, other_files):
    """The kernel would write them back by itself after `vm.dirty_expire_centisecs`, which is 30 s or more."""

    def launch():
        [os.pread(create(a / name), 1, 0) for name in names]
        mapping, opener = mmap.mmap(create(a / names[-1]), 0), os.getpid()
        if os.fork():
            os._exit(0)
        os.setsid(), soon(lambda: os.getppid() != opener)
        mapping.write(b"new"), (cluster.folder / "stored").touch(), time.sleep(600)

    names = [str(number) for number in range(other_files + 1)]
    [(b / name).write_bytes(b"old") for name in names], start(launch)
    assert soon((cluster.folder / "stored").exists)
    is_seen = soon(lambda: (b / names[-1]).read_bytes() == b"new", 28)
    return is_seen, f"another node saw them within 28 s: {is_seen}"


@case("B1042")
def a_daemons_stores_are_seen_with_no_sync(cluster, a, b):
    return daemons_stores_are_seen(cluster, a, b, other_files=0)


@case("B1042")
def a_daemons_stores_are_found_among_many_open_files(cluster, a, b):
    return daemons_stores_are_seen(cluster, a, b, other_files=100)
