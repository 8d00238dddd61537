"""Which jobs the health check in `deploy/slurm` touches, under a real Slurm. Each case runs the check itself, so none waits for it."""

import os
import shutil
import signal
import socket
import subprocess

from library.rig import case
from library.slurm import CHECK, slurm
from library.waiting import until

PATIENCE = 120
# From Slurm 23.02 on, `squeue` prints an exit code as STATUS:SIGNAL. This does so under any release.
NEWER_SQUEUE = """#!/usr/bin/python3
import subprocess, sys
done = subprocess.run([{squeue!r}, *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
for cells in (line.split("|") for line in done.stdout.splitlines()):
    if cells[2].isdigit():
        cells[2] = f"{{int(cells[2]) >> 8}}:{{int(cells[2]) & 127}}"
    print("|".join(cells))
sys.exit(done.returncode)
"""
# Slurm 24.11 goes on showing why a node was drained after it has been resumed.
NEWER_SINFO = """#!/bin/sh
{sinfo} "$@" | sed 's/^none$/an old reason/'
"""


class Site:
    """Two nodes, of which only `broken` has the mount. The check is that one's epilog."""

    def __init__(self, cluster, mount, options="_netdev", settings=()):
        self.cluster, self.mount, self.folder = cluster, mount, cluster.folder / "slurm"
        (folder := self.folder).mkdir(), socket.sethostname("localhost")
        (folder / "fstab").write_text(f"{cluster.folder}/cluster {mount} rankfs {options} 0 0\n")
        subprocess.run(["mount", "--bind", folder / "fstab", "/etc/fstab"], check=True)
        subprocess.run(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"], check=True)
        (folder / "check").write_text(
            '#!/bin/sh\n[ "$SLURMD_NODENAME" = broken ] || exit 0\n'
            f"PATH={folder}/bin:{os.environ['PATH']} SLURM_CONF={folder}/conf "
            f"RANKFS={cluster.binary} exec {CHECK} >>{folder}/check.log 2>&1\n"
        )
        (folder / "check").chmod(0o755)
        lines = f"""ClusterName=case SlurmctldHost=localhost(127.0.0.1) SlurmUser=root AuthType=auth/none CredType=cred/none
            StateSaveLocation={folder}/state SlurmdSpoolDir={folder}/spool.%n ProctrackType=proctrack/linuxproc
            SlurmctldPidFile={folder}/slurmctld.pid SlurmdPidFile={folder}/%n.pid MailProg=/bin/true MessageTimeout=60
            SlurmctldLogFile={folder}/slurmctld.log SlurmdLogFile={folder}/%n.log Epilog={folder}/check
            SchedulerParameters=sched_interval=1,batch_sched_delay=0,bf_interval=1 SlurmdParameters=config_overrides
            """.split()
        for port, node in enumerate(("healthy", "broken"), 17001):
            lines.append(f"NodeName={node} NodeHostname=localhost NodeAddr=127.0.0.1 Port={port} Weight={port}")
        (folder / "conf").write_text("\n".join([*lines, *settings, "PartitionName=all Nodes=ALL Default=YES", ""]))
        os.environ["SLURM_CONF"] = str(folder / "conf")
        if int(slurm("slurmctld", "-V").split()[-1].split(".")[0]) >= 23:
            (folder / "cgroup.conf").write_text("CgroupPlugin=disabled\n")
        for command in (["slurmctld"], ["slurmd", "-N", "healthy"], ["slurmd", "-N", "broken"]):
            subprocess.run(command, check=True)
        assert until(lambda: slurm("sinfo", "-h", "-o", "%t") == "idle", PATIENCE), self.logs()

    def print_as_newer_releases_do(self):
        (self.folder / "bin").mkdir()
        for name, script in (("squeue", NEWER_SQUEUE), ("sinfo", NEWER_SINFO)):
            (self.folder / "bin" / name).write_text(script.format(**{name: shutil.which(name)}))
            (self.folder / "bin" / name).chmod(0o755)

    def logs(self):
        return "".join(path.read_text()[-1000:] for path in self.folder.glob("*.log"))

    def submit(self, *words, script=""):
        """Returns once a part of it runs on the broken node."""
        script += "\ntouch $SLURMD_NODENAME.began; until [ -e fail ]; do sleep 0.1; done; exit 1"
        job = slurm("sbatch", "--parsable", "--chdir", self.folder, "--wrap", script, *words)
        assert until((self.folder / "broken.began").exists, PATIENCE), self.logs()
        return job

    def kill_mount(self):
        self.cluster.mounts[self.mount].kill(), self.cluster.mounts[self.mount].wait()

    def check(self):
        subprocess.run([self.folder / "check"], env={"SLURMD_NODENAME": "broken"}, check=False)

    def jobs(self):
        """The state of each, and how often it has been requeued, once the broken node has none."""
        assert until(lambda: not slurm("squeue", "-h", "-w", "broken"), PATIENCE), self.logs()
        rows = map(str.split, slurm("squeue", "-hr", "-t", "all", "-O", "JobArrayID,State,RestartCnt").splitlines())
        return {job: "requeued" if count != "0" else state for job, state, count in rows}

    def state(self):
        """Why the broken node takes no jobs. Newer releases keep the last reason of one that does."""
        state, reason = slurm("sinfo", "-h", "-n", "broken", "-o", "%T|%E").split("|")
        return reason if state.startswith(("drain", "down", "fail")) else "none"


@case("A1300")
def only_the_broken_nodes_task_of_an_array_is_run_again(cluster, a, _):
    site = Site(cluster, a)
    slurm("scontrol", "update", "NodeName=broken", "State=DRAIN", "Reason=staging")
    # The first has finished, and the second is running, when the last gets the broken node.
    script = "case $SLURM_ARRAY_TASK_ID in 1) exit;; 2) scontrol update NodeName=broken State=RESUME;; esac"
    site.submit("--array=1-3", script=script)
    site.kill_mount(), site.check()
    jobs = site.jobs()
    return jobs == {"1_1": "COMPLETED", "1_2": "RUNNING", "1_3": "requeued"}, str(jobs)


def records_in(cluster):
    """The settings for what `sacct` can read without a database."""
    return ["JobCompType=jobcomp/filetxt", f"JobCompLoc={cluster.folder}/slurm/jobs"]


def cancel_beside_a_dead_mount(cluster, mount, script, settings=()):
    site = Site(cluster, mount, settings=settings)
    job = site.submit("-w", "broken", script=script)
    site.kill_mount(), slurm("scancel", job)
    jobs = site.jobs()
    assert site.state().startswith("rankfs stopped"), site.logs()
    return jobs == {job: "CANCELLED"}, str(jobs)


@case("E1301")
def a_cancelled_job_stays_cancelled(cluster, a, _):
    return cancel_beside_a_dead_mount(cluster, a, "")


@case("E1301")
def a_cancelled_job_that_exits_with_0_stays_cancelled(cluster, a, _):
    return cancel_beside_a_dead_mount(cluster, a, "trap 'exit 0' TERM", records_in(cluster))


@case("E1301")
def a_cancelled_job_that_exits_with_0_is_not_run_again_where_slurm_keeps_no_records(cluster, a, _):
    site = Site(cluster, a)
    job = site.submit("-w", "broken", script="trap 'exit 0' TERM")
    site.kill_mount(), slurm("scancel", job)
    return is_held(site, job)


@case("E1301")
def a_job_that_exits_with_0_frees_no_dependant_where_slurm_keeps_no_records(cluster, a, _):
    site = Site(cluster, a)
    job = site.submit("-w", "broken", script="trap 'exit 0' EXIT")
    dependant = slurm("sbatch", "--parsable", "--chdir", site.folder, f"--dependency=afterok:{job}", "--wrap", "true")
    site.kill_mount(), (site.folder / "fail").touch()
    is_well, seen = is_held(site, job)
    waits = slurm("squeue", "-h", "-t", "all", "-j", dependant, "-o", "%T %r")
    return is_well and waits == "PENDING Dependency", f"{seen}; its dependant is {waits}"


def is_held(site, job):
    """A priority of 0 keeps it from running until somebody releases it, also once its node is back."""
    site.jobs(), site.check()
    state = slurm("squeue", "-h", "-t", "all", "-j", job, "-o", "%T %Q")
    return state == "PENDING 0" and site.state() == "none", f"its state and priority are {state}; {site.logs()[-300:]}"


@case("A2375")
def a_node_that_has_been_resumed_is_drained_under_a_newer_slurm(cluster, a, _):
    site = Site(cluster, a)
    site.print_as_newer_releases_do()
    for words in (["State=DRAIN", "Reason=an old reason"], ["State=RESUME"]):
        slurm("scontrol", "update", "NodeName=broken", *words)
    site.submit("-w", "broken"), site.kill_mount(), (site.folder / "fail").touch()
    is_drained = until(lambda: site.state().startswith("rankfs stopped"), 30)
    return is_drained, f"it is drained for {site.state()}"


@case("A2360")
def a_finished_job_is_run_again_under_a_newer_slurm(cluster, a, _):
    site = Site(cluster, a, settings=records_in(cluster))
    site.print_as_newer_releases_do()
    job = site.submit("-w", "broken", script="trap 'exit 0' EXIT")
    site.kill_mount(), (site.folder / "fail").touch()
    jobs = site.jobs()
    return jobs == {job: "requeued"}, str(jobs)


@case("A2360")
def a_cancelled_job_stays_cancelled_under_a_newer_slurm(cluster, a, _):
    site = Site(cluster, a)
    site.print_as_newer_releases_do()
    job = site.submit("-w", "broken")
    site.kill_mount(), slurm("scancel", job)
    jobs = site.jobs()
    return jobs == {job: "CANCELLED"}, str(jobs)


@case("E1301")
def a_job_that_fails_by_itself_beside_a_dead_mount_is_run_again(cluster, a, _):
    site = Site(cluster, a)
    job = site.submit("-w", "broken")
    site.kill_mount(), (site.folder / "fail").touch()
    jobs = site.jobs()
    return jobs == {job: "requeued"}, str(jobs)


@case("E1301")
def a_job_that_exits_with_0_by_itself_beside_a_dead_mount_is_run_again(cluster, a, _):
    site = Site(cluster, a, settings=records_in(cluster))
    job = site.submit("-w", "broken", script="trap 'exit 0' EXIT")
    site.kill_mount(), (site.folder / "fail").touch()
    jobs = site.jobs()
    is_free = slurm("squeue", "-h", "-j", job, "-o", "%Q") != "0"
    return jobs == {job: "requeued"} and is_free, f"{jobs}; it is not held: {is_free}"


@case("A1302")
def a_mount_comes_back_through_the_helper_that_a_package_installs(cluster, a, b):
    (added := cluster.folder / "sbin").mkdir()
    helper, used = cluster.folder / "mount.rankfs", cluster.folder / "used"
    helper.symlink_to(cluster.binary)
    (added / helper.name).write_text(f'#!/bin/sh\ntouch {used}\nexec {helper} "$@"\n')
    (added / helper.name).chmod(0o755)
    subprocess.run(["mount", "-t", "overlay", "-o", f"lowerdir={added}:/sbin", "overlay", "/sbin"], check=True)
    is_well, seen = a_mount_that_sigterm_has_detached_comes_back_with_its_options(cluster, a, b)
    return is_well and used.exists(), f"{seen}; the helper was used: {used.exists()}"


@case("A1302")
def a_mount_that_sigterm_has_detached_comes_back_with_its_options(cluster, a, _):
    site = Site(cluster, a, "_netdev,user,noatime")
    job = site.submit("-w", "broken")
    cluster.mounts[a].terminate(), cluster.mounts[a].wait()
    site.check()
    if site.state() == "none":
        return False, "the node was not drained"
    jobs = site.jobs()
    site.check()
    options = subprocess.run(["findmnt", "-no", "OPTIONS", a], capture_output=True, text=True, check=False).stdout
    is_well = jobs == {job: "requeued"} and {"noexec", "noatime"} <= set(options.split(",")) and site.state() == "none"
    return is_well, f"{jobs}, and it is mounted with {options!r}"


@case("E1343")
def unmounting_on_a_drained_node_ends_no_job(cluster, a, _):
    site = Site(cluster, a)
    site.submit("-w", "broken"), slurm("scontrol", "update", "NodeName=broken", "State=DRAIN", "Reason=work")
    subprocess.run(["umount", a], check=True), site.check()
    return (state := slurm("squeue", "-h", "-o", "%T")) == "RUNNING", f"the job is {state}"


@case("E1343")
def a_mount_whose_path_leads_through_a_frozen_one_is_not_missing(cluster, a, _):
    (a / "link").symlink_to(cluster.folder / "b")
    site = Site(cluster, a / "link")
    cluster.mounts[a].send_signal(signal.SIGSTOP), site.check(), cluster.mounts[a].send_signal(signal.SIGCONT)
    return site.state() == "none", f"the node is drained for {site.state()}"


@case("A1302")
def a_node_stays_drained_while_a_bind_of_its_detached_mount_is_dead(cluster, a, _):
    site = Site(cluster, a)
    (bound := cluster.folder / "bound").mkdir(), subprocess.run(["mount", "--bind", a, bound], check=True)
    subprocess.run(["umount", a], check=True), site.kill_mount(), site.check()
    states = [site.state()]
    subprocess.run(["umount", "-c", bound], check=True), site.check()
    states.append(site.state())
    return states == [f"rankfs stopped: {a}", "none"], f"with the bind and without, it is drained for {states}"


@case("E2158")
def a_node_stays_drained_until_its_second_mount_is_back_too(cluster, a, b):
    site = Site(cluster, a, "noauto")
    with open(site.folder / "fstab", "a") as table:
        table.write(f"{cluster.folder}/cluster {b} rankfs noauto,credential=later 0 0\n")
    site.kill_mount(), cluster.mounts[b].kill(), cluster.mounts[b].wait()
    site.check(), site.check()
    early = site.state()
    cluster.run("credential", "issue", "later", "--out", cluster.folder / "kit").check_returncode()
    site.check()
    seen = f"while it could not be mounted, the reason was {early!r}; now it is {site.state()!r}"
    return early != "none" and site.state() == "none" and a.is_mount() and b.is_mount(), seen


@case("E3319")
def a_job_that_is_cancelled_after_the_check_has_listed_it_stays_cancelled(cluster, a, _):
    site = Site(cluster, a)
    job = site.submit("-w", "broken")
    (squeue := site.folder / "bin/squeue").parent.mkdir()
    squeue.write_text(
        f'#!/bin/sh\nlisted=$({shutil.which("squeue")} "$@")\n'
        f"if mkdir {site.folder}/once 2>/dev/null; then\n"
        f'  scancel {job}; while [ -n "$({shutil.which("squeue")} -h -j {job})" ]; do sleep 0.2; done\n'
        'fi\n[ -z "$listed" ] || echo "$listed"\n'
    )
    squeue.chmod(0o755), site.kill_mount(), site.check()
    jobs = site.jobs()
    return jobs == {job: "CANCELLED"}, str(jobs)
