"""File locks, and what their next holders see. One needs a network namespace of its own and `nft`."""

import ctypes, errno, fcntl, mmap, signal, sqlite3, struct, sys, threading
from multiprocessing.pool import ThreadPool

from library.commands import evict
from library.files import is_free, opened
from library.network import firewall, mount_in_group
from library.processes import end, returned_within as within, start
from library.rig import *
from library.servers import jam
from library.syscalls import ok_or_message as outcome


def add_one(file, size=8):
    os.pwrite(file, struct.pack("Q", number_in(file) + 1).ljust(size, b"."), 0)


def number_in(file):
    return struct.unpack("Q", os.pread(file, 8, 0))[0]


def kill_servers(cluster):
    status = cluster.status()
    for server in status["standbys"] + status["ranks"]:
        os.kill(server["pid"], signal.SIGKILL)
    time.sleep(0.5)


def own_network(cluster):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return []


@case("A22")
@by_hand
def killed_sqlite_writer_leaves_half_a_transaction(cluster, a, b):
    """On a disk, SQLite with `synchronous=OFF` survives the death of its process. A writer is killed inside a transaction that has outgrown its cache, while
    another node waits to change one other row. None of the dead transaction may be left."""

    def connect(node, patience):
        db = sqlite3.connect(node / "db", timeout=patience, isolation_level=None)
        db.execute("pragma synchronous=OFF"), db.execute("pragma cache_size=20")
        return db

    def fill():
        rows = "with recursive c(id) as (select 0 union select id + 1 from c where id < 3999) select id, 0, zeroblob(1000) from c"
        connect(a, 20).executescript(f"create table t(id integer primary key, n, pad); insert into t {rows}")

    def doomed():
        db = connect(a, 20)
        db.execute("begin immediate"), db.execute("update t set n = n + 1 where id < 2000")
        begun.set(), time.sleep(60)

    def next_writer():
        db = connect(b, 0)
        ready.set(), begun.wait()
        while True:
            try:
                return db.execute("update t set pad = randomblob(1000) where id = 3999")
            except sqlite3.OperationalError:
                pass

    within(30, fill)
    for kills in range(1, 11):
        ready, begun = multiprocessing.Event(), multiprocessing.Event()
        other = start(next_writer)
        ready.wait(10)
        job = start(doomed)
        begun.wait(10), time.sleep(0.02), end(job), other.join(10), end(other), time.sleep(1)
        if left := within(10, lambda: connect(a, 5).execute("select sum(n) from t").fetchone()[0]):
            return (
                False,
                f"after kill {kills}, {left} of the 2000 rows keep the change of a transaction that never committed, and the folder has {os.listdir(a)}",
            )
    return True, f"nothing was left of {kills} killed transactions"


@case("A22")
@by_hand
def exit_unlocks_before_the_data_is_passed_on(cluster, a, b):
    """Short jobs on two nodes take a record lock on `state.lock`, open `state`, add one to its number, write its 4 MiB back, and exit, which closes both.
    Every update must count, as it does if they close `state` first."""

    def job(node, name):
        fcntl.lockf(create(node / f"{name}.lock"), fcntl.LOCK_EX)
        data = os.open(node / name, os.O_RDWR)
        add_one(data, 4 * MIB)
        if name == "closed":
            os.close(data)
        os._exit(0)

    def queue(node, name):
        for _ in range(30):
            if not os.fork():
                job(node, name)
            assert os.wait()[1] == 0

    counts = {}
    for name in ("left", "closed"):
        (a / name).write_bytes(bytes(8))
        queues, deadline = [start(queue, node, name) for node in (a, b) * 3], time.monotonic() + 70
        [it.join(deadline - time.monotonic()) for it in queues], end(*queues)
        assert all(it.exitcode == 0 for it in queues)
        counts[name] = number_in(create(a / name))
    return set(counts.values()) == {
        180
    }, f"180 jobs exited with 0, and {counts['left']} updates counted; {counts['closed']} if they closed the file first"


@case("A22")
def disconnect_unlocks_before_the_data_is_passed_on(cluster, a, b):
    """The same through the C library: jobs take an `flock` on one file, add one to the number in another, and leave both for rankfs_disconnect to close."""
    (a / "state").write_bytes(bytes(8))

    def queue():
        library, size, start_of_file = (
            ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")),
            ctypes.c_size_t,
            ctypes.c_int64(0),
        )
        for _ in range(25):
            fs, old = ctypes.c_void_p(), ctypes.create_string_buffer(8)
            assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
            assert (
                library.rankfs_flock(
                    fs, library.rankfs_open(fs, b"/state.lock", os.O_RDWR | os.O_CREAT, 0o644), fcntl.LOCK_EX
                )
                == 0
            )
            data = library.rankfs_open(fs, b"/state", os.O_RDWR, 0)
            assert library.rankfs_read(fs, data, old, size(8), start_of_file) == 8
            new = struct.pack("Q", struct.unpack("Q", old.raw)[0] + 1).ljust(4 * MIB)
            assert (
                library.rankfs_write(fs, data, new, size(len(new)), start_of_file) == len(new)
                and library.rankfs_disconnect(fs) == 0
            )

    queues, deadline = [start(queue) for _ in range(4)], time.monotonic() + 100
    [it.join(deadline - time.monotonic()) for it in queues], end(*queues)
    assert all(it.exitcode == 0 for it in queues)
    count = number_in(create(a / "state"))
    return count == 100, f"100 jobs had no error, and {count} updates counted"


@case("A23")
@by_hand
def lock_file_does_not_pass_on_the_file_beside_it(cluster, a, b):
    """Workers on two nodes take turns under an `flock` on `count.lock`, and add one to `count`, which they have open across the unlock. All 100 updates
    must count, whether or not they sync it before the unlock, or open it anew after the lock."""
    counts = {}
    for name in ("plain", "synced", "reopened", "synced and reopened"):
        (a / name).write_bytes(bytes(8))
        locks, files = ({node: create(node / path) for node in (a, b)} for path in (f"{name}.lock", name))
        for node in (a, b) * 50:
            fcntl.flock(locks[node], fcntl.LOCK_EX)
            if "reopened" in name:
                os.close(files[node])
                files[node] = create(node / name)
            add_one(files[node])
            if "synced" in name:
                os.fsync(files[node])
            fcntl.flock(locks[node], fcntl.LOCK_UN)
        [os.close(file) for file in [*locks.values(), *files.values()]]
        counts[name] = number_in(create(a / name))
    return set(counts.values()) == {100}, f"of 100 updates there counted: {counts}"


