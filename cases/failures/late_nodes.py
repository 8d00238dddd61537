"""Live nodes that come late to a successor, or cannot reach it at all. They need `nft`."""

import errno
import fcntl
import itertools
import mmap
import multiprocessing
import os
import shutil
import signal
import subprocess
import threading
import time

from library.commands import pinned
from library.network import READERS_GROUP, dropped, port
from library.processes import stopped, within
from library.rig import by_hand, case, create, on, sync
from library.waiting import comes_true


def owing(cluster, rank):
    report = (cluster.status() or {"ranks": [{}] * 2})["ranks"][rank].get("status")
    return report and report["counters"]["sessions_owing_replays"]


def replay_for_an_appellant(cluster, other, meanwhile):
    """A node makes names at two ranks. One's holder dies with its witnesses, and the node cannot reach any successor."""
    node = cluster.folder / "node"
    node.mkdir()
    words = [*cluster.command, "mount", "--foreground", node]
    cluster.mounts[node] = subprocess.Popen(words, group=READERS_GROUP, stderr=subprocess.DEVNULL)
    assert comes_true(node.is_mount)
    pinned(cluster, other, "near", 0), pinned(cluster, other, "far", 1)
    made, ports = multiprocessing.Value("q"), (7101, 7102, 7103)

    def make():
        for number in itertools.count():
            os.mknod(node / f"far/{number}")
            made.value = number + 1

    (node / "near/first").touch()
    maker, status = multiprocessing.Process(target=make), cluster.status()
    maker.start()
    assert comes_true(lambda: made.value > 300)
    with dropped(*((READERS_GROUP, number) for number in [*ports, *map(port, status["standbys"])])):
        # Rank 0's holder must not have the time to become a witness.
        for server in [status["ranks"][1], *status["standbys"]]:
            os.kill(server["pid"], signal.SIGKILL)
        for number in ports:
            words = [*cluster.command, "server", "--name", f"s{number}", "--listen", f"127.0.0.1:{number}"]
            subprocess.Popen(words, stderr=subprocess.DEVNULL)
        assert comes_true(lambda: owing(cluster, 1))
        began, promised = time.monotonic(), {str(number) for number in range(made.value)}
        maker.kill()
        sync(node / "near/first")  # It deposits the early replies.
        if not meanwhile(began):
            assert within(150, lambda: len(os.listdir(other / "far"))) != "hung"
    missing, waited = promised - set(os.listdir(other / "far")), time.monotonic() - began
    for name in promised - missing:
        (other / "far" / name).unlink()
    sync(node / "far")
    back = [promised & set(os.listdir(mount / "far")) for mount in (node, other)]
    return not missing and not any(back), f"after {waited:.0f} s, missing: {missing}; came back: {back}"


@case("G29")
@by_hand
def an_appellants_deposits_are_replayed_once(cluster, a, b):
    return replay_for_an_appellant(cluster, a, lambda _: False)


@case("G29")
@by_hand
def an_appellant_may_come_back_just_as_its_deposits_are_replayed(cluster, a, b):
    return replay_for_an_appellant(cluster, a, lambda began: time.sleep(began + 44 - time.monotonic()) or True)


@case("G29")
@by_hand
def an_appellants_deposits_outlive_the_successor_that_was_to_replay_them(cluster, a, b):
    def kill_the_successor(began):
        time.sleep(began + 45 - time.monotonic())
        os.kill(cluster.status()["ranks"][1]["pid"], signal.SIGKILL)

    return replay_for_an_appellant(cluster, a, kill_the_successor)


@case("G530")
@by_hand
@on(lambda _: ["--ranks", 1])
def a_node_that_is_a_moment_late_keeps_its_mapping_its_program_and_its_lock(cluster, a, b):
    """It falls silent with the holder, and wakes just after the successor has served a name. It needs a quiet machine."""
    (a / "own").mkdir(), (a / "d").mkdir()
    (a / "d/mapped").write_bytes(bytes(4096))
    shutil.copy("/bin/sleep", a / "d/program")
    mapping = mmap.mmap(os.open(b / "d/mapped", os.O_RDONLY), 4096, prot=mmap.PROT_READ)
    running, written = subprocess.Popen([b / "d/program", "900"]), create(a / "d/mapped")
    held, wanted, wrong = create(b / "d/lock"), create(a / "d/lock"), []
    fcntl.flock(held, fcntl.LOCK_EX)

    def expect_error(expected, call, *arguments):
        try:
            call(*arguments)
            wrong.append(f"{call.__name__} succeeded")
        except OSError as error:
            wrong.extend([str(error)] * (error.errno != expected))

    for number in range(1, 16):
        assert comes_true(lambda: (status := cluster.status()) and len(status["standbys"]) == 2)
        time.sleep(3)
        assert mapping[0] == number - 1
        with stopped([cluster.status()["ranks"][0]["pid"]]):
            with stopped([cluster.mounts[b].pid]):
                (a / f"own/{number}").mkdir()
                tries = [
                    (errno.ETXTBSY, os.truncate, a / "d/program", 0),
                    (errno.EAGAIN, fcntl.flock, wanted, fcntl.LOCK_EX | fcntl.LOCK_NB),
                ]
                threads = [threading.Thread(target=expect_error, args=it) for it in tries]
                write = lambda byte: (os.pwrite(written, byte, 0), os.fsync(written))
                threads.append(threading.Thread(target=write, args=[bytes([number])]))
                for thread in threads:
                    thread.start()
                time.sleep(0.05)
            threads.pop().join()
            wrong.extend([f"a stale page in round {number}"] * (mapping[0] != number))
            for thread in threads:
                thread.join()
    running.kill()
    return not wrong, f"wrong in 15 takeovers: {wrong}"
