"""Bytes that a full store has refused: whose they stay beneath, and what their writer is told."""

import ctypes
import errno
import multiprocessing
import os
import time

from library.processes import start
from library.rig import MIB, case, create, on, sync
from library.space import OUTPUT, leave_room, make_room, small_pool
from library.syscalls import errno_of as error_of
from library.waiting import soon


@case("A1102")
@on(small_pool)
def held_bytes_of_a_gone_job_go_beneath_its_rerun(cluster, a, b):
    """Each job's parent keeps its output open, as a script does after `exec > out`. The third is never run again."""
    names = ["exits", "is killed", "is left"]
    files = {name: create(a / name) for name in names}
    written, refused = multiprocessing.Barrier(len(names)), multiprocessing.Semaphore(0)

    def job(name):
        os.write(files[name], b"x" * OUTPUT)
        written.wait(120)
        assert error_of(os.fsync, files[name]) == errno.ENOSPC
        refused.release()
        time.sleep(600 if name == "is killed" else 0)

    leave_room(cluster)
    jobs = {name: start(job, name) for name in names}
    assert all(refused.acquire(timeout=120) for _ in names), "the store took the bytes"
    jobs["is killed"].kill()
    for process in jobs.values():
        process.join(120)
        assert not process.is_alive(), "a job that had had the error waited for room"
    for name in names[:2]:
        # So few bytes go with their commit, and need no room in the data pool.
        (b / name).write_bytes(b"rerun")
        sync(b / name)
    make_room(cluster)
    for file in files.values():
        assert soon(lambda file=file: error_of(os.fsync, file) is None), "the held bytes never landed"
    sizes = [len((b / name).read_bytes()) for name in names]
    return sizes == [5, 5, OUTPUT], f"the outputs have {sizes} bytes"


@case("C1100")
@on(small_pool)
def a_library_write_that_fills_the_store_returns_what_it_took(cluster, a, _):
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    library.rankfs_write.restype = ctypes.c_int64
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    file = library.rankfs_open(fs, b"/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    leave_room(cluster, 24 * MIB)
    count = library.rankfs_write(fs, file, b"x" * (48 * MIB), ctypes.c_size_t(48 * MIB), ctypes.c_int64(-1))
    make_room(cluster)
    assert soon(lambda: library.rankfs_fsync(fs, file) == 0)
    size = (a / "log").stat().st_size
    assert 0 < size < 48 * MIB, f"the store did not fill within the call, and the file has {size} bytes"
    return count == size, f"the call returned {count}, and the file has {size} bytes"
