"""A kernel that is not told of access lists keeps a wider mode, and the mount judges what that lets through.

The mounts have `-o noacl`, and each case compares with a local disk.
"""

import multiprocessing
import os
import random
import shutil
import socket
import stat
import subprocess

from library.mounts import local_disk, mount_with
from library.rig import become, case, on
from library.rights import (
    ACCESS,
    FRIEND,
    GROUP,
    MEMBER,
    OTHER_GROUP,
    OWNER,
    USERS,
    as_one_of_them,
    opens,
    setfacl,
    verdict,
    watch,
    without_kernel_lists,
)
from library.syscalls import outcome
from library.trips import trips_of_a_stat

RIGHTS = ["-", "r", "w", "x", "rx", "rw", "wx", "rwx"]


def connect(path):
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(str(path))


def list_from_inside(path):
    """Its last step is a check of the directory itself, after which a kernel may believe that it has no list."""
    os.chdir(path)
    return os.getxattr(".", ACCESS)


def attempts(top, may_change):
    """All that a user may try on each kind of inode. None of it leaves a change behind."""
    seen = {}
    for place in sorted(top.iterdir()):
        folder, file, program, pipe, plug = (place / name for name in ("dir", "file", "program", "pipe", "socket"))
        calls = {
            "enter": (list_from_inside, folder),
            "pass": (opens, folder / "..", os.O_PATH),
            "find": (opens, folder / "inner", os.O_PATH),
            "list": (os.listdir, folder),
            "read": (opens, file, os.O_RDONLY),
            "read the pipe": (opens, pipe, os.O_RDONLY),
            "read an attribute": (os.getxattr, file, "user.absent"),
            "run": (subprocess.call, [program]),
        }
        for path in (folder, file, pipe):
            calls[f"mode of {path.name}"] = (lambda it: oct(it.stat().st_mode), path)
            calls[f"watch {path.name}"] = (watch, path)
            for rights in (4, 1, 5, *((2, 6) if may_change else ())):
                calls[f"access {path.name} {rights}"] = (os.access, path, rights)
        if may_change:
            calls |= {
                "write": (opens, file, os.O_WRONLY),
                "update": (opens, file, os.O_RDWR),
                "empty": (opens, file, os.O_RDONLY | os.O_TRUNC),
                "touch": (os.utime, file),
                "truncate": (os.truncate, file, 0),
                "write to the pipe": (opens, pipe, os.O_RDWR),
                "connect": (connect, plug),
                "unlink a directory": (os.unlink, folder / "inner"),
                "make": (lambda it: (it.mkdir(), it.rmdir()), folder / "new"),
                "create": (lambda it: (opens(it, os.O_CREAT | os.O_WRONLY), it.unlink()), folder / "new"),
            }
        seen |= {(place.name, name): outcome(*call) for name, call in calls.items()}
    return seen


def make_listed_trees(tops, count):
    """The same random lists in each. Their seed is fixed."""
    dice = random.Random(7)
    whom = [f"u:{FRIEND}", f"u:{MEMBER}", "u:0", f"g:{OTHER_GROUP}", "g:", "m:", "o:"]
    for number in range(count):
        entries = ",".join(f"{who}:{dice.choice(RIGHTS)}" for who in whom if dice.random() < 0.75 or who == whom[0])
        for place in (top / str(number) for top in tops):
            (place / "dir/inner").mkdir(parents=True)
            (place / "file").touch()
            shutil.copy("/bin/true", place / "program")
            os.mkfifo(place / "pipe")
            os.mknod(place / "socket", stat.S_IFSOCK | 0o600)
            for path in place.iterdir():
                os.chown(path, OWNER, GROUP)
                path.chmod(0o750)
            setfacl("-m", entries, *place.iterdir())


def differences(ours, disks, may_change):
    wrong = []
    for user in USERS:
        seen, expected = (as_one_of_them(user, lambda top=top: attempts(top, may_change)) for top in (ours, disks))
        assert expected
        wrong += [(user, *key, seen[key], expected[key]) for key in expected if seen[key] != expected[key]]
    return wrong


