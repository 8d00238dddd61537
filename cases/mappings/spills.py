"""A mapping of any size takes a bounded part of its mount's memory, and keeps its stores."""

import mmap
import multiprocessing
import os
import random
import subprocess
from pathlib import Path

from library.processes import start
from library.rig import MIB, case, create
from library.waiting import soon

MIBS = 900


def anonymous_mib(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024


def mount_with_a_spill(cluster, size):
    (spill := cluster.folder / "spill").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", spill], check=True)
    cluster.undo.append(["umount", "-l", spill])
    os.environ["TMPDIR"] = str(spill)
    return cluster.mount("c"), spill


def spilled_mib(spill):
    found = os.statvfs(spill)
    return (found.f_blocks - found.f_bfree) * found.f_frsize // MIB


def begin_to_map(node, b):
    """The job reads the whole file, and then stores some zeros. Returns it, its count of MiB, and a check of the file."""
    block, progress = random.randbytes(MIB).replace(b"\0", b"x"), multiprocessing.Value("l", lock=False)
    with open(b / "matrix", "wb") as file:
        file.writelines(block for _ in range(MIBS))

    def job():
        mapping = mmap.mmap(create(node / "matrix"), 0)
        for at in range(0, MIBS * MIB, MIB):
            assert mapping[at : at + MIB] == block
            progress.value += 1
        for at in range(7, MIBS * MIB, 30 * MIB):
            mapping[at] = 0
        mapping.flush()

    def has_the_stores():
        file, stored = os.open(b / "matrix", os.O_RDONLY), block[:7] + b"\0" + block[8:4096]
        return all(os.pread(file, 4096, at) == stored for at in range(0, MIBS * MIB, 30 * MIB))

    return start(job), progress, has_the_stores


@case("B2400")
def a_large_mapping_waits_for_room_for_its_copies_and_keeps_its_stores(cluster, a, b):
    node, spill = mount_with_a_spill(cluster, "16m")
    (job, progress, has_the_stores), most = begin_to_map(node, b), 0
    assert soon(lambda: spilled_mib(spill) == 16 or not job.is_alive(), 300)
    job.join(5)
    waited_at = progress.value
    os.pwrite(neighbour := create(node / "small"), b"x" * 8192, 0)
    assert mmap.mmap(neighbour, 0)[:] == b"x" * 8192
    subprocess.run(["mount", "-o", "remount,size=2g", spill], check=True)
    while job.is_alive():
        most = max(most, anonymous_mib(cluster.mounts[node]))
        job.join(0.05)
    is_emptied = soon(lambda: spilled_mib(spill) == 0, 60)
    return (
        waited_at < 420 and most < 1000 and job.exitcode == 0 and has_the_stores() and is_emptied,
        f"it waited at {waited_at} of {MIBS} MiB, the mount then took {most} MiB, and left {spilled_mib(spill)} spilled",
    )
