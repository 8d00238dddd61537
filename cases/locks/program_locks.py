"""A program's hidden lock lapses while it is idle, and otherwise goes only with an eviction."""

import os
import signal
import subprocess
import time
from pathlib import Path

from library.commands import pinned
from library.rig import case, sync
from library.running import install, is_unharmed, open_to_write, start
from library.servers import evict
from library.syscalls import done_or_error as outcome

# Far below the 45 s after which a silent node can be evicted, and far above any answer.
NO_EVICTION = 20


def beside_a_paused_node(cluster, node, work):
    """What the work gave, whether it was spared a long wait, and whether the node then goes on."""
    cluster.mounts[node].send_signal(signal.SIGSTOP)
    began, seen = time.monotonic(), work()
    took = time.monotonic() - began
    cluster.mounts[node].send_signal(signal.SIGCONT)
    return seen, took < NO_EVICTION, outcome(os.listdir, node)


def await_releases(node):
    """The kernel tells a mount of a program's end after its parent. A change's reply follows all that was sent before it."""
    time.sleep(0.5), os.mkdir(node / "heard"), sync(node / "heard")


@case("B2421")
def a_silent_node_on_which_a_program_has_ended_holds_up_no_writer(cluster, a, b):
    install(a / "cat"), sync(a / "cat")
    assert is_unharmed(start(b / "cat"))
    await_releases(b)
    seen = beside_a_paused_node(cluster, b, lambda: subprocess.call(["cp", "/bin/true", a / "cat"]))
    return seen == (0, True, "done") and subprocess.call([b / "cat"]) == 0, seen


@case("B2421")
def a_silent_node_that_has_installed_a_program_holds_up_no_start(cluster, a, b):
    install(a / "cat"), await_releases(a)
    seen = beside_a_paused_node(cluster, a, lambda: is_unharmed(start(b / "cat")))
    return seen == (True, True, "done"), seen


@case("B2421")
def a_program_that_has_ended_can_be_written_after_a_move_and_a_takeover_that_its_node_missed(cluster, a, b):
    pinned(cluster, a, "far", 1), install(a / "cat"), sync(a / "cat")
    job = start(b / "cat")
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    os.rename(a / "cat", a / "far/cat")
    cluster.run("rank", "handover", 1).check_returncode()
    cluster.mounts[b].send_signal(signal.SIGCONT)
    assert is_unharmed(job)
    began, seen = time.monotonic(), open_to_write(a / "far/cat")
    took = time.monotonic() - began
    return seen == "done" and took < NO_EVICTION, f"{seen} after {took:.0f} s"


@case("B252")
def a_node_whose_running_program_was_overwritten_after_its_eviction_stops(cluster, a, b):
    install(a / "cat"), sync(a / "cat")
    job = start(b / "cat")
    cluster.mounts[b].send_signal(signal.SIGSTOP), evict(cluster, cluster.mounts[b].pid)
    (a / "cat").write_bytes(Path("/bin/true").read_bytes())
    cluster.mounts[b].send_signal(signal.SIGCONT)
    seen = outcome((b / "cat").read_bytes)
    job.kill()
    return seen == "EIO", f"a read of the program on its node gave: {seen}"


@case("B252")
def an_evicted_node_whose_programs_are_unchanged_goes_on_and_guards_them_again(cluster, a, b):
    install(a / "running"), install(a / "ended"), sync(a)
    job = start(b / "running")
    assert is_unharmed(start(b / "ended"))
    await_releases(b)
    cluster.mounts[b].send_signal(signal.SIGSTOP), evict(cluster, cluster.mounts[b].pid)
    install(a / "ended")
    cluster.mounts[b].send_signal(signal.SIGCONT)
    seen = outcome(os.mkdir, b / "back"), outcome(sync, b / "back"), open_to_write(a / "running")
    return seen == ("done", "done", "ETXTBSY") and is_unharmed(job), seen


@case("B252")
def a_running_program_holds_up_no_drain(cluster, a, b):
    cluster.run("balancer", "off").check_returncode()
    pinned(cluster, a, "far", 1), install(a / "far/cat"), sync(a / "far/cat")
    job = start(b / "far/cat")
    cluster.run("rank", "drain", 1, timeout=60).check_returncode()
    seen = open_to_write(a / "far/cat")
    return seen == "ETXTBSY" and is_unharmed(job), seen


@case("B252")
def commits_of_a_program_keep_their_answers_beside_the_requests_for_its_lock(_, a, b):
    """The pauses are spread round the moment at which an idle lock is given back."""
    install(a / "cat")
    whole = Path("/bin/cat").read_bytes()
    for turn in range(40):
        tail = bytes([turn]) * (1 + turn * 3000)
        (a / "cat").write_bytes(whole + tail)
        if (b / "cat").read_bytes() != whole + tail or (turn % 4 == 0 and not is_unharmed(start(b / "cat"))):
            return False, f"turn {turn} went wrong"
        time.sleep(0.04 + turn / 600)
    return True, "each version was whole"
