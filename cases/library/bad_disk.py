"""A file that gives EIO for any read which touches some of its bytes, as one on a failing disk does."""

import contextlib
import ctypes
import errno
import multiprocessing
import os
import stat
import struct
import threading
import time

FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT = 2, 3, 14, 15, 26, 36
DIRECT_IO = 1


def make_unreadable(cluster, file, bad, before_reading=lambda: None):
    """The file becomes a link to a FUSE mount, which shows it with that range unreadable. Writers keep their descriptors."""
    original, mount = (cluster.folder / f"{kind}-{time.monotonic_ns()}" for kind in ("sound", "bad"))
    os.link(file, original), mount.touch()
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode={stat.S_IFREG:o},user_id=0,group_id=0".encode()
    assert ctypes.CDLL(None).mount(b"bad-disk", bytes(mount), b"fuse", 0, options) == 0
    multiprocessing.Process(target=serve, args=(device, original, bad, before_reading), daemon=True).start()
    os.close(device)
    cluster.undo.append(["umount", "--lazy", mount])
    link = mount.with_suffix(".link")
    link.symlink_to(mount), link.rename(file)


def make_silenceable(cluster, file):
    """Whoever reads the file waits while the event that this returns is clear."""
    (answers := multiprocessing.Event()).set()
    make_unreadable(cluster, file, range(0), answers.wait)
    return answers


def serve(device, original, bad, before_reading):
    file = os.open(original, os.O_RDONLY)

    def answer(operation, arguments):
        if operation == INIT:
            return struct.pack("<IIIIHHI", 7, 22, 0, 0, 0, 0, 4096)
        if operation == GETATTR:
            return struct.pack("<16xQQ44xII20x", 1, os.fstat(file).st_size, stat.S_IFREG | 0o400, 1)
        if operation == OPEN:
            return struct.pack("<QI4x", 0, DIRECT_IO)
        if operation == READ:
            before_reading()
            offset, length = struct.unpack_from("<8xQI", arguments)
            return errno.EIO if offset < bad.stop and bad.start < offset + length else os.pread(file, length, offset)
        return errno.ENOSYS

    def reply(operation, unique, arguments):
        result = answer(operation, arguments)
        error, body = (result, b"") if isinstance(result, int) else (0, result)
        with contextlib.suppress(OSError):
            os.write(device, struct.pack("<IiQ", 16 + len(body), -error, unique) + body)

    while True:
        try:
            request = os.read(device, 1 << 16)
            operation, unique = struct.unpack_from("<4xIQ", request)
            if operation not in (FORGET, INTERRUPT):
                threading.Thread(target=reply, args=(operation, unique, request[40:]), daemon=True).start()
        except OSError as error:
            if error.errno == errno.ENODEV:
                return
