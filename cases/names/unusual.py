"""Legal calls in an unusual order or size, with no fault. A local disk passes each."""

import collections, ctypes, errno, fcntl, itertools, mmap, multiprocessing, random, resource, signal, socket, struct, tempfile

from library.mappings import writes_back_in_bulk
from library.mounts import mount_with
from library.processes import end, start
from library.rig import *
from library.syscalls import EXCHANGE, copy_key, error_of, libc, rename_with, secret_memory

CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def appender(path):
    return os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o644)


def before_a_bad_address(size):
    memory = mmap.mmap(-1, size + mmap.PAGESIZE)
    memory[:size] = b"x" * size
    libc.mprotect(ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(memory)) + size), mmap.PAGESIZE, 0)
    return memory


def stored_to(path):
    file = create(path)
    os.ftruncate(file, 6)
    mapping = mmap.mmap(file, 0)
    mapping[:] = b"result"
    return file, mapping


@case("B41")
def a_short_append_is_held_back(cluster, a, b):
    """An append ends early, at a bad address or at `ulimit -f`. What it wrote must show at once, and must not outlive a truncation."""

    def sizes(name, buffers):
        file = appender(a / name)
        written, shown = os.writev(file, buffers), os.fstat(file).st_size
        os.ftruncate(file, 0), os.close(file)
        return written, shown, (b / name).stat().st_size

    seen = [sizes("bad", [before_a_bad_address(mmap.PAGESIZE)])]
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    # The limit comes within the call's first part, at the end of that, and within its second.
    for limit in (1000, 1024, 2000):
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit, before[1]))
        seen.append(sizes(f"limited{limit}", [b"line"] * 1000))
    resource.setrlimit(resource.RLIMIT_FSIZE, before)
    return all(
        written == shown and not left for written, shown, left in seen
    ), f"written, shown, and left after a truncation: {seen}"


@case("B42")
def a_file_is_published_without_its_mapped_stores(cluster, a, b):
    """A job fills a file through a mapping, and gives it its final name before it unmaps it."""
    mappings, seen = [], []
    for publish in (os.rename, os.link):
        mappings.append(stored_to(a / "draft"))
        publish(a / "draft", a / publish.__name__)
        seen.append((b / publish.__name__).read_bytes())
    return seen == [b"result"] * 2, f"after a rename and a link, another node read {seen}"


@case("B42")
def earlier_stores_take_a_programs_new_rights(cluster, a, b):
    """A linker fills a program through a mapping, gives it a set-id bit or a capability, and then unmaps it."""

    def link():
        file, mapping = stored_to(a / "set-id")
        os.fchmod(file, 0o4755), mapping.close(), os.close(file)

    a.chmod(0o777), as_user(link).join()
    file, mapping = stored_to(a / "capable")
    os.setxattr(file, "security.capability", CAPABILITY), mapping.close(), os.close(file)
    mode, names = (b / "set-id").stat().st_mode & 0o7777, os.listxattr(b / "capable")
    return (mode, names) == (0o4755, ["security.capability"]), f"one has the mode {mode:o}, and the other has {names}"


@case("B35")
@by_hand
def renaming_a_filled_mapping_commits_each_page_by_itself(cluster, a, b):
    """A job fills 4 MiB through a mapping, and renames the file before it unmaps it. Its directory is locked meanwhile, so that must not take a commit for each page."""
    return writes_back_in_bulk(a, b, lambda _: os.rename(a / "draft", a / "final"))


