"""Gaps that the journal and the documents already admit, and for which there was no case. Some need `nft`."""

import ctypes, errno, fcntl, shutil, signal, struct, threading

from library.commands import client_of
from library.mounts import mount_without_loop_devices, own_mounts
from library.network import cut, mend, mount_in_group
from library.rig import *
from library.space import small_data_pool

libc = ctypes.CDLL(None, use_errno=True)
RWF_NOAPPEND, F_OFD_SETLK = 0x20, 37


def start(work, *arguments):
    process = multiprocessing.Process(target=work, args=arguments, daemon=True)
    process.start()
    return process


def kill(job):
    job.kill(), job.join(20)
    assert job.exitcode is not None, "the killed job did not go"


def own_network(cluster):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return []


def outcome(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


@case("A10")
@on(own_network)
def killed_jobs_mv_publishes_the_reruns_half(cluster, a, b):
    """The same with `mv part out`, and a rerun that writes `part` anew in place. The dead job's rename must not take the half-written file."""
    c = mount_in_group(cluster, "c", 7001)
    (b / "part").write_text("whole\n"), sync(b), time.sleep(2)
    for _ in range(20):
        os.stat(c / "part"), (c / "out").exists(), time.sleep(0.05)
    (c / "absent").exists()  # It renews the node's cache lease.
    cut(7001)
    job = start(lambda: os.rename(c / "part", c / "out"))
    time.sleep(0.3), kill(job)
    (b / "part").write_text("ha"), sync(b / "part")
    mend(7001), time.sleep(6)
    names = sorted(os.listdir(a))
    return names == ["part"], f"the names are {names}"


@case("A10")
@by_hand
@on(own_network)
def killed_jobs_rm_takes_the_reruns_output(cluster, a, b):
    """A node's link drops packets for a few seconds. Its job waits in `rm out`, and is killed and reaped. The rerun, on another node, makes
    `out` anew and syncs it. When the link is back, the dead job's removal must not take that file. (compatibility.md, journal 110)"""
    c, seen = mount_in_group(cluster, "c", 7001), {}
    for is_killed_in_rm in (False, True):
        (b / "out").write_text("stale\n"), sync(b), time.sleep(2)
        for _ in range(20):
            os.stat(c / "out"), time.sleep(0.05)
        (c / f"absent{is_killed_in_rm}").exists()  # It renews the node's cache lease.
        cut(7001)
        job = start(lambda: os.unlink(c / "out") if is_killed_in_rm else time.sleep(9))
        time.sleep(0.3), kill(job)
        (b / "out").unlink(), (b / "out").write_text("the rerun's result\n"), sync(b / "out"), sync(b)
        mend(7001), time.sleep(6)
        seen[is_killed_in_rm] = (a / "out").exists()
    assert seen[False]
    return (
        seen[True],
        f"the rerun's synced output {'is there' if seen[True] else 'is gone'}; if the first job is killed before its rm, it is there",
    )


@case("A12")
@by_hand
@on(own_network)
def twice_killed_job_ends_with_its_first_attempt(cluster, a, b):
    """A job writes a file, and is killed while its node's link is down. Its rerun on another node overwrites those bytes, and meets the same fate.
    Both writes were acknowledged, the second a second after the first job was reaped. It should end on top. (promise 28, journal 75)"""
    nodes, seen = {7001: mount_in_group(cluster, "c", 7001), 7002: mount_in_group(cluster, "d", 7002)}, {}

    def attempt(group, name, text):
        opened, is_cut, written = (multiprocessing.Event() for _ in range(3))

        def job():
            file = os.open(nodes[group] / name, os.O_RDWR)
            for _ in range(20):
                os.fstat(file), time.sleep(0.05)
            os.pwrite(file, text, 0), written.set(), time.sleep(60)

        process = start(job)
        assert written.wait(20)
        cut(group), kill(process)

    for first_back in (7002, 7001):
        name = f"checkpoint{first_back}"
        (a / name).write_bytes(b"nothing yet..."), sync(a / name)
        attempt(7001, name, b"first attempt."), attempt(7002, name, b"second attempt")
        mend(first_back), time.sleep(5), mend(7001 + 7002 - first_back), time.sleep(5)
        seen[first_back] = (b / name).read_bytes()
    return set(seen.values()) == {
        b"second attempt"
    }, f"the file holds {seen[7001]} if the first node is back first, and {seen[7002]} if the second is"


@case("A17")
def syncfs_saves_nothing(cluster, a, b):
    """A job writes two files and keeps them open. It calls fsync on one, and syncfs for both. Then its node dies. Both should be whole. (compatibility.md)"""

    def job(done):
        files = [create(a / name) for name in ("by_fsync", "by_syncfs")]
        [os.write(file, b"x" * 100_000) for file in files], os.fsync(files[0])
        done.value = libc.syncfs(files[1])
        time.sleep(60)

    done = multiprocessing.Value("i", 99)
    process, deadline = start(job, done), time.monotonic() + 20
    while done.value == 99 and time.monotonic() < deadline:
        time.sleep(0.01)
    time.sleep(1), cluster.mounts[a].kill(), cluster.mounts[a].wait(), kill(process)
    sizes = [len((b / name).read_bytes()) for name in ("by_fsync", "by_syncfs")]
    return (
        done.value != 0 or sizes[1] == 100_000,
        f"syncfs returned {done.value}; of 100,000 bytes, {sizes[0]} are left after fsync, and {sizes[1]} after syncfs",
    )


@case("B7")
@on(small_data_pool)
def refused_append_reads_as_zeros(cluster, a, b):
    """A reader has a log open. Then two writers on its mount append, and the full store refuses that. The reader must see no byte that nobody wrote.
    A reader that opens the log after the writers is the control. (journal 144)"""
    logs = [a / f"log{n}" for n in range(200)]
    [log.write_bytes(b"\1" * 70_000) for log in logs], sync(logs[-1])
    subprocess.run(f"cat /dev/zero > {cluster.pool}/filler", shell=True, stderr=subprocess.DEVNULL)

    def shows_zeros(log, opens_first):
        reader = os.open(log, os.O_RDONLY) if opens_first else None
        lost, busy = (os.open(log, os.O_WRONLY | os.O_APPEND) for _ in range(2))
        reader = reader or os.open(log, os.O_RDONLY)
        other = threading.Thread(target=lambda: [fails(os.write, busy, b"\2" * 8) for _ in range(20)])
        fails(os.write, lost, b"\3" * 100_000), other.start()
        try:
            return 0 in os.pread(reader, 4096, 69_000)
        except OSError:
            return False
        finally:
            other.join(), [fails(os.close, file) for file in (reader, lost, busy)]

    before, after = (
        sum(shows_zeros(log, True) for log in logs[:100]),
        sum(shows_zeros(log, False) for log in logs[100:]),
    )
    return (
        before + after == 0,
        f"zeros were read in {before} of 100 logs that the reader opened first, and in {after} of 100 that it opened last",
    )


def read_after_a_refusal(cluster, a, b, offset):
    """A full store refuses a buffered write at this offset of a log, and the writer then idles. Room comes back, and another node writes there."""
    (a / "log").write_bytes(b"a" * 70_000), sync(a / "log")
    subprocess.run(f"cat /dev/zero > {cluster.pool}/filler", shell=True, stderr=subprocess.DEVNULL)
    os.pwrite(os.open(a / "log", os.O_WRONLY), b"r" * 100_000, offset), time.sleep(8)
    fails((a / "log").read_bytes), os.unlink(f"{cluster.pool}/filler"), time.sleep(5)
    with open(b / "log", "r+b") as log:
        log.seek(offset), log.write(b"b" * 200_000)
    failed = fails((a / "log").read_bytes)
    return not failed, f"the log {'cannot' if failed else 'can'} be read"


@case("B36")
@by_hand
@on(small_data_pool)
def a_refused_write_fails_readers_after_room_is_back(cluster, a, b):
    """Both write at the end of the log. The first writer's node should be able to read it."""
    return read_after_a_refusal(cluster, a, b, 70_000)


@case("B36")
@by_hand
@on(small_data_pool)
def a_refused_overwrite_fails_readers_after_room_is_back(cluster, a, b):
    """The same within the log."""
    return read_after_a_refusal(cluster, a, b, 0)


@case("B6")
def followers_of_a_log_read_zeros(cluster, a, b):
    """One node appends lines to a log, and closes it after each. Three programs on another node follow it, as `tail -f` does. None should read a zero. (journal 105)"""
    (a / "log").write_bytes(b"first line\n")
    end, reads, wrong = time.monotonic() + 25, multiprocessing.Value("l", 0), multiprocessing.Value("l", 0)

    def follow():
        file = os.open(b / "log", os.O_RDONLY)
        while time.monotonic() < end:
            if news := os.read(file, 65536):
                with reads.get_lock():
                    reads.value, wrong.value = reads.value + 1, wrong.value + (0 in news)

    followers = [start(follow) for _ in range(3)]
    while time.monotonic() < end:
        with open(a / "log", "ab") as log:
            log.write(b"a line of the log, with no zero in it\n")
        time.sleep(0.002)
    [follower.join(20) for follower in followers]
    assert 0 not in (a / "log").read_bytes()
    return wrong.value == 0, f"{wrong.value} of {reads.value} reads had zeros, which the file never had"


@case("B13")
@on(own_mounts)
def moved_mount_reads_wrong_lengths(cluster, a, b):
    """One node grows and shrinks a file. After each change a job on another opens and reads it, while a neighbour there rewrites its first byte.
    That mount is then moved, as a container's or an automounter's may be. Every read should have the file's length, before and after. (journal 67, promise 11)"""
    moved, seen = cluster.folder / "moved", []
    (a / "f").write_bytes(b"x" * 100), moved.mkdir()

    def neighbour(path):
        file = os.open(path, os.O_WRONLY)
        while True:
            os.pwrite(file, b"x", 0)

    for place in (b, moved):
        if place == moved:
            subprocess.run(["mount", "--move", b, moved], check=True), cluster.undo.append(["umount", "-l", moved])
        writer, end, reads, wrong = start(neighbour, place / "f"), time.monotonic() + 10, 0, 0
        while time.monotonic() < end:
            length = 100 + reads * 997 % 3000
            os.truncate(a / "f", length)
            file = os.open(place / "f", os.O_RDONLY)
            reads, wrong = reads + 1, wrong + (len(os.read(file, 4096)) != length)
            os.close(file)
        kill(writer), seen.append((wrong, reads))
    return not any(
        wrong for wrong, _ in seen
    ), "{} of {} reads had a wrong length before the move, and {} of {} after it".format(*seen[0], *seen[1])


@case("B11")
@by_hand
def appends_by_fdopen_are_torn(cluster, a, b):
    """Two nodes append records of 3,000 bytes to a log, one `write` each, while a monitoring program opens it now and then. They set O_APPEND with fcntl, as
    fdopen(fd, "a") does. Each record should be whole, as it is if they give that flag to open. (compatibility.md)"""

    def append(path, letter, by_fcntl, go):
        file = os.open(path, os.O_WRONLY | (0 if by_fcntl else os.O_APPEND))
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND), go.wait()
        [os.write(file, letter * 2999 + b"\n") for _ in range(3000)], os.close(file)

    def watch(path):
        while True:
            os.close(os.open(path, os.O_RDONLY)), time.sleep(0.001)

    torn = {}
    for by_fcntl in (False, True):
        name, go = f"log{by_fcntl}", multiprocessing.Barrier(2)
        (a / name).touch()
        watchers = [start(watch, at / name) for at in (a, b)]
        [
            job.join(80)
            for job in [start(append, at / name, letter, by_fcntl, go) for at, letter in ((a, b"a"), (b, b"b"))]
        ]
        [kill(watcher) for watcher in watchers]
        lines = (a / name).read_bytes().splitlines()
        assert len(lines) == 6000, len(lines)
        torn[by_fcntl] = sum(line not in (b"a" * 2999, b"b" * 2999) for line in lines)
    return not any(
        torn.values()
    ), f"of 6,000 records, {torn[True]} are torn in the stored file, and {torn[False]} if the flag is given to open"


