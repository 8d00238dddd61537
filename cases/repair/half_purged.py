"""`repair` and `check` tell the blocks that only a deleted file's rows name from those that somebody needs."""

import os
import re

from library.backups import blocks, start, stop, write_block
from library.commands import run
from library.damage import damage, repair, stored
from library.rig import MIB, case, on, sync
from library.waiting import wait_until

ONE_RANK = on(lambda _: ["--ranks", 1])
# More than an empty file system has.
FEW_ROWS = 100


def stored_rows(cluster):
    return int(re.search(r"(\d+) rows in tables", run(cluster, "journal", "verify"))[1])


def back_up_amid_a_purge(cluster, top, chunks):
    """Backs up until the purge of a file has begun, whose only block is named by its last chunk."""
    with open(top / "large", "wb") as file:
        for chunk in range(chunks):
            os.pwrite(file.fileno(), b"x", chunk * 4 * MIB)
        os.pwrite(file.fileno(), os.urandom(MIB), chunks * 4 * MIB), os.fsync(file)
    (top / "large").unlink(), sync(top)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    while stored_rows(cluster) >= chunks:
        run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    wait_until(lambda: not blocks(cluster), "its block is freed")


@case("F1908")
@ONE_RANK
def a_backup_needs_nothing_of_a_half_purged_file(cluster, a, _):
    """A purge can begin and end between two backups. The next file then takes longer."""
    for chunks in range(40_000, 400_000, 40_000):
        back_up_amid_a_purge(cluster, a, chunks)
        stop(cluster)
        run(cluster, "restore", cluster.folder / "backup")
        if FEW_ROWS < (rows := stored_rows(cluster)) < chunks:
            report = repair(cluster)
            return report["clean"], f"with {rows} rows left of {chunks}: {report['damaged']}"
        a = start(cluster)
    raise AssertionError("no backup caught the file half purged")


def lose_what_only_an_older_snapshot_needs(cluster, top, is_truncated):
    """The file's descriptor keeps it from being purged."""
    _, (block,) = write_block(cluster, top / "file")
    run(cluster, "snapshot", "create", "named")
    held = os.open(top / "file", os.O_RDWR)
    (top / "file").unlink(), sync(top)
    run(cluster, "snapshot", "create", "deleted")
    if is_truncated:
        os.ftruncate(held, 0), os.fsync(held)
    damage(stored(cluster, block)[0], "missing")
    checked, damaged = cluster.run("check"), repair(cluster)["damaged_snapshots"]
    said = checked.stdout + checked.stderr
    is_checked = checked.returncode != 0 and "these snapshots need it: named\n" in said
    return is_checked and damaged == ["named"], f"`check` says {said!r}, and `repair` names {damaged}"


@case("F2150")
@ONE_RANK
def damage_in_a_snapshot_is_found_though_a_later_one_has_the_file_as_deleted(cluster, a, _):
    return lose_what_only_an_older_snapshot_needs(cluster, a, is_truncated=True)


@case("F2150")
@ONE_RANK
def damage_in_a_snapshot_is_found_though_the_file_is_deleted_and_still_open(cluster, a, _):
    return lose_what_only_an_older_snapshot_needs(cluster, a, is_truncated=False)
