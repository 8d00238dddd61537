"""A backup is taken while a large file is being purged."""

import os

from repairs import repair, run
from retention import blocks, stop, wait_until
from rig import MIB, by_hand, case, expected_to_fail, on

CHUNKS = 300_000


@case("F1908")
@expected_to_fail
@by_hand
@on(lambda _: ["--ranks", 1])
def a_backup_needs_nothing_of_a_half_purged_file(cluster, a, _):
    def inodes():
        return cluster.status()["ranks"][0]["status"]["counters"]["inodes"]

    with open(a / "large", "wb") as file:
        for chunk in range(CHUNKS):
            os.pwrite(file.fileno(), b"x", chunk * 4 * MIB)
        os.pwrite(file.fileno(), os.urandom(MIB), CHUNKS * 4 * MIB), os.fsync(file)
    wait_until(lambda: inodes() == 2, "it is counted")
    (a / "large").unlink()
    wait_until(lambda: inodes() == 1, "its purge has begun")
    run(cluster, "backup", cluster.folder / "backup")
    wait_until(lambda: not blocks(cluster), "its block is freed")
    stop(cluster)
    run(cluster, "restore", cluster.folder / "backup")
    report = repair(cluster)
    return report["clean"], report
