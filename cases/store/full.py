"""A full store drops no byte that `write` has accepted, and an eviction drops none that can be sent again."""

import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from library.commands import evict
from library.rig import MIB, by_hand, case, create, epochs, fails, on, sync
from library.space import (
    OUTPUT,
    can_clean_up_after,
    can_write,
    input_outlives,
    leave_room,
    make_room,
    refused_file,
    small_pool,
    waits_for_room,
)
from library.syscalls import errno_of as error_of
from library.waiting import soon

WRITE = f"os.write(file, b'x' * {OUTPUT})"
TO_STDOUT = f'python3 -c "import os; file = 1; {WRITE}"'
OPENS_ITS_OUTPUT = f"""python3 -c "import os; file = os.open('output', os.O_WRONLY | os.O_CREAT); {WRITE}" """


@case("A55")
@on(small_pool)
def program_that_exits_without_closing_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f"{TO_STDOUT} > output")


@case("A55")
@on(small_pool)
def builtin_whose_output_is_closed_by_dup2_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f"printf %0{OUTPUT}d 0 > output", shell="sh")


@case("A55")
@on(small_pool)
def program_in_another_process_group_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f"setsid -w {TO_STDOUT} > output")


@case("A55")
@on(small_pool)
def program_in_another_process_group_that_opens_its_output_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f"setsid -w {OPENS_ITS_OUTPUT}")


@case("A55")
@on(small_pool)
def program_two_groups_below_its_script_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f"timeout 100 setsid -w {OPENS_ITS_OUTPUT}")


@case("A55")
@on(small_pool)
def program_whose_script_reads_a_pipe_waits_for_room(cluster, a, b):
    """The script waits for the program as a scheduler would. A pipe can be closed before the output is."""
    return input_outlives(cluster, a, b, f"read ended < <(exec setsid {OPENS_ITS_OUTPUT}) || wait $!")


@case("A55")
@on(small_pool)
def output_whose_close_failed_unheeded_lands_in_the_room_of_its_input(cluster, a, b):
    """The program ignores the error of `close`, as most do. So its script goes on, and that makes the room."""
    (a / "input").write_bytes(os.urandom(8 * MIB))
    sync(a / "input")
    leave_room(cluster)
    program = f'python3 -c "import ctypes, os; file = 1; {WRITE}; assert ctypes.CDLL(None).close(1) < 0"'
    subprocess.run(["bash", "-ec", f"{program} > output; rm input"], cwd=a, timeout=60, check=True)
    return soon(lambda: (b / "output").read_bytes() == b"x" * OUTPUT), f"{(b / 'output').stat().st_size} bytes landed"


def fill_and_free(a, b, script):
    subprocess.run(
        ["bash", "-c", script],
        cwd=a,
        timeout=120,
        check=True,
        stderr=subprocess.DEVNULL,
    )
    works = soon(lambda: can_write(b / "new"))
    return works, f"the script ended, and writing {'works' if works else 'still fails'}"


@case("A55")
@on(small_pool)
def job_that_fills_the_store_can_remove_its_output(cluster, a, b):
    return fill_and_free(a, b, "! dd if=/dev/zero of=big bs=1M && ls -l big >&2 && rm big")


@case("A55")
@on(small_pool)
def job_that_fills_the_store_can_empty_its_output(cluster, a, b):
    return fill_and_free(a, b, "! cat /dev/zero > big && : > big")


@case("A55")
@on(small_pool)
def output_that_fills_the_store_can_be_removed_on_another_node(cluster, a, b):
    return fill_and_free(a, b, f"! cat /dev/zero > big && rm {b}/big")


@case("A55")
@on(small_pool)
def every_byte_that_was_accepted_before_the_store_filled_lands(cluster, a, b):
    (a / "old").write_bytes(os.urandom(8 * MIB))
    file, data, accepted = create(a / "big"), os.urandom(256 * MIB), 0
    try:
        while True:
            accepted += os.write(file, data[accepted : accepted + MIB])
    except OSError as error:
        assert error.errno == errno.ENOSPC, error
    fails(os.close, file)
    is_shown = (a / "big").read_bytes() == data[:accepted]
    subprocess.run(["mount", "-o", "remount,size=512m", cluster.pool], check=True)
    has_landed = soon(lambda: (b / "big").stat().st_size == accepted) and (b / "big").read_bytes() == data[:accepted]
    return (
        is_shown and has_landed,
        f"of {accepted} bytes, shown on their node: {is_shown}, landed: {has_landed}",
    )


