"""Deposits have a bound, and one job should not use it up for its whole node."""

import subprocess

from library.commands import issue
from library.mounts import mount_with
from library.processes import outcome_within as outcome
from library.rig import case
from library.servers import stall_rank_one


@case("D450")
def small_files_at_a_stalled_rank_hold_up_no_other_job(cluster, a, b):
    issue(cluster, "squashed", "--root-squash")
    node = mount_with(cluster, "node", "credential=squashed")
    mend = stall_rank_one(cluster, node)
    script = "for n in $(seq 40); do head -c 60000 /dev/urandom > one/$n; done"
    writer = subprocess.Popen(["sh", "-c", script], cwd=node, process_group=0)
    outcome(writer.wait, within=30)
    bystander = subprocess.Popen(["touch", "zero/other"], cwd=node, process_group=0)
    seen = outcome(bystander.wait, within=5)
    mend()
    writer.wait(120)
    bystander.wait(120)
    return seen == "ok", f"the bystander: {seen}"
