"""Snapshots, backup and restore."""

import shutil, signal, sys

from library.backups import await_collection, blocks, write_block
from library.rig import *
from library.syscalls import outcome
from library.waiting import wait_until


def mount_with(cluster, name, *words, of=None):
    """Like cluster.mount, with more options, or from a credential's own folder. None if the mount is refused."""
    path = cluster.folder / name
    path.mkdir(exist_ok=True)
    command = [cluster.binary, "--cluster", of] if of else cluster.command
    process = cluster.mounts[path] = subprocess.Popen(
        [*command, "mount", "--foreground", path, *words], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL
    )
    end = time.monotonic() + 15
    while not path.is_mount():
        if process.poll() is not None or time.monotonic() > end:
            return None
        time.sleep(0.05)
    return path


def stop(cluster):
    for path in cluster.mounts:
        subprocess.run(["umount", path], stderr=subprocess.DEVNULL)
    cluster.unmount()
    cluster.run("down").check_returncode()


def restore(cluster, folder):
    return subprocess.run(
        [*cluster.command, "restore", folder], stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=30
    )


def start(cluster):
    cluster.run("up", "--ranks", 2, "--standbys", 2).check_returncode()
    return mount_with(cluster, "again")


def fill(directory, count=10, size=MIB):
    directory.mkdir()
    files = {f"f{n}": os.urandom(size) for n in range(count)}
    for name, contents in files.items():
        (directory / name).write_bytes(contents), sync(directory / name)
    return files


def unreadable(directory, files):
    read = lambda name: (
        subprocess.run(["timeout", "-s", "KILL", "10", "cat", directory / name], capture_output=True).stdout
    )
    return sum(read(name) != contents for name, contents in files.items())


@case("F1")
@by_hand
def restoring_one_backup_destroys_the_one_before(cluster, a, b):
    """Monday's and Tuesday's backups are in folders of their own, and nobody removes a snapshot. A directory was deleted between them.
    The administrator restores Tuesday's, finds the directory missing, and restores Monday's. Its files should be whole."""
    monday, tuesday, files = cluster.folder / "monday", cluster.folder / "tuesday", fill(a / "results")
    cluster.run("backup", "--metadata-only", monday).check_returncode()
    subprocess.run(["rm", "-r", a / "results"], check=True)
    time.sleep(20)
    cluster.run("backup", "--metadata-only", tuesday).check_returncode()
    stop(cluster)
    if restore(cluster, tuesday).returncode == 0:  # it may refuse, for the sake of Monday's
        assert not (start(cluster) / "results").exists()
        time.sleep(20)
        stop(cluster)
    second = restore(cluster, monday)
    if second.returncode:
        return False, f"Monday's backup is refused: {second.stderr.strip()}"
    lost, check = unreadable(start(cluster) / "results", files), cluster.run("check")
    return (
        not lost,
        f"the second restore exited with 0, `check` with {check.returncode}, and {lost} of {len(files)} files cannot be read",
    )


@case("F2")
@by_hand
def restore_without_contents_is_not_refused(cluster, a, b):
    """A backup's folder is copied aside, as a rotation or a tape would do, and the next backup goes to the same folder, which removes the
    first one's snapshot. The copy is then restored over the healthy cluster. Its files should be whole, or the restore or `check` should fail."""
    folder, copy = cluster.folder / "backup", cluster.folder / "yesterday"
    files = fill(a / "results")
    cluster.run("backup", "--metadata-only", folder).check_returncode()
    subprocess.run(["cp", "-a", folder, copy], check=True)
    for name in files:
        (a / "results" / name).write_bytes(os.urandom(MIB)), sync(a / "results" / name)
    cluster.run("backup", "--metadata-only", folder, "--keep", 1).check_returncode()
    time.sleep(20)
    stop(cluster)
    if (restored := restore(cluster, copy)).returncode:
        return True, f"refused: {restored.stderr.strip()}"
    lost, check = unreadable(start(cluster) / "results", files), cluster.run("check")
    return (
        not lost or check.returncode != 0,
        f"the restore exited with 0, `check` with {check.returncode}, and {lost} of {len(files)} files cannot be read",
    )


