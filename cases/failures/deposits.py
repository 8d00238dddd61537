"""What becomes of deposits beside limited credentials, a client that comes back and a journal that is given up.

They are staged as in `order.py`, and need `chattr`.
"""

import multiprocessing
import os
import signal
import subprocess
import time

from library.files import read
from library.processes import kill
from library.processes import outcome_within as outcome
from library.rig import case, sync
from library.servers import (
    PATIENCE,
    earn_early_replies,
    evict,
    fail_the_power,
    freeze,
    jam,
    keep_early_replies,
    servers,
    stall_rank_one,
    start_again,
)

NOBODY = 65534


def run_job(script, directory):
    assert subprocess.Popen(["sh", "-ec", script], cwd=directory, process_group=0).wait(PATIENCE) == 0


def mount_by_kit(cluster, name, *limits):
    kit, node = cluster.folder / name, cluster.folder / f"{name}-mount"
    cluster.run("credential", "issue", name, "--out", kit, *limits).check_returncode()
    node.mkdir()
    command = [cluster.binary, "--cluster", kit, "mount", "--foreground", node]
    cluster.mounts[node] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    while not node.is_mount():
        assert cluster.mounts[node].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return node


@case("A7")
def deposits_of_a_limited_credential_are_kept_though_it_is_revoked(cluster, a, b):
    """It is confined to a path and squashes root, and the copy must not become root's."""
    for directory in ("lab", "lab/zero", "lab/one"):
        (a / directory).mkdir()
        (a / directory).chmod(0o777)
    sync(a / "lab")
    cluster.run("pin", "/lab/one", 1).check_returncode()
    node = mount_by_kit(cluster, "lab", "--path", "/lab", "--root-squash")
    run_job("echo safe > zero/old; sync zero/old", node)
    keeper = keep_early_replies(node / "one")
    earn_early_replies(node / "one")
    mend = jam(cluster, 1)
    run_job("cp zero/old one/copy; rm zero/old; sync zero", node)

    keeper.kill()
    kill([*servers(cluster), cluster.mounts[node].pid])
    mend()
    start_again(cluster)
    cluster.run("credential", "revoke", "lab").check_returncode()
    copy = b / "lab/one/copy"
    seen = read(copy), copy.exists() and copy.stat().st_uid
    return seen == (b"safe\n", NOBODY), f"the copy and its owner are {seen}"


@case("A7")
def client_that_returns_after_its_deposits_were_replayed_repeats_none(cluster, a, b):
    """Another node has since changed what they made."""
    mend = stall_rank_one(cluster, a)
    run_job("echo first >> one/log; sync zero", a)
    mount = cluster.mounts[a]
    mount.send_signal(signal.SIGSTOP)
    kill(servers(cluster))
    mend()
    start_again(cluster)
    evict(cluster, mount.pid)
    run_job("echo second >> one/log; mv one/log one/moved; sync one", b)
    mount.send_signal(signal.SIGCONT)
    # It returns, with an answer or an error, once the mount has heard of its eviction.
    assert outcome(sync, a / "one", within=60) != "waits"
    seen = read(b / "one/log"), read(b / "one/moved")
    return seen == (None, b"first\nsecond\n"), f"the log's old and new names hold {seen}"


