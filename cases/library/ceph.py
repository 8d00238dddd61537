"""A Ceph of the case's own."""

import contextlib
import ctypes
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import time
import uuid

from library.rig import MIB
from library.waiting import comes_true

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
            CONF.format(fsid=uuid.uuid4(), port=os.environ.get("CEPH_PORT", "4100"), dir=cluster.ceph, more=more)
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


def ceph_with_grace(seconds):
    """Its other timers are Ceph's own."""

    def prepare(cluster):
        timers = [f"osd_heartbeat_grace = {seconds}", "osd_heartbeat_interval = 6", "osd_recovery_sleep_hdd = 0"]
        words = own_ceph("\n".join(timers))(cluster)
        conf = cluster.ceph / "ceph.conf"
        conf.write_text(conf.read_text().replace("paxos_propose_interval = 0.05\n", ""))
        return words

    return prepare


def ceph_that_never_gives_up(cluster):
    words = ceph_with_grace(600)(cluster)
    # A pool's first leases are granted before they are shortened, and would otherwise last for eight minutes.
    with open(cluster.ceph / "ceph.conf", "a") as conf:
        conf.write("[osd]\nosd_pool_default_read_lease_ratio = 0.02\n")
    return words


@contextlib.contextmanager
def silent(cluster, *osds):
    pids = [int((cluster.ceph / f"run/osd.{osd}.pid").read_text()) for osd in osds]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def start_watch(cluster):
    """`up` leaves a Ceph alone whose configuration it has not written."""
    cluster.run("prepare-ceph").check_returncode()
    assert comes_true(lambda: (status := cluster.status()) and status["osd_watch"]["answering"] == 3)


def osds_up(cluster):
    return [osd["osd"] for osd in ask(cluster, "osd", "dump")["osds"] if osd["up"]]


class Jobs:
    """Each writes and syncs files on one mount, and reads them on the other. Every call is timed."""

    def __init__(self, a, b):
        self.longest = multiprocessing.Value("d")
        self.rounds = multiprocessing.Array("q", 4)
        plans = [(a, b, 1000), (b, a, 1000), (a, b, MIB // 4), (b, a, MIB)]
        self.processes = [multiprocessing.Process(target=self.work, args=[n, *plan]) for n, plan in enumerate(plans)]

    def __enter__(self):
        for process in self.processes:
            process.start()
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()

    def timed(self, call, *arguments):
        began = time.monotonic()
        result = call(*arguments)
        with self.longest.get_lock():
            self.longest.value = max(self.longest.value, time.monotonic() - began)
        return result

    def work(self, job, here, there, size):
        os.setsid()
        for n in itertools.count(1):
            name, data = f"{job}.{n}", os.urandom(size)
            file = self.timed(os.open, here / name, os.O_WRONLY | os.O_CREAT)
            assert self.timed(os.write, file, data) == size
            self.timed(os.fsync, file)
            self.timed(os.close, file)
            assert self.timed((there / name).read_bytes) == data
            self.timed(os.unlink, there / name)
            self.rounds[job] = n
            time.sleep(0.05)

    def go_on(self):
        """Whether each gets through five more files."""
        before = list(self.rounds)
        return comes_true(lambda: all(now > then + 5 for now, then in zip(self.rounds, before, strict=True)))

    def take_longest_wait(self):
        with self.longest.get_lock():
            longest, self.longest.value = self.longest.value, 0
        return round(longest, 2)


def objects(cluster, pool, part):
    return sorted(name for name in tool(cluster, "rados", "-p", pool, "ls").split() if part in name)
