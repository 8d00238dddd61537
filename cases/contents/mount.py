"""What programs see through a mount and the C library: contents, mappings, appends, times, locks and directories."""

import ctypes, errno, fcntl, mmap, random, re, signal

from library.c_library import connect
from library.processes import start
from library.rig import *
from library.rings import READ, WRITE, submit
from library.servers import lose_locked_writes
from library.syscalls import libc


def aligned(byte, length):
    buffer = mmap.mmap(-1, length)
    buffer.write(byte * length)
    return buffer


def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def evict(cluster, pid):
    clients = json.loads(cluster.run("client", "list", "--json").stdout)["found"]
    cluster.run(
        "client", "evict", *{client["client"] for client in clients if client["label"].endswith(f"pid {pid}")}
    ).check_returncode()


def small_store(cluster):
    disk = cluster.folder / "cluster/store"
    cluster.run("up", "--ranks", 2, "--standbys", 2)
    cluster.run("down")
    disk.rename(cluster.folder / "old")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "none", disk], check=True)
    cluster.undo.append(["umount", "-l", disk])
    subprocess.run(["cp", "-a", f"{cluster.folder}/old/.", disk], check=True)
    return []


def shared_output(a, b):
    """Two nodes write their parts of one file. The second's part, 4 GiB in, is synced and closed. Returns the first's descriptor."""
    first = os.open(a / "f", os.O_RDWR | os.O_CREAT | os.O_DIRECT, 0o644)
    second = create(b / "f")
    os.pwrite(second, b"b" * MIB, 4096 * MIB), os.fsync(second), os.close(second)
    return first


def second_part(b, error):
    file = create(b / "f")
    kept = os.pread(file, MIB, 4096 * MIB).count(b"b")
    return (
        kept == MIB,
        f"a write failed with {error}, and the other node's synced part has {kept} of {MIB} bytes; the file has {os.fstat(file).st_size}",
    )


@case("B1")
@on(small_store)
def direct_write_to_a_full_store_truncates(cluster, a, b):
    """Two nodes write different parts of one file, one with O_DIRECT. Its write fails because the store is full. The other's synced part must stay."""
    first, buffer = shared_output(a, b), aligned(b"a", MIB)
    error = next(filter(None, (error_of(os.pwrite, first, buffer, n * MIB) for n in range(2000))), None)
    return second_part(b, error)


@case("B1")
def direct_write_after_an_eviction_truncates(cluster, a, b):
    """The same, but the write fails because its mount was evicted."""
    # Started first, because a child that closed its copy of the descriptor would commit the writes.
    written = multiprocessing.Event()
    administrator = start(lambda: (written.wait(), time.sleep(0.5), evict(cluster, cluster.mounts[a].pid)))
    first, buffer = shared_output(a, b), aligned(b"a", MIB)
    for n in range(8):
        os.pwrite(first, buffer, n * MIB)
    written.set(), administrator.join(), time.sleep(1)
    error = next(filter(None, (error_of(os.pwrite, first, buffer, n * MIB) for n in range(8, 40))), None)
    return second_part(b, error)


@case("B1")
def direct_write_with_a_bad_buffer_truncates(cluster, a, b):
    """The same, but the write fails with EFAULT, of which the mount never hears."""
    libc.pwrite(shared_output(a, b), ctypes.c_void_p(4096), ctypes.c_size_t(4096), ctypes.c_int64(0))
    return second_part(b, errno.errorcode[ctypes.get_errno()])


