"""Trees to back up, and the blocks that backups and snapshots keep."""

import json
import os
import random
import re
import shutil
import stat
import struct
import subprocess
import time

from library.commands import run
from library.damage import stored
from library.rig import MIB, sync
from library.waiting import wait_until

# user::rwx, user:1234:r-x, group::r-x, mask::r-x and other::---, as the kernel encodes them.
ACCESS_LIST = struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, 5, 1234, 4, 5, -1, 16, 5, -1, 32, 0, -1)


def fill(top, dice):
    """One of each kind of file, of attribute and of contents."""
    (top / "deep/er").mkdir(parents=True)
    sizes = {"empty": 0, "tiny": 9, "packed": 5000, "deep/er/block": IN_A_BLOCK, "large": 4 * MIB + 12345}
    for name, size in sizes.items():
        (top / name).write_bytes(dice.randbytes(size))
    with open(top / "large", "r+b") as file:
        file.seek(20_000), file.write(dice.randbytes(100))
    with open(top / "sparse", "wb") as file:
        file.seek(9 * MIB), file.write(dice.randbytes(50)), file.truncate(13 * MIB)
    (top / "cut").write_bytes(dice.randbytes(2 * IN_A_BLOCK)), sync(top / "cut")
    os.truncate(top / "cut", 100), os.truncate(top / "cut", IN_A_BLOCK)
    (top / os.fsdecode(b"odd \n\xff name")).write_bytes(dice.randbytes(3))
    (top / "symlink").symlink_to("deep/er")
    os.link(top / "packed", top / "deep/second-name")
    os.mkfifo(top / "fifo"), os.mknod(top / "device", stat.S_IFCHR | 0o600, os.makedev(300, 70_000))
    os.setxattr(top / "tiny", "user.sample", b"NA12878"), os.chown(top / "tiny", 1234, 5678)
    os.chmod(top / "tiny", 0o4711), os.chmod(top / "deep", 0o2750)
    for kind in ("access", "default"):
        os.setxattr(top / "deep", f"system.posix_acl_{kind}", ACCESS_LIST)
    os.utime(top / "packed", ns=(10**18, 10**18 + 123))


def two_trees(cluster, top):
    for rank in "01":
        (top / "tree" / rank).mkdir(parents=True)
        run(cluster, "pin", f"/tree/{rank}", rank)
        fill(top / "tree" / rank, random.Random(rank))
    os.link(top / "tree/0/large", top / "tree/1/link")


def refused(cluster, *words):
    done = cluster.run(*words)
    assert done.returncode == 1, f"{words} gave {done.returncode}: {done.stdout}{done.stderr}"
    return done.stdout + done.stderr


def differences(expected, found):
    names = [name for name in sorted(expected | found) if expected.get(name) != found.get(name)]
    return "; ".join(f"{name!r} was {expected.get(name)}, and is {found.get(name)}" for name in names[:3])


def as_copied(described):
    """Without what no copy can keep."""
    dropped = lambda it: ["ctime_ns", *["size", "nlink"] * stat.S_ISDIR(it["mode"])]
    return {name: {key: it[key] for key in it if key not in dropped(it)} for name, it in described.items()}


# More than a rank keeps itself.
IN_A_BLOCK = 70_000


def blocks(cluster):
    return {parts[0].name for parts in stored(cluster, "block.*")}


def write_block(cluster, path):
    """Returns its contents, and the objects that have them."""
    before, contents = blocks(cluster), os.urandom(IN_A_BLOCK)
    path.write_bytes(contents), sync(path)
    objects = blocks(cluster) - before
    assert objects
    return contents, objects


def discard(path):
    """A truncation frees the blocks at once, where a removal waits for a census."""
    os.truncate(path, 0), sync(path), path.unlink()


def stop(cluster):
    for path, process in cluster.mounts.items():
        wait_until(lambda path=path: subprocess.run(["umount", path], check=False).returncode == 0, "it is unmounted")
        process.wait()
    cluster.mounts = {}
    run(cluster, "down")


def start(cluster):
    run(cluster, "up")
    return cluster.mount(f"mount-{time.monotonic_ns()}")


def restore(cluster, *words):
    stop(cluster)
    run(cluster, "restore", cluster.folder / "backup", *words)
    return start(cluster)


def restore_from_nothing(cluster, *words):
    stop(cluster)
    shutil.rmtree(cluster.folder / "cluster/store")
    run(cluster, "restore", cluster.folder / "backup", *words)
    return start(cluster)


def back_up(cluster, *words):
    return run(cluster, "backup", cluster.folder / "backup", *words)


def backups(cluster):
    return re.findall(r"backup-\d+", run(cluster, "backup", cluster.folder / "backup", "--list"))


def snapshots(cluster):
    return [it["name"] for it in json.loads(run(cluster, "snapshot", "list", "--json"))["snapshots"]]


def await_collection(cluster, top, ranks):
    """A rank judges freed blocks in their order. So once a new one has gone, all earlier ones have been judged."""
    passing = set()
    for rank in ranks:
        folder = top / f"passing-{time.monotonic_ns()}"
        folder.mkdir()
        run(cluster, "pin", f"/{folder.name}", rank)
        passing |= write_block(cluster, folder / "file")[1]
        discard(folder / "file")
    wait_until(lambda: not passing & blocks(cluster), "new blocks are deleted")
