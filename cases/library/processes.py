"""Work in other processes, and stopping or killing those."""

import contextlib
import errno
import multiprocessing
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from library.rig import fails
from library.waiting import soon


def start(work, *arguments):
    process = multiprocessing.Process(target=work, args=arguments, daemon=True)
    process.start()
    return process


def end(*processes):
    for process in processes:
        process.kill(), process.join(5)


def returned_within(seconds, work):
    """What work() returns in another process, or 'waits'."""
    here, there = multiprocessing.Pipe()
    process = start(lambda: there.send(work()))
    said = here.recv() if here.poll(seconds) else "waits"
    end(process)
    return said


def within(seconds, work, *arguments):
    """What work gave in another process: its result, the name of its error, or "hung"."""
    reader, writer = multiprocessing.Pipe(False)

    def attempt():
        try:
            writer.send(work(*arguments))
        except OSError as error:
            writer.send(errno.errorcode[error.errno])

    process = multiprocessing.Process(target=attempt)
    process.start()
    seen = reader.recv() if reader.poll(seconds) else "hung"
    process.kill()
    return seen


def within_as_daemon(seconds, work, *arguments):
    """What work gave in another process: its result, the name of its error, or "hung"."""
    near, far = multiprocessing.Pipe()

    def attempt():
        try:
            far.send(work(*arguments))
        except OSError as error:
            far.send(errno.errorcode[error.errno])

    process = multiprocessing.Process(target=attempt, daemon=True)
    process.start()
    outcome = near.recv() if near.poll(seconds) else "hung"
    process.kill()
    return outcome


def in_child(work):
    ours, theirs = multiprocessing.Pipe()
    child = multiprocessing.Process(target=lambda: theirs.send(work()))
    child.start()
    child.join()
    return ours.recv() if ours.poll() else "the child failed"


def side_by_side(seconds, *jobs):
    """Calls each job again and again, in a process of its own. Returns the sum of what they return, and the number of calls that returned a number."""
    wrong, tries, end = multiprocessing.Value("l"), multiprocessing.Value("l"), time.monotonic() + seconds

    def loop(job):
        for result in job():
            if result is not None:
                with wrong.get_lock():
                    wrong.value, tries.value = wrong.value + result, tries.value + 1
            if time.monotonic() > end:
                return

    processes = [multiprocessing.Process(target=loop, args=[job], daemon=True) for job in jobs]
    [process.start() for process in processes]
    [(process.join(max(0, end + 20 - time.monotonic())), process.kill()) for process in processes]
    return wrong.get_obj().value, tries.get_obj().value  # A job may have been killed with their locks.


@contextlib.contextmanager
def stopped(pids):
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def has_threads_left(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return "(zombie)" not in status or "Threads:\t1\n" not in status


def kill(pids):
    """On a busy machine a process can take seconds to go, and until then `up` takes it for running."""
    pids, deadline = list(pids), time.monotonic() + 20
    for pid in pids:
        fails(os.kill, pid, signal.SIGKILL)
    time.sleep(0.5)
    while any(map(has_threads_left, pids)) and time.monotonic() < deadline:
        time.sleep(0.05)


def outcome_within(call, *arguments, within=10):
    """'ok', the error, or 'waits'."""
    said = ["waits"]

    def attempt():
        try:
            call(*arguments)
            said[0] = "ok"
        except OSError as error:
            said[0] = error.strerror

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start(), thread.join(within)
    return said[0]


def shell(script, directory, within=10):
    """Its exit status, or 'waits'."""
    try:
        return subprocess.Popen(["sh", "-ec", script], cwd=directory, stderr=subprocess.DEVNULL).wait(within)
    except subprocess.TimeoutExpired:
        return "waits"


def took(work, limit):
    """Says how long work() took in another process, or that it hung or failed."""

    def attempt():
        try:
            work()
        except OSError as error:
            os._exit(error.errno)

    process, began = multiprocessing.Process(target=attempt, daemon=True), time.monotonic()
    process.start(), process.join(limit)
    code, spent = process.exitcode, time.monotonic() - began
    process.kill()
    return (
        code == 0,
        f"hung for {limit} s"
        if code is None
        else f"took {spent:.1f} s"
        if code == 0
        else f"gave '{os.strerror(code)}' after {spent:.0f} s",
    )


def holding(work):
    """Starts a process that does the work and then stays."""
    done = multiprocessing.Event()
    process = start(lambda: (work(), done.set(), time.sleep(600)))
    assert done.wait(120)
    return process


def await_call(job):
    """For a job that has been waiting for an event, and whose next call cannot be answered."""
    assert soon(lambda: "futex" not in Path(f"/proc/{job.pid}/wchan").read_text())
    time.sleep(0.3)
    assert job.is_alive(), "its call did not wait"