@case("A24")
@on(own_network)
def changes_under_a_lost_lock_land_later(cluster, a, b):
    """Jobs lock three files. One appends the next number to a ledger, one takes a seat if both are free, and one truncates. Their node's connections are
    reset, and it is evicted. Another node locks the files, does its own turn, and syncs. While it keeps those locks, the first node comes back. The files
    must not change."""
    node, contents = mount_in_group(cluster, "node", 7000), {"ledger": "1 first\n", "seats": "0 0", "state": "precious"}
    (b / "data").mkdir(), (b / "other").mkdir()
    for name, text in contents.items():
        (b / "data" / name).write_text(text), sync(b / "data" / name)
    begun, is_cut, said = multiprocessing.Event(), multiprocessing.Event(), multiprocessing.SimpleQueue()
    show = lambda: {name: (a / "data" / name).read_text() for name in contents}

    def turn(mount, seat):
        ledger, seats, state = files = [
            os.open(mount / "data" / name, os.O_RDWR | os.O_APPEND * (name == "ledger")) for name in contents
        ]
        [fcntl.flock(file, fcntl.LOCK_EX) for file in files]
        os.write(ledger, b"%d %s\n" % (os.pread(ledger, 99, 0).count(b"\n") + 1, mount.name.encode()))
        if os.pread(seats, 9, 0) == b"0 0":
            os.pwrite(seats, b"1", seat)
        return files

    def job():
        state = turn(node, 0)[2]
        begun.set()
        while not is_cut.wait(0.01):
            os.fstat(state)
        said.put(outcome(os.ftruncate, state, 0)), time.sleep(60)

    other, first = os.open(node / "other", os.O_RDONLY), start(job)
    begun.wait(10), time.sleep(0.3), firewall("meta skgid 7000 meta l4proto tcp reject with tcp reset")
    # By this call the node finds that its connection has gone.
    bystander = start(lambda: fails(lambda: os.mkdir("any", dir_fd=other)))
    time.sleep(0.01), is_cut.set(), evict(cluster, node), time.sleep(7)
    [os.fsync(file) for file in turn(b, 2)]
    before = show()
    firewall(), time.sleep(6)
    after = show()
    end(first, bystander)
    return (
        after == before,
        f"under the other node's locks, {before} became {after}; the truncation gave: {'nothing' if said.empty() else said.get()}",
    )


@case("E18")
def abandoned_tail_undoes_locks_of_living_mounts(cluster, a, b):
    """The journal's end, with one lock and one unlock in it, is lost and abandoned. The mount that made them is still there. It must not write under a lock
    that another node has too, and the lock that it gave up must be free."""
    kept, dropped = create(a / "kept"), create(a / "dropped")
    fcntl.flock(dropped, fcntl.LOCK_EX), os.fsync(kept), os.fsync(dropped), os.listdir(b), time.sleep(1)
    [extent] = cluster.folder.glob("cluster/store/metadata/*/rank.0.journal.*~*/extent*")
    sound = extent.stat().st_size
    fcntl.flock(kept, fcntl.LOCK_EX), fcntl.flock(dropped, fcntl.LOCK_UN), os.close(dropped)
    kill_servers(cluster), os.truncate(extent, sound + 5)
    cluster.run("journal", "abandon-tail", 0, "--lose-safe-changes", "--any-length").check_returncode()
    cluster.run("up", timeout=60).check_returncode(), time.sleep(5)

    def look():
        other = create(b / "kept")
        twice = not fails(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB) and not fails(
            lambda: (os.pwrite(kept, b"x", 0), os.fsync(kept))
        )
        return twice, not is_free(b / "dropped")

    seen = within(60, look)
    return seen == (
        False,
        False,
    ), f"(the first holder writes and syncs while another has its lock, the lock that was given up is held) = {seen}"


