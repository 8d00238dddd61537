"""Credentials that may do little, or nothing any more."""

import ctypes
import errno
import os
import re
import signal
import subprocess
import time

from library.ceph import DATA, own_ceph, tool
from library.network import nft
from library.rig import by_hand, case, expected_to_fail, on, sync
from library.waiting import soon, wait_until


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


def start_unwitting_monitor(cluster):
    """It is revoked, and reads a copy of the store from before that."""
    kit, store = issue(cluster, "old", "--role", "monitor"), cluster.folder / "cluster/store"
    # Drafts come and go meanwhile, and are not needed.
    subprocess.run(["cp", "-a", store, cluster.folder / "copy"], stderr=subprocess.DEVNULL, check=False)
    edit(kit, str(store), str(cluster.folder / "copy"))
    return start_revoked_monitor(cluster, kit)


def issue_with_only_that_monitor(cluster, name, *words):
    kit = issue(cluster, name, *words)
    edit(kit, r"(?s)monitors = \[.*?\]", f'monitors = ["{cluster.status()["monitors"][2]["address"]}"]')
    return kit


def is_left_by_all(address):
    def connections():
        lines = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", address], text=True).splitlines()
        return {line.split()[2] for line in lines}

    def none_lasts():
        earlier = connections()
        time.sleep(1)
        return not earlier & connections()

    return soon(none_lasts)


@case("H1520")
def no_daemon_sends_its_map_to_a_revoked_monitor(cluster, a, b):
    """It would learn of its revocation by that, and exit."""

    def have_refused_it():
        logs = (cluster.folder / "cluster").glob("*/*.log")
        return sum("`old` has been revoked" in log.read_text() for log in logs) >= daemons

    status = cluster.status()
    daemons = len(status["ranks"] + status["standbys"] + status["monitors"]) - 1
    monitor = start_unwitting_monitor(cluster)
    wait_until(lambda: monitor.poll() is not None or have_refused_it(), "every daemon has reached it")
    is_left = is_left_by_all(status["monitors"][2]["address"])
    return is_left and monitor.poll() is None, f"all have left it: {is_left}; it has ended with {monitor.poll()}"


@case("H1520")
def a_mount_leaves_a_revoked_monitor_that_hides_from_the_daemons(cluster, a, b):
    address, node = cluster.status()["monitors"][2]["address"], issue_with_only_that_monitor(cluster, "node")
    rule = f"add rule ip hide out meta skgid 0 tcp flags == syn tcp dport {address.split(':')[1]} reject"
    nft(f"add table ip hide; add chain ip hide out {{ type filter hook output priority 0; }}; {rule}")
    monitor, own_folder = start_unwitting_monitor(cluster), cluster.command[-1]
    # As if the data pool were silent, so that only a server can tell the mount.
    next((cluster.folder / "cluster/store").rglob("revoked-credentials")).unlink()
    cluster.command[-1] = node
    os.setgid(4321)
    guided = cluster.mount("guided")
    os.setgid(0)
    cluster.command[-1] = own_folder
    is_left = is_left_by_all(address)
    assert monitor.poll() is None
    if is_left:
        cluster.run("rank", "fail", 0).check_returncode(), (guided / "new").mkdir()
    return (b / "new").exists(), f"it has left that monitor: {is_left}"


@case("H1520")
def no_client_is_guided_by_a_revoked_monitor_that_does_not_know_it(cluster, a, b):
    node, monitor = issue_with_only_that_monitor(cluster, "node"), start_unwitting_monitor(cluster)
    client = subprocess.Popen([cluster.binary, "--cluster", node, "fs", "mkdir", "/new"], stderr=subprocess.DEVNULL)
    soon(lambda: client.poll() is not None)
    return client.returncode != 0, f"the client ended with {client.returncode}, and the monitor with {monitor.poll()}"


@case("H1520")
@expected_to_fail
def the_c_library_is_not_guided_by_a_revoked_monitor(cluster, a, b):
    node, _ = issue_with_only_that_monitor(cluster, "node"), start_unwitting_monitor(cluster)
    library = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so"))
    status = library.rankfs_connect(bytes(node), None, ctypes.byref(ctypes.c_void_p()))
    return status != 0, f"rankfs_connect gave {status}"


@case("H1520")
def neither_status_nor_an_order_believes_a_revoked_monitor(cluster, a, b):
    def run(*words):
        return subprocess.run([cluster.binary, "--cluster", desk, *words], capture_output=True, text=True, check=False)

    desk = issue_with_only_that_monitor(cluster, "desk", "--role", "admin")
    start_unwitting_monitor(cluster)
    wait_until(lambda: "no monitor answers" not in run("status").stderr, "that monitor listens")
    said = [run(*words).stderr for words in (["status"], ["balancer", "off"])]
    return all("revoked" in it for it in said), str(said)


@case("H1520")
@expected_to_fail
def a_command_does_without_that_monitor_while_the_data_pool_is_out(cluster, a, b):
    node, _ = issue_with_only_that_monitor(cluster, "node"), start_unwitting_monitor(cluster)
    (cluster.folder / "cluster/store/data").rename(cluster.folder / "cluster/store/away")
    status = subprocess.run(
        [cluster.binary, "--cluster", node, "fs", "ls", "/"], capture_output=True, check=False
    ).returncode
    return status != 0, f"it ended with {status}"


@case("H1520")
@by_hand
@on(own_ceph())
def a_command_believes_no_monitor_that_cephs_data_pool_calls_revoked(cluster, a, b):
    """Ceph has only 2 s to answer, so this needs a quiet machine."""
    seen = [cluster.run("fs", "ls", "/").returncode]
    digest, names = ctypes.CDLL("libxxhash.so.0").XXH3_64bits, b"\x01\x07monitor"
    digest.restype = ctypes.c_uint64
    (cluster.folder / "list").write_bytes(names + digest(names, len(names)).to_bytes(8, "little"))
    tool(cluster, "rados", "--pool", DATA, "put", "revoked-credentials", cluster.folder / "list")
    seen.append(cluster.run("fs", "ls", "/").returncode)
    return seen == [0, 1], str(seen)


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
