"""Upgrades from the previous release while jobs run. `scripts/test-upgrade` builds that."""

import fcntl
import json
import multiprocessing
import os
import signal
import subprocess
import time
from pathlib import Path

from library.rig import by_hand, case, create, fails, on, staged, sync

ROOT = Path(__file__).resolve().parents[2]
PREVIOUS = Path(os.environ.get("RANKFS_PREVIOUS", ROOT / "target/previous/rankfs"))
MONITORS = ["a", "b", "c"]
SERVERS = [f"s{number}" for number in range(4)]
PATIENCE = 300


def previous_release(cluster):
    cluster.command[0] = PREVIOUS
    return ["--ranks", 2, "--standbys", 2]


def previous_release_in_memory(cluster):
    """The load writes gigabytes, for which the cases beside it would wait. It is kept to a few cores for the same reason."""
    (cluster.folder / "cluster").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", cluster.folder / "cluster"], check=True)
    cluster.undo.append(["umount", "--lazy", cluster.folder / "cluster"])
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-6:])
    return previous_release(cluster)


def wait_until(holds, what):
    deadline = time.monotonic() + PATIENCE
    while not (found := holds()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return found


class Release:
    def __init__(self, binary, cluster):
        self.command, self.folder = [binary, *cluster.command[1:]], cluster.folder

    def start(self, *words, **options):
        return subprocess.Popen([*self.command, *map(str, words)], text=True, **options)

    def run(self, *words):
        words = [*self.command, *map(str, words)]
        return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE, check=False)

    def must(self, *words):
        done = self.run(*words)
        assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
        return done.stdout

    def json(self, *words):
        return json.loads(self.must(*words, "--json"))

    def refuses(self, *words, saying):
        done = self.run(*words)
        assert done.returncode != 0 and saying in done.stderr, f"{words}: {done.stdout}{done.stderr}"

    def to_do(self):
        """A monitor that has just started may not know yet."""
        shown = wait_until(lambda: self.run("upgrade", "--json").stdout, "the monitors had read the map")
        return [step["code"] for step in json.loads(shown)["to_do"]]

    def stop(self, daemon, how=signal.SIGTERM):
        pid = int((self.folder / f"cluster/run/{daemon}.pid").read_text().split()[0])
        os.kill(pid, how)
        wait_until(lambda: is_gone(pid), f"{daemon} had exited")

    def take_over(self, daemon):
        """The guide's steps for one daemon. `up` starts whatever is missing, with its own program."""
        self.must("upgrade", "prepare", daemon)
        self.stop(daemon)
        self.must("up")

    def back_up(self):
        """Whether it has. On a starved machine the load can leave the ranks no moment for a snapshot."""
        done = self.run("backup", self.folder / "backup")
        assert done.returncode == 0 or "gave up on the snapshot" in done.stderr, done.stderr
        return done.returncode == 0

    def replace(self, mount, *options):
        """One that cannot come to rest in time carries on, as on a starved machine."""
        for _ in range(10):
            if (done := self.run("mount", "--replace", mount, *options)).returncode == 0:
                return
        raise AssertionError(done.stderr)


def is_gone(pid):
    try:
        return "State:\tZ" in (status := Path(f"/proc/{pid}/status").read_text()) and "Threads:\t1\n" in status
    except OSError:
        return True


def releases(cluster):
    old, new = Release(cluster.command[0], cluster), Release(cluster.binary, cluster)
    cluster.command[0] = cluster.binary
    return old, new


def mounts_in(folder):
    points = (line.split()[4] for line in Path("/proc/self/mountinfo").read_text().splitlines() if ".rankfs " in line)
    return [point for point in points if point.startswith(f"{folder}/")]


def longest_by_step(steps, waits):
    """`steps` has when each began. A wait is its end and its length, in seconds."""
    longest = dict.fromkeys(steps, 0.0)
    for ended, length in waits:
        for step in [step for step, began in steps.items() if began <= ended][-1:]:
            longest[step] = max(longest[step], round(length, 3))
    return longest


def waits_in(history):
    for log in history.glob("*.jsonl"):
        sent = {}
        for moment, event in map(json.loads, log.read_text().splitlines()):
            if isinstance(event, dict) and "Call" in event:
                sent[event["Call"][0]] = moment
            elif isinstance(event, dict) and "Reply" in event:
                yield moment / 1e6, (moment - sent[event["Reply"][0]]) / 1e6


def put_one_back(old, new):
    """A monitor and a server. The server then takes over what the new release has journaled."""
    old.take_over("a"), old.take_over("s0")
    new.refuses("upgrade", "finish", saying="not every daemon is ready")
    if new.back_up():
        wait_until(lambda: old.json("status")["backups"], "the backup was recorded")

    def has_moved_to_it():
        status = old.json("status")
        for rank in [it["following"] for it in status["standbys"] if it["server"] == "s0" and it["warm"]]:
            old.must("rank", "handover", rank)
        return any(rank["server"] == "s0" and rank["phase"] == "active" for rank in status["ranks"])

    wait_until(has_moved_to_it, "the old server had a rank")
    new.take_over("a"), new.take_over("s0")


