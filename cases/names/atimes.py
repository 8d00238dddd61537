"""Times of access follow `relatime`, at next to no cost."""

import ctypes
import os
import signal
import subprocess
import time
from pathlib import Path

from library.files import A_WHILE, LONG_AGO, aged, atime, has_moved
from library.mounts import mount_with_options as mount_with
from library.mounts import requests
from library.rig import case, expected_to_fail


def counters(cluster):
    return cluster.status()["ranks"][0]["status"]["counters"]


@case("A291")
def a_purge_spares_what_another_node_has_read(cluster, a, b):
    """The purging node has the old times cached. The reader is an ordinary user, and some of the files are on another rank."""
    for top in (a / "near", a / "far"):
        (top / "listed").mkdir(parents=True)
        aged(top / "read", top / "unread", top / "linked")
        subprocess.run(["cp", "/bin/true", top / "program"], check=True)
        os.link(top / "linked", top / "listed/second")
        os.symlink("read", top / "symlink")
        aged(top / "program", top / "symlink", top / "listed")
    cluster.run("pin", "/far", 1).check_returncode()
    used = [Path(top, name) for top in ("near", "far") for name in ("read", "linked", "program", "symlink", "listed")]
    for _ in range(3):
        os.listdir(b / "near"), os.listdir(b / "far")
        before = [os.lstat(b / path) for path in used]
    for top in (a / "near", a / "far"):
        subprocess.run(
            "cat symlink linked; ./program; ls listed",
            shell=True,
            cwd=top,
            user=1234,
            check=True,
            stdout=subprocess.DEVNULL,
        )
    missed = [str(path) for path in used if not has_moved(b / path)]
    changed = [path for path, old in zip(used, before) if os.lstat(b / path).st_ctime_ns != old.st_ctime_ns]
    purged = subprocess.run("find . -type f -atime +30", shell=True, cwd=b, check=True, capture_output=True, text=True)
    well = not missed and not changed and sorted(purged.stdout.split()) == ["./far/unread", "./near/unread"]
    return well, f"reads of {missed} were missed; the ctime of {changed} moved; a purge takes {purged.stdout.split()}"


@case("A291")
def readers_move_an_atime_once_and_keep_their_caches(cluster, a, b):
    names = [f"d/{nth}" for nth in range(300)]
    (a / "d").mkdir()
    aged(*(a / name for name in names))
    c = cluster.mount("c")
    for _ in range(3):
        time.sleep(0.6)
        for mount in (b, c):
            os.listdir(mount / "d")
            for name in names:
                atime(mount / name)
    before, asked = counters(cluster), requests(c)
    for name in names:
        (b / name).read_text()
    own = [atime(b / name) for name in names]
    began = time.monotonic()
    moved = all(has_moved(c / name) for name in names)
    # A cache's lease costs a request a second, and each renewal another.
    asked = requests(c) - asked - 2 * int(time.monotonic() - began)
    for mount in (a, b, c):
        for name in names:
            (mount / name).read_text()
    time.sleep(A_WHILE)
    after = counters(cluster)
    cost = [after[name] - before[name] for name in ("revokes_total", "changes_total")]
    stayed = all([atime(mount / name) for name in names] == own for mount in (a, b, c))
    well = moved and stayed and cost == [0, 0] and asked < 30
    return well, f"moved: {moved}; once: {stayed}; revokes and changes: {cost}; a bystander's requests: {asked}"


