"""Reads and writes through io_uring and `io_submit`."""

import ctypes
import mmap
import os
import struct

from library.syscalls import libc, system_call
from library.waiting import soon

READ, WRITE = 0, 1


def submit(operation, file, length, offset):
    """One read or write by io_submit, which takes the kernel's path for io_uring too. Returns its count or negated error. For x86-64."""
    context, buffer, event, one = (
        ctypes.c_ulong(),
        ctypes.create_string_buffer(length),
        (ctypes.c_int64 * 4)(),
        ctypes.c_long(1),
    )
    block = ctypes.create_string_buffer(
        struct.pack("=QIIHhIQQqQII", 0, 0, 0, operation, 0, file, ctypes.addressof(buffer), length, offset, 0, 0, 0)
    )
    assert (
        libc.syscall(206, one, ctypes.byref(context)) == 0
        and libc.syscall(209, context, one, ctypes.byref(ctypes.pointer(block))) == 1
    )
    assert libc.syscall(208, context, one, one, event, None) == 1 and libc.syscall(207, context) == 0
    return event[2]


def submit_a_bad_buffer(file):
    libc.syscall(206, ctypes.c_long(1), ctypes.byref(context := ctypes.c_ulong()))
    block = ctypes.create_string_buffer(struct.pack("=QIIHhIQQqQII", 0, 0, 0, 1, 0, file, 4096, 4096, 0, 0, 0, 0))
    libc.syscall(209, context, ctypes.c_long(1), ctypes.byref(ctypes.pointer(block)))


def ring():
    context = ctypes.c_ulong()
    assert libc.syscall(206, ctypes.c_long(8), ctypes.byref(context)) == 0
    return context


WRITEV = 8


def address_of(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


def by_io_uring(operation, file, buffer, offset, flags=0, count=None):
    """One transfer on a ring of its own. Returns its count or negated error."""
    parameters = (ctypes.c_uint32 * 30)()
    ring = libc.syscall(425, 1, parameters)
    tail, results = parameters[11], parameters[25]
    with mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=0x10000000) as entry:
        entry[:32] = struct.pack(
            "=BBHiQQII",
            {READ: 22, WRITE: 23, WRITEV: 2}[operation],
            0,
            0,
            file,
            offset,
            address_of(buffer),
            count or len(buffer),
            flags,
        )
        struct.pack_into("=I", queues, tail, 1)
        assert libc.syscall(426, ring, 1, 1, 1, None, ctypes.c_size_t(0)) == 1
        [result] = struct.unpack_from("=i", queues, results + 8)
    os.close(ring)
    return result


class FullRing:
    """An io_uring that can link its operations, and has descriptors of its own."""

    OPENAT, READ, WRITE = 18, 22, 23

    def __init__(self):
        parameters = ctypes.create_string_buffer(120)
        self.fd = system_call(425, 8, parameters)
        self.sq, self.cq = struct.unpack_from("7I", parameters, 40), struct.unpack_from("6I", parameters, 80)
        self.rings, self.entries = mmap.mmap(self.fd, self.sq[6] + 32), mmap.mmap(self.fd, 512, offset=0x10000000)
        self.added = self.taken = 0
        system_call(427, self.fd, 2, (ctypes.c_int * 1)(-1), 1)

    def add(self, operation, fd, buffer, length=0, offset=0, flags=0, is_own=False, slot=0, links=False):
        index, address = self.added % 8, ctypes.addressof(buffer)
        struct.pack_into(
            "BBHiQQIIQHHIQQ",
            self.entries,
            64 * index,
            operation,
            is_own | links << 2,
            0,
            fd,
            offset,
            address,
            length,
            flags,
            0,
            0,
            0,
            slot,
            0,
            0,
        )
        struct.pack_into("I", self.rings, self.sq[6] + 4 * index, index)
        self.added += 1
        struct.pack_into("I", self.rings, self.sq[1], self.added)

    def enter(self, submit, wait):
        system_call(426, self.fd, submit, wait, 1, 0, 0)

    def take(self):
        """The next result or negated error, with no call of io_uring's."""
        assert soon(lambda: struct.unpack_from("I", self.rings, self.cq[1])[0] != self.taken, 120)
        [result] = struct.unpack_from("i", self.rings, self.cq[5] + 16 * (self.taken % 16) + 8)
        self.taken += 1
        struct.pack_into("I", self.rings, self.cq[0], self.taken)
        return result

    def do(self, operation, fd, data, **named):
        buffer = ctypes.create_string_buffer(data)
        self.add(operation, fd, buffer, **named), self.enter(1, 1)
        return self.take()
