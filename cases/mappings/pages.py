"""Shared mappings, and what else still goes through the kernel's page cache."""

import contextlib, ctypes, errno, fcntl, functools, itertools, mmap, random, signal, struct, sys, threading

from library.files import appender, shrinker
from library.mappings import first_page_of
from library.mounts import UNKNOWING, helper_below, helper_holder, keeper_of, own_mounts
from library.processes import end, side_by_side, start
from library.rig import *
from library.rings import READ, WRITE, WRITEV, address_of, by_io_uring, ring, submit, submit_a_bad_buffer
from library.servers import read_back_lost_writes, servers
from library.space import small_data_pool
from library.syscalls import libc
from library.waiting import soon


@case("B86")
def bad_buffer_after_a_look_for_capabilities_truncates(cluster, a, b):
    """A program asks for a file's capabilities, as the kernel does before a truncation. Its next write is asynchronous, and fails. Another node's bytes must stay."""
    ours = os.open(a / "f", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    libc.fgetxattr(ours, b"security.capability", None, ctypes.c_size_t(0))
    other = os.open(b / "f", os.O_WRONLY)
    os.write(other, b"b" * 100), os.fsync(other)
    submit_a_bad_buffer(ours)
    kept = len((b / "f").read_bytes())
    return kept == 100, f"{kept} of the other node's 100 bytes were left"


@case("B86")
def a_workers_look_and_failed_write_truncate(cluster, a, b):
    """One worker of io_uring makes both the look and the write."""
    parameters, name = (ctypes.c_uint32 * 30)(), ctypes.create_string_buffer(b"security.capability")
    ring, ours = libc.syscall(425, 1, parameters), os.open(a / "f", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    queues, entry = mmap.mmap(ring, 4096), mmap.mmap(ring, 64, offset=0x10000000)

    def in_a_worker(nth, operation, address, length):
        entry[:32] = struct.pack("=BBHiQQII", operation, 16, 0, ours, 0, address, length, 0)
        struct.pack_into("=I", queues, parameters[11], nth)
        assert libc.syscall(426, ring, 1, nth, 1, None, ctypes.c_size_t(0)) == 1

    in_a_worker(1, 43, ctypes.addressof(name), 0)
    with open(b / "f", "r+b") as other:
        other.write(b"b" * 100)
    in_a_worker(2, 23, 4096, 4096)
    kept = len((b / "f").read_bytes())
    return kept == 100, f"{kept} of the other node's 100 bytes were left"


@case("B1")
def bad_buffer_after_an_open_that_truncates(cluster, a, b):
    """The kernel looks for capabilities after an open with O_TRUNC, as it does before an ftruncate. That must not pass for one. A real one must work."""
    (a / "f").write_bytes(b"old")
    ours = os.open(a / "f", os.O_RDWR | os.O_TRUNC | os.O_DIRECT)
    other = os.open(b / "f", os.O_WRONLY)
    os.write(other, b"b" * 100), os.fsync(other)
    submit_a_bad_buffer(ours)
    kept = len((b / "f").read_bytes())
    os.ftruncate(os.open(a / "f", os.O_RDWR | os.O_TRUNC), 7)
    size = (b / "f").stat().st_size
    return (kept, size) == (
        100,
        7,
    ), f"{kept} of the other node's 100 bytes were left, and a truncation to 7 gave {size}"


@case("B2")
def two_nodes_store_into_one_page(cluster, a, b):
    """Two nodes map one page, and store to every other byte of it in turn. Then each stores to a few places, and both write back at once."""
    (a / "f").write_bytes(bytes(8192))
    maps = [mmap.mmap(create(mount / "f"), 8192) for mount in (a, b)]
    for node, mapping in enumerate(maps):
        mapping[node:4096:2] = b"ab"[node : node + 1] * 2048
    [mapping.flush() for mapping in maps]
    for node, mapping in enumerate(maps):
        mapping[4096 + node : 4116 : 2] = b"ab"[node : node + 1] * 10
    threads = [threading.Thread(target=mapping.close) for mapping in maps]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    wrong = sum(one != other for one, other in zip((b / "f").read_bytes(), b"ab" * 2058))
    return not wrong, f"{wrong} of 4116 stored bytes were undone"


@case("B2")
def a_mapping_outgrows_the_originals_that_are_kept(cluster, a, b):
    """A job stores a byte, and reads 320 MiB more of its mapping. Another node writes beside that byte, and the job stores again. All three must stay."""
    (a / "f").write_bytes(b"-" * 320 * MIB)
    with mmap.mmap(create(a / "f"), 0) as mapping:
        mapping[0:1] = b"A"
        assert mapping.find(b"?", 0) == -1
        other = create(b / "f")
        os.pwrite(other, b"B", 1), os.fsync(other)
        mapping[2:3] = b"C"
    seen = os.pread(create(b / "f"), 4, 0)
    return seen == b"ABC-", f"the file begins with {seen}"


@case("B9")
def a_write_at_the_end_hides_anothers_bytes_from_a_mapping(cluster, a, b):
    """Two mounts extend one file in turn. The first has had its last page mapped all along, and must see no zeros there."""
    first, second = create(a / "f"), create(b / "f")
    os.pwrite(first, b"a" * 100, 0), os.fsync(first)
    libc.mmap.restype = ctypes.c_void_p
    page = libc.mmap(None, ctypes.c_size_t(4096), mmap.PROT_READ, mmap.MAP_SHARED, first, ctypes.c_long(0))
    assert ctypes.string_at(page, 100) == b"a" * 100
    os.pwrite(second, b"b" * 4900, 100), os.fsync(second)
    os.pwrite(first, b"c" * 100, 5000), os.fsync(first)
    zeros = ctypes.string_at(page, 4096).count(0)
    return not zeros, f"{zeros} of the other mount's bytes are zeros in the mapping"


@case("B13")
@on(own_mounts)
def moved_mount_sends_wrong_lengths(cluster, a, b):
    """A mount is moved. Another node extends a file that is open there. After a lock, sendfile, which ends at the kernel's size, must give all of it."""
    (a / "f").write_bytes(b"x" * 100), (moved := cluster.folder / "moved").mkdir()
    subprocess.run(["mount", "--move", b, moved], check=True), cluster.undo.append(["umount", "-l", moved])
    file = os.open(moved / "f", os.O_RDONLY)
    os.truncate(a / "f", 3000), fcntl.flock(file, fcntl.LOCK_SH)
    sent = os.sendfile(os.open("/dev/null", os.O_WRONLY), file, 0, 4096)
    return sent == 3000, f"{sent} of 3000 bytes were sent"


@case("B21")
def a_read_into_a_mapping_is_lost(cluster, a, b):
    """A worker reads its input straight into a shared mapping of the output, while others map that output too. All that it read must be stored."""
    (a / "input").write_bytes(b"i" * 16 * MIB), (a / "output").write_bytes(bytes(16 * MIB))

    def map_again():
        while True:
            with open(a / "output", "r+b") as output:
                mmap.mmap(output.fileno(), 0).close()

    neighbour = start(map_again)
    with (
        mmap.mmap(create(a / "output"), 0) as mapping,
        open(a / "input", "rb", buffering=0) as source,
        memoryview(mapping) as view,
    ):
        for at in range(0, 8 * MIB, 256 << 10):
            assert source.readinto(view[at : at + (256 << 10)]) == 256 << 10
        assert source.readinto(view[8 * MIB : 12 * MIB]) == 4 * MIB
        assert os.preadv(source.fileno(), [view[14 * MIB :], view[12 * MIB : 14 * MIB]], 0) == 4 * MIB
    neighbour.kill(), neighbour.join()
    lost = (b / "output").read_bytes().count(0)
    return not lost, f"{lost} of {16 * MIB} bytes were lost"


def mount_under(cluster, *wrapper):
    """A third mount, whose process is started by that command."""
    command, cluster.command = cluster.command, [*wrapper, *cluster.command]
    try:
        return cluster.mount("c")
    finally:
        cluster.command = command


lasting_ring = functools.cache(ring)


def read_by_ring(context, file, view, offset):
    address, event, one = address_of(view), (ctypes.c_int64 * 4)(), ctypes.c_long(1)
    block = ctypes.create_string_buffer(
        struct.pack("=QIIHhIQQqQII", 0, 0, 0, READ, 0, file, address, len(view), offset, 0, 0, 0)
    )
    assert (
        libc.syscall(209, context, one, ctypes.byref(ctypes.pointer(block))) == 1
        and libc.syscall(208, context, one, one, event, None) == 1
    )
    return event[2]


def read_plainly(file, view, offset):
    return os.preadv(file, [view], offset)


def read_into_output(other, output, open_input, read):
    """Reads an input into the mapped output, which a neighbour maps again and again. `other` is a mount that does neither."""
    (other / "input").write_bytes(b"i" * 8 * MIB), (other / "output").write_bytes(bytes(8 * MIB))

    def map_again():
        while True:
            with open(output, "r+b") as file:
                mmap.mmap(file.fileno(), 0).close()

    neighbour = start(map_again)
    with mmap.mmap(create(output), 0) as mapping, memoryview(mapping) as view:
        source = open_input()
        for at in range(0, 8 * MIB, 256 << 10):
            assert read(source, view[at : at + (256 << 10)], at) == 256 << 10
    neighbour.kill(), neighbour.join()
    lost = (other / "output").read_bytes().count(0)
    return not lost, f"{lost} of {8 * MIB} bytes were lost"


@case("B21")
def an_unseen_read_into_a_mapping_is_lost(cluster, a, b):
    """The same on a mount that cannot read its callers' calls."""
    c = mount_under(cluster, *UNKNOWING)
    return read_into_output(b, c / "output", lambda: os.open(c / "input", os.O_RDONLY), read_plainly)


@case("B21")
def an_asynchronous_read_into_a_mapping_is_lost(cluster, a, b):
    """The same by io_submit."""
    context = ring()
    return read_into_output(
        b, a / "output", lambda: os.open(a / "input", os.O_RDONLY), lambda *call: read_by_ring(context, *call)
    )


@case("B21")
def a_read_into_another_mounts_mapping_is_lost(cluster, a, b):
    """The same with the input on one of a node's mounts, and the output on another."""
    c = cluster.mount("c")
    return read_into_output(b, a / "output", lambda: os.open(c / "input", os.O_RDONLY), read_plainly)


@case("B21")
def a_read_into_a_mapping_by_a_later_ring_is_lost(cluster, a, b):
    """The same by io_submit, in a program that opens its input before it sets its ring up."""

    def read(opened, view, offset):
        return read_by_ring(opened[1], opened[0], view, offset)

    return read_into_output(b, a / "output", lambda: (os.open(a / "input", os.O_RDONLY), ring()), read)


@case("B21")
def a_read_into_another_mounts_later_mapping_is_lost(cluster, a, b):
    """The same with the input on one of a node's mounts, in a program that opens it before it maps its output on another."""
    (b / "input").touch()
    source = os.open(cluster.mount("c") / "input", os.O_RDONLY)
    return read_into_output(b, a / "output", lambda: source, read_plainly)


@case("B32")
def a_read_into_a_mapping_that_another_user_opened_is_lost(cluster, a, b):
    """As B21, where one ordinary user has opened the output and handed it to another."""
    (b / "input").write_bytes(b"i" * 8 * MIB), (b / "output").write_bytes(bytes(8 * MIB)), (b / "output").chmod(0o666)

    def work():
        os.seteuid(1234)
        output = create(a / "output")
        os.seteuid(0), become(1235)

        def map_again():
            while True:
                mmap.mmap(output, 0).close()

        threading.Thread(target=map_again, daemon=True).start()
        with (
            mmap.mmap(output, 0) as mapping,
            memoryview(mapping) as view,
            open(a / "input", "rb", buffering=0) as source,
        ):
            for at in range(0, 8 * MIB, 256 << 10):
                source.readinto(view[at : at + (256 << 10)])

    start(work).join()
    lost = (b / "output").read_bytes().count(0)
    return not lost, f"{lost} of {8 * MIB} bytes were lost"


@case("B32")
def a_read_into_a_mapping_that_has_moved_is_lost(cluster, a, b):
    """A program reads, and moves its mapped output by mremap. Then it reads into that, and the read waits for the servers while a neighbour maps the output."""
    (b / "input").write_bytes(b"i" * 4096), (b / "output").write_bytes(bytes(4096))
    libc.mmap.restype = libc.mremap.restype = ctypes.c_void_p
    page, stopped = ctypes.c_size_t(4096), servers(cluster)
    source, output = os.open(a / "input", os.O_RDONLY), create(a / "output")
    old, new = (
        libc.mmap(None, page, mmap.PROT_READ | mmap.PROT_WRITE, flags, file, ctypes.c_long(0))
        for flags, file in [(mmap.MAP_SHARED, output), (mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)]
    )
    ctypes.string_at(old, 1), (a / "other").write_bytes(b"o"), (a / "other").read_bytes()
    assert libc.mremap(ctypes.c_void_p(old), page, page, 3, ctypes.c_void_p(new)) == new
    [os.kill(pid, signal.SIGSTOP) for pid in stopped]
    threading.Timer(0.5, libc.mmap, [None, page, mmap.PROT_READ, mmap.MAP_SHARED, output, ctypes.c_long(0)]).start()
    threading.Timer(1, lambda: [os.kill(pid, signal.SIGCONT) for pid in stopped]).start()
    assert libc.read(source, ctypes.c_void_p(new), page) == 4096
    os.fsync(output)
    lost = (b / "output").read_bytes().count(0)
    return not lost, f"{lost} of 4096 bytes were lost"


def submit_all(*transfers):
    """One io_submit of several (operation, file, buffer, offset, flags). Returns their counts."""
    count, context, events = ctypes.c_long(len(transfers)), lasting_ring(), (ctypes.c_int64 * (4 * len(transfers)))()
    blocks = [
        ctypes.create_string_buffer(
            struct.pack(
                "=QIIHhIQQqQII",
                0,
                0,
                flags,
                operation,
                0,
                file,
                address_of(buffer),
                len(buffer) // (16 if operation == WRITEV else 1),
                offset,
                0,
                0,
                0,
            )
        )
        for operation, file, buffer, offset, flags in transfers
    ]
    assert libc.syscall(209, context, count, (ctypes.c_void_p * len(blocks))(*map(ctypes.addressof, blocks))) == len(
        blocks
    )
    assert libc.syscall(208, context, count, count, events, None) == len(blocks)
    return events[2::4]


@case("B21")
def several_reads_of_one_submission_into_a_mapping_are_lost(cluster, a, b):
    """The same by a later ring, with two halves in each io_submit, and a read of another file at the same offset between them."""
    (a / "zeros").write_bytes(bytes(8 * MIB))

    def read(files, view, offset):
        half, aside = len(view) // 2, bytearray(len(view))
        counts = submit_all(
            (READ, files[0], view[half:], offset + half, 0),
            (READ, files[1], aside, offset, 0),
            (READ, files[0], view[:half], offset, 0),
        )
        return sum(counts) - len(aside)

    return read_into_output(
        b, a / "output", lambda: [os.open(a / name, os.O_RDONLY) for name in ("input", "zeros")], read
    )


@case("B21")
def a_read_into_a_mapping_by_a_later_io_uring_is_lost(cluster, a, b):
    """The same by io_uring, whose transfers no other process can see."""
    return read_into_output(
        b, a / "output", lambda: os.open(a / "input", os.O_RDONLY), lambda *call: by_io_uring(READ, *call)
    )


class Ring:
    """An io_uring of eight entries that lasts for several transfers."""

    READV, WRITEV, TIMEOUT, READ, PROVIDE_BUFFERS = 1, 2, 11, 22, 31
    HARDLINK, BUFFER_SELECT = 8, 32

    def __init__(self):
        self.parameters, self.added, self.taken = (ctypes.c_uint32 * 30)(), 0, 0
        self.file = libc.syscall(425, 8, self.parameters)
        self.queues, self.entries = mmap.mmap(self.file, 4096), mmap.mmap(self.file, 8 * 64, offset=0x10000000)

    @staticmethod
    def is_possible():
        file = libc.syscall(425, 1, (ctypes.c_uint32 * 30)())
        return file >= 0 and not os.close(file)

    def submit(self, *entries, wait=1):
        """Each entry is an operation, its options, a file, an address and a length. Returns the next `wait` results."""
        tail, head, results, order = (self.parameters[n] for n in (11, 20, 25, 16))
        for operation, options, file, address, length in entries:
            struct.pack_into("=BBHiQQI", self.entries, 64 * self.added, operation, options, 0, file, 0, address, length)
            struct.pack_into("=I", self.queues, order + 4 * self.added, self.added)
            self.added += 1
        struct.pack_into("=I", self.queues, tail, self.added)
        assert libc.syscall(426, self.file, len(entries), wait, 1, None, ctypes.c_size_t(0)) == len(entries)
        self.taken += wait
        struct.pack_into("=I", self.queues, head, self.taken)
        return [
            struct.unpack_from("=i", self.queues, results + 16 * n + 8)[0] for n in range(self.taken - wait, self.taken)
        ]


@case("B79")
def a_reused_iovec_sends_a_read_into_a_mapping(cluster, a, b):
    """A readv into a buffer is linked behind a timeout. Once it is submitted, its iovec is used again, for a writev from a mapping."""
    if not Ring.is_possible():
        raise AssertionError("this machine has no io_uring")
    (a / "input").write_bytes(b"i" * 100), (a / "output").write_bytes(b"o" * 100)
    source, buffer, mapping = os.open(a / "input", os.O_RDONLY), bytearray(100), mmap.mmap(create(a / "output"), 0)
    it, pause, vector = Ring(), (ctypes.c_long * 2)(0, 200_000_000), (ctypes.c_ulong * 2)(address_of(buffer), 100)
    assert mapping[:1] == b"o"
    it.submit(
        (it.TIMEOUT, it.HARDLINK, -1, ctypes.addressof(pause), 1),
        (it.READV, 0, source, ctypes.addressof(vector), 1),
        wait=0,
    )
    vector[0] = address_of(mapping)
    results = it.submit((it.WRITEV, 0, os.open("/dev/null", os.O_WRONLY), ctypes.addressof(vector), 1), wait=3)
    assert buffer == b"i" * 100, results
    kept = (b / "output").read_bytes().count(b"o")
    return kept == 100, f"{kept} of the output's 100 bytes were kept, though nothing stored to it"


@case("B79")
def a_read_with_a_provided_buffer_repeats_an_old_read(cluster, a, b):
    """A program reads its input into a mapping, changes it there and syncs. It then reads the input again, into a buffer that the ring picks."""
    if not Ring.is_possible():
        raise AssertionError("this machine has no io_uring")
    (a / "input").write_bytes(b"i" * 100), (a / "output").write_bytes(b"-" * 100)
    source, buffer, mapping = os.open(a / "input", os.O_RDONLY), bytearray(100), mmap.mmap(create(a / "output"), 0)
    it = Ring()
    it.submit((it.READ, 0, source, address_of(mapping), 100))
    mapping[:] = b"o" * 100
    mapping.flush()
    it.submit((it.PROVIDE_BUFFERS, 0, 1, address_of(buffer), 100))
    assert it.submit((it.READ, it.BUFFER_SELECT, source, 0, 0)) == [100] and buffer == b"i" * 100
    kept = (b / "output").read_bytes().count(b"o")
    return kept == 100, f"{kept} of the output's 100 synced bytes were kept"


@case("B22")
def asynchronous_followers_of_an_empty_log_get_nothing(cluster, a, b):
    """A program opens an empty log, sets a ring up, and opens another. Another node writes to both. The program must get that, with no stat or lock."""
    (a / "0").touch(), (a / "1").touch()
    first, context, second = os.open(a / "0", os.O_RDONLY), ring(), os.open(a / "1", os.O_RDONLY)
    (b / "0").write_bytes(b"b" * 10), (b / "1").write_bytes(b"b" * 10)
    at_once, end = read_by_ring(context, second, bytearray(100), 0), time.monotonic() + 30
    while not (later := read_by_ring(context, first, bytearray(100), 0)) and time.monotonic() < end:
        time.sleep(0.1)
    return (later, at_once) == (10, 10), f"it got {later} and {at_once} of their 10 bytes"


@case("B23")
def unseen_truncations_are_refused(cluster, a, b):
    """On a mount that cannot read its callers' calls, one process truncates a file, twice to each size, while another sets its mode. No truncation may fail."""
    file = create(mount_under(cluster, *UNKNOWING) / "f")

    def set_modes():
        while True:
            os.fchmod(file, 0o644)

    neighbour = start(set_modes)
    refused = sum(fails(os.ftruncate, file, size) for size in range(1, 151) for _ in range(2))
    neighbour.kill(), neighbour.join()
    return not refused, f"{refused} of 300 truncations were refused"


@case("B33")
def an_unseen_look_lets_a_failed_write_truncate(cluster, a, b):
    """On a mount that cannot read its callers' calls, a program asks for the length of a file's capabilities. Later another's write fails. Another node's bytes must stay."""
    c = mount_under(cluster, *UNKNOWING)
    ours, theirs = os.open(c / "f", os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o644), create(b / "f")
    start(libc.fgetxattr, ours, b"security.capability", None, ctypes.c_size_t(0)).join()
    os.write(theirs, b"b" * 100), os.fsync(theirs)
    block = ctypes.create_string_buffer(struct.pack("=QIIHhIQQqQII", 0, 0, 0, WRITE, 0, ours, 4096, 4096, 0, 0, 0, 0))
    libc.syscall(209, ring(), ctypes.c_long(1), ctypes.byref(ctypes.pointer(block)))
    kept = len((b / "f").read_bytes())
    return kept == 100, f"{kept} of the other node's 100 bytes were left"


@case("B33")
def an_unseen_truncation_to_the_old_size_is_refused(cluster, a, b):
    """On such a mount a program has an empty file open. Another node writes to it, and the program empties it. That must work."""
    ours, theirs = create(mount_under(cluster, *UNKNOWING) / "f"), create(b / "f")
    os.write(theirs, b"b" * 100), os.fsync(theirs), os.ftruncate(ours, 0)
    kept = len((b / "f").read_bytes())
    return not kept, f"{kept} bytes were left"


@case("B2")
def dense_stores_at_one_moment_undo_each_other(cluster, a, b):
    """Two nodes store to every other byte of a page, and write it back at the same moment. In 50 rounds no byte should be undone."""
    (a / "f").write_bytes(bytes(4096))
    for value in range(1, 51):
        maps = [mmap.mmap(create(mount / "f"), 4096) for mount in (a, b)]
        for node, mapping in enumerate(maps):
            mapping[node::2] = bytes([value]) * 2048
        threads = [threading.Thread(target=mapping.close) for mapping in maps]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        if undone := 4096 - (b / "f").read_bytes().count(value):
            return False, f"{undone} bytes were undone in round {value}"
    return True, "no byte was undone"


@case("B2")
def dense_stores_undo_a_write_between_them(cluster, a, b):
    """One node stores to every other byte of two pages, across the end of a chunk, and syncs, again and again. Another writes and syncs bytes between those."""
    (a / "f").write_bytes(bytes(8 * MIB))
    first, stop = 4 * MIB - 4096, multiprocessing.Event()

    def store():
        with mmap.mmap(create(a / "f"), 8192, offset=first) as mapping:
            while not stop.is_set():
                mapping[::2] = bytes([mapping[0] % 250 + 1]) * 4096
                mapping.flush()
            mapping[::2] = b"\xff" * 4096

    storer, file = start(store), create(b / "f")
    for at in range(1, 8192, 40):
        os.pwrite(file, b"w", first + at), os.fsync(file)
    stop.set(), storer.join()
    found = (b / "f").read_bytes()[first : first + 8192]
    written, stored = found[1::40].count(b"w"), found[::2].count(255)
    return (written, stored) == (
        205,
        4096,
    ), f"{written} of 205 written bytes and {stored} of 4096 stored ones are there"


@case("B24")
def a_store_of_a_stale_pages_own_value_is_lost(cluster, a, b):
    """One node has a flag mapped. Another sets it and syncs. With no lock or open, the first clears it and syncs. It should be clear."""
    (a / "f").write_bytes(b"0")
    with mmap.mmap(create(a / "f"), 1) as mapping:
        assert mapping[:] == b"0"
        os.pwrite(other := create(b / "f"), b"1", 0), os.fsync(other)
        mapping[:] = b"0"
        mapping.flush()
    flag = (b / "f").read_bytes()
    return flag == b"0", f"the flag is {flag}"


@case("B8")
@by_hand
def sendfile_beside_a_truncation_shows_zeros(cluster, a, b):
    """A file of x's is written to 200,000 bytes and cut back, again and again. Copies of it by sendfile, which goes through the page cache, should have no zeros."""

    def copier(mount):
        file = os.open(mount / "file", os.O_RDONLY)
        while True:
            with open(os.memfd_create("copy"), "rb") as copy:
                os.sendfile(copy.fileno(), file, 0, MIB)
                yield 0 in os.pread(copy.fileno(), MIB, 0)

    (a / "file").write_bytes(b"x" * 8192)
    wrong, copies = side_by_side(15, shrinker(a / "file"), *[functools.partial(copier, mount) for mount in (a, a, b)])
    return not wrong, f"{wrong} of {copies} copies had zeros"


@case("B22")
def an_asynchronous_follower_stops_at_the_old_end(cluster, a, b):
    """A program reads a log to its end by io_submit, and another node adds to it. Within 7 s the program should get that, with no stat or lock."""
    (a / "f").write_bytes(b"a" * 10)
    log = os.open(a / "f", os.O_RDONLY)
    assert submit(READ, log, 100, 0) == 10
    with open(b / "f", "ab") as other:
        other.write(b"b" * 10)
    end = time.monotonic() + 7
    while not (count := submit(READ, log, 100, 10)) and time.monotonic() < end:
        time.sleep(0.1)
    return count == 10, f"the follower got {count} of the 10 new bytes"


@case("B5")
def appends_by_flag_that_are_not_synced(cluster, a, b):
    """Two nodes append lines with RWF_APPEND while the file is still empty for both, and only then close it. All must be there."""
    files = [(b"a", create(a / "f")), (b"b", create(b / "f"))]
    for n in range(3):
        for node, file in files:
            os.pwritev(file, [b"%s%d\n" % (node, n)], 0, os.RWF_APPEND)
    [os.close(file) for _, file in files]
    lines = sorted((b / "f").read_bytes().split())
    return lines == [b"a0", b"a1", b"a2", b"b0", b"b1", b"b2"], f"the file has {lines}"


@case("B5")
def asynchronous_append_by_flag_overwrites(cluster, a, b):
    """The same by io_submit, after another node has appended and synced."""
    ours, theirs = create(a / "f"), create(b / "f")
    os.write(theirs, b"theirs\n"), os.fsync(theirs)
    line, one = ctypes.create_string_buffer(b"ours\n"), ctypes.c_long(1)
    libc.syscall(206, one, ctypes.byref(context := ctypes.c_ulong()))
    block = ctypes.create_string_buffer(
        struct.pack("=QIIHhIQQqQII", 0, 0, os.RWF_APPEND, WRITE, 0, ours, ctypes.addressof(line), 5, 0, 0, 0, 0)
    )
    assert libc.syscall(209, context, one, ctypes.byref(ctypes.pointer(block))) == 1
    os.fsync(ours)
    log = (b / "f").read_bytes()
    return log == b"theirs\nours\n", f"the file has {log}"


@case("B5")
def one_submission_appends_and_overwrites(cluster, a, b):
    """One io_submit has a write at the end that this node knows, an append by flag, and a write to another file. Another node has appended meanwhile."""
    ours, aside, theirs = create(a / "f"), create(a / "g"), create(b / "f")
    os.write(theirs, b"theirs\n"), os.fsync(theirs)
    submit_all(
        (WRITE, aside, bytearray(b"TH"), 0, os.RWF_APPEND),
        (WRITE, ours, bytearray(b"TH"), 0, 0),
        (WRITE, ours, bytearray(b"ours\n"), 0, os.RWF_APPEND),
    )
    os.fsync(ours)
    log = (b / "f").read_bytes()
    return log == b"THeirs\nours\n", f"the file has {log}"


@case("B5")
def append_by_flag_through_io_uring_overwrites(cluster, a, b):
    """The same append by io_uring, whose flags no other process can see. It may be refused until its node knows the size."""
    ours, theirs = create(a / "f"), create(b / "f")
    os.write(theirs, b"theirs\n"), os.fsync(theirs)
    if (count := by_io_uring(WRITE, ours, bytearray(b"ours\n"), 0, os.RWF_APPEND)) == -errno.EAGAIN:
        os.fstat(ours)
        count = by_io_uring(WRITE, ours, bytearray(b"ours\n"), 0, os.RWF_APPEND)
    assert count == 5
    os.fsync(ours)
    log = (b / "f").read_bytes()
    return log == b"theirs\nours\n", f"the file has {log}"


def torn_appends(a, b, append):
    """append(file, buffers) writes 300 buffers of 100 bytes. Meanwhile others on its node, and on another, commit."""

    def write_beside():
        file, committer = os.open(b / "log", os.O_WRONLY | os.O_APPEND), os.open(a / "log", os.O_RDONLY)
        while True:
            os.pread(committer, 1, 0), os.write(file, b"-"), os.fsync(file)

    file, part = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), bytearray(b"x" * 100)
    neighbours = [start(write_beside) for _ in range(2)]
    for _ in range(200):
        assert append(file, bytearray(struct.pack("=QQ", address_of(part), 100) * 300)) == 30_000
    os.close(file), [(neighbour.kill(), neighbour.join()) for neighbour in neighbours]
    torn = sum(len(run) % 30_000 != 0 for run in (b / "log").read_bytes().split(b"-"))
    return not torn, f"{torn} runs of the 200 appends were not whole"


@case("B12")
def appends_by_io_submit_are_torn(cluster, a, b):
    return torn_appends(a, b, lambda file, buffers: submit_all((WRITEV, file, buffers, 0, 0))[0])


@case("B12")
def appends_by_io_uring_are_torn(cluster, a, b):
    return torn_appends(a, b, lambda file, buffers: by_io_uring(WRITEV, file, buffers, 0, count=300))


@case("B12")
def an_append_that_meets_a_bad_address_keeps_its_first_part(cluster, a, b):
    """A writev of 300 buffers stops at a bad one, after the kernel has sent 256. What it says that it wrote must be in the file, before the next append."""
    file, data = (
        os.open(a / "f", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
        ctypes.create_string_buffer(b"x" * 100),
    )
    buffers = struct.pack("=QQ", ctypes.addressof(data), 100) * 256 + struct.pack("=QQ", 4096, 100) * 44
    written = [libc.writev(file, buffers, 300), os.write(file, b"y"), libc.writev(file, buffers, 300)]
    os.close(file)
    log = (b / "f").read_bytes()
    return log == b"x" * written[0] + b"y" + b"x" * written[
        2
    ], f"the calls wrote {written}, and the file has {len(log)} bytes"


@case("B2")
def stores_writes_holes_and_truncations_match_a_model(cluster, a, b):
    """One file stays mapped while it is stored to, written, punched and resized at random. Its mapping, reads and the other mount must agree with a model."""
    choose, file, model, most = random.Random(1), create(a / "f"), bytearray(), 40_000
    libc.mmap.restype = ctypes.c_void_p
    mapped = libc.mmap(
        None, ctypes.c_size_t(most), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0)
    )
    for step in range(1500):
        kind, at = (
            choose.choice(["store", "store", "store", "write", "punch", "resize", "look", "sync"]),
            choose.randrange(most // 2),
        )
        data = bytes(choose.choices(b"\0\0\1\2", k=choose.choice([1, 30, 5000])))
        inside = data[: max(0, len(model) - at)]
        if kind == "store":
            ctypes.memmove(mapped + at, inside, len(inside))
            model[at : at + len(inside)] = inside
        elif kind == "write":
            os.pwrite(file, data, at), model.extend(bytes(max(0, at - len(model))))
            model[at : at + len(data)] = data
        elif kind == "punch":
            assert libc.fallocate(file, 3, ctypes.c_long(at), ctypes.c_long(len(data))) == 0
            model[at : at + len(inside)] = bytes(len(inside))
        elif kind == "resize":
            os.ftruncate(file, at)
            model = model[:at].ljust(at, b"\0")
        elif kind == "look" and ctypes.string_at(mapped, len(model)) != model:
            return False, f"the mapping differs at step {step}"
        elif kind == "sync" and (os.fsync(file), os.pread(file, most, 0), (b / "f").read_bytes()) != (
            None,
            model,
            model,
        ):
            return False, f"the file differs at step {step}"
    return True, "all 1,500 steps agreed"


@case("B25")
def a_second_write_back_zeroes_anothers_append(cluster, a, b):
    """A job maps a header. Another node appends to it, and syncs. The job stores, syncs, stores again and looks at the size. The append must stay."""
    (a / "f").write_bytes(b"a" * 100)
    with mmap.mmap(file := create(a / "f"), 100) as mapping:
        os.pwrite(other := create(b / "f"), b"b" * 50, 100), os.fsync(other)
        mapping[0:1] = b"A"
        mapping.flush()
        mapping[1:2] = b"A"
        os.fstat(file)
    found = (b / "f").read_bytes()
    return found == b"AA" + b"a" * 98 + b"b" * 50, f"{found.count(0)} of the 50 appended bytes are zeros"


@case("B6")
@by_hand
def mapped_followers_of_a_log_read_zeros(cluster, a, b):
    """Programs on one node have a log mapped, and read as far as fstat says. Another node appends. They should get no zero, and no SIGBUS."""

    def follower():
        file, done, (source, sink) = os.open(b / "log", os.O_RDONLY), 0, os.pipe()
        libc.mmap.restype = ctypes.c_void_p
        log = libc.mmap(None, ctypes.c_size_t(1 << 30), mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
        while True:
            if length := min(os.fstat(file).st_size - done, 4096):
                # The kernel copies it, so that a bad page is an error and not a signal.
                copied = libc.write(sink, ctypes.c_void_p(log + done), ctypes.c_size_t(length))
                yield copied < 0 or 0 in os.read(source, copied)
                done += length

    (a / "log").write_bytes(b"x")
    wrong, looks = side_by_side(10, appender(a / "log"), *[follower] * 4)
    return not wrong, f"{wrong} of {looks} looks had zeros or a bad page"


@case("B6")
@by_hand
def asynchronous_followers_of_a_log_read_zeros(cluster, a, b):
    """The same by io_submit, in programs that have their ring before they open the log, and so read through the page cache."""

    def follower():
        context, file, done, buffer = ring(), os.open(b / "log", os.O_RDONLY), 0, bytearray(4096)
        while True:
            if length := read_by_ring(context, file, buffer, done):
                yield length < 0 or 0 in buffer[:length]
                done += max(length, 0)

    (a / "log").write_bytes(b"x")
    wrong, reads = side_by_side(10, appender(a / "log"), *[follower] * 4)
    return not wrong, f"{wrong} of {reads} reads had zeros"


@case("B8")
@by_hand
def an_asynchronous_read_beside_a_truncation_shows_zeros(cluster, a, b):
    """A file of x's is written to 200,000 bytes and cut back, again and again. Reads through the page cache, on both nodes, should have no zeros."""

    def reader(mount):
        def read():
            context, file, buffer = ring(), os.open(mount / "file", os.O_RDONLY), bytearray(MIB)
            while True:
                length = read_by_ring(context, file, buffer, 0)
                yield length < 0 or 0 in buffer[:length]

        return read

    (a / "file").write_bytes(b"x" * 8192)
    wrong, reads = side_by_side(10, shrinker(a / "file"), *map(reader, [a, a, b, b]))
    return not wrong, f"{wrong} of {reads} reads had zeros"


@case("B26")
def a_seek_to_the_end_finds_an_old_size(cluster, a, b):
    """One node resizes a file, again and again. After each change a program on another seeks to its end, while others there look at it."""
    theirs, ours = create(a / "f"), create(b / "f")

    def look():
        while True:
            os.fstat(ours)

    def seek():
        for size in itertools.count(1):
            os.ftruncate(theirs, size)
            yield os.lseek(ours, 0, os.SEEK_END) != size

    lookers = [start(look) for _ in range(4)]
    wrong, seeks = side_by_side(10, seek)
    [(looker.kill(), looker.join()) for looker in lookers]
    return not wrong, f"{wrong} of {seeks} seeks found an old size"


@case("B27")
def tail_cuts_a_shared_logs_last_line(cluster, a, b):
    """A program has a log open. Its node appends a line, it asks for the size, and another node commits a line. It reads up to that size, as `tail` does."""
    ours, theirs = (os.open(mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644) for mount in (a, b))
    reader = os.open(a / "log", os.O_RDONLY)
    os.write(ours, b"ours\n")
    size = os.fstat(reader).st_size
    os.write(theirs, b"a line of theirs\n"), os.fsync(theirs)
    found = os.pread(reader, size, 0)
    return found == b"ours\n", f"it read {found}"


@case("B28")
def a_stopped_helper_hangs_an_open(cluster, a, b):
    """Somebody stops a mount's helper. An open of a file that another node has resized must still end."""
    theirs, _ours = create(a / "f"), create(b / "f")
    os.ftruncate(theirs, 1), (b / "f").read_bytes()
    helper = int(subprocess.check_output(["pgrep", "-P", str(cluster.mounts[b].pid), "-f", "mount-helper"]))
    os.kill(helper, signal.SIGSTOP), os.ftruncate(theirs, 2)
    (opener := start((b / "f").read_bytes)).join(20)
    os.kill(helper, signal.SIGCONT)
    return opener.exitcode == 0, f"the open {'ended' if opener.exitcode == 0 else 'waited'}"


def store_and_wait(path, stored):
    mapping = mmap.mmap(create(path), 0)
    mapping[::4096] = b"x" * (len(mapping) // 4096)
    stored.set(), time.sleep(600)


@case("B29")
def a_mount_that_is_killed_while_it_drops_pages_stays(cluster, a, b):
    """Setting a file's time makes its mount drop a dirty page, while every server is stopped. The mount is killed, and must end. Linux 7.3 sees to that itself."""
    (a / "f").write_bytes(bytes(4096))
    file = os.open(a / "f", os.O_RDONLY)
    job, stopped = start(store_and_wait, a / "f", stored := multiprocessing.Event()), servers(cluster)
    stored.wait(), [os.kill(pid, signal.SIGSTOP) for pid in stopped]
    start(fails, os.utime, file, (1, 1)), time.sleep(2)
    cluster.mounts[a].kill(), [os.kill(pid, signal.SIGCONT) for pid in stopped]
    end = time.monotonic() + 20
    while (status := cluster.mounts[a].poll()) is None and time.monotonic() < end:
        time.sleep(0.1)
    subprocess.run(["umount", "-cf", a], stderr=subprocess.DEVNULL), job.kill()
    return status is not None, f"the mount {'stayed' if status is None else 'ended'}"


@case("B29")
def a_killed_mount_whose_descriptors_stay_open_hangs_its_callers(cluster, a, b, kills_helper=False):
    """On kernels where that thread cannot be killed, it keeps the mount's descriptors open. Here the case holds them instead. Callers must be let go."""
    (a / "f").write_bytes(bytes(4096))
    job, pid = start(store_and_wait, a / "f", stored := multiprocessing.Event()), cluster.mounts[a].pid
    stored.wait(), os.utime(a / "f", (1, 1)), job.kill(), job.join(), time.sleep(2)
    # It must not inherit them, or nothing could end it.
    is_dead = multiprocessing.Event()
    caller = start(lambda: (is_dead.wait(), fails(os.stat, a / "f")))
    held = [libc.syscall(438, os.pidfd_open(pid), int(number), 0) for number in os.listdir(f"/proc/{pid}/fd")]
    if kills_helper:
        (
            os.kill(pid, signal.SIGSTOP),
            os.kill(helper_below(pid), signal.SIGKILL),
            os.kill(keeper_of(pid), signal.SIGKILL),
        )
    os.kill(pid, signal.SIGKILL), is_dead.set(), caller.join(20)
    has_ended = caller.exitcode is not None
    caller.kill(), [fails(os.close, file) for file in held]
    return has_ended, f"the call {'ended' if has_ended else 'waited'}"


@case("B29")
@expected_to_fail
def a_mount_that_is_killed_with_its_helper_hangs_its_callers(cluster, a, b):
    """The same if the helper and the keeper are killed too, as when a whole control group is."""
    return a_killed_mount_whose_descriptors_stay_open_hangs_its_callers(cluster, a, b, True)


@case("B30")
@expected_to_fail
def a_killed_job_with_dirty_pages_stays(cluster, a, b):
    """A job has stored to a mapping, and every server is stopped. The job is killed, and should go."""
    (a / "f").write_bytes(bytes(4096))
    job = start(store_and_wait, a / "f", stored := multiprocessing.Event())
    stored.wait()
    stopped = servers(cluster)
    [os.kill(pid, signal.SIGSTOP) for pid in stopped]
    job.kill(), job.join(5)
    has_gone = job.exitcode is not None
    [os.kill(pid, signal.SIGCONT) for pid in stopped]
    return has_gone, f"the job {'went' if has_gone else 'stayed'}"


@case("B30")
@by_hand
def a_living_mapper_waits_for_the_write_back_of_a_killed_one(cluster, a, b):
    """One write-back carries the parent's store too. From Linux 6.16 on, its `munmap` must wait for that."""
    (a / "f").write_bytes(bytes(4096))
    stored, go = multiprocessing.Event(), multiprocessing.Event()

    def parent():
        # Python's own mappings keep a descriptor, whose `close` would wait in any case.
        c, file = ctypes.CDLL(None), create(a / "f")
        c.mmap.restype = ctypes.c_void_p
        mapping = ctypes.c_void_p(c.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0)))
        os.close(file), ctypes.memset(mapping, 1, 1)
        if not (child := os.fork()):
            time.sleep(600)
        stored.set(), go.wait()
        os.kill(child, signal.SIGKILL), time.sleep(0.5)
        c.munmap(mapping, 4096), unmapped.set()

    unmapped = multiprocessing.Event()
    job = start(parent)
    stored.wait()
    stopped = servers(cluster)
    [os.kill(pid, signal.SIGSTOP) for pid in stopped]
    go.set()
    was_early = unmapped.wait(5)
    [os.kill(pid, signal.SIGCONT) for pid in stopped], job.join()
    return not was_early, f"`munmap` {'returned before its store was committed' if was_early else 'waited'}"


def followed(mount):
    return int(dict(pair.split(b"=") for pair in os.getxattr(mount, "system.rankfs.counters").split())[b"followed"])


@case("B31")
@by_hand
def a_loop_of_statfs_ends_following(cluster, a, b):
    """A program calls statfs without a pause. Another, which calls stat, should be followed about as often as beside a loop of stat."""

    def answers_beside(call):
        neighbour, before = start(lambda: any(not call(a) for _ in itertools.count())), followed(a)
        side_by_side(4, lambda: (not os.stat(a) for _ in itertools.count()))
        neighbour.kill(), neighbour.join(), time.sleep(0.2)
        return followed(a) - before

    usual, beside = answers_beside(os.stat), answers_beside(os.statvfs)
    return beside * 20 >= usual, f"followers gave {beside} answers beside statfs, and {usual} beside stat"


@case("B31")
def followers_undo_a_taskset(cluster, a, b):
    """A running mount is confined to two cores, and then serves a busy program. All its threads must stay on those."""
    cores, pid = set(sorted(os.sched_getaffinity(0))[:2]), cluster.mounts[a].pid

    def count_strays():
        count = 0
        for task in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                count += not os.sched_getaffinity(int(task)) <= cores
        return count

    # `taskset` misses a thread that starts meanwhile, and gives up at one that ends.
    while count_strays():
        subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)], stdout=subprocess.DEVNULL)
    side_by_side(3, lambda: (not os.stat(a) for _ in itertools.count()))
    strays = count_strays()
    return not strays, f"{strays} threads may run on other cores"


