"""Deleted files and directories that somebody still uses."""

import os

from library.rig import await_inodes, case
from library.syscalls import outcome
from library.waiting import seconds_until


@case("A53")
def status_names_the_client_that_keeps_deleted_files(cluster, a, b):
    files = [os.open(a / str(n), os.O_CREAT | os.O_RDONLY) for n in range(3)]
    for n in range(3):
        (b / str(n)).unlink()

    def table():
        return cluster.run("status").stdout.partition("KEPT BY")[2].split("\n\n")[0]

    seconds_until(lambda: table().split()[:2] == ["0", "3"], 120)
    named = table()
    for file in files:
        os.close(file)
    is_right = f"pid {cluster.mounts[a].pid}" in named and named.split()[:2] == ["0", "3"]
    return is_right and seconds_until(lambda: not table(), 120) is not None, named.strip()


@case("C181")
def a_removed_directory_that_is_held_by_its_path_keeps_its_extended_attributes(cluster, a, b):
    for name in "held", "unused":
        (a / name).mkdir(), os.setxattr(a / name, "user.name", b"value"), (a / name).stat()
    held = os.open(a / "held", os.O_PATH)
    await_inodes(cluster, 3)
    (b / "held").rmdir(), (b / "unused").rmdir()
    assert seconds_until(lambda: cluster.status()["ranks"][0]["status"]["counters"]["inodes"] < 3, 120) is not None
    seen = outcome(os.getxattr, f"/proc/self/fd/{held}", "user.name")
    return seen == b"value", seen
