"""What a release stored. `fixtures/make` says what each archive in `fixtures/` holds."""

import fcntl
import hashlib
import json
import os
import stat
import subprocess
import time
from pathlib import Path

from library.commands import must
from library.rig import fails

ALL_FIXTURES = sorted((Path(__file__).resolve().parents[2] / "fixtures").glob("*.tar.xz"))
# Those that this build can mount at once. A numbered release's store needs `upgrade finish` first.
FIXTURES = [archive for archive in ALL_FIXTURES if "." not in archive.name.removesuffix(".tar.xz")]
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