@case("B31")
def nothing_inherits_a_pollers_cgroup(cluster, a, b):
    """A busy program's calls make the mount start threads and its helper. Once it is at rest, all of those must be where it is."""
    (a / "dir/sub").mkdir(parents=True)
    walker, pid = start(lambda: any(os.path.exists(a / "dir/sub/x") for _ in itertools.count())), cluster.mounts[a].pid
    for _ in range(20):
        os.rename(b / "dir/sub", b / "dir/other"), [os.path.exists(a / "dir/other/x") for _ in range(100)]
        os.rename(b / "dir/other", b / "dir/sub"), [os.path.exists(a / "dir/sub/x") for _ in range(100)]
    walker.kill(), walker.join()

    def strays(process):
        found = []
        for task in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(OSError):
                if (
                    "fuse-pollers" in (task / "cgroup").read_text()
                    or os.sched_getscheduler(int(task.name)) == os.SCHED_IDLE
                ):
                    found.append((task / "comm").read_text().strip())
                found += [name for child in (task / "children").read_text().split() for name in strays(child)]
        return found

    return soon(lambda: not strays(pid), 30), f"these stayed: {strays(pid)}"


@case("B25")
def lengthening_a_mapped_file_zeroes_anothers_append(cluster, a, b):
    """A job maps a header. Another node appends to it, and syncs. The job stores a byte, and then makes the file longer still. The append must stay."""
    (a / "f").write_bytes(b"a" * 100)
    with mmap.mmap(file := create(a / "f"), 100) as mapping:
        os.pwrite(other := create(b / "f"), b"b" * 50, 100), os.fsync(other)
        mapping[0:1] = b"A"
        os.ftruncate(file, 8192)
    found = (b / "f").read_bytes()[:150]
    return found == b"A" + b"a" * 99 + b"b" * 50, f"{found.count(0)} of the 50 appended bytes are zeros"


