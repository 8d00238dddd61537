"""Judging that a repair keeps all that can be read, and reports all else."""

import contextlib
import json
import os
import random
import stat
import subprocess

from library.bad_disk import make_unreadable
from library.commands import run
from library.damage import BULLSEYE, HEADER_BYTES, damage, files_of, fill, repair, stored
from library.releases import settings
from library.rig import fails, sync
from library.servers import stall_rank_one

# The least of a block that can be verified.
PIECE = 16 << 10
WAYS = ["flipped", "bad sectors", "unreadable", "cut short", "missing"]
# What each kind of loss allows to differ.
EXCUSES = {
    "attributes": {"mode", "owner"},
    "xattrs": {"xattrs"},
    "times": {"mtime"},
    "links": {"links", "sealed"},
    "contents": {"pieces", "size", "links", "sealed"},
    "name": {"links", "sealed"},
    "last-change": {"mode", "owner", "xattrs", "mtime", "links", "pieces", "size"},
}


def populate(cluster, top):
    """`old` is in a backup, `middle` in a later table, `new` only in the journals, and `gone` only in a snapshot."""
    run(cluster, "balancer", "off")
    for rank in "01":
        (top / rank).mkdir()
        run(cluster, "pin", f"/{rank}", rank)
    run(cluster, "quota", "set", "/1", "--files", 10_000)
    run(cluster, "limit", "--job", "flood", 5)
    run(cluster, "snapshot", "schedule", "--every", "30d", "--keep", 2)
    for name in "gone", "log":
        (top / "0" / name).write_bytes(random.Random(name).randbytes(300_000)), sync(top / "0" / name)
    with open(top / "0/log", "ab") as log:
        log.write(b"its last lines" * 200)
    fill(top, "older", 10)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    os.truncate(top / "0/gone", 0)
    fill(top, "middle", 120)
    run(cluster, "seal", "/1/middle")
    run(cluster, "snapshot", "create", "noon")
    fill(top, "new", 6)
    for name, target in ("before", "a"), ("victim", BULLSEYE), ("after", "b"):
        (top / "1/new" / name).symlink_to(target), sync(top / "1/new")


def pieces_of(path):
    """None for each that gives an error."""
    with open(path, "rb", buffering=0) as file:
        for offset in range(0, os.fstat(file.fileno()).st_size, PIECE):
            try:
                yield os.pread(file.fileno(), PIECE, offset)
            except OSError:
                yield None


def look_at(path):
    info = path.lstat()
    seen = {"mode": info.st_mode, "owner": (info.st_uid, info.st_gid), "mtime": info.st_mtime_ns}
    if stat.S_ISLNK(info.st_mode):
        return seen | {"pieces": [os.readlink(path)]}
    seen["xattrs"] = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    if stat.S_ISREG(info.st_mode):
        is_sealed = fails(lambda: os.close(os.open(path, os.O_WRONLY)))
        seen |= {"links": info.st_nlink, "size": info.st_size, "pieces": list(pieces_of(path)), "sealed": is_sealed}
    return seen


def tree(top):
    found = {}
    for folder, directories, files in os.walk(top):
        for path in (top / folder / name for name in directories + files):
            with contextlib.suppress(OSError):
                found[f"/{path.relative_to(top)}"] = look_at(path)
    return found


def everything(cluster, top):
    listed = json.loads(run(cluster, "snapshot", "list", "--json"))["snapshots"]
    past = [(it["name"], tree(top / ".snap" / it["name"])) for it in listed]
    return {"tree": tree(top), "settings": settings(cluster), "snapshots": past}


def untold_in_the_tree(before, after, report):
    told = {}
    for loss in report["lost"]:
        told.setdefault(loss["path"], []).append(loss)
    unsealed = tuple(it["path"] + "/" for it in report["lost"] if it["lost"] == "seal")
    for path, was in before.items():
        # Without a directory's name, the report can give only the end of a path.
        losses = told.get(path, []) + [
            it for it in report["lost"] if "?/" in it["path"] and path.endswith(it["path"].rpartition("?")[2] or "?")
        ]
        kinds = {it["lost"] for it in losses}
        found = after.get(next((it["found_at"] for it in losses if it["found_at"]), path))
        if found is None:
            differing = set() if kinds & {"all", "entry"} else {"its name"}
        else:
            excused = set().union(*(EXCUSES.get(kind, ()) for kind in kinds), ["sealed"] * path.startswith(unsealed))
            differing = {field for field in was if was[field] != found.get(field)} - excused
        # Lost records name no paths. They can have touched only what has changed since the last checkpoint.
        if differing and not (report["gaps"] and ("/new" in path or differing == {"mtime"})):
            yield f"{path} differs in {differing}, and the report says {kinds or 'nothing'}"
    for path in after.keys() - before.keys():
        if not path.startswith("/lost+found"):
            yield f"{path} has appeared"
    yield from (f"{path} cannot be read" for path, it in after.items() if None in it.get("pieces", []))


def untold(before, after, report):
    """Each difference that the report does not name."""
    yield from untold_in_the_tree(before["tree"], after["tree"], report)
    lost_settings = {it["lost"] for it in report["lost_settings"]}
    for kind, was in before["settings"].items():
        if was != after["settings"][kind] and kind not in lost_settings:
            yield f"the {kind} were {was}, and are {after['settings'][kind]}"
    for (old_name, was), (name, found) in zip(before["snapshots"], after["snapshots"], strict=True):
        if name != old_name and name not in json.dumps(report["lost_settings"]):
            yield f"the snapshot {old_name} is now {name}"
        if was != found and name not in report["damaged_snapshots"]:
            yield f"the snapshot {name} differs at {[path for path in was if was[path] != found.get(path)][:3]}"


def judge(cluster, top, before, report):
    """Returns how many pieces of files are nowhere to be found any more."""
    report.setdefault("lost_settings", [])
    run(cluster, "check")
    after = everything(cluster, top)
    hidden = list(untold(before, after, report))
    assert not hidden, hidden[:5]
    again = repair(cluster)
    assert again["clean"], again
    were, are = ({piece for it in seen["tree"].values() for piece in it.get("pieces", [])} for seen in (before, after))
    return len(were - are)


def aim(cluster, pattern, index):
    found = stored(cluster, pattern)
    aimed = [it for it in found if any(BULLSEYE.encode() in file.read_bytes() for file in files_of(it))]
    return (aimed or found)[index]


def harm(cluster, parts, way):
    if way == "missing":
        # A holder may be changing the rest, which means nothing without this.
        return parts[0].unlink()
    if way != "bad sectors":
        return damage(parts, way)
    file = max(
        files_of(parts), key=lambda it: (BULLSEYE.encode() in it.read_bytes(), it.stat().st_size, it.stat().st_mtime)
    )
    if parts[0].name.startswith("deposits"):
        # They shrink as they are swept, so the largest file may be an old version.
        file = max(files_of(parts), key=lambda it: it.stat().st_mtime)
    data = file.read_bytes()
    at = data.find(BULLSEYE.encode()) if BULLSEYE.encode() in data else (HEADER_BYTES + len(data)) // 2
    return make_unreadable(cluster, file, range(at, at + 16))


def make_a_deposit(cluster, top):
    """A rank has no object for deposits before the first is made."""
    mend = stall_rank_one(cluster, top)
    subprocess.run("echo first >> one/log; sync zero", shell=True, cwd=top, check=True, timeout=120)
    mend(), sync(top / "one/log")
