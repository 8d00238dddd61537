"""Callers of which `/proc` shows little, or the wrong thing: rings, and programs of 32 bits."""

import ctypes
import mmap
import os
import struct
import subprocess

from full import soon

LIBC = ctypes.CDLL(None, use_errno=True)
# Before a mount's command, in a debug build: every caller's system call is then as unknown as that of a program of 32 bits.
UNKNOWING = ["env", "RANKFS_BREACH=CallsAreUnknown"]
CALL_OF_32_BITS = r"""
enum { EXIT = 1, FORK = 2, WRITE = 4, OPEN = 5, WAITPID = 7, FTRUNCATE = 93, NANOSLEEP = 162, FCNTL64 = 221 };
enum { FGETXATTR = 231, IO_SETUP = 245, IO_SUBMIT = 248, PWRITEV2 = 379 };
long call(long, long, long, long, long, long, long);
__asm__(".text\ncall: push %ebx; push %esi; push %edi; push %ebp\n"
        "mov 20(%esp),%eax; mov 24(%esp),%ebx; mov 28(%esp),%ecx; mov 32(%esp),%edx\n"
        "mov 36(%esp),%esi; mov 40(%esp),%edi; mov 44(%esp),%ebp; int $0x80\n"
        "pop %ebp; pop %edi; pop %esi; pop %ebx; ret");
#define call3(number, a, b, c) call(number, (long)(a), (long)(b), (long)(c), 0, 0, 0)
"""


def program_of_32_bits(path, body):
    """It needs no C library of 32 bits. The body returns the exit status."""
    start = "__attribute__((force_align_arg_pointer)) void _start(void) { call3(EXIT, run(), 0, 0); }"
    words = ["cc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector", "-xc", "-", "-o", path]
    subprocess.run(words, input=f"{CALL_OF_32_BITS} static int run(void) {{ {body} }} {start}", text=True, check=True)
    return path


def mount_by(cluster, name, wrapper, *options):
    (path := cluster.folder / name).mkdir()
    cluster.mounts[path] = subprocess.Popen(
        [*wrapper, *cluster.command, "mount", "--foreground", path, *options],
        stderr=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )
    assert soon(path.is_mount, 120), "the mount did not start"
    return path


def system_call(number, *arguments):
    result = LIBC.syscall(number, *(ctypes.c_long(it) if isinstance(it, int) else it for it in arguments))
    assert result >= 0, f"call {number} gave {os.strerror(ctypes.get_errno())}"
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