@case("F10")
def revoked_credential_returns_with_a_restore(cluster, a, b):
    """A stolen credential is revoked "for good". Later a backup from before that is restored, into a pool that still has the list of revocations.
    The credential should stay cut off."""
    kit, folder = cluster.folder / "kit", cluster.folder / "backup"
    (a / "secret").write_text("secret"), sync(a / "secret")
    cluster.run("credential", "issue", "stolen", "--out", kit).check_returncode()
    cluster.run("backup", "--metadata-only", folder).check_returncode()
    cluster.run("credential", "revoke", "stolen").check_returncode()
    assert not mount_with(cluster, "before", of=kit)
    stop(cluster)
    restore(cluster, folder).check_returncode()
    start(cluster)
    thief = mount_with(cluster, "thief", of=kit)
    got = thief and not fails((thief / "secret").read_text) and not fails((thief / "planted").write_text, "x")
    listed = " ".join(line for line in cluster.run("credential", "list").stdout.splitlines() if "stolen" in line)
    return (
        not got,
        f"the revoked credential {'reads and writes' if got else 'is refused'}; `credential list` has: {' '.join(listed.split())}",
    )


@case("F3")
@by_hand
def two_backups_at_once_leave_none(cluster, a, b):
    """A folder has a good backup. The next is slow (here it is stopped while it copies), and a third overtakes it, as one from cron would.
    Either of those may fail or wait, but the folder should still hold a backup that can be restored."""
    folder = cluster.folder / "backup"
    begin = lambda: subprocess.Popen(
        [*cluster.command, "backup", "--metadata-only", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    ledgers = lambda: {name for name in os.listdir(folder) if ".ledger." in name}
    assert begin().wait(60) == 0
    cluster.run("import", "/base", "--generate", 3_000_000).check_returncode()
    before, slow = ledgers(), begin()
    while ledgers() <= before and slow.poll() is None:
        pass
    slow.send_signal(signal.SIGSTOP)
    quick = begin()
    try:
        quick.wait(15)
    except subprocess.TimeoutExpired:
        pass
    slow.send_signal(signal.SIGCONT)
    codes = [slow.wait(60), quick.wait(60)]
    stop(cluster)
    shutil.rmtree(cluster.folder / "cluster/store/metadata")
    restored = restore(cluster, folder)
    return (
        restored.returncode == 0,
        f"the backups exited with {codes}, and the restore says: {(restored.stderr or restored.stdout).strip().replace(str(cluster.folder), '')}",
    )


@case("F5")
@on(lambda cluster: ["--ranks", 16])
def restore_hangs_after_erasing_the_pool(cluster, a, b):
    """A new cluster of 16 ranks on the local store is backed up, stopped and restored. That should end within seconds."""
    (a / "file").write_text("kept"), sync(a / "file")
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    stop(cluster)
    objects = lambda: sum(path.is_file() for path in (cluster.folder / "cluster/store/metadata").glob("??/*"))
    before = objects()
    try:
        restore(cluster, cluster.folder / "backup").check_returncode()
    except subprocess.TimeoutExpired:
        return False, f"the restore hung for 30 s, with {objects()} of the pool's {before} objects left"
    return True, "the restore ended"


@case("F7")
def expired_snapshot_shows_empty_directories(cluster, a, b):
    """A snapshot of 30 directories, each with 20 files, is mounted, and then the schedule removes it. The mount "shows what it has cached,
    and fails for the rest". So each listing should have its 20 files or fail with EIO, and no file should be said not to exist."""
    for d in range(30):
        fill(a / f"d{d}", 20, 10)
    (a / "far/from/all/that/is/cached").mkdir(parents=True), sync(a)
    names = lambda: [it["name"] for it in json.loads(cluster.run("snapshot", "list", "--json").stdout)["snapshots"]]
    cluster.run("snapshot", "schedule", "--every", "5s", "--keep", 30).check_returncode()
    while not (taken := names()):
        time.sleep(0.1)
    past = mount_with(cluster, "past", "--snapshot", taken[0])
    subprocess.run(["ls", "-l", past], stdout=subprocess.DEVNULL, check=True)
    cluster.run("snapshot", "schedule", "--every", "5s", "--keep", 1).check_returncode()
    while taken[0] in names():
        time.sleep(0.2)
    time.sleep(2)
    # The mount may still answer some from its cache.
    listings = {outcome(lambda d=d: len(os.listdir(past / f"d{d}"))) for d in range(30)}
    sizes = {outcome(lambda d=d: os.stat(past / f"d{d}/f0").st_size) for d in range(30)}
    uncached = outcome(os.listdir, past / "far/from/all/that/is/cached")
    is_well = listings <= {20, "EIO"} and sizes <= {10, "EIO"} and uncached == "EIO"
    return is_well, f"listings gave {listings}, files {sizes}, and what is not cached {uncached}"


def ends(*command, within):
    try:
        return (
            subprocess.run(
                ["timeout", "-s", "KILL", str(within), *map(str, command)], capture_output=True, timeout=within + 5
            ).returncode
            == 0
        )
    except subprocess.TimeoutExpired:
        return False


def small_disk(cluster):
    disk = cluster.folder / "cluster/store"
    cluster.run("up", "--ranks", 2, "--standbys", 2)
    cluster.run("down")
    disk.rename(cluster.folder / "old")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "none", disk], check=True)
    cluster.undo.append(["umount", "-l", disk])
    subprocess.run(["cp", "-a", f"{cluster.folder}/old/.", disk], check=True)
    return []


