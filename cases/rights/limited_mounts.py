"""Mounts whose credential is confined to a path, or squashes root, must be as right as plain ones."""

import fcntl
import multiprocessing
import os
import queue
import subprocess
import time
import urllib.request

from library.mounts import mount_with
from library.rig import await_inodes, case
from library.syscalls import outcome
from library.users import ALICE, shell
from library.waiting import seconds_until

DAY = 86_400


def limited_mount(cluster, name, *limits):
    folder = cluster.folder / f"{name}.credential"
    cluster.run("credential", "issue", name, "--out", folder, *limits).check_returncode()
    return mount_with(cluster, name, folder=folder)


def output_of(script):
    return subprocess.check_output(["bash", "-ec", script], user=ALICE, group=ALICE, cwd="/", text=True, timeout=300)


@case("A1400")
def a_limited_mounts_read_of_a_linked_file_keeps_it_from_a_purge(cluster, a, _):
    shell(
        a,
        """mkdir project work; echo result | tee work/confined > work/squashed
        ln work/* project; rm -r work; touch -d '40 days ago' project/*""",
        ALICE,
    )
    views = {
        "confined": limited_mount(cluster, "confined", "--path", "/project"),
        "squashed": limited_mount(cluster, "squashed", "--root-squash") / "project",
    }
    await_inodes(cluster, 4)
    for name, view in views.items():
        shell(view, f"cat {name}", ALICE)
    files = [a / "project" / name for name in views]
    seconds_until(lambda: all(time.time() - file.stat().st_atime < DAY for file in files), 60)
    cluster.run("find", "/project", "--unused-for", "30d", "--unchanged-for", "0s", "--delete").check_returncode()
    return all(file.exists() for file in files), f"left: {sorted(os.listdir(a / 'project'))}"


@case("C1401")
def a_deadlock_on_a_linked_file_is_found_between_confined_mounts(cluster, a, _):
    def job(path, first):
        file = os.open(path, os.O_RDWR)
        fcntl.lockf(file, fcntl.LOCK_EX, 1, first)
        both.wait()
        results.put(outcome(fcntl.lockf, file, fcntl.LOCK_EX, 1, 1 - first) or "granted")

    shell(a, "mkdir project staging; echo ab > staging/table; ln staging/table project; rm staging/table")
    both, results = multiprocessing.Barrier(2), multiprocessing.Queue()
    for first, name in enumerate(["one", "two"]):
        table = limited_mount(cluster, name, "--path", "/project") / "table"
        multiprocessing.Process(target=job, args=(table, first), daemon=True).start()
    try:
        seen = [results.get(timeout=60) for _ in range(2)]
    except queue.Empty:
        return False, "they still wait"
    return "EDEADLOCK" in seen, seen


def after_a_move(own, other, old, new):
    """What a job in `old` finds at `../result`, and its path, once the other node has moved it."""
    found, path = output_of(f"cd {own}/{old}; mv {other}/{old} {other}/{new}; cat ../result; /bin/pwd -P").split()
    return found, os.path.relpath(path, own)


@case("C1402")
def a_squashed_mount_follows_a_move_in_a_private_tree(cluster, a, _):
    own = limited_mount(cluster, "squashed", "--root-squash")
    shell(
        a,
        f"""install -d -o {ALICE} -g {ALICE} -m 700 owned; install -d -o {ALICE} -m 700 roots-group
        install -d -g {ALICE} -m 770 by-group; install -d -m 700 by-list; setfacl -m u:{ALICE}:rwx by-list""",
    )
    seen = {}
    for home in os.listdir(a):
        shell(a / home, "umask 77; mkdir -p old/job new; echo old > old/result; echo new > new/result", ALICE)
        seen[home] = after_a_move(own / home, a / home, "old/job", "new/renamed")
    return set(seen.values()) == {("new", "new/renamed")}, seen


@case("C1402")
def a_squashed_mount_follows_a_move_below_a_directory_that_only_root_may_list(cluster, a, _):
    own = limited_mount(cluster, "squashed", "--root-squash")
    shell(a, f"mkdir -m 711 homes; install -d -o {ALICE} homes/old homes/new")
    shell(a / "homes", "mkdir old/job; echo old > old/result; echo new > new/result", ALICE)
    seen = after_a_move(own / "homes", a / "homes", "old/job", "new/job")
    return seen == ("new", "new/job"), seen


@case("H1403")
def the_path_of_a_full_quota_reaches_no_stranger(cluster, a, _):
    secret = "patient-4711"
    shell(a, f"mkdir -m 700 closed other; mkdir closed/{secret}")
    cluster.run("quota", "set", f"/closed/{secret}", "--bytes", "1M").check_returncode()
    (a / "closed" / secret / "file").write_bytes(bytes(1_000_000))
    assert seconds_until(lambda: secret in str(cluster.status()), 60) is not None
    web, fetch = cluster.status()["web"], urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    for name, limits in {"confined": ["--path", "/other"], "squashed": ["--root-squash"]}.items():
        cluster.run("credential", "issue", name, "--out", cluster.folder / name, *limits).check_returncode()

    def statuses():
        yield fetch(web + "/status.json").read().decode()
        for name in "confined", "squashed":
            command = [cluster.binary, "--cluster", cluster.folder / name, "status", "--json"]
            yield subprocess.run(command, capture_output=True, text=True, check=False).stdout

    assert seconds_until(lambda: all('"limits"' in status for status in statuses()), 60) is not None
    leaks = sum(secret in status for status in statuses())
    return not leaks, f"{leaks} of 3 have the path"
