"""A mount that is short of threads, or has more pages than it keeps copies of in memory."""

import contextlib
import os
import subprocess

from library.mounts import children, mount_by
from library.rig import MIB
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
