"""Ceph's figures of free space come from its manager, and can be old or missing."""

import itertools
import os
import time

from library.ceph import DATA, METADATA, ask, own_ceph, tool
from library.files import save
from library.processes import kill, stopped, within
from library.rig import case, expected_to_fail, on, staged
from library.waiting import until


def manager(cluster, mount):
    """Once it has reported that both pools hold something and have room."""

    def has_figures():
        return all(it["stats"]["stored"] and it["stats"]["max_avail"] for it in ask(cluster, "df")["pools"])

    save(mount / "first", os.urandom(300_000))
    staged(until(has_figures, 60), "Ceph has no figures")
    return [int(file.read_text()) for file in (cluster.ceph / "run").glob("mgr.*.pid")]


def write_small_files(folder, seconds):
    end = time.monotonic() + seconds
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        save(folder / str(number), os.urandom(1000)), time.sleep(0.1)
    return "no error"


@case("E3407")
@expected_to_fail
@on(own_ceph())
def a_full_ceph_whose_manager_is_dead_refuses_small_files(cluster, a, _):
    """They would use up the reserve, without which nothing can be deleted. A low ratio stands for full disks."""

    def is_full():
        return any("full" in it["flags_names"].split(",") for it in ask(cluster, "osd", "dump")["pools"])

    kill(manager(cluster, a))
    for kind in ("nearfull", "backfillfull", "full"):
        tool(cluster, "ceph", "osd", f"set-{kind}-ratio", 0.0001)
    try:
        staged(until(is_full, 60), "Ceph did not call its pools full")
        outcome = within(60, write_small_files, a, 20)
    finally:
        tool(cluster, "ceph", "osd", "set-full-ratio", 0.95)
    return outcome == "ENOSPC", f"20 s of new files in pools that Ceph calls full gave {outcome}"


@case("E3408")
@expected_to_fail
@on(own_ceph())
def a_new_crush_rule_gives_no_enospc(cluster, a, _):
    """The manager is paused only to stretch the second until its next report."""
    tool(cluster, "ceph", "osd", "crush", "rule", "create-replicated", "new", "default", "osd")
    with stopped(manager(cluster, a)):
        for pool in METADATA, DATA:
            tool(cluster, "ceph", "osd", "pool", "set", pool, "crush_rule", "new")
        outcome = within(60, write_small_files, a, 15)
    return outcome != "ENOSPC", f"new files in an empty Ceph gave {outcome}"
