"""Packet filters, within the case's own network namespace."""

import contextlib
import os
import signal
import subprocess
import time


def firewall(rule=""):
    rules = f"flush ruleset\ntable ip t {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def mount_in_group(cluster, name, group):
    """By which a firewall can tell it."""
    os.setgid(group)
    try:
        return cluster.mount(name)
    finally:
        os.setgid(0)


def cut(group):
    rules = (
        f"table ip cut{group} {{\nchain out {{\ntype filter hook output priority 0\nmeta skgid {group} drop\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def mend(group):
    subprocess.run(["nft", "delete", "table", "ip", f"cut{group}"], check=True)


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


def add_rule(kind, rule):
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip case {{\nchain out {{\ntype {kind} hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )


def cut_server(cluster, server, port):
    add_rule("filter", f"meta skgid {cluster.servers[server][0]} tcp dport {port} drop")


def nft(rules):
    subprocess.run(["nft", rules], check=True)


READERS_GROUP = 6999


def port(daemon):
    return daemon["address"].rsplit(":")[1]


@contextlib.contextmanager
def dropped(*paths):
    """Each path is a group of processes, and a port that they cannot reach."""
    for group, number in paths:
        add_rule("filter", f"meta skgid {group} tcp dport {number} drop")
    yield
    subprocess.run(["nft", "flush", "ruleset"], check=True)


GROUP = 7000


def connections_of(process):
    """The local port of each, with how many of its bytes have not been acknowledged."""
    lines = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout.splitlines()
    rows = [line.split() for line in lines if f"pid={process.pid}," in line]
    return {row[3].rpartition(":")[2]: int(row[2]) for row in rows}
