"""Servers that have no descriptor left for another connection."""

import os
import threading
import time

from library.c_library import connect
from library.commands import pinned, run
from library.processes import kill
from library.rig import case, expected_to_fail, on, staged
from library.slow_links import restart_servers, settled
from library.waiting import until

LIMIT = 256


def limit_servers(cluster, mount):
    run(cluster, "balancer", "off"), pinned(cluster, mount, "0", 0), pinned(cluster, mount, "1", 1)
    restart_servers(cluster, before=["prlimit", f"--nofile={LIMIT}"])


def make(node, path):
    library, client = node
    return library.rankfs_mkdir(client, path.encode(), 0o755)


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


@case("G3404")
@expected_to_fail
@on(lambda _: ["--standbys", 1])
def a_successor_that_is_full_of_spare_connections_lets_its_clients_in(cluster, a, _):
    """Each server has room for one connection from each node, and not for two."""

    def gather():
        for number in range(count):
            node = connect(cluster)
            assert make(node, f"/0/{number}") == make(node, f"/1/{number}") == 0
            nodes.append(node)

    count, nodes, made = 120, [], []
    limit_servers(cluster, a), in_background(gather)
    staged(until(lambda: len(nodes) == count, 120), "not every node got in before the death")
    standby = settled(cluster, standbys=1)["standbys"][0]
    staged(until(lambda: len(os.listdir(f"/proc/{standby['pid']}/fd")) > len(nodes), 60), "the nodes made no spares")
    time.sleep(2)
    status = settled(cluster, standbys=1)
    staged((followed := status["standbys"][0]["following"]) is not None, "the standby follows no rank")
    kill([status["ranks"][1 - followed]["pid"]])
    for number, node in enumerate(nodes):
        in_background(lambda *words: made.append(make(*words)), node, f"/{1 - followed}/after{number}")
    until(lambda: len(made) == len(nodes), 60)
    return made == [0] * len(nodes), f"{made.count(0)} of {len(nodes)} nodes were served within a minute of the death"


@case("G3405")
@expected_to_fail
def a_holder_that_is_out_of_descriptors_keeps_its_rank(cluster, a, _):
    """Clients beyond the limit may only wait."""

    def moves():
        return [line.strip() for line in cluster.run("status").stdout.splitlines() if "and not the holder" in line]

    limit_servers(cluster, a)
    for number in range(LIMIT + 64):
        in_background(lambda path: make(connect(cluster), path), f"/0/{number}"), time.sleep(0.03)
    seen = until(lambda: time.sleep(2) or moves(), 70)
    return not seen, f"the rank's moves: {seen}"
