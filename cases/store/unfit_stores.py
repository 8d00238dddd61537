"""A store that cannot work is refused, or named. Most cases have their own Ceph."""

import base64
import os
import re
import signal
import socket
import stat
import struct
import subprocess
import time

from library.ceph import DATA, own_ceph, tool
from library.commands import says
from library.rig import MIB, Cluster, case, fails, on
from library.waiting import seconds_until


def kit_of(cluster, name, *options):
    """The cluster, as a node with a new credential reaches it."""
    cluster.run("credential", "issue", name, "--out", cluster.folder / name, *options).check_returncode()
    node = Cluster(cluster.binary, cluster.folder)
    node.command[-1], node.mounts = cluster.folder / name, cluster.mounts
    return node


def set_key(node, key):
    """Returns the one that it had."""
    keyring = node.command[-1] / "ceph.keyring"
    before = keyring.read_text()
    keyring.write_text(re.sub("key = .*", f"key = {key}", before))
    return re.search("key = (.*)", before)[1]


def key_of_a_later_ceph():
    return base64.b64encode(struct.pack("<HIIH", 2, 1, 0, 32) + os.urandom(32)).decode()


def refusal(node, *options):
    """What a mount says, or None if it mounts."""
    point = node.folder / "trial"
    point.mkdir(exist_ok=True)
    mounted = node.run("mount", point, *options)
    subprocess.run(["umount", point], check=False, capture_output=True)
    return mounted.stderr if mounted.returncode else None


def write_large(path):
    with open(path, "wb") as file:
        file.write(os.urandom(8 * MIB))
        file.flush()
        os.fsync(file.fileno())


@case("E261")
@on(own_ceph())
def mount_that_could_not_store_a_block_is_refused(cluster, a, b):
    """A key of a kind that this librados does not know, and one that may only read. The latter will do for reading."""
    unknown, weak, reader = kit_of(cluster, "unknown"), kit_of(cluster, "weak"), kit_of(cluster, "r", "--read-only")
    set_key(unknown, key_of_a_later_ceph())
    tool(cluster, "ceph", "auth", "caps", f"client.{DATA}.weak", "mon", "allow r", "osd", f"allow r pool={DATA}")
    seen = [refusal(unknown), refusal(weak), refusal(weak, "-o", "ro"), refusal(reader)]
    left = [name for name in tool(cluster, "rados", "-p", DATA, "ls").split() if name != "cluster-id"]
    is_refused = "aes256k" in (seen[0] or "") and "cannot add blocks" in (seen[1] or "")
    return is_refused and seen[2:] == [None, None] and not left, f"the mounts said {seen}, and left {left}"


@case("E261")
def mount_that_could_not_write_to_a_local_store_is_refused(cluster, a, b):
    """The data pool's disk has become read-only, and then it is not mounted at all."""
    pool = cluster.folder / "cluster/store/data"
    cluster.undo += [["umount", "-l", pool]] * 2
    subprocess.run(["mount", "--bind", "-o", "ro", pool, pool], check=True)
    seen = [refusal(cluster), refusal(cluster, "-o", "ro")]
    subprocess.run(["mount", "-t", "tmpfs", "empty", pool], check=True)
    seen.append(refusal(cluster, "-o", "ro"))
    return "Read-only" in (seen[0] or "") and not seen[1] and "cluster-id" in (seen[2] or ""), f"they said {seen}"


@case("E261")
@on(own_ceph())
def mount_from_an_outage_loses_nothing_by_a_wrong_key(cluster, a, b):
    """Ceph is down when a node mounts, so nothing shows that its key is another user's. Its job should wait, `status`
    should say so, and the right key should let the job go on."""
    node, other = kit_of(cluster, "node"), kit_of(cluster, "other")
    right = set_key(node, set_key(other, "none"))
    monitor = int(next(cluster.ceph.glob("run/mon.*.pid")).read_text())
    os.kill(monitor, signal.SIGSTOP)
    try:
        mount = node.mount("early")
    finally:
        os.kill(monitor, signal.SIGCONT)
    (cluster.folder / "output").write_bytes(output := os.urandom(2 * MIB))
    job = subprocess.Popen(["dd", f"if={cluster.folder}/output", f"of={mount}/output", "bs=1M", "conv=fsync"])
    # Long enough for the attempt that met the outage to end, and for the next to be refused.
    time.sleep(20)
    has_waited, status = job.poll() is None, says(cluster)
    set_key(node, right)
    is_whole = job.wait(120) == 0 and (a / "output").read_bytes() == output
    seen = f"the job waited: {has_waited}; status: {status}; its output is whole: {is_whole}"
    return has_waited and "client_waiting" in status and is_whole, seen