@case("B16")
def overwrite_with_noappend_goes_to_the_end(cluster, a, b):
    """A job has a log open for appending, and another node adds to it. The job then overwrites the header, with RWF_NOAPPEND.
    That should land at its offset, or fail. (compatibility.md)"""
    (a / "f").write_bytes(b"0123456789")
    file = os.open(a / "f", os.O_RDWR | os.O_APPEND)
    with open(b / "f", "ab") as other:
        other.write(b"+more")
    os.fstat(file)
    said = outcome(os.pwritev, file, [b"AB"], 2, RWF_NOAPPEND)
    os.close(file)
    now = (b / "f").read_bytes()
    return now == (
        b"01AB456789+more" if said == "success" else b"0123456789+more"
    ), f"writing AB at 2 gave {said}, and the file is {now}"


@case("B14")
def evicted_job_reads_old_bytes_under_its_lock(cluster, a, b):
    """A job locks a file and reads it. Its node is evicted, and another takes the lock and rewrites the file in place.
    The first job's next read should fail, as it does if the kernel has not got the page, or show the new bytes. (compatibility.md)"""
    (b / "f").write_bytes(b"old" + bytes(MIB))
    ours = os.open(a / "f", os.O_RDONLY)
    fcntl.flock(ours, fcntl.LOCK_SH), os.pread(ours, 3, 0)
    cluster.run("client", "evict", client_of(cluster, a)).check_returncode()
    theirs = os.open(b / "f", os.O_RDWR)
    (
        fcntl.flock(theirs, fcntl.LOCK_EX),
        os.pwrite(theirs, b"new", 0),
        os.fsync(theirs),
        fails(os.listdir, a),
        time.sleep(2),
    )
    cold = outcome(os.pread, ours, 3, MIB - 3)
    try:
        warm = os.pread(ours, 3, 0)
    except OSError as error:
        warm = errno.errorcode[error.errno]
    return (
        warm != b"old",
        f"after the mount had heard of its eviction, a page that it had not read gave {cold}, and one that it had gave {warm}",
    )


