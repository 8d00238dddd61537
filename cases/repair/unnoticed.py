"""Damage that a running cluster has no reason to meet."""

import os
import signal
import time

from library.commands import run, says
from library.damage import damage, stored
from library.rig import case, expected_to_fail, on, staged, sync
from library.waiting import comes_true


@case("E3170")
@expected_to_fail
@on(lambda _: ["--ranks", 1, "--standbys", 0])
def status_names_a_lost_segment_that_only_a_successor_would_read(cluster, a, _):
    (a / "file").touch(), sync(a), os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    time.sleep(0.5), run(cluster, "up"), (a / "later").touch(), sync(a)
    damage(stored(cluster, "rank.0.journal.*")[0], "missing")
    staged("journal" in cluster.run("check").stdout, "the rank no longer needs that segment")
    is_named = comes_true(lambda: says(cluster) != ["no_standby"] or cluster.run("check").returncode == 0, 10)
    return is_named, f"status says {says(cluster)}, and `check` exits with {cluster.run('check').returncode}"
