"""Credentials that may do little, or nothing any more."""

import ctypes
import errno
import os
import re
import signal
import subprocess

from full import soon
from rig import case, expected_to_fail, sync


def issue(cluster, name, *words):
    cluster.run("credential", "issue", name, "--out", cluster.folder / name, *words).check_returncode()
    return cluster.folder / name


def edit(kit, pattern, replacement):
    text, count = re.subn(pattern, replacement, (kit / "rankfs.toml").read_text())
    assert count
    (kit / "rankfs.toml").write_text(text)


def start_revoked_monitor(cluster, kit):
    os.kill(cluster.status()["monitors"][2]["pid"], signal.SIGKILL)
    assert soon(lambda: "monitor c is down" in str(cluster.status()))
    cluster.run("credential", "revoke", kit.name).check_returncode()
    return subprocess.Popen([cluster.binary, "--cluster", kit, "mon", "--name", "c"], stderr=subprocess.PIPE, text=True)


@case("H1520")
def a_revoked_monitor_exits(cluster, a, b):
    monitor = start_revoked_monitor(cluster, issue(cluster, "old", "--role", "monitor"))
    has_ended = soon(lambda: monitor.poll() is not None)
    return has_ended and "has been revoked" in monitor.stderr.read(), f"it ended with {monitor.returncode}"


@case("H1520")
@expected_to_fail
def no_client_is_guided_by_a_revoked_monitor_that_does_not_know_it(cluster, a, b):
    kit, node, store = (
        issue(cluster, "old", "--role", "monitor"),
        issue(cluster, "node"),
        cluster.folder / "cluster/store",
    )
    # Drafts come and go meanwhile, and are not needed.
    subprocess.run(["cp", "-a", store, cluster.folder / "copy"], stderr=subprocess.DEVNULL, check=False)
    edit(kit, str(store), str(cluster.folder / "copy"))
    edit(node, r"(?s)monitors = \[.*?\]", f'monitors = ["{cluster.status()["monitors"][2]["address"]}"]')
    monitor = start_revoked_monitor(cluster, kit)
    client = subprocess.Popen([cluster.binary, "--cluster", node, "fs", "mkdir", "/new"], stderr=subprocess.DEVNULL)
    soon(lambda: client.poll() is not None)
    return client.returncode != 0, f"the client ended with {client.returncode}, and the monitor with {monitor.poll()}"


@case("C1519")
def a_read_only_library_finds_that_a_name_exists(cluster, a, b):
    (a / "d").mkdir()
    (a / "lock").touch()
    sync(a)
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    assert library.rankfs_connect(bytes(issue(cluster, "reader", "--read-only")), None, ctypes.byref(fs)) == 0
    said = [library.rankfs_open(fs, name, os.O_RDONLY | os.O_CREAT, 0o666) for name in (b"/lock", b"/new")]
    said += [library.rankfs_mkdir(fs, name, 0o777) for name in (b"/d", b"/new")]
    return said == [0, -errno.EROFS, -errno.EEXIST, -errno.EROFS], f"the calls gave {said}"
