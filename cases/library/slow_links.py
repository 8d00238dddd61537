"""A link of a low rate, within the case's own network namespace, and servers that a packet filter can tell apart."""

import contextlib
import subprocess

from library.network import add_rule, nft
from library.processes import kill
from library.rig import staged
from library.servers import daemon
from library.waiting import comes_true

FIRST_SERVERS_GROUP = 7100


def small_packets():
    """Call it before the connections are made. One packet of the loopback's own size would fill a slow link's queue."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "3000"], check=True)


def traffic_control(command):
    return subprocess.run(["tc", *command.split()], capture_output=True, text=True, check=True).stdout


@contextlib.contextmanager
def slow_link(rate, match, queue_bytes=30_000):
    """The packets that match share one link of that rate. None is lost but at its queue."""
    traffic_control("qdisc add dev lo root handle 1: htb")
    traffic_control(f"class add dev lo parent 1: classid 1:10 htb rate {rate} quantum 1514")
    traffic_control(f"qdisc add dev lo parent 1:10 bfifo limit {queue_bytes}")
    add_rule("filter", f"{match} meta priority set 1:10")
    try:
        yield
    finally:
        nft("flush ruleset"), traffic_control("qdisc del dev lo root")


def bytes_carried():
    return int(traffic_control("-s class show dev lo").split("Sent")[1].split()[0])


def settled(cluster, standbys=0):
    """The status, once every rank serves and there are so many standbys."""

    def look():
        status = cluster.status()
        serves = status and status["ranks"] and all(rank["phase"] == "active" for rank in status["ranks"])
        return status if serves and len(status["standbys"]) >= standbys else None

    staged(status := comes_true(look), "the cluster did not settle")
    return status


def restart_servers(cluster, before=()):
    """Starts each server again in a group of its own, after those words. Returns the groups by the servers' names."""
    status, groups, pids = settled(cluster), {}, set()
    servers = status["ranks"] + status["standbys"]
    kill(server["pid"] for server in servers)
    for group, server in enumerate(servers, FIRST_SERVERS_GROUP):
        words = ["server", "--name", server["server"], "--listen", server["address"]]
        pids.add(daemon(cluster, *words, before=before, group=group).pid)
        groups[server["server"]] = group

    def are_back():
        now = settled(cluster)
        return {server["pid"] for server in now["ranks"] + now["standbys"]} == pids

    staged(comes_true(are_back), "the servers did not come back")
    return groups