def finish_beside_faults(new):
    """The command is killed, and so are the leading monitor and a holder."""
    new.must("upgrade", "prepare", "a")
    status, first_try = (
        new.json("status"),
        new.start("upgrade", "finish", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL),
    )
    for victim in [it["name"] for it in status["monitors"] if it["leader"]] + [status["ranks"][0]["server"]]:
        new.stop(victim, signal.SIGKILL)
    first_try.kill(), first_try.wait()
    new.must("up")
    # It is refused until the monitors have forgotten the dead holder, and hear each other.
    wait_until(lambda: new.run("upgrade", "finish").returncode == 0, "the upgrade was finished")


@case("E260")
@by_hand
@on(previous_release_in_memory)
def an_upgrade_under_load_keeps_every_promise(cluster, a, b):
    (old, new), history, steps = releases(cluster), cluster.folder / "history", {}
    scale = ["--clients", 2, "--mounts", 2, "--job-scale", 2, "--seconds", 3 * PATIENCE, "--until-stdin-ends"]
    # Its end unmounts in good order. To kill its mounts with their keepers could leave jobs that nothing ends.
    with old.start("chaos", "load", history, *scale, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
        wait_until(lambda: len(mounts_in(history)) == 2, "the load had mounted")
        locked, nameless = create(a / "locked"), create(a / "nameless")
        fcntl.flock(locked, fcntl.LOCK_EX), os.write(nameless, b"kept"), os.unlink(a / "nameless")
        wait_until(lambda: new.to_do()[:2] == ["restart_daemons", "finish"], "the first steps were shown")

        steps["daemons"] = time.monotonic()
        for daemon in MONITORS + SERVERS:
            new.take_over(daemon)
            old.must("status"), old.to_do(), new.must("status")
        old.refuses("upgrade", "finish", saying="the daemons' release")
        steps["back"] = time.monotonic()
        put_one_back(old, new)
        (early := cluster.folder / "early").mkdir()
        new.refuses("mount", early, saying="rankfs upgrade finish")
        new.refuses("mount", "--replace", a, saying="rankfs upgrade finish")

        steps["finish and kills"] = time.monotonic()
        finish_beside_faults(new)
        new.must("upgrade", "prepare", "a")
        steps["old mounts"] = time.monotonic()
        new.back_up()
        old.must("status")
        old.refuses("server", "--name", "late", "--listen", "127.0.0.1:0", saying="has been upgraded")
        old.refuses("mon", "--name", "c", "--listen", "127.0.0.1:0", saying="has been upgraded")
        old.refuses("repair", "--yes", saying="has been upgraded")
        old.refuses("check", saying="rankfs: the cluster has been upgraded")

        steps["mounts"] = time.monotonic()
        wait_until(lambda: "replace_mounts" in new.to_do(), "the old mounts were shown")
        for mount in mounts_in(cluster.folder):
            new.replace(mount, "--within", 20)
        wait_until(lambda: new.to_do() == ["restart_programs"], "only the load's programs were left")
        assert os.pread(nameless, 9, 0) == b"kept"
        assert fails(fcntl.flock, create(b / "locked"), fcntl.LOCK_EX | fcntl.LOCK_NB), "a lock was lost"
        new.must("upgrade", "prepare", "a")
    assert load.returncode == 0
    wait_until(lambda: new.json("status")["backups"] or new.back_up(), "a backup was made")
    for daemon in MONITORS + SERVERS:
        new.stop(daemon, signal.SIGKILL)
    new.must("up"), new.must("chaos", "audit", history), new.must("check")
    wait_until(lambda: new.json("status")["backups"], "the record of the backup was read from the store")
    judged = new.run("chaos", "check", history, "--starved")
    return (
        judged.returncode == 0,
        f"longest waits: {longest_by_step(steps, waits_in(history))}\n{judged.stdout}{judged.stderr}",
    )


@case("E260")
@by_hand
@on(previous_release)
def a_finished_upgrade_is_undone_by_a_restore(cluster, a, b):
    """The new release makes the backup, before the upgrade is finished. The old one restores it."""
    (old, new), contents, backup = releases(cluster), os.urandom(200_000), cluster.folder / "backup"
    (a / "kept").write_bytes(contents), sync(a / "kept")
    cluster.unmount(), old.must("down"), new.must("up"), new.must("backup", backup)
    wait_until(lambda: new.run("upgrade", "finish").returncode == 0, "the upgrade was finished")
    wait_until(lambda: new.json("status")["backups"], "the first backup was recorded")
    first_at = time.monotonic()
    time.sleep(3)
    new.must("fs", "mkdir", ":/later"), new.must("backup", cluster.folder / "too new")
    wait_until(
        lambda: new.json("status")["backups"][-1]["age_seconds"] < time.monotonic() - first_at - 1,
        "the backup was recorded",
    )
    new.must("down")
    old.refuses("up", saying="has been upgraded"), old.must("down")
    old.refuses("restore", cluster.folder / "too new", saying="another version")
    old.must("restore", backup), old.must("up"), old.must("check")
    cluster.command[0] = PREVIOUS
    found = {path.name: path.read_bytes() for path in cluster.mount("restored").iterdir()}
    return found == {"kept": contents}, f"the old release has {list(found)}"


@case("A3000")
@by_hand
@on(previous_release)
def an_upgrade_ends_the_leases_on_logs_and_keeps_their_lines(cluster, a, b):
    """The previous release buffers the lines of a job's own log. Its mount has some when the daemons change."""
    (_, new), flags, written = releases(cluster), os.O_WRONLY | os.O_CREAT | os.O_APPEND, b""

    def add_lines(log):
        lines = [b"%d\n" % (len(written) + number) for number in range(6)]
        return b"".join(line[: os.write(log, line)] for line in lines)

    # A process that is started with the log open would wait for the paused mount.
    script = f'read -r go && "{PREVIOUS}" "$@" down && "{cluster.binary}" "$@" up'
    upgrade = subprocess.Popen(
        ["sh", "-c", script, "sh", *cluster.command[1:]], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
    )
    log, replaced = os.open(a / "log", flags), cluster.mounts[a]
    written += add_lines(log)
    replaced.send_signal(signal.SIGSTOP)
    was_buffered = (b / "log").read_bytes() != written
    upgrade.communicate(b"go\n", timeout=PATIENCE), replaced.send_signal(signal.SIGCONT)
    assert upgrade.returncode == 0
    staged(was_buffered, "no line was buffered")
    wait_until(lambda: (b / "log").read_bytes() == written, "the buffered lines had landed")
    written += add_lines(log)
    seen = [(b / "log").read_bytes() == written]
    fresh = add_lines(os.open(a / "fresh", flags))
    seen.append((b / "fresh").read_bytes() == fresh)
    wait_until(lambda: new.run("upgrade", "finish").returncode == 0, "the upgrade was finished")
    written += add_lines(log)
    subprocess.run([cluster.binary, "mount", "--replace", a, "--within", "20"], check=True, stdout=subprocess.DEVNULL)
    written += add_lines(log)
    seen.append((b / "log").read_bytes() == written)
    return all(seen), f"lines were seen at once in the marked log, in a new one, and after the replacement: {seen}"


def probe(directory, waits):
    """Notes when each call ended, and how long it took. Every tenth round waits for the store."""
    with open(waits, "w", buffering=1) as log:
        for turn in range(10**9):
            path = directory / str(turn)
            calls = [path.touch, lambda path=path: path.write_bytes(b"x"), path.read_bytes, path.unlink]
            for call in calls + [lambda: sync(directory)] * (turn % 10 == 0):
                began = time.monotonic()
                call()
                print(ended := time.monotonic(), ended - began, file=log)
            time.sleep(0.02)


@case("E260")
@by_hand
@on(lambda cluster: [*previous_release(cluster), "--store", "rados"])
def the_pipeline_goes_through_an_upgrade(cluster, a, b):
    """No call may wait over 1 s for a daemon's turn, or 2 s for a mount's. It needs `examples/variant-calling/run prepare`."""
    (old, new), example, probes, steps = releases(cluster), ROOT / "examples/variant-calling/run", [], {}
    for rank in range(2):
        (a / f"probe{rank}").mkdir(), old.must("pin", f"/probe{rank}", rank)
        for mount in a, b:
            (directory := mount / f"probe{rank}" / mount.name).mkdir()
            waits = cluster.folder / f"{mount.name}{rank}.waits"
            probes.append(multiprocessing.Process(target=probe, args=[directory, waits], daemon=True))
    subprocess.run([example, "install", a], check=True)
    (a / "job/results").mkdir(), old.must("pin", "/job/results", 1)
    pipeline = subprocess.Popen([example, "run", a, b], stdout=subprocess.DEVNULL)
    for process in probes:
        process.start()
    steps["before"] = time.monotonic()
    wait_until(lambda: any((a / "job").glob("logs/*")), "the first job had begun")
    for step, daemons in {"monitors": MONITORS, "servers": SERVERS}.items():
        steps[step] = time.monotonic()
        for daemon in daemons:
            new.take_over(daemon)
    steps["finish"] = time.monotonic()
    new.must("upgrade", "prepare", "a"), new.must("upgrade", "finish")
    steps["mounts"] = time.monotonic()
    new.replace(a), new.replace(b), time.sleep(1)
    steps["after"], has_outlasted = time.monotonic(), pipeline.poll() is None
    is_right = pipeline.wait() == 0 and subprocess.run([example, "check", a, b], check=False).returncode == 0
    no_call_failed = all(process.is_alive() for process in probes)
    for process in probes:
        process.kill()
    staged(has_outlasted or not is_right, "the pipeline ended before the upgrade did")
    lines = [line for waits in cluster.folder.glob("*.waits") for line in waits.read_text().splitlines()]
    longest = longest_by_step(steps, (map(float, line.split()) for line in lines))
    is_prompt = max(longest["monitors"], longest["servers"], longest["finish"]) <= 1 and longest["mounts"] <= 2
    is_well = is_right and no_call_failed and is_prompt and not new.to_do()
    return is_well, f"right: {is_right}; no probe failed: {no_call_failed}; longest of {len(lines)} waits: {longest}"