@case("E262")
@on(own_ceph())
def quota_of_objects_is_named(cluster, a, b):
    """At its quota of objects the data pool is full for `status` and `df`. A node can still mount, and make room."""
    write_large(a / "first")
    tool(cluster, "ceph", "osd", "pool", "set-quota", DATA, "max_objects", 3)
    assert seconds_until(lambda: "pool(s) full" in tool(cluster, "ceph", "health"), 120) is not None
    is_named = seconds_until(lambda: "store_full" in says(cluster), 60) is not None
    late = kit_of(cluster, "late").mount("late.mount")
    free = os.statvfs(late).f_bavail
    is_deleted = not fails((late / "first").unlink)
    recovers = seconds_until(lambda: "store_full" not in says(cluster), 120) is not None
    seen = f"named: {is_named}; free blocks: {free}; deleted: {is_deleted}; room came back: {recovers}"
    return is_named and free == 0 and is_deleted and recovers, seen


@case("E263")
@on(own_ceph())
def erasure_coded_metadata_pool_is_refused(cluster, a, b):
    """By `init` and by `up`. Neither pool is labelled, so the two can change places."""
    tool(cluster, "ceph", "osd", "erasure-code-profile", "set", "striped", "k=2", "m=1", "crush-failure-domain=osd")
    tool(cluster, "ceph", "osd", "pool", "create", "striped", 8, "erasure", "striped")
    tool(cluster, "ceph", "osd", "pool", "create", "plain", 8)
    caps, key = ["mon", "allow r", "osd", "allow rw pool=striped, allow rw pool=plain"], cluster.folder / "key"
    tool(cluster, "ceph", "auth", "get-or-create", "client.trial", *caps, "-o", key)
    second, conf = Cluster(cluster.binary, cluster.folder), ["--ceph-conf", cluster.ceph / "ceph.conf"]
    second.command[-1] = cluster.folder / "second"
    init = ["init", "--monitors", "127.0.0.1:7000", *conf, "--keyring", key, "--server-user", "trial"]
    seen = [second.run(*init, "--metadata-pool", "striped", "--data-pool", "plain").stderr]
    if "erasure-coded" in seen[0]:
        seen.append(second.run("up", *conf, "--pool", "striped").stderr)
    swapped = second.run(*init, "--metadata-pool", "plain", "--data-pool", "striped")
    return all("erasure-coded" in said for said in seen) and swapped.returncode == 0, f"{seen}; {swapped.stderr}"


def packets_during(work):
    """All that crosses this case's own loopback interface."""
    every_protocol, force_receive_buffer = 3, 33
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(every_protocol)) as tap:
        tap.setsockopt(socket.SOL_SOCKET, force_receive_buffer, 256 * MIB)
        tap.bind(("lo", 0))
        work()
        tap.sendto(bytes(14) + b"the end", ("lo", 0))
        return list(iter(lambda: None if (packet := tap.recv(MIB)).endswith(b"the end") else packet, None))


@case("H264")
@on(own_ceph("ms_cluster_mode = secure"))
def small_file_reaches_ceph_encrypted(cluster, a, b):
    """The OSDs' own traffic is encrypted here, so only rankfs could show it. It does once ceph.conf allows only `crc`."""

    def is_seen(mount, name):
        secret = f"the {name} donor carries the variant".encode()
        write = ["dd", f"of={mount}/{name}", "conv=fsync", "status=none"]
        return any(
            secret in packet for packet in packets_during(lambda: subprocess.run(write, input=secret, check=True))
        )

    by_default = is_seen(a, "first")
    with open(cluster.ceph / "ceph.conf", "a") as conf:
        conf.write("ms_client_mode = crc\n")
    cluster.unmount()
    cluster.run("down").check_returncode()
    cluster.run("up", timeout=300).check_returncode()
    cluster.run("client", "evict", "--missing-ok", socket.gethostname()).check_returncode()
    when_asked = is_seen(cluster.mount("again"), "second")
    return not by_default and when_asked, f"in the clear by default: {by_default}; with `crc`: {when_asked}"


@case("H265")
@on(own_ceph())
def every_key_is_closed_by_its_own_mode(cluster, a, b):
    """A copy of a file keeps its mode, and not its folder's."""
    os.umask(0o022)
    kits = [kit_of(cluster, role + "-kit", "--role", role).command[-1] for role in ("client", "server", "admin")]
    files = [path for top in [*kits, cluster.ceph / "keys"] for path in top.rglob("*") if path.is_file()]
    keys = [path for path in files if re.search("PRIVATE KEY|key = ", path.read_text())]
    open_to_others = [str(path) for path in keys if stat.S_IMODE(path.stat().st_mode) != 0o600]
    return len(keys) > 6 and not open_to_others, f"of {len(keys)} keys, these are open: {open_to_others}"