@case("A4")
def second_jobs_fsync_hides_a_lost_file(cluster, a, b):
    """Two jobs on a node each make a directory in a shared one, and an eviction loses both. One syncs the parent at once, and is told.
    The other syncs it a minute later, and should be told too. (journal 122)"""
    (a / "out").mkdir(), sync(a)
    for n in range(5):
        (a / f"out/warm{n}").mkdir(), sync(a / "out")
    client, status, store = client_of(cluster, a), cluster.status(), cluster.folder / "cluster/store/metadata"
    servers = [server["pid"] for server in status["ranks"] + status["standbys"]]
    directory = os.open(a / "out", os.O_RDONLY)
    (a / "out/warm").mkdir(), os.fsync(directory), store.rename(cluster.folder / "away")
    jobs = [start(os.mkdir, a / "out" / name) for name in ("first", "second")]
    (
        [job.join(5) for job in jobs],
        cluster.mounts[a].send_signal(signal.SIGSTOP),
        [os.kill(pid, signal.SIGKILL) for pid in servers],
    )
    assert [job.exitcode for job in jobs] == [0, 0], "the changes were not answered early"
    time.sleep(0.5), (cluster.folder / "away").rename(store)
    cluster.run("up", "--ranks", 2, "--standbys", 2), cluster.run("client", "evict", client).check_returncode()
    cluster.mounts[a].send_signal(signal.SIGCONT), time.sleep(3)
    assert not (b / "out/second").exists(), "nothing was lost"
    first = outcome(sync, a / "out")
    time.sleep(62)
    second = outcome(os.fsync, directory)
    return (
        second != "success",
        f"both directories are lost; the first job's fsync gave {first}, and the second's, through a descriptor that was open all along, {second}",
    )