@case("B25")
@by_hand
def stores_at_the_end_of_a_growing_log(cluster, a, b):
    """One node appends x's to a log, and syncs. A job on another keeps turning the last that fstat shows into a y, while others there look at the size. Nothing may be undone."""
    (a / "log").write_bytes(b"x")
    file, stored = create(b / "log"), multiprocessing.Array("b", 64 * MIB, lock=False)

    def append():
        log = os.open(a / "log", os.O_WRONLY | os.O_APPEND)
        while True:
            yield os.write(log, b"x" * random.choice([10, 300])) and os.fsync(log)

    def store():
        libc.mmap.restype = ctypes.c_void_p
        log = libc.mmap(
            None, ctypes.c_size_t(64 * MIB), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0)
        )
        while True:
            last = os.fstat(file).st_size - 1
            ctypes.memset(log + last, ord("y"), 1)
            stored[last] = 1
            yield random.random() < 0.3 and os.fsync(file) or 0

    def look():
        while True:
            yield (
                random.choice([lambda: os.stat(b / "log"), lambda: os.fchmod(file, 0o644), (b / "log").read_bytes])()
                and None
            )

    _, stores = side_by_side(15, append, store, look, look)
    log = (a / "log").read_bytes()
    undone = sum(byte != b"xy"[was_stored] for byte, was_stored in zip(log, stored))
    return not undone, f"after {stores} stores, {undone} of {len(log)} bytes are wrong, and {log.count(0)} are zeros"


