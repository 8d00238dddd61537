"""A node has early replies and reaches only the monitors, and all servers are restarted."""

import os
import subprocess
import time

from library.processes import kill, within
from library.rig import case
from library.servers import servers, stall_rank_one, start_again

GROUP = 4321


@case("G29")
def an_appellants_replays_get_through_a_monitor(cluster, _, other):
    (node := cluster.folder / "node").mkdir()
    command = [*cluster.command, "mount", "--foreground", node]
    cluster.mounts[node] = subprocess.Popen(command, group=GROUP, stderr=subprocess.DEVNULL)
    while not node.is_mount():
        time.sleep(0.05)
    monitors = ",".join(it["address"].split(":")[1] for it in cluster.status()["monitors"])
    pids, mend = servers(cluster), stall_rank_one(cluster, node)
    files = {f"one/{number}": os.urandom(60_000 if number == 50 else 0) for number in range(100)}
    for name, contents in files.items():
        (node / name).write_bytes(contents)
    rule = f"meta skgid {GROUP} tcp dport != {{{monitors}}} drop"
    table = f"table ip cut {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    kill(pids), mend(), start_again(cluster)
    seen = within(60, lambda: all((other / name).read_bytes() == contents for name, contents in files.items()))
    return seen is True, f"another node finds them all: {seen}"
