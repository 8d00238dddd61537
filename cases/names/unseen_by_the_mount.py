"""Calls that the kernel could answer with no request."""

import mmap
import multiprocessing
import os
import subprocess
import time

from library.files import A_WHILE, LONG_AGO, aged, atime, has_moved, use_an_old_name_while_a_rename_waits
from library.rig import become, case
from library.rights import ACCESS, FRIEND, GROUP, OWNER, STRANGER, by, setfacl


@case("C360")
def copying_tools_keep_times_of_access(cluster, a, b):
    source = cluster.folder / "source"
    source.mkdir()
    (source / "large").write_bytes(os.urandom(1 << 20))
    aged(source / "small", source / "large", a / "first")
    os.link(a / "first", a / "second")
    subprocess.run(["rsync", "-aU", f"{source}/", a / "copy"], check=True)
    subprocess.run(["tar", "--atime-preserve", "-cf", cluster.folder / "tar", "first", "second"], cwd=a, check=True)
    time.sleep(A_WHILE)
    moved = [name for name in ("copy/small", "copy/large", "first") if atime(b / name) != LONG_AGO]
    return not moved, f"the atime of {moved} moved"


@case("C360")
def only_a_read_moves_the_atime_of_a_file_that_has_pages(cluster, a, b):
    """No use reaches the file's end, so with its pages in place none would make a request."""
    uses = {
        "opened": lambda file: None,
        "read": lambda file: os.pread(file, 1, 8192),
        "mapped": lambda file: mmap.mmap(file, 4096, prot=mmap.PROT_READ)[0],
        "empty": lambda file: os.read(file, 1),
    }
    for name, use in uses.items():
        (b / name).write_bytes(b"" if name == "empty" else bytes(1 << 16))
        aged(b / name)
        (a / name).read_bytes()
        assert has_moved(b / name)
        aged(b / name)
        file = os.open(a / name, os.O_RDONLY)
        use(file)
        os.close(file)
    moved = [name for name in reversed(uses) if has_moved(b / name, A_WHILE if name == "opened" else 20)]
    return moved == ["empty", "mapped", "read"], f"the atime of {moved} moved"


@case("H281")
def a_path_with_no_look_up_shows_the_new_list(cluster, a, b):
    (a / "file").touch()
    for path in (a, a / "file"):
        os.chown(path, OWNER, GROUP)
    ways = {a: b, f"/proc/self/fd/{os.open(a / 'file', os.O_PATH)}": b / "file"}
    old = []
    for rights in ("r", "rw", "rx"):
        for here, there in ways.items():
            setfacl("-m", f"u:{FRIEND}:{rights}", there)
            if os.getxattr(here, ACCESS) != os.getxattr(there, ACCESS):
                old.append(str(here))
    return not old, f"old lists at {old}"


@case("H281")
def a_new_mode_counts_at_once_beside_readers_of_the_list(cluster, a, b):
    """Each answer with a list makes the kernel discard the attributes that other threads have asked for."""

    def check_for_ever():
        become(STRANGER)
        while True:
            os.access(a / "dir/file", os.R_OK)

    (a / "dir").mkdir()
    (a / "dir/file").touch()
    for _ in range(4):
        multiprocessing.Process(target=check_for_ever, daemon=True).start()
    wrong = []
    for nth in range(200):
        name, is_open = ("dir", "dir/file")[nth // 2 % 2], nth % 2 == 1
        os.chmod(b / name, 0o755 if is_open else 0o751)
        if by(STRANGER, lambda name=name: os.access(a / name, os.R_OK)) != is_open:
            wrong.append((nth, name))
    return not wrong, f"judged by the old mode in {wrong}"


@case("C440")
def a_stranger_who_changes_an_old_name_finds_nothing(cluster, a, b):
    def as_stranger(change, *arguments):
        def call(old):
            os.seteuid(STRANGER)
            try:
                change(old, *arguments)
            finally:
                os.seteuid(0)

        return call

    calls = {
        "chmod": as_stranger(os.chmod, 0o600),
        "chown": as_stranger(os.chown, 5, 5),
        "utime": as_stranger(os.utime, (1, 1)),
    }
    return use_an_old_name_while_a_rename_waits(cluster, a, b, calls, make=lambda file: os.open(file, os.O_CREAT))