@case("B34")
def zeros_are_lost_once_a_file_has_an_earlier_size_again(cluster, a, b):
    """A job has seen a file at 150 bytes, and cuts it. Another node fills it again. The job sees that, and clears those bytes in a mapping, and the file grows once more."""

    def grow(offset):
        os.pwrite(other, b"b" * 50, offset), os.fsync(other)
        assert os.fstat(file).st_size == offset + 50

    (a / "f").write_bytes(b"a" * 100)
    file, other = create(a / "f"), create(b / "f")
    with mmap.mmap(file, 100) as mapping:
        assert mapping[0:1] == b"a"
    grow(100), os.ftruncate(file, 100), grow(100)
    with mmap.mmap(file, 150) as mapping:
        mapping[100:] = bytes(50)
        grow(150), mapping.flush()
    kept = (b / "f").read_bytes()[100:150].count(b"b")
    return not kept, f"{kept} of 50 stored zeros were lost"


@case("B25")
@by_hand
def a_store_during_a_truncation_zeroes_anothers_append(cluster, a, b):
    """A job lengthens a header, and is slow to get a processor again. Meanwhile another node writes after the header, and the job's second process stores to it. The write must stay."""

    def on_one_core(work):
        return start(lambda: (os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]), work()))

    def spin():
        while True:
            pass

    def lengthen():
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        os.ftruncate(file, 8192)

    spinners, spoilt = [on_one_core(spin) for _ in range(3)], 0
    for name in map(str, range(15)):
        (a / name).write_bytes(b"a" * 100)
        with mmap.mmap(file := create(a / name), 100) as mapping:
            other, slow = create(b / name), on_one_core(lengthen)
            while os.fstat(other).st_size < 8192:
                time.sleep(0.001)
            os.pwrite(other, b"b" * 50, 100), os.close(other)
            mapping[0:1] = b"A"
            fails(os.sched_setscheduler, slow.pid, os.SCHED_OTHER, os.sched_param(0))
            slow.join()
        spoilt += (b / name).read_bytes()[:150] != b"A" + b"a" * 99 + b"b" * 50
    end(*spinners)
    return not spoilt, f"{spoilt} of 15 files were spoilt"


