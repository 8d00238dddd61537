"""Ordinary troubles of a Ceph site. Each case has its own Ceph, with cephx, in its own network namespace. Some need `nft`."""

import ctypes, queue, shutil, signal, socket, threading, uuid

from rig import *

METADATA, DATA = "rankfs-metadata", "rankfs-data"
CONF = """[global]
fsid = {fsid}
mon_host = [v2:127.0.0.1:{port}]
public_addr = 127.0.0.1
ms_bind_msgr1 = false
auth_allow_insecure_global_id_reclaim = false
keyring = {dir}/keys/$name
run_dir = {dir}/run
pid_file = {dir}/run/$name.pid
log_file = {dir}/log/$name.log
crash_dir = {dir}/log
mon_cluster_log_file = {dir}/log/cluster.log
mon_data = {dir}/$name
mgr_data = {dir}/$name
osd_data = {dir}/$name
mgr_module_path = {dir}/$name
mon_data_avail_crit = 0
mon_tick_interval = 1
paxos_propose_interval = 0.05
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
mon_osd_reporter_subtree_level = osd
osd_heartbeat_grace = 5
osd_heartbeat_interval = 1
bluestore_block_size = 2G
bluestore_debug_enforce_settings = ssd
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
{more}
[client]
admin_socket =
log_file =
pid_file =
"""


def own_ceph(more=""):
    """`up` keeps a ceph.conf that it finds."""

    def prepare(cluster):
        assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster.ceph = cluster.folder / "cluster/ceph"
        [(cluster.ceph / name).mkdir(parents=True) for name in ("keys", "log", "run")]
        (cluster.ceph / "ceph.conf").write_text(
            CONF.format(fsid=uuid.uuid4(), port=os.environ.get("CEPH_PORT", 4100), dir=cluster.ceph, more=more)
        )
        return ["--store", "rados"]

    return prepare


def tool(cluster, program, *words):
    return subprocess.run(
        [program, "--conf", cluster.ceph / "ceph.conf", *map(str, words)],
        capture_output=True,
        text=True,
        timeout=60,
        check=True,
    ).stdout


def ask(cluster, *words):
    return json.loads(tool(cluster, "ceph", *words, "-f", "json"))


def restart(cluster, daemon, after=2):
    os.kill(int((cluster.ceph / f"run/{daemon}.pid").read_text()), signal.SIGKILL)
    time.sleep(after)
    kind, name = daemon.split(".")
    tool(cluster, f"ceph-{kind}", "--id", name)


def took(work, limit):
    """Says how long work() took in another process, or that it hung or failed."""

    def attempt():
        try:
            work()
        except OSError as error:
            os._exit(error.errno)

    process, began = multiprocessing.Process(target=attempt, daemon=True), time.monotonic()
    process.start(), process.join(limit)
    code, spent = process.exitcode, time.monotonic() - began
    process.kill()
    return (
        code == 0,
        f"hung for {limit} s"
        if code is None
        else f"took {spent:.1f} s"
        if code == 0
        else f"gave '{os.strerror(code)}' after {spent:.0f} s",
    )


def says(cluster):
    return sorted({warning["code"] for warning in cluster.status()["warnings"]}) or "healthy"


def servers_by_group(cluster):
    """Starts each server again under a group of its own, by which a firewall can tell it. They end with this process."""
    status, cluster.servers = cluster.status(), {}
    for gid, server in enumerate(status["standbys"] + status["ranks"], 7000):
        os.kill(server["pid"], signal.SIGKILL), time.sleep(1)
        words = ["server", "--name", server["server"], "--listen", server["address"], "--exit-with-stdin"]
        cluster.servers[server["server"]] = (
            gid,
            subprocess.Popen([*cluster.command, *words], group=gid, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL),
        )
        time.sleep(2)


def firewall(kind, rule):
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip case {{\nchain out {{\ntype {kind} hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )


def cut(cluster, server, port):
    firewall("filter", f"meta skgid {cluster.servers[server][0]} tcp dport {port} drop")