@case("A291")
def noatime_and_restored_times_are_honoured(cluster, a, b):
    quiet, names = mount_with(cluster, "quiet", "-o", "noatime"), ["option", "flag", "restored", "tar", "control"]
    (a / "tree").mkdir()
    aged(*(a / name for name in names), a / "tree/sealed")
    cluster.run("seal", "/tree").check_returncode()
    (quiet / "option").read_text()
    (a / "tree/sealed").read_text()
    os.close(os.open(a / "flag", os.O_RDONLY | os.O_NOATIME))
    (a / "restored").read_text()
    aged(a / "restored")
    subprocess.run("tar --atime-preserve -cf - tar | cat", shell=True, cwd=a, check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["cp", "-a", a / "control", a / "copy"], check=True)
    has_moved(b / "control")
    time.sleep(A_WHILE)
    moved = [
        name for name in [*names, "copy", "tree/sealed"] if LONG_AGO != atime(a / name) or LONG_AGO != atime(b / name)
    ]
    table = [subprocess.check_output(["findmnt", "-no", "OPTIONS", mount], text=True) for mount in (a, quiet)]
    well = moved == ["control"] and "relatime" in table[0] and "noatime" in table[1]
    return well, f"the atime of {moved} moved; the mount table says {table}"


@case("A291")
def limited_and_short_lived_readers_count_too(cluster, a, b):
    (a / "lab").mkdir()
    aged(a / "lab/reference", a / "unmounted", a / "library")
    limits = ("--read-only", "--root-squash", "--path", "/lab")
    cluster.run("credential", "issue", "node", "--out", cluster.folder / "node", *limits).check_returncode()
    (mount_with(cluster, "limited", "-o", "root=/lab", folder="node") / "reference").read_text()
    (mount_with(cluster, "brief") / "unmounted").read_text()
    subprocess.run(["umount", cluster.undo.pop()[-1]], check=True)
    library, fs = ctypes.CDLL(str(Path(cluster.binary).with_name("librankfs.so"))), ctypes.c_void_p()
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    file, buffer = library.rankfs_open(fs, b"/library", os.O_RDONLY, 0), ctypes.create_string_buffer(1)
    assert library.rankfs_read(fs, file, buffer, ctypes.c_size_t(1), ctypes.c_int64(0)) == 1
    assert library.rankfs_disconnect(fs) == 0
    missed = [name for name in ("lab/reference", "unmounted", "library") if not has_moved(b / name)]
    return not missed, f"reads of {missed} were missed"


@case("A291")
def a_takeover_loses_no_read(cluster, a, b):
    """The holder dies before the note is sent, and a node that has the old time cached sleeps through that."""
    aged(a / "f")
    c = cluster.mount("c")
    for _ in range(3):
        time.sleep(0.6)
        atime(b / "f"), atime(c / "f")
    holder, sleeper = cluster.status()["ranks"][0]["pid"], cluster.mounts[c].pid
    os.kill(sleeper, signal.SIGSTOP)
    (a / "f").read_text()
    os.kill(holder, signal.SIGKILL)
    moved = has_moved(b / "f")
    os.kill(sleeper, signal.SIGCONT)
    seen = [moved, has_moved(c / "f")]
    return all(seen), f"the read is seen by a node that stayed, and by one that slept: {seen}"


@case("C360")
@expected_to_fail
def an_opening_beside_a_reader_moves_no_atime_unless_it_reads(cluster, a, b):
    aged(a / "f")
    os.read(os.open(a / "f", os.O_RDONLY | os.O_NOATIME), 100)
    assert not has_moved(b / "f", A_WHILE)
    os.close(os.open(a / "f", os.O_RDONLY))
    return not (is_moved := has_moved(b / "f", 5)), f"the time of access has moved: {is_moved}"


@case("C2842")
@expected_to_fail
def a_listing_does_not_undo_a_time_that_another_node_sets_after_it(cluster, a, b):
    """The first `utime` takes the directory's times out of the lister's cache."""
    names = [f"dir{nth}" for nth in range(20)]
    for name in names:
        (b / name).mkdir()
        (a / name).stat()
        os.utime(b / name, (500, 505))
        os.listdir(a / name)
        os.utime(b / name, (1000, 1005))
    time.sleep(3)
    undone = sum((b / name).stat().st_atime != 1000 for name in names)
    return not undone, f"{undone} of {len(names)} times of access were undone"
