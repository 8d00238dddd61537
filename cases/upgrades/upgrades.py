"""What a release stored, opened by this build. `fixtures/make` says what each archive in `fixtures/` holds."""

import contextlib
import os
import signal
import stat
import subprocess
import time
from pathlib import Path

from library.commands import must
from library.releases import (
    ALL_FIXTURES,
    SHAPE,
    absent_sessions,
    broken_promises,
    describe,
    differences,
    evict_the_absent,
    mount_snapshot,
    unpack,
)
from library.rig import case, fails, on
from library.waiting import soon


def evict_the_old_mount(cluster, mount):
    """Its lock must hold until then. Only on a very slow machine has the lock's rank evicted it by itself."""
    rival = subprocess.Popen(["flock", "--nonblock", mount / "held/whole", "true"])
    time.sleep(2)
    is_stolen = rival.poll() == 0 and any(session["rank"] == 0 for session in absent_sessions(cluster))
    evict_the_absent(cluster)
    rival.wait(120)
    return ["a lock did not outlast the upgrade"] * is_stolen


def go_on_working(cluster, mount):
    """Changes every old file, has the ranks store old and new rows side by side, and reads those after a restart."""
    tree = mount / "tree"
    for path in tree.glob("on-*/**/*"):
        if stat.S_ISREG(path.lstat().st_mode):
            before = path.read_bytes()
            with open(path, "ab") as file:
                file.write(b"more")
            assert path.read_bytes() == before + b"more", path
    for directory in list(tree.glob("on-*")):
        (directory / "new").write_bytes(os.urandom(70_000))
    must(cluster, "backup", cluster.folder / "backup")
    subprocess.run(["sync", "--file-system", mount], check=True)
    written = describe(tree)
    cluster.unmount()
    must(cluster, "down"), must(cluster, "journal", "verify"), must(cluster, "up")
    evict_the_absent(cluster)
    must(cluster, "check")
    return [] if describe(cluster.mount("restarted") / "tree") == written else ["a restart changed the tree"]


def judge_store(cluster, mount):
    wrong = evict_the_old_mount(cluster, mount)
    wrong += differences(cluster, mount / "tree", "present") + broken_promises(cluster, mount)
    wrong += differences(cluster, mount_snapshot(cluster, "before") / "tree", "snapshot")
    must(cluster, "check")
    wrong += go_on_working(cluster, mount)
    return not wrong, "; ".join(wrong) or "all was read back"


def kill_daemons(cluster):
    for file in (cluster.folder / "cluster/run").glob("*.pid"):
        # A record may be empty, or name a process that has gone.
        with contextlib.suppress(OSError, IndexError):
            pid = int(file.read_text().split()[0])
            if str(cluster.folder) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)


def add_cases(archive):
    release = archive.name.removesuffix(".tar.xz")

    def of_this_release(function):
        function.__name__ += "_of_" + release.replace(".", "_")
        return case("E260")(function)

    def finish_the_upgrade(cluster):
        """A numbered release has left its store at its own level, where this build's mounts are refused."""
        if "." in release:
            must(cluster, "up", *SHAPE), must(cluster, "upgrade", "finish")
        return SHAPE

    def as_it_was_left(cluster):
        unpack(cluster, archive)
        must(cluster, "journal", "verify")
        return finish_the_upgrade(cluster)

    def after_killed_starts(cluster):
        """Each start gets further than the last, from before the first monitor to after the last takeover."""
        unpack(cluster, archive)
        for step in range(12):
            start = subprocess.Popen([*cluster.command, "up"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.03 * 1.5**step)
            start.kill(), start.wait(), kill_daemons(cluster)
            must(cluster, "down")
        return finish_the_upgrade(cluster)

    def restored(cluster):
        unpack(cluster, archive)
        must(cluster, "restore", cluster.folder / "backup")
        return finish_the_upgrade(cluster)

    @of_this_release
    @on(as_it_was_left)
    def store(cluster, a, b):
        """The store, the configuration and the credentials work as they are."""
        return judge_store(cluster, a)

    @of_this_release
    @on(after_killed_starts)
    def killed_upgrade(cluster, a, b):
        """The same, after a dozen starts that were killed."""
        return judge_store(cluster, a)

    @of_this_release
    @on(restored)
    def backup(cluster, a, b):
        """The backup restores, and its folder takes the next one."""
        wrong = differences(cluster, a / "tree", "backup") + broken_promises(cluster, a)
        must(cluster, "check")
        wrong += go_on_working(cluster, a)
        return not wrong, "; ".join(wrong) or "all was read back"


for fixture in ALL_FIXTURES:
    add_cases(fixture)


def raised_while_stopped(cluster):
    unpack(cluster, next(archive for archive in ALL_FIXTURES if archive.name == "0.2.0.tar.xz"))
    refused = cluster.run("mon", "--name", "a")
    assert refused.returncode and "then run `rankfs upgrade finish`" in refused.stderr, refused.stderr
    assert "start this release's daemons" in must(cluster, "upgrade", "finish")
    return SHAPE


@case("E260")
@on(raised_while_stopped)
def a_store_two_levels_old_is_refused_until_it_is_raised_while_stopped(cluster, a, b):
    return judge_store(cluster, a)


@case("E260")
def status_names_the_build_of_mounts_while_there_are_any(cluster, a, b):
    builds, version = lambda: [it["build"] for it in cluster.status()["mounts"]], cluster.run("--version").stdout
    is_named = soon(lambda: len(builds()) == 1 and builds()[0] in version)
    cluster.unmount()
    return is_named and soon(lambda: not builds()), f"named: {is_named}; afterwards: {builds()}"


@case("G2801")
def a_monitor_that_hangs_can_be_prepared_for_its_restart_and_no_other_can(cluster, a, b):
    ill, other = [it for it in cluster.status()["monitors"] if not it["leader"]]
    os.kill(ill["pid"], signal.SIGSTOP)
    try:
        prepare = [*cluster.command, "upgrade", "prepare"]
        with subprocess.Popen([*prepare, other["name"]], stderr=subprocess.PIPE, text=True) as refused:
            said = refused.stderr.readline()
            refused.kill()
        status = subprocess.run(["timeout", "90", *prepare, ill["name"]], check=False, capture_output=True).returncode
    finally:
        os.kill(ill["pid"], signal.SIGCONT)
    return status == 0 and said.startswith("Waiting"), f"it gave {status}, and of the other: {said}"


@case("H2802")
def the_administrators_folder_needs_no_clients_credential(cluster, a, b):
    """The one that `rankfs init` makes has none."""
    credential = cluster.folder / "cluster/credentials/client.pem"
    credential.write_text("damaged")
    assert cluster.run("fs", "mkdir", ":/software").returncode, "a damaged credential was passed over"
    credential.unlink()
    must(cluster, "fs", "mkdir", ":/software"), must(cluster, "seal", ":/software")
    return fails(os.mkdir, a / "software/late"), "it was made and sealed"
