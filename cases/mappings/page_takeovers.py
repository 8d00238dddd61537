"""A node that is not itself held up for a second shows no old page after a takeover."""

import mmap
import os
import signal
import time

from library.commands import pinned, prepared
from library.mounts import stopped
from library.rig import by_hand, case, sync


def mapped(path):
    pages = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert pages[:4] == b"old "
    return pages


@case("B3010")
def a_write_after_a_handover_gives_a_paused_nodes_pages_their_second(cluster, a, b):
    """A pin ends all the node's read grants, for which the write would wait too."""
    pinned(cluster, b, "reference", 0), (b / "other").mkdir()
    (b / "reference/data").write_bytes(b"old " * 65536), sync(b / "reference/data")
    hand_over = prepared(cluster, "rank", "handover", 0)
    time.sleep(2.5)
    pages = mapped(a / "reference/data")
    for _ in range(3):
        os.listdir(a / "other"), time.sleep(0.3)
    cluster.run("pin", "/other", 1).check_returncode(), time.sleep(2)
    writer = os.open(b / "reference/data", os.O_WRONLY)
    with stopped(cluster, a):
        began = time.monotonic()
        hand_over()
        os.pwrite(writer, b"new ", 0), os.fsync(writer)
        took = time.monotonic() - began
    pages.close()
    return took >= 1, f"the write was synced {took:.2f} s into the pause"


@case("B3011")
@by_hand
def healthy_nodes_show_no_old_page_after_a_holder_and_a_monitor_fall_silent(cluster, a, b):
    """It needs a machine that holds no mount up for a second. The simulator shows the same."""
    nodes, stale = [a, *(cluster.mount(f"node{number}") for number in range(5))], 0
    for number in range(3):
        (b / str(number)).write_bytes(b"old " * 65536), sync(b / str(number))
        time.sleep(4)
        status, mappings = cluster.status(), [mapped(node / str(number)) for node in nodes]
        silent, writer = (
            [status["ranks"][0]["pid"], status["monitors"][number]["pid"]],
            os.open(b / str(number), os.O_WRONLY),
        )
        time.sleep(1)
        for pid in silent:
            os.kill(pid, signal.SIGSTOP)
        os.pwrite(writer, b"new ", 0), os.fsync(writer)
        stale += sum(pages[:4] == b"old " for pages in mappings)
        for pid in silent:
            os.kill(pid, signal.SIGCONT)
    return not stale, f"{stale} of 18 mappings showed the old bytes after the fsync"