@case("B1")
def failed_asynchronous_append_truncates(cluster, a, b):
    """With no O_DIRECT: a job appends to a log by io_submit, as it might by io_uring. Another node has appended and synced 32 MiB since the
    job opened it. The job's mount is evicted, so that an append fails. The 32 MiB must stay."""
    written = multiprocessing.Event()
    administrator = start(lambda: (written.wait(), time.sleep(0.5), evict(cluster, cluster.mounts[a].pid)))
    ours, theirs = (os.open(mount / "f", os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o644) for mount in (a, b))
    os.write(theirs, b"b" * 32 * MIB), os.fsync(theirs), os.close(theirs)
    append = lambda: submit(WRITE, ours, MIB, 0)
    assert all(append() == MIB for _ in range(8))
    written.set(), administrator.join(), time.sleep(1)
    result, kept = append(), (b / "f").read_bytes().count(b"b")
    return (
        kept == 32 * MIB,
        f"an append gave {errno.errorcode.get(-result, result)}, and {kept} of the other node's {32 * MIB} synced bytes are left",
    )


@case("B2")
def dirty_page_zeroes_anothers_append(cluster, a, b):
    """A job stores one byte in the mapped header of a file of 100 bytes. Another node appends 50 bytes and syncs them. The job's node then
    runs stat. The 50 bytes lie beyond the mapping's end, and must stay."""
    (a / "f").write_bytes(b"h" * 100)
    with mmap.mmap(create(a / "f"), 100) as header:
        header[0:1] = b"H"
        other = os.open(b / "f", os.O_WRONLY | os.O_APPEND)
        os.write(other, b"b" * 50), os.fsync(other), os.close(other)
        (a / "f").stat()
    tail = (b / "f").read_bytes()[100:]
    return tail == b"b" * 50, f"of the 50 bytes that were appended and synced, {tail.count(0)} are now zeros"


@case("B3")
def unlock_leaves_mapped_pages_behind(cluster, a, b):
    """Two nodes each change one byte under an exclusive flock, the first through a mapping. The second must see the first's byte, and keep its own."""
    (a / "f").write_bytes(b"--")
    first, second = create(a / "f"), create(b / "f")
    with mmap.mmap(first, 2) as mapping:
        fcntl.flock(first, fcntl.LOCK_EX)
        mapping[0:1] = b"A"
        fcntl.flock(first, fcntl.LOCK_UN)
        fcntl.flock(second, fcntl.LOCK_EX)
        seen = os.pread(second, 2, 0)
        os.pwrite(second, b"B", 1), os.fsync(second)
        fcntl.flock(second, fcntl.LOCK_UN)
    end = (b / "f").read_bytes()
    return (seen, end) == (b"A-", b"AB"), f"the lock's next holder saw {seen}, and the file ends as {end}"


@case("B5")
def append_by_flag_overwrites(cluster, a, b):
    """Two nodes append lines in turn with pwritev2 and RWF_APPEND, and sync each. All six must be there, or the calls must fail."""
    files, kept = [(b"a", create(a / "f")), (b"b", create(b / "f"))], []
    for n in range(3):
        for node, file in files:
            if not error_of(os.pwritev, file, [b"%s%d\n" % (node, n)], 0, os.RWF_APPEND):
                os.fsync(file), kept.append(b"%s%d" % (node, n))
    lines = (b / "f").read_bytes().split()
    return lines == kept, f"{len(kept)} lines were appended and synced, and the file has {lines}"


@case("B10")
def contents_change_and_times_do_not(cluster, a, b):
    """A job overwrites 512 places of a file and closes it, while another node runs `rsync` on it again and again. Whatever was read with
    the final size, mtime and ctime, before and after, must be the final contents."""

    def stamp():
        found = (b / "f").stat()
        return found.st_size, found.st_mtime_ns, found.st_ctime_ns

    rounds = []
    for _ in range(10):
        (a / "f").write_bytes(b"0" * 2 * MIB)
        is_watching, is_closed, (ours, theirs) = (
            multiprocessing.Event(),
            multiprocessing.Event(),
            multiprocessing.Pipe(),
        )

        def watch():
            seen, is_last = {}, False
            while not is_last:
                is_last, before, new = is_closed.is_set(), stamp(), (b / "f").read_bytes().count(b"1")
                if stamp() == before:
                    seen.setdefault(before, set()).add(new)
                is_watching.set()
            theirs.send(seen[stamp()])

        start(watch), is_watching.wait()
        file = create(a / "f")
        for offset in range(0, 2 * MIB, 4096):
            os.pwrite(file, b"1" * 512, offset)
        os.close(file), is_closed.set()
        rounds.append(len(ours.recv()))
    return max(
        rounds
    ) == 1, f"different contents that were seen under the final size, mtime and ctime, by round: {rounds}"