@case("B25")
@by_hand
def a_store_during_an_unseen_truncation_zeroes_anothers_append(cluster, a, b):
    """The same, on a mount that cannot read its callers' calls."""
    return a_store_during_a_truncation_zeroes_anothers_append(cluster, mount_under(cluster, *UNKNOWING), b)


@case("B62")
def a_store_at_the_new_end_is_lost_if_the_helper_is_late(cluster, a, b, seconds=3):
    """A job has a header mapped. Its mount's helper is held up, and another node adds to the header. The job stores to the last byte that fstat shows, and syncs."""

    def grow(offset):
        os.pwrite(other, b"b" * 50, offset), os.fsync(other)

    hold_helper = helper_holder(cluster, a, seconds)
    (a / "f").write_bytes(b"a" * 100)
    page, other = first_page_of(file := create(a / "f")), create(b / "f")
    ctypes.string_at(page, 1), grow(100), os.fstat(file), ctypes.string_at(page, 1)
    hold_helper(), grow(150)
    ctypes.memset(page + os.fstat(file).st_size - 1, ord("y"), 1), os.fsync(file)
    found = (b / "f").read_bytes()
    return found == b"a" * 100 + b"b" * 99 + b"y", f"the file ends with {found[-3:]}"


@case("B62")
def a_store_at_the_new_end_is_lost_if_the_helper_is_held(cluster, a, b):
    """The same for far longer."""
    return a_store_at_the_new_end_is_lost_if_the_helper_is_late(cluster, a, b, 40)


