"""Restores that stall on Ceph, that do not fit, and that find no rank map."""

import ctypes
import os
import shutil
import signal
import subprocess
import time

from library.backups import IN_A_BLOCK, back_up, restore, start, stop
from library.ceph import own_ceph
from library.commands import run
from library.damage import stored
from library.releases import ALL_FIXTURES
from library.rig import MIB, case, on, staged, sync
from library.space import disk, leave

# It stops the whole process just before its Nth request that deletes an object. Requests that are ready are not sent.
STOPPER = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
int raise(int);
static int removals;
void rados_write_op_remove(void *op) {
    if (__atomic_add_fetch(&removals, 1, __ATOMIC_SEQ_CST) == atoi(getenv("STOP_AT"))) raise(19);
    ((void (*)(void *)) dlsym(dlopen(getenv("REAL_LIBRADOS"), RTLD_NOW), "rados_write_op_remove"))(op);
}
"""


def with_stopper(cluster, removal):
    """An environment in which that library passes for librados, and has all else from the real one."""
    ctypes.CDLL("librados.so.2")
    with open("/proc/self/maps") as maps:
        real = next(line.split()[-1] for line in maps if "/librados.so" in line)
    (folder := cluster.folder / f"stopper-{removal}").mkdir()
    # The real one needs another name, or the loader would take the stand-in for it.
    with open(real, "rb") as original:
        (renamed := folder / "libradoz.so.2").write_bytes(
            original.read().replace(b"librados.so.2\0", b"libradoz.so.2\0")
        )
    build = [
        "cc",
        "-shared",
        "-fPIC",
        "-o",
        folder / "librados.so.2",
        "-xc",
        "-",
        "-xnone",
        "-Wl,--no-as-needed",
        renamed,
    ]
    subprocess.run(build, input=STOPPER, text=True, check=True)
    return os.environ | {"LD_LIBRARY_PATH": str(folder), "REAL_LIBRADOS": str(renamed), "STOP_AT": str(removal)}


def stop_daemons(cluster, but=None):
    """Ceph's go on."""
    status = cluster.status()
    for path, process in cluster.mounts.items():
        subprocess.run(["umount", path], check=True), process.wait()
    cluster.mounts = {}
    for daemon in status["monitors"] + status["standbys"] + status["ranks"]:
        if daemon["pid"] != but:
            os.kill(daemon["pid"], signal.SIGKILL)
    time.sleep(0.5)


def stalled_restore(cluster, removal):
    stop_daemons(cluster)
    command = subprocess.Popen(
        [*cluster.command, "restore", cluster.folder / "backup"], env=with_stopper(cluster, removal)
    )
    staged(os.WIFSTOPPED(os.waitpid(command.pid, os.WUNTRACED)[1]), "the restore has ended")
    return command


@case("F3150")
@on(own_ceph())
def a_restore_that_wakes_after_its_rerun_or_an_undoing_deletes_nothing_on_ceph(cluster, a, _):
    """Each has seen that it still has its turn, and is about to send a deletion: of the map, and of a rank's object."""
    (a / "old").write_bytes(os.urandom(IN_A_BLOCK)), back_up(cluster)
    for removal, words in (1, [cluster.folder / "backup"]), (5, ["--undo", "--yes"]):
        first = stalled_restore(cluster, removal)
        run(cluster, "restore", *words)
        (new := start(cluster) / f"new{removal}").write_bytes(contents := os.urandom(IN_A_BLOCK)), sync(new)
        first.send_signal(signal.SIGCONT)
        assert first.wait() == 1
        stop_daemons(cluster)
        assert (start(cluster) / new.name).read_bytes() == contents
        run(cluster, "check")
    return True, "the synced files are there"