@case("H280")
@on(without_kernel_lists)
def lists_are_judged_as_on_a_disk(cluster, a, b):
    """On the node that has set them, which knew each inode without its list, and on another."""
    disk = local_disk(cluster)
    make_listed_trees([a / "tree", disk / "tree"], 12)
    return verdict([it for top in (a, b) for it in differences(top / "tree", disk / "tree", True)][:10], [])


@case("H280")
def lists_are_judged_as_on_a_disk_by_the_kernel_too(cluster, a, b):
    return lists_are_judged_as_on_a_disk(cluster, a, b)


@case("H2322")
@on(without_kernel_lists)
def lists_in_sealed_trees_and_snapshots_are_judged_as_on_a_disk(cluster, a, b):
    disk = local_disk(cluster)
    make_listed_trees([a / "tree", disk / "tree"], 6)
    cluster.run("snapshot", "create", "before").check_returncode()
    cluster.run("seal", "/tree").check_returncode()
    own, past = mount_with(cluster, "own", "sealed,root=/tree"), mount_with(cluster, "past", "snapshot=before")
    trees = [b / "tree", own, b / ".snap/before/tree", past / "tree"]
    return verdict([it for tree in trees for it in differences(tree, disk / "tree", False)][:10], [])


def overlay(cluster, lower, name, writable_on=None):
    (point := cluster.folder / name).mkdir()
    (empty := cluster.folder / f"{name}-empty").mkdir()
    options = f"lowerdir={lower}:{empty}"
    if writable_on:
        for part in ("upper", "work"):
            (writable_on / name / part).mkdir(parents=True)
            options += f",{part}dir={writable_on / name / part}"
    subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", point], check=True)
    cluster.undo.append(["umount", "-l", point])
    return point


@case("H280")
@on(without_kernel_lists)
def lists_under_an_overlay_are_judged_as_on_a_disk(cluster, a, b):
    """The overlay asks in root's name, whoever uses it. One is read-only, and one copies up to a local disk."""
    disk = local_disk(cluster)
    make_listed_trees([a / "tree", disk / "tree"], 8)
    wrong = []
    for kind, upper in (("read-only", None), ("writable", disk)):
        ours, disks = (overlay(cluster, top / "tree", f"{kind}-{top.name}", upper) for top in (b, disk))
        wrong += differences(ours, disks, upper is not None)
    return verdict(wrong[:10], [])


@case("H280")
@on(without_kernel_lists)
def an_overlay_keeps_no_wide_mode_once_the_list_has_gone(cluster, a, b):
    """It copies the kernel's mode once. A stranger had no right with the list, and has none without it."""
    (a / "tree").mkdir()
    (a / "tree/file").touch(0o600)
    setfacl("-m", f"u:{FRIEND}:r", a / "tree/file")
    file = overlay(cluster, b / "tree", "overlay") / "file"

    def reads(user):
        return as_one_of_them(user, lambda: outcome(opens, file, os.O_RDONLY))

    before = [reads("friend"), reads("stranger")]
    setfacl("-b", a / "tree/file")
    return verdict([*before, reads("friend"), reads("stranger")], [None, "EACCES", "EACCES", "EACCES"])


@case("H280")
@on(without_kernel_lists)
def a_list_does_not_make_a_sticky_directory_public(cluster, a, b):
    """Linux follows nobody else's link in a sticky directory that all may write to. A project's is not such a one."""
    (a / "project").mkdir()
    os.chown(a / "project", OWNER, GROUP)
    (a / "project").chmod(0o1770)
    setfacl("-m", f"u:{FRIEND}:rwx", a / "project")
    as_one_of_them("member", lambda: (a / "project/link").symlink_to("/bin/true"))
    link = b / "project/link"
    seen = as_one_of_them(
        "friend", lambda: [outcome(opens, link, os.O_RDONLY), outcome(link.unlink), oct(link.parent.stat().st_mode)]
    )
    return verdict(seen, [None, "EPERM", oct(stat.S_IFDIR | 0o1770)])


