"""A mount that is short of threads, or has more pages than it keeps copies of in memory."""

import contextlib
import mmap
import os
import subprocess
from pathlib import Path

from library.mounts import children, mount_by
from library.rig import MIB, staged
from library.waiting import soon

# Root has no limit on tasks, and not every machine lets a case make a cgroup. So this stands in for `pids.max`, in the mount and in
# all that it starts. The file LIMIT has a byte for each task that may yet be started, and there is no limit without it.
LIMITED = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
#define REAL(name) ((int (*)())dlsym(RTLD_NEXT, name))
static int is_refused(void) {
    struct stat limit;
    return stat(getenv("LIMIT"), &limit) == 0 && (limit.st_size == 0 || truncate(getenv("LIMIT"), limit.st_size - 1));
}
int pthread_create(void *id, void *attributes, void *routine, void *argument) {
    return is_refused() ? EAGAIN : REAL("pthread_create")(id, attributes, routine, argument);
}
int posix_spawnp(void *pid, void *file, void *actions, void *attributes, void *words, void *environment) {
    return is_refused() ? EAGAIN : REAL("posix_spawnp")(pid, file, actions, attributes, words, environment);
}
pid_t fork(void) {
    return is_refused() ? (errno = EAGAIN, -1) : REAL("fork")();
}
"""


def mount_with_a_limit(cluster, name):
    library = cluster.folder / "limited.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=LIMITED, text=True, check=True)
    path = mount_by(cluster, name, ["env", f"LD_PRELOAD={library}", f"LIMIT={cluster.folder}/limit"])
    # A helper that never had a thread can only make its callers wait.
    soon(lambda: helpers_threads(cluster, path) > 8)
    return path


def helpers_threads(cluster, mount):
    return sum(len(os.listdir(f"/proc/{pid}/task")) for pid in children(cluster.mounts[mount].pid, "helper"))


@contextlib.contextmanager
def room_for_tasks(cluster, count=0):
    (limit := cluster.folder / "limit").write_bytes(bytes(count))
    try:
        yield
    finally:
        limit.unlink()


def write_ones(path, size):
    with open(path, "wb") as file:
        file.writelines(b"\1" * min(MIB, size - at) for at in range(0, size, MIB))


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
