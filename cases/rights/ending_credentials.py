"""The end of a credential, with right clocks and with wrong ones."""

import fcntl
import subprocess
import time

from library.commands import run
from library.files import save
from library.processes import holding, kill, within
from library.rig import case, create, expected_to_fail, on, staged
from library.servers import STOPPED, again, daemon, own_clock, state
from library.slow_links import settled
from library.waiting import soon, until

DAY = 86_400
# Long enough to mount and to begin a job on a busy machine.
LIFE = 30


def clock_off_by(cluster, seconds):
    words = own_clock(cluster)
    (cluster.folder / "clock").write_text(f"{seconds:+}\n")
    return words


def issue_ending_soon(cluster):
    """A credential for one day, as if it had been issued nearly a day ago. Returns when it ends."""
    words = ["credential", "issue", "lab", "--days", "1", "--out", cluster.folder / "lab"]
    subprocess.run([*clock_off_by(cluster, LIFE - DAY), *cluster.command, *words], check=True, capture_output=True)
    return time.monotonic() + LIFE


def mount_of_the_lab(cluster, before=()):
    (path := cluster.folder / "node").mkdir()
    cluster.mounts[path] = daemon(cluster, "mount", "--foreground", path, folder=cluster.folder / "lab", before=before)
    staged(soon(path.is_mount) and within(60, save, path / "first") == "worked", "the mount did not serve")
    return path


@case("H3428")
@expected_to_fail
@on(lambda _: ["--ranks", 1, "--standbys", 1])
def a_holder_whose_clock_is_ahead_shuts_no_node_out(cluster, *_):
    """By that clock the node's credential has ended. A sound standby is free."""
    run(cluster, "credential", "issue", "lab", "--days", 30, "--out", cluster.folder / "lab")
    node, status = mount_of_the_lab(cluster), settled(cluster, standbys=1)
    odd = again(cluster, status["standbys"][0], before=clock_off_by(cluster, 60 * DAY))
    staged(until(lambda: odd.pid in [it["pid"] for it in settled(cluster)["standbys"]], 60), "it is no standby")
    kill([status["ranks"][0]["pid"]])
    staged(until(lambda: (now := cluster.status()) and now["ranks"][0]["pid"] == odd.pid, 60), "it got no rank")
    daemon(cluster, "server", "--name", "sound", "--listen", "127.0.0.1:7777")
    outcome = within(60, save, node / "second")
    return outcome == "worked", f"the node's write after the takeover: {outcome}"


@case("H3429")
@expected_to_fail
def a_mount_that_started_with_a_slow_clock_fails_at_its_credentials_end(cluster, *_):
    end = issue_ending_soon(cluster)
    node = mount_of_the_lab(cluster, before=clock_off_by(cluster, -DAY))
    clock_off_by(cluster, 0), time.sleep(max(0, end + 5 - time.monotonic()))
    outcome = within(20, save, node / "late")
    return outcome not in ("hung", "worked"), f"a write after the credential's end: {outcome}"


@case("H3430")
@expected_to_fail
def a_mount_that_has_stopped_at_its_credentials_end_gives_up_its_locks(cluster, a, _):
    end = issue_ending_soon(cluster)
    node = mount_of_the_lab(cluster)
    staged(time.monotonic() < end - 10, "no time was left to take a lock")
    holding(lambda: fcntl.flock(create(node / "lock"), fcntl.LOCK_EX))
    staged(until(lambda: state(cluster, node)[0] == STOPPED, LIFE + 60), "the mount did not stop")
    outcome = within(15, lambda: fcntl.flock(create(a / "lock"), fcntl.LOCK_EX) or "got it")
    return outcome == "got it", f"another node that asked for the stopped mount's lock {outcome}"
