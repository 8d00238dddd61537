"""Imports: a tree arrives whole, and nothing that has not arrived looks as if it had."""

import contextlib
import fcntl
import json
import os
import random
import shutil
import signal
import socket
import stat
import struct
import subprocess
import time

from library.commands import LISTING, differences, imports
from library.rig import MIB, case

ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
NET_RAW = struct.pack("<5I", 0x2000001, 1 << 13, 0, 0, 0)


def shared_with(*users, rights=6):
    """An access list for the owner and some users, which keeps the group and all others out."""
    entries = [(1, 7, -1), *((2, rights, user) for user in users), (4, 0, -1), (16, rights, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def write_at(path, size, *offsets):
    with open(path, "wb") as file:
        file.truncate(size)
        for offset in offsets:
            os.pwrite(file.fileno(), b"data", offset)


def every_kind(top):
    (top / "a/b").mkdir(parents=True)
    for size in (0, 1, 4096, 65536, 65537, 4 * MIB, 9 * MIB + 1):
        (top / f"a/{size}").write_bytes(random.randbytes(size))
    write_at(top / "sparse", 1 << 30, 0, 4 * MIB - 2, 500 * MIB)
    write_at(top / "hole", 64 * MIB)
    write_at(top / "sieve", 9 * MIB, *range(0, 9 * MIB, 8192))
    (top / "zeros").write_bytes(bytes(MIB) + b"x")
    for name in (b"line\nbreak", b"\xff\xfe", b"n" * 255, b"-rf", b"program", b"closed"):
        (top / os.fsdecode(name)).write_bytes(name)
    os.symlink("/etc/passwd", top / "absolute")
    os.symlink("nowhere", top / "a/dangling")
    os.mkfifo(top / "pipe")
    os.mknod(top / "null", stat.S_IFCHR | 0o666, os.makedev(1, 3))
    os.mknod(top / "disk", stat.S_IFBLK | 0o600, os.makedev(259, 70000))
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(top / "socket"))
    for name, other in [("a/4096", "a/b/second"), ("a/4096", "third"), ("pipe", "a/pipe"), ("absolute", "a/absolute")]:
        os.link(top / name, top / other, follow_symlinks=False)
    for name in ("program", "absolute", "a/b", "closed"):
        os.chown(top / name, 2001, 2002, follow_symlinks=False)
    for name, mode in [("program", 0o6755), ("a", 0o3775), ("a/b", 0o500), ("closed", 0)]:
        os.chmod(top / name, mode)
    os.setxattr(top / "program", "security.capability", NET_RAW)
    os.setxattr(top / "absolute", "trusted.note", b"on a link", follow_symlinks=False)
    for name in (".", "a", "a/1", "closed"):
        os.setxattr(top / name, "user.note", name.encode())
        os.setxattr(top / name, "user.empty", b"")
    for nth, path in enumerate([*top.rglob("*"), top]):
        os.utime(path, ns=(10**18 + nth, 9 * 10**17 + nth), follow_symlinks=False)


@contextlib.contextmanager
def held_up_by(path):
    """Whoever opens the file waits meanwhile, so that an import cannot end."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(path, "r+b") as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def checked(cluster):
    result = cluster.run("check", "--json")
    result.check_returncode()
    return json.loads(result.stdout)


@case("A290")
def an_import_brings_every_kind_of_file(cluster, a, b):
    source = cluster.folder / "source"
    every_kind(source)
    imports(cluster, source, "--rank", 1)
    names = ("a/1", "a/b", "pipe", "sparse")
    accessed = [[os.stat(top / name).st_atime_ns for name in names] for top in (source, b / "new")]
    stored = sum(os.stat(b / "new" / name).st_blocks * 512 for name in ("sparse", "hole", "zeros"))
    wrong, again = differences(source, b / "new"), imports(cluster, source)[0]
    well = not wrong and accessed[0] == accessed[1] and max(accessed[0]) < 1.1e18 and stored < MIB
    well &= again["copied"] == again["updated"] == again["stored_bytes"] == 0 and not checked(cluster)["damage"]
    return well, f"rsync would change {wrong}; atimes {accessed}; the holes take {stored} bytes; a second run: {again}"


@case("A290")
def a_second_import_copies_only_what_changed(cluster, a, b):
    source = cluster.folder / "source"
    every_kind(source)
    imports(cluster, source)
    before = os.stat(source / "a/65537")
    with open(source / "a/65537", "r+b") as file:
        file.write(b"the same size and time")
    os.utime(source / "a/65537", ns=(before.st_atime_ns, before.st_mtime_ns))
    # One of three names becomes a file of its own, and two files become one.
    shutil.copy2(source / "third", source / "apart")
    os.rename(source / "apart", source / "third")
    os.unlink(source / "-rf")
    os.link(source / "a/1", source / "-rf")
    os.unlink(source / "hole")
    (source / "hole").mkdir()
    os.unlink(source / "a/dangling")
    os.symlink("elsewhere", source / "a/dangling")
    os.chmod(source / f"a/{4 * MIB}", 0o400)
    os.chown(source / f"a/{9 * MIB + 1}", 2003, 2003)
    os.removexattr(source / "closed", "user.note")
    os.chown(source / "program", 2004, 2004)
    os.setxattr(source / "program", "security.capability", NET_RAW)
    totals, wrong = imports(cluster, source)[0], differences(source, b / "new")
    apart = not os.path.samefile(b / "new/third", b / "new/a/4096")
    # A file is copied again if its new name is met before its old one.
    well = not wrong and apart and totals["stored_bytes"] - 65537 - 4096 in (0, 1)
    return well, f"rsync would change {wrong}; names that were parted are apart: {apart}; {totals}"


@case("A290")
def a_second_import_spares_what_was_written_since(cluster, a, b):
    source = cluster.folder / "source"
    source.mkdir()
    for name in ("edited", "edited-on-both-sides", "edited-and-closed"):
        (source / name).write_text("old")
    imports(cluster, source)
    time.sleep(0.1)
    for name in os.listdir(source):
        (a / "new" / name).write_text("the only copy")
    os.chmod(a / "new/edited-and-closed", 0o600)
    (source / "edited-on-both-sides").write_text("newer")
    (a / "new/added").write_text("the only copy")
    totals, complaints = imports(cluster, source)
    kept = [path.read_text() for path in (b / "new").iterdir()]
    imports(cluster, source, "--overwrite")
    wrong = differences(source, b / "new")
    well = kept == ["the only copy"] * 4 and totals["failed"] == 3 and wrong == ["*deleting   added"]
    return well and "--overwrite" in complaints, f"{kept} were kept; {totals}; after --overwrite, {wrong}"


@case("A290")
def an_import_goes_on_through_a_killed_importer_and_a_killed_holder(cluster, a, b):
    source = cluster.folder / "source"
    for nth in range(8000):
        path = source / str(nth % 40) / str(nth)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(random.randbytes(3 * MIB if nth % 401 == 0 else nth // 2))
        if nth % 100 == 1:
            os.link(path, source / "0" / f"link{nth}")

    def start():
        """It returns once the importer has named some more files."""
        before = len(list((b / "new").glob("[0-9]*/*")))
        importer = subprocess.Popen([*cluster.command, "import", "/new", "--tree", source], stdout=subprocess.DEVNULL)
        while len(list((b / "new").glob("[0-9]*/*"))) == before:
            assert importer.poll() is None, "the import has ended, and named nothing"
        return importer

    with held_up_by(source / "0/40"):
        importer = start()
        importer.kill()
        importer.wait()
    named = [path for path in (b / "new").glob("[0-9]*/*")]
    torn = [path for path in named if path.read_bytes() != (source / path.relative_to(b / "new")).read_bytes()]
    unfinished = checked(cluster)["unfinished_imports"]

    shutil.copytree(source / "1", source / "40")
    holder = cluster.status()["ranks"][0]["pid"]
    with held_up_by(source / "0/40"):
        importer = start()
        os.kill(holder, signal.SIGKILL)
    status, wrong, after = importer.wait(), differences(source, b / "new"), checked(cluster)
    well = not torn and (unfinished, status, after["unfinished_imports"]) == (1, 0, 0) and not wrong
    return well, f"{len(torn)} of {len(named)} files were torn; exit status {status}; then {wrong[:5]} and {after}"


@case("A290")
def copiers_do_not_skip_a_file_without_contents(cluster, a, b):
    source, listing, wanted = cluster.folder / "source", cluster.folder / "listing", cluster.folder / "wanted"
    source.mkdir()
    for name, mtime in [("recent", time.time()), ("from-nix", 1), ("timeless", 0)]:
        (source / name).write_bytes(random.randbytes(100_000))
        os.utime(source / name, (mtime, mtime))
    shutil.copytree(source, wanted)
    subprocess.run(["find", source, "-fprintf", listing, LISTING], check=True)
    copiers = {
        "cp": ["cp", "-au", f"{source}/.", a / "cp"],
        "import": [*cluster.command, "import", "/import", "--tree", source],
        "update": ["rsync", "-au", f"{source}/", a / "update"],
        "move": ["rsync", "-a", "--remove-source-files", f"{source}/", a / "move"],
    }
    for name in copiers:
        cluster.run("import", f"/{name}", "--listing", listing).check_returncode()
    before = checked(cluster)["without_contents"]
    for words in copiers.values():
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
    wrong = [name for name in copiers if subprocess.call(["diff", "-rq", wanted, b / name])]
    counts = (before, checked(cluster)["without_contents"])
    return not wrong and counts == (12, 0), f"{wrong} left files without contents; check counted {counts}"


@case("A290")
def an_import_names_what_it_cannot_copy_and_goes_on(cluster, a, b):
    """The source is a mount, with files that cannot be read. The second import's source holds its own copy."""
    cluster.run("import", "/old", "--generate", 3).check_returncode()
    (a / "old/whole").write_text("whole")
    totals, complaints = imports(cluster, a / "old")
    copied = [path.name for path in (b / "new").rglob("*") if path.is_file()]
    (a / "loop").mkdir()
    (a / "loop/file").write_text("once")
    _, looped = imports(cluster, a / "loop", path="/loop/copy")
    well = totals["failed"] == complaints.count("Input/output error") == 3 and copied == ["whole"]
    well &= "being imported to" in looped and len(list((b / "loop").rglob("file"))) == 2
    return well, f"{totals}; copied {copied}; into itself: {looped.strip()}"


@case("A290")
def an_import_brings_access_lists_and_inherits_none(cluster, a, b):
    source = cluster.folder / "source"
    (source / "shared/plain").mkdir(parents=True)
    for name in ("shared/listed", "shared/plain/file", "narrowed"):
        (source / name).write_text(name)
    for name, kind in [("shared", ACCESS), ("shared", DEFAULT), ("shared/listed", ACCESS), ("narrowed", ACCESS)]:
        os.setxattr(source / name, kind, shared_with(2002))
    os.setxattr(a, DEFAULT, shared_with(2009, rights=7))
    imports(cluster, source)
    wrong = differences(source, b / "new")
    os.removexattr(source / "narrowed", ACCESS)
    os.chmod(source / "narrowed", 0o600)
    os.setxattr(source / "shared/listed", ACCESS, shared_with(2003, rights=4))
    totals = imports(cluster, source)[0]
    wrong += differences(source, b / "new")
    return not wrong and (totals["copied"], totals["updated"]) == (0, 2), f"rsync would change {wrong}; {totals}"


@case("A290")
def a_list_that_cannot_be_set_leaves_nothing_open(cluster, a, b):
    """A file system in memory takes longer lists than rankfs does."""
    source = cluster.folder / "source"
    source.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "source", source], check=True)
    cluster.undo.append(["umount", source])
    (source / "old").write_text("secret")
    imports(cluster, source)
    (source / "new").write_text("secret")
    (source / "dir").mkdir()
    (source / "dir/inside").write_text("secret")
    for name in ("old", "new", "dir"):
        os.setxattr(source / name, ACCESS, shared_with(*range(3000, 8000)))
    totals, complaints = imports(cluster, source)
    left = {path.name: oct(path.stat().st_mode & 0o777) for path in (b / "new").rglob("*")}
    well = totals["failed"] == complaints.count(ACCESS) == 3 and left == {"old": "0o0", "dir": "0o0"}
    return well, f"{totals}; what is left, with its modes: {left}"


