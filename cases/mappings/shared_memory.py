"""While one node changes a database that shares memory through a mapped file, other nodes are kept out."""

import contextlib
import fcntl
import mmap
import multiprocessing
import os
import random
import sqlite3
import subprocess
import time

from library.rig import case, create, on

# What SQLite says of a lock that it cannot get.
REFUSALS = {"locking protocol", "database is locked"}

# Debian installs the module for its own interpreter. Each line of input is a key to commit.
LMDB_JOB = """
import lmdb, sys
try:
    database = lmdb.open(sys.argv[1], subdir=not sys.argv[1].endswith(".mdb"))
except lmdb.Error as error:
    sys.exit(print(error))
print("open", flush=True)
for key in sys.stdin:
    with database.begin(write=True) as transaction:
        transaction.put(key.strip().encode(), b"x" * 2000)
    print(database.stat()["entries"], flush=True)
"""


class Lmdb:
    """A process that has the database open, unless `greeting` is an error."""

    def __init__(self, path):
        command = ["/usr/bin/python3", "-c", LMDB_JOB, path]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.greeting = self.process.stdout.readline().strip()
        self.is_open = self.greeting == "open"
        self.is_refused = "busy" in self.greeting

    def commit(self, key):
        """Returns how many keys there are."""
        print(key, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline() or -1)

    def close(self):
        self.process.communicate()


@case("B250")
def lmdb_across_nodes(cluster, a, b):
    """Two nodes open one database, and those that may commit strictly in turn."""
    well, seen = True, []
    for name in "folder", "file.mdb":
        first, second = Lmdb(a / name), Lmdb(b / name)
        jobs = [job for job in (first, second) if job.is_open]
        for key in range(20):
            jobs[key % len(jobs)].commit(key)
        first.close(), second.close()
        kept = (reader := Lmdb(b / name)).commit(0)
        reader.close()
        well &= kept == 20 and second.is_refused
        seen.append(f"the second node got '{second.greeting}', and {kept} of 20 commits were kept")
    return well, "; ".join(seen)


@case("B250")
def lmdb_stays_with_its_node_until_the_last_process_leaves(cluster, a, b):
    first, second = Lmdb(a / "db"), Lmdb(a / "db")
    counts = [first.commit(1), second.commit(2)]
    first.close()
    early = Lmdb(b / "db")
    counts.append(second.commit(3))
    second.close(), early.close()
    for key in range(4, 10):
        job = Lmdb((b, a)[key % 2] / "db")
        counts.append(job.commit(key))
        job.close()
    return early.is_refused and counts == list(range(1, 10)), f"'{early.greeting}', and counts of {counts}"


def commit_briefly(path, key):
    job = Lmdb(path)
    outcome = job.is_open and job.commit(key) > 0 or job.greeting
    job.close()
    return outcome


def come_and_go(mounts, name):
    """Returns the outcomes of 60 short jobs, six at a time, and how many keys they left."""
    with multiprocessing.Pool(6) as pool:
        outcomes = pool.starmap(commit_briefly, [(mounts[key % len(mounts)] / name, key) for key in range(60)], 1)
    kept = (reader := Lmdb(mounts[0] / name)).commit("last") - 1
    reader.close()
    return outcomes, kept


@case("B250")
def lmdb_jobs_come_and_go(cluster, a, b):
    """On one node none is refused. On two, each that is not keeps its commit."""
    alone, kept_alone = come_and_go([a], "one")
    both, kept = come_and_go([a, b], "two")
    well = alone == [True] * 60 and kept_alone == 60 and all(it is True or "busy" in it for it in both)
    seen = f"one node gave {set(alone)} and kept {kept_alone}; two committed {both.count(True)} and kept {kept}"
    return well and kept == both.count(True), seen


def probe(file, byte=0):
    with contextlib.suppress(BlockingIOError):
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)


def join(file, byte=0):
    try:
        fcntl.lockf(file, fcntl.LOCK_SH, 1, byte)
    except OSError as error:
        return error.strerror
    return "granted"


@contextlib.contextmanager
def user_of_memory(path, byte=0):
    """Another process, which takes the locks that LMDB does."""

    def use():
        probe(file := create(path), byte), join(file, byte), has_joined.set()
        time.sleep(600)

    has_joined = multiprocessing.Event()
    (process := multiprocessing.Process(target=use)).start()
    has_joined.wait()
    yield
    process.kill(), process.join()


@case("B250")
def the_last_user_leaves_while_another_joins(cluster, a, b):
    """The newcomer will not initialise the memory. That is sound only if its own node has used it last."""
    seen = []
    for name, leaver in ("near-lock", a), ("far-lock", b):
        with user_of_memory(leaver / name):
            probe(file := create(a / name))
        seen.append(join(file))
    with user_of_memory(a / "taken-lock"):
        probe(file := create(a / "taken-lock"))
    with user_of_memory(b / "taken-lock"):
        seen.append(join(file))
    return seen == ["granted", *["Device or resource busy"] * 2], seen