@case("F6")
@expected_to_fail
@by_hand
@on(small_disk)
def compaction_beside_a_snapshot_fills_the_store_for_good(cluster, a, b):
    """Tables take 60% of the store, and a backup is made. A user then deletes one file in five, and nothing is added. The cluster should go on
    serving, and at the least the administrator should be able to get the room back by removing the backup's snapshot."""
    disk, count = cluster.folder / "cluster/store", 15_500
    used = lambda: round(100 * shutil.disk_usage(disk).used / shutil.disk_usage(disk).total)
    for n in range(count):
        (a / f"f{n}").touch()
        os.setxattr(a / f"f{n}", "user.x", os.urandom(60000))
    time.sleep(10)
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    names, before = (
        [it["name"] for it in json.loads(cluster.run("snapshot", "list", "--json").stdout)["snapshots"]],
        used(),
    )
    for n in range(0, count, 5):
        (a / f"f{n}").unlink()
    levels = [time.sleep(0.2) or used() for _ in range(125)]
    script = "import os, sys\nfor n in range(int(sys.argv[2])):\n os.mkdir(sys.argv[1]); os.setxattr(sys.argv[1], 'user.x', os.urandom(4000)); os.rmdir(sys.argv[1])\n n % 100 or os.fsync(os.open(os.path.dirname(sys.argv[1]), 0))"
    job = lambda name, rounds, within: ends(
        sys.executable, "-c", script, b / name, rounds, within=within
    )  # it keeps nothing
    served = job("first", 10_000, 30)
    removed = all(ends(*cluster.command, "snapshot", "remove", "--yes", name, within=30) for name in names)
    recovered = job("second", 10, 20)
    return served and removed and recovered, (
        f"the store went from {before}% to {max(levels)}%; a job that keeps nothing {'works' if served else 'hangs'}, "
        f"`snapshot remove` {'works' if removed else 'hangs'}, and after it the job {'works' if recovered else 'hangs'}, at {used()}%"
    )


@case("F4")
@by_hand
def backup_copies_a_damaged_ledger(cluster, a, b):
    """One bit of a ledger object goes bad in the metadata pool before a backup has copied it. The backup should fail and leave the last one,
    as it does for a table, or at the latest the restore should refuse before it erases anything."""
    folder, pool = cluster.folder / "backup", cluster.folder / "cluster/store/metadata"
    (a / "file").write_text("kept"), sync(a / "file")
    cluster.run("import", "/base", "--generate", 3_000_000).check_returncode()
    cluster.run("backup", "--metadata-only", folder).check_returncode()
    ledgers = lambda: set(pool.glob("??/rank.0.ledger.*"))
    before, backup = (
        ledgers(),
        subprocess.Popen(
            [*cluster.command, "backup", "--metadata-only", folder],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ),
    )
    while not (new := ledgers() - before):
        pass
    backup.send_signal(signal.SIGSTOP)
    with open(new.pop(), "r+b") as file:
        file.seek(-20, os.SEEK_END)
        byte = file.read(1)[0]
        file.seek(-20, os.SEEK_END)
        file.write(bytes([byte ^ 1]))
    backup.send_signal(signal.SIGCONT)
    code = backup.wait(60)
    cluster.run("snapshot", "create", "later").check_returncode()  # the cluster itself has a sound ledger again
    stop(cluster)
    restored = restore(cluster, folder)
    up = cluster.run("up", "--ranks", 2, "--standbys", 2)
    said = up.stderr.strip().splitlines()[-1] if up.returncode else "it serves"
    return (
        up.returncode == 0,
        f"the backup exited with {code}, the restore with {restored.returncode}, and `up` says: {said}",
    )


