"""Work that stores things a second time must leave a full store its reserve, or nothing can be deleted any more."""

import os
import subprocess

from library.rig import MIB, case, fails, on, sync
from library.space import disk, free, leave, start
from library.waiting import soon


def says(cluster, words):
    return words in str(cluster.status())


def small_files(directory, count):
    paths = [directory / str(n) for n in range(count)]
    for path in paths:
        path.write_bytes(os.urandom(60_000))
    sync(directory)
    return paths


def waits_for_room(cluster, *words):
    """Beside a snapshot, the command must come to wait before it has taken the store's room."""
    before, command = free(cluster), start(cluster, *words)
    soon(lambda: says(cluster, "fewer snapshots") or command.poll() is not None or free(cluster) < 5, 300)
    left = free(cluster)
    is_well = says(cluster, "fewer snapshots") and left >= before - 20
    if is_well:
        cluster.run("snapshot", "remove", "kept").check_returncode()
    return is_well and command.wait(600) == 0, f"{before} MiB were free before, and then {left}"


def copies_are_refused(cluster, a, b, command):
    (a / "from").mkdir()
    paths = small_files(a / "from", 1000)[::4]
    leave(cluster, -4 * MIB)
    assert soon(lambda: fails(os.mkdir, a / f"from/{os.urandom(4).hex()}"))
    job = subprocess.run([*command, *paths], capture_output=True, text=True, timeout=200, check=False)
    refused = job.stderr.count("No space left")
    can_delete = not fails(os.truncate, b / "from/1", 0) and not fails(os.unlink, b / "from/2")
    return 0 < refused < len(paths) and can_delete, f"{refused} of {len(paths)} got ENOSPC"


@case("E1512")
@on(disk("200m"))
def renames_between_ranks_spare_the_reserve(cluster, a, b):
    (a / "to").mkdir()
    cluster.run("pin", "/to", 1).check_returncode()
    return copies_are_refused(cluster, a, b, ["mv", "-t", a / "to"])


@case("E1512")
@on(disk("200m"))
def cuts_of_small_files_spare_the_reserve(cluster, a, b):
    return copies_are_refused(cluster, a, b, ["truncate", "-s", "59900"])


@case("E1513")
@on(disk("100m"))
def a_drain_of_linked_files_beside_a_snapshot_waits_for_room(cluster, a, b):
    (a / "p").mkdir()
    cluster.run("pin", "/p", 1).check_returncode()
    for path in small_files(a / "p", 100):
        os.link(path, f"{path}.link")
    cluster.run("pin", "/p", 0).check_returncode()
    cluster.run("snapshot", "create", "kept").check_returncode()
    return waits_for_room(cluster, "rank", "drain", 1)


@case("E1513")
@on(disk("100m", "store/data"))
def a_pin_beside_a_snapshot_waits_for_room_in_the_data_pool(cluster, a, b):
    (a / "p").mkdir()
    small_files(a / "p", 100)
    cluster.run("snapshot", "create", "kept").check_returncode()
    return waits_for_room(cluster, "pin", "/p", 1)


@case("E1513")
@on(disk("400m"))
def a_quotas_count_beside_a_snapshot_waits_while_the_store_is_full(cluster, a, b):
    cluster.run("import", "--generate", 1_000_000, "/archive", timeout=600).check_returncode()
    cluster.run("snapshot", "create", "kept").check_returncode()
    counter = start(cluster, "quota", "set", "/archive", "--files", 2_000_000)
    assert soon(lambda: "/archive" in cluster.run("quota", "list").stdout, 120)
    leave(cluster, -8 * MIB)
    soon(lambda: says(cluster, "fewer snapshots") or counter.poll() is not None, 120)
    return says(cluster, "fewer snapshots"), f"{free(cluster)} MiB are free; `quota set` gave {counter.poll()}"


@case("E1513")
@on(disk("100m"))
def a_quota_takes_hold_beside_a_snapshot_while_room_is_only_short(cluster, a, b):
    (a / "lab/run/out").mkdir(parents=True)
    cluster.run("snapshot", "create", "kept").check_returncode()
    cluster.run("quota", "set", "/lab", "--files", 10).check_returncode()
    is_bound = soon(lambda: fails((a / "lab/run/out" / os.urandom(4).hex()).touch))
    return is_bound, f"the quota came to refuse a file: {is_bound}"


@case("E1523")
@on(disk("200m"))
def a_cut_that_frees_nearly_all_works_on_a_full_store_after_others(cluster, a, b):
    with open(a / "log", "ab", 0) as log:
        for _ in range(60):
            log.write(os.urandom(20_000))
            os.fsync(log.fileno())
    assert copies_are_refused(cluster, a, b, ["truncate", "-s", "59900"])[0]
    is_refused = fails(os.truncate, a / "log", 10_000)
    return not is_refused, f"a cut from 1,200,000 bytes to 10,000 was refused: {is_refused}"