@case("B35")
def writing_back_in_bulk_breaks_a_lease(cluster, a, b):
    """A job has a lease on the file that it has mapped, and renames it. It must keep the lease."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    (a / "d").mkdir(), os.ftruncate(file := create(a / "d/draft"), 32 * mmap.PAGESIZE)
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    with mmap.mmap(file, 0) as mapping:
        mapping[:] = b"x" * len(mapping)
        os.rename(a / "d/draft", a / "d/final")
    is_kept = fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK
    return is_kept, f"the lease was {'kept' if is_kept else 'broken'}"


@case("B35")
@by_hand
def mapping_a_filled_file_again_commits_each_page_by_itself(cluster, a, b):
    """The same for a second mapping."""
    return writes_back_in_bulk(a, b, lambda file: mmap.mmap(file, 0).close())


@case("B35")
def mapping_a_leased_file_again_commits_each_page_by_itself(cluster, a, b):
    """The same for a file that has a lease."""
    return writes_back_in_bulk(
        a, b, lambda file: (fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK), mmap.mmap(file, 0).close())
    )


@case("B63")
def writing_back_in_bulk_overlooks_a_lease(cluster, a, b):
    """A job has a lease on a file that it fills through a mapping and maps again, while a neighbour takes locks elsewhere and gives them up. It must keep the lease."""

    def churn():
        files = [tempfile.TemporaryFile() for _ in range(8)]
        while True:
            [fcntl.flock(file, how) for how in (fcntl.LOCK_EX, fcntl.LOCK_UN) for file in files]

    # The kernel lists locks by core, and the newest first.
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]), signal.signal(signal.SIGIO, signal.SIG_IGN)
    neighbours = [start(churn)]
    os.ftruncate(file := create(a / "f"), 8 * MIB), fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    with mmap.mmap(file, 0) as mapping:
        mapping[:] = b"x" * len(mapping)
        mmap.mmap(file, 0).close()
    is_kept = fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK
    end(*neighbours)
    return is_kept, f"the lease was {'kept' if is_kept else 'broken'}"


@case("B43")
def storing_the_same_bytes_leaves_the_time(cluster, a, b):
    """A step makes its output again in place, and that comes out the same. It must be newer than its input all the same."""
    (a / "f").write_bytes(b"result"), os.utime(a / "f", (5, 5))
    with mmap.mmap(create(a / "f"), 0) as mapping:
        mapping[:] = b"result"
        mapping.flush()
    mtime = (b / "f").stat().st_mtime
    return mtime > 5, f"the mtime is {mtime}, and was 5"


@case("B44")
def a_direct_read_from_a_local_disk_into_a_mapping_is_lost(cluster, a, b):
    """A job reads its scratch file with O_DIRECT, straight into its mapped output, while another process maps that too."""

    def keep_mapping():
        while True:
            mmap.mmap(output, mmap.PAGESIZE).close()

    size, step, output = 32 * MIB, MIB // 4, create(a / "output")
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as scratch:
        scratch.write(b"x" * size), scratch.flush()
        source = os.open(scratch.name, os.O_RDONLY | os.O_DIRECT)
    os.ftruncate(output, size)
    mapping, other = mmap.mmap(output, 0), start(keep_mapping)
    for offset in range(0, size, step):
        assert os.preadv(source, [memoryview(mapping)[offset : offset + step]], offset) == step
    end(other), mapping.flush()
    lost = size - (b / "output").read_bytes().count(b"x")
    return not lost, f"{lost} bytes were lost"


@case("B45")
def memory_that_cannot_be_pinned_is_refused(cluster, a, b):
    """A key is read into the memory of `memfd_secret`, and written from there."""
    (a / "key").write_bytes(b"key")
    return copy_key(secret_memory(), create(a / "key"), create(a / "copy"))


@case("B45")
def later_memory_that_cannot_be_pinned_is_refused(cluster, a, b):
    """The same in a program that opens the files before it has such memory."""
    (a / "key").write_bytes(b"key")
    files = create(a / "key"), create(a / "copy")
    return copy_key(secret_memory(), *files)


@case("B46")
def synced_appends_by_io_uring_are_not_in_their_files(cluster, a, b):
    """An event loop appends to several logs by io_uring, and waits in `read` meanwhile. Then it syncs them."""
    parameters = ctypes.create_string_buffer(120)
    if (ring := libc.syscall(425, 64, parameters)) < 0:
        raise AssertionError("this machine has no io_uring")
    tail, array = (struct.unpack_from("I", parameters, at)[0] for at in (44, 64))
    queue, entries = mmap.mmap(ring, array + 64 * 4), mmap.mmap(ring, 64 * 64, offset=0x10000000)
    logs, record, (inlet, outlet) = (
        [appender(a / f"log{n}") for n in range(8)],
        ctypes.create_string_buffer(1000),
        os.pipe(),
    )
    submitted = missing = 0
    for rounds in range(1, 5):
        start(lambda: (time.sleep(0.3), os.write(outlet, b"x")))
        for log in logs:
            struct.pack_into(
                "=BBHiqQI", entries, 64 * submitted, 23, 0, 0, log, -1, ctypes.addressof(record), len(record)
            )
            struct.pack_into("I", queue, array + 4 * submitted, submitted)
            submitted += 1
        struct.pack_into("I", queue, tail, submitted)
        libc.syscall(426, ring, len(logs), 0, 0, None, None), os.read(inlet, 65536)
        while libc.syscall(426, ring, 0, submitted, 1, None, None) < 0:
            assert ctypes.get_errno() == errno.EINTR
        [os.fsync(log) for log in logs]
        missing += sum((b / f"log{n}").stat().st_size != rounds * len(record) for n in range(len(logs)))
    return not missing, f"another node missed {missing} of {submitted} synced appends"


@case("B47")
def zeros_that_are_stored_beyond_an_earlier_end_are_lost(cluster, a, b):
    """A program with a ring, whose writes go through the cache, syncs a mapped file, writes beyond its end, and clears some of that in its mapping."""
    assert libc.syscall(206, ctypes.c_long(1), ctypes.byref(ctypes.c_ulong())) == 0
    (a / "f").write_bytes(bytes(mmap.PAGESIZE))
    mapping = mmap.mmap(file := create(a / "f"), 0)
    os.ftruncate(file, 2)
    mapping[0:2] = b"ab"
    os.fsync(file), os.pwrite(file, b"wxyz", 4)
    mapping[5:7] = bytes(2)
    os.fsync(file)
    seen = (b / "f").read_bytes()
    return seen == b"ab\0\0w\0\0z", f"the file has {seen}"


def after_anothers_rename(old, new, last_call):
    last_call(old)
    start(os.rename, old, new).join()
    return new


def only_look_up(name):
    os.close(os.open(name, os.O_PATH))


@case("C60")
def a_file_that_was_moved_is_taken_for_a_rename(cluster, a, b):
    """A process uses a name, a child renames that, and the process uses the new name."""
    os.chdir(mount := mount_with(cluster, "private", "noallow_other"))
    seen = []
    for number, last_call in enumerate((os.utime, only_look_up)):
        os.mknod("file"), os.mkdir("dir"), (server := socket.socket(socket.AF_UNIX)).bind("socket"), server.listen()
        seen.append(error_of(os.fstat, os.open(after_anothers_rename("file", f"file{number}", last_call), os.O_PATH)))
        seen.append(
            error_of(
                socket.socket(socket.AF_UNIX).connect, after_anothers_rename("socket", f"socket{number}", last_call)
            )
        )
        os.chdir(after_anothers_rename("dir", f"dir{number}", last_call))
        start(os.stat, mount / f"dir{number}").join()
        seen.append(error_of(os.getcwd)), os.chdir(mount)
    return not any(seen), f"fstat, connect and getcwd gave {seen}"


@case("C60")
def a_renames_first_look_up_is_taken_for_its_second(cluster, a, b):
    """The same, but the process goes on to rename the directory again, while another works inside it."""
    return rename_again(cluster, os.rename)


@case("C60")
def a_renames_first_look_up_is_taken_for_its_second_after_another_nodes_rename(cluster, a, b):
    return rename_again(cluster, lambda old, new: (os.rename(b / old, b / new), os.stat(new)))


@case("C60")
def the_first_look_up_of_a_rename_that_keeps_its_name_is_taken_for_its_second(cluster, a, b):
    os.chdir(mount := mount_with(cluster, "unchecked", "noallow_other"))
    os.mkdir("one"), os.mkdir("elsewhere")
    worker, elsewhere = subprocess.Popen(["sleep", "60"], cwd="one"), os.open("elsewhere", os.O_PATH)
    only_look_up("one"), os.rename(b / "one", b / "two"), start(os.stat, "two").join()
    os.rename("two", "two", dst_dir_fd=elsewhere)
    seen = os.readlink(f"/proc/{worker.pid}/cwd")
    worker.kill()
    return seen == str(mount / "elsewhere/two"), f"the other's working directory is {os.path.relpath(seen, mount)}"


def rename_again(cluster, first_rename):
    os.chdir(mount := mount_with(cluster, "private", "noallow_other"))
    os.mkdir("one")
    worker = subprocess.Popen(["sleep", "60"], cwd="one")
    only_look_up("one"), start(first_rename, "one", "two").join(), os.rename("two", "three")
    seen = os.readlink(f"/proc/{worker.pid}/cwd")
    worker.kill()
    return seen == str(mount / "three"), f"the other's working directory is {Path(seen).name}"


@case("C61")
def a_directory_that_is_opened_during_its_rename_has_gone(cluster, a, b):
    """One process renames a directory to and fro. Another opens it with O_PATH, and must be able to use whatever it gets."""

    def rename():
        while True:
            for old, new in (("one", "two"), ("two", "one")):
                os.rename(old, new), time.sleep(0.002)

    os.chdir(a), os.makedirs("one/inside")
    renamer, errors, opened, until = start(rename), [], 0, time.monotonic() + 5
    while time.monotonic() < until:
        if (directory := libc.open(b"one", os.O_PATH)) >= 0:
            opened += 1
            errors.append(
                error_of(os.fstat, directory) if opened % 2 else error_of(lambda: os.stat("inside", dir_fd=directory))
            )
            os.close(directory)
    end(renamer)
    errors = [error for error in errors if error]
    return not errors, f"{len(errors)} of {opened} descriptors failed, with {set(errors) or 'nothing'}"


def watch_for_deletion(path):
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watcher, bytes(path), 0x400) > 0
    return watcher


@case("C62")
@by_hand
def a_watcher_is_not_told_at_once_that_its_file_is_deleted(cluster, a, b):
    """inotify must give IN_DELETE_SELF for a file that this very mount removes or replaces, once it is closed and has no other name."""
    (
        [(a / name).touch() for name in ("removed", "replaced", "open", "linked", "new")],
        os.link(a / "linked", a / "other"),
    )
    watchers, file = (
        [watch_for_deletion(a / name) for name in ("removed", "replaced", "open", "linked")],
        os.open(a / "open", os.O_RDONLY),
    )
    told = lambda: time.sleep(1) or [not fails(os.read, watcher, 4096) for watcher in watchers]
    [(a / name).unlink() for name in ("removed", "open", "linked")], os.rename(a / "new", a / "replaced")
    seen = [told(), os.close(file) or told()]
    return seen == [
        [True, True, False, False],
        [False, False, True, False],
    ], f"who was told within a second of the removals, and of the close: {seen}"


@case("C62")
def a_watched_file_is_never_freed(cluster, a, b):
    """Two files are watched, and one is removed by each node. Their room must come back, and their watchers must be told."""

    def stored():
        return int(
            subprocess.run(["du", "-sm", cluster.folder / "cluster/store/data"], capture_output=True).stdout.split()[0]
        )

    watchers = []
    for name in ("here", "there"):
        (a / name).write_bytes(os.urandom(16 * MIB)), sync(a / name)
        watchers.append(watch_for_deletion(a / name))
    assert stored() >= 32
    (a / "here").unlink(), (b / "there").unlink()
    until = time.monotonic() + 120
    while (left := stored()) >= 16 and time.monotonic() < until:
        time.sleep(0.5)
    told = sum(not fails(os.read, watcher, 4096) for watcher in watchers)
    return left < 16 and told == 2, f"{left} MiB were left, and {told} of 2 watchers were told"


def rename_an_open_file(a, use):
    """One process renames a file to and fro, and another uses its old name. `/proc` must go on showing a name that it has."""

    def look():
        while True:
            fails(use, a / "one")

    file, looker, wrong = create(a / "one"), start(look), 0
    for _ in range(200):
        for old, new in (("one", "two"), ("two", "one")):
            os.rename(a / old, a / new), time.sleep(0.002)
            if os.readlink(f"/proc/self/fd/{file}") != str(a / new):
                wrong += 1
                os.close(file)
                file = create(a / new)
    end(looker)
    return not wrong, f"after {wrong} of 400 renames the descriptor showed a deleted file"


@case("C63")
@by_hand
def an_open_file_seems_deleted_after_its_own_nodes_rename(cluster, a, b):
    return rename_an_open_file(a, lambda name: (fails(os.stat, name), Path.read_bytes(name)))


@case("C63")
@by_hand
def an_open_file_seems_deleted_if_its_old_name_is_being_changed(cluster, a, b):
    changes = itertools.cycle(
        [
            os.utime,
            lambda name: os.chmod(name, 0o644),
            lambda name: os.chown(name, 0, 0),
            lambda name: os.truncate(name, 0),
        ]
    )
    return rename_an_open_file(a, lambda name: next(changes)(name))


@case("C63")
@expected_to_fail
def an_open_file_seems_deleted_if_its_old_name_is_only_looked_up(cluster, a, b):
    return rename_an_open_file(a, only_look_up)


@case("C64")
def an_exchange_of_busy_directories_gives_estale(cluster, a, b):
    """Two nodes exchange directories within and across parents, while one of them uses the files inside."""

    def exchange(mount):
        return error_of(rename_with, EXCHANGE, mount / "one", mount / random.choice(["two", "below/three"]))

    def repeat(work):
        random.seed()
        while True:
            work()

    for name in ("one", "two", "below/three"):
        (a / name).mkdir(parents=True), (a / name / "f").touch()
    others = [
        start(repeat, work)
        for work in (lambda: exchange(b), lambda: os.path.exists(a / "one/f"), lambda: fails(os.listdir, a / "one"))
    ]
    errors, until = collections.Counter(), time.monotonic() + 20
    while time.monotonic() < until and "ESTALE" not in errors:
        errors[exchange(a)] += 1
    end(*others)
    return set(errors) == {None}, f"the exchanges gave {dict(errors)}"


def median_stat(path, count):
    times = []
    for _ in range(count):
        began = time.monotonic()
        os.stat(path)
        times.append(time.monotonic() - began)
    return sorted(times)[count // 2]


@case("H31")
@by_hand
def anothers_open_directories_slow_every_call(cluster, a, b):
    """A `stat` should take no longer because other jobs have a directory open 8,000 times."""
    (a / "many").mkdir(), (a / "own").touch()
    before, script = (
        median_stat(a / "own", 501),
        "exec " + " ".join(f"{fd}<many" for fd in range(3, 11)) + "; echo; read",
    )
    hoarders = [
        subprocess.Popen(["bash", "-c", script], cwd=a, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0)
        for _ in range(1000)
    ]
    assert all(it.stdout.readline() for it in hoarders)
    after = median_stat(a / "own", 501)
    [it.kill() for it in hoarders]
    return after < 2 * before, f"it took {before * 1000:.2f} ms, and then {after * 1000:.2f}"


@case("H34")
@expected_to_fail
def a_jobs_open_directories_slow_its_calls(cluster, a, b):
    """A `stat` should take no longer because its own process has 200 directories open, which it has not listed."""
    (a / "own").touch(), [(a / str(n)).mkdir() for n in range(200)]
    before = median_stat(a / "own", 101)
    [os.open(a / str(n), os.O_RDONLY | os.O_DIRECTORY) for n in range(200)]
    after = median_stat(a / "own", 101)
    return after < 3 * before, f"it took {before * 1000:.2f} ms, and then {after * 1000:.2f}"


def median_turn(file):
    turns = []
    for _ in range(101):
        began = time.monotonic()
        fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)
        turns.append(time.monotonic() - began)
    return sorted(turns)[50]


@case("H37")
@by_hand
def closed_files_slow_every_unlock(cluster, a, b):
    """A lock and its unlock should take no longer because other jobs once mapped 100,000 files, and closed them."""

    def visit(directory):
        directory.mkdir()
        for n in range(12500):
            os.write(mapped := create(directory / str(n)), b"x")
            with mmap.mmap(mapped, 1, prot=mmap.PROT_READ) as pages:
                assert pages[:] == b"x"
            os.close(mapped)

    file = create(a / "lock")
    before, jobs = median_turn(file), [start(visit, a / str(n)) for n in range(8)]
    assert not any(job.join() or job.exitcode for job in jobs)
    after = median_turn(file)
    return after < 3 * before, f"a turn took {before * 1000:.1f} ms, and then {after * 1000:.1f}"


@case("H28")
@by_hand
def anothers_open_files_slow_every_lock(cluster, a, b):
    """A lock and its unlock should take no longer because another job has 100,000 descriptors."""

    def hoard():
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        [os.open(a / "many", os.O_RDONLY) for _ in range(4000)]
        opened.wait(), time.sleep(600)

    (a / "many").touch()
    opened = multiprocessing.Barrier(26)
    file = create(a / "lock")
    before = median_turn(file)
    hoarders = [start(hoard) for _ in range(25)]
    opened.wait(200)
    after = median_turn(file)
    end(*hoarders)
    return after < 3 * before, f"a turn took {before * 1000:.1f} ms, and then {after * 1000:.1f}"
