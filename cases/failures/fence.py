"""Fencing on a store that is sound, but is cut in two, or whose operations land late or twice. One case needs Ceph, `nft` and `ss`, and one a C compiler."""

import signal

from library.ceph import METADATA, ask, own_ceph
from library.processes import took
from library.rig import *

HOST = 7000  # The group of the processes that stand for one machine.


def ceph_with(grace):
    """One rank. An OSD is given up after `grace` seconds of silence."""
    ceph = own_ceph(f"osd_heartbeat_grace = {grace}")
    return lambda cluster: ceph(cluster) + ["--ranks", 1, "--standbys", 1]


def until(condition, limit=40):
    end = time.monotonic() + limit
    while not condition():
        assert time.monotonic() < end, "the stage could not be set"
        time.sleep(0.2)


def machine(cluster):
    """Puts the OSD that serves one of the rank's fences, the holder of rank 0 and a new mount in the group HOST. Returns that mount, and the ports on which the first two listen."""
    osd = str(ask(cluster, "osd", "map", METADATA, "rank.0.fence.0")["acting_primary"])
    record = cluster.ceph / f"run/osd.{osd}.pid"
    os.kill(int(record.read_text()), signal.SIGKILL), time.sleep(1.5)
    subprocess.run(
        ["ceph-osd", "--conf", cluster.ceph / "ceph.conf", "--id", osd],
        group=HOST,
        check=True,
        stderr=subprocess.DEVNULL,
    )
    until(lambda: ask(cluster, "osd", "stat")["num_up_osds"] == 3)
    cluster.server = subprocess.Popen(
        [*cluster.command, "server", "--name", "lone", "--listen", "127.0.0.1:4500"],
        group=HOST,
        stderr=open(cluster.folder / "lone.log", "w"),
    )
    cluster.undo.append(["kill", "-KILL", str(cluster.server.pid)])
    until(lambda: len(cluster.status()["standbys"]) == 2)
    status = cluster.status()
    for server in status["standbys"] + status["ranks"]:
        if server["pid"] != cluster.server.pid:
            os.kill(server["pid"], signal.SIGKILL)
    until(lambda: cluster.status()["ranks"][0].get("pid") == cluster.server.pid)
    cluster.run("up", "--ranks", 1, "--standbys", 1)
    until(
        lambda: all(
            state["name"] == "active+clean" for state in ask(cluster, "pg", "stat")["pg_summary"]["num_pg_by_state"]
        )
    )
    path = cluster.folder / "c"
    path.mkdir()
    cluster.mounts[path] = subprocess.Popen(
        [*cluster.command, "mount", "--foreground", path], group=HOST, stderr=open(cluster.folder / "c.log", "w")
    )
    until(path.is_mount), time.sleep(3)
    sockets = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True).stdout.splitlines()
    pids = [record.read_text().strip(), cluster.server.pid]
    return path, ", ".join(
        line.split()[3].split(":")[1] for line in sockets if any(f"pid={pid}," in line for pid in pids)
    )


def nft(*lines):
    subprocess.run(["nft", "-f", "-"], input="".join(line + "\n" for line in lines), text=True, check=True)


def firewall(ports, verdict):
    """Cuts the group HOST off from all else."""
    rules = [
        "tcp flags rst accept",
        f"meta skgid {HOST} tcp sport != {{ {ports} }} tcp dport != {{ {ports} }} {verdict}",
        f"meta skgid != {HOST} tcp dport {{ {ports} }} {verdict}",
    ]
    nft(
        "add table ip case",
        "add chain ip case out { type filter hook output priority 0; }",
        *(f"add rule ip case out {rule}" for rule in rules),
    )


def two_sides(cluster, b, verdict):
    c, ports = machine(cluster)
    (b / "value").write_text("0"), sync(b / "value")
    assert (c / "value").read_text() == "0"
    written, stale, last_stale, first_stale = (multiprocessing.Value("d", 0, lock=False) for _ in range(4))
    made = multiprocessing.Array("i", 2, lock=False)

    def claim(mount, side):
        made[side] = 1 if not fails(os.mkdir, mount / "lock") else -1

    def writer():
        time.sleep(0.5)
        (b / "value").write_text("1"), sync(b / "value"), claim(b, 0), sync(b)
        written.value = time.monotonic()

    def reader():
        while True:
            began, was_written = time.monotonic(), written.value
            if (c / "value").read_text() == "0" and was_written:
                stale.value, last_stale.value = stale.value + 1, began - was_written
            time.sleep(0.05)

    def late_claim():
        until(lambda: written.value), claim(c, 1)

    jobs = [multiprocessing.Process(target=job, daemon=True) for job in (reader, writer, late_claim)]
    jobs[0].start(), time.sleep(0.5), firewall(ports, verdict)
    began = time.monotonic()
    [job.start() for job in jobs[1:]], jobs[1].join(60), time.sleep(16)
    [job.kill() for job in jobs], nft("flush ruleset")
    assert written.value, "the other side never took over"
    claims = {1: "succeeded", -1: "failed", 0: "waited"}
    return not stale.value and made[1] != 1, (
        f"the successor had synced the change {written.value - began:.1f} s after the cut; {stale.value:.0f} later opens on the lone machine read the old contents, "
        f"the last {last_stale.value:.1f} s later; `mkdir lock` {claims[made[0]]} at the successor, and then {claims[made[1]]} on the lone machine"
    )


