"""One machine's wall clock is wrong. That gets no file removed, and puts no job's steps out of order."""

import os
import subprocess
import time

from library.commands import names
from library.rig import case, sync
from library.servers import again, daemon, kill, own_clock

DAY = 86_400


def clock_off_by(cluster, seconds):
    words = own_clock(cluster)
    (cluster.folder / "clock").write_text(f"{seconds:+}\n")
    return words


def node_off_by(cluster, seconds):
    command, cluster.command = cluster.command, [*clock_off_by(cluster, seconds), *cluster.command]
    node, cluster.command = cluster.mount("wrong"), command
    return node


@case("A3313")
def a_purge_from_a_machine_whose_clock_is_ahead_is_refused(cluster, a, _):
    (a / "fresh").write_text("just made"), sync(a / "fresh")
    words = [*clock_off_by(cluster, 40 * DAY), *cluster.command, "find", ":/", "--unused-for", "30d"]
    listed, purge = (
        subprocess.run(it, check=False, capture_output=True, text=True) for it in (words, [*words, "--delete"])
    )
    is_refused = purge.returncode == 1 and "clock" in purge.stderr
    return is_refused and names(a) == ["fresh"] and not listed.stdout, f"{purge.stderr}; listed: {listed.stdout}"


@case("A3314")
def a_node_whose_clock_is_behind_dates_its_writes_and_reads_rightly(cluster, a, _):
    node = node_off_by(cluster, -90 * DAY)
    for name in ("written", "read"):
        (a / name).write_text("old"), os.utime(a / name, (time.time() - 40 * DAY,) * 2)
    time.sleep(2)
    began = time.time()
    with open(node / "written", "a") as file:
        file.write("new")
    (node / "read").read_text(), time.sleep(2)
    errors = [(a / "written").stat().st_mtime - began, (a / "read").stat().st_atime - began]
    return all(-0.5 < error < 30 for error in errors), f"the times are off by {errors} s"


@case("A3314")
def servers_whose_clocks_are_behind_date_new_files_rightly(cluster, a, b):
    status, before = cluster.status(), clock_off_by(cluster, -40 * DAY)
    for server in status["standbys"] + status["ranks"]:
        again(cluster, server, before=before)
    (a / "new").touch()
    age = time.time() - (b / "new").stat().st_ctime
    return abs(age) < 60, f"a new file is {age / DAY:.1f} days old"


def restart_with_a_wrong_machine(cluster, node, seconds):
    """That one runs a monitor and every server, and another monitor stays down."""
    status, wrong = cluster.status(), clock_off_by(cluster, seconds)
    servers, (first, second, _) = status["ranks"] + status["standbys"], status["monitors"]
    kill([it["pid"] for it in status["monitors"] + servers]), time.sleep(1)
    daemon(cluster, "mon", "--name", first["name"], before=wrong), daemon(cluster, "mon", "--name", second["name"])
    for it in servers:
        daemon(cluster, "server", "--name", it["server"], "--listen", it["address"], before=wrong)
    sync(node), (node / "after").touch(), time.sleep(2)
    return wrong


@case("A3314")
def a_machine_that_is_behind_dates_nothing_early_while_a_monitor_is_down(cluster, a, b):
    restart_with_a_wrong_machine(cluster, a, -40 * DAY)
    (a / "new").touch()
    age = time.time() - (b / "new").stat().st_ctime
    return abs(age) < 60, f"a new file is {age / DAY:.1f} days old"


@case("A3313")
def a_machine_that_is_ahead_purges_nothing_while_a_monitor_is_down(cluster, a, _):
    (a / "fresh").write_text("just made"), sync(a / "fresh")
    wrong = restart_with_a_wrong_machine(cluster, a, 40 * DAY)
    words = [*wrong, *cluster.command, "find", ":/", "--older-than", "30d", "--delete"]
    said = subprocess.run(words, check=False, capture_output=True, text=True).stderr
    return "clocks differ" in said and (a / "fresh").exists(), said


@case("C3315")
def the_steps_of_a_job_are_dated_in_order_on_a_node_whose_clock_is_off(cluster, *_):
    """A rank dates the making of a file, and the node a write."""
    node, out_of_order = node_off_by(cluster, -0.5), 0
    (sheet := node / "sheet").touch()
    for turn in range(10):
        (made := node / str(turn)).touch(), time.sleep(0.1)
        with open(sheet, "a") as file:
            file.write("sample\n")
        out_of_order += sheet.stat().st_mtime <= made.stat().st_mtime
    return not out_of_order, f"{out_of_order} of 10 writes seem older than the step before"