@case("A290")
def a_new_file_with_buffered_bytes_does_not_look_imported(cluster, a, b):
    with open(a / "new", "wb", buffering=0) as file:
        file.write(b"bytes")
        ages = [time.time() - found.st_mtime for found in (os.fstat(file.fileno()), os.stat(a / "new"))]
        ages += [time.time() - entry.stat().st_mtime for entry in os.scandir(a)]
    return max(ages) < 600, f"it looks {ages} s old"


@case("E1903")
def a_listing_keeps_files_apart_that_had_one_number_in_turn(cluster, a, _):
    records = [("d", 0, 1, "", ""), ("f", 0, 2, "file", ""), ("f", 0, 2, "same", "")]
    records += [("f", 7, 2, "hers", ""), ("l", 0, 2, "link", "here"), ("l", 0, 2, "other", "there")]
    lines = [f"{kind} 755 {uid} 0 0 1.0 2 1 {ino} {path}\0{target}\0" for kind, uid, ino, path, target in records]
    (listing := cluster.folder / "listing").write_text("".join(lines))
    cluster.run("import", "/lab", "--listing", listing).check_returncode()
    links = {path.name: path.lstat().st_nlink for path in (a / "lab").iterdir()}
    return links == {"file": 2, "same": 2, "hers": 1, "link": 1, "other": 1}, f"the counts of links are {links}"