@case("B250")
def other_shared_locks_span_nodes(cluster, a, b):
    """Each differs from a database's in one point: the name, the byte, or the look before it."""
    seen = []
    for name, byte, probes in ("leader", 0, True), ("byte-lock", 1, True), ("plain-lock", 0, False):
        with user_of_memory(a / name, byte):
            file = create(b / name)
            probes and probe(file, byte)
            seen.append(join(file, byte))
    return seen == ["granted"] * 3, seen


@case("B371")
def a_readers_and_writers_lock_may_be_named_like_a_databases(cluster, a, b):
    """The opening has had its first byte exclusively before: once by waiting for it, and once by trying."""
    seen = []
    for name, flags in ("waited-lock", 0), ("tried-lock", fcntl.LOCK_NB):
        fcntl.lockf(file := create(b / name), fcntl.LOCK_EX | flags, 1)
        fcntl.lockf(file, fcntl.LOCK_UN, 1 if flags else 0)
        fcntl.lockf(create(a / name), fcntl.LOCK_SH, 1)
        seen.append(join(file))
    return seen == ["granted"] * 2, seen


def use_sqlite(path, writes, seconds, patience=60):
    """Returns the errors, and the number of rows that it committed."""
    database, errors, rows = sqlite3.connect(path, timeout=patience, isolation_level=None), set(), 0
    end = time.monotonic() + seconds
    while True:
        try:
            database.execute("pragma synchronous=normal")
            if writes:
                database.execute("insert into reads values (?)", (os.urandom(900),))
                rows += 1
            elif database.execute("pragma quick_check").fetchall() != [("ok",)]:
                errors.add("quick_check fails")
        except sqlite3.Error as error:
            errors.add(str(error))
        if time.monotonic() > end:
            break
        time.sleep(0.005)
    database.close()
    return errors, rows


def make_sqlite(path, mode):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(f"pragma journal_mode={mode}; create table reads (x); create index by_x on reads (x)")


def rows_in(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        is_sound = database.execute("pragma integrity_check").fetchall() == [("ok",)]
        return database.execute("select count(*) from reads").fetchone()[0] if is_sound else "a damaged database"


def race_sqlite(mounts, mode, seconds, refusals=frozenset()):
    """A writer and a reader on each."""
    make_sqlite(mounts[0] / "db", mode)
    jobs = [(mount / "db", writes, seconds, 5 if refusals else 60) for mount in mounts for writes in (True, False)]
    with multiprocessing.Pool(len(jobs)) as pool:
        errors, rows = zip(*pool.starmap(use_sqlite, jobs, 1))
    errors, kept = set().union(*errors), rows_in(mounts[-1] / "db")
    # If both nodes joined before either wrote, neither can.
    well = errors <= refusals and kept == sum(rows) and (kept > 0 or "database is locked" in errors)
    return well, f"errors: {sorted(errors)}; {rows} committed, and {kept} kept"


@case("B250")
def sqlite_wal_on_two_mounts(cluster, a, b):
    """SQLite takes a refusal for a busy lock, and gives up in the end."""
    return race_sqlite([a, b], "wal", 15, REFUSALS)


@case("B250")
def sqlite_wal_refuses_the_second_node_only_while_the_first_is_there(cluster, a, b):
    make_sqlite(a / "db", "wal")
    with multiprocessing.Pool(1) as pool, contextlib.closing(sqlite3.connect(a / "db")) as first:
        first.executescript("insert into reads values (1)")
        refused = pool.apply(use_sqlite, (b / "db", True, 0.1))
    turns = [use_sqlite(mount / "db", True, 0.5) for mount in (b, a, b, a)]
    kept = rows_in(b / "db")
    well = refused == ({"locking protocol"}, 0) and not any(errors for errors, _ in turns)
    return well and kept == 1 + sum(rows for _, rows in turns), f"beside it {refused}, then {turns}; {kept} kept"


def read_briefly(path):
    return set().union(*(use_sqlite(path, False, 0.05)[0] for _ in range(8)))


@case("B250")
def sqlite_wal_is_read_on_two_nodes_and_written_only_alone(cluster, a, b):
    make_sqlite(a / "db", "wal")
    with multiprocessing.Pool(4) as pool, contextlib.closing(sqlite3.connect(a / "db")) as reader:
        reader.execute("select * from reads").fetchall()
        errors = set().union(*pool.map(read_briefly, [a / "db", b / "db"] * 2, 1))
        refused = pool.apply(use_sqlite, (b / "db", True, 0.1, 0))
        local = pool.apply(use_sqlite, (a / "db", True, 0.1))
        # That writer has left, and its rows are still only in the log.
        counts = [pool.apply(rows_in, (b / "db",)), reader.execute("select count(*) from reads").fetchone()[0]]
    well = not errors and refused == ({"database is locked"}, 0) and not local[0] and counts == [local[1]] * 2
    return well, f"readers had {errors}, the other node's writer {refused} and the reader's {local}; {counts} rows"


def write_and_stay(path, has_written):
    database = sqlite3.connect(path, isolation_level=None)
    for _ in range(10):
        database.execute("insert into reads values (1)")
    has_written.set()
    time.sleep(600)


@case("B250")
def a_dead_nodes_databases_open_whole_on_another(cluster, a, b):
    """Its last stores to their memory never reach the files."""
    make_sqlite(a / "db", "wal")
    has_written = multiprocessing.Event()
    (writer := multiprocessing.Process(target=write_and_stay, args=(a / "db", has_written))).start()
    has_written.wait()
    first = Lmdb(a / "lmdb")
    for key in range(10):
        first.commit(key)
    cluster.mounts[a].kill(), writer.kill(), first.process.kill()
    is_refused = (second := Lmdb(b / "lmdb")).is_refused
    # It is evicted after 45 s.
    while second.is_refused:
        second.close(), time.sleep(1)
        second = Lmdb(b / "lmdb")
    counts = [second.commit(0), rows_in(b / "db")]
    return is_refused and counts == [10, 10], f"{counts} of 10 commits each were kept"


def connect_again_and_again(path, writes, committed, troubles):
    """Checks at each look that the database is sound, and has every row whose commit has returned."""
    draw, end = random.Random(f"{path.parent.name} {writes}"), time.monotonic() + 30
    while time.monotonic() < end:
        try:
            with contextlib.closing(sqlite3.connect(path, timeout=2, isolation_level=None)) as database:
                database.executescript("pragma synchronous=normal; pragma wal_autocheckpoint=10")
                for _ in range(draw.randrange(1, 8)):
                    if writes and draw.random() < 0.7:
                        database.execute("insert into reads values (?)", (os.urandom(900),))
                        with committed.get_lock():
                            committed.value += 1
                    elif committed.value > database.execute("select count(*) from reads").fetchone()[0]:
                        troubles.put("a stale count")
                    elif database.execute("pragma quick_check").fetchall() != [("ok",)]:
                        troubles.put("quick_check fails")
                    elif draw.random() < 0.1:
                        database.execute(f"pragma wal_checkpoint({draw.choice(['passive', 'truncate'])})").fetchall()
        except sqlite3.Error as error:
            if str(error) not in REFUSALS:
                troubles.put(str(error))
        time.sleep(random.random() * (1.5 if writes else 0.5))


def store_in_memory(cluster):
    """The more commits there are, the more surely they race."""
    (folder := cluster.folder / "cluster").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "store", folder], check=True)
    cluster.undo.append(["umount", "--lazy", folder])
    return []


