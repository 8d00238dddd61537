"""`rankfs find --delete` and `rankfs limit`, beside other jobs."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

from library.commands import hold_too_late, run
from library.rig import by_hand, case

LONG_AGO = (1e9, 1e9)
RENAMERS = """
import itertools, os, sys, threading
def shuttle(home):
    for turn in itertools.count():
        os.rename(f"{home}/{turn % 2}/file", f"{home}/{1 - turn % 2}/file")
        os.write(1, b".")
for home in sys.argv[1:]:
    threading.Thread(target=shuttle, args=[home]).start()
"""
FAILING_RENAMES = """
import contextlib, os, sys, time
end, count = time.monotonic() + 5, 0
while time.monotonic() < end:
    count += 1
    with contextlib.suppress(FileNotFoundError):
        os.rename(f"{sys.argv[1]}/missing{count}/file", f"{sys.argv[1]}/file")
print(count / 5)
"""


@case("A650")
def a_file_that_a_purge_has_removed_cannot_be_opened(cluster, a, b):
    """O_PATH stops the kernel between its look-up and its open, for as long as the purge takes."""
    (a / "old").write_text("old")
    os.utime(a / "old", LONG_AGO)
    place, _, removed = hold_too_late(cluster, a / "old", b, "find", "/", "--older-than", "30d", "--delete")
    try:
        os.open(place, os.O_WRONLY)
    except OSError as error:
        return removed == "/old\n", error.strerror
    return False, f"it was opened for writing after the removal of {removed!r}"


@case("A650")
def no_write_is_lost_to_a_purge_that_races_with_its_open(cluster, a, b):
    def write(folder, share):
        for number in range(share, 200, 4):
            time.sleep(0.002)
            with contextlib.suppress(FileNotFoundError), open(b / folder / str(number), "r+") as file:
                file.write("new")
                written.append(a / folder / str(number))

    written = []
    for folder in map(str, range(15)):
        (a / folder).mkdir()
        for path in [a / folder / str(number) for number in range(200)]:
            path.write_text("old")
            os.utime(path, LONG_AGO)
        writers = [threading.Thread(target=write, args=[folder, share]) for share in range(4)]
        for writer in writers:
            writer.start()
        run(cluster, "find", f"/{folder}", "--older-than", "30d", "--delete")
        for writer in writers:
            writer.join()
    lost = [path for path in written if not path.exists() or path.read_text() != "new"]
    run(cluster, "check")
    return not lost, f"{len(lost)} of {len(written)} writes are lost"


def hang_up_on_a_purge(cluster, top, *wrapper):
    """Returns how many files it has listed, and how many are left."""
    run(cluster, "import", "/old", "--generate", 2000)
    command = [*wrapper, *cluster.command, "find", "/old", "--older-than", "30d", "--delete", "--rate", "400"]
    # The cases may themselves run under nohup.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    purge = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    first = purge.stdout.readline()
    time.sleep(0.5)
    purge.stderr.close()
    purge.send_signal(signal.SIGHUP)
    listed = [first, *purge.stdout]
    purge.wait()
    return len(listed), sum(len(files) for _, _, files in os.walk(top / "old"))


@case("E640")
def a_purge_that_is_hung_up_on_lists_all_that_it_has_removed(cluster, a, _):
    listed, left = hang_up_on_a_purge(cluster, a)
    return listed + left == 2000, f"{listed} listed, {left} left"


@case("E640")
def a_purge_under_nohup_goes_on(cluster, a, _):
    listed, left = hang_up_on_a_purge(cluster, a, "nohup")
    return (listed, left) == (2000, 0), f"{listed} listed, {left} left"


@case("C640")
@by_hand
def a_limited_jobs_renames_hold_up_no_other_job(cluster, a, _):
    homes = [a / str(number) for number in range(17)]
    for home in homes:
        (home / "0").mkdir(parents=True), (home / "1").mkdir(), (home / "0/file").touch()
    own = homes.pop()
    run(cluster, "limit", "--job", "flood", 4)
    with open(tally := cluster.folder / "tally", "wb") as output:
        flood = subprocess.Popen([sys.executable, "-c", RENAMERS, *homes], env={"RANKFS_JOB": "flood"}, stdout=output)
    time.sleep(4)
    before, began, waits = tally.stat().st_size, time.monotonic(), []
    while (now := time.monotonic()) < began + 10:
        os.rename(own / f"{len(waits) % 2}/file", own / f"{1 - len(waits) % 2}/file")
        waits.append(time.monotonic() - now)
        time.sleep(0.05)
    rate = (tally.stat().st_size - before) / (now - began)
    flood.kill()
    seen = f"the longest of {len(waits)} renames took {max(waits):.3f} s; the limited job made {rate:.1f} a second"
    return max(waits) < 0.5 and 1 <= rate <= 5, seen


@case("C641")
def a_limit_holds_renames_that_fail_in_their_walk(cluster, a, b):
    """The directory is too large to be leased whole, so each missing name costs a request."""
    (b / "large").mkdir()
    for number in range(3000):
        os.mknod(b / f"large/{number}")
    run(cluster, "limit", "--job", "flood", 4)
    command = [sys.executable, "-c", FAILING_RENAMES, a / "large"]
    rate = float(subprocess.check_output(command, env={"RANKFS_JOB": "flood"}))
    return rate < 20, f"{rate} renames a second under a limit of 4"
