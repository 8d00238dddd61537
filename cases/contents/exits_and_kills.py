"""`done` never comes before an output: not when a job exits with a thread in a call, and not when a step is killed."""

import contextlib
import ctypes
import errno
import fcntl
import os
import shlex
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from library.damage import without_standbys
from library.processes import outcome_within, stopped
from library.rig import case, expected_to_fail, on, staged, sync
from library.rings import FullRing
from library.space import OUTPUT, leave_room, small_pool
from library.waiting import soon

SIZE = 1000
# Several times as long as the mount takes to let a killed caller go.
WATCHED_FOR = 1.5
COMMITTED_AFTER = 5
STEP = """
import ctypes, fcntl, os, signal, sys, threading, time
def beside(call, *arguments):
    threading.Thread(target=call, args=arguments).start()
    time.sleep(0.3)
out = os.open({path!r}, os.O_WRONLY | os.O_CREAT)
began = time.monotonic()
assert os.write(out, b'x' * {size}) == {size}
os.write(2, b'%f\\n' % began), os.read({wire}, 1)
{end}
"""


def stat_of(thread):
    with contextlib.suppress(OSError):
        return (thread / "stat").read_text()
    return "gone"


@contextlib.contextmanager
def paused(holder):
    """A process's other threads go on serving until the one that has the signal gets a core."""
    with stopped([holder]):
        threads = Path(f"/proc/{holder}/task")
        assert soon(lambda: all(") T " in stat_of(it) for it in threads.iterdir()))
        yield


def far_folder(cluster, a):
    """Returns the process that holds its rank."""
    (a / "far").mkdir()
    cluster.run("pin", "/far", 1).check_returncode()
    (a / "far/warm").write_text("warm"), sync(a / "far/warm")
    return cluster.status()["ranks"][1]["pid"]


@contextlib.contextmanager
def script(a, line, end, path="far/out", size=SIZE):
    """Runs the line, in which STEP writes its output and then waits. Gives the shell, and what makes the step come to its end."""
    wire, go = os.pipe()
    step = shlex.join([sys.executable, "-c", STEP.format(path=path, size=size, wire=wire, end=end)])
    (a.parent / "step").write_text(f"exec {step}\n")
    shell = subprocess.Popen(
        ["bash", "-c", line.replace("STEP", f"sh {a.parent}/step")],
        cwd=a,
        stderr=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        pass_fds=[wire],
        start_new_session=True,
    )
    try:
        written_at = float(shell.stderr.readline())

        def go_on():
            staged(time.monotonic() < written_at + COMMITTED_AFTER, "the output was committed by its timer")
            os.write(go, b"!")

        yield shell, go_on
    finally:
        shell.kill(), os.close(wire), os.close(go)


def keeps_its_order(cluster, a, b, line, end):
    holder = far_folder(cluster, a)
    (a / "done").touch(), sync(a / "done")
    with script(a, line, end) as (shell, go):
        with paused(holder):
            go()
            time.sleep(WATCHED_FOR)
            is_early = shell.poll() is not None or (b / "done").read_bytes() != b"" or (b / "new").exists()
        status, size = shell.wait(60), len((b / "far/out").read_bytes())
    seen = f"the next step came first: {is_early}; the script ended with {status}, and left {size} bytes"
    return (is_early, status, size) == (False, 0, SIZE), seen


def stays_until_committed(cluster, a, b, end):
    """The script makes no step on the mount, so nothing but the exit itself can wait."""
    return keeps_its_order(cluster, a, b, "STEP", end)


@case("A3050")
@on(without_standbys)
def an_exit_waits_for_a_thread_that_is_in_close(cluster, a, b):
    return stays_until_committed(cluster, a, b, "beside(os.close, out), os._exit(0)")


@case("A3050")
@on(without_standbys)
def an_exec_waits_for_a_thread_that_is_in_close(cluster, a, b):
    return stays_until_committed(cluster, a, b, "beside(os.close, out), os.execv('/bin/true', ['true'])")


def goes_at_once(cluster, a, end, wanted):
    holder = far_folder(cluster, a)
    with script(a, "STEP", end) as (shell, go), paused(holder):
        go()
        soon(lambda: shell.poll() is not None, 30)
        return shell.poll() == wanted, f"with its rank down, the job's status is {shell.poll()}"


@case("A3050")
@on(without_standbys)
def a_job_that_crashes_beside_a_thread_in_close_goes_at_once(cluster, a, b):
    return goes_at_once(cluster, a, "beside(os.close, out), os.abort()", -signal.SIGABRT)


@case("A3050")
@on(without_standbys)
def a_job_that_is_killed_beside_a_thread_in_close_goes_at_once(cluster, a, b):
    return goes_at_once(cluster, a, "beside(os.close, out), os.kill(os.getpid(), 9)", -signal.SIGKILL)