@case("G14")
@by_hand
@on(ceph_with(grace=20))
def deposed_holder_answers_behind_a_firewall(cluster, a, b):
    """One machine has an OSD, the holder and a mount. A firewall cuts it off by refusing connections, as `iptables -j REJECT` does. A standby takes over, and
    another mount changes a file and syncs it. The lone machine's calls should then wait. Ceph has its default grace."""
    return two_sides(cluster, b, "reject with tcp reset")


STOPPER = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* Stops the process once, if the file that $STOP names is there. */
static void stop(void) { if (getenv("STOP") && !unlink(getenv("STOP"))) raise(SIGSTOP); }
int rename(const char *from, const char *to) {
    if (strstr(from, "/drafts/") && strstr(to, ".journal.")) stop();
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
DIR *fdopendir(int file) {
    char link[40], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/drafts/")) stop();
    return ((DIR *(*)(int))dlsym(RTLD_NEXT, "fdopendir"))(file);
}
"""


def stoppable(cluster):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", cluster.folder / "stopper.so"],
        input=STOPPER,
        text=True,
        check=True,
    )
    os.environ.update(LD_PRELOAD=str(cluster.folder / "stopper.so"), STOP=str(cluster.folder / "stop"))
    return ["--ranks", 1, "--standbys", 0]


def is_stopped(pid):
    return ") T " in Path(f"/proc/{pid}/stat").read_text()


def sweep(cluster, a, age):
    holder, stop = cluster.status()["ranks"][0]["pid"], cluster.folder / "stop"
    cluster.undo.append(["sh", "-c", f"kill -CONT {holder} 2>/dev/null"])
    stop.touch()
    filler = multiprocessing.Process(
        target=lambda: [((a / f"fill{n}").write_bytes(os.urandom(60_000)), sync(a / f"fill{n}")) for n in range(330)],
        daemon=True,
    )
    filler.start(), until(lambda: is_stopped(holder))
    for draft in (cluster.folder / "cluster/store/metadata/drafts").iterdir():
        os.utime(draft, (time.time() - age,) * 2)
    stop.touch()
    tool = subprocess.Popen(
        [*cluster.command, "journal", "verify", "0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    until(lambda: tool.poll() is not None or is_stopped(tool.pid)), stop.unlink(missing_ok=True)
    os.kill(holder, signal.SIGCONT), filler.join(30)
    for n in range(100):
        (a / f"kept{n}").mkdir(), sync(a)
    tool.send_signal(signal.SIGCONT), time.sleep(2), tool.kill()
    well, first = took(lambda: ((a / "next").mkdir(), sync(a)), 15)
    [mount.terminate() for mount in cluster.mounts.values()], time.sleep(3)
    cluster.unmount(), os.kill(holder, signal.SIGKILL), time.sleep(1)
    try:
        cluster.run("up", timeout=15)
        found = f"{cluster.run('fs', 'ls', '/', timeout=10).stdout.count('kept')} of 100 synced directories are there"
    except subprocess.TimeoutExpired:
        found = (
            f"the rank does not come up: {cluster.status()['warnings'][0]['cause'].replace(str(cluster.folder), '')}"
        )
    left = [
        path.name
        for path in (cluster.folder / "cluster/store/metadata").glob("*/rank.0.journal.*~*")
        if not any(path.iterdir())
    ]
    return well and found.startswith(
        "100 "
    ), f"the next mkdir and fsync {first}; after a restart {found}; segments whose contents are gone: {left}"


@case("E17")
@on(stoppable)
def sweep_of_drafts_empties_a_live_segment(cluster, a, b):
    """On the local store, a lone holder is stopped just before it renames a new segment's draft into place, and an hour passes, or the clock jumps. A tool
    that only reads is started, and is stopped in its turn as it opens that draft. The holder goes on, and then the tool. Nothing should be lost."""
    return sweep(cluster, a, age=3700)


def blink(cluster, a, away_for):
    store, away, done = (
        cluster.folder / "cluster/store",
        cluster.folder / "cluster/away",
        multiprocessing.Value("i", 0, lock=False),
    )

    def job():
        while True:
            (a / f"kept{done.value}").mkdir(), sync(a)
            done.value += 1

    process, times, end = multiprocessing.Process(target=job, daemon=True), 0, time.monotonic() + 15
    process.start()
    while time.monotonic() < end:
        store.rename(away), away_for and time.sleep(away_for), away.rename(store), time.sleep(away_for or 0.002)
        times += 1
    time.sleep(3), process.kill()
    well, seen = took(lambda: ((a / "next").mkdir(), sync(a)), 10)
    causes = [takeover["cause"] for takeover in cluster.status()["takeovers"] if takeover["cause"] != "vacant"]
    verify = cluster.run("journal", "verify", 0, timeout=20)
    return (
        well and not causes,
        f"after {times} moves and {done.value} synced directories, mkdir and fsync {seen}; takeovers: {causes}; `journal verify` says: {(verify.stdout + verify.stderr).strip()}",
    )


@case("E16")
@by_hand
def folder_that_blinks_is_taken_for_damage(cluster, a, b):
    """The local store's folder is moved away and straight back, again and again, under a job. That is an outage, so calls should only wait.
    In about one run of four the journal's contents are deleted too, and `journal verify` then finds 0 records."""
    return blink(cluster, a, away_for=0)
