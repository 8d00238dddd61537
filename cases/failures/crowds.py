"""A rank that is busy and crowded: its readers answer, its sessions rest, and its purges begin with an outline."""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from library.rig import by_hand, case, create, fails, on
from library.waiting import seconds_until

alone = on(lambda _: ("--ranks", 1, "--standbys", 0))


def make_busy_and_crowded(cluster):
    with open(cluster.folder / "cluster/rankfs.toml", "a") as settings:  # It ends with the heading [tuning].
        settings.write("readers_from = 0\ncrowded_from = 2\n")
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    for port in (7101, 7102):
        words = [*cluster.command, "server", "--name", f"s{port}", "--listen", f"127.0.0.1:{port}"]
        subprocess.Popen(words, stderr=subprocess.DEVNULL)


def counters(cluster):
    return cluster.status()["ranks"][0]["status"]["counters"]


@case("A520")
@by_hand
@alone
def a_file_that_only_a_reader_has_shown_is_kept_while_it_is_used(cluster, a, b):
    """Node b has met no other inode with a number near the file's, and has it by O_PATH, which no mount hears of."""
    make_busy_and_crowded(cluster)
    (a / "d").mkdir()
    for number in range(10_000):
        os.mknod(a / f"d/{number}")
    (a / "d/kept").write_text("contents")
    time.sleep(1)
    for name in ["kept", "0"] * 3:
        cluster.run("fs", "stat", f"/d/{name}").check_returncode()
    os.stat(b / "d/1")
    time.sleep(2)  # For its read grant to be durable.
    os.stat(b / "d/0")
    handle = os.open(b / "d/kept", os.O_PATH)
    time.sleep(1)
    before = counters(cluster)
    assert before["queries_by_readers_total"] > 0
    (a / "d/kept").unlink(), (a / "d/9999").unlink()
    assert seconds_until(lambda: counters(cluster)["inodes"] < before["inodes"], 90) is not None
    time.sleep(1)
    is_lost = fails(Path(f"/proc/self/fd/{handle}").read_text)
    return not is_lost, "the file was purged" if is_lost else "the file could still be read"


@case("A520")
@by_hand
@alone
def a_resting_node_keeps_its_lock_for_as_long_as_any_other(cluster, a, b):
    """It takes the lock late in a rest, outlives one pause, and loses the lock 45 s into the next."""
    make_busy_and_crowded(cluster)
    for number in range(7):
        os.listdir(cluster.mount(f"idle{number}"))
    held, wanted = create(b / "lock"), create(a / "lock")
    time.sleep(50)
    fcntl.flock(held, fcntl.LOCK_EX)
    time.sleep(20)
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    taken = seconds_until(lambda: not fails(fcntl.flock, wanted, fcntl.LOCK_EX | fcntl.LOCK_NB), 38)
    cluster.mounts[b].send_signal(signal.SIGCONT)
    os.write(held, b"x"), os.fsync(held)
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    freed = seconds_until(lambda: not fails(fcntl.flock, wanted, fcntl.LOCK_EX | fcntl.LOCK_NB), 90)
    cluster.mounts[b].send_signal(signal.SIGCONT)
    return taken is None and 40 < (freed or 90) < 55, f"taken in the first pause: {taken}; in the second: {freed}"


@case("A520")
@by_hand
@alone
def a_node_that_dies_in_its_rest_holds_up_a_seal_only_for_a_while(cluster, a, b):
    """The other nodes rest too, and must all keep their sessions."""
    make_busy_and_crowded(cluster)
    (a / "tree").mkdir()
    for node in [b, *(cluster.mount(f"idle{number}") for number in range(7))]:
        os.stat(node / "tree")
    time.sleep(30)
    cluster.mounts[b].send_signal(signal.SIGSTOP)
    began = time.monotonic()
    cluster.run("seal", "/tree", timeout=200).check_returncode()
    took = time.monotonic() - began
    time.sleep(1)
    evicted = counters(cluster)["evictions_total"]
    return 41 < took < 75 and evicted == 1, f"the seal took {took:.0f} s, and {evicted} nodes were evicted"
