"""What a release stored, opened by this build. `fixtures/make` says what each archive in `fixtures/` holds."""

import contextlib
import fcntl
import hashlib
import json
import os
import signal
import stat
import subprocess
import time
from pathlib import Path

from full import soon
from rig import case, fails, on

FIXTURES = sorted((Path(__file__).resolve().parent.parent / "fixtures").glob("*.tar.xz"))
# Its length and its start.
LOCKED_RANGE = (10, 100)
SHAPE = ["--ranks", 4, "--standbys", 2]


def describe(top):
    """All that a program can learn of a tree, apart from access times, inode numbers and room used."""
    found, first_names = {}, {}
    for path in sorted(top.rglob("*")):
        name, status = str(path.relative_to(top)), path.lstat()
        found[name] = {
            field: getattr(status, f"st_{field}")
            for field in ("mode", "uid", "gid", "nlink", "size", "rdev", "mtime_ns", "ctime_ns")
        }
        found[name]["first_name"] = first_names.setdefault(status.st_ino, name)
        if stat.S_ISLNK(status.st_mode):
            found[name]["target"] = os.readlink(path)
            continue
        found[name]["xattrs"] = {key: os.getxattr(path, key).hex() for key in os.listxattr(path)}
        if stat.S_ISREG(status.st_mode):
            found[name]["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
    return found


def differences(cluster, tree, moment):
    expected, found = json.loads((cluster.folder / "expected.json").read_text())[moment], describe(tree)
    names = [name for name in sorted(expected | found) if expected.get(name) != found.get(name)]
    return [f"{moment}: {name!r} was {expected.get(name)}, and is {found.get(name)}" for name in names[:3]]


def must(cluster, *words):
    done = cluster.run(*words)
    assert done.returncode == 0, f"{words}: {done.stdout}{done.stderr}"
    return done.stdout


def settings(cluster):
    """The quotas, the limits on rates and the schedules of snapshots."""
    quotas, limits, snapshots = (
        json.loads(must(cluster, *words, "--json")) for words in (["quota", "list"], ["limit"], ["snapshot", "list"])
    )
    return {
        "quotas": [[it[field] for field in ("path", "user", "max_bytes", "max_files")] for it in quotas["quotas"]],
        "limits": [[it["job"], it["requests_per_s"]] for it in limits["limits"]],
        "schedules": [[it["every_seconds"], it["keep"]] for it in snapshots["schedules"]],
    }


def unpack(cluster, archive):
    subprocess.run(["tar", "-xf", archive, "-C", cluster.folder], check=True)


def mount_snapshot(cluster, name):
    path = cluster.folder / f"snapshot-{name}"
    path.mkdir(exist_ok=True)
    cluster.mounts[path] = subprocess.Popen([*cluster.command, "mount", "--foreground", "--snapshot", name, path])
    while not path.is_mount():
        assert cluster.mounts[path].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return path


def absent_sessions(cluster):
    return [session for session in json.loads(must(cluster, "client", "list", "--json"))["found"] if session["absent"]]


def evict_the_absent(cluster):
    if absent := {session["client"] for session in absent_sessions(cluster)}:
        must(cluster, "client", "evict", "--missing-ok", *absent)


def evict_the_old_mount(cluster, mount):
    """Its lock must hold until then. Only on a very slow machine has the lock's rank evicted it by itself."""
    rival = subprocess.Popen(["flock", "--nonblock", mount / "held/whole", "true"])
    time.sleep(2)
    is_stolen = rival.poll() == 0 and any(session["rank"] == 0 for session in absent_sessions(cluster))
    evict_the_absent(cluster)
    rival.wait(120)
    return ["a lock did not outlast the upgrade"] * is_stolen


def locks_are_free(mount):
    with open(mount / "held/whole", "r+b") as whole, open(mount / "held/part", "r+b") as part:
        return not fails(fcntl.flock, whole, fcntl.LOCK_EX | fcntl.LOCK_NB) and not fails(
            fcntl.lockf, part, fcntl.LOCK_EX | fcntl.LOCK_NB, *LOCKED_RANGE
        )


def broken_promises(cluster, mount):
    """Those that hold of a store and of its backup alike."""

    def allows(credential, *words):
        command = [cluster.binary, "--cluster", cluster.folder / credential, "fs", *words]
        return subprocess.run(command, check=False, capture_output=True, timeout=120).returncode == 0

    wholes = [path.read_bytes() for path in (mount / "doubt").glob("*/moving/below/file")]
    # The first release had none to record.
    were_set = json.loads((cluster.folder / "expected.json").read_text()).get("settings")
    promises = {
        "quotas, limits and schedules stay": were_set in (None, settings(cluster)),
        "a move that was in doubt leaves one name": wholes == [b"whole"],
        "an ended session's locks are free": locks_are_free(mount),
        "a file without a name gets none": sorted(os.listdir(mount / "held")) == ["part", "whole"],
        "a sealed tree stays sealed": fails((mount / "tree/sealed/tiny").unlink),
        "a permanent name stays so": fails((mount / "tree").rename, mount / "renamed"),
        "an imported name stays": os.listdir(mount / "imported") == ["without-contents"],
        "contents that were never imported are not made up": fails((mount / "imported/without-contents").read_bytes),
        "a credential works": allows("lab", "ls", "/tree/on-1"),
        "a credential stays confined": not allows("lab", "ls", "/tree/on-0"),
        "a credential stays read-only": not allows("lab", "mkdir", "/tree/on-1/new"),
        "a credential stays revoked": not allows("stolen", "ls", "/"),
    }
    return [f"not so: {promise}" for promise, holds in promises.items() if not holds]


def go_on_working(cluster, mount):
    """Changes every old file, has the ranks store old and new rows side by side, and reads those after a restart."""
    tree = mount / "tree"
    for path in tree.glob("on-*/**/*"):
        if stat.S_ISREG(path.lstat().st_mode):
            before = path.read_bytes()
            with open(path, "ab") as file:
                file.write(b"more")
            assert path.read_bytes() == before + b"more", path
    for directory in list(tree.glob("on-*")):
        (directory / "new").write_bytes(os.urandom(70_000))
    must(cluster, "backup", cluster.folder / "backup")
    subprocess.run(["sync", "--file-system", mount], check=True)
    written = describe(tree)
    cluster.unmount()
    must(cluster, "down"), must(cluster, "journal", "verify"), must(cluster, "up")
    evict_the_absent(cluster)
    must(cluster, "check")
    return [] if describe(cluster.mount("restarted") / "tree") == written else ["a restart changed the tree"]


def judge_store(cluster, mount):
    wrong = evict_the_old_mount(cluster, mount)
    wrong += differences(cluster, mount / "tree", "present") + broken_promises(cluster, mount)
    wrong += differences(cluster, mount_snapshot(cluster, "before") / "tree", "snapshot")
    must(cluster, "check")
    wrong += go_on_working(cluster, mount)
    return not wrong, "; ".join(wrong) or "all was read back"


def kill_daemons(cluster):
    for file in (cluster.folder / "cluster/run").glob("*.pid"):
        # A record may be empty, or name a process that has gone.
        with contextlib.suppress(OSError, IndexError):
            pid = int(file.read_text().split()[0])
            if str(cluster.folder) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)


