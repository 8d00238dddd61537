"""Mounts with options or handicaps, and the processes of a mount."""

import contextlib
import ctypes
import multiprocessing
import os
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from library.processes import start, within_as_daemon
from library.servers import daemon
from library.syscalls import libc
from library.waiting import soon


def mount_with(cluster, name, *options, folder=None):
    path = cluster.folder / name
    path.mkdir()
    command = [
        cluster.binary,
        "--cluster",
        folder or cluster.folder / "cluster",
        "mount",
        "--foreground",
        path,
        "-o",
        ",".join(options),
    ]
    cluster.mounts[path] = subprocess.Popen(command, stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    while not path.is_mount():
        assert cluster.mounts[path].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return path


def local_disk(cluster):
    """A file system of the kernel's own, which honours set-id bits, as the control."""
    path = cluster.folder / "local"
    path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path], check=True)
    cluster.undo.append(["umount", "-l", path])
    return path


def requests(mount):
    words = os.getxattr(mount, "system.rankfs.counters").decode().split()
    return int(dict(word.split("=") for word in words)["requests"])


def mount_with_options(cluster, name, *options, folder="cluster"):
    path = cluster.folder / name
    path.mkdir()
    subprocess.run([cluster.binary, "--cluster", cluster.folder / folder, "mount", *options, path], check=True)
    cluster.undo.append(["umount", "-lc", path])
    return path


def mount_in_group_with(cluster, name, options, group=None):
    """A firewall can tell its packets by the group."""
    path = cluster.folder / name
    path.mkdir()
    cluster.mounts[path] = subprocess.Popen(
        [*cluster.command, "mount", "--foreground", "-o", options, path], group=group, stderr=subprocess.DEVNULL
    )
    while not path.is_mount():
        assert cluster.mounts[path].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return path


def mount_without_loop_devices(cluster, *options):
    """As an ordinary user's mount is, or root's in a container."""
    (path := cluster.folder / "plain").mkdir()
    hide = 'mount --make-slave /dev && mount --bind /dev/null /dev/loop-control && exec "$@"'
    (
        subprocess.run(["mount", "--bind", "--make-shared", path, path], check=True),
        cluster.undo.append(["umount", "-l", path]),
    )
    cluster.mounts[path] = subprocess.Popen(
        [
            "unshare",
            "--mount",
            "--propagation",
            "unchanged",
            "sh",
            "-c",
            hide,
            "sh",
            *cluster.command,
            "mount",
            "--foreground",
            *options,
            path,
        ],
        stderr=subprocess.DEVNULL,
    )
    while not path.is_mount():
        assert cluster.mounts[path].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return path


def mount_as_daemon(cluster, name, **options):
    (path := cluster.folder / name).mkdir()
    cluster.mounts[path] = daemon(cluster, "mount", "--foreground", path, **options)
    while not path.is_mount() and cluster.mounts[path].poll() is None:
        time.sleep(0.05)
    return path


NO_THREADS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>
/* Root has no limit on threads, so this stands in for one while a file exists. */
int pthread_create(void *id, void *attributes, void *routine, void *argument) {
    if (access(getenv("LIMIT"), F_OK) == 0) return EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(id, attributes, routine, argument);
}
"""


def mount_briefly_without_threads(cluster, job):
    """An idle mount can start no thread for three seconds. What came of a job that began meanwhile."""
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim := cluster.folder / "limit.so"],
        input=NO_THREADS,
        text=True,
        check=True,
    )
    limit = cluster.folder / "limit"
    c = mount_as_daemon(cluster, "c", before=["env", f"LD_PRELOAD={shim}", f"LIMIT={limit}"])
    time.sleep(13)  # Idle threads end.
    limit.touch(), (room := threading.Timer(3, limit.unlink)).start()
    seen = within_as_daemon(60, job, c)
    room.join()
    return seen


OLDER_KERNEL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <unistd.h>
/* Makes the kernel's greeting name the last version of FUSE before that of Linux 6.18. */
ssize_t read(int file, void *buffer, size_t room) {
    ssize_t got = ((ssize_t (*)(int, void *, size_t))dlsym(RTLD_NEXT, "read"))(file, buffer, room);
    struct fuse_in_header *head = buffer;
    struct fuse_init_in *init = (void *)(head + 1);
    if (got >= (ssize_t)sizeof *head + 8 && head->len == got && head->opcode == FUSE_INIT) {
        if (init->minor > 44) init->minor = 44;
        close(creat(PROOF, 0600));
    }
    return got;
}
"""


def mount_on_an_older_kernel(cluster):
    proof = cluster.folder / "greeting changed"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DPROOF="{proof}"', "-xc", "-", "-o", shim := cluster.folder / "older.so"],
        input=OLDER_KERNEL,
        text=True,
        check=True,
    )
    os.environ["LD_PRELOAD"] = str(shim)
    mount = cluster.mount("older")
    del os.environ["LD_PRELOAD"]
    assert proof.exists(), "the mount has not read the kernel's greeting through the C library"
    return mount