@case("E350")
def abandoned_tail_takes_its_deposits_with_it_though_the_first_try_fails(cluster, a, b):
    """A file's copy is lost with the journal's end, and the removal of the original has been deposited."""
    sound = {}

    def copy():
        run_job("echo old > one/table; sync one/table", a)
        [extent] = cluster.folder.glob("cluster/store/metadata/*/rank.1.journal.*~*/extent*")
        sound[extent] = extent.stat().st_size
        run_job("cp one/table one/copy; sync one/copy", a)

    mend = stall_rank_one(cluster, a, copy)
    # Two deposits, since in the local store an object can be frozen only once it has been changed.
    run_job("touch one/done; sync zero; rm one/table; sync zero", a)
    for helper in multiprocessing.active_children():
        helper.kill()
    kill([*servers(cluster), cluster.mounts[a].pid])
    mend()
    [(extent, size)] = sound.items()
    os.truncate(extent, size + 5)

    def abandon():
        return cluster.run("journal", "abandon-tail", 1, "--lose-safe-changes", "--any-length").returncode

    thaw = freeze(cluster, list(cluster.folder.glob("cluster/store/metadata/*/deposits.1*")))
    first = abandon()
    thaw()
    second = abandon()
    start_again(cluster)
    seen = first, second, read(b / "one/table")
    return seen == (1, 0, b"old\n"), f"the two tries' statuses and the file are {seen}"


@case("E352")
def check_names_damaged_deposits(cluster, a, b):
    mend = stall_rank_one(cluster, a)
    run_job("mkdir one/made; sync zero", a)
    for helper in multiprocessing.active_children():
        helper.kill()
    kill([*servers(cluster), cluster.mounts[a].pid])
    mend()
    # With one deposit and no sweep yet it is a single file. Otherwise its contents are in a folder.
    store = cluster.folder / "cluster/store/metadata"
    for path in [*store.glob("*/deposits.1"), *store.glob("*/deposits.1~*/extent*")]:
        path.write_bytes(path.read_bytes()[:-4] + b"rust")
    start_again(cluster)
    check = cluster.run("check")
    said = check.stdout + check.stderr
    return check.returncode != 0 and "deposits of rank 1" in said, f"it ended with {check.returncode}: {said.strip()}"


def copy_is_kept_if_its_original_is_removed(wrapper, cluster, a, b):
    mend = stall_rank_one(cluster, a, lambda: (a / "one").chmod(0o777))
    run_job(f"{wrapper} cp zero/old one/copy; rm zero/old; sync zero", a)
    fail_the_power(cluster, a, mend)
    seen = read(b / "zero/old"), read(b / "one/copy")
    return b"safe\n" in seen, f"the original and the copy hold {seen}"


@case("A351")
def copy_under_timeout_is_kept_if_its_original_is_removed(cluster, a, b):
    """`timeout` puts its command in a process group of its own."""
    return copy_is_kept_if_its_original_is_removed("timeout 60", cluster, a, b)


@case("A351")
def copy_in_another_session_is_kept_if_its_original_is_removed(cluster, a, b):
    return copy_is_kept_if_its_original_is_removed("setsid -w", cluster, a, b)


@case("A351")
def copy_by_another_user_is_kept_if_its_original_is_removed(cluster, a, b):
    as_nobody = f"setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups"
    return copy_is_kept_if_its_original_is_removed(as_nobody, cluster, a, b)


@case("A351")
def steps_of_many_users_and_sessions_survive_as_a_prefix(cluster, a, b):
    """Each step is a process of its own, at either rank. The power fails in their midst, with a journal stalled."""

    def open_to_all():
        for directory in ("zero", "one"):
            (a / directory).chmod(0o777)

    mend = stall_rank_one(cluster, a, open_to_all)
    step = "setsid -w setpriv --reuid $((1000 + n % 3)) touch $(shuf -en1 zero one)/step.$n"
    job = subprocess.Popen(["sh", "-ec", f"for n in $(seq 9999); do {step}; done"], cwd=a, stderr=subprocess.DEVNULL)
    gives_up_at = time.monotonic() + 5 * PATIENCE
    while len(list(b.glob("zero/step.*"))) < 40:
        assert job.poll() is None and time.monotonic() < gives_up_at
        time.sleep(0.1)
    fail_the_power(cluster, a, mend)
    kept = sorted(int(path.suffix[1:]) for path in b.glob("*/step.*"))
    return kept == list(range(1, len(kept) + 1)), f"{len(kept)} steps were kept, up to step {kept[-1]}"