def store_at_new_ends(ours, theirs, learn_size):
    """Both descriptors are of one empty file. Another node adds to it again and again, and a job stores to the last bytes that it knows of."""
    os.write(theirs, model := bytearray(b"a" * 100)), os.fsync(theirs), os.fstat(ours)
    libc.mmap.restype = ctypes.c_void_p
    mapped = libc.mmap(
        None, ctypes.c_size_t(MIB), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, ours, ctypes.c_long(0)
    )
    for size in (150, 200, 4096, 4097, 9000, 9050):
        learn_size(), ctypes.memset(mapped, size % 251, 1)
        os.write(theirs, added := b"b" * (size - len(model))), os.fsync(theirs), model.extend(added)
        assert learn_size() == size
        ctypes.memmove(mapped + size - 2, b"\0y", 2), os.fsync(ours)
        model[0], model[-2:] = size % 251, b"\0y"
        if (found := os.pread(theirs, MIB, 0)) != model or ctypes.string_at(mapped, size) != model:
            return (
                False,
                f"at {size} bytes the file ends with {found[-3:]}, and the mapping with {ctypes.string_at(mapped + size - 3, 3)}",
            )
    return True, "every store was kept"


@case("B66")
def a_detached_mount_loses_stores_at_the_new_end(cluster, a, b):
    """After `umount -l` its helper cannot reach a mount. The job learns each size by fstat."""
    ours = create(a / "f")
    subprocess.run(["umount", "-lc", a], check=True)
    return store_at_new_ends(ours, create(b / "f"), lambda: os.fstat(ours).st_size)


@case("B67")
def a_store_to_bytes_that_a_read_has_shown_is_lost(cluster, a, b):
    """The job learns each size by reading to the end."""
    ours = create(a / "f")
    return store_at_new_ends(ours, create(b / "f"), lambda: len(os.pread(ours, MIB, 0)))


def sent(file, offset, count):
    with open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), file, offset, count)
        return os.pread(copy.fileno(), count, 0)


def send_last_bytes(a, b, learn_size, lookers):
    """Another node adds to 40 files, 25 times each. A reader learns each size, and sends its last byte, which ends at the kernel's size as a mapping does."""

    def look():
        while True:
            fails(os.stat, a / str(current.value))

    def grow():
        for name in range(40):
            is_open.acquire()
            file = os.open(b / str(name), os.O_WRONLY | os.O_APPEND)
            [os.write(file, b"x" * 4096) for _ in range(25)], os.close(file)

    current, is_open, missed = multiprocessing.RawValue("i"), multiprocessing.Semaphore(0), 0
    others = [start(work) for work in [grow, *[look] * lookers]]
    for name in range(40):
        (b / str(name)).touch()
        current.value, file = name, os.open(a / str(name), os.O_RDONLY)
        is_open.release()
        while (size := learn_size(file)) < 25 * 4096:
            pass
        missed += sent(file, size - 1, 1) != b"x"
    end(*others)
    return not missed, f"{missed} of 40 files ended before the size that their reader had been shown"


@case("B67")
def sendfile_ends_before_bytes_that_a_read_has_shown(cluster, a, b):
    return send_last_bytes(a, b, lambda file: len(os.pread(file, MIB, 0)), 0)


@case("B68")
def sendfile_ends_before_the_size_that_fstat_has_shown(cluster, a, b):
    """Others look at the file too, so the kernel discards some answers."""
    return send_last_bytes(a, b, lambda file: os.fstat(file).st_size, 3)


@case("B69")
def a_write_back_lands_after_an_open_that_truncates(cluster, a, b):
    """A job stores through a mapping, opens the file with O_TRUNC, and writes anew. A neighbour keeps starting write-backs. Only the new bytes may stay."""

    def write_back():
        while True:
            libc.sync_file_range(old, ctypes.c_long(0), ctypes.c_long(0), 2), time.sleep(random.random() / 500)

    old, wrong = create(a / "f"), 0
    neighbour = start(write_back)
    for _ in range(200):
        os.ftruncate(old, 65536)
        with mmap.mmap(old, 0) as mapping:
            mapping[-3:] = b"old"
            new = os.open(a / "f", os.O_WRONLY | os.O_TRUNC)
        os.write(new, b"new"), os.close(new)
        wrong += (b / "f").read_bytes() != b"new"
    end(neighbour)
    return not wrong, f"{wrong} of 200 emptied files had their old bytes back"


@case("B69")
def a_refused_open_that_truncates_loses_stores(cluster, a, b):
    """Stores from before an open that fails must stay, and so must those after one that succeeds."""
    os.ftruncate(file := create(a / "f"), 4096)
    page = first_page_of(file)
    ctypes.memset(page, ord("a"), 1), as_user(fails, os.open, a / "f", os.O_WRONLY | os.O_TRUNC).join(), os.fsync(file)
    first = (b / "f").read_bytes()[:2]
    ctypes.memset(page, ord("b"), 1), os.open(a / "f", os.O_WRONLY | os.O_TRUNC), os.ftruncate(file, 2)
    ctypes.memset(page + 1, ord("c"), 1), os.fsync(file)
    second = (b / "f").read_bytes()
    return (first, second) == (b"a\0", b"\0c"), f"the file had {first}, and then {second}"


def lengthen_beside_a_mapping(a, b, lengthen):
    """A job has a header mapped, and a neighbour keeps reading it. Another node writes after the header. The job lengthens the file beyond that, and
    then stores to the header, and a zero to the other's last byte. The other's bytes must stay, in the file and in the mapping."""

    def read():
        is_reading.set()
        while True:
            ctypes.string_at(page, 1)

    wrong = 0
    for name in map(str, range(20)):
        os.write(file := create(a / name), b"a" * 100), os.fsync(file)
        page, other, is_reading = first_page_of(file), create(b / name), multiprocessing.Event()
        os.pwrite(other, b"b" * 50, 100), os.fsync(other)
        neighbour = start(read)
        is_reading.wait(), ctypes.memset(page, ord("A"), 1), lengthen(file)
        ctypes.memset(page + 1, ord("A"), 1), ctypes.memset(page + 149, 0, 1)
        shown = ctypes.string_at(page, 150)
        os.fsync(file), end(neighbour)
        wrong += not os.pread(other, 150, 0) == shown == b"AA" + b"a" * 98 + b"b" * 49 + b"\0"
    return not wrong, f"{wrong} of 20 files were wrong"


@case("B70")
def a_cached_write_beyond_the_end_zeroes_anothers_bytes(cluster, a, b):
    """The job has a ring, so its writes go through the cache. They are in the header's page and in a later one by turns."""
    offsets, _ = itertools.cycle([200, 9000]), ring()
    return lengthen_beside_a_mapping(a, b, lambda file: os.pwrite(file, b"c", next(offsets)))


@case("B70")
def fallocate_zeroes_anothers_bytes(cluster, a, b):
    offsets = itertools.cycle([200, 9000])
    return lengthen_beside_a_mapping(a, b, lambda file: os.posix_fallocate(file, next(offsets), 10))


