"""Jobs that share a database, a lock, a store of arrays or a log.

Usage: STAGE SIZE COUNT DIRECTORY..., with the same directory as each node sees it. Each stage checks its
results, and prints its figures as JSON.
"""

import fcntl
import json
import multiprocessing
import random
import sqlite3
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import pairwise
from pathlib import Path

Figures = dict[str, float]
ARRAY_BYTES = 8000
SLOTS = 6


def fill(rows: int, _: int, nodes: list[Path]) -> Figures:
    with closing(sqlite3.connect(nodes[0] / "genes.db")) as database, database:
        database.execute("create table genes (id integer primary key, name text)")
        database.executemany("insert into genes values (?, ?)", ((row, f"{row:040}") for row in range(rows)))
    return {}


def query(rows: int, count: int, uri: str) -> Figures:
    began = time.monotonic()
    with closing(sqlite3.connect(uri, uri=True)) as database:
        for row in random.choices(range(rows), k=count):
            assert database.execute("select name from genes where id = ?", [row]).fetchall() == [(f"{row:040}",)]
    return {"per_s": count / (time.monotonic() - began)}


def queries(rows: int, count: int, nodes: list[Path]) -> Figures:
    return query(rows, count, (nodes[-1] / "genes.db").as_uri())


def read_only_queries(rows: int, count: int, nodes: list[Path]) -> Figures:
    return query(rows, count, (nodes[-1] / "genes.db").as_uri() + "?mode=ro")


def take_turns(path: Path, count: int) -> list[tuple[float, float, float]]:
    """Returns when it got the lock, gave it up and had asked for it, each time."""
    tenures = []
    with path.open("a") as file:
        for _ in range(count):
            asked = time.monotonic()
            fcntl.flock(file, fcntl.LOCK_EX)
            got = time.monotonic()
            time.sleep(random.expovariate(500))
            tenures.append((got, time.monotonic(), asked))
            fcntl.flock(file, fcntl.LOCK_UN)
    return tenures


def turns(jobs: int, count: int, nodes: list[Path]) -> Figures:
    with multiprocessing.Pool(jobs) as pool:
        work = [(nodes[job % len(nodes)] / "lock", count // jobs + 2) for job in range(jobs)]
        tenures = sorted(tenure for some in pool.starmap(take_turns, work, 1) for tenure in some)
    assert all(before[1] <= after[0] for before, after in pairwise(tenures)), "two jobs had the lock"
    gaps = sorted(got - max(freed, asked) for (_, freed, _), (got, _, asked) in pairwise(tenures))
    return {
        "handover_ms": 1e3 * gaps[len(gaps) // 2],
        "handover_p99_ms": 1e3 * gaps[len(gaps) * 99 // 100],
        "longest_wait_ms": 1e3 * max(got - asked for got, _, asked in tenures),
    }


def add_one(array: Path) -> None:
    """As Zarr does: under a lock of its own, the array is read, and replaced by a rename."""
    with array.with_suffix(".lock").open("a") as lock:
        fcntl.lockf(lock, fcntl.LOCK_EX)
        total = int.from_bytes(array.read_bytes(), "big") if array.exists() else 0
        array.with_suffix(".partial").write_bytes((total + 1).to_bytes(ARRAY_BYTES, "big"))
        array.with_suffix(".partial").replace(array)


def arrays(size: int, count: int, nodes: list[Path]) -> Figures:
    chosen = random.choices(range(size), [1 / (rank + 1) for rank in range(size)], k=count)
    with multiprocessing.Pool(SLOTS) as pool:
        pool.map(add_one, [random.choice(nodes) / f"{number}.array" for number in chosen])
    total = sum(int.from_bytes(array.read_bytes(), "big") for array in nodes[0].glob("*.array"))
    assert total == count, f"{total} of {count} updates were kept"
    return {}


def log(lines: int, tasks: int, nodes: list[Path]) -> Figures:
    def run(task: int) -> None:
        script = 'for line in $(seq "$2"); do echo "$1.$line"; done >> "$0"'
        subprocess.run(["sh", "-c", script, nodes[task % len(nodes)] / "log", str(task), str(lines)], check=True)

    began = time.monotonic()
    with ThreadPoolExecutor(SLOTS) as slots:
        list(slots.map(run, range(tasks)))
    took = time.monotonic() - began
    found = sorted((nodes[0] / "log").read_text().split(), key=lambda line: int(line.split(".")[0]))
    assert found == [f"{task}.{line + 1}" for task in range(tasks) for line in range(lines)], "the log is wrong"
    return {"appends_per_s": lines * tasks / took}


STAGES: list[Callable[[int, int, list[Path]], Figures]] = [fill, queries, read_only_queries, turns, arrays, log]

if __name__ == "__main__":
    # This program has no file from which another kind of child could load it.
    multiprocessing.set_start_method("fork")
    [stage] = (stage for stage in STAGES if stage.__name__ == sys.argv[1])
    print(json.dumps(stage(int(sys.argv[2]), int(sys.argv[3]), [Path(node) for node in sys.argv[4:]])))