@case("A55")
@on(small_pool)
def writes_are_refused_while_there_is_a_margin(cluster, a, b):
    """The first write needs no wait at all, since it fits in the margin."""
    early, late = create(a / "early"), create(b / "late")
    os.write(early, bytes(200_000))
    leave_room(cluster, MIB)
    is_refused = soon(lambda: error_of(os.pwrite, late, b"x", 0) == errno.ENOSPC)
    synced, free = error_of(os.fsync, early), os.statvfs(b).f_bavail
    return (is_refused, synced, free) == (
        True,
        None,
        0,
    ), f"refused: {is_refused}, fsync: {synced}, {free} blocks free"


@case("A55")
@on(small_pool)
def held_file_cannot_be_published_and_can_once_there_is_room(cluster, a, b):
    (a / "result").write_text("old")
    file = refused_file(cluster, a / "new")
    errors = [error_of(call, a / "new", a / name) for call, name in [(os.rename, "result"), (os.link, "link")]]
    old = (b / "result").read_bytes()
    make_room(cluster)
    os.fsync(file)
    os.close(file)
    os.rename(a / "new", a / "result")
    length = len((b / "result").read_bytes())
    return (errors, old, length) == (
        [errno.ENOSPC] * 2,
        b"old",
        OUTPUT,
    ), f"{errors}, then {length} bytes"


@case("A55")
@on(small_pool)
def held_bytes_go_beneath_those_of_the_next_owner_of_their_lock(cluster, a, b):
    fcntl.flock(lock := create(a / "f"), fcntl.LOCK_EX)
    refused_file(cluster, a / "f")
    fails(fcntl.flock, lock, fcntl.LOCK_UN)
    fcntl.flock(other := create(b / "f"), fcntl.LOCK_EX)
    os.write(other, b"next")
    os.fsync(other)
    make_room(cluster)
    assert soon(lambda: (b / "f").stat().st_size == OUTPUT)
    start = (b / "f").read_bytes()[:6]
    return start == b"nextxx", f"the file begins with {start}"