@case("C22")
def record_lock_outlives_its_process(cluster, a, b):
    """A worker inherits a descriptor, and one thread waits on it for a record lock. Another thread gives up and closes it, so the wait ends in EBADF, and the
    worker exits. No lock may be left."""
    holder = create(b / "lock")
    fcntl.lockf(holder, fcntl.LOCK_EX)
    inherited, said = create(a / "lock"), multiprocessing.SimpleQueue()

    def worker():
        thread = threading.Thread(target=lambda: said.put(outcome(fcntl.lockf, inherited, fcntl.LOCK_EX)))
        thread.start(), time.sleep(0.5), os.close(inherited), thread.join()

    job = start(worker)
    time.sleep(1), fcntl.lockf(holder, fcntl.LOCK_UN), job.join(5), end(job), time.sleep(5)
    free = not fails(fcntl.lockf, holder, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return (
        free,
        f"the wait ended with: {'nothing' if said.empty() else said.get()}; 5 s after the worker's exit, the lock is {'free' if free else 'held'}",
    )


@case("C21")
def lock_wait_ignores_its_timeout_while_its_rank_is_down(cluster, a, b):
    """`flock -w 2` waits for another node's lock, and the servers die meanwhile. docs/compatibility.md says that a signal ends such a wait."""
    fcntl.flock(create(b / "lock"), fcntl.LOCK_EX)
    inherited = create(a / "lock")
    waiter = lambda: subprocess.Popen(["flock", "-w", "2", str(inherited)], pass_fds=[inherited])

    def ends(job):
        try:
            return job.wait(20) == 1
        except subprocess.TimeoutExpired:
            return bool(job.kill())

    control, job = ends(waiter()), waiter()
    time.sleep(1), kill_servers(cluster)
    ended = ends(job)
    return ended, f"it gave up within 20 s: {ended}; with the servers alive: {control}"


@case("C24")
def own_ranges_are_in_the_way(cluster, a, b):
    """A process, alone on a file, locks 1,100 of its records. It asks whether the whole file could be locked, and locks it. A disk says yes to both."""
    file = create(a / "table")
    for n in range(1100):
        fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * n)
    asked = outcome(fcntl.fcntl, file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
    taken = outcome(fcntl.lockf, file, fcntl.LOCK_EX)
    return asked == taken == "ok", f"F_GETLK: {asked}; F_SETLKW: {taken}"


@case("C25")
def sealed_mount_ignores_others_flocks(cluster, a, b):
    """A file of a sealed tree is locked through an ordinary mount. The tree's own mount must not grant the same exclusive lock."""
    (a / "env").mkdir(), (a / "env/lock").touch(), cluster.run("seal", "/env").check_returncode()
    (tree := cluster.folder / "tree").mkdir()
    cluster.mounts[tree] = subprocess.Popen(
        [*cluster.command, "mount", "--foreground", "--sealed", "/env", tree], stderr=subprocess.DEVNULL
    )
    while not tree.is_mount():
        assert cluster.mounts[tree].poll() is None, "the mount did not start"
        time.sleep(0.05)
    fcntl.flock(os.open(a / "env/lock", os.O_RDONLY), fcntl.LOCK_EX)
    ordinary, own = is_free(b / "env/lock"), is_free(tree / "lock")
    return not (ordinary or own), f"another ordinary mount got it too: {ordinary}; the tree's own mount: {own}"


@case("C20")
@by_hand
def waiter_starves_behind_a_busy_worker(cluster, a, b):
    """A worker takes a lock for each task of one second, and rests a fifth of a millisecond between them. On a disk a waiter gets the lock when the first task
    ends. Here it must get five turns in a minute."""
    (a / "lock").touch()

    def worker():
        file = create(a / "lock")
        while True:
            fcntl.flock(file, fcntl.LOCK_EX), time.sleep(1), fcntl.flock(file, fcntl.LOCK_UN), time.sleep(0.0002)

    def wait_in_turn():
        for _ in range(5):
            file = create(b / "lock")
            fcntl.flock(file, fcntl.LOCK_EX), os.close(file)
            turns.value += 1
            time.sleep(0.3)

    busy, turns = start(worker), multiprocessing.RawValue("i", 0)
    time.sleep(0.3), within(60, wait_in_turn), end(busy)
    return turns.value == 5, f"in 60 s the waiter got the lock {turns.value} times of the 5 that it asked for"


@case("A9")
@by_hand
@on(own_network)
def job_changes_another_rank_while_its_lock_is_out_of_reach(cluster, a, b):
    """A job locks a file on rank 1, to guard one on rank 0. Its node keeps a path only to rank 0, so that rank 1 evicts it after 45 s. Another node gets the lock,
    and writes and syncs. The first job's write must now wait or fail."""
    node = mount_in_group(cluster, "node", 7000)
    (b / "locks").mkdir(), (b / "table").write_text("none"), cluster.run("pin", "/locks", 1).check_returncode()
    here, there = multiprocessing.Pipe()

    def store(mount, text):
        table = create(mount / "table")
        os.pwrite(table, text, 0), os.fsync(table)

    def job():
        fcntl.flock(create(node / "locks/table"), fcntl.LOCK_EX)
        there.send(None), there.recv(), there.send(outcome(store, node, b"late"))

    first = start(job)
    status = cluster.status()
    ports = ", ".join(
        it["address"].split(":")[1] for it in (status["ranks"][1], *status["monitors"], *status["standbys"])
    )
    here.recv(), firewall(f"meta skgid 7000 tcp dport {{ {ports} }} drop")
    fcntl.flock(create(b / "locks/table"), fcntl.LOCK_EX), store(b, b"mine")
    here.send(None), time.sleep(5), firewall()
    said, left = here.recv() if here.poll(60) else "waits", (a / "table").read_text()
    end(first)
    return left == "mine" and said != "waits", f"the first job's write and fsync: {said}, and the file holds {left}"


def hold_up_a_write(cluster, a, b, write):
    node = mount_in_group(cluster, "node", 7000)
    (b / "locks").mkdir(), (b / "table").write_text("none"), cluster.run("pin", "/locks", 1).check_returncode()
    here, there = multiprocessing.Pipe()

    def store():
        os.pwrite(table := create(node / "table"), b"late", 0)
        there.send(None), there.recv(), there.send(outcome(os.fsync, table))

    first = start(lambda: (fcntl.flock(create(node / "locks/table"), fcntl.LOCK_EX), write(store)))
    holder = cluster.status()["ranks"][0]["pid"]
    here.recv(), firewall("meta skgid 7000 meta l4proto tcp reject with tcp reset")
    os.kill(holder, signal.SIGSTOP), time.sleep(25), os.kill(holder, signal.SIGCONT)
    (
        fcntl.flock(create(b / "locks/table"), fcntl.LOCK_EX),
        os.pwrite(table := create(b / "table"), b"mine", 0),
        os.fsync(table),
    )
    firewall(), here.send(None)
    said, left = here.recv() if here.poll(60) else "waits", (a / "table").read_text()
    end(first)
    return left == "mine" and said not in ("ok", "waits"), f"the first job's fsync: {said}, and the file holds {left}"


@case("A9")
@by_hand
@on(lambda _: ["--standbys", 0])
def held_up_write_lands_beside_a_lost_lock(cluster, a, b):
    """A job locks a file on rank 1, and writes one on rank 0. Its node is then cut off. Rank 0 hangs for a while, so only rank 1 has evicted the node when
    it comes back. Meanwhile another node has had the lock, and has written and synced."""
    return hold_up_a_write(cluster, a, b, lambda store: store())


@case("A9")
@by_hand
@on(lambda _: ["--standbys", 0])
def held_up_write_of_another_process_group_lands_beside_a_lost_lock(cluster, a, b):
    """The same, but the writer is the holder's child in a process group of its own, as under `timeout`."""
    return hold_up_a_write(
        cluster, a, b, lambda store: os.wait() if os.fork() else (os.setpgid(0, 0), store(), os._exit(0))
    )


def hold_up_a_rename(cluster, b, loses_its_rank):
    for name, rank in (("locks", 1), ("tables", 2)):
        (b / name).mkdir(), cluster.run("pin", f"/{name}", rank).check_returncode()
    (b / "draft").write_text("late"), sync(b / "draft")
    node, other, (here, there) = (
        mount_in_group(cluster, "node", 7000),
        mount_in_group(cluster, "other", 7001),
        multiprocessing.Pipe(),
    )
    status = cluster.status()
    ports = lambda *servers: "{ " + ", ".join(it["address"].split(":")[1] for it in servers) + " }"
    apart = f"meta skgid 0 tcp dport {ports(status['ranks'][0], status['ranks'][2])} drop"

    def job():
        fcntl.flock(create(node / "locks/table"), fcntl.LOCK_EX), firewall(apart), there.send(None)
        there.send(outcome(os.rename, node / "draft", node / "tables/table"))

    first = start(job)
    cut = f"meta skgid 7000 tcp dport {ports(status['ranks'][1], *status['monitors'])} drop"
    here.recv(), time.sleep(2), firewall(f"{apart}\n{cut}")
    if loses_its_rank:
        time.sleep(22), firewall(f"{apart}\n{(cut := 'meta skgid 7000 meta l4proto tcp drop')}")
    lock = create(other / "locks/table")
    before = within(90, lambda: fcntl.flock(lock, fcntl.LOCK_EX) or os.listdir(other / "tables"))
    if loses_its_rank:
        firewall(cut), time.sleep(15)
    firewall()
    said, after = here.recv() if here.poll(120) else "waits", os.listdir(other / "tables")
    end(first)
    return before in (
        after,
        "waits",
    ), f"the rename: {said}; under its lock the other node saw {before}, and then {after}"


@case("A9")
@by_hand
@on(lambda _: ["--ranks", 3, "--standbys", 0])
def change_that_a_rank_has_lands_beside_a_lost_lock(cluster, a, b):
    """A job locks a file on rank 1, and moves a draft on rank 0 into a directory on rank 2. That waits, since those ranks cannot reach each other. The node is
    cut off from rank 1, which evicts it. Another node gets the lock, and lists that directory. While it has the lock, nothing may appear there."""
    return hold_up_a_rename(cluster, b, False)


@case("A9")
@by_hand
@on(lambda _: ["--ranks", 3, "--standbys", 0])
def change_that_cannot_be_withdrawn_lands_beside_a_lost_lock(cluster, a, b):
    """The same, but before the node doubts its lock, it is cut off from rank 0 as well."""
    return hold_up_a_rename(cluster, b, True)


@case("A9")
@on(lambda _: ["--standbys", 0])
def job_changes_a_rank_that_an_eviction_has_missed(cluster, a, b):
    """A job locks a file on rank 1, to guard one on rank 0. Its node is cut off from rank 1, and an administrator evicts it while rank 0 hangs, and again
    if that has left the lock. Another node gets the lock, and writes and syncs. The first job's write must now wait or fail."""
    (b / "locks").mkdir(), (b / "table").write_text("none"), cluster.run("pin", "/locks", 1).check_returncode()
    node, (here, there) = mount_in_group(cluster, "node", 7000), multiprocessing.Pipe()

    def store(mount, text):
        os.pwrite(table := create(mount / "table"), text, 0), os.fsync(table)

    ranks = cluster.status()["ranks"]
    first = start(
        lambda: (
            fcntl.flock(create(node / "locks/table"), fcntl.LOCK_EX),
            there.send(None),
            there.recv(),
            there.send(outcome(store, node, b"late")),
        )
    )
    here.recv()
    client = next(
        line.split()[0]
        for line in cluster.run("client", "list").stdout.splitlines()
        if f"pid {cluster.mounts[node].pid} " in line
    )
    firewall(f"meta skgid 7000 tcp dport {ranks[1]['address'].split(':')[1]} drop")
    (
        os.kill(ranks[0]["pid"], signal.SIGSTOP),
        cluster.run("client", "evict", client),
        os.kill(ranks[0]["pid"], signal.SIGCONT),
    )
    if not is_free(b / "locks/table"):
        cluster.run("client", "evict", client).check_returncode()
    fcntl.flock(create(b / "locks/table"), fcntl.LOCK_EX), store(b, b"mine")
    here.send(None), time.sleep(5), firewall()
    said, left = here.recv() if here.poll(60) else "waits", (a / "table").read_text()
    end(first)
    return left == "mine", f"the first job's write and fsync: {said}, and the file holds {left}"


def detach_a_worker(cluster, a, shell, start_new_session):
    go, lock = cluster.folder / "go", create(a / "lock")
    fcntl.flock(lock, fcntl.LOCK_EX)
    script = f"(until [ -e {go} ]; do sleep .1; done; mkdir {a}/new; echo $?) &"
    worker = subprocess.Popen(
        [*shell, "-c", script],
        start_new_session=start_new_session,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    evict(cluster, a), time.sleep(5)
    own = outcome(os.mkdir, a / "own")
    go.touch()
    status = worker.stdout.read().strip()
    return status != "0", f"the job's own mkdir: {own}; its worker's exited with {status}"


@case("A9")
def detached_worker_changes_files_beside_a_lost_lock(cluster, a, b):
    """A job takes a lock, and starts a worker through a shell that exits at once, with a session of its own and no descriptor of the lock. The mount is
    evicted. The worker's change should be refused, as the job's own is."""
    return detach_a_worker(cluster, a, ["sh"], True)


@case("A9")
def worker_that_detaches_later_changes_files_beside_a_lost_lock(cluster, a, b):
    """The same, but the shell gets its session only after it has closed the lock's descriptor."""
    return detach_a_worker(cluster, a, ["setsid", "sh"], False)


@case("A122")
def tasks_that_share_a_file_beside_a_lost_lock_are_refused(cluster, a, b):
    """One task of a script loses its lock to an eviction, and stays. Afterwards two others, which have no lock, write to one file at once. Each must fail, and work on a new mount."""
    is_locked, has_written = multiprocessing.Event(), multiprocessing.Barrier(2)
    holder = start(lambda: (fcntl.flock(create(a / "lock"), fcntl.LOCK_EX), is_locked.set(), time.sleep(600)))
    assert is_locked.wait(60)
    evict(cluster, a), time.sleep(5)

    def task(node, place):
        output = create(node / "output")
        has_written.wait(60), os.pwrite(output, b"x", place), has_written.wait(60), os.fsync(output)

    said, again = [outcome(task, a, place) for place in range(2)], cluster.mount("again")
    tasks = [start(task, again, place) for place in range(2)]
    [it.join(60) for it in tasks], end(holder, *tasks)
    left = (b / "output").read_bytes()
    return (
        "ok" not in said and left == b"xx",
        f"on the old mount they gave {said}, and after the new one the file holds {left}",
    )


@case("C13")
@by_hand
def flock_is_refused_while_its_closers_mount_is_slow(cluster, a, b):
    """A job's mapping is all that is left of its locked opening. It unmaps that while its mount has no processor for half a second. Another node must then get
    the lock without waiting."""
    (a / "lock").write_text("x")
    file, libc = os.open(a / "lock", os.O_RDONLY), ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    fcntl.flock(file, fcntl.LOCK_EX)
    page = libc.mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
    os.close(file)
    was_held, mount = not is_free(b / "lock"), cluster.mounts[a]
    mount.send_signal(signal.SIGSTOP), time.sleep(0.1), libc.munmap(ctypes.c_void_p(page), ctypes.c_size_t(1))
    threading.Timer(0.5, mount.send_signal, [signal.SIGCONT]).start()
    free = is_free(b / "lock")
    return was_held and free, f"it was held while the file was mapped: {was_held}; it was free afterwards: {free}"


@case("A44")
def job_reads_its_mapping_after_a_forced_unmount(cluster, a, b):
    """A job has a file locked and mapped when its mount is aborted. While it can still read that, nobody else may get the lock. Afterwards they must."""
    (a / "table").write_text("old")
    mapped = multiprocessing.Event()

    def job():
        file = create(a / "table")
        fcntl.flock(file, fcntl.LOCK_EX)
        page = mmap.mmap(file, 3)
        assert page[:] == b"old"
        mapped.set(), time.sleep(600)

    holder = start(job)
    assert mapped.wait(120)
    subprocess.run(["umount", "-f", a], stderr=subprocess.DEVNULL), time.sleep(3)
    early = is_free(b / "table")
    end(holder)
    later = within(120, lambda: outcome(fcntl.flock, create(b / "table"), fcntl.LOCK_EX))
    return (
        not early and later == "ok",
        f"another node got the lock beside the mapping: {early}; after the job had gone: {later}",
    )


@case("A45")
@on(own_network)
def killed_jobs_appends_land_after_its_reruns(cluster, a, b):
    """A job appends to its log, and is killed while its node is cut off. Its rerun appends and syncs, and then the first node comes back."""
    node, appended = mount_in_group(cluster, "node", 7000), multiprocessing.Event()
    (b / "log").touch()
    job = start(
        lambda: (os.write(os.open(node / "log", os.O_WRONLY | os.O_APPEND), b"first "), appended.set(), time.sleep(60))
    )
    assert appended.wait(60)
    firewall("meta skgid 7000 meta l4proto tcp reject with tcp reset"), end(job)
    with open(b / "log", "a") as log:
        log.write("rerun "), log.flush(), os.fsync(log.fileno())
    firewall(), time.sleep(10)
    left = (b / "log").read_text().split()
    return left == ["first", "rerun"], f"the log has {left}"


def kill_within_an_append(cluster, b, prelude):
    node, is_ready, is_cut = mount_in_group(cluster, "node", 7000), multiprocessing.Event(), multiprocessing.Event()
    (b / "log").touch()

    def first():
        log = os.open(node / "log", os.O_WRONLY | os.O_APPEND)
        (
            prelude(log),
            os.write(log, b"first "),
            os.fsync(log),
            os.fstat(log),
            is_ready.set(),
            is_cut.wait(),
            os.write(log, b"unfinished "),
            time.sleep(60),
        )

    job = start(first)
    assert is_ready.wait(60)
    firewall("meta skgid 7000 meta l4proto tcp drop"), is_cut.set(), time.sleep(0.5), end(job)
    with open(b / "log", "a") as log:
        log.write("rerun "), log.flush(), os.fsync(log.fileno())
    firewall(), time.sleep(15)
    left = (b / "log").read_text().split()[-3:]
    return left[-1] == "rerun", f"the log ends in {left}"


@case("A45")
@by_hand
@on(own_network)
def killed_jobs_unfinished_append_lands_after_its_reruns(cluster, a, b):
    """The same, but the job is killed within an append that it began just after the cut."""
    return kill_within_an_append(cluster, b, lambda _: None)


@case("A45")
@on(own_network)
def killed_jobs_unfinished_append_to_a_busy_log_lands_after_its_reruns(cluster, a, b):
    """The same, but a moment before, the job was appending in a race with another node."""

    def race(log):
        rival = os.open(b / "log", os.O_WRONLY | os.O_APPEND)
        threads = [
            threading.Thread(target=lambda file=file: [os.write(file, b"- ") for _ in range(20)])
            for file in (log, rival)
        ]
        [thread.start() for thread in threads], [thread.join() for thread in threads], os.close(rival)

    return kill_within_an_append(cluster, b, race)


def appears(path, seconds):
    deadline = time.monotonic() + seconds
    while not path.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    return path.exists()


@case("C53")
def directories_locked_in_one_order_wait_for_each_other(cluster, a, b):
    """Jobs on two nodes lock the same two directories in the same order, which never deadlocks on a disk. The order is neither that in which they were made nor that
    in which one of them opens them."""
    for name in ("second", "first"):
        (a / name).mkdir()
    has_first, has_both = multiprocessing.Event(), multiprocessing.Event()

    def early():
        first, second = opened(a / "first", a / "second")
        fcntl.flock(first, fcntl.LOCK_EX), (a / "first/f").touch(), has_first.set(), has_both.wait(), time.sleep(0.5)
        fcntl.flock(second, fcntl.LOCK_EX), (a / "second/f").touch()

    def late():
        has_first.wait()
        second, first = opened(b / "second", b / "first")
        fcntl.flock(first, fcntl.LOCK_EX), fcntl.flock(second, fcntl.LOCK_EX), has_both.set()
        assert os.listdir(b / "second") == ["f"]

    jobs = [start(early), start(late)]
    [job.join(60) for job in jobs]
    statuses = [job.exitcode for job in jobs]
    end(*jobs)
    return statuses == [0, 0], f"the jobs exited with {statuses}"


@case("C54")
def stranger_waits_for_a_directorys_lock(cluster, a, b):
    """A script starts two jobs in the background, and exits. One waits for a directory that another node has locked. The other has nothing to do with that."""
    (a / "locked").mkdir()
    script = f"""
        (sleep 1; exec 9< {b}/locked; flock 9; touch waits; sleep 600) &
        (until [ -e waits ]; do sleep .1; done; sleep 2; mkdir {b}/other; touch done) &"""
    [held] = opened(a / "locked")
    fcntl.flock(held, fcntl.LOCK_EX), (a / "locked/f").touch()
    launcher = subprocess.Popen(["bash", "-c", script], cwd=cluster.folder, start_new_session=True)
    is_done = appears(cluster.folder / "done", 90)
    os.killpg(launcher.pid, signal.SIGKILL)
    return is_done, f"the other job's mkdir returned: {is_done}"


def try_and_close(nodes, start_four):
    (nodes[0] / "db").touch()
    slow, turns, until = multiprocessing.Value("i", 0), multiprocessing.Value("i", 0), time.monotonic() + 15

    def work(node, record):
        while (began := time.monotonic()) < until:
            file = create(node / "db")
            fails(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, record), os.close(file)
            with turns.get_lock():
                turns.value, slow.value = turns.value + 1, slow.value + (time.monotonic() - began > 2.9)

    jobs = [job for node in nodes for job in start_four(lambda record, node=node: work(node, record))]
    [job.join(60) for job in jobs], end(*jobs)
    slow, turns = slow.get_obj(), turns.get_obj()  # A job may have been killed with their locks.
    return slow.value / turns.value, f"{slow.value} of {turns.value} turns took 3 s or more"


@case("C55")
def closes_and_refusals_wait_for_each_other(cluster, a, b):
    """Four processes on each of two nodes try to lock a record without waiting, and close the file. Nobody has a reason to wait, though a busy machine may
    hold up a few turns."""
    share, seen = try_and_close((a, b), lambda work: [start(work, record) for record in range(4)])
    return share < 1 / 5, seen


@case("C85")
@by_hand
def closes_and_refusals_of_threads_wait_for_each_other(cluster, a, b):
    """The same with four threads of one process on each node."""
    share, seen = try_and_close((a, b), lambda work: [start(lambda: ThreadPool(4).map(work, range(4)))])
    return share == 0, seen


def unlock_beside_a_stranger(cluster, a, processes, patience=120):
    """All stores are written back after 5 s. So the stranger's are on a rank that is down, and the unlock must not wait."""
    (a / "far").mkdir(), cluster.run("pin", "/far", 1).check_returncode()
    (a / "far/table").write_bytes(bytes(4096)), sync(a / "far/table")
    has_stored, unlocker = (
        multiprocessing.Event(),
        """if 1:
        import fcntl, mmap, os, sys
        pages = [mmap.mmap(-1, 1) for _ in range(10_000)]
        reading, writing = os.pipe()
        for _ in range(int(sys.argv[2])):
            if not os.fork():
                os.close(writing), os.read(reading, 1), os._exit(0)
        lock = open(sys.argv[1], "w")
        fcntl.flock(lock, fcntl.LOCK_EX), fcntl.flock(lock, fcntl.LOCK_UN)""",
    )

    def stranger():
        page = mmap.mmap(create(a / "far/table"), 4096)
        page[0] = 1
        os.kill(holder, signal.SIGSTOP)
        page[0] = 2
        has_stored.set(), time.sleep(600)

    holder = cluster.status()["ranks"][1]["pid"]
    job = start(stranger)
    assert has_stored.wait(60)
    command = [sys.executable, "-c", unlocker, a / "lock", str(processes)]
    said = within(patience, lambda: subprocess.run(command).returncode)
    os.kill(holder, signal.SIGCONT), end(job)
    assert said in (0, "waits")
    return said == 0, f"the unlock {'waited for the other rank' if said else 'ended'}"


@case("C84")
@by_hand
@on(lambda _: ["--standbys", 0])
def unlock_writes_back_a_strangers_stores(cluster, a, b):
    """A job has stored to a mapping. Another, whose many mappings take a moment to read, unlocks a file. That must not wait to write those stores back."""
    return unlock_beside_a_stranger(cluster, a, 20)


@case("C84")
@by_hand
@on(lambda _: ["--standbys", 0])
def unlock_by_a_vast_job_writes_back_a_strangers_stores(cluster, a, b):
    """The same, but its mappings take over 2 s to read."""
    return unlock_beside_a_stranger(cluster, a, 200)


@case("C56")
@by_hand
@on(lambda _: ["--standbys", 0])
def a_dead_ranks_lock_stops_a_job_that_never_used_it(cluster, a, b):
    """A script starts two jobs in the background, and exits. One keeps a lock on rank 1, which then stays down. The other only ever uses rank 0."""
    for name, rank in (("locks", 1), ("other", 0), ("control", 0)):
        (a / name).mkdir(), cluster.run("pin", f"/{name}", rank).check_returncode()
    script = f"""
        (sleep 1; exec 9> {a}/locks/f; flock 9; touch locked; sleep 600) &
        (until [ -e go ]; do sleep .1; done; mkdir {a}/other/new; touch done) &"""
    launcher = subprocess.Popen(["bash", "-c", script], cwd=cluster.folder, start_new_session=True)
    assert appears(cluster.folder / "locked", 60)
    os.kill(cluster.status()["ranks"][1]["pid"], signal.SIGKILL), time.sleep(35), (cluster.folder / "go").touch()
    is_done, control = appears(cluster.folder / "done", 15), within(15, lambda: outcome(os.mkdir, a / "control/new"))
    os.killpg(launcher.pid, signal.SIGKILL)
    return is_done, f"the other job's mkdir returned: {is_done}; one from outside their process group: {control}"


@case("C14")
@expected_to_fail
def job_that_would_back_off_waits_for_ever(cluster, a, b):
    """Jobs on two nodes each lock a directory, and then try for the other's without waiting. On a disk one is refused, and lets go."""
    (a / "one").mkdir(), (a / "two").mkdir()
    both = multiprocessing.Barrier(2)

    def job(own, other):
        first, second = opened(own, other)
        fcntl.flock(first, fcntl.LOCK_EX), (own / "f").touch(), both.wait()
        fails(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB) or (other / "f").touch()

    jobs = [start(job, a / "one", a / "two"), start(job, b / "two", b / "one")]
    [it.join(10) for it in jobs]
    statuses = [it.exitcode for it in jobs]
    end(*jobs)
    return statuses == [0, 0], f"the jobs exited with {statuses}"


@case("C14")
@expected_to_fail
def job_that_lets_go_to_keep_the_order_waits_for_ever(cluster, a, b):
    """Jobs on two nodes lock two directories in one order. One has the second already, so it lets go of that, and takes both."""
    (a / "one").mkdir(), (a / "two").mkdir()
    both = multiprocessing.Barrier(2)

    def job(node, own):
        one, two = opened(node / "one", node / "two")
        fcntl.flock((one, two)[own], fcntl.LOCK_EX), (node / f"{own}.begun").touch(), both.wait()
        (
            fcntl.flock(two, fcntl.LOCK_UN),
            fcntl.flock(one, fcntl.LOCK_EX),
            fcntl.flock(two, fcntl.LOCK_EX),
            (node / f"{own}.done").touch(),
        )

    jobs = [start(job, a, 0), start(job, b, 1)]
    [it.join(5) for it in jobs]
    statuses = [it.exitcode for it in jobs]
    end(*jobs)
    return statuses == [0, 0], f"the jobs exited with {statuses}"


GIVES_UP = """
import fcntl, os, signal, sys, time
def stop(*_): raise TimeoutError
file, own = os.open('file', os.O_RDWR), int(sys.argv[1])
fcntl.lockf(file, fcntl.LOCK_EX, 1, own), print(flush=True), input()
signal.signal(signal.SIGALRM, stop), signal.setitimer(signal.ITIMER_REAL, 0.3)
try: fcntl.lockf(file, fcntl.LOCK_EX, 1, 1 - own)
except TimeoutError: print(flush=True), input()
began = time.monotonic()
fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 2 + own), print(time.monotonic() - began, flush=True)
"""


@case("A112")
@by_hand
def waits_that_were_given_up_wait_for_each_other(cluster, a, b):
    """Two nodes each lock a byte. While the rank stalls, each asks for the other's and gives up. Then each asks for one that is free."""
    (a / "file").touch(), sync(a / "file")
    jobs = [
        subprocess.Popen(
            [sys.executable, "-c", GIVES_UP, str(own)],
            cwd=node,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        for own, node in enumerate((a, b))
    ]
    hear, step = (
        lambda: [job.stdout.readline() for job in jobs],
        lambda: ([job.stdin.write(b"\n") for job in jobs], hear())[1],
    )
    hear()
    os.kill(holder := cluster.status()["ranks"][0]["pid"], signal.SIGSTOP), step(), os.kill(holder, signal.SIGCONT)
    longest = max(map(float, step()))
    return longest < 2, f"a free lock took {longest:.1f} s"


def kill_beside_anothers_records(cluster, a, b, own, others):
    """Each is a list of offsets and lengths. The other node's job closes the file. This node's is killed after its last write has returned, while the holder
    pauses. There is no rerun and no eviction."""

    def write(mount, records, letter):
        file = os.open(mount / "f", os.O_WRONLY)
        [os.pwrite(file, letter * length, offset) for offset, length in records]
        return file

    (a / "f").touch()
    holder, has_written, wanted = (
        cluster.status()["ranks"][0]["pid"],
        multiprocessing.Event(),
        bytearray(max(map(sum, own + others))),
    )
    job = start(lambda: (write(a, own, b"a"), has_written.set(), time.sleep(600)))
    assert has_written.wait(60)
    os.close(write(b, others, b"b"))
    os.kill(holder, signal.SIGSTOP), job.kill(), job.join(), os.kill(holder, signal.SIGCONT), sync(a / "f")
    for records, letter in ((own, b"a"), (others, b"b")):
        for offset, length in records:
            wanted[offset : offset + length] = letter * length
    seen = (b / "f").read_bytes()
    return (
        seen == wanted,
        f"{wanted.count(b'a') - seen.count(b'a')} of the killed job's bytes are missing, and {wanted.count(b'b') - seen.count(b'b')} of the other's",
    )


def alternate_records(count, length):
    return [[(nth * length, length) for nth in range(first, 2 * count, 2)] for first in (0, 1)]


@case("A140")
def killed_jobs_records_are_dropped_between_anothers(cluster, a, b):
    return kill_beside_anothers_records(cluster, a, b, *alternate_records(1000, 1000))


@case("A140")
def killed_jobs_long_write_is_dropped_between_anothers_records(cluster, a, b):
    """The job has written all of the file, and the other then overwrites every second record."""
    return kill_beside_anothers_records(cluster, a, b, [(0, 2_000_000)], alternate_records(1000, 1000)[1])


@case("A141")
@on(lambda _: ["--standbys", 0])
def stranger_loses_nothing_while_anothers_lock_is_in_doubt(cluster, a, b):
    """A stranger keeps writing to a file on rank 0. A job with a lock on rank 1 writes to it once. 10 s later the node is cut off from rank 1.
    The stranger's writes may wait while that lasts. Afterwards they must go on, with no gap."""
    (
        (b / "locks").mkdir(),
        cluster.run("pin", "/locks", 1).check_returncode(),
        (b / "log").touch(),
        (b / "log").chmod(0o666),
    )
    node, has_written, status = mount_in_group(cluster, "node", 7000), multiprocessing.Event(), cluster.status()

    def stranger():
        os.setsid(), become(1234)
        os.lseek(log := os.open(node / "log", os.O_WRONLY), 100, os.SEEK_SET)
        while True:
            os.write(log, b"s" * 1000), time.sleep(0.0005)

    def job():
        os.setsid(), fcntl.flock(create(node / "locks/lock"), fcntl.LOCK_EX)
        os.write(os.open(node / "log", os.O_WRONLY), b"job"), has_written.set(), time.sleep(600)

    jobs = [start(stranger), start(lambda: (time.sleep(1), job()))]
    assert has_written.wait(60)
    ports = ", ".join(it["address"].split(":")[1] for it in (status["ranks"][1], *status["monitors"]))
    time.sleep(10), firewall(f"meta skgid 7000 tcp dport {{ {ports} }} drop"), time.sleep(40)
    before, _, after = (b / "log").stat().st_size, time.sleep(15), (b / "log").stat().st_size
    firewall(), time.sleep(20)
    is_alive, log = jobs[0].is_alive(), (b / "log").read_bytes()
    end(*jobs)
    return is_alive and len(log) > after and 0 not in log[
        100:
    ], f"40 and 55 s after the cut, another node saw {before} and {after} bytes, and after its end {len(log)}"


@case("C111")
@by_hand
def job_that_locks_each_file_it_makes_fills_its_mounts_memory(cluster, a, b):
    def mebibytes():
        return int(Path(f"/proc/{cluster.mounts[a].pid}/statm").read_text().split()[1]) * mmap.PAGESIZE >> 20

    before = mebibytes()
    for nth in range(4000):
        fcntl.flock(create(a / str(nth)), fcntl.LOCK_EX)
    grown = mebibytes() - before
    return grown < 150, f"the mount grew by {grown} MiB"


@case("C112")
@by_hand
@starves_the_machine
@on(lambda _: ["--standbys", 0])
def held_up_changes_that_fill_a_share_wait_for_ever_after_a_reconnection(cluster, a, b):
    """Programs of one confined credential set attributes of a file, which a link to a rank with a stalled journal has locked. Their connections are reset
    once, and then that rank goes on. Every call must return within 60 s. It takes 12,000 threads and 3 GB."""
    (a / "lab/one").mkdir(parents=True), cluster.run("pin", "/lab/one", 1).check_returncode()
    (a / "lab/f").touch(), (a / "lab/f").chmod(0o666), sync(a / "lab/f"), sync(a / "lab/one")
    cluster.run("credential", "issue", "lab", "--out", cluster.folder / "lab", "--path", "/lab").check_returncode()
    programs, threads, ready, done, go = (
        130,
        90,
        multiprocessing.Semaphore(0),
        multiprocessing.Semaphore(0),
        multiprocessing.Event(),
    )

    def program():
        os.setgid(7000), threading.stack_size(1 << 20)
        library, connection, value = (
            ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")),
            ctypes.c_void_p(),
            bytes(64000),
        )
        assert library.rankfs_connect(bytes(cluster.folder / "lab"), None, ctypes.byref(connection)) == 0
        succeeds = lambda: (
            library.rankfs_setxattr(connection, b"/lab/f", b"user.x", value, ctypes.c_size_t(len(value)), 0) == 0
        )
        assert succeeds()
        ready.release(), go.wait()
        (
            [threading.Thread(target=lambda: succeeds() and done.release()).start() for _ in range(threads)],
            time.sleep(600),
        )

    jobs = [start(program) for _ in range(programs)]
    assert all(ready.acquire(timeout=60) for _ in jobs)
    time.sleep(3)
    mend = jam(cluster, 1)
    jobs.append(start(os.link, a / "lab/f", a / "lab/one/g")), time.sleep(1.5), go.set(), time.sleep(15)
    firewall("meta skgid 7000 meta l4proto tcp reject with tcp reset"), time.sleep(6), firewall(), time.sleep(5), mend()
    deadline = time.monotonic() + 60
    count = sum(done.acquire(timeout=max(0, deadline - time.monotonic())) for _ in range(programs * threads))
    end(*jobs)
    return count == programs * threads, f"{count} of {programs * threads} calls succeeded"


def kill_beside_a_mapping(cluster, a, b, length, count=200, syncs_each=False):
    """Two nodes write alternate records, the other through a mapping. This node's job is killed while the holder pauses."""
    (a / "f").write_bytes(b"." * 2 * length * count), sync(a / "f")
    holder, has_written = cluster.status()["ranks"][0]["pid"], multiprocessing.Event()

    def write(mount, letter, first):
        file = os.open(mount / "f", os.O_WRONLY)
        [os.pwrite(file, letter * length, 2 * length * nth + first) for nth in range(count)]
        return file

    job = start(lambda: (write(a, b"a", 0), has_written.set(), signal.pause()))
    assert has_written.wait(60)
    if syncs_each:
        # Or it would commit them by itself meanwhile.
        cluster.mounts[a].send_signal(signal.SIGSTOP)
    with open(b / "f", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
        for nth in range(count):
            pages[2 * length * nth + length : 2 * length * nth + 2 * length] = b"b" * length
            if syncs_each:
                pages.flush()
        pages.flush()
    os.kill(holder, signal.SIGSTOP), cluster.mounts[a].send_signal(signal.SIGCONT)
    job.kill(), job.join(), os.kill(holder, signal.SIGCONT), sync(a / "f")
    seen = (b / "f").read_bytes()
    return seen == (
        b"a" * length + b"b" * length
    ) * count, f"{count - seen.count(b'a') // length} of the job's {count} records are missing"


@case("A140")
def killed_jobs_records_are_dropped_between_anothers_stores(cluster, a, b):
    return kill_beside_a_mapping(cluster, a, b, length=1000)


@case("A140")
def killed_jobs_records_are_kept_between_many_commits(cluster, a, b):
    try:
        return kill_beside_a_mapping(cluster, a, b, length=1000, syncs_each=True)
    except OSError as error:
        return False, f"the next fsync gave: {error.strerror}"


@case("A140")
def killed_jobs_short_records_are_dropped_between_anothers_stores(cluster, a, b):
    try:
        return kill_beside_a_mapping(cluster, a, b, length=64)
    except OSError as error:
        return False, f"the next fsync gave: {error.strerror}"


@case("A140")
def killed_jobs_short_records_are_not_dropped_in_silence(cluster, a, b):
    try:
        return kill_beside_a_mapping(cluster, a, b, length=64, count=7000)
    except OSError as error:
        return error.errno == errno.EIO, f"the next fsync gave: {error.strerror}"


@case("A140")
@expected_to_fail
def killed_jobs_records_are_kept_between_very_many_of_anothers(cluster, a, b):
    try:
        return kill_beside_a_mapping(cluster, a, b, length=64, count=7000)
    except OSError as error:
        return False, f"the next fsync gave: {error.strerror}"


@case("A140")
@by_hand
def a_dense_fill_of_a_mapping_is_not_sent_in_parts(cluster, a, b):
    """One byte in 800 stays as it was, so the stored parts are long and their gaps are not."""
    data = (b"x" * 799 + b"\0") * 84_000
    os.ftruncate(file := create(a / "f"), len(data))
    began = time.monotonic()
    (pages := mmap.mmap(file, 0))[:] = data
    pages.flush(), os.fsync(file)
    took = time.monotonic() - began
    return (b / "f").read_bytes() == data and took < 5, f"it took {took:.2f} s"
