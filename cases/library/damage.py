"""Damaging a store's objects, and judging the repair."""

import json
import os
import random
import stat
import subprocess

from library.commands import run
from library.rig import MIB, sync
from library.servers import checkpoint, cold_holder

WAYS = ["flipped", "cut short", "missing", "unreadable"]
HEADER_BYTES = 48
# In the journal, this is the target of one symlink and the name of none.
BULLSEYE = "x" * 40
USER = 1234


def repair(cluster, *words):
    return json.loads(run(cluster, "repair", "--json", *words))


def without_standbys(_):
    """For a case that needs what a holder has cached. On a busy machine a standby could take its place."""
    return ["--standbys", 0]


def fill(top, age, count):
    """A tree on each rank, with files in rows, in packs and in blocks, and a link between the two."""
    dice = random.Random(age)
    for rank in "01":
        folder = top / rank / age
        (folder / "inner").mkdir(parents=True)
        for number in range(count):
            (folder / f"file{number}").write_bytes(dice.randbytes([20, 3000][number % 2]))
        (folder / "inner/large").write_bytes(dice.randbytes(5 * MIB if age == "old" else 100_000))
        (folder / "inner/symlink").symlink_to("large")
        os.setxattr(folder / "file0", "user.age", age.encode())
        os.chown(folder / "inner", USER, USER)
        sync(folder)
    os.link(top / "0" / age / "file2", top / "1" / age / "link")
    os.rename(top / "0" / age / "file3", top / "1" / age / "moved")


def populate(cluster, top):
    """`old` is in a backup, `middle` in a later table, and `new` only in the journals."""
    run(cluster, "balancer", "off")
    for rank in "01":
        (top / rank).mkdir()
        run(cluster, "pin", f"/{rank}", rank)
        run(cluster, "quota", "set", f"/{rank}", "--files", 10_000)
    fill(top, "old", 200)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    fill(top, "middle", 200)
    run(cluster, "snapshot", "create", "noon")
    fill(top, "new", 6)
    for name, target in ("before", "a"), ("victim", BULLSEYE), ("after", "b"):
        (top / "1/new" / name).symlink_to(target)
        sync(top / "1/new")
    return tree(top)


def tree(top):
    def state(path):
        info = path.lstat()
        kind = stat.S_IFMT(info.st_mode)
        holds = {stat.S_IFREG: path.read_bytes, stat.S_IFLNK: path.readlink}.get(kind, str)()
        return info.st_mode, info.st_uid, holds, os.listxattr(path, follow_symlinks=False)

    return {f"/{path.relative_to(top)}": state(path) for path in top.rglob("*")}


def stored(cluster, pattern):
    """Each object that matches, as the files and the folder that the local store has for it."""
    found = [path for path in (cluster.folder / "cluster/store").glob(f"*/*/{pattern}") if "~" not in path.name]
    return [[path, *path.parent.glob(f"{path.name}~*")] for path in sorted(found, key=lambda path: path.name)]


def files_of(parts):
    return [file for part in parts for file in [part, *part.glob("extent.*")] if file.is_file()]


def damage(parts, way):
    if way == "missing":
        subprocess.run(["rm", "-r", *parts], check=True)
        return
    files = files_of(parts)
    for file in [file for file in files if BULLSEYE.encode() in file.read_bytes()] or files:
        data = file.read_bytes()
        at = data.find(BULLSEYE.encode()) if BULLSEYE.encode() in data else (HEADER_BYTES + len(data) - 1) // 2
        at = 0 if way == "unreadable" else at
        with open(file, "r+b") as opened:
            opened.seek(at)
            opened.truncate() if way == "cut short" else opened.write(bytes(byte ^ 0xFF for byte in data[at : at + 16]))


def fingerprint(cluster):
    files = (cluster.folder / "cluster/store").rglob("*")
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in files if path.is_file()}


def judge(cluster, before, report, name):
    """The cluster is sound and of use again, and the report names just what differs. Returns those paths."""
    run(cluster, "check")
    top = cluster.mount(name)
    after, told = tree(top), {}
    for loss in report["lost"]:
        told.setdefault(loss["path"], set()).add(loss["lost"])
        assert loss["found_at"] is None or loss["found_at"] in after, loss
    differing = {path for path in before if before[path] != after.get(path)}
    # Without its directory's name, the report can give only the end of a path.
    ends = tuple(path.rpartition("?")[2] for path in told if "?" in path and not path.endswith("?"))
    untold = {path for path in differing if path not in told and not path.endswith(ends)}
    assert not untold or report["gaps"], f"lost without a word: {sorted(untold)[:5]}"
    whole = {path for path, losses in told.items() if path in before and losses - {"times", "links", "entries"}}
    assert whole <= differing, f"said to be lost, and whole: {[(path, told[path]) for path in whole - differing][:5]}"
    assert all(path.startswith("/lost+found") for path in after.keys() - before.keys())
    assert after.get("/lost+found", (0o40700, 0))[:2] == (0o40700, 0)

    for rank in "01":
        (top / rank).mkdir(exist_ok=True)
        run(cluster, "quota", "set", f"/{rank}", "--files", 20_000)
        (top / rank / name).write_bytes(bytes(100_000))
    run(cluster, "backup", cluster.folder / f"backup after {name}")
    assert repair(cluster)["clean"]
    return differing


def within(prefix, most):
    """The hard link has a name on each rank."""
    return lambda way, lost: (
        (not lost if way == "unreadable" else 0 < len(lost) <= most[way != "flipped"])
        and all(path.startswith(prefix) or path.endswith("/file2") for path in lost)
    )


def of_the_journal(way, lost):
    exactly = {"flipped": {"/1/new/victim"}, "cut short": {"/1/new/victim", "/1/new/after"}}
    return lost == exactly[way] if way in exactly else within("/1/new", [0, 20])(way, lost)


OLD = os.urandom(20_000)
NEW = OLD[:10_000] + bytes(9) + OLD[10_009:]


def damage_output(cluster, node):
    """Rots the pack of a small file, which a commit must read. Returns what mends it."""
    (node / "output").write_bytes(OLD)
    sync(node / "output")
    checkpoint(cluster)
    [pack] = [path for path in cluster.folder.glob("cluster/store/data/*/*pack*") if path.is_file()]

    def overwrite(data):
        with open(pack, "r+b") as file:
            file.seek(10_000)
            file.write(data)

    sound = pack.read_bytes()[10_000:10_003]
    overwrite(bytes(byte ^ 1 for byte in sound))
    cold_holder(cluster, 0)
    (node / "input").write_text("input")
    sync(node / "input")
    return lambda: overwrite(sound)
