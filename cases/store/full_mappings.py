"""A full store loses no store through a mapping. What cannot be held waits in the kernel."""

import fcntl
import mmap
import os
import signal
import subprocess

from library.rig import MIB, case, create, fails, on
from library.space import OUTPUT, can_clean_up_after, input_outlives, leave_room, make_room, small_pool, waits_for_room
from library.waiting import soon

PAGE = mmap.PAGESIZE
# More than one user's share of a mount's buffers.
BEYOND_THE_BUFFERS = 160 * MIB


def start_storing(cluster, a, length, stores):
    """On a full store, a program maps the file `f` as `m`, and runs `stores`, in which `sync()` shrugs off errors."""
    program = f"""import contextlib, mmap, os
os.ftruncate(file := os.open('f', os.O_RDWR | os.O_CREAT), {length})
m = mmap.mmap(file, 0)
def sync():
    with contextlib.suppress(OSError): m.flush()
{stores}
os._exit(0)"""
    leave_room(cluster, 0)
    return subprocess.Popen(["python3", "-c", program], cwd=a)


def enlarge_pool(cluster):
    subprocess.run(["mount", "-o", "remount,size=512m", cluster.pool], check=True)


def lands(cluster, a, b, stores, expected):
    program = start_storing(cluster, a, len(expected), stores)
    assert soon(lambda: program.poll() is not None or waits_for_room(cluster), 120)
    enlarge_pool(cluster)
    status = program.wait(120)
    has_landed = soon(lambda: (b / "f").read_bytes() == expected)
    return status == 0 and has_landed, f"the program gave {status}, and its stores landed: {has_landed}"


@case("A313")
@on(small_pool)
def stores_beyond_the_buffers_outlast_an_exit(cluster, a, b):
    return lands(cluster, a, b, "m[:] = b'x' * len(m)", b"x" * BEYOND_THE_BUFFERS)


@case("A313")
@on(small_pool)
def stores_in_more_places_than_a_file_has_pieces_land(cluster, a, b):
    stores = f"for at in range(0, len(m), {4 * PAGE}): m[at : at + {2 * PAGE}] = b'x' * {2 * PAGE}\nsync()"
    return lands(cluster, a, b, stores, (b"x" * 2 * PAGE + bytes(2 * PAGE)) * 1200)


@case("A420")
@on(small_pool)
def close_stores_outlast_another_nodes_write_between_them(cluster, a, b):
    """As in an array of small numbers. The pause lets the other node be first to use the new room."""
    program = start_storing(cluster, a, 64 * PAGE, "m[::4] = b'x' * (len(m) // 4); sync()")
    assert soon(lambda: program.poll() is not None or waits_for_room(cluster), 120)
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    enlarge_pool(cluster)
    other = create(b / "f")
    assert soon(lambda: not fails(os.pwrite, other, b"y", 1))
    os.close(other)
    cluster.mounts[a].send_signal(signal.SIGCONT)
    has_landed = soon(lambda: (b / "f").read_bytes() == b"xy\0\0" + b"x\0\0\0" * (16 * PAGE - 1))
    return has_landed, f"the file begins with {(b / 'f').read_bytes()[:8]}"


@case("A421")
@on(small_pool)
def store_that_undoes_a_held_one_lands(cluster, a, b):
    stores = "m[:] = b'x' * len(m); sync(); m[1:] = bytes(len(m) - 1); sync()"
    return lands(cluster, a, b, stores, b"x" + bytes(MIB - 1))


@case("A313")
@on(small_pool)
def killed_program_whose_stores_wait_ends_when_its_file_is_removed(cluster, a, b):
    program = start_storing(cluster, a, BEYOND_THE_BUFFERS, "m[:] = b'x' * len(m); sync()")
    assert soon(lambda: waits_for_room(cluster), 120)
    program.kill()
    (b / "f").unlink()
    has_ended = soon(lambda: program.poll() is not None)
    return has_ended, f"it ended with no room: {has_ended}"


