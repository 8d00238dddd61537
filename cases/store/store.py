"""The storage engine and the object store: pools that are full, and objects that are damaged, lost or old. One case needs `nft` and `ss`."""

import errno, re, shutil, signal, threading

from library.ceph import DATA, METADATA, ask, own_ceph, tool
from library.commands import says
from library.processes import kill, took
from library.rig import *
from library.servers import checkpoint, cold_holder, start_daemons


def objects(cluster, pattern, pool="metadata"):
    """Of the local store."""
    return sorted(
        (path for path in (cluster.folder / "cluster/store" / pool).glob(f"*/{pattern}") if "~" not in path.name),
        key=lambda path: path.name,
    )


def lose(path):
    subprocess.run(["rm", "-r", *path.parent.glob(path.name + "~*"), path], check=True)


def flip(path, at):
    with open(path, "r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at), file.write(bytes([byte ^ 1]))


def stop_daemons(cluster):
    """Ceph, if there is one, stays up."""
    cluster.unmount()
    kill(int(record.read_text().split()[0]) for record in (cluster.folder / "cluster/run").glob("*.pid"))


def command(cluster, *words, timeout=15):
    try:
        done = cluster.run(*words, timeout=timeout)
        return done.returncode, " ".join((done.stdout + done.stderr).split())
    except subprocess.TimeoutExpired:
        return None, f"hung for {timeout} s"


def troubles(cluster):
    return [warning["cause"] for warning in (cluster.status() or {"warnings": []})["warnings"]]


def write_until_full(path, most=4096):
    """Returns how many MiB were taken."""
    file, block = create(path), os.urandom(MIB)
    try:
        for count in range(most):
            os.write(file, block)
            if count % 16 == 15:
                os.fsync(file)
    except OSError as error:
        assert error.errno in (errno.ENOSPC, errno.EDQUOT), error
    fails(os.close, file)
    return count


def small_disk(size, part=""):
    def prepare(cluster):
        disk = cluster.folder / "cluster/store" / part
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", disk], check=True)
        cluster.undo.append(["umount", "-l", disk])
        cluster.disk = disk
        return []

    return prepare


def way_out(cluster, a, b, free):
    """After a job has filled the store with `big`, it is removed. Then the file system should work again."""
    removal = took(lambda: ((a / "big").unlink(), sync(a)), 40)
    listing = command(cluster, "fs", "ls", "/", timeout=10)[1]
    time.sleep(20)
    well, seen = took(lambda: ((b / "new").write_bytes(os.urandom(MIB)), sync(b / "new")), 15)
    return (
        removal[0] and well,
        f"rm and fsync {removal[1]}; `ls /` by a new client: {listing}; 20 s later {free()} MiB are free, and writing a new file {seen}; status: {troubles(cluster)[:1]}",
    )


@case("E9")
@by_hand
@on(small_disk("300m"))
def full_disk_cannot_be_emptied(cluster, a, b):
    """A job writes one file until the local store's disk is full, and another goes on making directories. Removing the file should bring the space back."""
    (a / "other").mkdir()
    took(lambda: write_until_full(a / "big"), 20)
    took(lambda: [(os.mkdir(b / f"other/{n}"), sync(b / "other")) for n in range(40_000)], 15)
    return way_out(cluster, a, b, lambda: shutil.disk_usage(cluster.disk).free >> 20)


def shrink_ceph(cluster):
    used = max(osd["utilization"] for osd in ask(cluster, "osd", "df")["nodes"]) / 100
    for limit, more in (
        ("nearfull", 0.05),
        ("backfillfull", 0.07),
        ("full", 0.1),
    ):  # so that 200 MiB fill it: an OSD goes by the highest
        tool(cluster, "ceph", "osd", f"set-{limit}-ratio", used + more)


def fill_ceph(cluster, a, patience=60):
    shrink_ceph(cluster)
    file, block, end = create(a / "big"), os.urandom(4 * MIB), time.monotonic() + patience
    is_full = lambda: "full" in ask(cluster, "osd", "pool", "ls", "detail")[-1]["flags_names"].split(",")

    def fill():
        while True:
            os.write(file, block), os.fsync(file), time.sleep(0.1)

    job = multiprocessing.Process(target=lambda: fails(fill), daemon=True)
    job.start()
    while not is_full():
        assert time.monotonic() < end, "Ceph did not fill up"
        time.sleep(1)
    time.sleep(6), job.kill()
    closer = threading.Thread(
        target=fails, args=(os.close, file), daemon=True
    )  # an open file would rightly keep its blocks
    closer.start(), closer.join(2)


@case("E32")
@by_hand
@on(own_ceph())
def full_ceph_cannot_be_emptied(cluster, a, b):
    """Both pools lie on the same OSDs, as the guide makes them. A job writes one file until Ceph is full. Removing the file should bring the space back."""
    fill_ceph(cluster, a)
    return way_out(cluster, a, b, lambda: ask(cluster, "df")["pools"][-1]["stats"]["max_avail"] >> 20)


@case("E30")
@by_hand
@on(own_ceph())
def full_ceph_beside_a_backup_cannot_be_emptied(cluster, a, b):
    """The same, but there is a backup from before the job, and the tables grow a little once Ceph is full. The file should go, and the backup stay."""
    (a / "old").mkdir(), cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    [(a / f"old/{n}").touch() for n in range(200)]
    fill_ceph(cluster, a, 300), time.sleep(5), checkpoint(cluster)
    removed, seen = took(lambda: ((a / "big").unlink(), sync(a)), 40)
    listed, began = command(cluster, "fs", "ls", "/", timeout=30)[0] == 0, time.monotonic()
    while (
        not (works := took(lambda: ((b / "new").write_bytes(os.urandom(MIB)), sync(b / "new")), 30)[0])
        and time.monotonic() < began + 120
    ):
        time.sleep(1)
    return removed and listed and works, (
        f"rm and fsync {seen}; a new client {'can' if listed else 'cannot'} list; writing {'works' if works else 'still fails'} {time.monotonic() - began:.0f} s later"
    )


@case("E9")
@by_hand
@on(small_disk("400m"))
def full_store_beside_a_snapshot_survives_a_takeover(cluster, a, b):
    """A job fills the store, most of which a snapshot keeps. `status` should warn before that, a create should fail and not wait, and a takeover, `rm`
    and `snapshot remove` should still work."""
    write_until_full(a / "old", 250)
    cluster.run("snapshot", "create", "kept").check_returncode()
    write_until_full(a / "more", 64), time.sleep(6)
    warned = any("nearly full" in cause for cause in troubles(cluster))
    write_until_full(a / "big")

    def grow():
        for n in range(100_000):
            os.mkdir(b / f"d{n}"), os.setxattr(b / f"d{n}", "user.x", os.urandom(4000))

    refused = took(lambda: fails(grow) or 1 / 0, 60)[0]
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    removal = took(lambda: ((a / "old").unlink(), sync(a)), 60)
    code, _ = command(cluster, "snapshot", "remove", "kept", timeout=30)
    well, seen = way_out(cluster, a, b, lambda: shutil.disk_usage(cluster.disk).free >> 20)
    return warned and refused and removal[0] and code == 0 and well, (
        f"status {'warned' if warned else 'did not warn'}; creates {'fail' if refused else 'wait'}; after a takeover rm {removal[1]}, and `snapshot remove` gave {code}; {seen}"
    )


def fill_and_empty(cluster, a, b, snapshot):
    """A job fills the store, slowly at the end. `status` should warn before a write fails. A takeover, a hole, `ls`, `rm` and
    `snapshot remove` should work on the full store, and writes afterwards."""
    write_until_full(a / "old", 100)
    snapshot and cluster.run("snapshot", "create", "kept").check_returncode()
    file, warned, end = create(a / "big"), False, time.monotonic() + 400
    while not fails(lambda: (os.write(file, os.urandom(MIB)), os.fsync(file))):
        assert time.monotonic() < end, "the store did not fill up"
        warned = warned or any("full" in cause for cause in troubles(cluster))
        time.sleep(0.1 if warned else 0.5)
    fails(os.close, file), time.sleep(10)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    steps = {
        "a hole": took(
            lambda: subprocess.run(["fallocate", "-p", "-o", "1000", "-l", "100000", b / "old"], check=True), 60
        ),
        "ls": took(lambda: os.listdir(b), 30),
        "rm": took(lambda: ((a / "old").unlink(), sync(a)), 60),
    }
    if snapshot:
        steps["snapshot remove"] = took(lambda: cluster.run("snapshot", "remove", "kept").check_returncode(), 60)
    began = time.monotonic()
    while (
        not (works := took(lambda: ((b / "new").write_bytes(os.urandom(MIB)), sync(b / "new")), 30)[0])
        and time.monotonic() < began + 60
    ):
        time.sleep(1)
    seen = ", ".join(f"{name} {said}" for name, (_, said) in steps.items())
    return warned and works and all(well for well, _ in steps.values()), (
        f"status {'warned' if warned else 'did not warn'}; {seen}; writing {'works' if works else 'still fails'} {time.monotonic() - began:.0f} s later"
    )


@case("E9")
@by_hand
@on(small_disk("200m"))
def full_disk_is_foretold_and_emptied(cluster, a, b):
    return fill_and_empty(cluster, a, b, snapshot=False)


@case("E9")
@by_hand
@on(small_disk("200m"))
def full_disk_beside_a_snapshot_is_foretold_and_emptied(cluster, a, b):
    return fill_and_empty(cluster, a, b, snapshot=True)


@case("E9")
@by_hand
@on(own_ceph())
def full_ceph_is_foretold_and_emptied(cluster, a, b):
    return shrink_ceph(cluster) or fill_and_empty(cluster, a, b, snapshot=False)


@case("E9")
@by_hand
@on(own_ceph())
def full_ceph_beside_a_snapshot_is_foretold_and_emptied(cluster, a, b):
    return shrink_ceph(cluster) or fill_and_empty(cluster, a, b, snapshot=True)


@case("E23")
@by_hand
@on(small_disk("400m"))
def migration_beside_a_snapshot_uses_the_reserve_up(cluster, a, b):
    """Tables take over half of the store, and a snapshot keeps them. Their directory is then pinned to another rank. The migration may wait,
    but files should be readable and `snapshot remove` should work, and then it should end."""
    for n in range(3800):
        (a / f"p/{n % 40}").mkdir(parents=True, exist_ok=True), (a / f"p/{n % 40}/{n}").touch()
        os.setxattr(a / f"p/{n % 40}/{n}", "user.x", os.urandom(60_000))
    cluster.run("snapshot", "create", "kept").check_returncode(), time.sleep(5)
    command(cluster, "pin", "/p", 1, timeout=40)
    free = min(time.sleep(0.2) or shutil.disk_usage(cluster.disk).free >> 20 for _ in range(50))
    seen = troubles(cluster)
    reads = took(lambda: [os.getxattr(b / f"p/{n % 40}/{n}", "user.x") for n in range(0, 3800, 7)], 40)
    removed = command(cluster, "snapshot", "remove", "kept", timeout=30)[0] == 0
    end = time.monotonic() + 120
    while not (ended := command(cluster, "pin", "/p", 1, timeout=20)[0] == 0) and time.monotonic() < end:
        time.sleep(1)
    return free > 5 and reads[0] and removed and ended, (
        f"at least {free} MiB of the disk were free; status: {seen}; reading {reads[1]}; `snapshot remove` {'works' if removed else 'hangs'}; the migration {'ends' if ended else 'does not end'}"
    )


@case("E20")
@by_hand
@on(own_ceph())
def every_kind_of_object_can_be_put_back_on_ceph(cluster, a, b):
    """One object of each kind is lost, and put back with `rados put`, which gives it no attributes. `check` should name each while it is gone.
    Then every file should be there, through a takeover and a restore, and a deleted file's blocks should be freed."""
    names = lambda pool, prefix: sorted(
        name for name in tool(cluster, "rados", "-p", pool, "ls").split() if name.startswith(prefix)
    )
    files, copy = {"large": os.urandom(MIB), "small": os.urandom(5000)}, cluster.folder / "copy"

    def lose_and_put_back(pool, prefix):
        """Returns those that `check` did not name. A crash leaves some that nothing needs, so one of each kind is enough."""
        named = False
        for name in names(pool, prefix):
            tool(cluster, "rados", "-p", pool, "get", name, copy), tool(cluster, "rados", "-p", pool, "rm", name)
            named = named or name in command(cluster, "check", timeout=60)[1]
            tool(cluster, "rados", "-p", pool, "put", name, copy)
        return [] if named else [prefix]

    def reads_back(mount):
        return all((mount / name).read_bytes() == contents for name, contents in files.items())

    [(a / name).write_bytes(contents) for name, contents in files.items()]
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    (a / "late").mkdir(), sync(a)
    unnamed = [it for prefix in ("block.", "rank.0.pack.") for it in lose_and_put_back(DATA, prefix)]
    stop_daemons(cluster)
    kinds = [
        "cluster-id",
        "rank-map",
        "map-copy",
        *(f"rank.0.{kind}" for kind in ("manifest", "journal", "ledger", "table")),
    ]
    unnamed += [it for prefix in kinds for it in lose_and_put_back(METADATA, prefix)]
    [lose_and_put_back(METADATA, f"rank.0.{kind}") for kind in ("fence.0", "bookmark", "formatted")]
    start_daemons(cluster)
    c = cluster.mount("c")
    whole = reads_back(c) and (c / "late").is_dir()
    (c / "later").mkdir(), sync(c), cold_holder(cluster, 0)
    whole = whole and (c / "later").is_dir() and command(cluster, "check", timeout=60)[0] == 0
    stop_daemons(cluster), cluster.run("restore", cluster.folder / "backup").check_returncode(), start_daemons(cluster)
    d = cluster.mount("d")
    restored = reads_back(d)
    (d / "large").unlink(), cluster.run("snapshot", "remove", "restored", "--yes").check_returncode(), time.sleep(30)
    left = names(DATA, "block.")
    return (
        not unnamed and whole and restored and not left,
        f"not named: {unnamed}; whole: {whole}, and after a restore: {restored}; blocks left: {left}",
    )


@case("E10")
@by_hand
@on(small_disk("200m", "data"))
def deleted_small_files_stay_in_a_full_data_pool(cluster, a, b):
    """Small files fill the data pool, and the first third of them, which have packs to themselves, are deleted. Within a minute or so that room should be back."""

    def fill():
        for n in range(10_000):
            (a / f"run{n // 1200}").mkdir(exist_ok=True)
            (a / f"run{n // 1200}/{n}").write_bytes(os.urandom(60_000))

    assert fails(fill), "the pool did not fill up"
    time.sleep(5), shutil.rmtree(a / "run0"), sync(a)
    free, end = lambda: shutil.disk_usage(cluster.disk).free >> 20, time.monotonic() + 120
    while free() < 40 and time.monotonic() < end:
        time.sleep(1)
    room, counters = free(), cluster.status()["ranks"][0]["status"]["counters"]
    well, seen = took(lambda: ((b / "new").write_bytes(os.urandom(10 * MIB)), sync(b / "new")), 20)
    return well, (
        f"68 MiB of a pool of 200 were deleted; 120 s later {room} MiB are free, and the rank calls {counters['live_pack_bytes'] >> 20} MiB of packs alive "
        f"and {counters['dead_pack_bytes'] >> 20} dead; writing 10 MiB {seen}; status: {troubles(cluster)}"
    )


@case("E3")
@by_hand
@on(own_ceph())
def older_manifest_by_rados_put(cluster, a, b):
    """The manifest is saved with `rados get`, a tree is imported, and the copy is put back with `rados put`. It is older, so it should be refused, and nothing deleted."""
    rados, copy, latest = (
        lambda *words: tool(cluster, "rados", "-p", METADATA, *words),
        cluster.folder / "copy",
        cluster.folder / "latest",
    )
    tables = lambda: sum(name.startswith("rank.0.table.") for name in rados("ls").split())
    (a / "early").mkdir(), sync(a)
    rados("get", "rank.0.manifest", copy)
    cluster.run("import", "/archive", "--generate", 50_000).check_returncode()
    (a / "archive/mine").write_bytes(b"safe"), sync(a / "archive/mine")
    before = command(cluster, "check")[1], tables()
    stop_daemons(cluster)
    rados("get", "rank.0.manifest", latest), rados("put", "rank.0.manifest", copy)
    code, verdict = command(cluster, "journal", "verify", 0)
    start_daemons(cluster), time.sleep(40)
    if code and cluster.status()["ranks"][0]["damage"] and tables() == before[1]:
        return True, "the copy was refused"
    seen = f"before: '{before[0]}'; with the older copy, verify says '{verdict}', status is {says(cluster)}, `ls /archive` gives '{command(cluster, 'fs', 'ls', '/archive')[1][:80]}', and 40 s later {tables()} of {before[1]} tables are left"
    stop_daemons(cluster), rados("put", "rank.0.manifest", latest)
    return False, f"{seen}; with the latest copy back: '{command(cluster, 'journal', 'verify', 0)[1][:110]}'"


@case("E4")
@by_hand
def lost_manifest_formats_the_rank(cluster, a, b):
    """A rank's manifest and its empty object `formatted` are both lost, as with one placement group. The rank should stop, and keep its tables, journal and packs."""
    (a / "p").mkdir()
    for n in range(500):
        (a / f"p/{n}").write_bytes(os.urandom(4000))
    sync(a / "p"), cluster.run("snapshot", "create", "kept").check_returncode()
    stop_daemons(cluster)
    had = (
        objects(cluster, "rank.0.table.*") + objects(cluster, "rank.0.journal.*") + objects(cluster, "rank.0.ledger.*")
    )
    [lose(path) for name in ("manifest", "formatted") for path in objects(cluster, f"rank.0.{name}")]
    code, verdict = command(cluster, "journal", "verify")
    start_daemons(cluster), time.sleep(40)
    left = sum(path.exists() for path in had)
    if cluster.status()["ranks"][0]["damage"] and left == len(had):
        return True, "the loss was noticed"
    return False, (
        f"verify exits with {code}: '{verdict}'; status is {says(cluster)}; `ls /` gives '{command(cluster, 'fs', 'ls', '/')[1]}'; check says '{command(cluster, 'check')[1]}'; "
        f"40 s later {left} of the rank's {len(had)} tables, ledgers and segments are left"
    )


@case("E5")
@by_hand
def lost_rank_map_is_made_afresh(cluster, a, b):
    """A rank is added and a credential revoked. The object `rank-map` is lost while all daemons are down. The monitors should say so, and not start on a new map."""
    kit = cluster.folder / "stolen"
    cluster.run("credential", "issue", "stolen", "--out", kit).check_returncode()
    thief = lambda: subprocess.run(
        ["timeout", "-s", "KILL", "8", cluster.binary, "--cluster", kit, "fs", "ls", "/"],
        capture_output=True,
        text=True,
    )
    thief().check_returncode()
    cluster.run("credential", "revoke", "stolen").check_returncode()
    cluster.run("rank", "add").check_returncode()
    (a / "p").mkdir(), (a / "p/f").write_bytes(b"safe"), cluster.run("pin", "/p", 2).check_returncode(), sync(a / "p/f")
    before = thief()
    assert before.returncode, "the revocation did nothing"
    [subprocess.run(["umount", path]) for path in cluster.mounts], time.sleep(1), stop_daemons(cluster)
    [lose(path) for path in objects(cluster, "rank-map")]
    started = start_daemons(cluster)
    time.sleep(3)
    health, after, (code, listing) = cluster.status() and says(cluster), thief(), command(cluster, "fs", "ls", "/p")
    well = after.returncode != 0 and (not started or health != "healthy" or code == 0)
    return (
        well,
        f"status: {health}; the revoked credential's `ls /` exits with {after.returncode} and shows {after.stdout.split()}; `ls /p`, which is on rank 2: {listing}",
    )


def fill_directory(cluster, a, rank, count=3000):
    """Makes /p on this rank, with so many empty files."""
    (a / "p").mkdir(), cluster.run("pin", "/p", rank).check_returncode()
    for n in range(count):
        (a / f"p/{n:05}").touch()
    sync(a / "p")


def unreadable(directory, count=3000):
    return [n for n in range(count) if fails(os.stat, directory / f"{n:05}")]


@case("F9")
@by_hand
def snapshot_keeps_damage_that_was_mended(cluster, a, b):
    """A table that the present and a snapshot share is damaged, read through both, and restored. Both should be whole again within a minute."""
    fill_directory(cluster, a, 1)
    cluster.run("snapshot", "create", "past").check_returncode()
    [table] = objects(cluster, "rank.1.table.*")
    at = table.stat().st_size // 2
    flip(table, at), cold_holder(cluster, 1)
    past = cluster.folder / "past"
    past.mkdir()
    cluster.mounts[past] = subprocess.Popen(
        [*cluster.command, "mount", "--foreground", "--snapshot", "past", past], stderr=subprocess.DEVNULL
    )
    time.sleep(2)
    before = len(unreadable(b / "p")), len(unreadable(past / "p"))
    assert all(before), "the damage hit nothing"
    flip(table, at), time.sleep(90)
    now, then = len(unreadable(b / "p")), len(unreadable(past / "p"))
    return (
        now + then == 0,
        f"{before[0]} files gave EIO, and {before[1]} in the snapshot; 90 s after the table was restored, {now} and {then} do; status: {says(cluster)}",
    )


@case("E11")
@by_hand
def emptied_objects_hang_their_readers(cluster, a, b):
    """In the local store, a block, a pack and a table are cut to nothing. What lay in them should give EIO, as it does when they are deleted or cut in half."""
    (
        (a / "large").write_bytes(os.urandom(MIB)),
        (a / "small").write_bytes(os.urandom(9000)),
        sync(a / "large"),
        sync(a / "small"),
    )
    fill_directory(cluster, a, 1, 10), checkpoint(cluster)
    victims = [
        path for path in objects(cluster, "*", "data") if path.name != "cluster-id" and path.is_file()
    ] + objects(cluster, "rank.1.table.*")
    stop_daemons(cluster)
    [os.truncate(path, 0) for path in victims]
    start_daemons(cluster)
    c = cluster.mount("c")
    seen = {
        kind: took(work, 30)[1]
        for kind, work in [
            ("block", (c / "large").read_bytes),
            ("pack", (c / "small").read_bytes),
            ("table", (c / "p/00001").stat),
        ]
    }
    return not any("hung" in it for it in seen.values()), f"{seen}"


@case("E12")
def damage_on_the_other_rank_hangs_a_mount(cluster, a, b):
    """A table of rank 1 has one flipped byte. A directory of rank 0 that lies above rank 1's subtree is renamed. That should give EIO, and hold up nobody else."""
    (a / "lab/p").mkdir(parents=True), (a / "lab/p/f").touch(), cluster.run("pin", "/lab/p", 1).check_returncode()
    [(a / name).mkdir() for name in ("old", "x", "y")], (a / "x/f").touch(), sync(a / "x"), checkpoint(cluster)
    [table] = objects(cluster, "rank.1.table.*")
    flip(table, 70), cold_holder(cluster, 1)
    assert fails(os.stat, b / "lab/p/f"), "the damage hit nothing"
    job = multiprocessing.Process(target=fails, args=[os.rename, b / "lab", b / "old/lab"], daemon=True)
    job.start(), job.join(40)
    seen = {
        "the rename": "hung for 40 s" if job.is_alive() else "ended",
        "meanwhile, another job's rename of a sound file": took(lambda: os.rename(b / "x/f", b / "y/f"), 15)[1],
    }
    seen["and its mkdir in the root"] = took(lambda: os.mkdir(b / "new"), 15)[1]
    job.kill(), time.sleep(1)
    seen["with the first job killed, writing and syncing a file"] = took(
        lambda: ((b / "y/g").write_bytes(b"g"), sync(b / "y/g")), 15
    )[1]
    return not any("hung" in it for it in seen.values()), "; ".join(f"{what} {it}" for what, it in seen.items())


@case("E14")
@by_hand
def imports_behind_a_damaged_table_stop_a_rank(cluster, a, b):
    """The newest, small table of a rank is damaged. Forty trees are then imported. The rest of the rank should go on taking changes."""
    (a / "jobs").mkdir()
    fill_directory(cluster, a, 0, 1000), checkpoint(cluster)
    [table] = objects(cluster, "rank.0.table.*")
    flip(table, table.stat().st_size * 2 // 3), cold_holder(cluster, 0)
    assert unreadable(b / "p", 1000), "the damage hit nothing"
    for count in range(40):
        if command(cluster, "import", f"/jobs/lab{count}", "--generate", 5000, timeout=20)[0] != 0:
            break
    well, seen = took(lambda: ((b / "jobs/dir").mkdir(), sync(b / "jobs")), 40)
    return well, f"after {count} imports, mkdir {seen}; status: {troubles(cluster)[:1]}"


@case("E7")
@by_hand
def abandon_tail_gives_up_thousands_of_appends(cluster, a, b):
    """The journal's last segment is cut short by half. `abandon-tail` is to give up one append only, so it should refuse, or say how many records go."""
    (a / "d").mkdir()
    for n in range(2000):
        (a / f"d/{n}").mkdir(), sync(a / "d")
    time.sleep(35)  # until the manifest says how far the journal has come
    stop_daemons(cluster)
    [extent] = [
        path
        for segment in objects(cluster, "rank.0.journal.*")
        for path in segment.parent.glob(segment.name + "~*/extent*")
    ]
    os.truncate(extent, extent.stat().st_size // 2)
    code, answer = command(cluster, "journal", "abandon-tail", 0, "--lose-safe-changes")
    if code or "records" in answer:
        return True, answer
    start_daemons(cluster)
    left = len(os.listdir(cluster.mount("c") / "d"))
    return (
        left >= 1999,
        f"'{answer}' Then {left} of 2000 directories are left, each of which had its own append and fsync",
    )


@case("E8")
def block_ids_are_issued_again_after_abandon_tail(cluster, a, b):
    """The journal's end, which reserved block ids, is lost and abandoned. Blocks had been stored under them. New files should be writable."""
    (a / "dir").mkdir(), sync(a)
    [extent] = [
        path
        for segment in objects(cluster, "rank.0.journal.*")
        for path in segment.parent.glob(segment.name + "~*/extent*")
    ]
    sound = extent.stat().st_size
    (a / "old").write_bytes(os.urandom(MIB)), sync(a / "old"), stop_daemons(cluster)
    os.truncate(extent, sound + 5)
    code, answer = command(cluster, "journal", "abandon-tail", 0, "--lose-safe-changes", "--any-length")
    assert code == 0, answer
    start_daemons(cluster)
    [cluster.run("client", "evict", it) for it in re.findall(r"\b[0-9a-f]{16}\b", cluster.run("client", "list").stdout)]
    c = cluster.mount("c")
    well, seen = took(lambda: ((c / "new").write_bytes(os.urandom(MIB)), sync(c / "new")), 70)
    return well, f"'{answer}' Then writing a new file of 1 MiB {seen}"


@case("E1")
@by_hand
def second_opinion_accepts_a_journal_that_went_back(cluster, a, b):
    """The last segment goes back by a few seconds under a running holder, which reports that as damage. The rank should then stop, or lose nothing that was synced."""
    (a / "d").mkdir(), sync(a)
    [head] = [
        path
        for segment in objects(cluster, "rank.0.journal.*")
        for path in segment.parent.glob(segment.name + "~*/head*")
    ]
    for n in range(300):
        (a / f"d/{n}").mkdir(), sync(a / "d")
    assert len(os.listdir(b / "d")) == 300
    while fails(lambda: next(head.parent.glob("head*"), head).rename(head)):  # that name is the segment's length
        pass
    time.sleep(10)
    status, logs = (
        cluster.status(),
        "".join(path.read_text() for path in (cluster.folder / "cluster/logs").glob("s*.log")),
    )
    if status["ranks"][0]["damage"]:
        return True, "the rank has stopped"
    code, listing = command(cluster, "fs", "ls", "/d")
    noticed = [words for words in ("has gone back", "the store has lost records") if words in logs]
    return (
        len(listing.split()) == 300,
        f"{len(listing.split())} of 300 synced directories are left; status: {says(cluster)}; check: '{command(cluster, 'check')[1]}'; the servers' logs say {noticed}",
    )


def erasure_coded(cluster):
    own_ceph("bluestore_debug_inject_read_err = true")(cluster)
    return ["--store", "rados-ec"]


@case("E11")
@by_hand
@on(erasure_coded)
def unreadable_objects_hang_their_readers(cluster, a, b):
    """Ceph itself answers EIO for a pack and for one file's blocks, since two of their three shards are bad. Those files should give EIO, and others be readable."""
    (
        (a / "large").write_bytes(os.urandom(128 * MIB)),
        (a / "small").write_bytes(os.urandom(9000)),
        sync(a / "large"),
        sync(a / "small"),
        checkpoint(cluster),
    )
    victims = set(tool(cluster, "rados", "-p", DATA, "ls").split()) - {"cluster-id"}
    (a / "sound").write_bytes(os.urandom(MIB)), sync(a / "sound"), cold_holder(cluster, 0)
    injections = []
    for name in victims:
        for shard, osd in enumerate(ask(cluster, "osd", "map", DATA, name)["acting"][:2]):
            injections.append(
                subprocess.Popen(
                    [
                        "ceph",
                        "--conf",
                        cluster.ceph / "ceph.conf",
                        "tell",
                        f"osd.{osd}",
                        "injectdataerr",
                        DATA,
                        name,
                        str(shard),
                    ],
                    stdout=subprocess.DEVNULL,
                )
            )
        [injection.wait() for injection in injections]
    piece = lambda at: os.pread(os.open(b / "large", os.O_RDONLY), MIB, at * MIB)
    seen = {"the small file": took((b / "small").read_bytes, 30)[1], "the large file": took(lambda: piece(0), 30)[1]}
    [took(lambda: piece(at), 0.1) for at in range(4, 128)]
    well, seen["a sound file, after those readers were killed,"] = took((b / "sound").read_bytes, 20)
    return well and not any("hung" in it for it in seen.values()), "; ".join(
        f"reading {what} {it}" for what, it in seen.items()
    )


@case("E15")
@by_hand
def one_small_table_takes_the_whole_file_system(cluster, a, b):
    """The table of a checkpoint that holds one new file is lost. That file should give EIO, and the 3,000 older ones, and another rank's, be served."""
    fill_directory(cluster, a, 0)
    (a / "other").mkdir(), cluster.run("pin", "/other", 1).check_returncode(), checkpoint(cluster)
    older = set(objects(cluster, "rank.0.table.*"))
    (a / "one").touch(), sync(a), checkpoint(cluster)
    [table] = set(objects(cluster, "rank.0.table.*")) - older
    size = table.stat().st_size
    lose(table), cold_holder(cluster, 0)
    lost, (code, listing) = len(unreadable(b / "p")), command(cluster, "fs", "ls", "/other")
    return (
        lost == 0 and code == 0,
        f"with a table of {size} bytes lost, {lost} of 3000 files that were not in it give EIO; `ls` of a directory on rank 1: {listing or 'works'}",
    )


@case("A18")
@by_hand
@on(own_ceph())
def block_resent_by_librados_fails_the_write(cluster, a, b):
    """A block is stored, but the mount's path to the OSDs breaks before the answer. Meanwhile others make 12,000 writes in that placement group, so Ceph
    forgets the request. When the path is back, librados sends it again. The fsync should wait, and succeed."""
    nft = lambda *lines: subprocess.run(
        ["nft", "-f", "-"], input="".join(line + "\n" for line in lines), text=True, check=True
    )
    blocks = lambda: set(tool(cluster, "rados", "-p", DATA, "ls").split())
    c, results, others = cluster.folder / "c", multiprocessing.Queue(), 12_000
    c.mkdir()
    mount = cluster.mounts[c] = subprocess.Popen(
        [*cluster.command, "mount", "--foreground", c], group=7000, stderr=open(cluster.folder / "log", "w")
    )
    time.sleep(2)

    def output(name):
        file = create(c / name)
        os.write(file, os.urandom(70_000)), os.fsync(file), os.close(file)

    [output(f"warm{n}") for n in range(20)]
    sockets, before = (
        subprocess.run(
            ["ss", "-Htnp", "dport >= 6800 and dport <= 7568"], capture_output=True, text=True
        ).stdout.splitlines(),
        blocks(),
    )
    ports = ", ".join(line.split()[3].split(":")[1] for line in sockets if f"pid={mount.pid}," in line)
    nft(
        "add table ip case",
        "add chain ip case out { type filter hook output priority 0; }",
        "add rule ip case out tcp flags rst accept",
        f"add rule ip case out tcp dport {{ {ports} }} drop",
    )
    end = time.monotonic() + 120
    (
        (job := multiprocessing.Process(target=lambda: results.put(took(lambda: output("result"), None)))).start(),
        time.sleep(1),
    )
    nft("add rule ip case out meta skgid 7000 tcp dport 6800-7568 reject with tcp reset")
    [block], done = blocks() - before, 0
    while done < others:
        report = tool(
            cluster, "rados", "-p", DATA, "--object-locator", block, *"bench 5 write -t 32 -b 512 --no-cleanup".split()
        )
        done += int(re.search(r"Total writes made: +(\d+)", report)[1])
    # The others' writes can take minutes on a busy machine, so the fsync has at least 30 s once the path is back.
    nft("flush ruleset"), job.join(max(end - time.monotonic(), 30))
    well, seen = (False, "hung after the path was back") if job.is_alive() else results.get()
    return (
        well,
        f"after {done} writes by others, the fsync {seen}; the mount's log: {re.findall('cannot write .*', (cluster.folder / 'log').read_text())}; status: {says(cluster)}",
    )


@case("E13")
@by_hand
@on(small_disk("100m"))
def replay_that_meets_damage_locks_a_directory(cluster, a, b):
    """A table's block rots while the holder has it cached. The holder and its witnesses then die under a job that changes files in that block. Those
    files should give EIO, and the directory's others be served."""
    fill_directory(cluster, a, 1), checkpoint(cluster)
    [table] = objects(cluster, "rank.1.table.*")
    at = table.stat().st_size * 2 // 3
    flip(table, at), cold_holder(cluster, 1)
    victims = unreadable(b / "p")
    assert victims and 0 not in victims, "the damage hit nothing, or too much"
    flip(table, at), cold_holder(cluster, 1)
    assert not unreadable(b / "p")
    subprocess.run(["umount", b], check=True)
    b = cluster.mount("c")
    flip(table, at)

    status, filler = cluster.status(), cluster.disk / "filler"
    [((a / "p/00001").chmod(mode), sync(a / "p")) for mode in (0o600, 0o644) * 3]
    fails(
        filler.write_bytes, bytes(100 * MIB)
    )  # For a moment the journal takes nothing, so the replies are early ones.
    took(lambda: [os.chmod(a / f"p/{n:05}", 0o600) for n in [1] * 60 + victims[50:55]], 2)
    [os.kill(server["pid"], signal.SIGKILL) for server in status["ranks"] + status["standbys"]]
    time.sleep(0.5), filler.unlink(), start_daemons(cluster), time.sleep(3)
    seen = {
        "another mount's stat of a sound file": took((b / "p/00000").stat, 70)[1],
        "the job's fsync": took(lambda: sync(a / "p"), 10)[1],
    }
    return not any(
        "hung" in it for it in seen.values()
    ), f"{'; '.join(f'{what} {it}' for what, it in seen.items())}; status: {says(cluster)}"


@case("E11")
@by_hand
@on(own_ceph())
def every_object_comes_back_by_rados_put(cluster, a, b):
    """Each object of the metadata pool is saved, deleted and put back with `rados`, so that none has its attributes. All should work as before."""
    rados, copy = lambda *words: tool(cluster, "rados", "-p", METADATA, *words), cluster.folder / "copy"
    fill_directory(cluster, a, 1, 100), checkpoint(cluster)
    (a / "p/late").write_bytes(b"only in the journal"), sync(a / "p/late")
    stop_daemons(cluster)
    for name in rados("ls").split():
        (
            copy.unlink(missing_ok=True),
            rados("get", name, copy),
            copy.touch(),
            rados("rm", name),
            rados("put", name, copy),
        )
    start_daemons(cluster)
    c = cluster.mount("c")
    well, seen = took(
        lambda: (
            (c / "p/late").read_bytes(),
            (c / "p/new").touch(),
            sync(c / "p"),
            checkpoint(cluster),
            cold_holder(cluster, 1),
            (c / "p/new").stat(),
        ),
        120,
    )
    return well and command(cluster, "journal", "verify")[
        0
    ] == 0, f"reading, writing and another takeover {seen}; status: {troubles(cluster)}"


def save_objects(cluster, pattern):
    """Returns what puts the copies in the place of those objects of the local store."""
    paths, copy = (
        lambda: list((cluster.folder / "cluster/store/metadata").glob(f"*/{pattern}")),
        cluster.folder / "saved",
    )
    copy.mkdir()
    subprocess.run(
        ["cp", "-a", "--parents", *(path.relative_to(cluster.folder) for path in paths()), copy],
        cwd=cluster.folder,
        check=True,
    )
    return lambda: (
        subprocess.run(["rm", "-r", *paths()], check=True),
        subprocess.run(["cp", "-a", copy / "cluster", cluster.folder], check=True),
    )


@case("E2")
def older_segment_after_every_daemon_has_died(cluster, a, b):
    """Every monitor and server is killed at once, and the last segment is replaced by a copy that is a moment old. The rank should stop, or have the file.
    The bookmark takes no write meanwhile, which draws out the instant before it moves. So the sync may also wait."""
    (a / "early").mkdir(), sync(a), time.sleep(1)
    holder = cluster.status()["ranks"][0]["pid"]
    os.kill(holder, signal.SIGSTOP)
    put_back = save_objects(cluster, "rank.0.journal*")
    slots = list((cluster.folder / "cluster/store/metadata").glob("*/rank.0.bookmark.0.*~*"))
    [subprocess.run(["mount", "--bind", "-o", "ro", slot, slot], check=True) for slot in slots]
    os.kill(holder, signal.SIGCONT)
    synced = threading.Event()
    threading.Thread(target=lambda: ((a / "late").mkdir(), sync(a), synced.set()), daemon=True).start()
    waits, status = not synced.wait(5), says(cluster)
    subprocess.run(["umount", "-l", *slots], check=True)
    if waits:
        return synced.wait(60), f"the sync waited for the bookmark; status: {status}"
    # A monitor that outlived the holder would record how far that had come.
    [
        os.kill(int(record.read_text().split()[0]), signal.SIGSTOP)
        for record in (cluster.folder / "cluster/run").glob("*.pid")
    ]
    stop_daemons(cluster), put_back(), start_daemons(cluster), time.sleep(3)
    if damage := cluster.status()["ranks"][0]["damage"]:
        return True, f"the loss was noticed: {damage}"
    listing = command(cluster, "fs", "ls", "/", timeout=70)[1]
    return "late" in listing, f"`ls /` gives '{listing}'; status: {says(cluster)}"


@case("E15")
@by_hand
def larger_table_takes_the_files_between_its_own(cluster, a, b):
    """The table of a checkpoint that changed every tenth file is lost. The others, which have no row in it, should be served."""
    fill_directory(cluster, a, 0), checkpoint(cluster)
    older = set(objects(cluster, "rank.0.table.*"))
    [(a / f"p/{n:05}").chmod(0o600) for n in range(0, 3000, 10)], sync(a / "p"), checkpoint(cluster)
    [lose(table) for table in set(objects(cluster, "rank.0.table.*")) - older], cold_holder(cluster, 0)
    lost = [n for n in unreadable(b / "p") if n % 10]
    return not lost, f"{len(lost)} of the 2700 files that were not in it give EIO"


@case("E19")
def older_rank_map_after_every_daemon_has_stopped(cluster, a, b):
    """A rank is added. While all daemons are down, the rank map is replaced by a copy from before that. The rank's files should be there."""
    put_back = save_objects(cluster, "rank-map*")
    cluster.run("rank", "add").check_returncode()
    (a / "p").mkdir(), (a / "p/f").write_bytes(b"safe"), cluster.run("pin", "/p", 2).check_returncode(), sync(a / "p/f")
    [subprocess.run(["umount", path]) for path in cluster.mounts], time.sleep(1), stop_daemons(cluster), put_back()
    start_daemons(cluster), time.sleep(3)
    health, (code, listing) = says(cluster), command(cluster, "fs", "ls", "/p", timeout=70)
    return listing == "f", f"status: {health}; `ls /p`, which is on rank 2, exits with {code} and gives '{listing}'"