@case("F3151")
def a_start_ends_a_restore_that_has_erased_nothing(cluster, a, _):
    """It is stopped once it has claimed its generation. The file system is then started, used and stopped again."""
    back_up(cluster), stop(cluster)
    command = subprocess.Popen([*cluster.command, "restore", cluster.folder / "backup", "--yes"])
    while not stored(cluster, "generation.1") and command.poll() is None:
        pass
    command.send_signal(signal.SIGSTOP)
    staged(cluster.run("up").returncode == 0, "it had begun to erase")
    (new := start(cluster) / "new").write_text("synced"), sync(new), stop(cluster)
    command.send_signal(signal.SIGCONT)
    return command.wait() == 1 and (start(cluster) / "new").exists(), f"the restore exited with {command.returncode}"


@case("F3159")
def a_restore_that_does_not_fit_writes_nothing(cluster, a, _):
    (a / "large").write_bytes(os.urandom(30 * MIB)), back_up(cluster), stop(cluster)
    shutil.rmtree(store := cluster.folder / "cluster/store"), store.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", store], check=True)
    cluster.undo.append(["umount", "-l", store])
    done = cluster.run("restore", cluster.folder / "backup")
    return "needs room for" in done.stderr and not stored(cluster, "block.*"), done.stderr


@case("F3160")
def a_restore_onto_a_lost_metadata_pool_leaves_an_upgrade_open(cluster, *_):
    stop(cluster), shutil.rmtree(cluster.folder / "cluster")
    previous = max(it for it in ALL_FIXTURES if "." in it.name.removesuffix(".tar.xz"))
    subprocess.run(["tar", "-xf", previous, "-C", cluster.folder], check=True)
    shutil.rmtree(cluster.folder / "cluster/store/metadata")
    run(cluster, "restore", cluster.folder / "backup"), run(cluster, "up", "--ranks", 4)
    said = run(cluster, "upgrade")
    return "upgrade finish" in said, said


@case("F3167")
@on(lambda _: ["--ranks", 1, "--standbys", 1])
def a_holder_that_wakes_after_an_undoing_keeps_no_successor_out(cluster, *_):
    """Its machine is suspended, so it runs nothing and takes no connection."""
    back_up(cluster), restore(cluster)
    holder = cluster.status()["ranks"][0]
    stop_daemons(cluster, but=holder["pid"])
    os.kill(holder["pid"], signal.SIGSTOP)
    rule = f"tcp dport {holder['address'].split(':')[1]} reject with tcp reset;"
    table = f"table inet t {{ chain o {{ type filter hook output priority 0; {rule} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    run(cluster, "restore", "--undo", "--yes")
    subprocess.run(["nft", "delete", "table", "inet", "t"], check=True)
    os.kill(holder["pid"], signal.SIGCONT), time.sleep(3), os.kill(holder["pid"], signal.SIGKILL)
    up = subprocess.run(["timeout", "60", *cluster.command, "up"], capture_output=True, text=True, check=False)
    return up.returncode == 0 and cluster.run("check").returncode == 0, f"`up` exited with {up.returncode}"


@case("F3159")
@on(disk("64m", "store/data"))
def a_restore_puts_a_few_blocks_back_into_a_full_pool(cluster, a, _):
    (a / "file").write_bytes(contents := os.urandom(2 * MIB)), back_up(cluster), stop(cluster)
    [parts[0].unlink() for parts in stored(cluster, "block.*")]
    shutil.rmtree(cluster.folder / "cluster/store/metadata"), leave(cluster, 0)
    done = cluster.run("restore", cluster.folder / "backup")
    return done.returncode == 0 and (start(cluster) / "file").read_bytes() == contents, done.stderr


@case("F3151")
def a_check_does_not_end_a_restore(cluster, *_):
    back_up(cluster), stop(cluster)
    command = subprocess.Popen([*cluster.command, "restore", cluster.folder / "backup"])
    while not stored(cluster, "generation.1") and command.poll() is None:
        pass
    command.send_signal(signal.SIGSTOP)
    cluster.run("repair"), subprocess.run(["timeout", "3", *cluster.command, "check"], check=False)
    command.send_signal(signal.SIGCONT)
    return command.wait() == 0, f"the restore exited with {command.returncode}"