@case("E2")
def older_copy_of_the_last_segment_is_accepted(cluster, a, b):
    """The journal's last segment is lost, and restored from a copy that is a few seconds old. Files that were synced since should be there,
    or the rank or `journal verify` should say that some are missing. (operating.md, journal 89)"""
    segments = lambda: [path for path in (cluster.folder / "cluster/store/metadata").glob("*/rank.0.journal.*")]
    (a / "early").write_text("x"), sync(a / "early")
    pid, copy = cluster.status()["ranks"][0]["pid"], cluster.folder / "copy"
    os.kill(pid, signal.SIGSTOP), copy.mkdir()
    subprocess.run(
        ["cp", "-a", "--parents", *(path.relative_to(cluster.folder) for path in segments()), copy],
        cwd=cluster.folder,
        check=True,
    )
    os.kill(pid, signal.SIGCONT)
    for n in range(100):
        (a / f"late{n}").write_text("x"), sync(a / f"late{n}")
    cluster.unmount(), cluster.run("down")
    (
        subprocess.run(["rm", "-r", *segments()], check=True),
        subprocess.run(["cp", "-a", f"{copy}/cluster", cluster.folder], check=True),
    )
    verdict = cluster.run("journal", "verify", 0)
    cluster.run("up", "--ranks", 2, "--standbys", 2), time.sleep(3)
    if verdict.returncode or cluster.status()["ranks"][0]["damage"]:
        return True, "the loss was noticed"
    cluster.run("client", "evict", os.uname().nodename, "--missing-ok")
    names = cluster.run("fs", "ls", "/").stdout.split()
    assert "early" in names
    kept = sum(name.startswith("late") for name in names)
    return (
        kept == 100,
        f"{kept} of 100 synced files are left; verify passed, and check gave status {cluster.run('check').returncode}",
    )


