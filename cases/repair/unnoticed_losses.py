"""Objects that go missing while their writer still runs, and could write them again."""

import fcntl
import os
import signal
import subprocess
import time

from library.backups import IN_A_BLOCK
from library.damage import damage, stored, without_standbys
from library.rig import case, expected_to_fail, fails, on, staged, sync
from library.waiting import soon, until


@case("E3435")
@expected_to_fail
@on(without_standbys)
def status_names_a_lost_older_segment_of_a_journal(cluster, a, _):
    """A standby that had yet to read the segment would notice."""

    def segments():
        return sorted(stored(cluster, "rank.0.journal.*"), key=lambda parts: parts[0].stat().st_mtime)

    def codes():
        return {warning["code"] for warning in (cluster.status() or {}).get("warnings", [])}

    def is_damaged():
        return cluster.run("check").returncode != 0

    # A rank starts a segment when it has filled one, and keeps small files in its journal.
    for number in range(400):
        (a / str(number)).write_bytes(os.urandom(60_000))
    sync(a)
    staged(len(found := segments()) > 1, "the journal has only one segment")
    before = codes()
    damage(found[0], "missing")
    is_named = until(lambda: codes() - before, 15)
    return bool(
        is_named
    ) or not is_damaged(), f"status {'warns' if is_named else 'says nothing new'}, beside a lost segment"


@case("F3434")
@expected_to_fail
def a_backup_does_not_succeed_without_a_file_that_was_deleted_while_it_ran(cluster, a, _):
    def copied_blocks():
        return [path for path in (folder / "contents/blocks").rglob("*") if path.is_file()]

    for number in range(20):
        (a / str(number)).write_bytes(os.urandom(IN_A_BLOCK))
    sync(a)
    folder = cluster.folder / "backup"
    # A lease on the last block in the store holds the backup up as it opens that.
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with open(stored(cluster, "block.*")[-1][0], "rb") as last:
        staged(not fails(fcntl.fcntl, last, fcntl.F_SETLEASE, fcntl.F_WRLCK), "the block is still open")
        backup = subprocess.Popen([*cluster.command, "backup", folder], stdout=subprocess.DEVNULL)
        staged(soon(lambda: len(copied_blocks()) > 4, 40) and backup.poll() is None, "the backup was not held up")
        time.sleep(2), min(copied_blocks(), key=lambda path: path.stat().st_mtime).unlink()
    succeeded = backup.wait() == 0
    verified = cluster.run("backup", folder, "--verify")
    return not (succeeded and verified.returncode), f"the backup succeeded: {succeeded}; then: {verified.stderr[-200:]}"
