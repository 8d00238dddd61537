"""A job's own log, whose appends are each committed before they return."""

import ctypes
import errno
import itertools
import mmap
import multiprocessing
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from library.c_library import connect
from library.commands import prepared
from library.mounts import requests
from library.rig import Cluster, case, expected_to_fail, on, sync
from library.space import OUTPUT, leave_room, make_room, small_pool
from library.syscalls import errno_of
from library.waiting import soon

AS_SLURM_DOES = os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND
Verdict = tuple[bool, str]


def numbered(name: str, count: int) -> list[bytes]:
    """Some are long enough for the kernel to have cut them, as far as their requests show."""
    return [f"{name} {n} {'x' * (n * 37 % 600)}\n".encode() for n in range(count)]


def lines_of(log: Path) -> list[bytes]:
    return log.read_bytes().splitlines(keepends=True)


def append(log: Path, line: bytes) -> None:
    with log.open("ab") as file:
        file.write(line)


@contextmanager
def paused(cluster: Cluster, mount: Path) -> Iterator[None]:
    cluster.mounts[mount].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.mounts[mount].send_signal(signal.SIGCONT)


def writer(log: int, lines: list[bytes]) -> multiprocessing.Process:
    """A process that has appended these through the descriptor, and stays."""
    has_written = multiprocessing.Event()

    def write() -> None:
        for line in lines:
            os.write(log, line)
        has_written.set()
        time.sleep(600)

    process = multiprocessing.Process(target=write, daemon=True)
    process.start()
    assert has_written.wait(60)
    return process


