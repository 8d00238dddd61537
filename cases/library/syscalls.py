"""System calls that Python lacks, and what a call gives."""

import ctypes
import errno
import mmap
import os
import struct
import subprocess

PLAIN_LIBC = ctypes.CDLL(None)


def is_misread(file, length=16384):
    """Whether one read fails or has zeros. Python's own would repeat it after EINTR."""
    buffer = ctypes.create_string_buffer(length)
    length = PLAIN_LIBC.pread(file, buffer, len(buffer), ctypes.c_long(0))
    return length < 0 or 0 in buffer.raw[:length]


def kernels_size(file):
    empty_path, dont_sync, size = 0x1000, 0x4000, 0x200
    found = ctypes.create_string_buffer(256)
    assert PLAIN_LIBC.statx(file, b"", empty_path | dont_sync, size, found) == 0
    return struct.unpack_from("Q", found, 40)[0]


LIBC = ctypes.CDLL(None, use_errno=True)


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def outcome(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


libc = ctypes.CDLL(None, use_errno=True)
NO_REPLACE, EXCHANGE = 1, 2


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def rename_with(flags, one, other):
    if libc.renameat2(-100, bytes(one), -100, bytes(other), flags):
        raise OSError(ctypes.get_errno(), "renameat2")


def exchange(one, other):
    rename_with(EXCHANGE, one, other)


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


def system_call(number, *arguments):
    result = LIBC.syscall(number, *(ctypes.c_long(it) if isinstance(it, int) else it for it in arguments))
    assert result >= 0, f"call {number} gave {os.strerror(ctypes.get_errno())}"
    return result


def ok_or_message(call, *arguments):
    try:
        call(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


def done_or_error(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "done"


def errno_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error.errno
    return None


def secret_memory():
    """None if this machine has none."""
    if (secret := libc.syscall(447, 0)) >= 0:
        os.ftruncate(secret, mmap.PAGESIZE)
        return mmap.mmap(secret, 0)


def copy_key(memory, key, copy):
    if memory is None:
        return True, "this machine has no secret memory"
    errors = [error_of(os.readv, key, [memory]), error_of(os.write, copy, memory)]
    return errors == [None, None], f"the read and the write gave {errors}"


def bind(source, target, *options):
    subprocess.run(["mount", "--bind", *options, source, target], check=True)