@case("B72")
def a_first_store_beside_a_change_of_attributes_zeroes_anothers_bytes(cluster, a, b):
    """A job has mapped a header, and not touched it. Another node writes after it. The job's first store comes just as a neighbour
    opens the file or sets its mode. The other node's bytes must stay."""

    def change():
        while name := orders.recv():
            os.close(os.open(a / name, os.O_RDONLY)) if int(name) % 2 else os.chmod(a / name, 0o644)
            orders.send(None)

    (ours, orders), wrong = multiprocessing.Pipe(), 0
    start(change)
    for name in map(str, range(400)):
        os.write(file := create(a / name), b"a"), os.fsync(file)
        with mmap.mmap(file, 1) as header:
            os.pwrite(other := create(b / name), b"b" * 50, 2000), os.fsync(other), ours.send(name)
            [os.pwrite(file, b"a", at) for at in range(1, random.randrange(1, 20))]
            header[0] = 1
            ours.recv()
        wrong += os.pread(other, 50, 2000) != b"b" * 50
        os.close(file), os.close(other)
    ours.send(None)
    return not wrong, f"the other node's bytes were spoilt in {wrong} of 400 files"


@case("B71")
def a_cached_write_is_undone_by_a_store_to_another_byte(cluster, a, b):
    """A job with a ring opens a file, reads, writes and syncs, again and again. Neighbours open it too, which drops its page, and store to another byte of that."""

    def keep_opening():
        while True:
            os.close(create(a / "f")), time.sleep(0.001)

    def keep_storing():
        page = mmap.mmap(create(a / "f"), 0)
        while True:
            page[4000] ^= 1

    (a / "f").write_bytes(bytes(4096))
    neighbours, wrong = [start(keep_opening), start(keep_storing)], 0
    ring()
    for count in range(1, 601):
        os.pread(file := create(a / "f"), 8, 0), os.pwrite(file, value := struct.pack("Q", count), 0)
        with mmap.mmap(file, 0) as page:
            shown = page[:8]
        os.fsync(file), os.close(file)
        wrong += not value == shown == (b / "f").read_bytes()[:8]
    end(*neighbours)
    return not wrong, f"{wrong} of 600 writes were not shown or not kept"


@case("B71")
def a_cached_write_to_a_page_that_has_gone_hangs(cluster, a, b):
    """The kernel keeps such a page locked until the write has its answer."""
    (a / "f").write_bytes(b"-" * 100), ring()
    file = create(a / "f")
    for at in range(100):
        os.pread(file, 1, 0), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED), os.pwrite(file, b"w", at)
    return os.pread(file, 200, 0) == b"w" * 100, "every write ended"


@case("B6")
@by_hand
def sendfile_beside_a_lengthening_shows_zeros(cluster, a, b, size=5000, files=20):
    """A file's last page is cached, and another node adds to it. A job with a dirty first page lengthens the file. A follower by sendfile should get the added bytes."""

    def follow():
        while not (news := sent(file, size, 50)):
            pass
        zeros.value += news.count(0)

    zeros = multiprocessing.Value("l")
    for name in map(str, range(files)):
        os.write(file := create(a / name), b"a" * size), os.fsync(file)
        follower, other, page = start(follow), create(b / name), first_page_of(file)
        sent(file, size - 1, 1), os.pwrite(other, b"b" * 50, size), os.fsync(other)
        ctypes.memset(page, ord("A"), 1), os.ftruncate(file, 20_000), follower.join()
    return not zeros.value, f"{zeros.value} of {50 * files} added bytes were sent as zeros"


@case("B6")
@by_hand
def sendfile_beside_the_lengthening_of_a_dirty_page_shows_zeros(cluster, a, b):
    """The same if the first page is the last."""
    return sendfile_beside_a_lengthening_shows_zeros(cluster, a, b, 100, 10)


@case("B6")
@by_hand
def sendfile_shows_zeros_for_what_was_added_during_a_lengthening(cluster, a, b):
    """The same if the other node's bytes land while the truncation is on its way. They came first if that node then saw no larger size."""

    def follow():
        while not (news := sent(file, 5000, 50)):
            pass
        has_zeros.value = 0 in news

    def add():
        begin.wait(), os.pwrite(other, b"b" * 50, 5000), os.close(os.dup(other))
        came_first.value = os.fstat(other).st_size == 5050

    has_zeros, came_first = multiprocessing.Value("b"), multiprocessing.Value("b")
    for name in map(str, range(300)):
        os.write(file := create(a / name), b"a" * 5000), os.fsync(file)
        other, page, begin = create(b / name), first_page_of(file), multiprocessing.Event()
        os.pwrite(other, b"a", 0), os.fsync(other), sent(file, 4999, 1), ctypes.memset(page, ord("A"), 1)
        both = [start(follow), start(add)]
        (
            time.sleep(0.01),
            begin.set(),
            time.sleep(random.random() / 300),
            os.ftruncate(file, 20_000),
            [it.join() for it in both],
        )
        if has_zeros.value and came_first.value:
            return False, f"zeros were sent for file {name}"
    return True, "no zeros were sent for 300 files"


@case("B73")
def a_cached_write_at_the_end_hides_anothers_bytes_from_a_mapping(cluster, a, b):
    """As B9, in a program with a ring, whose writes go through the cache."""
    ring()
    return a_write_at_the_end_hides_anothers_bytes_from_a_mapping(cluster, a, b)


@case("B74")
def an_unseen_append_across_the_end_of_a_page_hangs(cluster, a, b):
    """On a mount that cannot read its callers' calls, a program sets O_APPEND on an open log. The kernel sends the first part of a record with its page locked."""

    def append():
        fcntl.fcntl(file := create(c / "f"), fcntl.F_SETFL, os.O_APPEND), os.write(file, b"b" * 200), os.close(file)

    c = mount_under(cluster, *UNKNOWING)
    (b / "f").write_bytes(b"a" * 4000), (job := start(append)).join(60)
    return (
        b / "f"
    ).read_bytes() == b"a" * 4000 + b"b" * 200, f"the append {'hung' if job.exitcode is None else 'ended'}"


@case("B75")
def fstat_of_a_grown_file_leaves_the_kernel_its_old_owner(cluster, a, b):
    """Another node adds to an open file, and gives it to the job's user. The job sees that by fstat, and then sets the mode."""
    file = create(a / "f")
    (b / "f").write_bytes(b"more"), os.chown(b / "f", 1234, 1234), os.seteuid(1234)
    is_refused = os.fstat(file).st_uid != 1234 or fails(os.fchmod, file, 0o640)
    os.seteuid(0)
    return not is_refused, f"the new owner was {'refused' if is_refused else 'allowed'}"


@case("B76")
def a_synced_store_after_an_open_has_emptied_the_file_is_lost(cluster, a, b):
    """A job opens a file that has many dirty pages with O_TRUNC. Another sees from elsewhere that it is empty, writes a header, stores to that, and syncs.
    It may get SIGBUS, if the kernel empties the file between those steps."""

    def work():
        os.ftruncate(file := create(a / name), 32 * MIB)
        mapping = mmap.mmap(file, 0)
        mapping[:] = b"o" * 32 * MIB
        may_open.set()
        while (b / name).stat().st_size:
            pass
        os.pwrite(file, b"header", 0)
        mapping[:3] = b"NEW"
        mapping.flush(0, 4096), os.fsync(file)

    lost = 0
    for name in map(str, range(10)):
        may_open = multiprocessing.Event()
        worker = start(work)
        may_open.wait(), os.open(a / name, os.O_WRONLY | os.O_TRUNC), worker.join()
        lost += worker.exitcode == 0 and (b / name).read_bytes() != b"NEWder"
    return not lost, f"{lost} of 10 synced stores were lost"


def store_after_emptying(a, b, lengthen, allowed=("kept", "SIGBUS")):
    """As in B76, but the job gives the file its former size again, and stores near the end."""

    def work():
        os.ftruncate(file := create(a / name), size)
        (mapping := mmap.mmap(file, 0))[:] = b"o" * size
        may_open.set()
        while (b / name).stat().st_size:
            pass
        lengthen(file, size)
        mapping[at : at + 3] = b"NEW"
        mapping.flush(at, 4096), os.fsync(file)

    size, at, seen = 32 * MIB, 32 * MIB - 8192, []
    for name in map(str, range(6)):
        may_open = multiprocessing.Event()
        worker = start(work)
        may_open.wait(), os.close(os.open(a / name, os.O_WRONLY | os.O_TRUNC)), worker.join()
        assert worker.exitcode in (0, -signal.SIGBUS)
        seen.append(
            "SIGBUS" if worker.exitcode else "kept" if (b / name).read_bytes()[at : at + 3] == b"NEW" else "lost"
        )
    return set(seen) <= set(allowed), f"the stores ended so: {seen}"


@case("B80")
def a_store_after_emptying_and_ftruncate_is_lost(cluster, a, b):
    return store_after_emptying(a, b, os.ftruncate)


@case("B80")
def a_store_after_emptying_and_fallocate_is_lost(cluster, a, b):
    return store_after_emptying(a, b, lambda file, size: os.posix_fallocate(file, 0, size))


@case("B80")
def a_store_after_emptying_and_a_write_at_the_end_is_lost(cluster, a, b):
    return store_after_emptying(a, b, lambda file, size: os.pwrite(file, b"x", size - 1))


@case("B82")
def an_open_that_truncates_cuts_a_later_lengthening_off(cluster, a, b):
    """The lengthening has succeeded and lasts, so a store within it must be kept."""
    return store_after_emptying(a, b, os.ftruncate, allowed=["kept"])


@case("B81")
@by_hand
def lengthening_waits_beside_an_unused_descriptor_that_truncated(cluster, a, b):
    """The file's last mapped page is dirty each time."""
    (a / "f").write_bytes(b"x")
    os.open(a / "f", os.O_WRONLY | os.O_TRUNC)
    os.ftruncate(file := create(a / "f"), 100)
    mapping, began = mmap.mmap(file, 100), time.monotonic()
    for n in range(2, 8):
        mapping[-1] = 65
        mapping.resize(100 * n)
    took = time.monotonic() - began
    mapping.flush()
    return took < 3 and (b / "f").read_bytes() == (bytes(99) + b"A") * 6 + bytes(
        100
    ), f"six lengthenings took {took:.2f} s"


