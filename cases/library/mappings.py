"""Mapped files, and the race tester."""

import ctypes
import mmap
import os
import signal
import subprocess
import threading
import time

from library.rig import MIB, create
from library.syscalls import libc


def first_page_of(file):
    libc.mmap.restype = ctypes.c_void_p
    return libc.mmap(
        None, ctypes.c_size_t(4096), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0)
    )


def resident_mib(file):
    with mmap.mmap(file, 0) as mapping:
        states = ctypes.create_string_buffer(len(mapping) // mmap.PAGESIZE)
        address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
        assert ctypes.CDLL(None).mincore(ctypes.c_void_p(address), ctypes.c_size_t(len(mapping)), states) == 0
    return states.raw.count(1) * mmap.PAGESIZE // MIB


def read_into_a_mapping_while(cluster, a, b, act):
    """A direct read has pinned the mapping's pages, and its device, which is a paused mount, fills them only after `act`."""
    size, device = MIB // 4, cluster.mount("device")
    (b / "input").write_bytes(b"i" * size), (b / "output").write_bytes(bytes(size + 1))
    source, mapping = os.open(device / "input", os.O_RDONLY | os.O_DIRECT), mmap.mmap(create(a / "output"), size)
    cluster.mounts[device].send_signal(signal.SIGSTOP)
    (reading := threading.Thread(target=os.preadv, args=(source, [mapping], 0))).start()
    time.sleep(1)
    act()
    cluster.mounts[device].send_signal(signal.SIGCONT)
    reading.join(), mapping.flush()
    lost = size - (b / "output").read_bytes().count(b"i")
    return not lost, f"{lost} bytes were lost"


def writes_back_in_bulk(a, b, act):
    def requests():
        return int(os.getxattr(a, "system.rankfs.counters").split()[1].partition(b"=")[2])

    signal.signal(signal.SIGIO, signal.SIG_IGN)
    file, pages = create(a / "draft"), 4 * MIB // mmap.PAGESIZE
    os.ftruncate(file, 4 * MIB)
    with mmap.mmap(file, 0) as mapping, open(b / "draft", "rb") as other:
        mapping[:] = b"x" * 4 * MIB
        before = requests()
        act(file)
        sent, found = requests() - before, other.read().count(b"x")
    return (
        sent < pages and found == 4 * MIB,
        f"it took {sent} requests for {pages} pages, and another node found {found} bytes",
    )


def run_races(cluster, a, b, shape, seconds=5):
    words = [a, b, shape, "--seed", "1", "--seconds", str(seconds), "--round-ms", "500"]
    command = [cluster.binary.with_name("rankfs-races"), *words]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    return result.returncode == 0, result.stdout.strip()
