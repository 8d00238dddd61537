"""A tree with all that a file can have goes in and out by everyday tools. It must fare as it does on a local disk."""

import hashlib
import os
import stat
import struct
import subprocess
import time

from library.rig import MIB, by_hand, case
from library.rights import FRIEND, GROUP, OWNER, STRANGER, setfacl

TOOLS = {
    "cp": 'cp -a "$0" "$1"',
    "mv": 'cp -a "$0" "$0.$$" && mv "$0.$$" "$1"',
    "tar": "all='--acls --xattrs --xattrs-include=* --numeric-owner'; set -f; mkdir \"$1\"; "
    'tar $all --format=posix -C "$0" -Scf - . | tar $all -C "$1" -xpf -',
    "rsync": 'rsync -aHAXS "$0/" "$1"',
    "shutil": '/usr/bin/python3 -c \'import shutil, sys; shutil.copytree(*sys.argv[1:], symlinks=True)\' "$0" "$1"',
}
ODD_NAMES = [b"a b", b"-rf", b"new\nline", b"\xff\xfe", b"x" * 255, "\u00e9".encode(), "e\u0301".encode(), b"...", b"*"]
SECONDS = [-(2**31), -1, 0, 1, 2**31, 2**32 + 5, 15_000_000_000]
BINDS_PORTS = struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0)


def make_rich_tree(top, uid):
    """Root's has more: devices, other owners, capabilities, and files that their owner cannot read."""

    def file(name, mode=0o644, size=100):
        (top / name).write_bytes(os.urandom(size))
        os.chown(top / name, uid, GROUP)
        (top / name).chmod(mode)
        return top / name

    def directory(name, mode=0o755):
        (top / name).mkdir()
        os.chown(top / name, uid, GROUP)
        (top / name).chmod(mode)
        return top / name

    directory("")
    for size in (0, 1, 4096, 70_000, 5 * MIB + 1):
        file(f"size{size}", size=size)
    for mode in (0o400, 0o444, 0o4755, 0o2755, 0o2644, 0o6711, 0o1644, 0o604):
        file(f"mode{mode:o}", mode)
        setfacl("-m", f"u:{FRIEND}:rx,g:{STRANGER}:-", file(f"listed{mode:o}", mode))
        os.setxattr(file(f"marked{mode:o}", mode, 300_000), "user.mark", b"1")
    setfacl("-m", f"u:{FRIEND}:rwx,m::-", file("masked", 0o604))
    setfacl("-m", ",".join(f"u:{id}:r" for id in range(9000, 9400)), file("long-list", 0o600))
    for name, value in (("empty", b""), ("binary", bytes(range(256))), ("\u00e9 =", b"x"), ("long", b"v" * 2000)):
        os.setxattr(file("attributes"), f"user.{name}", value)
    for mode in (0o700, 0o555, 0o2770, 0o1777):
        place = directory(f"dir{mode:o}", mode)
        file(f"dir{mode:o}/older-than-the-list", 0o600)
        os.setxattr(place, "user.mark", b"2")
        setfacl("-m", f"u:{FRIEND}:rx,d:u:{FRIEND}:rwx,d:o::-", place)
        file(f"dir{mode:o}/heir", 0o640)
        directory(f"dir{mode:o}/heirs")
        os.link(top / "listed444", place / "link")
    setfacl("-dm", "o::-", directory("minimal-default"))
    for name, pieces in {"all": [], "first": [20], "last": [0], "many": [1, 5, 6, 13]}.items():
        with file(f"holes-{name}", size=0).open("r+b") as sparse:
            for piece in pieces:
                os.pwrite(sparse.fileno(), os.urandom(MIB), piece * MIB)
            sparse.truncate(21 * MIB)
    for name in ODD_NAMES:
        file(os.fsdecode(name))
    for name, target in {"relative": "size1", "dangling": "/no/where", "long": "y/" * 2000, "loop": "loop"}.items():
        (top / name).symlink_to(target)
    os.link(top / "relative", top / "linked-symlink", follow_symlinks=False)
    os.mkfifo(top / "pipe", 0o600)
    os.link(top / "pipe", top / "linked-pipe")
    os.mknod(top / "socket", stat.S_IFSOCK | 0o640)
    setfacl("-m", f"u:{FRIEND}:rw", top / "pipe", top / "socket")
    for name in ("relative", "dangling", "long", "loop", "pipe", "socket"):
        os.lchown(top / name, uid, GROUP)
    if uid == 0:
        os.mknod(top / "block", stat.S_IFBLK | 0o600, os.makedev(4095, 2**20 - 1))
        os.mknod(top / "character", stat.S_IFCHR | 0o600, os.makedev(240, 3))
        os.setxattr(file("capable", 0o755, 200_000), "security.capability", BINDS_PORTS)
        os.setxattr(file("closed", 0), "trusted.mark", b"3")
        os.setxattr(top / "relative", "trusted.mark", b"4", follow_symlinks=False)
        os.chown(file("foreign"), 2**32 - 2, 2**31)
        (top / "foreign").chmod(0o6755)
    for number, path in enumerate([top, *sorted(top.rglob("*"))]):
        moment = SECONDS[number % len(SECONDS)] * 10**9 + 123_456_789
        os.utime(path, ns=(moment, moment), follow_symlinks=False)


