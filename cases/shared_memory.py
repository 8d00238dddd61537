"""Databases that share memory through a mapped file work on one node at a time, and a second node is refused."""

import contextlib
import fcntl
import mmap
import multiprocessing
import os
import sqlite3
import subprocess
import time

from rig import case, create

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


def use_sqlite(path, writes, seconds):
    """Returns the errors, and the number of rows that it committed."""
    database, errors, rows = sqlite3.connect(path, timeout=60, isolation_level=None), set(), 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            database.execute("pragma synchronous=normal")
            if writes:
                database.execute("insert into reads values (?)", (os.urandom(900),))
                rows += 1
            elif database.execute("pragma quick_check").fetchall() != [("ok",)]:
                errors.add("quick_check fails")
        except sqlite3.Error as error:
            errors.add(str(error))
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
    jobs = [(mount / "db", writes, seconds) for mount in mounts for writes in (True, False)]
    with multiprocessing.Pool(len(jobs)) as pool:
        errors, rows = zip(*pool.starmap(use_sqlite, jobs, 1))
    errors, kept = set().union(*errors), rows_in(mounts[-1] / "db")
    return errors <= refusals and kept == sum(rows) > 0, f"errors: {sorted(errors)}; {rows} committed, and {kept} kept"


@case("B250")
def sqlite_wal_on_two_mounts(cluster, a, b):
    """SQLite takes the refusal for a busy lock, and gives up after ten seconds."""
    return race_sqlite([a, b], "wal", 20, refusals={"locking protocol"})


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