@case("A3050")
@on(without_standbys)
def an_exit_does_not_wait_for_a_thread_that_only_looks(cluster, a, b):
    holder = far_folder(cluster, a)
    end = "os.close(out), beside(os.stat, 'far/unknown/name'), os._exit(0)"
    with script(a, "STEP", end, path="near") as (shell, go), paused(holder):
        go()
        soon(lambda: shell.poll() is not None, 30)
        return shell.poll() == 0, f"with that thread's rank down, the job's status is {shell.poll()}"


KILLS_ITSELF = "os.kill(os.getpid(), 15)"
KILLS_ITS_GROUP = "os.killpg(0, 9)"


@case("A3051")
@on(without_standbys)
def a_new_name_follows_a_step_that_was_killed_under_timeout(cluster, a, b):
    return keeps_its_order(cluster, a, b, "timeout 100 STEP; touch new", KILLS_ITSELF)


@case("A3051")
@on(without_standbys)
def a_script_that_does_not_wait_for_its_killed_step_keeps_its_order(cluster, a, b):
    """`timeout` is killed with its step, so the shell goes on while that is still closing its output."""
    return keeps_its_order(cluster, a, b, "timeout 100 STEP; : > new", KILLS_ITS_GROUP)


@case("A3051")
@on(without_standbys)
def a_write_follows_a_step_that_was_killed_in_a_session_of_its_own(cluster, a, b):
    return keeps_its_order(cluster, a, b, "exec 3>> done; setsid -w STEP; echo done >&3", KILLS_ITSELF)


@case("A3051")
@on(without_standbys)
def a_step_in_another_process_group_follows_a_killed_one(cluster, a, b):
    line = "sleep 30 2>&- & timeout 100 STEP; timeout 100 mkdir new; kill $!"
    return keeps_its_order(cluster, a, b, line, KILLS_ITSELF)


@case("A3051")
@on(without_standbys)
def a_script_with_another_child_follows_a_step_that_was_killed_in_a_session(cluster, a, b):
    return keeps_its_order(cluster, a, b, "sleep 30 2>&- & setsid -w STEP; mkdir new; kill $!", KILLS_ITSELF)


def by_python(lines):
    """A script that has another child, and polls for its steps."""
    start = "import subprocess; run = lambda line, **more: subprocess.run(line.split(), close_fds=False, timeout=99, **more)"
    return f"""{sys.executable} -c "{start}; other = subprocess.Popen(['sleep', '30']); {lines}; other.kill()" """


@case("A3051")
@on(without_standbys)
def a_script_that_polls_keeps_its_order_under_timeout(cluster, a, b):
    return keeps_its_order(cluster, a, b, by_python("run('STEP'); run('timeout 100 mkdir new')"), KILLS_ITSELF)


@case("A3061")
@expected_to_fail
@on(without_standbys)
def a_script_that_polls_for_a_step_in_a_session_keeps_its_order(cluster, a, b):
    line = by_python("run('STEP', start_new_session=True); run('mkdir new')")
    return keeps_its_order(cluster, a, b, line, KILLS_ITSELF)


@case("A3439")
@expected_to_fail
@on(without_standbys)
def the_removal_of_an_input_follows_a_killed_step(cluster, a, b):
    """If it comes first and the node dies, the input and the output are both lost."""
    (a / "input").write_text("input"), sync(a / "input")
    return keeps_its_order(cluster, a, b, "STEP; rm input", KILLS_ITSELF)


@case("A3440")
@expected_to_fail
@on(without_standbys)
def a_task_that_runs_beside_a_killed_one_does_not_wait_for_it(cluster, a, b):
    """They share a process group, as under `xargs -P`."""
    holder, turn = far_folder(cluster, a), a.parent / "turn"
    line = f"(until [ -e {turn} ]; do sleep 0.1; done; mkdir sibling) & STEP; wait"
    with script(a, line, KILLS_ITSELF) as (_, go), paused(holder):
        go(), time.sleep(WATCHED_FOR), turn.touch()
        has_gone_on = soon((b / "sibling").exists, 8)
    return has_gone_on, f"the other task went on while the killed one's rank was down: {has_gone_on}"


@case("A3441")
@expected_to_fail
@on(without_standbys)
def a_schedulers_unlock_does_not_wait_for_its_tasks_rank(cluster, a, _):
    """This process is the scheduler. Its task wrote before the lock was taken, and the lock is only a shared one."""

    def query():
        fcntl.lockf(state, fcntl.LOCK_SH), fcntl.lockf(state, fcntl.LOCK_UN)

    holder = far_folder(cluster, a)
    (a / "state").touch(), sync(a / "state")
    with open(a / "state", "r+b") as state, script(a, "STEP", KILLS_ITSELF), paused(holder):
        outcome = outcome_within(query, within=8)
    return outcome == "ok", f"a lock and an unlock at a healthy rank, while the task's is down: {outcome}"