@case("B77")
def sendfile_finds_nothing_after_an_append_beside_an_open_that_truncates(cluster, a, b):
    """Both calls have returned, and the descriptor that truncated is unused. What a read shows, sendfile must give."""

    def append():
        time.sleep(random.random() / 500), os.write(log, b"x" * 5000)

    wrong = 0
    for name in map(str, range(150)):
        os.write(file := create(a / name), b"y"), os.fsync(file)
        log = os.open(a / name, os.O_WRONLY | os.O_APPEND)
        (thread := threading.Thread(target=append)).start(), time.sleep(random.random() / 500)
        emptier = os.open(a / name, os.O_WRONLY | os.O_TRUNC)
        thread.join()
        wrong += not sent(file, 0, len(found := os.pread(file, 9000, 0))) == found
        [os.close(it) for it in (file, log, emptier)]
    return not wrong, f"sendfile gave less than a read for {wrong} of 150 files"


@case("B78")
@by_hand
def a_follower_waits_while_a_neighbour_computes(cluster, a, b):
    """A log has had a cached page. A neighbour sets its times and computes, again and again. A follower's reads should not wait for that."""

    def compute():
        while True:
            os.utime(a / "log")
            until = time.monotonic() + 0.5
            while time.monotonic() < until:
                pass

    (b / "log").write_bytes(b"x")
    ours, theirs, reads = os.open(a / "log", os.O_RDONLY), os.open(b / "log", os.O_WRONLY | os.O_APPEND), 0
    sent(ours, 0, 1)
    neighbour, until = start(compute), time.monotonic() + 5
    while time.monotonic() < until:
        reads += bool(os.write(theirs, b"x" * 100) and os.read(ours, 9999))
    end(neighbour)
    return reads > 50, f"it made {reads} reads in 5 s"


def send_what_has_shrunk(cluster, a, shrink):
    """shrink(file) leaves it with 70,000 bytes and the kernel with more. The mount's helper is held up, and a neighbour keeps writing the first byte."""

    def write_beside():
        while True:
            os.pwrite(neighbours, b"x", 0), time.sleep(0.05)

    hold_helper = helper_holder(cluster, a, 10)
    os.write(file := create(a / "f"), b"x" * 70_000), os.fsync(file), sent(file, 0, 1)
    neighbours = create(a / "f")
    shrink(file), hold_helper()
    neighbour = start(write_beside)
    zeros = sent(neighbours, 69_700, 1000).count(0)
    end(neighbour)
    return not zeros, f"{zeros} zeros were sent, which the file never had"


@case("B7")
@on(small_data_pool)
def sendfile_of_a_refused_write_shows_zeros_if_the_helper_is_late(cluster, a, b):
    """A full store refuses a write at the end, and its writer is told."""

    def shrink(file):
        subprocess.run(f"cat /dev/zero > {cluster.pool}/filler", shell=True, stderr=subprocess.DEVNULL)
        os.write(file, b"x" * 100_000)
        assert fails(os.fsync, file)

    return send_what_has_shrunk(cluster, a, shrink)


@case("B8")
def sendfile_after_a_truncation_shows_zeros_if_the_helper_is_late(cluster, a, b):
    """Another node cuts a file back."""
    return send_what_has_shrunk(
        cluster, a, lambda file: (os.write(file, b"x" * 100_000), os.fsync(file), os.truncate(b / "f", 70_000))
    )


def clear_after_a_truncation(cluster, ours, b, seconds=3):
    """A job lengthens a header, and another node writes after it. The job clears those bytes in a mapping, while its mount's helper is held up."""
    hold_helper, file, other = helper_holder(cluster, ours, seconds), create(ours / "f"), create(b / "f")
    os.write(other, b"a" * 100), os.fsync(other), os.close(create(ours / "f"))
    page = first_page_of(file)
    ctypes.string_at(page, 1), os.ftruncate(file, 8192), os.pwrite(other, b"b" * 50, 100), os.fsync(other)
    hold_helper(), ctypes.memset(page + 100, 0, 50), os.fsync(file)
    kept = (b / "f").read_bytes().count(b"b")
    return not kept, f"{kept} of 50 stored zeros were lost"


@case("B25")
def zeros_are_lost_after_a_truncation_if_the_helper_is_late(cluster, a, b):
    return clear_after_a_truncation(cluster, a, b)


@case("B25")
def zeros_are_lost_after_an_unseen_truncation_if_the_helper_is_late(cluster, a, b):
    return clear_after_a_truncation(cluster, mount_under(cluster, *UNKNOWING), b)


@case("B25")
def zeros_are_lost_after_an_unseen_truncation_if_the_helper_is_held(cluster, a, b):
    """For longer than the mount waits."""
    return clear_after_a_truncation(cluster, mount_under(cluster, *UNKNOWING), b, 40)


@case("B61")
def an_unseen_truncation_beside_an_appender_is_refused(cluster, a, b):
    """On a mount that cannot read its callers' calls, a program empties a log again and again, while another node appends to it. No truncation may fail."""

    def append():
        log = os.open(b / "log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(log, b"x" * 10), time.sleep(random.random() / 100)

    file = create(mount_under(cluster, *UNKNOWING) / "log")
    neighbour = start(append)
    refused = sum(fails(os.ftruncate, file, 0) for _ in range(600))
    end(neighbour)
    return not refused, f"{refused} of 600 truncations were refused"


@case("B5")
def an_append_by_flag_after_a_plain_write_overwrites(cluster, a, b):
    """A job empties a log and writes a heading. Then it appends with RWF_APPEND, and another node appends before it has synced."""
    ours = os.open(a / "f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    os.write(ours, b"heading\n"), os.fsync(ours)
    theirs = os.open(b / "f", os.O_WRONLY | os.O_APPEND)
    os.pwritev(ours, [b"ours\n"], 0, os.RWF_APPEND), os.write(theirs, b"theirs\n"), os.fsync(theirs), os.fsync(ours)
    log = (b / "f").read_bytes()
    return sorted(log.split()) == [b"heading", b"ours", b"theirs"], f"the file has {log}"


@case("B64")
def zeros_are_lost_if_the_truncating_job_goes_on_computing(cluster, a, b):
    """A job lengthens a header and computes on, and another node writes after the header. The job's second process clears those bytes in a mapping, while the helper is held up."""

    def lengthen():
        may_lengthen.wait(), os.ftruncate(file, 8192), is_long.set()
        while True:
            pass

    hold_helper, may_lengthen, is_long = helper_holder(cluster, a), multiprocessing.Event(), multiprocessing.Event()
    file, other = create(a / "f"), create(b / "f")
    os.write(other, b"a" * 100), os.fsync(other), os.close(create(a / "f"))
    job, page = start(lengthen), first_page_of(file)
    ctypes.string_at(page, 1), may_lengthen.set(), is_long.wait(), os.pwrite(other, b"b" * 50, 100), os.fsync(other)
    hold_helper(), ctypes.memset(page + 100, 0, 50), os.fsync(file), end(job)
    kept = (b / "f").read_bytes().count(b"b")
    return not kept, f"{kept} of 50 stored zeros were lost"


def store_beside_a_locked_top(cluster, a, b, maps_first):
    """Rank 0 is down, and a mkdir waits for it at the mount's top. Another node adds to a mapped header of rank 1. The job stores to the last byte that fstat shows, and syncs."""

    def lock_top():
        may_lock.set()
        while not Path(f"/proc/{stranger.pid}/wchan").read_text().startswith(("request_wait", "fuse")):
            time.sleep(0.01)

    (a / "one").mkdir(), cluster.run("pin", "/one", 1).check_returncode()
    may_lock = multiprocessing.Event()
    stranger = start(lambda: (may_lock.wait(), fails(os.mkdir, a / "new")))
    os.write(file := create(a / "one/f"), b"a" * 100), os.fsync(file)
    page, other, status = first_page_of(file), create(b / "one/f"), cluster.status()
    if maps_first:
        ctypes.string_at(page, 1)
    [os.kill(server["pid"], signal.SIGKILL) for server in [*status["standbys"], status["ranks"][0]]]
    lock_top(), time.sleep(1), ctypes.string_at(page, 1), os.pwrite(other, b"b" * 50, 100), os.fsync(other)
    began = time.monotonic()
    ctypes.memset(page + os.fstat(file).st_size - 1, ord("y"), 1), os.fsync(file)
    found = os.pread(other, 3, 147)
    return found == b"bby", f"the file ends with {found}, after {time.monotonic() - began:.0f} s"


@case("B65")
def a_store_is_lost_while_another_rank_is_down(cluster, a, b):
    return store_beside_a_locked_top(cluster, a, b, True)


@case("B65")
def a_store_to_a_mounts_first_mapping_is_lost_while_another_rank_is_down(cluster, a, b):
    """The same if the mount has had no mapping before the mkdir."""
    return store_beside_a_locked_top(cluster, a, b, False)


@case("A160")
def lost_writes_are_read_back_through_the_cache(cluster, a, b):
    """The job has a ring for asynchronous calls, so its reads go through the page cache. A stat has told the kernel that the new file is empty."""
    return read_back_lost_writes(
        cluster, a, b, ring, lambda: subprocess.run(["stat", a / "new"], process_group=0, capture_output=True)
    )


@case("A160")
def lost_writes_are_read_back_from_another_openings_pages(cluster, a, b):
    """The same once the job has tried to fill that cache by a new opening."""
    return read_back_lost_writes(cluster, a, b, ring, lambda: fails((a / "old").read_bytes))


@case("A160")
def lost_writes_are_read_back_from_another_jobs_pages(cluster, a, b):
    """Another job fills it, through a mapping."""
    fill = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ).read()"
    return read_back_lost_writes(
        cluster,
        a,
        b,
        ring,
        lambda: subprocess.run([sys.executable, "-c", fill, a / "old"], process_group=0, stderr=subprocess.DEVNULL),
    )
