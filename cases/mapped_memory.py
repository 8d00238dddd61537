"""The memory that mapped files cost a mount, and how soon their stores are seen."""

import mmap
import os
import random
import time
from pathlib import Path

from full import soon
from locks import end, start
from rig import MIB, by_hand, case, create, expected_to_fail
from true_pages import resident_mib


@case("B1040")
@expected_to_fail
@by_hand
def the_bound_on_originals_holds_again_once_a_file_is_unmapped(cluster, a, b):
    with open(b / "f", "wb") as file:
        file.writelines(b"x" * MIB for _ in range(400))
    file = create(a / "f")
    for offset in range(0, 400 * MIB, MIB):
        os.pread(file, MIB, offset)
    assert soon(lambda: resident_mib(file) <= 256, 20)
    with mmap.mmap(file, 0) as mapping:
        assert set(mapping[:: mmap.PAGESIZE]) == {ord("x")}
    return soon(lambda: resident_mib(file) <= 256, 20), f"{resident_mib(file)} MiB of pages have originals"


@case("B1041")
@expected_to_fail
@by_hand
def small_random_calls_beside_a_scan_keep_a_mount_within_its_memory(cluster, a, b):
    """It takes minutes, and has no control."""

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
    is_over = soon(lambda: used_mib() > 2048 + 256 + 200, 200)
    assert all(job.is_alive() for job in jobs)
    used = used_mib()
    end(*jobs)
    return not is_over, f"the mount has {used} MiB"


@case("B1042")
@expected_to_fail
@by_hand
def a_daemons_stores_are_seen_with_no_sync(cluster, a, b):
    def is_seen(name, detach):
        def launch():
            mapping, opener = mmap.mmap(create(a / name), 0), os.getpid()
            if os.fork():
                os._exit(0)
            detach(), soon(lambda: os.getppid() != opener)
            mapping.write(b"new"), (cluster.folder / name).touch(), time.sleep(600)

        (b / name).write_bytes(b"old"), start(launch)
        assert soon((cluster.folder / name).exists)
        return soon(lambda: (b / name).read_bytes() == b"new", 20)

    assert is_seen("control", lambda: None)
    return (seen := is_seen("f", os.setsid)), f"another node saw them within 20 s: {seen}"