@case("B11")
def append_set_by_fcntl_is_read_in_the_wrong_place(cluster, a, b):
    """A log gets O_APPEND by fcntl, as from fdopen(fd, "a") or GNU make. Another node appends two pages, and then this one does.
    A reader that was open here all along must read the log as it is."""
    ours, reader = create(a / "f"), os.open(a / "f", os.O_RDONLY)
    fcntl.fcntl(ours, fcntl.F_SETFL, os.O_APPEND)
    for file, byte in [(os.open(b / "f", os.O_WRONLY | os.O_APPEND), b"b"), (ours, b"a")]:
        os.write(file, byte * 8192), os.fsync(file)
    read, true = b"".join(iter(lambda: os.read(reader, 4096), b"")), (b / "f").read_bytes()
    return read == true, f"the reader got the pages {read[::4096]}, and the log has {true[::4096]}"


@case("B15")
def asynchronous_read_misses_its_own_mounts_append(cluster, a, b):
    """Another node appends 100 bytes to a log, and then this one appends 10. Both sync. A reader here that uses io_submit must get all 110."""
    ours, reader = os.open(a / "f", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), os.open(a / "f", os.O_RDONLY)
    for file, data in [(os.open(b / "f", os.O_WRONLY | os.O_APPEND), b"b" * 100), (ours, b"a" * 10)]:
        os.write(file, data), os.fsync(file)
    end = next(offset for offset in range(0, 200, 10) if submit(READ, reader, 10, offset) <= 0)
    return end == 110, f"the reader was told that the log ends at {end}"


@case("B6")
@by_hand
def direct_follower_of_a_log_reads_zeros(cluster, a, b):
    """One node appends lines to a log, and eight programs follow it on another with O_DIRECT, which docs/compatibility.md calls safe.
    They share two cores, as on a busy node. None may read a byte that was never written."""
    (b / "f").touch()
    end, zeros, reads = time.monotonic() + 120, multiprocessing.Value("l", 0), multiprocessing.Value("l", 0)
    cores = random.sample(sorted(os.sched_getaffinity(0)), 2)

    def follow():
        os.sched_setaffinity(0, cores)
        file = os.open(a / "f", os.O_RDONLY | os.O_DIRECT)
        while time.monotonic() < end and not zeros.value:
            if data := os.read(file, 65536):
                reads.value += 1
                zeros.value += 0 in data

    followers = [start(follow) for _ in range(8)]
    while time.monotonic() < end and not zeros.value:
        with open(b / "f", "ab") as log:
            log.write(b"a line of the log\n")
    for follower in followers:
        follower.join(10)
    return not zeros.value, f"{zeros.value} of {reads.value} reads had zeros"


@case("C3")
def seekdir_skips_names(cluster, a, b):
    """A program notes its place after 100 of 20,000 names, reads to the end, removes those 100, and goes back with seekdir. It must get all the others."""
    (a / "d").mkdir()
    for n in range(20000):
        os.mknod(a / f"d/{n:05}")
    libc.opendir.restype, libc.readdir.restype, libc.telldir.restype = ctypes.c_void_p, ctypes.c_void_p, ctypes.c_long
    stream = ctypes.c_void_p(libc.opendir(bytes(a / "d")))
    names = iter(lambda: (entry := libc.readdir(stream)) and ctypes.string_at(entry + 19).decode(), None)
    first, place, rest = [next(names) for _ in range(102)], libc.telldir(stream), set(names)
    for name in set(first) - {".", ".."}:
        os.unlink(a / "d" / name)
    libc.seekdir(stream, ctypes.c_long(place))
    while entry := libc.readdir(stream):
        rest.discard(ctypes.string_at(entry + 19).decode())
    return not rest, f"{len(rest)} names that nobody touched were skipped"