def add_cases(archive):
    def of_this_release(function):
        function.__name__ += "_of_" + archive.name.removesuffix(".tar.xz")
        return case("E260")(function)

    def as_it_was_left(cluster):
        unpack(cluster, archive)
        must(cluster, "journal", "verify")
        return SHAPE

    def after_killed_starts(cluster):
        """Each start gets further than the last, from before the first monitor to after the last takeover."""
        unpack(cluster, archive)
        for step in range(12):
            start = subprocess.Popen([*cluster.command, "up"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.03 * 1.5**step)
            start.kill(), start.wait(), kill_daemons(cluster)
            must(cluster, "down")
        return SHAPE

    def restored(cluster):
        unpack(cluster, archive)
        must(cluster, "restore", cluster.folder / "backup")
        return SHAPE

    @of_this_release
    @on(as_it_was_left)
    def store(cluster, a, b):
        """The store, the configuration and the credentials work as they are."""
        return judge_store(cluster, a)

    @of_this_release
    @on(after_killed_starts)
    def killed_upgrade(cluster, a, b):
        """The same, after a dozen starts that were killed."""
        return judge_store(cluster, a)

    @of_this_release
    @on(restored)
    def backup(cluster, a, b):
        """The backup restores, and its folder takes the next one."""
        wrong = differences(cluster, a / "tree", "backup") + broken_promises(cluster, a)
        must(cluster, "check")
        wrong += go_on_working(cluster, a)
        return not wrong, "; ".join(wrong) or "all was read back"


for fixture in FIXTURES:
    add_cases(fixture)


@case("E260")
def status_names_the_build_of_mounts_while_there_are_any(cluster, a, b):
    builds, version = lambda: [it["build"] for it in cluster.status()["mounts"]], cluster.run("--version").stdout
    is_named = soon(lambda: len(builds()) == 1 and builds()[0] in version)
    cluster.unmount()
    return is_named and soon(lambda: not builds()), f"named: {is_named}; afterwards: {builds()}"
