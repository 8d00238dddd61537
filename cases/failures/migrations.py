"""Migrations that are under way, or wait."""

import os
import signal
import time

from library.rig import case, on
from library.space import start
from library.waiting import soon


def inodes(cluster, rank):
    report = (status := cluster.status()) and status["ranks"][rank].get("status")
    return report["counters"]["inodes"] if report else 0


def import_tree(cluster, path, kind, names):
    entries = "".join(f"{kind} 755 0 0 0 1 1 1 {n + 2} {name}\0\0" for n, name in enumerate(names))
    (listing := cluster.folder / "listing").write_text("d 755 0 0 0 1 2 1 1 \0\0" + entries)
    cluster.run("import", "--listing", listing, path, timeout=300).check_returncode()


def begin_pin(cluster, path, rank):
    mover = start(cluster, "pin", path, rank)
    assert soon(lambda: inodes(cluster, rank) > 0), "nothing moved"
    return mover


@case("D1514")
@on(lambda _: ["--ranks", 3, "--standbys", 0])
def a_migration_to_a_silent_rank_holds_up_no_other_work(cluster, a, b):
    """The tree has 1,500 chains of directories, so more of them wait to move than there are places."""
    chains = [str(n) + "/d" * depth for n in range(1500) for depth in range(60)]
    import_tree(cluster, "/p", "d", chains)
    holder = cluster.status()["ranks"][1]["pid"]
    begin_pin(cluster, "/p", 1)
    assert soon(lambda: inodes(cluster, 1) > 3000)
    os.kill(holder, signal.SIGSTOP)
    time.sleep(2)
    assert inodes(cluster, 0) > 10_000, "it had nearly ended before the fault"
    importer = start(cluster, "import", "--generate", 100, "/new")
    has_ended = soon(lambda: importer.poll() == 0, 120)
    os.kill(holder, signal.SIGCONT)
    return has_ended, f"an import to rank 0 ended: {has_ended}"


@case("D1515")
@on(lambda _: ["--ranks", 3])
def a_second_pin_takes_all_of_a_tree_that_is_still_moving(cluster, a, b):
    (a / "p").mkdir()
    import_tree(cluster, "/p/big", "f", range(300_000))
    mover = begin_pin(cluster, "/p", 1)
    assert mover.poll() is None, "it ended too soon"
    mover.kill()
    cluster.run("pin", "/p", 2, timeout=600).check_returncode()
    is_whole = soon(lambda: inodes(cluster, 2) == 300_002)
    return is_whole, f"the ranks came to have {[inodes(cluster, rank) for rank in range(3)]} inodes"
