"""A file that a job holds by `O_PATH` or a bind mount is in use, and one that the kernel has only cached is not."""

import os
import signal
import socket
import subprocess
from pathlib import Path

from library.commands import LONG_AGO, make_old, purge
from library.mounts import mount_on_an_older_kernel
from library.rig import await_inodes, case
from library.servers import STOPPED, evict, state
from library.syscalls import bind, outcome
from library.waiting import eventually


def purge_until(cluster, unused):
    removed = []
    # A mount that is short of time spares more than it must.
    eventually(lambda: removed.extend(purge(cluster)) or set(unused) <= set(removed))
    return sorted(removed)


def purge_beside_holders(cluster, node, other, unused):
    make_old(*(other / name for name in ("bound", "covered", "held", "cached", "unknown")))
    (place := cluster.folder / "place").touch()
    bind(node / "bound", place), bind("/dev/null", node / "covered"), cluster.undo.append(["umount", "-lc", place])
    os.open(node / "held", os.O_PATH), (node / "cached").stat()
    removed = purge_until(cluster, unused)
    return removed == unused, f"it removed {removed}"


@case("A1328")
def a_purge_spares_a_file_that_is_only_bound_somewhere(cluster, a, _):
    return purge_beside_holders(cluster, cluster.mount("c"), a, ["/cached", "/unknown"])


@case("A1328")
def a_purge_spares_a_bound_file_on_an_older_kernel(cluster, a, _):
    return purge_beside_holders(cluster, mount_on_an_older_kernel(cluster), a, ["/cached", "/unknown"])


def without_a_process(*words):
    """Runs `mount` in a new namespace, which only a descriptor keeps. Returns the words that run a command there."""
    shell = subprocess.Popen(
        ["unshare", "--mount", "sh", "-ec", 'mount "$@"; echo; read _', "-", *words],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert shell.stdout.readline()
    namespace = os.open(f"/proc/{shell.pid}/ns/mnt", os.O_RDONLY)
    shell.communicate(b"\n")
    return f"nsenter --mount=/proc/{os.getpid()}/fd/{namespace}"


@case("A1328")
def a_purge_spares_a_file_whose_holder_no_process_shows_on_an_older_kernel(cluster, a, _):
    node = mount_on_an_older_kernel(cluster)
    make_old(*(a / name for name in ("bound", "sent", "cached", "shrunk")))
    # For this one the helper makes entries of its own.
    with open(os.open(node / "shrunk", os.O_RDONLY | os.O_NOATIME)) as file:
        file.read(), os.truncate(a / "shrunk", 1), os.utime(a / "shrunk", LONG_AGO), (node / "shrunk").stat()
    (place := cluster.folder / "place").touch(), (node / "cached").stat()
    inside = without_a_process("--bind", node / "bound", place)
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [sent := os.open(node / "sent", os.O_PATH)]), os.close(sent)
    removed = purge_until(cluster, ["/cached", "/shrunk"]) + purge(cluster)
    [sent] = socket.recv_fds(receiver, 1, 1)[1]
    seen = outcome(Path(f"/proc/self/fd/{sent}").read_text), subprocess.getoutput(f"{inside} cat {place}")
    return (removed, seen) == (["/cached", "/shrunk"], ("data", "data")), f"it removed {removed}; they read {seen}"


@case("A1328")
def a_purge_takes_an_old_file_that_is_only_covered_in_an_empty_namespace_on_an_older_kernel(cluster, a, _):
    node = mount_on_an_older_kernel(cluster)
    make_old(a / "covered", a / "unknown")
    without_a_process("--bind", "/dev/null", node / "covered")
    removed = purge_until(cluster, ["/covered", "/unknown"])
    return removed == ["/covered", "/unknown"], f"it removed {removed}"


def await_at_most(cluster, inodes):
    assert eventually(lambda: cluster.status()["ranks"][0]["status"]["counters"]["inodes"] <= inodes, 120)


@case("A29")
def an_older_kernel_keeps_just_the_removed_files_that_unseen_jobs_hold(cluster, a, _):
    node = mount_on_an_older_kernel(cluster)
    (a / "gone").mkdir()
    names = "held", "cached", "replaced", "grown", "gone/cached"
    for name in names:
        (a / name).write_text("data"), (node / name).stat()
    # While it is on its way through a socket, no process shows it.
    sender, receiver = socket.socketpair()
    socket.send_fds(sender, [b"x"], [held := os.open(node / "held", os.O_PATH)]), os.close(held)
    # For this one the helper makes entries of its own.
    with open(node / "grown") as file:
        file.read(), os.truncate(a / "grown", 1), (a / "grown").chmod(0o600), (node / "grown").stat()
    await_inodes(cluster, 7)
    for name in names:
        (a / name).unlink()
    (a / "gone").rmdir(), (a / "replaced").touch()
    await_at_most(cluster, 3)
    [held] = socket.recv_fds(receiver, 1, 1)[1]
    seen = outcome(Path(f"/proc/self/fd/{held}").read_text)
    os.close(held), await_at_most(cluster, 2)
    return seen == "data", seen


@case("A1700")
def a_held_file_outlasts_a_census_that_also_names_open_directories(cluster, a, b):
    (a / "held").write_text("data"), (a / "unused").touch()
    held = os.open(b / "held", os.O_PATH)
    for name in "xyz":
        (a / name).mkdir(), os.setxattr(a / name, "user.name", b"value"), os.open(b / name, os.O_RDONLY)
    await_inodes(cluster, 6), (b / "unused").stat()
    (a / "held").unlink(), (a / "unused").unlink(), [(a / name).rmdir() for name in "xyz"]
    await_at_most(cluster, 5)
    seen = outcome(Path(f"/proc/self/fd/{held}").read_text)
    return seen == "data", seen


@case("A1108")
def an_eviction_that_takes_only_cached_files_stops_nobody(cluster, a, b):
    (b / "cached").write_text("data"), (a / "cached").read_text(), await_inodes(cluster, 2)
    node = cluster.mounts[a]
    node.send_signal(signal.SIGSTOP), evict(cluster, node.pid)
    (b / "cached").unlink(), await_inodes(cluster, 1)
    node.send_signal(signal.SIGCONT), outcome((a / "later").mkdir)
    return not eventually(lambda: state(cluster, a)[0] == STOPPED, 3), state(cluster, a)[1]
