"""Appends by programs with a ring, and the position that an append leaves."""

import ctypes, errno, fcntl, mmap, random

from library.c_library import connect
from library.processes import end, start
from library.rig import *
from library.rings import ring
from library.waiting import soon

LENGTH, COUNT = 3000, 300
size, offset = ctypes.c_size_t, ctypes.c_int64


def shared_log(a, b, by_flag):
    """Each node appends 300 records of 3,000 bytes by plain, synchronous calls. Having a ring sends those through the cache."""
    (a / "log").touch()

    def append(at, letter):
        ring()
        file = os.open(at / "log", os.O_RDWR)
        by_flag or fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        for _ in range(COUNT):
            assert os.pwritev(file, [letter * (LENGTH - 1) + b"\n"], -1, os.RWF_APPEND if by_flag else 0) == LENGTH
        os.close(file)

    jobs = [multiprocessing.Process(target=append, args=it) for it in [(a, b"a"), (b, b"b")]]
    [it.start() for it in jobs], [it.join() for it in jobs]
    whole = sum(len(line) == LENGTH - 1 and len(set(line)) == 1 for line in (a / "log").read_bytes().splitlines())
    return whole == 2 * COUNT, f"{whole} of {2 * COUNT} records are whole, in {(a / 'log').stat().st_size} bytes"


@case("B87")
def a_program_with_a_ring_tears_appends_after_fcntl(cluster, a, b):
    return shared_log(a, b, by_flag=False)


@case("B87")
def a_program_with_a_ring_tears_appends_by_flag(cluster, a, b):
    return shared_log(a, b, by_flag=True)


@case("B87")
def a_program_with_a_ring_reads_its_append_in_the_wrong_place(cluster, a, b):
    """Another node's append has come before its own."""
    ring()
    file = os.open(a / "log", os.O_RDWR | os.O_CREAT)
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    with open(b / "log", "ab") as log:
        log.write(b"b" * 8192)
    os.write(file, b"a" * 8192)
    first = os.pread(file, 1, 0)
    return first == b"b", f"it reads {first} at the start of the file"


@case("B87")
def a_program_with_a_ring_reads_a_short_append_in_the_wrong_place(cluster, a, b):
    """The same within one page, which the mount can drop only after its answer."""
    ring()
    wrong = 0
    for n in range(200):
        file = os.open(a / str(n), os.O_RDWR | os.O_CREAT)
        (
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND),
            os.write(file, b"-" * 4097),
            time.sleep(0.005),
            os.pread(file, 1, 4096),
        )
        # After this the last page is still kept, and has not been read since the last write.
        os.pwritev(file, [b"-"], 0, 0x20)
        with open(b / str(n), "ab") as log:
            log.write(b"b")
        os.write(file, b"a")
        wrong += os.pread(file, 1, 4097) != b"b"
        os.close(file)
    return not wrong, f"{wrong} of 200 reads gave its own byte for the other node's"


@case("B89")
def a_cached_append_is_also_written_over_anothers(cluster, a, b):
    """Two nodes append short records, one by a program with a ring, after fcntl. Its neighbour stores to the log's first byte, syncs, and looks at the size."""

    def neighbour(name):
        with mmap.mmap(create(a / name), 1) as header:
            is_ready.set()
            while True:
                header[0] = random.randrange(65, 90)
                header.flush()

    def look(name):
        while True:
            os.stat(a / name)

    def append(path, letter, is_cached):
        is_cached and ring()
        file = os.open(path, os.O_RDWR | (0 if is_cached else os.O_APPEND))
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
        for n in range(100):
            os.write(file, b"%c%06d\n" % (letter, n)), time.sleep(random.random() / 1000)
        os.fsync(file)

    lost = files = 0
    for name in map(str, range(20)):
        (a / name).write_bytes(b"Header.\n")
        is_ready = multiprocessing.Event()
        others = [start(look, name), start(neighbour, name)]
        is_ready.wait()
        jobs = [start(append, a / name, ord("a"), True), start(append, b / name, ord("b"), False)]
        [it.join() for it in jobs], end(*others)
        assert not any(it.exitcode for it in jobs)
        lines = (b / name).read_bytes().splitlines()[1:]
        missing = {b"%c%06d" % (letter, n) for letter in b"ab" for n in range(100)} - set(lines)
        lost, files = lost + len(missing), files + bool(missing)
    return not lost, f"{lost} of 4000 records are missing, in {files} of 20 files"