@case("A3004")
def each_line_of_a_jobs_own_log_is_seen_elsewhere_when_it_has_returned(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """One is opened as Slurm does it, and the other has been given a heading."""
    lines, late = numbered("job", 40), 0
    (a / "headed").write_bytes(lines[0])
    for name, flags, rest in ("slurm", AS_SLURM_DOES, lines), ("headed", os.O_WRONLY | os.O_APPEND, lines[1:]):
        log = os.open(a / name, flags)
        for line in rest:
            os.write(log, line)
            late += lines_of(b / name)[-1:] != [line]
        os.close(log)
    are_whole = lines_of(b / "slurm") == lines_of(b / "headed") == lines
    return are_whole and not late, f"{late} lines were late; whole: {are_whole}"


@case("A3004")
def a_second_writer_overwrites_no_line_of_a_paused_node(cluster: Cluster, a: Path, b: Path) -> Verdict:
    lines, log = numbered("job", 10), os.open(a / "log", AS_SLURM_DOES)
    for line in lines:
        os.write(log, line)
    with paused(cluster, a), (b / "log").open("r+b") as other:
        other.seek(0, os.SEEK_END)
        other.write(b"other\n")
    os.fsync(log)
    found = lines_of(b / "log")
    return found == [*lines, b"other\n"], f"the log has {[line[:6] for line in found]}"


@case("A3000")
def a_second_writer_overwrites_no_line_after_a_handover(cluster: Cluster, a: Path, b: Path) -> Verdict:
    hand_over = prepared(cluster, "rank", "handover", 0)
    lines, log = numbered("job", 10), os.open(a / "log", AS_SLURM_DOES)
    for line in lines:
        os.write(log, line)
    with paused(cluster, a):
        hand_over()
        with (b / "log").open("r+b") as other:
            other.seek(0, os.SEEK_END)
            other.write(b"other\n")
    os.fsync(log)
    found = lines_of(b / "log")
    return found == [*lines, b"other\n"], f"the log has {[line[:6] for line in found]}"


@case("A3001")
def a_second_writer_overwrites_no_line_beside_a_silent_follower(cluster: Cluster, a: Path, b: Path) -> Verdict:
    lines, log, third = numbered("job", 10), os.open(a / "log", AS_SLURM_DOES), cluster.mount("c")
    for line in lines[:-1]:
        os.write(log, line)
    os.fsync(log)
    follower = os.open(third / "log", os.O_RDONLY)
    with mmap.mmap(follower, 0, prot=mmap.PROT_READ) as pages:
        assert pages[:3] == b"job"
        with paused(cluster, third):
            os.write(log, lines[-1])
            with (b / "log").open("r+b") as other:
                other.seek(0, os.SEEK_END)
                other.write(b"other\n")
    os.fsync(log)
    found = lines_of(b / "log")
    return found == [*lines, b"other\n"], f"the log has {[line[:6] for line in found]}"


@case("A3003")
def a_writer_that_has_written_in_place_finds_the_true_end(cluster: Cluster, a: Path, b: Path) -> Verdict:
    lines, log, other = numbered("job", 8), os.open(a / "log", AS_SLURM_DOES), os.open(b / "log", os.O_WRONLY)
    for line in lines:
        os.write(log, line)
    os.pwrite(other, b"j", 0)
    os.pwrite(other, b"other\n", os.lseek(other, 0, os.SEEK_END))
    os.fsync(other)
    os.fsync(log)
    found = lines_of(b / "log")
    return found == [*lines, b"other\n"], f"the log has {[line[:6] for line in found]}"


@case("A3005")
@on(small_pool)
def a_full_store_refuses_a_logs_line_or_keeps_it(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """The job's `close` comes while the store is full, and another node is the first to append once there is room."""
    heading, log, accepted = numbered("job", 5), os.open(a / "log", AS_SLURM_DOES), []
    for line in heading:
        os.write(log, line)
    leave_room(cluster)
    written = errno_of(accepted.extend, (os.write(log, b"l" * (OUTPUT // 16)) for _ in range(16)))
    closed = errno_of(os.close, log)
    with paused(cluster, a):
        make_room(cluster)
        assert soon(lambda: errno_of(append, b / "log", b"other\n") is None), "there was never room"
    assert soon(lambda: errno_of(sync, a / "log") is None), "the log could never be synced"
    text = (b / "log").read_bytes()
    is_kept = text.startswith(b"".join(heading)) and b"other\n" in text and text.count(b"l") >= sum(accepted)
    return is_kept and written in (None, errno.ENOSPC), (
        f"the write gave {written} and the close {closed}; {text.count(b'l')} bytes of {sum(accepted)} accepted are there"
    )


@case("B2560")
@expected_to_fail
def a_jobs_own_log_takes_no_request_for_each_line(cluster: Cluster, a: Path, b: Path) -> Verdict:
    lines, before = numbered("job", 500), requests(a)
    log = os.open(a / "log", AS_SLURM_DOES)
    for line in lines:
        os.write(log, line)
    os.close(log)
    sent = requests(a) - before
    assert lines_of(b / "log") == lines, "the log is not whole"
    return sent < len(lines) // 3, f"{sent} requests for {len(lines)} lines"


@case("B2560")
def an_open_log_can_be_followed_from_both_nodes(cluster: Cluster, a: Path, b: Path) -> Verdict:
    lines, log = numbered("job", 10), os.open(a / "log", AS_SLURM_DOES)
    for line in lines:
        os.write(log, line)
    arrives = lines_of(b / "log") == lines
    os.write(log, b"last\n")
    size, own = os.fstat(log).st_size, (a / "log").read_bytes()
    is_own_seen = own == b"".join(lines) + b"last\n" and size == len(own)
    return arrives and is_own_seen, f"seen elsewhere: {arrives}; seen at once on its own node: {is_own_seen}"


@case("B2560")
def another_nodes_writer_comes_after_the_jobs_lines(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """It writes at the end that its opening has shown."""
    lines, log = numbered("job", 10), os.open(a / "log", AS_SLURM_DOES)
    for line in lines:
        os.write(log, line)
    with (b / "log").open("r+b") as other:
        other.seek(0, os.SEEK_END)
        other.write(b"other\n")
    for line in lines:
        os.write(log, line)
    found = lines_of(b / "log")
    return found == [*lines, b"other\n", *lines], f"the log has {[line[:6] for line in found]}"


@case("A2563")
def an_opening_that_is_older_than_the_lines_finds_the_true_end(cluster: Cluster, a: Path, b: Path) -> Verdict:
    ways: dict[str, Callable[[int], int]] = {
        "seek": lambda other: os.lseek(other, 0, os.SEEK_END),
        "fstat": lambda other: os.fstat(other).st_size,
        "read": lambda other: len(os.read(other, 1 << 20)),
    }
    lines, wrong = numbered("job", 6), []
    for (way, find_end), direct in itertools.product(ways.items(), (0, os.O_DIRECT)):
        name = f"{way}-{direct}"
        log, other = os.open(a / name, AS_SLURM_DOES), os.open(b / name, os.O_RDWR | direct)
        for line in lines:
            os.write(log, line)
        os.pwrite(other, b"other\n", find_end(other))
        os.close(other)
        os.close(log)
        wrong += [name] if lines_of(b / name) != [*lines, b"other\n"] else []
    return not wrong, f"lines were overwritten after: {wrong}"


@case("C2564")
def a_logs_lines_do_not_undo_a_later_time(cluster: Cluster, a: Path, b: Path) -> Verdict:
    log = os.open(a / "log", AS_SLURM_DOES)
    for line in numbered("job", 6):
        os.write(log, line)
    os.utime(b / "log", (1000, 1000))
    os.close(log)
    mtime = (b / "log").stat().st_mtime
    return mtime == 1000, f"the mtime is {mtime}"


@case("A45")
def no_line_of_a_killed_process_is_dropped_for_a_rerun(cluster: Cluster, a: Path, b: Path) -> Verdict:
    """Two processes share a log. One is killed while their mount is paused, and another node appends."""
    log, first, killed, live = (
        os.open(a / "log", AS_SLURM_DOES),
        *(numbered(it, 3) for it in ("first", "killed", "live")),
    )
    for line in first:
        os.write(log, line)
    os.fsync(log)
    victim = writer(log, killed)
    for line in live:
        os.write(log, line)
    with paused(cluster, a):
        victim.kill()
        append(b / "log", b"rerun\n")
    os.close(log)
    victim.join()
    found = lines_of(b / "log")
    return found == [*first, *killed, *live, b"rerun\n"], f"the log has {[line[:8] for line in found]}"


@case("A45")
def a_killed_jobs_last_lines_are_kept_before_its_reruns(cluster: Cluster, a: Path, b: Path) -> Verdict:
    script = 'exec >> "$0"; for n in 1 2 3 4 5 6; do echo $n; done; kill -9 $$'
    subprocess.run(["bash", "-c", script, a / "log"], check=False)
    append(b / "log", b"rerun\n")
    found = (b / "log").read_text().split()
    return found == [*"123456", "rerun"], f"the log has {found}"


@case("B2560")
def the_librarys_position_is_the_end_of_its_last_append(cluster: Cluster, a: Path, b: Path) -> Verdict:
    library, fs = connect(cluster)
    log, ends = library.rankfs_open(fs, b"/log", AS_SLURM_DOES, 0o644), []
    for _ in range(2):
        for _ in range(5):
            assert library.rankfs_write(fs, log, b"line\n", ctypes.c_size_t(5), ctypes.c_int64(-1)) == 5
        append(b / "log", b"other\n")
        ends.append(library.rankfs_lseek(fs, log, ctypes.c_int64(0), os.SEEK_CUR))
    text = (b / "log").read_bytes()
    true_ends = [at + 5 for at in range(len(text)) if text.startswith(b"line\n", at)]
    return ends == [true_ends[4], true_ends[9]], f"the positions were {ends} in {text!r}"