@case("F8")
@by_hand
def mount_keeps_a_seal_that_a_restore_has_undone(cluster, a, b):
    """A tree is changed and sealed after a backup. One node's mount is forgotten when the backup is restored, and carries on with the restored
    cluster. It should then show the tree as it is, or fail."""
    fill(a / "env", 1, 10)
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    (a / "env/undone").touch()
    cluster.run("seal", "/env").check_returncode()
    assert sorted(os.listdir(b / "env")) == ["f0", "undone"]
    status = cluster.status()
    for daemon in status["monitors"] + status["standbys"] + status["ranks"]:
        os.kill(daemon["pid"], signal.SIGKILL)
    time.sleep(1)
    restore(cluster, cluster.folder / "backup").check_returncode()
    fresh = start(cluster)
    (fresh / "env/new").touch(), (fresh / "elsewhere").touch()
    time.sleep(30)
    shown = subprocess.run(["timeout", "-s", "KILL", "10", "ls", b / "env"], capture_output=True, text=True)
    works = ends("stat", b / "elsewhere", within=10)
    return shown.returncode != 0 or shown.stdout.split() == ["f0", "new"], (
        f"after 30 s the old mount {'sees' if works else 'misses'} a new file elsewhere, and lists {shown.stdout.split()} where a new mount lists {sorted(os.listdir(fresh / 'env'))}"
    )


@case("F11")
@by_hand
def snapshot_keeps_what_was_written_after_it(cluster, a, b):
    """A mount that has been writing goes on after a snapshot: it writes 400 MiB and deletes them. docs/snapshots.md says that no snapshot keeps those."""
    stored = lambda: (
        sum(path.stat().st_size for path in (cluster.folder / "cluster/store/data").glob("??/*") if path.is_file())
        >> 20
    )
    fill(a / "earlier", 300, 100_000)
    cluster.run("snapshot", "create", "kept").check_returncode()
    before = stored()
    fill(a / "scratch", 100, 4 * MIB)
    shutil.rmtree(a / "scratch")
    time.sleep(40)
    held = stored() - before
    return held < 40, f"40 s after their deletion, {held} MiB of the 400 are still stored"


@case("F11")
@by_hand
def snapshot_keeps_what_was_written_after_it_and_moved(cluster, a, b):
    """The same, but the files move to another rank before they are deleted."""
    stored = lambda: (
        sum(path.stat().st_size for path in (cluster.folder / "cluster/store/data").glob("??/*") if path.is_file())
        >> 20
    )
    fill(a / "earlier", 300, 100_000)
    cluster.run("snapshot", "create", "kept").check_returncode()
    before = stored()
    fill(a / "scratch", 20, 4 * MIB)
    cluster.run("pin", "/scratch", 1).check_returncode()
    shutil.rmtree(a / "scratch")
    time.sleep(40)
    held = stored() - before
    return held < 8, f"40 s after their deletion, {held} MiB of the 80 are still stored"


@case("F22")
@by_hand
def interrupted_restore_keeps_blocks_for_good(cluster, a, b):
    """A restore is interrupted while it seals, and the old file system is started again. That should be whole, and free what is deleted."""
    stored = lambda pattern: [
        path for path in (cluster.folder / "cluster/store/data").glob(f"*/{pattern}") if "~" not in path.name
    ]
    fill(a / "files", 1500, 140_000)
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    # The session of a killed mount would keep deleted files for ten minutes.
    for path, mount in cluster.mounts.items():
        subprocess.run(["umount", path], check=True), mount.wait()
    cluster.unmount(), cluster.run("down")
    before = len(stored("block.*"))
    restore = subprocess.Popen([*cluster.command, "restore", cluster.folder / "backup"], stdin=subprocess.DEVNULL)
    # It seals the blocks just after it has claimed a generation.
    while restore.poll() is None and not stored("generation.1"):
        pass
    time.sleep(0.02), restore.send_signal(signal.SIGINT)
    assert restore.wait() != 0, "the restore was not interrupted"
    cluster.run("up", timeout=60).check_returncode()
    c = cluster.mount("c")
    cluster.run("check").check_returncode()
    [snapshot] = json.loads(cluster.run("snapshot", "list", "--json").stdout)["snapshots"]
    cluster.run("snapshot", "remove", "--yes", snapshot["name"]).check_returncode()
    shutil.rmtree(c / "files")
    until = time.monotonic() + 70
    while (left := len(stored("block.*"))) and time.monotonic() < until:
        time.sleep(1)
    return before > 0 and left == 0, f"with no file or snapshot left, {left} of {before} blocks stay"