@case("A313")
@on(small_pool)
def nameless_file_never_shows_that_stores_were_dropped(cluster, a, b):
    stores = """os.unlink('f'); m[:] = b'x' * len(m); sync()
m.madvise(mmap.MADV_DONTNEED); os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
os._exit(m.find(bytes(1)) >= 0)"""
    status = start_storing(cluster, a, BEYOND_THE_BUFFERS, stores).wait(120)
    return status == -signal.SIGBUS, f"the program gave {status}"


# Python's own mappings keep a copy of their descriptor.
MAPS_AS_IN_C = """import ctypes, os
libc, file = ctypes.CDLL(None), os.open('output', os.O_RDWR | os.O_CREAT)
libc.mmap.restype = ctypes.c_void_p
def mapped(length): return ctypes.c_void_p(libc.mmap(None, length, 3, 1, file, ctypes.c_long(0)))
"""
STORES_ITS_OUTPUT = (
    f"{MAPS_AS_IN_C}os.ftruncate(file, {OUTPUT}); m = mapped({OUTPUT}); %s; ctypes.memset(m, 1, {OUTPUT})"
)


@case("A422")
@on(small_pool)
def program_that_exits_with_held_stores_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f'python3 -c "{STORES_ITS_OUTPUT % "pass"}"')


@case("A422")
@on(small_pool)
def program_that_stores_after_its_close_waits_for_room(cluster, a, b):
    return input_outlives(cluster, a, b, f'python3 -c "{STORES_ITS_OUTPUT % "os.close(file)"}"')


@case("A422")
@on(small_pool)
def program_that_fails_on_msync_after_its_close_does_not_wait(cluster, a, b):
    leave_room(cluster, 0)
    return can_clean_up_after(a, STORES_ITS_OUTPUT % "os.close(file)" + f"; exit(-libc.msync(m, {OUTPUT}, 4))")


@case("A422")
@on(small_pool)
def lock_is_kept_until_its_stores_have_room(cluster, a, b):
    stores = """import fcntl; fcntl.flock(lock := open('lock', 'w'), fcntl.LOCK_EX)
m[:] = b'x' * len(m); fcntl.flock(lock, fcntl.LOCK_UN)"""
    program = start_storing(cluster, a, OUTPUT, stores)
    assert soon(lambda: program.poll() is not None or waits_for_room(cluster), 120)
    is_kept = fails(fcntl.flock, other := create(b / "lock"), fcntl.LOCK_EX | fcntl.LOCK_NB)
    make_room(cluster)
    fcntl.flock(other, fcntl.LOCK_EX)
    is_whole = (b / "f").read_bytes() == b"x" * OUTPUT
    return is_kept and is_whole, f"it was kept: {is_kept}; its next owner found the stores: {is_whole}"


@case("B420")
@on(small_pool)
def held_stores_do_not_undo_another_nodes_truncation(cluster, a, b):
    os.ftruncate(file := create(a / "f"), OUTPUT)
    mapping = mmap.mmap(file, OUTPUT)
    leave_room(cluster, 0)
    mapping[:] = b"x" * OUTPUT
    assert fails(mapping.flush)
    os.truncate(b / "f", MIB + 5)
    make_room(cluster)
    assert soon(lambda: not fails(os.fsync, file))
    found = (b / "f").read_bytes()
    return found == b"x" * (MIB + 5), f"the file has {len(found)} bytes"


@case("B421")
@on(small_pool)
def write_over_a_dirty_page_is_refused_wholly_or_not_at_all(cluster, a, b):
    os.ftruncate(file := create(a / "f"), MIB)
    mapping = mmap.mmap(file, MIB)
    leave_room(cluster, 0)
    assert soon(lambda: fails(os.pwrite, file, bytes(1), 0))
    mapping[:8] = b"x" * 8
    expected = b"x" * 8 if fails(os.pwrite, file, b"yy", 3) else b"xxxyyxxx"
    make_room(cluster)
    assert soon(lambda: not fails(mapping.flush))
    found = (b / "f").read_bytes()[:8]
    return found == expected, f"the file begins with {found}, and should with {expected}"
