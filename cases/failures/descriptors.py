"""A crowd must not take a server's last descriptors."""

import collections
import os
import resource
import socket
import time

from library.rig import case

LIMIT = 640


@case("G540")
def crowd_leaves_a_server_descriptors_for_its_store(cluster, a, b):
    holder = cluster.status()["ranks"][0]
    resource.prlimit(holder["pid"], resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    host, port = holder["address"].rsplit(":", 1)
    log = cluster.folder / f"cluster/logs/{holder['server']}.log"
    crowd = collections.deque(maxlen=2 * LIMIT)
    while "check `ulimit -n`" not in log.read_text():
        crowd.extend(socket.create_connection((host, int(port))) for _ in range(20))
        time.sleep(0.02)
    free = LIMIT - len(os.listdir(f"/proc/{holder['pid']}/fd"))
    return free >= 32, f"it has {free} descriptors left"
