"""The health check in `deploy/slurm`, under a real Slurm. They need `slurmctld`, `slurmd` and `slurm-client`."""

import os
import socket
import subprocess
import time

from library.commands import client_of
from library.rig import by_hand, case
from library.slurm import CHECK, slurm
from library.waiting import until

# The first try is evicted under its lock, and takes no notice of any error. Only the rerun may remove the input.
JOB = """#!/bin/sh
cd "$1" && exec 9>lock && flock 9
if [ -z "$SLURM_RESTART_COUNT" ]; then touch "$2"; sleep "$3"; rm "$1/input"; exit; fi
cp input output && rm input
"""


def start_slurm(cluster, mount, options="_netdev"):
    (folder := cluster.folder / "slurm").mkdir(), socket.sethostname("localhost")
    (folder / "fstab").write_text(
        f"{cluster.folder}/cluster {str(mount).replace(' ', chr(92) + '040')} rankfs {options} 0 0\n"
    )
    subprocess.run(["mount", "--bind", folder / "fstab", "/etc/fstab"], check=True)
    # Slurm resolves no address on a machine that has only 127.0.0.1.
    subprocess.run(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"], check=True)
    (check := folder / "check").write_text(
        f"#!/bin/sh\nSLURM_CONF={folder}/conf RANKFS={cluster.binary} exec {CHECK} >>{folder}/check.log 2>&1\n"
    )
    check.chmod(0o755)
    settings = f"""ClusterName=case SlurmctldHost=localhost(127.0.0.1) SlurmUser=root AuthType=auth/none CredType=cred/none
        StateSaveLocation={folder}/state SlurmdSpoolDir={folder}/spool ProctrackType=proctrack/linuxproc
        SlurmctldPidFile={folder}/slurmctld.pid SlurmdPidFile={folder}/slurmd.pid MailProg=/bin/true
        SlurmctldLogFile={folder}/slurmctld.log SlurmdLogFile={folder}/slurmd.log AuthInfo=cred_expire=5
        HealthCheckProgram={check} HealthCheckInterval=5 Epilog={check} SlurmdParameters=config_overrides"""
    nodes = ["NodeName=node NodeHostname=localhost NodeAddr=127.0.0.1", "PartitionName=all Nodes=node Default=YES"]
    (folder / "conf").write_text("\n".join([*settings.split(), *nodes, ""]))
    os.environ["SLURM_CONF"] = str(folder / "conf")
    subprocess.run(["slurmctld"], check=True), subprocess.run(["slurmd", "-N", "node"], check=True)
    return folder


def job_is_run_again(cluster, b, harm, first_try_lasts, listed_as="node 1", options="_netdev"):
    node = cluster.mount("node 1")
    folder = start_slurm(cluster, f"{cluster.folder}/{listed_as}", options)
    (b / "input").write_text("reads"), (folder / "job").write_text(JOB)
    slurm("sbatch", "--chdir", folder, folder / "job", node, folder / "begun", str(first_try_lasts))
    assert until((folder / "begun").exists, 60), (folder / "slurmctld.log").read_text()
    harm(node)
    ended = until(lambda: not slurm("squeue", "--noheader"), 150)
    left = {path.name: path.read_text() for path in b.iterdir()}
    state = slurm("sinfo", "--noheader", "--format", "%t")
    is_well = ended and left == {"lock": "", "output": "reads"} and state == "idle"
    return (
        is_well,
        f"{left} is left, the node is {state}, and the check said {(folder / 'check.log').read_text()[-600:]!r}",
    )


def evict(cluster):
    return lambda node: cluster.run("client", "evict", client_of(cluster, node)).check_returncode()


@case("A9")
@by_hand
def slurm_runs_a_job_again_whose_mount_has_stopped(cluster, a, b):
    return job_is_run_again(cluster, b, evict(cluster), 600)


@case("A9")
@by_hand
def slurm_runs_a_job_again_that_has_failed_before_the_next_check(cluster, a, b):
    return job_is_run_again(cluster, b, evict(cluster), 3)


@case("A9")
@by_hand
def slurm_runs_a_job_again_whose_mount_has_died(cluster, a, b):
    return job_is_run_again(cluster, b, lambda node: cluster.mounts[node].kill(), 600)


@case("A321")
def slurm_finds_a_mount_that_fstab_lists_through_a_link(cluster, a, b):
    (cluster.folder / "link").symlink_to("node 1")
    return job_is_run_again(cluster, b, evict(cluster), 600, listed_as="link/")


@case("A321")
@by_hand
def slurm_gets_a_mount_back_that_was_made_by_hand(cluster, a, b):
    return job_is_run_again(cluster, b, evict(cluster), 600, options="noauto,_netdev")


@case("A321")
@by_hand
def slurm_keeps_a_node_drained_while_the_old_mount_is_bound_elsewhere(cluster, a, b):
    node = cluster.mount("node")
    (bound := cluster.folder / "bound").mkdir()
    subprocess.run(["mount", "--bind", node, bound], check=True)
    cluster.undo.append(["umount", "-l", bound])
    cluster.mounts[node].kill()
    folder = start_slurm(cluster, node)
    time.sleep(40)
    states = [slurm("sinfo", "--noheader", "--format", "%t")]
    subprocess.run(["umount", "-c", bound], check=True)
    until(lambda: slurm("sinfo", "--noheader", "--format", "%t") == "idle", 60)
    states.append(slurm("sinfo", "--noheader", "--format", "%t"))
    return states == ["drain", "idle"], f"{states}, and the check said {(folder / 'check.log').read_text()[-300:]!r}"