@case("D2")
def owner_of_a_top_removes_others_files(cluster, a, b):
    """A user owns a directory with another's private one inside, which it cannot remove. Root seals the tree. The user should still
    be unable to destroy the other's files. (journal 103)"""
    (a / "tree/private").mkdir(parents=True), (a / "tree/private/results").write_text("x"), os.chmod(a, 0o1777)
    (
        os.chown(a / "tree", 1234, 1234),
        [os.chown(a / path, 4321, 4321) for path in ("tree/private", "tree/private/results")],
        os.chmod(a / "tree/private", 0o700),
    )
    program = shutil.copy(cluster.binary, cluster.folder / "rankfs")
    as_owner = lambda *words: (
        subprocess.run(words, user=1234, group=1234, extra_groups=[], capture_output=True, timeout=60).returncode
    )
    assert as_owner("rm", "-rf", a / "tree") != 0 and (b / "tree/private/results").exists()
    cluster.run("seal", a / "tree").check_returncode()
    status = as_owner(program, "seal", "--remove", a / "tree")
    return (
        b / "tree/private/results"
    ).exists(), f"`rm -rf` was refused before the seal; after it `seal --remove` gave status {status}"


@case("D1")
@by_hand
def seal_loses_the_writes_of_a_job_with_many_files(cluster, a, b):
    """A job has 17,000 files open for writing, and has written to the one of them that is in a tree. Another node seals that tree.
    The seal should fail, as it does if the job has a few files open. (promise S3)"""
    seen = {}
    for count in (10, 17_000):
        (a / f"tree{count}").mkdir(), (a / f"other{count}").mkdir()
        written, go, closed = multiprocessing.Event(), multiprocessing.Event(), multiprocessing.Queue()

        def job():
            others = [create(a / f"other{count}/{n}") for n in range(count)]
            file = create(a / f"tree{count}/output")
            os.write(file, b"begun"), written.set(), go.wait()
            closed.put(outcome(lambda: (os.write(file, b", and ended"), os.close(file))))

        process = start(job)
        assert written.wait(100)
        is_sealed = cluster.run("seal", b / f"tree{count}").returncode == 0
        go.set()
        seen[count] = is_sealed, closed.get(timeout=30), (b / f"tree{count}/output").read_bytes()
        process.join(60)
    return not seen[17_000][
        0
    ], f"(sealed, what the writer got, the file) is {seen[10]} with 10 open files, and {seen[17_000]} with 17,000"