@case("A3062")
@expected_to_fail
@on(without_standbys)
def a_rename_that_follows_a_killed_step_holds_up_no_stranger(cluster, a, b):
    holder = far_folder(cluster, a)
    for name in "mine", "theirs":
        (a / name / "folder").mkdir(parents=True), (a / name / "file").touch()
    with script(a, "STEP; mv mine/file mine/folder", KILLS_ITSELF) as (_, go), paused(holder):
        go()
        time.sleep(WATCHED_FOR)
        stranger = subprocess.Popen(["mv", "file", "folder"], cwd=a / "theirs", start_new_session=True)
        has_ended = soon(lambda: stranger.poll() is not None, 5)
    return has_ended, f"the stranger's rename ended while the killed step's rank was down: {has_ended}"


@case("A3051")
@on(without_standbys)
def a_sync_follows_a_killed_step(cluster, a, b):
    return keeps_its_order(cluster, a, b, "STEP; sync done", KILLS_ITSELF)


@case("A3051")
@on(without_standbys)
def other_jobs_and_removals_do_not_wait_for_a_killed_step(cluster, a, b):
    holder = far_folder(cluster, a)
    for name in "removed", "emptied":
        (a / name).write_text("old"), sync(a / name)
    with script(a, "STEP; rm removed && : > emptied", KILLS_ITSELF) as (shell, go), paused(holder):
        go()
        soon(lambda: shell.poll() is not None, 30)
        kinds = [{}, {"process_group": 0}, {"start_new_session": True}]
        jobs = [shell] + [subprocess.Popen(["mkdir", a / f"job{n}"], **kind) for n, kind in enumerate(kinds)]
        soon(lambda: None not in [job.poll() for job in jobs], 30)
        statuses = [job.poll() for job in jobs]
    return statuses == [0] * 4, f"with the killed step's rank down, the statuses are {statuses}"


def fails_until(cluster, a, b, cure):
    leave_room(cluster)
    line = f"STEP; mkdir new 2> {a.parent}/error && exit 1; {cure}; mkdir new"
    with script(a, line, KILLS_ITSELF, path="out", size=OUTPUT) as (shell, go):
        go()
        status, error = shell.wait(60), (a.parent / "error").read_text()
    return status == 0 and os.strerror(errno.ENOSPC) in error, f"the script ended with {status}, after: {error}"


@case("A3051")
@on(small_pool)
def steps_fail_while_a_killed_steps_bytes_are_held(cluster, a, b):
    is_well, seen = fails_until(cluster, a, b, f"rm {cluster.pool}/ballast")
    return is_well and len((b / "out").read_bytes()) == OUTPUT, seen


@case("A3051")
@on(small_pool)
def a_script_goes_on_once_it_has_removed_a_killed_steps_held_output(cluster, a, b):
    return fails_until(cluster, a, b, "rm out")


@case("A3060")
@on(without_standbys)
def a_write_that_a_close_has_overtaken_is_committed_before_done(cluster, a, b):
    """An opening's first write waits for the rank. A copy of the descriptor in a socket puts the release off, as a busy mount would."""
    holder = cluster.status()["ranks"][0]["pid"]
    (b / "out").write_bytes(b"old bytes"), sync(b / "out"), time.sleep(1)
    out, ring, new = os.open(a / "out", os.O_WRONLY), FullRing(), ctypes.create_string_buffer(b"new")
    sender, _receiver = socket.socketpair()
    socket.send_fds(sender, [b"!"], [out])
    os.fstat(out)
    with paused(holder):
        ring.add(ring.WRITE, out, new, length=3), ring.enter(1, 0)
        time.sleep(0.3)
        (closing := threading.Thread(target=os.close, args=[out])).start()
        time.sleep(0.3)
    closing.join()
    assert ring.take() == 3
    (a / "done").touch()
    found = (b / "out").read_bytes()
    return found == b"new bytes", f"beside `done`, the other node reads {found}"


@case("A3050")
def an_exit_does_not_wait_for_a_directorys_lock_on_behalf_of_a_thread(cluster, a, b):
    """The kernel grants that lock by itself, and the job's next call waits for it. Nothing of that write has been done."""
    (b / "locked").mkdir()
    fcntl.flock(os.open(b / "locked", os.O_RDONLY), fcntl.LOCK_EX), (b / "locked/file").touch()
    end = "fcntl.flock(locked, fcntl.LOCK_EX), beside(os.write, out, b'more'), os._exit(threading.active_count())"
    with script(a, "STEP", f"locked = os.open('locked', os.O_RDONLY); {end}", path="out") as (shell, go):
        go()
        soon(lambda: shell.poll() is not None, 30)
        status = shell.poll()
    staged(status != 1, "the write did not wait for the lock")
    return status == 2, f"the job's status is {status}"
