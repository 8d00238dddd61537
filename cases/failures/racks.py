"""Racks that fall silent, servers that limp, and what a dead node leaves locked."""

import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import threading
import time

from library.ceph import ask
from library.commands import pinned, says
from library.processes import stopped, within
from library.rig import by_hand, case, expected_to_fail, on, starves_the_machine, sync
from library.waiting import seconds_until


def shape(*words):
    return on(lambda _: words)


def timed(limit, work, *arguments):
    """How long the work took in another process. It is over the limit if that failed or hung."""
    began = time.monotonic()
    return time.monotonic() - began if within(limit, lambda: work(*arguments) and None) is None else limit + 1


@contextlib.contextmanager
def limping(pid, pause=0.7, turn=0.007):
    def limp():
        while not is_over.wait(turn):
            with stopped([pid]):
                time.sleep(pause)

    is_over, thread = threading.Event(), threading.Thread(target=limp)
    thread.start()
    try:
        yield
    finally:
        is_over.set(), thread.join()


def keep_writing(directories):
    loop = 'while n=$((n + 1)); do for directory; do touch "$directory/$n" || exit; sleep 0.05; done; done'
    subprocess.Popen(["sh", "-c", loop, "-", *directories], stderr=subprocess.DEVNULL, start_new_session=True)


def servers(status):
    return status["ranks"] + status["standbys"]


def witnesses(status, rank):
    return [it for it in servers(status) if it["address"] in (rank["status"] or {}).get("witnesses", [])]


@case("G28")
@shape("--ranks", 1)
def a_dead_node_locks_no_directory_that_it_never_used(cluster, a, b):
    """It writes in four directories below /jobs, and dies with the holder and its witness. The fault was 44 s."""
    for name in ["0", "1", "2", "3", "stranger/a/b"]:
        (a / "jobs" / name).mkdir(parents=True)
    (a / "jobs/stranger/a/b/input").write_bytes(b"x")
    keep_writing([b / f"jobs/{n}" for n in range(4)])
    time.sleep(5)
    status = cluster.status()
    victims = [status["ranks"][0], *witnesses(status, status["ranks"][0])]
    with stopped([cluster.mounts[b].pid, *(it["pid"] for it in victims)]):
        time.sleep(1.5)
        took = timed(60, (a / "jobs/stranger/a/b/input").read_bytes)
    return took < 20, f"a stranger's read took {took:.1f} s"


@case("G460")
@shape("--ranks", 3, "--standbys", 3, "--racks", 3)
def each_rack_falls_silent_with_a_node_that_was_writing(cluster, a, b):
    """A live job works in the same directories. If a holder's witness went with it, that would wait for 45 s."""

    def is_spread():
        status = cluster.status()
        is_whole = len(status["standbys"]) == 3 and all(witnesses(status, rank) for rank in status["ranks"])
        return is_whole and not status["warnings"] and not any(it["loss_would_leave"] for it in status["racks"])

    for rank in range(3):
        pinned(cluster, a, f"d{rank}", rank)
    keep_writing([b / f"d{rank}" for rank in range(3)])
    waits = []
    for rack in ["r0", "r1", "r2"]:
        if seconds_until(is_spread, 60) is None:
            return False, f"the racks stayed thus: {cluster.status()['racks']}"
        time.sleep(1)
        status = cluster.status()
        daemons = [it["pid"] for it in servers(status) + status["monitors"] if it["rack"] == rack]
        paths = [a / f"d{rank}/{rack}" for rank in range(3)]
        with stopped([cluster.mounts[b].pid, *daemons]):
            waits.append(round(timed(60, lambda paths: [(it.touch(), sync(it)) for it in paths], paths), 1))
    return max(waits) < 20, f"a live job waited {waits} s"


@case("G460")
@shape("--ranks", 3, "--standbys", 1, "--racks", 3)
def status_names_the_rack_that_the_cluster_cannot_lose(cluster, a, b):
    """Two of the four servers are in r0."""

    def vital():
        return [it["rack"] for it in cluster.status()["racks"] if it["is_vital"]]

    is_named = seconds_until(lambda: vital() == ["r0"], 30) is not None
    text, refusal = cluster.run("status").stdout, cluster.run("server", "--listen", "127.0.0.1:0", "--rack", "a b")
    is_well = is_named and "the loss of rack r0 would leave" in text and "a rack's name has" in refusal.stderr
    return is_well, f"vital racks: {vital()}; status says {says(cluster)}"