@case("D4")
@by_hand
def removed_tree_goes_from_under_a_job_that_was_moved_into_it(cluster, a, b):
    """Another node moves a job's directory into a tree, which it then seals and removes. The tree should last until the job has left it."""
    (a / "lib").mkdir(), (a / "lib/module").write_text("code"), (a / "tree").mkdir()
    inside = os.open(b / "lib", os.O_RDONLY)
    (a / "lib").rename(a / "tree/lib")
    cluster.run("seal", a / "tree").check_returncode(), cluster.run("seal", "--remove", a / "tree").check_returncode()
    time.sleep(30)
    said = outcome(lambda: os.close(os.open("module", os.O_RDONLY, dir_fd=inside)))
    return said == "success", f"30 s after the removal, opening a file in the job's directory gave {said}"


@case("D4")
def removed_tree_goes_from_under_a_job(cluster, a, b):
    """A job works in a directory of a tree, which another node then seals and removes. The tree should last until the job has left it. (promise S5)"""
    (a / "tree/lib").mkdir(parents=True), (a / "tree/lib/module").write_text("code")
    inside = os.open(b / "tree/lib", os.O_RDONLY)
    cluster.run("seal", a / "tree").check_returncode(), cluster.run("seal", "--remove", a / "tree").check_returncode()
    for waited in range(30):
        time.sleep(1)
        if (said := outcome(lambda: os.close(os.open("module", os.O_RDONLY, dir_fd=inside)))) != "success":
            break
    return said == "success", f"{waited + 1} s after the removal, opening a file in the job's directory gave {said}"


