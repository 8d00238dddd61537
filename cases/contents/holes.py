"""Holes, as `st_blocks` and `lseek` show them. None may be shown where there is data."""

import ctypes
import errno
import mmap
import os
import random
import subprocess
import tarfile
from pathlib import Path

from library.rig import MIB, case, create

GIB = 1 << 30


def data_of(file):
    """Where a copier would find data in an open file."""
    runs, end = [], 0
    while True:
        try:
            start = os.lseek(file, end, os.SEEK_DATA)
        except OSError as error:
            assert error.errno == errno.ENXIO, error
            return runs
        end = os.lseek(file, start, os.SEEK_HOLE)
        runs.append((start, end))


def shown(path):
    with open(path, "rb") as file:
        return data_of(file.fileno()), os.fstat(file.fileno()).st_blocks


def punch(path, offset, length):
    subprocess.run(["fallocate", "--punch-hole", "-o", str(offset), "-l", str(length), path], check=True)


@case("C290")
def holes_are_shown_and_copiers_keep_them(cluster, a, b):
    runs = [(512, 1024), (4 * MIB - 512, 4 * MIB + 512), (100 * GIB, 100 * GIB + MIB)]
    with open(a / "f", "wb") as file:
        file.truncate(1024 * GIB)
        for start, end in runs:
            os.pwrite(file.fileno(), random.randbytes(end - start), start)
    seen = [shown(a / "f"), shown(b / "f")]
    if seen == [(runs, 2051)] * 2:
        subprocess.run("cp f cp && mkdir x && tar -Scf - f | tar -xf - -C x", shell=True, cwd=b, check=True)
        seen += [shown(a / "cp"), shown(a / "x/f")]
    return seen == [(runs, 2051)] * 4, f"data and blocks of the file on two mounts, and of its copies: {seen}"


@case("C290")
def blocks_follow_punches_and_truncations(cluster, a, b):
    (a / "f").write_bytes(random.randbytes(48 * MIB))
    steps = [
        (lambda: punch(a / "f", MIB, 30 * MIB), [(0, 1), (31, 48)]),
        (lambda: punch(a / "f", 30 * MIB, 10 * MIB), [(0, 1), (40, 48)]),
        (lambda: os.truncate(a / "f", 42 * MIB), [(0, 1), (40, 42)]),
        (lambda: os.truncate(a / "f", GIB), [(0, 1), (40, 42)]),
        (lambda: os.truncate(a / "f", MIB), [(0, 1)]),
        (lambda: os.truncate(a / "f", 0), []),
    ]
    wrong = []
    for nth, (step, runs) in enumerate(steps):
        step()
        blocks = sum(end - start for start, end in runs) * MIB // 512
        wanted, seen = ([(start * MIB, end * MIB) for start, end in runs], blocks), shown(b / "f")
        wrong += [(nth, wanted, seen)] * (seen != wanted)
    return not wrong, f"steps that went wrong, with what was wanted and what was shown: {wrong}"


@case("C290")
def no_hole_hides_bytes_that_are_on_their_way(cluster, a, b):
    """Buffered writes, stores to a mapping, and another node's commit, each seen by an opening that has looked before."""
    writer, written, hidden = create(a / "f"), [], []
    os.ftruncate(writer, 64 * MIB)
    reader, mapping = os.open(a / "f", os.O_RDONLY), mmap.mmap(writer, 64 * MIB)

    def write_on_the_other_node(offset, data):
        with open(b / "f", "r+b") as file:
            os.pwrite(file.fileno(), data, offset)

    def store(offset, data):
        mapping[offset : offset + len(data)] = data

    ways = {
        "write": lambda at, data: os.pwrite(writer, data, at),
        "other node": write_on_the_other_node,
        "store": store,
    }
    empty = data_of(reader)
    for nth, (name, write) in enumerate(ways.items()):
        written.append((nth * 20 + 1) * MIB)
        write(written[-1], b"x" * MIB)
        blocks, runs = os.fstat(reader).st_blocks, data_of(reader)
        is_found = all(any(start <= at and at + MIB <= end for start, end in runs) for at in written)
        hidden += [(name, blocks, runs)] * (not is_found or blocks * 512 < len(written) * MIB)
    return empty == [] and not hidden, f"the empty file had data at {empty}; bytes were hidden after {hidden}"


@case("C290")
def the_library_finds_holes_too(cluster, a, b):
    library, fs = ctypes.CDLL(str(Path(cluster.binary).with_name("librankfs.so"))), ctypes.c_void_p()
    library.rankfs_lseek.restype, long = ctypes.c_int64, ctypes.c_int64
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    file = library.rankfs_open(fs, b"/f", os.O_RDWR | os.O_CREAT, 0o644)
    assert library.rankfs_ftruncate(fs, file, long(8 * GIB)) == 0
    assert library.rankfs_write(fs, file, b"data", ctypes.c_size_t(4), long(5 * GIB)) == 4
    seeks = [(0, os.SEEK_DATA), (5 * GIB, os.SEEK_HOLE), (0, os.SEEK_CUR), (6 * GIB, os.SEEK_DATA), (-1, os.SEEK_HOLE)]
    found = [library.rankfs_lseek(fs, file, long(offset), whence) for offset, whence in seeks]
    library.rankfs_disconnect(fs)
    return found == [5 * GIB, 5 * GIB + 512, 5 * GIB + 512, -errno.ENXIO, -errno.ENXIO], f"the seeks gave {found}"


@case("A362")
def an_archive_of_a_sparse_file_can_be_read(cluster, a, b):
    """GNU tar pads each run of data to 512 bytes, but leaves the padding out of the member's size."""
    (a / "tree").mkdir()
    with open(a / "tree/a", "wb") as file:
        file.truncate(9 * MIB + 1)
        for offset in (7, 1000, 4095, 70_001, 4 * MIB - 3, 4 * MIB + 9, 6 * MIB + 1, 9 * MIB - 5):
            os.pwrite(file.fileno(), b"data", offset)
    (a / "tree/b").write_text("the next member")
    wrong = []
    for form in ("gnu", "posix"):
        archive = cluster.folder / form
        subprocess.run(["tar", "-Scf", archive, f"--format={form}", "a", "b"], cwd=b / "tree", check=True)
        listed = subprocess.run(["tar", "-tf", archive], check=False, capture_output=True, text=True)
        wrong += [(form, listed.stdout, listed.stderr)] * (listed.returncode != 0 or listed.stdout != "a\nb\n")
        with tarfile.open(archive) as members:
            is_right = members.extractfile("a").read() == (a / "tree/a").read_bytes()
        wrong += [(form, "Python unpacks other bytes")] * (not is_right)
    runs = shown(b / "tree/a")[0]
    return not wrong and len(runs) == 6, f"{wrong} went wrong; the file has data at {runs}"
