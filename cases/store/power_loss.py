"""A loss of power under the local store. Its disk is a loop device, and what survives is what that device had been given."""

import os
import subprocess

from library.backups import IN_A_BLOCK, start
from library.processes import kill
from library.rig import case, on, sync
from library.servers import servers
from library.syscalls import outcome


def shell(cluster, script):
    subprocess.run(["sh", "-ec", script], cwd=cluster.folder, check=True, stdout=subprocess.DEVNULL)


def on_ext4_without_a_journal(cluster):
    shell(cluster, "mkdir -p cluster/store; truncate -s 256M disk; mkfs.ext4 -q -O ^has_journal disk")
    shell(cluster, "mount -o loop disk cluster/store")
    cluster.undo.append(["umount", "-l", cluster.folder / "cluster/store"])
    return []


def lose_power(cluster, processes):
    """Says whether that took anything."""
    kill(processes), cluster.unmount()
    shell(cluster, "echo unsynced > cluster/store/canary; cp --sparse=always disk left; umount -l cluster/store")
    shell(cluster, "e2fsck -fy left 2>&1 || test $? = 1; mount -o loop left cluster/store")
    return outcome((cluster.folder / "cluster/store/canary").read_text) != "unsynced\n"


@case("A1806")
@on(on_ext4_without_a_journal)
def a_synced_file_outlasts_a_loss_of_power_on_a_disk_without_a_journal(cluster, a, _):
    processes = [*servers(cluster), *(it["pid"] for it in cluster.status()["monitors"])]
    shell(cluster, "sync --file-system cluster/store")
    (a / "file").write_bytes(contents := os.urandom(IN_A_BLOCK)), sync(a / "file"), sync(a)
    assert lose_power(cluster, processes), "the loss took nothing"
    read = outcome((start(cluster) / "file").read_bytes)
    return read == contents, "it is whole" if read == contents else f"reading it gives {read[:20]}"


@case("A2155")
@on(on_ext4_without_a_journal)
def a_new_store_outlasts_a_loss_of_power_on_a_disk_without_a_journal(cluster, a, _):
    def shards():
        return {path for path in cluster.folder.glob("cluster/store/*/??") if path.is_dir()}

    processes, before = [*servers(cluster), *(it["pid"] for it in cluster.status()["monitors"])], shards()
    (a / "file").write_bytes(os.urandom(IN_A_BLOCK)), sync(a / "file"), sync(a)
    # Any other program's `sync` can save the whole disk, so this is not demanded.
    took_anything = lose_power(cluster, processes)
    lost, verified = before - shards(), cluster.run("journal", "verify")
    seen = f"{len(lost)} of its {len(before)} folders are gone; the loss took anything: {took_anything}"
    return before and not lost and verified.returncode == 0, f"{seen}; {verified.stderr}"