@case("G461")
def a_limping_holder_is_replaced(cluster, a, b, pause=0.7):
    """That should take under 10 s. On a busy machine it may first have to wait until a standby is punctual."""
    time.sleep(3)
    ill = cluster.status()["ranks"][1]
    with limping(ill["pid"], pause):
        took = seconds_until(lambda: cluster.status()["ranks"][1]["server"] != ill["server"], 90)
    return (
        took is not None,
        f"the rank moved after {took} s, for the cause {cluster.status()['takeovers'][-1]['cause']}",
    )


@case("G461")
def a_holder_that_limps_in_short_steps_is_replaced(cluster, a, b):
    return a_limping_holder_is_replaced(cluster, a, b, pause=0.1)


@case("G461")
@by_hand
def a_limping_standby_is_named_and_passed_over(cluster, a, b):
    time.sleep(3)
    status = cluster.status()
    holder, ill = status["ranks"][1], next(it for it in status["standbys"] if it["following"] == 1)
    with limping(ill["pid"]):
        named = seconds_until(lambda: "server_limping" in says(cluster), 15)
        os.kill(holder["pid"], signal.SIGKILL)
        seconds_until(lambda: cluster.status()["ranks"][1]["server"] != holder["server"], 10)
        heirs = [it["to"] for it in cluster.status()["takeovers"] if it["from"] == holder["server"]]
    is_well = named is not None and len(heirs) == 1 and ill["server"] not in heirs
    return is_well, f"{ill['server']} was named after {named} s, and the rank went to {heirs}"


@case("G490")
@by_hand
@shape("--ranks", 1, "--standbys", 1)
def throttling_in_bursts_sends_no_rank_back(cluster, a, b):
    """After each calm, whichever server has the rank stands still for 70 ms in every 100."""
    keep_writing([a])
    for _ in range(4):
        time.sleep(8)
        with limping(cluster.status()["ranks"][0]["pid"], pause=0.07, turn=0.03):
            time.sleep(12)
    moves = [it["cause"] for it in cluster.status()["takeovers"] if it["from"]]
    return moves == ["limping"], f"moves: {moves}"


@case("G491")
@by_hand
@shape("--ranks", 1, "--standbys", 1)
def a_standby_with_slight_pauses_relieves_a_limping_holder(cluster, a, b):
    waits = []
    for _ in range(4):
        time.sleep(8)
        status = cluster.status()
        ill = status["ranks"][0]
        with limping(status["standbys"][0]["pid"], pause=0.15, turn=2), limping(ill["pid"]):
            waits.append(seconds_until(lambda ill=ill: cluster.status()["ranks"][0]["epoch"] > ill["epoch"], 15))
    return all(it is not None and it <= 10 for it in waits), f"the rank moved after {waits} s"


@case("G45")
@by_hand
@shape("--ranks", 1, "--standbys", 0)
def a_starved_replay_goes_to_a_warm_standby(cluster, a, b):
    """A successor with 1 GiB of journal to read shares one core with 32 busy processes. Then a sound server starts."""

    def server(name, *prefix):
        words = [*prefix, *cluster.command, "server", "--name", name, "--listen", f"127.0.0.1:{next(ports)}"]
        return subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def rank():
        return cluster.status()["ranks"][0]

    ports, one_core = itertools.count(7101), ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
    with open(cluster.folder / "cluster/rankfs.toml", "a") as settings:  # It ends with the heading [tuning].
        settings.write("hold_checkpoints = true\n")
    os.kill(rank()["pid"], signal.SIGKILL)
    holder = server("first")
    (a / "filler").touch()
    for _ in range(33_000):
        os.setxattr(a / "filler", "user.x", os.urandom(32_000))
    for _ in range(32):
        subprocess.Popen([*one_core, "sh", "-c", "while :; do :; done"])
    holder.kill(), server("starved", *one_core)
    assert seconds_until(lambda: rank()["server"] == "starved", 60) is not None
    server("sound")
    took = timed(200, (a / "new").mkdir)
    return rank()["server"] == "sound", f"a job waited {took:.1f} s; the last move: {cluster.status()['takeovers'][-1]}"


