"""Stores that are small, or full."""

import errno
import os
import shutil
import subprocess
import time

from library.rig import MIB, create, fails, sync
from library.syscalls import errno_of
from library.waiting import soon

# Less than a block, so that nothing is uploaded before the writer closes or syncs.
OUTPUT = 3 * MIB


def small_pool(cluster):
    cluster.pool = cluster.folder / "cluster/store/data"
    cluster.pool.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", cluster.pool], check=True)
    cluster.undo.append(["umount", "-l", cluster.pool])
    return []


def leave_room(cluster, room=2 * MIB):
    """With so much, writes are still accepted, and the store then refuses `OUTPUT`. It keeps an eighth of its disk."""
    disk = os.statvfs(cluster.pool)
    (cluster.pool / "ballast").write_bytes(bytes((disk.f_bavail - disk.f_blocks // 8) * disk.f_frsize - room))


def make_room(cluster):
    (cluster.pool / "ballast").unlink()


def waits_for_room(cluster):
    return "wait for room in the store" in cluster.run("status").stdout


def can_write(path):
    return not fails(lambda: (path.write_bytes(os.urandom(8 * MIB)), sync(path)))


def refused_file(cluster, path, offset=0):
    """Returns a descriptor through which `OUTPUT` was accepted, and whose `fsync` has failed."""
    file = create(path)
    leave_room(cluster)
    assert os.pwrite(file, b"x" * OUTPUT, offset) == OUTPUT
    assert errno_of(os.fsync, file) == errno.ENOSPC
    return file


def input_outlives(cluster, a, b, program, shell="bash"):
    """The script may remove its input only once the whole output can be read on another node."""
    (a / "input").write_text("input")
    sync(a / "input")
    leave_room(cluster)
    script = subprocess.Popen([shell, "-ec", f"{program}; rm input"], cwd=a, process_group=0)
    assert soon(lambda: (a / "output").exists() and (a / "output").stat().st_size > 2 * MIB)
    time.sleep(4)
    waits = script.poll() is None and (b / "input").exists()
    make_room(cluster)
    status, length = script.wait(120), len((b / "output").read_bytes())
    return (waits, status, length) == (True, 0, OUTPUT), (
        f"the script {'waited' if waits else 'did not wait'} for room, ended with {status}, and left {length} bytes"
    )


def can_clean_up_after(a, program):
    script = subprocess.Popen(["sh", "-ec", f'python3 -c "{program}" 2> /dev/null || rm *'], cwd=a)
    has_ended = soon(lambda: script.poll() is not None)
    left = os.listdir(a)
    return has_ended and not left, f"the script ended without room: {has_ended}, and left {left}"


def small_data_pool(cluster):
    pool = cluster.pool = cluster.folder / "cluster/store/data"
    cluster.run("up", "--ranks", 2, "--standbys", 2), cluster.run("down")
    pool.rename(cluster.folder / "old"), pool.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", pool], check=True)
    cluster.undo.append(["umount", "-l", pool])
    subprocess.run(["cp", "-a", f"{cluster.folder}/old/.", pool], check=True)
    return []


def disk(size, place="store"):
    def prepare(cluster):
        cluster.disk = cluster.folder / "cluster" / place
        cluster.disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", cluster.disk], check=True)
        cluster.undo.append(["umount", "-l", cluster.disk])
        return []

    return prepare


def start(cluster, *words):
    return subprocess.Popen([*cluster.command, *map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def free(cluster):
    """In MiB, the reserve included."""
    return shutil.disk_usage(cluster.disk).free // MIB


def leave(cluster, above_the_reserve):
    total, _, left = shutil.disk_usage(cluster.disk)
    os.posix_fallocate(create(cluster.disk / "ballast"), 0, left - total // 8 - above_the_reserve)