def change_a_list_beside_stats(a, b, lookers, turns):
    (a / "dir/inner").mkdir(parents=True)
    (a / "dir").chmod(0o700)
    start = os.open(b / "dir", os.O_PATH)
    ours, theirs = multiprocessing.Pipe()

    def look():
        while True:
            assert os.fstat(start).st_mode & 7 == 0

    def friend():
        become(FRIEND)
        while theirs.recv():
            theirs.send(os.access("inner", os.F_OK, dir_fd=start))

    processes = [multiprocessing.Process(target=work, daemon=True) for work in [*[look] * lookers, friend]]
    for process in processes:
        process.start()
    wrong = []
    for turn in range(turns):
        is_let_in = turn % 2 == 0
        setfacl(*(["-m", f"u:{FRIEND}:rx"] if is_let_in else ["-b"]), a / "dir")
        ours.send(True)
        if ours.recv() != is_let_in:
            wrong.append(turn)
    saw_true_modes = all(process.is_alive() for process in processes)
    for process in processes:
        process.kill()
    return verdict([wrong, saw_true_modes], [[], True])


@case("H280")
@on(without_kernel_lists)
def a_new_list_counts_at_once_beside_stats(cluster, a, b):
    """Each `stat` makes the kernel drop the answers that are on their way. It must still take the wider mode in, though the
    friend's walks begin at the directory, and so have no look-up."""
    return change_a_list_beside_stats(a, b, lookers=2, turns=60)


@case("H2300")
@on(without_kernel_lists)
def a_removed_list_lets_nobody_in_though_the_mounts_answers_are_slow(cluster, a, b):
    """Then the notices and answers for older requests make the kernel drop the friend's, and it still has the wide mode. From
    about the fortieth turn the name inside is lent, so that no look-up would refuse the friend either."""
    slow = [
        "strace",
        "-fqqo/dev/null",
        f"-p{cluster.mounts[b].pid}",
        "-etrace=write",
        "-einject=write:delay_enter=1000",
    ]
    with subprocess.Popen(slow, stderr=subprocess.DEVNULL) as tracer:
        try:
            return change_a_list_beside_stats(a, b, lookers=8, turns=80)
        finally:
            tracer.terminate()


@case("H280")
def the_kernel_is_told_of_lists_by_default(cluster, a, b):
    (a / "dir/inner").mkdir(parents=True)
    setfacl("-m", f"u:{FRIEND}:rx", a / "dir")
    told, untold, default = (mount_with(cluster, it, f"nolend,{it}") for it in ("acl", "noacl", "rw"))
    listed = as_one_of_them("friend", lambda: outcome(list_from_inside, default / "dir"))
    trips = as_one_of_them("friend", lambda: [trips_of_a_stat(top, "dir/inner") for top in (told, untold, default)])
    return verdict([listed, trips], [os.getxattr(a / "dir", ACCESS), [7, 5, 7]])


@case("H280")
@on(without_kernel_lists)
def a_directory_that_a_list_makes_only_writable_can_be_moved(cluster, a, b):
    """Moving it to another parent changes its `..`, which takes no right to search it."""
    for name in ("from", "to", "from/writable", "from/readable"):
        (a / name).mkdir()
        (a / name).chmod(0o700 if "/" in name else 0o777)
    for name, rights in (("writable", "w"), ("readable", "rx")):
        setfacl("-m", f"u:{FRIEND}:{rights},u:{MEMBER}:rwx", a / "from" / name)
    names = ("writable", "readable")
    seen = as_one_of_them("friend", lambda: [outcome(os.rename, b / "from" / it, b / "to" / it) for it in names])
    return verdict(seen, [None, "EACCES"])