# Before a mount's command, in a debug build: every caller's system call is then as unknown as that of a program of 32 bits.
UNKNOWING = ["env", "RANKFS_BREACH=CallsAreUnknown"]


def mount_by(cluster, name, wrapper, *options):
    (path := cluster.folder / name).mkdir()
    cluster.mounts[path] = subprocess.Popen(
        [*wrapper, *cluster.command, "mount", "--foreground", path, *options],
        stderr=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )
    assert soon(path.is_mount, 120), "the mount did not start"
    return path


# As Yama's strictest setting does, it lets a process look only at itself.
DENY_TRACING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static int refuses(const char *path) {
    int pid; char file[16];
    return sscanf(path, "/proc/%d/%15s", &pid, file) == 2 && pid != getpid()
        && strcmp(file, "stat") && strstr(FILES, file) && !access(SINCE, F_OK);
}
#define WRAP(name) int name(const char *path, int flags, ...) { \
    __builtin_va_list rest; __builtin_va_start(rest, flags); \
    if (refuses(path)) { errno = EPERM; return -1; } \
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, #name))(path, flags, __builtin_va_arg(rest, int)); }
WRAP(open) WRAP(open64)
"""


def denying(cluster, files, since="/"):
    """Words before a command, after which it cannot open other processes' files of those names once that path exists."""
    library = cluster.folder / f"{files}.so"
    build = ["cc", "-shared", "-fPIC", f'-DFILES="{files}"', f'-DSINCE="{since}"', "-xc", "-", "-o", library, "-ldl"]
    subprocess.run(build, input=DENY_TRACING, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}"]


ROLES = {"mount": b"\0mount\0", "helper": b"\0mount-helper\0", "keeper": b"\0mount-keeper\0"}


def processes(role, owns):
    found = []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if owns(pid) and ROLES[role] in Path(f"/proc/{pid}/cmdline").read_bytes():
                found.append(pid)
    return found


def children(parent, role):
    return processes(role, lambda pid: f"\nPPid:\t{parent}\n" in Path(f"/proc/{pid}/status").read_text())


def keeper_of(mount):
    """Once it has the connection."""

    def holding():
        keepers = children(mount, "keeper")
        with contextlib.suppress(OSError):
            return [pid for pid in keepers if "rankfs-ledger" in Path(f"/proc/{pid}/maps").read_text()]

    assert soon(holding), "the mount has no keeper"
    return holding()[0]


def helper_below(pid):
    child = int(subprocess.check_output(["pgrep", "-P", str(pid), "-f", "mount( |-helper)"]))
    return child if b"mount-helper" in Path(f"/proc/{child}/cmdline").read_bytes() else helper_below(child)


def helper_holder(cluster, mount, seconds=3):
    """Returns a call that holds the mount's helper up. Make it before a file is mapped, since its process's exit would write the pages back."""

    def hold():
        may_hold.wait()
        seize, interrupt, helper = 0x4206, 0x4207, helper_below(cluster.mounts[mount].pid)
        assert libc.ptrace(seize, helper, None, None) == 0 == libc.ptrace(interrupt, helper, None, None)
        os.waitpid(helper, 0), is_held.set(), time.sleep(seconds)

    def begin():
        may_hold.set()
        assert is_held.wait(60)

    may_hold, is_held = multiprocessing.Event(), multiprocessing.Event()
    start(hold)
    return begin


def own_mounts(cluster):
    assert ctypes.CDLL(None).unshare(0x20000) == 0  # CLONE_NEWNS
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    return []


@contextlib.contextmanager
def stopped(cluster, mount):
    os.kill(cluster.mounts[mount].pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(cluster.mounts[mount].pid, signal.SIGCONT)


PATIENT = "--within", 20


def ask(cluster, mount, *words):
    return subprocess.Popen(
        [cluster.binary, "mount", "--replace", mount, *map(str, words)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


class Replacer(threading.Thread):
    """Replaces each mount once a second, for as long as it is entered."""

    def __init__(self, cluster, *mounts):
        super().__init__(daemon=True)
        self.cluster, self.mounts, self.is_over, self.pauses, self.refusals = cluster, mounts, threading.Event(), [], []

    def run(self):
        while not self.is_over.is_set():
            began = time.monotonic()
            for asker in [ask(self.cluster, mount, *PATIENT) for mount in self.mounts]:
                pause = re.search(r"held up for ([\d.]+) s", said := asker.communicate()[0])
                self.pauses.append(float(pause[1])) if pause else self.refusals.append(said.strip())
            self.is_over.wait(began + 1 - time.monotonic())

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.is_over.set()
        self.join()

    def __str__(self):
        pauses = sorted(self.pauses) or [0]
        usual = f"{len(self.pauses)} replacements, with a median pause of {pauses[len(pauses) // 2]} s and at most {pauses[-1]}"
        return f"{usual}; {len(self.refusals)} refusals {self.refusals[:2]}"