@case("E38")
@by_hand
def quiet_rank_keeps_the_packs_of_deleted_files(cluster, a, b):
    """Small files are written, kept by a snapshot and deleted. The snapshot is removed, and nothing else happens."""
    packed = lambda: (
        sum(
            path.stat().st_size
            for path in (cluster.folder / "cluster/store/data").glob("??/*.pack.*")
            if path.is_file()
        )
        >> 20
    )
    fill(a / "files", 2500, 60_000)
    cluster.run("snapshot", "create", "kept").check_returncode()
    before = packed()
    shutil.rmtree(a / "files")
    time.sleep(15)
    cluster.run("snapshot", "remove", "kept").check_returncode()
    until = time.monotonic() + 120
    while packed() >= before / 4 and time.monotonic() < until:
        time.sleep(1)
    return packed() < before / 4, f"with no file and no snapshot, {packed()} of {before} MiB of packs stay"


@case("G41")
@by_hand
def removal_of_a_deep_tree_overflows_the_stack(cluster, a, b):
    """`rankfs fs rm -r` is given a tree of 8,000 levels."""
    (a / "deep").mkdir()
    at = os.open(a / "deep", os.O_PATH)
    for _ in range(8000):
        os.mkdir("d", dir_fd=at)
        at, above = os.open("d", os.O_PATH, dir_fd=at), at
        os.close(above)
    os.close(at)
    ended = cluster.run("fs", "rm", "-r", "/deep", timeout=200).returncode
    return ended == 0 and not (b / "deep").exists(), f"it ended with {ended}"


@case("F23")
def snapshot_keeps_what_was_deleted_just_before_it(cluster, a, b):
    """Files are written and deleted, and a snapshot is taken at once. It does not show them, and should not keep their blocks."""
    stored = lambda: (
        sum(path.stat().st_size for path in (cluster.folder / "cluster/store/data").glob("??/*") if path.is_file())
        >> 20
    )
    fill(a / "scratch", 20, 4 * MIB)
    shutil.rmtree(a / "scratch"), sync(a)
    cluster.run("snapshot", "create", "kept").check_returncode()
    time.sleep(30)
    return stored() < 8, f"30 s after their deletion, {stored()} MiB of the 80 are still stored"


def free_what_was_open_at_a_snapshot(cluster, top, meanwhile):
    """The file has lost its name before the snapshot, and a round of the purge has had to keep it since."""
    _, held_blocks = write_block(cluster, top / "held")
    _, other_blocks = write_block(cluster, top / "other")
    held = os.open(top / "held", os.O_RDONLY)
    (top / "held").unlink(), (top / "other").unlink(), sync(top)
    cluster.run("snapshot", "create", "kept").check_returncode()
    wait_until(lambda: not other_blocks & blocks(cluster), "a round of the purge has ended")
    meanwhile(), os.close(held)
    await_inodes(cluster, 1), await_collection(cluster, top, [0])
    return not held_blocks & blocks(cluster), f"{len(held_blocks & blocks(cluster))} of its blocks are still stored"


@case("F23")
@expected_to_fail
def snapshot_keeps_a_deleted_file_that_was_still_open(cluster, a, _):
    return free_what_was_open_at_a_snapshot(cluster, a, lambda: None)


@case("F23")
@expected_to_fail
@by_hand
def snapshot_keeps_a_deleted_file_that_was_open_through_a_takeover(cluster, a, _):
    return free_what_was_open_at_a_snapshot(cluster, a, lambda: cluster.run("rank", "fail", 0).check_returncode())


@case("F19")
def open_directories_cost_each_call_their_square(cluster, a, b):
    """A job has one directory open a hundred times. The mount looks for their locks before each request, and should read each once."""
    reads = lambda: int(Path(f"/proc/{cluster.mounts[a].pid}/io").read_text().split("syscr:")[1].split()[0])
    [os.open(a, os.O_RDONLY) for _ in range(100)]
    counts = []
    for name in "abc":
        before = reads()
        (a / name).mkdir()
        counts.append(reads() - before)
    return min(counts) < 10_000, f"the mount made {min(counts)} reads for one mkdir"