def contents(path):
    """A digest, and which of its MiB are holes."""
    with open(path, "rb") as file:
        digest, size, holes = hashlib.sha256(file.read()).hexdigest(), file.tell(), []
        for start in range(0, size - MIB + 1, MIB):
            try:
                if os.lseek(file.fileno(), start, os.SEEK_DATA) >= start + MIB:
                    holes.append(start // MIB)
            except OSError:
                holes.append(start // MIB)
    return digest, holes


def describe(top):
    facts, first_names = {}, {}
    for path in [top, *sorted(top.rglob("*"))]:
        name, status = str(path.relative_to(top)), path.lstat()
        facts[name, "status"] = oct(status.st_mode), status.st_uid, status.st_gid, status.st_rdev, status.st_nlink
        # Some tools fail to set some times, on any disk.
        facts[name, "mtime"] = "now" if abs(status.st_mtime - time.time()) < 3600 else status.st_mtime_ns
        facts[name, "first name"] = first_names.setdefault(status.st_ino, name)
        for attribute in os.listxattr(path, follow_symlinks=False):
            facts[name, attribute] = os.getxattr(path, attribute, follow_symlinks=False)
        if stat.S_ISLNK(status.st_mode):
            facts[name, "target"] = os.readlink(path)
        elif stat.S_ISREG(status.st_mode):
            facts[name, "contents"] = contents(path)
    return facts


def differences(cluster, a, b, uid):
    """Each copy lands in a directory whose default list would open it to a stranger, and is read on the other node."""
    disk, found = cluster.folder / "disk", []
    disk.mkdir()
    for place in (disk / "in", disk / "out", a / "in", a / "again"):
        place.mkdir()
        os.chown(place, uid, GROUP)
        place.chmod(0o2775)
        setfacl("-dm", f"u:{STRANGER}:rwx", place)
    for place in (disk / "in", disk / "out"):
        # Between two mounts `mv` must copy, as it does on the way in.
        subprocess.run(["mount", "--bind", place, place], check=True)
        cluster.undo.append(["umount", "-l", place])
    os.chown(disk, uid, GROUP)
    make_rich_tree(disk / "tree", uid)

    def copy(tool, source, target):
        command = ["sh", "-c", TOOLS[tool], source, target]
        done = subprocess.run(command, user=uid, group=uid, extra_groups=[GROUP], capture_output=True, check=False)
        return {("", "exit status"): done.returncode, ("", "complaints"): done.stderr.count(b"\n")}

    for tool in TOOLS:
        once = copy(tool, disk / "tree", disk / "in" / tool) | describe(disk / "in" / tool)
        twice = copy(tool, disk / "in" / tool, disk / "out" / tool) | describe(disk / "out" / tool)
        moved_in = copy(tool, disk / "tree", a / "in" / tool) | describe(b / "in" / tool)
        writer, reader = (a, b) if tool == "mv" else (b, a)
        within = copy(tool, b / "in" / tool, writer / "again" / tool) | describe(reader / "again" / tool)
        moved_out = copy(tool, b / "in" / tool, disk / "out" / f"{tool}2") | describe(disk / "out" / f"{tool}2")
        for way, seen, expected in (("in", moved_in, once), ("within", within, twice), ("out", moved_out, twice)):
            keys = sorted(key for key in seen.keys() | expected.keys() if seen.get(key) != expected.get(key))
            found += [f"{tool} {way} {key}: {seen.get(key)!r:.90}, not {expected.get(key)!r:.90}" for key in keys[:8]]
    return not found, "\n".join([f"{len(once)} facts, {len(found)} differences", *found])


@case("H280")
@by_hand
def tree_changes_on_roots_round_trip(cluster, a, b):
    return differences(cluster, a, b, 0)


@case("H280")
@by_hand
def tree_changes_on_a_users_round_trip(cluster, a, b):
    return differences(cluster, a, b, OWNER)
