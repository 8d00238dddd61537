"""Ordinary troubles of the store, none of which may crash a daemon or leave a call waiting."""

import itertools
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from library.ceph import DATA, Jobs, ask, ceph_that_never_gives_up, osds_up, own_ceph, silent, start_watch, tool
from library.mounts import mount_by
from library.network import add_rule as firewall
from library.rig import MIB, case, create, expected_to_fail, fails, on
from library.waiting import comes_true


def save(path, data):
    file = create(path)
    try:
        os.write(file, data)
        os.fsync(file)
    finally:
        os.close(file)


def start(work, *arguments):
    return ThreadPoolExecutor(1).submit(work, *arguments)


def succeeds(job):
    return bool(wait([job], 120).done) and job.exception() is None


def ceph_pid(cluster, daemon):
    return int((cluster.ceph / f"run/{daemon}.pid").read_text())


def pause(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


@case("G631")
@on(own_ceph())
def monitors_outlive_a_late_answer_from_cephs_manager(cluster, a, b):
    start_watch(cluster)
    monitors = [it["pid"] for it in cluster.status()["monitors"]]
    # After a new map the monitors ask for the placement groups every 2 s, and a command times out after 30.
    tool(cluster, "ceph", "osd", "set", "noout")
    time.sleep(3)
    pause(ceph_pid(cluster, "mgr.a"), 40)
    dead = comes_true(lambda: [pid for pid in monitors if not Path(f"/proc/{pid}/exe").exists()], 15)
    return not dead, f"of the monitors {monitors}, {dead} died"


@case("E1502")
@on(own_ceph())
def writes_that_a_very_full_osd_dropped_go_on_once_it_has_room(cluster, a, b):
    def inject(state):
        for osd in range(3):
            tool(cluster, "ceph", "tell", f"osd.{osd}", "injectfull", state)

    save(a / "before", b"1")
    inject("failsafe")
    during = start(save, a / "during", b"2")
    assert not wait([during], 5).done, "the OSDs dropped nothing"
    inject("none")
    went_on = succeeds(during) and succeeds(start(save, b / "after", b"3"))
    return went_on and (b / "during").read_bytes() == b"2", f"the calls went on: {went_on}"


def ceph_with_a_low_cap(cluster):
    words = ceph_that_never_gives_up(cluster)
    with open(cluster.ceph / "ceph.conf", "a") as conf:
        conf.write("osd_client_message_cap = 1\n")
    return words


@case("G1504")
@on(ceph_with_a_low_cap)
def a_silent_osd_is_marked_down_while_the_others_take_no_messages(cluster, a, b):
    start_watch(cluster)
    with Jobs(a, b) as jobs:
        assert jobs.go_on()
        with silent(cluster, 1):
            went_on = jobs.go_on()
            up = osds_up(cluster)
    return went_on and up == [0, 2], f"jobs went on: {went_on}; {up} were up"


def logins(program, seconds):
    """How often each of that program's connections to Ceph's monitor is made anew, on average."""

    def connections():
        lines = subprocess.check_output(["ss", "-tnpH", "state", "established", "dport = :4100"], text=True)
        return set(re.findall(rf'(\S+) +\S+ +users:\(\("{program}",', lines))

    first, later, end = comes_true(connections), set(), time.monotonic() + seconds
    while time.monotonic() < end:
        later |= connections() - first
        time.sleep(1)
    return len(later) / len(first)


@case("E1505")
@on(own_ceph())
def idle_processes_stay_logged_in_to_ceph(cluster, a, b):
    each = logins("rankfs", 15)
    return each < 2, f"{each:.1f} new logins for each connection in 15 s"


@case("E1509")
@expected_to_fail
@on(own_ceph())
def osds_stay_logged_in_after_their_monitor_has_paused(cluster, a, b):
    start_watch(cluster)
    pause(ceph_pid(cluster, "mon.a"), 4)
    time.sleep(10)
    each = logins("ceph-osd", 20)
    return each < 2, f"{each:.1f} new logins for each OSD in 20 s"


def few_inodes(cluster):
    (store := cluster.folder / "cluster/store").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1G,nr_inodes=1000,mode=700", "disk", store], check=True)
    cluster.undo.append(["umount", "-l", store])
    return ["--ranks", 1]


@case("E1506")
@on(few_inodes)
def a_store_that_is_out_of_inodes_allows_a_takeover(cluster, a, b):
    (a / "job").mkdir()
    filling = start(lambda: next(n for n in itertools.count() if fails(save, a / f"job/{n}", os.urandom(200_000))))
    assert comes_true(lambda: os.statvfs(cluster.folder / "cluster/store").f_favail <= 125, 120)
    wait([filling], 10)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    removed = succeeds(start(shutil.rmtree, b / "job"))
    has_room = removed and comes_true(lambda: not fails(save, b / "after", bytes(200_000)), 120)
    return has_room, f"`rm -r` ended: {removed}; a new file could be written: {has_room}"


@case("G1508")
def up_starts_a_server_that_dies_as_it_looks(cluster, a, b):
    def standbys():
        return [it["pid"] for it in comes_true(cluster.status)["standbys"]]

    os.kill(dying := standbys()[0], signal.SIGSTOP)
    assert comes_true(lambda: dying not in standbys())
    up = subprocess.Popen([*cluster.command, "up", "--standbys", "3"], stdout=subprocess.DEVNULL)
    # By the time that it adds a server, it has passed over the one that is to die.
    assert comes_true((cluster.folder / "cluster/run/s4.pid").exists)
    os.kill(dying, signal.SIGKILL)
    return up.wait() == 0 and comes_true(lambda: len(standbys()) == 3), f"`up` ended with {up.returncode}"


@case("E1901")
@on(own_ceph())
def an_infinite_number_in_cephs_map_stops_nothing(cluster, a, b):
    tool(cluster, "ceph", "osd", "pool", "set", DATA, "target_size_ratio", "inf")
    assert ":inf" in tool(cluster, "ceph", "osd", "dump", "--format", "json"), "this Ceph prints no such number"
    said = cluster.run("prepare-ceph")
    return said.returncode == 0, said.stderr or "prepare-ceph worked"


def blocklist_the_mounts(cluster):
    sessions = ask(cluster, "tell", "mon.a", "sessions")
    addresses = [it["addrs"]["addrvec"][0] for it in sessions if it["entity_name"] == "client.rankfs-client"]
    assert addresses, {it["entity_name"] for it in sessions}
    for address in addresses:
        tool(cluster, "ceph", "osd", "blocklist", "add", f"{address['addr']}/{address['nonce']}")


@case("E1902")
@on(own_ceph())
def a_connection_that_a_long_outage_spoilt_is_soon_replaced(cluster, a, b):
    mounts = [mount_by(cluster, name, ["setpriv", "--regid", "7777", "--clear-groups"]) for name in "cdefg"]
    for mount in mounts:
        save(mount / mount.name, bytes(MIB))
    firewall("filter", "meta skgid 7777 tcp dport { 4100, 6800-7300 } drop")
    blocklist_the_mounts(cluster)
    # By then the pauses between their trials of a new connection are at their longest.
    mender = subprocess.Popen(["sh", "-c", "sleep 105; nft delete table ip case"])
    jobs = [start(save, mount / mount.name, b"x" * MIB) for mount in mounts]
    assert not wait(jobs, 60).done, "they were not cut off"
    assert mender.wait() == 0
    began = time.monotonic()
    have_succeeded = all(map(succeeds, jobs))
    took = time.monotonic() - began
    return have_succeeded and took < 35, f"the last ended after {took:.0f} s"