def unlock_waits_for_room(cluster, a, b, lock):
    """No call has had an error, so the next owner of the lock must find all that was written under it."""
    lock(file := create(a / "f"), fcntl.LOCK_EX)
    other = create(b / "f")
    leave_room(cluster)
    assert os.write(file, b"x" * OUTPUT) == OUTPUT
    with ThreadPoolExecutor() as threads:
        unlocked = threads.submit(error_of, lock, file, fcntl.LOCK_UN)
        time.sleep(4)
        waits = not unlocked.done() and fails(lock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        make_room(cluster)
        lock(other, fcntl.LOCK_EX)
        is_whole = os.pread(other, 2 * OUTPUT, 0) == b"x" * OUTPUT
    return waits and is_whole and unlocked.result() is None, (
        f"the unlock waited: {waits}, and gave {unlocked.result()}; the next owner found the bytes: {is_whole}"
    )


@case("A55")
@on(small_pool)
def flock_that_is_first_to_meet_a_full_store_is_kept_until_there_is_room(cluster, a, b):
    return unlock_waits_for_room(cluster, a, b, fcntl.flock)


@case("A55")
@on(small_pool)
def record_lock_that_is_first_to_meet_a_full_store_is_kept_until_there_is_room(cluster, a, b):
    return unlock_waits_for_room(cluster, a, b, fcntl.lockf)


@case("A55")
@on(small_pool)
def stores_through_a_mapping_are_held_too(cluster, a, b):
    os.ftruncate(file := create(a / "f"), OUTPUT)
    mapping = mmap.mmap(file, OUTPUT)
    leave_room(cluster, 0)
    assert soon(lambda: fails(os.pwrite, create(b / "probe"), b"x", 0))
    mapping[:] = b"x" * OUTPUT
    synced = error_of(mapping.flush)
    make_room(cluster)
    has_landed = soon(lambda: (b / "f").read_bytes() == b"x" * OUTPUT)
    return (
        synced is not None and has_landed,
        f"msync gave {synced}, and the stores landed: {has_landed}",
    )


@case("A55")
@on(small_pool)
def unmount_waits_for_room(cluster, a, b):
    fails(os.close, refused_file(cluster, a / "f"))
    unmount = subprocess.Popen(["umount", a])
    time.sleep(3)
    make_room(cluster)
    statuses = unmount.wait(60), cluster.mounts[a].wait(60)
    length = len((b / "f").read_bytes())
    return (statuses, length) == (
        (0, 0),
        OUTPUT,
    ), f"umount and the mount ended with {statuses}, and left {length} bytes"


@case("B36")
@on(small_pool)
def refused_overwrite_can_be_read_throughout(cluster, a, b):
    """Its writer idles, and is never told. Room comes back, and another node writes in the same place."""
    (a / "log").write_bytes(b"a" * 70_000)
    sync(a / "log")
    leave_room(cluster)
    os.pwrite(os.open(a / "log", os.O_WRONLY), b"r" * OUTPUT, 0)
    time.sleep(8)
    before = (a / "log").read_bytes() == b"r" * OUTPUT
    make_room(cluster)
    assert soon(lambda: (b / "log").stat().st_size == OUTPUT)
    with open(b / "log", "r+b") as log:
        log.write(b"b" * 200_000)
    after = (a / "log").read_bytes() == b"b" * 200_000 + b"r" * (OUTPUT - 200_000)
    return (
        before and after,
        f"it was read rightly while the store was full: {before}, and afterwards: {after}",
    )


@case("B7")
@on(small_pool)
def append_that_was_refused_never_lands(cluster, a, b):
    log = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(log, b"1")
    leave_room(cluster)
    accepted = 0
    while not fails(os.write, log, b"2" * 900_000):
        accepted += 900_000
    make_room(cluster)
    assert soon(lambda: not fails(os.write, log, b"3"))
    os.close(log)
    found = (b / "log").read_bytes()
    return (
        found == b"1" + b"2" * accepted + b"3",
        f"{accepted + 2} bytes were accepted, and the log has {len(found)}",
    )


@case("B310")
@on(small_pool)
def write_that_was_refused_is_never_read(cluster, a, b):
    file, old = create(a / "f"), b"o" * OUTPUT
    os.write(file, old), os.fsync(file)
    leave_room(cluster, 0)
    assert soon(lambda: fails(os.pwrite, file, b"o", 0))
    wrong = 0
    for turn in range(2000):
        at, length = turn * 1001, (10, 5000, MIB)[turn % 3]
        assert error_of(os.pwrite, file, b"n" * length, at) == errno.ENOSPC
        wrong += os.pread(file, length, at) != old[:length]
        wrong += turn % 7 == 0 and os.pread(file, OUTPUT, 0) != old
    return wrong == 0, f"{wrong} reads showed a refused write"


@case("A310")
@on(small_pool)
def program_that_fails_on_one_output_does_not_wait_for_its_other(cluster, a, b):
    leave_room(cluster)
    program = f"""import os
file, other = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ('one', 'other'))
{WRITE}
while True: os.write(other, bytes({MIB}))"""
    return can_clean_up_after(a, program)


@case("A310")
@on(small_pool)
def program_that_fails_on_msync_does_not_wait_for_its_stores(cluster, a, b):
    leave_room(cluster)
    program = f"""import mmap, os
os.ftruncate(file := os.open('one', os.O_RDWR | os.O_CREAT), {8 * MIB})
mapping = mmap.mmap(file, 0)
mapping[:] = b'x' * len(mapping)
try: mapping.flush()
except OSError: os._exit(1)"""
    return can_clean_up_after(a, program)


@case("A310")
@on(small_pool)
def program_that_shrugs_off_a_refused_log_waits_for_room(cluster, a, b):
    program = f"""import contextlib, os
file, log = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ('output', 'log'))
{WRITE}
with contextlib.suppress(OSError):
    while True: os.write(log, bytes({MIB}))"""
    return input_outlives(cluster, a, b, f'python3 -c "{program}"')


@case("A310")
@on(small_pool)
def program_whose_status_is_its_answer_waits_for_room(cluster, a, b):
    """As `diff` does. It has had no error, so its status says nothing of its output."""
    return input_outlives(cluster, a, b, f'! python3 -c "import os; file = 1; {WRITE}; os._exit(1)" > output')


@case("A310")
@on(small_pool)
def program_that_fails_on_a_rename_does_not_wait_for_its_output(cluster, a, b):
    leave_room(cluster)
    return can_clean_up_after(
        a, f"import os; file = os.open('new', os.O_WRONLY | os.O_CREAT); {WRITE}; os.rename('new', 'done')"
    )


@case("A311")
@on(small_pool)
def tree_with_held_bytes_is_not_sealed(cluster, a, b):
    (a / "tree").mkdir()
    fails(os.close, refused_file(cluster, a / "tree/f"))
    early = cluster.run("seal", "/tree")
    make_room(cluster)
    has_landed = soon(lambda: (b / "tree/f").read_bytes() == b"x" * OUTPUT)
    is_sealed = soon(lambda: cluster.run("seal", "/tree").returncode == 0)
    return (
        "open for writing" in early.stderr and has_landed and is_sealed,
        f"the first seal gave {early.returncode}; the bytes landed: {has_landed}; sealed then: {is_sealed}",
    )


@case("A312")
@on(small_pool)
def dead_nodes_uploads_do_not_keep_the_store_full(cluster, a, b):
    """Nothing is deleted, so only an eviction can free its blocks."""
    program = "import os, sys, time; file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); "
    program += f"os.write(file, os.urandom({32 * MIB})); time.sleep(900)"

    def size_of(paths):
        return sum(path.stat().st_size for path in paths)

    def stored():
        """Only whole blocks have names. The room of the others comes back at the kill."""
        return size_of(cluster.pool.rglob("*"))

    # A mount commits after 5 s. If the kill comes later than that, another node must die.
    for name in "cdefg":
        before = stored()
        subprocess.Popen(["python3", "-c", program, name], cwd=(victim := cluster.mount(name)))
        assert soon(lambda before=before: stored() > before + 8 * MIB)
        cluster.mounts[victim].kill(), cluster.mounts[victim].wait()
        if (abandoned := stored() - size_of(b.iterdir())) > 8 * MIB:
            break
        subprocess.run(["mount", "-o", f"remount,size={64 * MIB + stored()}", cluster.pool], check=True)
    assert abandoned > 8 * MIB, "each node had committed its uploads"
    leave_room(cluster, 0)
    file, due = create(a / "new"), shutil.disk_usage(cluster.pool).free + abandoned - MIB
    has_room = soon(lambda: shutil.disk_usage(cluster.pool).free > due and not fails(os.write, file, b"x"), 240)
    return has_room, f"the room of all {abandoned} bytes came back: {has_room}"


@case("A313")
@on(small_pool)
def stores_beyond_the_buffers_are_held_too(cluster, a, b):
    stored = b"x" * (160 * MIB)
    subprocess.Popen(["sh", "-c", f"sleep 15; mount -o remount,size=512m {cluster.pool}"])
    os.ftruncate(file := create(a / "f"), len(stored))
    mapping = mmap.mmap(file, len(stored))
    leave_room(cluster, 0)
    mapping[:] = stored
    synced = error_of(mapping.flush)
    has_landed = soon(lambda: (b / "f").read_bytes() == stored, 30)
    return has_landed, f"msync gave {synced}, and {(b / 'f').read_bytes().count(b'x')} bytes landed"


@case("A220")
@on(small_pool)
def fallocate_refuses_what_cannot_fit(cluster, a, b):
    file = create(a / "f")
    errors = [error_of(os.posix_fallocate, file, 0, length) for length in (640 * MIB, 8 * MIB)]
    size = os.fstat(file).st_size
    return (errors, size) == (
        [errno.ENOSPC, None],
        8 * MIB,
    ), f"the errors are {errors}, and the size is {size}"


def disconnect_after_a_refusal(cluster, removes):
    library, fs = (
        ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")),
        ctypes.c_void_p(),
    )
    library.rankfs_connect_error.restype = ctypes.c_char_p
    connected = library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs))
    assert connected == 0, library.rankfs_connect_error()
    file = library.rankfs_open(fs, b"/f", os.O_WRONLY | os.O_CREAT, 0o644)
    leave_room(cluster)
    assert library.rankfs_write(fs, file, b"x" * OUTPUT, ctypes.c_size_t(OUTPUT), ctypes.c_int64(0)) == OUTPUT
    assert library.rankfs_close(fs, file) == -errno.ENOSPC
    if removes:
        assert library.rankfs_unlink(fs, b"/f") == 0
    return library.rankfs_disconnect(fs)