@case("C13")
@by_hand
def closed_files_flock_is_still_held(cluster, a, b):
    """One program takes an flock without waiting, and closes the file, on two nodes in turn. Nobody else uses the file, so it should never be refused. (compatibility.md)"""
    (a / "lock").touch()
    refused = 0
    for at in [a, b] * 500:
        file = os.open(at / "lock", os.O_RDONLY)
        refused += fails(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.close(file)
    return refused == 0, f"{refused} of 1,000 were refused"


@case("C17")
def crossed_record_locks_wait_for_ever(cluster, a, b):
    """Two processes on one node each lock a byte, and then wait for the other's. One should get EDEADLK, as on a local disk. (compatibility.md)"""

    def job(path, own, both):
        file = create(path)
        fcntl.lockf(file, fcntl.LOCK_EX, 1, own), both.wait(), fails(fcntl.lockf, file, fcntl.LOCK_EX, 1, 1 - own)

    waiting = []
    for place in (cluster.folder, a):
        both = multiprocessing.Barrier(2)
        jobs = [start(job, place / "locked", own, both) for own in (0, 1)]
        [job.join(10) for job in jobs], waiting.append(sum(job.is_alive() for job in jobs)), [kill(job) for job in jobs]
    return waiting == [
        0,
        0,
    ], f"after 20 s, {waiting[1]} of the two still wait on the mount, and {waiting[0]} on a local disk"


@case("C12")
@by_hand
def free_range_cannot_be_locked(cluster, a, b):
    """1,100 readers lock ranges that begin at different places and end at one. A writer then locks the next byte, which nobody has. (journal 105)"""

    def lock(file, kind, first, length):
        fcntl.fcntl(file, F_OFD_SETLK, struct.pack("hhqqi4x", kind, os.SEEK_SET, first, length, 0))

    seen = []
    for place in (cluster.folder, a):
        [lock(create(place / "table"), fcntl.F_RDLCK, first, 5000 - first) for first in range(2000, 3100)]
        seen.append(outcome(lock, create(place / "table"), fcntl.F_WRLCK, 5000, 1))
    return seen[1] == "success", f"that gave {seen[1]} on the mount, and {seen[0]} on a local disk"


@case("G12")
@by_hand
def woken_standby_deposes_a_healthy_holder(cluster, a, b):
    """The store is away for everybody for 8 s. The standbys are paused meanwhile, and wake just before it returns. No rank should move,
    as none does if they are not paused. (The simulator's mixed seed 30909461; promise 19)"""
    store, away, moved = cluster.folder / "cluster/store/metadata", cluster.folder / "away", {}
    for pauses in (False, True):
        moved[pauses] = 0
        for _ in range(4 if pauses else 2):
            time.sleep(6)
            before, standbys = epochs(cluster), [server["pid"] for server in cluster.status()["standbys"] if pauses]
            [os.kill(pid, signal.SIGSTOP) for pid in standbys], store.rename(away), time.sleep(8)
            [os.kill(pid, signal.SIGCONT) for pid in standbys], time.sleep(0.1), away.rename(store), time.sleep(3)
            moved[pauses] += epochs(cluster) != before
    return (
        not any(moved.values()),
        f"ranks were taken over in {moved[True]} of 4 outages with the standbys paused, and in {moved[False]} of 2 without",
    )


@case("A17")
def syncfs_without_a_loop_device_saves_nothing(cluster, a, b):
    return syncfs_saves_nothing(cluster, mount_without_loop_devices(cluster), b)


@case("I11")
@expected_to_fail
def chaos_finds_bystanders_waiting(cluster, a, b):
    """Only standbys are killed, so no call of a bystander should take over 250 ms. It may pass on a quiet machine."""
    words = "chaos --seconds 15 --job-scale 25 --faults kill-standby --keep".split()
    run = subprocess.run(
        [cluster.binary, *words, cluster.folder / "chaos"], capture_output=True, text=True, timeout=240
    )
    return run.returncode == 0, "; ".join(
        line for line in run.stdout.splitlines() if line.startswith(("bystanders:", "Broken:"))
    )


@case("I15")
@by_hand
def chaos_cannot_judge_many_dead_clients(cluster, a, b):
    """All the clients are killed a dozen times, and chaos must still come to a verdict. It takes minutes."""
    words = "chaos --seed 156103 --seconds 50 --job-scale 25 --starved --faults lose-changes,evict-by-hand,kill-client,kill-holder --keep".split()
    run = subprocess.run(
        [cluster.binary, *words, cluster.folder / "chaos"], capture_output=True, text=True, timeout=400
    )
    return run.returncode == 0, "; ".join(
        line for line in run.stdout.splitlines() if line.startswith(("Checked", "Broken:"))
    )


@case("C17")
def record_locks_crossed_between_mounts_wait_for_ever(cluster, a, b):
    """Two processes on different nodes each lock a byte, and then wait for the other's."""
    both = multiprocessing.Barrier(2)

    def job(node, own):
        file = create(node / "locked")
        fcntl.lockf(file, fcntl.LOCK_EX, 1, own), both.wait(), fails(fcntl.lockf, file, fcntl.LOCK_EX, 1, 1 - own)

    jobs = [start(job, node, own) for own, node in enumerate((a, b))]
    [job.join(5) for job in jobs]
    waiting = sum(job.is_alive() for job in jobs)
    [kill(job) for job in jobs]
    return waiting == 0, f"after 10 s, {waiting} of the two still wait"
