"""Jobs that use a bind of a directory, while the mount's own top is gone or read-only."""

import ctypes
import fcntl
import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from library.mappings import first_page_of
from library.processes import returned_within as within
from library.rig import by_hand, case, create, expected_to_fail
from library.syscalls import ok_or_message as outcome
from library.syscalls import outcome as result_of
from library.waiting import soon


def bind_a_part(cluster, a, *then):
    """Binds `t`, and runs a command on the top."""
    bind = cluster.folder / "bind"
    bind.mkdir()
    (a / "t").mkdir()
    subprocess.run(["mount", "--bind", a / "t", bind], check=True)
    cluster.undo.append(["umount", "-l", bind])
    subprocess.run([*then, a], check=True)
    return bind


def bind_beside_a_read_only_top(cluster, a):
    return bind_a_part(cluster, a, "mount", "-o", "remount,bind,ro")


@case("B2001")
def stores_are_seen_with_no_sync_when_only_a_bind_is_left(cluster, a, b):
    """The kernel by itself takes 30 s or more. One of the files is no longer open."""
    bind, files = bind_a_part(cluster, a, "umount", "--lazy"), []
    for name in "open", "closed":
        (b / "t" / name).write_bytes(b"x" * mmap.PAGESIZE)
        files.append(create(bind / name))
    pages = [first_page_of(file) for file in files]
    os.close(files[1])
    for page in pages:
        ctypes.memset(page, ord("y"), 1)

    def seen():
        return [(b / "t" / name).read_bytes()[:1] for name in ("open", "closed")]

    return soon(lambda: seen() == [b"y", b"y"], 25), f"another node reads {seen()}"


@case("B2001")
def a_fault_ends_when_the_top_is_read_only_and_a_bind_is_not(cluster, a, b):
    bind = bind_beside_a_read_only_top(cluster, a)
    (b / "t/f").write_bytes(b"x" * 200_000)
    (b / "t/lock").touch()

    def load():
        mapping = mmap.mmap(os.open(bind / "f", os.O_RDONLY), 0, prot=mmap.PROT_READ)
        assert mapping[0] == ord("x")
        # No later request of that thread's shows that its call has ended.
        with ThreadPoolExecutor() as thread:
            thread.submit(os.posix_fallocate, os.open(bind / "f", os.O_WRONLY), 0, 225_000).result()
        os.truncate(b / "t/f", 6593)
        fcntl.flock(os.open(bind / "lock", os.O_RDONLY), fcntl.LOCK_EX)
        return mapping[339:340]

    found = within(60, load)
    return found == b"x", f"the load gave {found}"


@case("B2001")
def a_direct_sendfile_under_a_lock_works_when_the_top_is_read_only(cluster, a, b):
    bind = bind_beside_a_read_only_top(cluster, a)
    (b / "t/f").write_bytes(b"x" * 100)
    file, source = os.open(bind / "f", os.O_RDWR | os.O_DIRECT), os.memfd_create("source")
    os.write(source, b"y" * 4096)
    with open(b / "t/f", "ab") as other:
        other.write(b"z" * 8092)
    fcntl.flock(file, fcntl.LOCK_EX)
    os.lseek(file, 4096, os.SEEK_SET)
    said = outcome(os.sendfile, file, source, 0, 4096)
    return said == "ok", f"it gave: {said}"


def read_beside_a_moved_job(cluster, a, b, new_parent, meanwhile=lambda: None):
    """Only a bind of `t` is left. Returns what a job then finds in its new parent, and in its own directory."""
    bind = bind_a_part(cluster, a, "umount", "--lazy")
    meanwhile()
    (b / "t/old/job").mkdir(parents=True), (b / new_parent).mkdir()
    for directory in "t/old", "t/old/job", new_parent:
        (b / directory / "name").write_text(directory)
    os.chdir(bind / "old/job")
    os.rename(b / "t/old/job", b / new_parent / "job")
    seen = [result_of(Path(path).read_text) for path in ("../name", "name")]
    os.chdir("/")
    return seen


@case("C2054")
def dot_dot_follows_a_move_when_only_a_bind_is_left(cluster, a, b):
    return (seen := read_beside_a_moved_job(cluster, a, b, "t/new")) == ["t/new", "t/old/job"], seen


@case("C2054")
def dot_dot_follows_a_move_in_a_bind_when_the_top_has_been_mounted_anew(cluster, a, b):
    def mount_anew():
        cluster.mounts[cluster.folder / "first"] = cluster.mounts[a]
        a.rmdir(), cluster.mount(a.name)

    return (seen := read_beside_a_moved_job(cluster, a, b, "t/new", mount_anew)) == ["t/new", "t/old/job"], seen


@case("C2054")
def dot_dot_works_within_the_only_bind_after_its_root_has_moved(cluster, a, b):
    bind = bind_a_part(cluster, a, "umount", "--lazy")
    (b / "t/bin").mkdir(), (b / "archive").mkdir(), (b / "t/name").write_text("found")
    os.chdir(bind / "bin")
    os.rename(b / "t", b / "archive/t")
    seen = [result_of(path.read_text) for path in (Path("../name"), bind / "bin/../name")]
    os.chdir("/")
    return seen == ["found"] * 2, seen


@case("C2054")
def dot_dot_is_refused_after_a_move_out_of_the_only_bind(cluster, a, b):
    return (seen := read_beside_a_moved_job(cluster, a, b, "outside")) == ["ESTALE", "t/old/job"], seen


@case("B2001")
def a_store_and_a_write_under_a_lock_spare_another_nodes_bytes_when_only_a_bind_is_left(cluster, a, b):
    """That node shortens the file, and later appends to it, each time before the job's grant."""
    bind = bind_a_part(cluster, a, "umount", "--lazy")
    (b / "t/f").write_bytes(b"x" * 200_000)
    file, lock = os.open(bind / "f", os.O_RDWR), create(bind / "lock")
    mapping = mmap.mmap(file, 0)
    assert mapping[0] == ord("x")
    with ThreadPoolExecutor() as thread:
        thread.submit(os.ftruncate, file, 250_127).result()
    os.truncate(b / "t/f", 173_364)
    fcntl.flock(lock, fcntl.LOCK_EX)
    assert mapping[46_943] == ord("x")
    os.posix_fallocate(file, 36_864, 7)
    fcntl.flock(lock, fcntl.LOCK_UN)
    with open(b / "t/f", "ab") as log:
        log.write(b"z" * 70_000)
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping[173_000] = ord("s")
    os.pwrite(file, b"z", 200_000)
    os.fsync(file)
    zeros = (b / "t/f").read_bytes().count(0)
    return not zeros, f"{zeros} of the other node's bytes are now zeros"


@case("B2001")
@expected_to_fail
@by_hand
def the_first_rename_of_a_mapped_file_is_quick_when_only_a_bind_is_left(cluster, a, b):
    """The helper has yet to look its directory up in the bind's root, whose lock the rename holds."""
    bind = bind_a_part(cluster, a, "true")
    (bind / "draft").write_bytes(b"x" * mmap.PAGESIZE)
    mapping = mmap.mmap(os.open(bind / "draft", os.O_RDWR), 0)
    mapping[0] = 1
    mapping.flush()
    time.sleep(0.3)
    subprocess.run(["umount", "--lazy", a], check=True)
    mapping[1], began = 1, time.monotonic()
    os.rename(bind / "draft", bind / "final")
    took = time.monotonic() - began
    return took < 15, f"it took {took:.1f} s"