@case("B17")
def mapped_store_undoes_a_later_utime(cluster, a, b):
    """A program stores through a mapping, sets the file's mtime, and closes it. The time must stay."""
    (a / "f").write_bytes(b"-")
    file = create(a / "f")
    with mmap.mmap(file, 1) as mapping:
        mapping[0:1] = b"A"
        os.utime(file, (1000, 1000))
    os.close(file)
    mtime = int((b / "f").stat().st_mtime)
    return mtime == 1000, f"the mtime was set to 1000, and is {mtime}"


@case("B18")
def exchange_publishes_an_empty_file(cluster, a, b):
    """A file that is written and still open is swapped into place by renameat2(old, new, RENAME_EXCHANGE). Another node must see its contents."""
    (a / "published").write_bytes(b"old")
    os.write(create(a / "new"), b"new")
    assert libc.renameat2(-100, bytes(a / "published"), -100, bytes(a / "new"), 2) == 0
    seen = (b / "published").read_bytes()
    return seen == b"new", f"another node read {seen}"


@case("B16")
def noappend_after_fallocate_is_appended(cluster, a, b):
    """With one mount only: a file that is open with O_APPEND is extended to 100 bytes by fallocate, and then written at offset 10 with RWF_NOAPPEND."""
    file = os.open(a / "f", os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o644)
    os.posix_fallocate(file, 0, 100)
    refusal = error_of(os.pwritev, file, [b"header"], 10, 0x20)
    os.close(file)
    place = (b / "f").read_bytes().find(b"header")
    return place == 10 or bool(refusal), f"the bytes for offset 10 are at {place}"


def ends_within(seconds, work):
    """Runs work in a forked child. Returns what it gave, or None if it had to be killed."""
    ours, theirs = multiprocessing.Pipe()
    child = start(lambda: theirs.send(work()))
    result = ours.recv() if ours.poll(seconds) else None
    child.kill()
    return result


@case("C18")
@by_hand
def library_readdir_hangs_in_a_child(cluster, a, b):
    """A program forks while it lists a directory of 3,000 names. In the child, rankfs_readdir must fail with -ENOTCONN, as rankfs.h says."""
    (a / "d").mkdir()
    for n in range(3000):
        os.mknod(a / f"d/{n}")
    (library, fs), stream, entry = connect(cluster), ctypes.c_void_p(), ctypes.create_string_buffer(512)
    assert library.rankfs_opendir(fs, b"/d", ctypes.byref(stream)) == 0 and library.rankfs_readdir(stream, entry) == 1
    result = ends_within(
        20, lambda: next(status for status in iter(lambda: library.rankfs_readdir(stream, entry), None) if status != 1)
    )
    return (
        result == -errno.ENOTCONN,
        "the child was still in rankfs_readdir after 20 s" if result is None else f"the child got {result}",
    )


@case("C19")
def library_open_spins_in_a_removed_directory(cluster, a, b):
    """Another client removes the library's working directory. Once that is purged, making a file there must give -ENOENT, and opening "." must return."""
    (a / "d").mkdir()

    def work(path, flags):
        library, fs = connect(cluster)
        assert library.rankfs_chdir(fs, b"/d") == 0
        are_in.wait(120), is_purged.wait()
        return library.rankfs_open(fs, path, flags, 0o644)

    results, are_in, is_purged = multiprocessing.Array("i", [1, 1]), multiprocessing.Barrier(3), multiprocessing.Event()
    jobs = [
        start(lambda n, *call: results.__setitem__(n, work(*call)), n, *call)
        for n, call in enumerate([(b"f", os.O_CREAT | os.O_WRONLY), (b".", os.O_RDONLY)])
    ]
    are_in.wait(120), await_inodes(cluster, 2), (a / "d").rmdir(), await_inodes(cluster, 1), is_purged.set()
    for job in jobs:
        job.join(35), job.kill()
    said = ["did not return" if result == 1 else f"gave {errno.errorcode.get(-result, result)}" for result in results]
    return results[0] == -errno.ENOENT and results[1] < 0, f'making a file {said[0]}, and opening "." {said[1]}'


