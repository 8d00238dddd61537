"""An order that succeeds has had its effect, also beside another."""

import json
import subprocess
import sys

from library.network import connections_of
from library.processes import stopped
from library.rig import case, expected_to_fail, staged
from library.slow_links import settled
from library.waiting import soon, until

MAKER = """
import os, sys, time
began, made = time.monotonic(), 0
while time.monotonic() < began + 5:
    os.mkdir(f"{sys.argv[1]}/{made}")
    made += 1
print(made / (time.monotonic() - began))
"""


def order(cluster, *words):
    return subprocess.Popen([*cluster.command, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


@case("C3414")
@expected_to_fail
def a_limit_binds_a_task_of_an_array_by_its_own_number(cluster, a, _):
    if cluster.run("limit", "--job", 4714, 2).returncode:
        return True, "the limit was refused"
    task = {"SLURM_JOB_ID": "4714", "SLURM_ARRAY_JOB_ID": "4711"}
    rate = float(subprocess.check_output([sys.executable, "-c", MAKER, a], env=task))
    return rate < 6, f"the task made {rate:.0f} directories a second under a limit of 2"


@case("G3415")
@expected_to_fail
def two_orders_to_add_a_rank_add_two(cluster, *_):
    """The monitors are paused until both have called, so that each asks for the status before the other's order."""
    with stopped([monitor["pid"] for monitor in settled(cluster, standbys=2)["monitors"]]):
        orders = [order(cluster, "rank", "add") for _ in range(2)]
        soon(lambda: all(map(connections_of, orders)), 5)
    until(lambda: None not in [it.poll() for it in orders], 90)
    succeeded, added = [it.poll() for it in orders].count(0), len(settled(cluster)["ranks"]) - 2
    staged(succeeded, "neither order succeeded")
    return added >= succeeded, f"{succeeded} orders succeeded, and added {added} ranks"


@case("G3416")
@expected_to_fail
def prepare_does_not_let_every_server_go_at_once(cluster, *_):
    status = settled(cluster, standbys=2)
    orders = [order(cluster, "upgrade", "prepare", it["server"]) for it in status["ranks"] + status["standbys"]]
    until(lambda: None not in [it.poll() for it in orders], 40)
    let_go = [it.poll() for it in orders].count(0)
    return let_go <= 2, f"{let_go} of 4 servers may be restarted, where two ranks need a holder"


@case("G3416")
@expected_to_fail
def an_upgrade_does_not_overlook_a_paused_standby(cluster, *_):
    """`upgrade finish` goes by the same list."""

    def is_listed():
        shown = cluster.run("upgrade", "--json").stdout
        return not shown or standby["server"] in [it["name"] for it in json.loads(shown)["daemons"]]

    standby = settled(cluster, standbys=2)["standbys"][0]
    with stopped([standby["pid"]]):
        is_overlooked = until(lambda: not is_listed(), 30)
    return not is_overlooked, f"the paused standby is {'missing from' if is_overlooked else 'in'} the list of daemons"