@case("G45")
@by_hand
def worst_day_survives_a_pause_of_the_successor(cluster, a, b):
    """The only spare is then the server that the scenario keeps freezing. The rank must not go round by way of that."""

    def logs(pattern):
        return {path.stem: path.read_text() for path in cluster.folder.glob(f"*/cluster/logs/{pattern}.log")}

    words = [cluster.binary, "bench", "worst-day", "--scale", "0.03", "--keep", "--json", "--scratch", cluster.folder]
    bench = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert any("killing and freezing" in line for line in bench.stderr)
    while not (heirs := [name for name, log in logs("s[45]").items() if "taking over rank=1" in log]):
        assert bench.poll() is None
        time.sleep(0.002)
    with stopped([int(next(cluster.folder.glob(f"*/cluster/run/{heirs[0]}.pid")).read_text().split()[0])]):
        time.sleep(4)
    report = json.loads(bench.communicate()[0])
    moves = sum(log.count("taking over rank=1") for log in logs("s*").values()) - 1
    return moves <= 2, f"rank 1 moved {moves} times, and jobs waited {report['stall_s']:.1f} s"


@case("G461")
@starves_the_machine
@shape("--ranks", 3, "--standbys", 3, "--racks", 3)
def overload_moves_no_rank_and_evicts_nobody(cluster, a, b, launcher=()):
    """A benchmark beside four busy loops for each core, while daemons and a mount keep pausing.

    It lasts for ten minutes, or `LONG_CASE_SECONDS`.
    """
    for _ in range(4 * len(os.sched_getaffinity(0))):
        subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
    keep_writing([a, b])
    status = cluster.status()
    daemons = [it["pid"] for it in servers(status) + status["monitors"]]
    daemons += [int(path.read_text()) for path in cluster.folder.glob("cluster/ceph/run/*.pid")]
    words = ["bench", "pipeline", "--ranks", "3", "--seconds", os.environ.get("LONG_CASE_SECONDS", "600"), "--json"]
    log = cluster.folder / "bench.log"
    bench = subprocess.Popen([*launcher, *cluster.command, *words], stdout=subprocess.DEVNULL, stderr=log.open("w"))
    while bench.poll() is None:
        pid, longest = (cluster.mounts[b].pid, 10) if random.random() < 0.05 else (random.choice(daemons), 0.5)
        with stopped([pid]):
            time.sleep(random.uniform(0.1, longest))
        time.sleep(random.random())
    status = cluster.status()
    moves = [it["cause"] for it in status["takeovers"] if it["from"]]
    evictions = sum(rank["status"]["counters"]["evictions_total"] for rank in status["ranks"])
    is_well = not moves and not evictions and not bench.returncode
    ending = log.read_text().splitlines()[-2:] if bench.returncode else "well"
    return is_well, f"moves: {moves}; {evictions} evictions; the benchmark ended {ending}"


@case("G533")
@expected_to_fail
@starves_the_machine
@shape("--ranks", 3, "--standbys", 3, "--racks", 3, "--store", "rados")
def overload_on_ceph_marks_no_osd_down_and_calls_no_election(cluster, a, b):
    """The same, with Ceph's three monitors and its OSDs among the daemons."""
    cluster.ceph = cluster.folder / "cluster/ceph"
    before = ask(cluster, "quorum_status")["election_epoch"]
    # The scheduler shares cores out by session. In the daemons' own, the benchmark would not get through its setup.
    is_well, seen = overload_moves_no_rank_and_evicts_nobody(cluster, a, b, ["setsid", "--wait"])
    elections = (ask(cluster, "quorum_status")["election_epoch"] - before) // 2
    marked = [osd["osd"] for osd in ask(cluster, "osd", "dump")["osds"] if osd["down_at"]]
    return is_well and not elections and not marked, f"{seen}; {elections} elections; OSDs marked down: {marked}"