STAT_RACE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
int rankfs_connect(), rankfs_open(), rankfs_close(), rankfs_stat();
long rankfs_write();
void *fs;
_Atomic long written, short_stats;
void nap(int signal) { usleep(3000); }
void *watch(void *_) {
    for (struct stat found;;) {
        long least = written;
        short_stats += rankfs_stat(fs, "/f", &found) == 0 && found.st_size < least;
    }
}
int main(int count, char **words) {
    pthread_t watcher;
    signal(SIGUSR1, nap);
    if (rankfs_connect(words[1], NULL, &fs) || pthread_create(&watcher, NULL, watch, NULL)) return 1;
    for (time_t end = time(NULL) + 120; time(NULL) < end && !short_stats; usleep(4000)) {
        int file = rankfs_open(fs, "/f", O_WRONLY | O_CREAT, 0644);
        if (rankfs_write(fs, file, "x", 1L, (long)written) != 1) return 1;
        written++, usleep(100), pthread_kill(watcher, SIGUSR1), rankfs_close(fs, file);
    }
    printf("%ld %ld", (long)short_stats, (long)written), fflush(stdout), _exit(0);
}
"""


@case("C10")
def library_stat_misses_its_own_write(cluster, a, b):
    """One thread adds a byte to a file and closes it. Another calls rankfs_stat, and is held up for 3 ms now and then, as on a busy node.
    The size must include each write that had returned before the call. Needs cc."""
    folder, program = cluster.binary.parent, cluster.folder / "race"
    subprocess.run(
        ["cc", "-xc", "-", "-o", program, f"-L{folder}", f"-Wl,-rpath,{folder}", "-lrankfs", "-lpthread"],
        input=STAT_RACE.encode(),
        check=True,
    )
    short, writes = subprocess.run(
        [program, cluster.folder / "cluster"], capture_output=True, text=True, timeout=150, check=True
    ).stdout.split()
    return short == "0", f"after {writes} writes, {short} calls had shown too small a size"


@case("C11")
def library_close_takes_a_later_capability(cluster, a, b):
    """Through the library, a program is written, given a capability, and closed, as an installer does. It must keep the capability."""
    (library, fs), capability = connect(cluster), bytes.fromhex("0100000200200000" + "00" * 12)
    file = library.rankfs_open(fs, b"/f", os.O_WRONLY | os.O_CREAT, 0o755)
    assert library.rankfs_write(fs, file, b"code", ctypes.c_size_t(4), ctypes.c_int64(0)) == 4
    assert library.rankfs_setxattr(fs, b"/f", b"security.capability", capability, ctypes.c_size_t(20), 0) == 0
    assert library.rankfs_close(fs, file) == 0
    error = error_of(os.getxattr, b / "f", "security.capability")
    return not error, f"reading the capability gives {error or 'it'}"


@case("A3")
def library_sync_hides_a_loss(cluster, a, b):
    """A program writes 8 MiB through the library, is evicted, and calls rankfs_sync. That must give -EIO unless the bytes are there."""
    library, fs = connect(cluster)
    file = library.rankfs_open(fs, b"/f", os.O_WRONLY | os.O_CREAT, 0o644)
    assert library.rankfs_flock(fs, file, fcntl.LOCK_EX) == 0
    assert library.rankfs_write(fs, file, b"x" * 8 * MIB, ctypes.c_size_t(8 * MIB), ctypes.c_int64(0)) == 8 * MIB
    lose_locked_writes(cluster, os.getpid(), b / "f", b"xxx")
    synced, kept = library.rankfs_sync(fs), (b / "f").read_bytes().count(b"x")
    return synced != 0 or kept == 8 * MIB, f"rankfs_sync gave {synced}, and {kept} of {8 * MIB} bytes are there"


@case("C16")
@by_hand
def lock_wait_misses_its_signal(cluster, a, b):
    """Twelve jobs wait for a lock that another node holds, each with a timer that fires at once and then every 10 ms, as `flock -w` has.
    They try for a tenth of a second, and then the mount is quiet. Each wait must end with EINTR."""
    fcntl.flock(create(b / "f"), fcntl.LOCK_EX)

    def wait(until):
        file = create(a / "f")
        signal.signal(signal.SIGALRM, lambda *_: None)
        while time.monotonic() < until:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(10e-6, 100e-6), 0.01)
            libc.flock(file, fcntl.LOCK_EX)
        signal.setitimer(signal.ITIMER_REAL, 0)

    end, rounds, stuck = time.monotonic() + 60, 0, 0
    while time.monotonic() < end and not stuck:
        until, rounds = time.monotonic() + 0.1, rounds + 1
        jobs = [start(wait, until) for _ in range(12)]
        for job in jobs:
            job.join(max(0.1, until + 15 - time.monotonic()))
        stuck = sum(job.is_alive() for job in jobs)
        for job in jobs:
            job.kill()
    return not stuck, f"in round {rounds}, {stuck} of 12 jobs were still in flock after 15 s and 1,500 signals"


@case("B12")
def append_under_a_mebibyte_is_torn(cluster, a, b):
    """Two nodes append records of 1,047,576 bytes with one write each, and then of 30,000 bytes with one writev each, while the log is read. No record may be torn."""
    view, torn = {byte: memoryview(aligned(byte, 2 * MIB)) for byte in (b"a", b"b")}, []
    calls = [
        (MIB - 1000, 100, lambda file, data: os.write(file, data[2000 : MIB + 1000])),
        (30000, 1000, lambda file, data: os.writev(file, [data[n * 200 : n * 200 + 100] for n in range(300)])),
    ]
    for length, count, call in calls:
        name = f"log{length}"
        (a / name).touch()

        def append(mount, byte):
            file = os.open(mount / name, os.O_WRONLY | os.O_APPEND)
            assert all(call(file, view[byte]) == length for _ in range(count))

        def follow(mount):
            while True:
                with open(mount / name, "rb") as log:
                    log.read(1)

        readers = [start(follow, mount) for mount in (a, b)]
        for job in [start(append, a, b"a"), start(append, b, b"b")]:
            job.join(60)
        for job in readers:
            job.kill()
        log = (b / name).read_bytes()
        torn.append(sum(len(run) % length != 0 for run in re.findall(rb"a+|b+", log)))
    return torn == [
        0,
        0,
    ], f"runs of one node's bytes that are not whole records: {torn[0]} by write, {torn[1]} by writev"


@case("B4")
def mapped_page_undoes_a_write_beside_it(cluster, a, b):
    """On one mount, one process stores into a mapped page while another writes other bytes of it. Somebody has the file open for appending."""
    (a / "f").write_bytes(bytes(4096))
    idle = os.open(a / "f", os.O_WRONLY | os.O_APPEND)

    def store():
        page = mmap.mmap(os.open(a / "f", os.O_RDWR), 4096)
        for n in range(10**9):
            page[0] = n % 256
            page.flush()

    storer, file, written, end = start(store), os.open(a / "f", os.O_RDWR), 0, time.monotonic() + 20
    while time.monotonic() < end and written < 4000:
        written += os.pwrite(file, b"w", 1 + written)
        time.sleep(0.001)
    storer.kill(), storer.join(), os.fsync(file), os.close(file), os.close(idle)
    undone = written - (b / "f").read_bytes()[1:].count(b"w")
    return not undone, f"{undone} of {written} written and synced bytes were undone"
