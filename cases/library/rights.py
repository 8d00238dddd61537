"""Users with groups and access lists, and callers whose rights are odd."""

import ctypes
import errno
import multiprocessing
import os
import subprocess
from pathlib import Path

from library.rig import become
from library.syscalls import LIBC

ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
OWNER, MEMBER, FRIEND, STRANGER, GROUP = 7001, 7002, 7003, 7004, 7000
GROUPS = {OWNER: [GROUP], MEMBER: [GROUP], FRIEND: [], STRANGER: []}


def setfacl(*words):
    subprocess.run(["setfacl", *words], check=True)


def by(uid, work):
    """What the work gives in a process of that user, or the name of its error."""
    ours, theirs = multiprocessing.Pipe()

    def run():
        become(uid, GROUPS[uid])
        try:
            theirs.send(work())
        except OSError as error:
            theirs.send(errno.errorcode[error.errno])

    process = multiprocessing.Process(target=run)
    process.start()
    result = ours.recv() if ours.poll(120) else "no answer"
    process.kill()
    return result


def verdict(seen, expected):
    return seen == expected, "as expected" if seen == expected else f"saw {seen}, and expected {expected}"


OTHER_GROUP, PARTNER, OF_BOTH = 7010, 7011, 7012
ANY_EVENT, CAPABILITIES_VERSION, NEW_USERS = 0xFFF, 0x20080522, 0x10000000


def without_kernel_lists(cluster):
    cluster.adapt_mount = lambda words: [*words, "-o", "noacl"]
    return []


def give_up_capabilities():
    assert LIBC.capset((ctypes.c_uint32 * 2)(CAPABILITIES_VERSION, 0), (ctypes.c_uint32 * 6)()) == 0


def enter_a_namespace():
    assert LIBC.unshare(NEW_USERS) == 0
    for file, text in (("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1")):
        Path("/proc/self", file).write_text(text)


def act_as_another():
    """As a set-user-id program does. `access` goes by the real user."""
    os.setgroups([])
    os.setgid(STRANGER)
    os.setresuid(STRANGER, FRIEND, FRIEND)


USERS = {
    "owner": lambda: become(OWNER, [GROUP]),
    "member": lambda: become(MEMBER, [GROUP]),
    "friend": lambda: become(FRIEND),
    "partner": lambda: become(PARTNER, [OTHER_GROUP]),
    "of both groups": lambda: become(OF_BOTH, [GROUP, OTHER_GROUP]),
    "stranger": lambda: become(STRANGER),
    "root": lambda: None,
    "root without capabilities": give_up_capabilities,
    "root of a namespace that maps nobody else": enter_a_namespace,
    "set-user-id": act_as_another,
}


def as_one_of_them(user, work):
    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.Process(target=lambda: (USERS[user](), theirs.send(work())), daemon=True)
    process.start()
    theirs.close()
    return ours.recv()


def watch(path):
    watcher = LIBC.inotify_init()
    is_allowed = LIBC.inotify_add_watch(watcher, bytes(path), ANY_EVENT) >= 0
    os.close(watcher)
    return is_allowed


def opens(path, flags):
    os.close(os.open(path, flags | os.O_NONBLOCK))
