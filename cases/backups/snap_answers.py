"""What `.snap` says must be true: an error is not absence, and a file there has one number."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

from library.backups import restore
from library.commands import snapshot
from library.mounts import mount_with
from library.network import nft
from library.rig import case, on
from library.servers import rank_1_stopped
from library.syscalls import outcome
from library.users import ALICE, result_of, shell
from library.waiting import seconds_until


@case("F1404")
def snap_is_read_while_no_monitor_answers(cluster, a, _):
    shell(a, "mkdir d; echo kept > d/file")
    snapshot(cluster, "create", "monday")
    monitors = [monitor["pid"] for monitor in cluster.status()["monitors"]]
    for pid in monitors:
        os.kill(pid, signal.SIGSTOP)
    seen = outcome((a / "d/.snap/monday/file").read_text), outcome(os.listdir, a / "d/.snap")
    for pid in monitors:
        os.kill(pid, signal.SIGCONT)
    return seen == ("kept\n", ["monday"]), seen


@case("F1405")
@on(lambda _: ["--standbys", 3])
def a_snapshot_is_read_while_a_new_heir_has_an_old_map(cluster, a, _):
    shell(a, "mkdir d; echo kept > d/file")
    cluster.run("pin", "/d", 1).check_returncode()
    snapshot(cluster, "create", "past")
    return read_while_a_new_heir_has_an_old_map(cluster, a, "past")


@case("F1405")
@on(lambda _: ["--standbys", 3])
def a_restores_snapshot_is_read_while_a_new_heir_has_an_old_map(cluster, a, _):
    shell(a, "mkdir d; echo kept > d/file")
    cluster.run("pin", "/d", 1).check_returncode()
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    return read_while_a_new_heir_has_an_old_map(cluster, restore(cluster), "restored")


def read_while_a_new_heir_has_an_old_map(cluster, a, name):
    cluster.run("rank", "add").check_returncode()
    assert seconds_until(lambda: cluster.status()["ranks"][2]["phase"] == "active", 60) is not None
    past, status = mount_with(cluster, "past", f"snapshot={name}"), cluster.status()
    monitors = [monitor["address"] for monitor in status["monitors"]]
    sockets = [line.split() for line in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()]
    heirs = [
        it[3].split(":")[1] for it in sockets if it[4] in monitors and f"pid={status['ranks'][2]['pid']}," in it[-1]
    ]
    nft("add table ip loss; add chain ip loss in { type filter hook input priority 0; }")
    nft(f"add rule ip loss in tcp dport {{ {', '.join(heirs)} }} tcp flags & psh == psh drop")
    cluster.run("rank", "drain", 1, "--to", 2).check_returncode()
    with ThreadPoolExecutor() as threads:
        reads = [threads.submit(outcome, file.read_text) for file in (past / "d/file", a / f"d/.snap/{name}/file")]
        wait(reads, timeout=1)
        nft("delete table ip loss")
    seen = [read.result() for read in reads]
    return seen == ["kept\n"] * 2, seen


@case("F1406")
def a_file_under_snap_keeps_its_number_when_the_kernel_forgets_it(cluster, a, _):
    shell(a, "mkdir tree; touch tree/file; ln tree/file tree/link")
    for name in "monday", "tuesday":
        snapshot(cluster, "create", name)
    top = a / "tree/.snap/monday"
    first = (top / "file").stat().st_ino
    # That drops the unused entries of this mount alone.
    subprocess.run(["mount", "-i", "--options-mode", "ignore", "-o", "remount,nosuid,nodev", a], check=True)
    same = {first, (top / "link").stat().st_ino, *(entry.inode() for entry in os.scandir(top))}
    others = {first, *((a / path).stat().st_ino for path in ("tree/file", "tree/.snap/tuesday/file"))}
    return (len(same), len(others)) == (1, 3), f"one file has {len(same)} numbers, and three have {len(others)}"


@case("F1407")
def access_refuses_writing_under_snap(cluster, a, _):
    shell(a, "mkdir home; touch home/file", ALICE)
    snapshot(cluster, "create", "monday")
    paths = [a / ".snap", a / ".snap/monday/home", a / ".snap/monday/home/file"]
    seen = [(os.access(path, os.R_OK), os.access(path, os.W_OK)) for path in paths]
    users = subprocess.run(["test", "-w", paths[-1]], user=ALICE, check=False).returncode == 0
    return set(seen) == {(True, False)} and not users, f"root may read and write: {seen}; the owner may write: {users}"


@case("F1408")
def snap_follows_a_mounts_root_through_renames(cluster, a, _):
    shell(a, "mkdir lab; echo earlier > lab/result")
    snapshot(cluster, "create", "1")
    shell(a, "rm -r lab; mkdir lab; echo ours > lab/result")
    own = mount_with(cluster, "own", "root=/lab")
    seen = [(own / ".snap/1/result").read_text()]
    shell(a, "mv lab aside; mkdir lab; echo theirs > lab/result")
    cluster.run("pin", "/aside", 1).check_returncode()
    snapshot(cluster, "create", "2")
    shell(a, "mv aside elsewhere")
    seen.append(outcome((own / ".snap/2/result").read_text))
    return seen == ["earlier\n", "ours\n"], seen


@case("F1408")
@on(lambda _: ["--standbys", 0])
def snap_of_a_new_root_waits_for_no_other_rank(cluster, a, _):
    snapshot(cluster, "create", "monday"), (a / "lab").mkdir(), snapshot(cluster, "create", "tuesday")
    lab = mount_with(cluster, "lab", "root=/lab")
    with rank_1_stopped(cluster):
        seen = result_of(0, os.listdir, lab / ".snap")
    return seen == ["tuesday"], seen


@case("H1421")
def snap_of_a_root_that_was_in_a_closed_home_stays_closed(cluster, a, _):
    shell(a, "mkdir -m 700 home; mkdir home/draft; echo secret > home/draft/key", ALICE)
    snapshot(cluster, "create", "1")
    shell(a, "rm home/draft/key; mv home/draft public", ALICE)
    key = mount_with(cluster, "public", "root=/public") / ".snap/1/key"
    seen = [result_of(user, key.read_text) for user in (ALICE, ALICE + 1)]
    return seen == ["secret\n", "ENOENT"], seen


@case("F1409")
def mkdir_p_under_snap_makes_nothing_and_hides_no_snapshot(cluster, a, b):
    shell(a, "mkdir -p project/results; echo 42 > project/results/table", ALICE)
    shell(a, "refused 'not permitted' mkdir -p project/.snap/monday/results", ALICE)
    snapshot(cluster, "create", "monday")
    shell(a, "mkdir -p project/.snap/monday/results; refused denied mkdir -p project/.snap/sunday/results", ALICE)
    seen = [outcome(os.listdir, b / "project" / path) for path in (".", ".snap", ".snap/monday/results")]
    return seen == [["results"], ["monday"], ["table"]], seen


@case("F1409")
def nothing_can_be_named_snap(_cluster, a, b):
    shell(a, "mkdir dir; touch file")
    makers = [os.mkdir, os.mkfifo, Path.touch, partial(os.symlink, "file"), partial(os.link, a / "file")]
    makers += [partial(os.rename, a / name) for name in ("dir", "file")]
    seen = {outcome(make, a / ".snap") for make in makers}, sorted(os.listdir(b))
    return seen == ({"EPERM"}, ["dir", "file"]), seen
