"""The local disk that has the copies of a large mapping's pages is stalled, full or wrong."""

import mmap
import multiprocessing
import os
import subprocess
import time
from pathlib import Path

from library.files import save
from library.limits import write_ones
from library.mounts import mount_by
from library.processes import end, start, within
from library.rig import MIB, become, case, create, staged
from library.waiting import soon

# The mount keeps 320 MiB of copies in memory.
SPILLS = 350 * MIB

# While the file FAULT has "stall", each transfer of the spill waits. While it has "drop", the disk takes writes and loses them, which only a sync tells.
FAULTY_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define REAL(name) ((ssize_t (*)())dlsym(RTLD_NEXT, name))
static int has(int file, const char *fault) {
    char link[32], path[256] = {0}, now[8] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(getenv("FAULT"), now, 7) > 0 && !strcmp(now, fault) && readlink(link, path, 255) > 0 && strstr(path, "/spill/");
}
static int has_lost;
ssize_t pread64(int file, void *bytes, size_t count, off_t at) {
    while (has(file, "stall")) usleep(10000);
    return REAL("pread64")(file, bytes, count, at);
}
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) {
    while (has(file, "stall")) usleep(10000);
    if (!has(file, "drop")) return REAL("pwrite64")(file, bytes, count, at);
    has_lost = 1;
    return REAL("pwrite64")(file, "", 1, at + count - 1) == 1 ? count : -1;
}
int fdatasync(int file) {
    return has_lost ? (has_lost = 0, errno = EIO, -1) : REAL("fdatasync")(file);
}
"""


def mount_with_a_disk(cluster, size="1g"):
    """Returns the mount, and the link that names the disk's fault."""
    (spill := cluster.folder / "spill").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", spill], check=True)
    cluster.undo.append(["umount", "-l", spill])
    library, fault = cluster.folder / "faulty.so", cluster.folder / "fault"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(build, input=FAULTY_DISK, text=True, check=True)
    return mount_by(cluster, "c", ["env", f"LD_PRELOAD={library}", f"FAULT={fault}", f"TMPDIR={spill}"]), fault


def spill_of(cluster, node):
    files = Path(f"/proc/{cluster.mounts[node].pid}/fd").iterdir()
    return next(it for it in files if "/spill/" in os.path.realpath(it))


def map_and_spill(cluster, node, file):
    mapping = mmap.mmap(file, 0)
    mapping[:: mmap.PAGESIZE]
    staged(soon(lambda: spill_of(cluster, node).stat().st_size >= 8 * MIB), "nothing was spilled")
    return mapping


@case("A3104")
def stores_outlast_writes_that_the_local_disk_has_dropped(cluster, _, b):
    """The dropped copies read as zeros, so a store of zeros would look like none."""
    (node, fault), has_read = mount_with_a_disk(cluster), multiprocessing.Event()
    write_ones(b / "table", SPILLS), fault.symlink_to("drop")

    def job():
        mapping = map_and_spill(cluster, node, create(node / "table"))
        has_read.set(), soon(lambda: not fault.is_symlink())
        mapping[:MIB] = bytes(MIB)
        mapping.flush()

    storer = start(job)
    assert has_read.wait(300)
    fault.unlink(), storer.join(300)
    lost = os.pread(os.open(b / "table", os.O_RDONLY), MIB, 0).count(1)
    return (storer.exitcode, lost) == (0, 0), f"the job ended with {storer.exitcode}, and {lost} stores were lost"


@case("B3105")
def a_stalled_local_disk_holds_up_only_the_job_that_needs_it(cluster, _, b):
    (node, fault), (ours, theirs) = mount_with_a_disk(cluster), multiprocessing.Pipe()
    write_ones(b / "table", SPILLS)

    def job():
        mapping = map_and_spill(cluster, node, create(node / "table"))
        time.sleep(1), theirs.send(None), theirs.recv()
        mapping[7] = 2
        mapping.flush()

    storer = start(job)
    assert ours.poll(300)
    fault.symlink_to("stall"), ours.send(None), storer.join(2)
    saved, has_waited = within(20, save, node / "other"), storer.is_alive()
    fault.unlink(), storer.join(120)
    staged(has_waited, "the store did not need the disk")
    stored = os.pread(os.open(b / "table", os.O_RDONLY), 1, 7)
    return (saved, stored) == ("worked", b"\2"), f"another job's save {saved}, and the store gave {stored}"


@case("B3106")
def a_full_local_disk_holds_up_no_other_user(cluster, _, b):
    """The other user's pages make the mapper's old, and those cannot be spilled."""
    node, place = mount_with_a_disk(cluster, "4m")[0], multiprocessing.RawValue("q")
    write_ones(b / "table", 450 * MIB), b.chmod(0o777), (b / "table").chmod(0o666)

    def map_it():
        become(5001)
        mapping = mmap.mmap(create(node / "table"), 0)
        for place.value in range(0, len(mapping), mmap.PAGESIZE):
            mapping[place.value]

    def write():
        become(5002)
        file = create(node / "output")
        return sum(os.write(file, b"x" * MIB) for _ in range(200)) // MIB

    mapper = start(map_it)
    assert soon(lambda: place.value > 380 * MIB, 300)
    written, waits = within(120, write), mapper.is_alive()
    end(mapper)
    staged(waits, "the mapper found room")
    return written == 200, f"of another user's 200 MiB, {written} were written"