@case("B88")
@expected_to_fail
def position_after_an_append_misses_another_nodes(cluster, a, b):
    file = os.open(a / "log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(file, b"a1\n")
    with open(b / "log", "ab") as log:
        log.write(b"bbbbbbbbb\n")
    os.write(file, b"a2\n")
    seen = os.lseek(file, 0, os.SEEK_CUR), os.read(file, 100)
    return seen == (16, b""), f"after an append that ends at 16, the position is {seen[0]} and a read gives {seen[1]}"


@case("B88")
def librarys_position_after_an_append_is_anothers_end(cluster, a, b):
    (a / "log").touch()

    def append():
        file = os.open(b / "log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(file, b"bbbbbbbb")

    (other := multiprocessing.Process(target=append)).start()
    (library, fs), ends = connect(cluster), []
    file = library.rankfs_open(fs, b"/log", os.O_WRONLY | os.O_APPEND, 0)
    for n in range(500):
        assert library.rankfs_write(fs, file, b"%08d" % n, size(8), offset(-1)) == 8
        ends.append(library.rankfs_lseek(fs, file, offset(0), os.SEEK_CUR))
    other.kill(), library.rankfs_disconnect(fs)
    log = (a / "log").read_bytes()
    wrong = sum(log[end - 8 : end] != b"%08d" % n for n, end in enumerate(ends))
    return wrong == 0, f"{wrong} of 500 positions were not the end of the caller's record"


@case("B88")
def librarys_empty_append_moves_the_position(cluster, a, b):
    (a / "f").write_text("12345")
    library, fs = connect(cluster)
    file = library.rankfs_open(fs, b"/f", os.O_RDWR | os.O_APPEND, 0)
    library.rankfs_write(fs, file, b"", size(0), offset(-1))
    return (at := library.rankfs_lseek(fs, file, offset(0), os.SEEK_CUR)) == 0, f"the position is {at}"


@case("C202")
def librarys_errors_differ_from_linuxs(cluster, a, b):
    (a / "link").symlink_to("f"), (a / "f").touch(0o600)
    subprocess.run(["chmod", "-R", "a+rwX", cluster.folder / "cluster"])
    said, room = multiprocessing.RawArray("i", 3), ctypes.create_string_buffer(8)

    def call():
        library, fs = connect(cluster)
        said[0] = library.rankfs_readlink(fs, b"/link", room, size(0))
        said[1] = library.rankfs_getxattr(fs, b"/f", b"user.x", room, size(8))
        said[2] = library.rankfs_open(fs, b".", os.O_CREAT | os.O_EXCL, 0o600)

    as_user(call).join()
    return list(said) == [-errno.EINVAL, -errno.EACCES, -errno.EEXIST], f"they gave {list(said)}"


@case("B2003")
def an_append_from_the_files_own_mapping_ends(cluster, a, b):
    """Its later pages have yet to be read when the mount gets its first part."""

    def double(path, flags):
        file = os.open(path, os.O_RDWR)
        os.pwritev(file, [mmap.mmap(file, 0, flags, mmap.PROT_READ)], 0, os.RWF_APPEND)

    contents, jobs = {}, []
    for size in 5000, 38094:
        for flags in mmap.MAP_SHARED, mmap.MAP_PRIVATE:
            name = f"{size}.{flags}"
            contents[name] = os.urandom(size)
            (b / name).write_bytes(contents[name])
            jobs.append(multiprocessing.Process(target=double, args=(a / name, flags), daemon=True))
            jobs[-1].start()
    if not soon(lambda: not any(job.is_alive() for job in jobs), 40):
        # A mount that waits for itself cannot be killed.
        subprocess.run(["umount", "-f", a], check=False)
        return False, "an append hangs"
    doubled = sum((b / name).read_bytes() == 2 * first for name, first in contents.items())
    return doubled == len(jobs), f"{doubled} of {len(jobs)} files were doubled"


@case("B2006")
def a_short_append_from_a_mapping_is_seen_by_its_writer(cluster, a, b):
    """The buffer runs past the end of the mapped file, just where the kernel cuts the call."""
    (a / "source").write_bytes(b"s" * MIB)
    libc, source = ctypes.CDLL(None), os.open(a / "source", os.O_RDONLY)
    libc.mmap.restype = ctypes.c_void_p
    at = libc.mmap(None, ctypes.c_size_t(2 * MIB), mmap.PROT_READ, mmap.MAP_SHARED, source, ctypes.c_long(0))
    log = os.open(a / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    written = libc.write(log, ctypes.c_void_p(at + 100), ctypes.c_size_t(MIB))
    size = os.fstat(log).st_size
    return size == written, f"{written} bytes were appended, and the size is {size}"
