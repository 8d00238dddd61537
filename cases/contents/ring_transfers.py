"""io_uring with O_DIRECT, and the calls that copy between files, give what `read` and `write` give.

Only older kernels go on at the wrong place after a short count, so `old-kernel.txt` has those cases too.
"""

import fcntl
import mmap
import os

from library.rig import MIB, case, expected_to_fail, staged
from library.rings import READ, WRITE, by_io_uring
from library.waiting import soon

BLOCK = 4096


def direct_openings(*all_flags):
    """Each has O_DIRECT from its opening, and then from `fcntl`."""
    for flags in all_flags:
        yield f"{flags:o} at once", lambda path, flags=flags: os.open(path, flags | os.O_DIRECT)

        def by_fcntl(path, flags=flags):
            fcntl.fcntl(file := os.open(path, flags), fcntl.F_SETFL, flags | os.O_DIRECT)
            return file

        yield f"{flags:o} later", by_fcntl


@case("B3113")
def a_ring_reads_nothing_past_the_end(cluster, a, b):
    wrong = []
    for size, length in (10_000, BLOCK), (3 * BLOCK, 2 * BLOCK), (MIB, 2 * MIB), (MIB + 7, 3 * MIB):
        (b / "file").write_bytes(data := os.urandom(size))
        for name, opened in direct_openings(os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND):
            file, buffer = opened(a / "file"), mmap.mmap(-1, length)
            for attempt in range(2):
                copy = b""
                while (count := by_io_uring(READ, file, buffer, len(copy))) > 0:
                    copy += buffer[:count]
                wrong += [(size, name, attempt, len(copy), count)] * ((copy, count) != (data, 0))
            os.close(file)
    return not wrong, f"these copies were wrong: {wrong}"


@case("A3112")
def a_rings_write_that_meets_a_quota_leaves_each_part_in_its_place(cluster, a, b):
    buffer, wrong, short = mmap.mmap(-1, 8 * MIB), [], 0
    for number, (name, opened) in enumerate(direct_openings(os.O_WRONLY, os.O_RDWR)):
        (a / str(number)).mkdir()
        # Under emulation the command can run out of patience.
        assert soon(lambda top=f"/{number}": cluster.run("quota", "set", top, "--bytes", "3M").returncode == 0, 300)
        (path := a / f"{number}/file").touch()
        file, accepted, count = opened(path), b"", len(buffer)
        while count == len(buffer) and len(accepted) < 240 * MIB:
            buffer[:] = b"".join(bytes([len(accepted) // MIB + part + 1]) * MIB for part in range(8))
            count = by_io_uring(WRITE, file, buffer, len(accepted))
            accepted += buffer[: max(count, 0)]
        os.fsync(file), os.close(file)
        found, short = (b / f"{number}/file").read_bytes(), short + (0 < count < len(buffer))
        wrong += [(name, len(accepted) // MIB, list(found[::MIB]))] * (found != accepted)
    staged(short or wrong, "no write was cut short")
    return not wrong, f"{short} writes were short. Accepted MiB, and those in the wrong files: {wrong}"


@case("A3112")
def a_rings_direct_writes_move_their_descriptor(cluster, a, b):
    """As `dd` does, it then takes O_DIRECT off for a last part that is short."""
    file, buffer = os.open(a / "file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT), mmap.mmap(-1, BLOCK)
    reader = os.open(a / "file", os.O_RDONLY)
    for letter in b"abc":
        buffer[:] = bytes([letter]) * BLOCK
        assert by_io_uring(WRITE, file, buffer, 2**64 - 1) == BLOCK
    fcntl.fcntl(file, fcntl.F_SETFL, 0), os.write(file, b"end"), os.close(file)
    found = [os.pread(reader, MIB, 0), (b / "file").read_bytes()]
    wanted = b"a" * BLOCK + b"b" * BLOCK + b"c" * BLOCK + b"end"
    return found == [wanted] * 2, f"the two nodes read {[len(it) for it in found]} bytes"


@case("B3116")
def copies_to_a_direct_descriptor_overwrite_what_another_node_has_appended(cluster, a, b):
    (a / "source").write_bytes(b"z" * BLOCK)
    source, (reader, writer), given = os.open(a / "source", os.O_RDONLY), os.pipe(), {}
    os.write(writer, b"z" * BLOCK)
    calls = {
        "sendfile": lambda file: os.sendfile(file, source, 0, BLOCK),
        "splice": lambda file: os.splice(reader, file, BLOCK, offset_dst=BLOCK),
        "copy_file_range": lambda file: os.copy_file_range(source, file, BLOCK, 0),
    }
    for name, copy in calls.items():
        (b / name).write_bytes(b"x" * BLOCK)
        file = os.open(a / name, os.O_WRONLY | os.O_DIRECT)
        with open(b / name, "ab") as other:
            other.write(b"y" * BLOCK)
        os.lseek(file, BLOCK, os.SEEK_SET)
        try:
            given[name] = copy(file), os.close(file), (b / name).read_bytes()[::BLOCK]
        except OSError as error:
            given[name] = error.strerror
    return set(given.values()) == {(BLOCK, None, b"xz")}, f"the calls gave {given}"


def copied_after_a_rewrite(a, b, seconds):
    (b / "file").write_bytes(b"x" * 1000)
    source, copy = os.open(a / "file", os.O_RDONLY), os.open(a / "copy", os.O_WRONLY | os.O_CREAT)
    (b / "file").write_bytes(b"y" * 100_000)
    is_whole = soon(lambda: os.copy_file_range(source, copy, MIB, 0, 0) == 100_000, seconds)
    return is_whole, f"it copied the whole file: {is_whole}"


@case("B3115")
def copy_file_range_learns_that_another_node_has_rewritten_its_source(cluster, a, b):
    return copied_after_a_rewrite(a, b, 30)


@case("B3115")
@expected_to_fail
def copy_file_range_learns_of_a_rewrite_at_once(cluster, a, b):
    """The kernel ends that call at its own size, and asks nothing."""
    return copied_after_a_rewrite(a, b, 0)
