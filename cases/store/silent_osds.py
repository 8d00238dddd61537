"""The monitors mark a silent OSD down. Each case has its own Ceph, which by itself would wait for ten minutes."""

import multiprocessing
import os
import random
import signal
import time

from library.ceph import Jobs, ask, ceph_that_never_gives_up, ceph_with_grace, osds_up, silent, start_watch, tool
from library.rig import by_hand, case, on, starves_the_machine
from library.waiting import comes_true

KEYRING = "osd-watch.keyring"


def warnings(cluster, code):
    return [it["cause"] for it in (cluster.status() or {"warnings": []})["warnings"] if it["code"] == code]


def is_clean(cluster):
    last_start = max(osd["up_from"] for osd in ask(cluster, "osd", "dump")["osds"])
    groups = ask(cluster, "pg", "ls")["pg_stats"]
    return all(it["state"] == "active+clean" and int(it["reported_epoch"]) >= last_start for it in groups)


@case("G470")
@on(ceph_that_never_gives_up)
def jobs_go_on_beside_a_silent_osd_and_a_second_is_spared(cluster, a, b):
    start_watch(cluster)
    with Jobs(a, b) as jobs:
        with silent(cluster, 1):
            went_on = jobs.go_on()
            waited = jobs.take_longest_wait()
            with silent(cluster, 2):
                said = comes_true(lambda: warnings(cluster, "osd_silent"))
                up = osds_up(cluster)
        is_back = comes_true(lambda: osds_up(cluster) == [0, 1, 2]) and jobs.go_on()
    is_spared = up == [0, 2] and "osd.2 is silent, and is left to Ceph, because too few" in str(said)
    return went_on and is_spared and is_back, f"jobs waited {waited} s; then {up} were up, and status said {said}"


@case("G470")
@on(ceph_that_never_gives_up)
def nodown_keeps_a_silent_osd_up(cluster, a, b):
    start_watch(cluster)
    tool(cluster, "ceph", "osd", "set-group", "nodown", "osd.1")
    with silent(cluster, 1):
        said = comes_true(lambda: [it for it in warnings(cluster, "osd_silent") if "nodown" in it])
        up = osds_up(cluster)
        tool(cluster, "ceph", "osd", "unset-group", "nodown", "osd.1")
        went_down = comes_true(lambda: osds_up(cluster) == [0, 2])
    return bool(said) and up == [0, 1, 2] and went_down, f"{up} were up, and status said {said}"


@case("G470")
@on(ceph_that_never_gives_up)
def only_monitors_get_the_key_and_status_names_what_is_missing(cluster, a, b):
    start_watch(cluster)
    have_key = []
    for role in "monitor", "server", "client", "admin":
        kit = cluster.folder / role
        cluster.run("credential", "issue", f"new-{role}", "--role", role, "--out", kit).check_returncode()
        have_key += [role] * (kit / KEYRING).exists()
    (cluster.folder / "cluster" / KEYRING).unlink()
    noted = comes_true(lambda: "prepare-ceph` makes\n\nhealthy" in cluster.run("status").stdout)
    tool(cluster, "ceph", "config", "rm", "mon", "paxos_propose_interval")
    (cluster.folder / "monitor" / KEYRING).rename(cluster.folder / "cluster" / KEYRING)
    said = comes_true(lambda: [it for it in warnings(cluster, "osd_watch") if "paxos_propose_interval" in it])
    cluster.run("prepare-ceph").check_returncode()
    is_mended = comes_true(lambda: "healthy" in cluster.run("status").stdout.splitlines())
    return have_key == ["monitor"] and noted and bool(said) and is_mended, f"{have_key} got the key; status said {said}"


def waits_as_it_goes_and_returns(cluster, jobs, osd, restart):
    time.sleep(3 + random.random())
    jobs.take_longest_wait()
    with silent(cluster, osd):
        time.sleep(3)
        assert jobs.go_on()
        going = jobs.take_longest_wait()
        if restart:
            os.kill(int((cluster.ceph / f"run/osd.{osd}.pid").read_text()), signal.SIGKILL)
    if restart:
        time.sleep(1)
        tool(cluster, "ceph-osd", "--id", osd)
    # Until it has caught up, the next fault would be a second one.
    assert comes_true(lambda: osds_up(cluster) == [0, 1, 2] and is_clean(cluster)) and jobs.go_on()
    return going, jobs.take_longest_wait()


@case("G470")
@by_hand
@on(ceph_with_grace(20))
def a_silent_osd_costs_two_seconds(cluster, a, b):
    """Twenty times. After its second, an OSD is started again, or the monitors would back off."""
    start_watch(cluster)
    with Jobs(a, b) as jobs:
        time.sleep(16)  # for the pools' first leases to end
        waits = [waits_as_it_goes_and_returns(cluster, jobs, fault % 3, fault % 6 >= 3) for fault in range(20)]
    return max(map(max, waits)) <= 2, f"the longest call as each went and came back: {waits}"


def spin():
    while True:
        pass


@case("G470")
@starves_the_machine
@on(ceph_with_grace(20))
def overload_marks_no_osd_down(cluster, a, b):
    """Ten minutes beside four busy loops for each core, while OSDs and monitors pause for up to half a second."""
    start_watch(cluster)
    pids = [int(path.read_text()) for path in cluster.ceph.glob("run/osd.*.pid")]
    pids += [monitor["pid"] for monitor in cluster.status()["monitors"]]
    for _ in range(4 * len(os.sched_getaffinity(0))):
        # In a session of its own, or the scheduler may give all of them together one daemon's share.
        multiprocessing.Process(target=lambda: (os.setsid(), spin())).start()
    end = time.monotonic() + 600
    with Jobs(a, b) as jobs:
        while time.monotonic() < end:
            os.kill(pid := random.choice(pids), signal.SIGSTOP)
            time.sleep(random.uniform(0.1, 0.5))
            os.kill(pid, signal.SIGCONT)
            time.sleep(random.uniform(0.2, 2))
    marked = [osd["osd"] for osd in ask(cluster, "osd", "dump")["osds"] if osd["down_at"]]
    return not marked, f"{marked} were marked down, and the longest call took {jobs.take_longest_wait()} s"
