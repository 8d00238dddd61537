"""Ordinary troubles of a Ceph site. Each case has its own Ceph, with cephx, in its own network namespace. Some need `nft`."""

import queue, shutil, signal, socket, threading

from library.ceph import tool
from library.rig import *


def restart(cluster, daemon, after=2):
    os.kill(int((cluster.ceph / f"run/{daemon}.pid").read_text()), signal.SIGKILL)
    time.sleep(after)
    kind, name = daemon.split(".")
    tool(cluster, f"ceph-{kind}", "--id", name)
