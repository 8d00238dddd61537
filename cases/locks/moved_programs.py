"""A program moves to a rank that its runner's node does not use, or that rank is taken over, while the node is out of reach."""

import os
import signal
import subprocess
import time

from library.commands import pinned
from library.network import mend, mount_in_group
from library.rig import by_hand, case, sync
from library.running import install, is_unharmed, start

GROUP = 4321


def leave_only_the_monitors(cluster):
    monitors = ",".join(it["address"].split(":")[1] for it in cluster.status()["monitors"])
    rule = f"meta skgid {GROUP} tcp dport != {{{monitors}}} drop"
    table = f"table ip cut{GROUP} {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def run_on_a_new_node(cluster, a):
    """That node has no session with rank 1, which has `far`."""
    cluster.run("balancer", "off").check_returncode()
    pinned(cluster, a, "far", 1), install(a / "cat"), sync(a / "cat")
    node = mount_in_group(cluster, "node", GROUP)
    return node, start(node / "cat")


@case("B2250")
@by_hand
def an_appellants_program_stays_busy_when_it_moves(cluster, a, _):
    node, job = run_on_a_new_node(cluster, a)
    leave_only_the_monitors(cluster), time.sleep(3)
    os.rename(a / "cat", a / "far/cat")
    copy = subprocess.Popen(["cp", "/bin/true", a / "far/cat"])
    time.sleep(100)
    waits = copy.poll() is None
    mend(GROUP), (node / "far/cat").read_bytes(), copy.wait()
    well = is_unharmed(job) and waits and copy.returncode != 0
    return well, f"cp waited: {waits}, and gave {copy.returncode}; the job gave {job.returncode}"


def warnings_beside_a_copy(cluster, program):
    copy = subprocess.Popen(["cp", "/bin/true", program])
    time.sleep(20)
    said, waits = cluster.run("status").stdout, copy.poll() is None
    copy.kill()
    warnings = [line for line in said.splitlines() if "WARNING" in line or "healthy" in line.lower()]
    return not waits or "WARNING" in said, f"cp still waits: {waits}; status says {warnings}"


@case("E2251")
def the_status_names_a_dead_runner_whose_program_has_moved(cluster, a, _):
    node, _ = run_on_a_new_node(cluster, a)
    cluster.mounts[node].send_signal(signal.SIGKILL)
    os.rename(a / "cat", a / "far/cat")
    return warnings_beside_a_copy(cluster, a / "far/cat")
