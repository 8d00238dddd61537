"""The inode numbers that programs see."""

import ctypes
import os
import sys

from library.commands import must
from library.mounts import mount_with
from library.releases import FIXTURES, SHAPE, evict_the_absent, mount_snapshot, unpack
from library.rig import case, on

DOUBLE_IS_EXACT_BELOW = 1 << 53


def numbers_in(top):
    """By path. A listing must give the number that `stat` gives."""
    numbers, directories = {".": top.stat().st_ino}, [top]
    while directories:
        for entry in os.scandir(directories.pop()):
            assert entry.inode() == os.lstat(entry).st_ino, entry.path
            numbers[os.path.relpath(entry, top)] = entry.inode()
            if entry.is_dir(follow_symlinks=False):
                directories.append(entry.path)
    return numbers


def faults_in(top):
    """As a program sees them that keeps numbers as doubles. Each inode must have just as many names as it has links."""
    names = {}
    for name, number in numbers_in(top).items():
        names.setdefault(float(number), []).append(top / name)
    links = {number: 1 if paths[0].is_dir() else paths[0].lstat().st_nlink for number, paths in names.items()}
    large = sum(number >= DOUBLE_IS_EXACT_BELOW for number in names)
    alike = sum(len(paths) > links[number] for number, paths in names.items())
    return [f"{count} numbers are {what}" for count, what in ((large, "too large"), (alike, "shared")) if count]


def numbers_by_library(cluster, directory):
    """Of the directory's names, from its listing and from `stat`."""

    class Entry(ctypes.Structure):
        _fields_ = [("ino", ctypes.c_uint64), ("type", ctypes.c_uint32), ("name", ctypes.c_char * 256)]

    library = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so"))
    fs, listing, entry, status = ctypes.c_void_p(), ctypes.c_void_p(), Entry(), ctypes.create_string_buffer(256)
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    assert library.rankfs_opendir(fs, directory, ctypes.byref(listing)) == 0
    numbers = {}
    while library.rankfs_readdir(listing, ctypes.byref(entry)) > 0:
        assert library.rankfs_lstat(fs, directory + b"/" + entry.name, status) == 0
        assert int.from_bytes(status[8:16], sys.byteorder) == entry.ino, entry.name
        numbers[entry.name.decode()] = entry.ino
    return {name: number for name, number in numbers.items() if name != ".."}


@case("C282")
def inode_numbers_collide_as_doubles(cluster, a, b):
    """Files of rank 1. Each way of looking must show the same numbers, also after they have moved to rank 0."""
    (a / "run").mkdir()
    must(cluster, "pin", "/run", 1)
    for number in range(100):
        (a / f"run/{number}").touch()
    (a / "run/dir").mkdir()
    wrong, first = faults_in(a), numbers_in(a / "run")
    must(cluster, "snapshot", "create", "now")
    views = {
        "another mount": numbers_in(b / "run"),
        "the library": numbers_by_library(cluster, b"/run"),
        "a snapshot": numbers_in(mount_snapshot(cluster, "now") / "run"),
        "a mount of the directory": numbers_in(mount_with(cluster, "part", "root=/run")),
    }
    must(cluster, "pin", "/run", 0)
    views["after a move"] = numbers_in(b / "run")
    must(cluster, "seal", "/run")
    views["sealed"] = numbers_in(b / "run")
    views["a sealed tree's mount"] = numbers_in(mount_with(cluster, "own", "sealed,root=/run"))
    wrong += [f"{view}: other numbers" for view, numbers in views.items() if numbers != first]
    if f"inode: {first['0']}\n" not in must(cluster, "fs", "stat", "/run/0"):
        wrong.append("`fs stat`: another number")
    return not wrong, "; ".join(wrong) or f"{len(first)} short numbers, the same in {len(views)} more views"


def restored_from_the_first_release(cluster):
    unpack(cluster, next(archive for archive in FIXTURES if archive.name.startswith("44879182")))
    must(cluster, "restore", cluster.folder / "backup")
    return SHAPE


@case("C282")
@on(restored_from_the_first_release)
def inode_numbers_of_an_old_store_collide_as_doubles(cluster, a, b):
    """The first release made these files, on each rank. A restore then begins a generation, in which more are made."""
    evict_the_absent(cluster)
    for directory in (a / "tree").glob("on-*"):
        for number in range(10):
            (directory / f"new{number}").touch()
    wrong = faults_in(b / "tree")
    return not wrong, "; ".join(wrong) or f"{len(numbers_in(b / 'tree'))} names, with short numbers"


@case("C332")
def readers_use_up_inode_numbers(cluster, a, b):
    """Commands that make nothing run between two that each make a directory. A maker takes 256 numbers at first."""
    must(cluster, "fs", "mkdir", "/before")
    for _ in range(50):
        must(cluster, "fs", "stat", "/")
    must(cluster, "fs", "mkdir", "/after")
    taken = (a / "after").stat().st_ino - (a / "before").stat().st_ino
    return taken == 256, f"one maker and 50 readers took {taken} numbers"