@case("A221")
@on(small_pool)
def disconnect_succeeds_once_the_refused_file_is_removed(cluster, a, b):
    said = disconnect_after_a_refusal(cluster, removes=True)
    return said == 0, f"it gave {said}"


@case("A314")
@on(small_pool)
def held_bytes_outlast_a_disconnect(cluster, a, b):
    threading.Timer(10, make_room, [cluster]).start()
    said = disconnect_after_a_refusal(cluster, removes=False)
    has_landed = (b / "f").read_bytes() == b"x" * OUTPUT
    return said == 0 and has_landed, f"it gave {said}, and the bytes had landed by then: {has_landed}"


@case("A314")
@on(small_pool)
def disconnect_that_waits_is_reported_and_ends_when_another_node_removes_the_file(cluster, a, b):
    with ThreadPoolExecutor() as threads:
        said = threads.submit(disconnect_after_a_refusal, cluster, removes=False)
        is_reported = soon(lambda: waits_for_room(cluster))
        (b / "f").unlink()
        return is_reported and said.result(60) == 0, f"status named the wait: {is_reported}; it gave {said.result()}"


@case("G220")
@by_hand
def holder_that_alone_finds_no_room_loses_its_rank(cluster, a, b):
    """Its writes give ENOSPC, as under a quota of its own, while the disk has room and the standbys can write. Needs strace."""
    before, holder, calls = epochs(cluster), cluster.status()["ranks"][0]["pid"], "pwrite64,pwritev"
    inject = ["strace", "-fqqo/dev/null", f"-p{holder}", f"-etrace={calls}", f"-einject={calls}:error=ENOSPC"]
    with subprocess.Popen(inject) as tracer:
        assert soon(lambda: "TracerPid:\t0" not in Path(f"/proc/{holder}/status").read_text())
        time.sleep(0.5)
        job = subprocess.Popen(["sh", "-ec", "mkdir after; sync ."], cwd=a)
        has_ended = soon(lambda: job.poll() is not None)
        tracer.kill()
    after = epochs(cluster)
    return (
        has_ended and job.returncode == 0 and after != before,
        f"the job gave {job.returncode}; epochs {before}, {after}",
    )


@case("A222")
def evicted_mount_loses_no_unsynced_byte(cluster, a, b):
    """The writer is another process, since each child of this one would close its descriptor, and so commit."""
    data, (ours, theirs) = os.urandom(32 * MIB), multiprocessing.Pipe()

    def write():
        file = create(a / "f")
        sync(a)
        theirs.send(os.write(file, data[: 16 * MIB]))
        theirs.recv()
        theirs.send([error_of(os.write, file, data[16 * MIB :]), error_of(os.fsync, file)])

    multiprocessing.Process(target=write).start()
    assert ours.recv() == 16 * MIB
    time.sleep(1)
    evict(cluster, a)
    ours.send("go on")
    errors, is_whole = ours.recv(), (b / "f").read_bytes() == data
    return errors == [None, None] and is_whole, f"the errors are {errors}, and the file is whole: {is_whole}"
