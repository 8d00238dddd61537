"""A full store loses no store through a mapping. What cannot be held waits in the kernel."""

import mmap
import os
import signal
import subprocess

from full import leave_room, small_pool, soon, waits_for_room
from rig import MIB, case, create, fails, on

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