@case("B250")
@on(store_in_memory)
def sqlite_wal_jobs_come_and_go(cluster, a, b):
    make_sqlite(a / "db", "wal")
    committed, troubles = multiprocessing.Value("l"), multiprocessing.SimpleQueue()
    orders = [(mount / "db", writes, committed, troubles) for mount in (a, b) for writes in (True, False, False)]
    jobs = [multiprocessing.Process(target=connect_again_and_again, args=order) for order in orders]
    for step in multiprocessing.Process.start, multiprocessing.Process.join:
        for job in jobs:
            step(job)
    troubles.put(None)
    seen, kept = sorted(iter(troubles.get, None)), rows_in(b / "db")
    well = not seen and not any(job.exitcode for job in jobs) and kept == committed.value > 0
    return well, f"troubles: {seen}; {committed.value} committed, and {kept} kept"


@case("B250")
def sqlite_wal_on_one_node(cluster, a, b):
    return race_sqlite([a, a], "wal", 5)


@case("B250")
def sqlite_with_a_rollback_journal_on_two_nodes(cluster, a, b):
    return race_sqlite([a, b], "delete", 5)


def count_under_a_lock(path):
    """The lock is one byte's, and is made a shared one for a last look, as a database's would be."""
    mapping = mmap.mmap(file := create(path), 8)
    for _ in range(50):
        fcntl.lockf(file, fcntl.LOCK_EX, 1)
        mapping[:] = (stored := (int.from_bytes(mapping, "little") + 1).to_bytes(8, "little"))
        fcntl.lockf(file, fcntl.LOCK_SH, 1)
        assert mapping[:] == stored
        fcntl.lockf(file, fcntl.LOCK_UN, 1)


@case("B250")
def nodes_store_to_a_mapping_under_a_lock(cluster, a, b):
    (a / "counter").write_bytes(bytes(8))
    with multiprocessing.Pool(2) as pool:
        pool.map(count_under_a_lock, [a / "counter", b / "counter"], 1)
    count = int.from_bytes((b / "counter").read_bytes(), "little")
    return count == 100, f"{count} of 100 were counted"
