"""Backups with contents: `rankfs backup`, `--verify`, `--fetch`, and `restore` onto a store that has nothing."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

from library.backups import (
    IN_A_BLOCK,
    as_copied,
    back_up,
    backups,
    differences,
    discard,
    fill,
    refused,
    restore,
    restore_from_nothing,
    snapshots,
    start,
    stop,
    two_trees,
)
from library.commands import run, shell
from library.damage import repair, stored
from library.releases import FIXTURES, SHAPE, broken_promises, describe, evict_the_absent, mount_snapshot, unpack
from library.rig import MIB, case, fails, on, staged, sync
from library.waiting import wait_until

# A folder changes by these three calls. The local store makes an object by one that cannot be caught, but syncs around it.
KILLER = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
int raise(int);
static int steps;
#define STEP(name) int name(const char *a, const char *b) { \\
    if (__atomic_add_fetch(&steps, 1, __ATOMIC_SEQ_CST) >= atoi(getenv("KILL_AT"))) raise(9); \\
    return ((int (*)(const char *, const char *)) dlsym(RTLD_NEXT, #name))(a, b); }
STEP(rename) STEP(unlink) STEP(rmdir)
#ifdef restore
STEP(fsync) STEP(fdatasync)
#endif
"""


def copies(cluster, kind="blocks"):
    return sorted(path for path in (cluster.folder / "backup/contents" / kind).rglob("*") if path.is_file())


def fetched(cluster, path, *words):
    target = cluster.folder / "fetched"
    back_up(cluster, "--fetch", path, "--to", target, *words)
    found = as_copied(describe(target))
    shutil.rmtree(target)
    return found


def flip(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def is_killed(cluster, step, *words):
    """Just before that step. False if the command has fewer, and has succeeded."""
    if not (killer := cluster.folder / "killer.so").exists():
        build = ["cc", f"-D{words[0]}", "-shared", "-fPIC", "-xc", "-", "-o", killer]
        subprocess.run(build, input=KILLER, text=True, check=True)
    environment = os.environ | {"LD_PRELOAD": str(killer), "KILL_AT": str(step)}
    done = subprocess.run([*cluster.command, *words], env=environment, capture_output=True, text=True, check=False)
    assert done.returncode in (0, -signal.SIGKILL), f"at step {step}: {done.stderr}"
    return done.returncode != 0


def churn(top, dice, names):
    """One random change among the files below `top`."""
    folder, old = top / dice.choice("01"), dice.choice(names) if names else None
    new, size = folder / f"{dice.getrandbits(64):x}", dice.choice([0, 30, 3000, 30_000, IN_A_BLOCK, 300_000])
    match dice.randrange(8) if old else 0:
        case 0 | 1 | 2:
            new.write_bytes(dice.randbytes(size)), names.append(new)
        case 3:
            old.unlink(), names.remove(old)
        case 4:
            old.rename(new), names.remove(old), names.append(new)
        case 5:
            os.link(old, new), names.append(new)
        case 6:
            os.truncate(old, size)
        case 7:
            with open(old, "r+b") as file:
                file.seek(dice.randrange(100_000)), file.write(dice.randbytes(size))


@case("A2660")
def backups_under_load_and_faults_come_back_after_the_whole_store_is_lost(cluster, a, b):
    """Each is slowed, so that its snapshot can be read meanwhile, and a holder is killed while it copies."""
    two_trees(cluster, a)
    ends, dice, expected = threading.Event(), random.Random(1), {}

    def load(top, dice):
        names = []
        while not ends.wait(0.02):
            churn(top, dice, names)

    loads = [threading.Thread(target=load, args=(top / "tree", random.Random(top.name))) for top in (a, b)]
    [it.start() for it in loads]
    try:
        for rank in (1, 0, 1):
            (a / f"tree/{rank}/slow{len(expected)}").write_bytes(dice.randbytes(2 * MIB))
            backup = subprocess.Popen([*cluster.command, "backup", cluster.folder / "backup", "--rate", "2M"])
            wait_until(lambda backup=backup: snapshots(cluster) or backup.poll() is not None, "it has a snapshot")
            backup.send_signal(signal.SIGSTOP)
            try:
                staged(names := snapshots(cluster), "the backup ended before it could be stopped")
                expected[names[0]] = describe(mount_snapshot(cluster, names[0]) / "tree")
            finally:
                backup.send_signal(signal.SIGCONT)
            os.kill(cluster.status()["ranks"][rank]["pid"], signal.SIGKILL)
            assert backup.wait() == 0
            run(cluster, "up")
        assert all(it.is_alive() for it in loads) and not snapshots(cluster)
    finally:
        ends.set(), [it.join() for it in loads]
    back_up(cluster, "--verify")
    for name in reversed(expected):
        if wrong := differences(expected[name], describe(restore_from_nothing(cluster, "--snapshot", name) / "tree")):
            return False, f"{name}: {wrong}"
        run(cluster, "check")
    return True, f"{[len(it) for it in expected.values()]} names came back"


def add_history(seed):
    def attempt(cluster, top, _):
        """Random steps, with a backup after each. Every kept one must then have just what the file system had."""
        dice, names, kept, ranks = random.Random(seed), [], {}, [0, 1]
        two_trees(cluster, top)
        run(cluster, "quota", "set", "/tree/1", "--bytes", "1G")
        steps = ["seal", "drain", "pin", "restore", "lose the store", "repair", *["nothing"] * 6]
        dice.shuffle(steps)
        for number, step in enumerate(steps):
            for _ in range(25):
                churn(top / "tree", dice, names)
            if step == "seal":
                fill(top / f"tree/sealed{number}", dice), run(cluster, "seal", f"/tree/sealed{number}")
            elif step == "drain":
                run(cluster, "rank", "drain", ranks.pop())
            elif step == "pin":
                run(cluster, "pin", f"/tree/{dice.choice('01')}", dice.choice(ranks))
            elif step == "repair" and (packs := stored(cluster, "rank.*.pack.*")):
                stop(cluster), dice.choice(packs)[0].unlink()
                top = start(cluster)
                repair(cluster, "--yes")
            elif step in ("restore", "lose the store") and kept:
                name = dice.choice(backups(cluster))
                top = (restore if step == "restore" else restore_from_nothing)(cluster, "--snapshot", name)
                ranks = list(kept[name][1])
                if wrong := differences(kept[name][0], describe(top / "tree")):
                    return False, f"after {steps[: number + 1]}: {wrong}"
                assert "/tree/1" in run(cluster, "quota", "list")
            names = sorted(path for path in top.glob("tree/[01]/*") if re.fullmatch("[0-9a-f]{8,}", path.name))
            back_up(cluster, "--keep", 3)
            kept[backups(cluster)[-1]] = describe(top / "tree"), list(ranks)
            for name in backups(cluster):
                if wrong := differences(as_copied(kept[name][0]), fetched(cluster, "/tree", "--snapshot", name)):
                    return False, f"after {steps[: number + 1]}, in {name}: {wrong}"
        back_up(cluster, "--verify"), run(cluster, "check")
        return len(backups(cluster)) == 3, f"{len(kept)} backups outlasted {steps}"

    attempt.__name__ = f"backups_with_contents_outlast_random_history_{seed}"
    case("A2660")(attempt)


for seed in range(int(os.environ.get("BACKUP_HISTORIES", "2"))):
    add_history(seed)


@case("A2660")
def a_backup_that_is_killed_at_any_step_spoils_none_and_the_next_one_finishes(cluster, a, _):
    """It copies, and then gives up two older backups and deletes what only those have."""
    dice, folder, before, expected = random.Random(0), cluster.folder / "backup", cluster.folder / "before", []
    (a / "tree").mkdir()
    for day in range(3):
        for name, size in ((f"stays{day}", IN_A_BLOCK), ("replaced", IN_A_BLOCK), ("small", 3000)):
            (a / "tree" / name).write_bytes(dice.randbytes(size))
        expected.append(as_copied(describe(a / "tree")))
        if day < 2:
            back_up(cluster)
    earlier, step = dict(zip(backups(cluster), expected, strict=False)), 1
    shutil.copytree(folder, before)
    while is_killed(cluster, step, "backup", folder, "--keep", "1"):
        back_up(cluster, "--verify")
        for name in backups(cluster):
            assert fetched(cluster, "/tree", "--snapshot", name) == earlier.get(name, expected[2]), (step, name)
        back_up(cluster, "--keep", 1), back_up(cluster, "--verify")
        assert (len(backups(cluster)), len(copies(cluster)), snapshots(cluster)) == (1, 4, []), step
        shutil.rmtree(folder), shutil.copytree(before, folder)
        step += 1
    return step > 15, f"it was killed at each of {step - 1} steps"


@case("A2660")
def a_restore_that_is_killed_can_be_run_again(cluster, a, _):
    """Each try takes seconds, so it takes few steps. RESTORE_STEPS="FIRST STRIDE" chooses others."""
    two_trees(cluster, a), back_up(cluster)
    expected, kills = describe(a / "tree"), 0
    first, stride = map(int, os.environ.get("RESTORE_STEPS", "40 170").split())
    stop(cluster)
    for step in range(first, 10_000, stride):
        # A cluster can be restored only 63 times.
        shutil.rmtree(cluster.folder / "cluster/store"), (cluster.folder / "cluster/last-restore").unlink(True)
        if not is_killed(cluster, step, "restore", cluster.folder / "backup"):
            break
        kills += 1
        run(cluster, "restore", cluster.folder / "backup")
        if wrong := differences(expected, describe(start(cluster) / "tree")):
            return False, f"after a kill at step {step}: {wrong}"
        stop(cluster)
    return kills > 0, f"it was killed {kills} times, and has fewer than {step} steps"


@case("A2660")
def an_interrupted_backup_keeps_what_it_has_copied_and_keeps_to_its_rate(cluster, a, _):
    for number in range(40):
        (a / str(number)).write_bytes(os.urandom(250_000))
    began = time.monotonic()
    backup = subprocess.Popen([*cluster.command, "backup", cluster.folder / "backup", "--rate", "500K"])
    wait_until(lambda: len(copies(cluster)) >= 6, "it has copied some")
    backup.kill(), backup.wait()
    whole = {path: path.stat().st_mtime_ns for path in copies(cluster) if path.suffix != ".part"}
    is_slow = len(whole) * 250_000 <= (time.monotonic() - began) * 512_000
    back_up(cluster), back_up(cluster, "--verify")
    is_kept = all(path.stat().st_mtime_ns == mtime for path, mtime in whole.items())
    return is_slow and is_kept and len(copies(cluster)) == 40, f"slow: {is_slow}; kept {len(whole)}: {is_kept}"


@case("A2660")
def damage_in_a_backup_is_named_is_never_handed_out_and_is_mended_by_the_next(cluster, a, _):
    two_trees(cluster, a), back_up(cluster)
    folder, expected = cluster.folder / "backup", as_copied(describe(a / "tree"))
    largest = lambda paths: max(paths, key=lambda path: path.stat().st_size)
    for harm in (flip, os.unlink, lambda path: os.truncate(path, 100)):
        for paths in (lambda: copies(cluster), lambda: copies(cluster, "packs"), lambda: folder.glob("rank.0.table.*")):
            harm(path := largest(paths()))
            assert path.name in refused(cluster, "backup", folder, "--verify")
            cluster.run("backup", folder, "--fetch", "/tree", "--to", cluster.folder / "part")
            found = describe(cluster.folder / "part")
            assert all(it.get("sha256") == expected[name].get("sha256") for name, it in found.items()), path
            shutil.rmtree(cluster.folder / "part", ignore_errors=True)
            back_up(cluster, "--keep", 1), back_up(cluster, "--verify")
    assert fetched(cluster, "/tree") == expected
    flip(largest(copies(cluster))), stop(cluster), shutil.rmtree(cluster.folder / "cluster/store")
    assert "--accept-lost-contents" in refused(cluster, "restore", folder)
    run(cluster, "restore", folder, "--accept-lost-contents")
    top = start(cluster)
    unreadable = [rank for rank in "01" if fails((top / "tree" / rank / "large").read_bytes)]
    return len(unreadable) == 1, f"of the large files, these fail: {unreadable}"


@case("A2661")
def damage_in_a_table_that_only_older_backups_need_stops_no_new_one(cluster, a, _):
    (a / "large").write_bytes(os.urandom(IN_A_BLOCK)), back_up(cluster)
    tables = list((cluster.folder / "backup").glob("rank.0.table.*"))
    for number in range(200):
        if not any(stored(cluster, table.name) for table in tables):
            break
        [(a / str(name)).write_text(str(number)) for name in range(20)]
        run(cluster, "snapshot", "create", "passing"), run(cluster, "snapshot", "remove", "passing")
    staged(not any(stored(cluster, table.name) for table in tables), "the tables were never merged")
    [flip(table) for table in tables]
    back_up(cluster, "--keep", 1)
    return "is whole" in (said := back_up(cluster, "--verify")), said


@case("A2786")
def a_backup_that_is_told_to_keep_fewer_takes_nothing_on_trust(cluster, a, _):
    """There are too many rows for it to read them all anyway."""
    run(cluster, "import", "/many", "--generate", 400_000)
    (a / "large").write_bytes(os.urandom(IN_A_BLOCK)), back_up(cluster)
    copies(cluster)[0].unlink()
    flip(max((cluster.folder / "backup").glob("rank.*.table.*"), key=lambda path: path.stat().st_size))
    back_up(cluster, "--keep", 1)
    return "is whole" in (said := back_up(cluster, "--verify")), said


@case("A2661")
def nothing_is_fetched_into_a_backup_and_no_link_leads_its_contents_home(cluster, a, _):
    script = """rankfs backup backup; refused backup backup --fetch / --to backup/all
        mkdir a/inside linked; ln -s ../a/inside linked/contents; refused backup linked"""
    return "this very file system" in (said := shell(cluster, script)) and not os.listdir(a / "inside"), said


@case("A2662")
def a_repair_takes_lost_contents_from_a_backup(cluster, a, _):
    two_trees(cluster, a), back_up(cluster)
    expected, older = describe(a / "tree"), stored(cluster, "block.*")
    run(cluster, "snapshot", "create", "kept")
    (a / "later").write_bytes(os.urandom(IN_A_BLOCK)), sync(a / "later"), stop(cluster)
    for number, parts in enumerate(stored(cluster, "block.*") + stored(cluster, "rank.*.pack.*")):
        (flip if number % 2 else os.unlink)(parts[0])
    top = start(cluster)
    report = repair(cluster, "--yes", "--backup", cluster.folder / "backup")
    run(cluster, "check")
    wrong = differences(expected, describe(top / "tree")) + differences(
        expected, describe(mount_snapshot(cluster, "kept") / "tree")
    )
    lost = [it["path"] for it in report["lost"]] + report["damaged_snapshots"]
    return not wrong and lost == ["/later"], wrong or f"{len(older)} blocks came back, and these were lost: {lost}"


@case("A2661")
def backups_go_on_after_a_restore_an_undoing_and_the_loss_of_the_store(cluster, *_):
    stop(cluster)
    script = """rankfs up; rankfs backup backup; rankfs down; rankfs restore backup; rankfs restore --undo --yes
        rankfs up; rankfs backup backup; rankfs down; rm -r cluster/store; rankfs restore backup
        rankfs up; rankfs fs touch /latest; rankfs backup backup; rankfs backup backup --fetch /latest --to latest"""
    return shell(cluster, script) and (cluster.folder / "latest").exists(), "the last backup is the latest"


@case("A2660")
def what_the_data_pool_has_lost_pushes_out_no_backup_and_a_restore_mends_it(cluster, a, _):
    (a / "old").write_bytes(old := os.urandom(IN_A_BLOCK)), back_up(cluster, "--keep", 1)
    (first,) = backups(cluster)
    (a / "new").write_bytes(os.urandom(IN_A_BLOCK)), sync(a / "new")
    [flip(parts[0]) for parts in stored(cluster, "block.*")]
    for _ in range(2):
        assert "1 in all" in refused(cluster, "backup", cluster.folder / "backup")
    assert len(backups(cluster)) == 3 and not snapshots(cluster)
    stop(cluster)
    assert "--accept-lost-contents" in refused(cluster, "restore", cluster.folder / "backup")
    return (restore(cluster, "--snapshot", first) / "old").read_bytes() == old, "the old file is back"


@case("A2660")
def a_tree_that_is_left_out_costs_only_the_files_that_have_no_other_name(cluster, a, _):
    names = ["scratch/deep/junk", "scratch/linked", "scratch/moves", "scratch/folder/file", "scratch/twice", "kept"]
    contents = {name: os.urandom(IN_A_BLOCK) for name in names}
    for name in names:
        (a / name).parent.mkdir(parents=True, exist_ok=True), (a / name).write_bytes(contents[name])
    os.link(a / "scratch/deep/junk", a / "scratch/junk"), os.link(a / "scratch/linked", a / "linked")
    os.link(a / "scratch/twice", a / "twice"), (a / "scratch/twice").rename(a / "scratch/deep/twice")
    words = ["--exclude", "/scratch", "--exclude", "/scratch/deep/"]
    assert "/typo" in refused(cluster, "backup", cluster.folder / "backup", "--exclude", "/typo")
    shell(cluster, f"refused backup {cluster.folder}/backup --exclude scratch", a / "scratch")
    shell(cluster, f"rankfs backup {cluster.folder}/backup --exclude . --exclude {a}/scratch/deep", a / "scratch")
    assert len(copies(cluster)) == 3
    (a / "scratch/moves").rename(a / "moves"), (a / "scratch/folder").rename(a / "folder")
    back_up(cluster, *words), back_up(cluster, "--verify")
    said = refused(
        cluster, "backup", cluster.folder / "backup", "--fetch", "/scratch/junk", "--to", cluster.folder / "f"
    )
    assert "left out" in said and not (cluster.folder / "f").exists()
    top = restore_from_nothing(cluster)
    is_back = all((top / name.removeprefix("scratch/")).read_bytes() == contents[name] for name in names[1:])
    return is_back and fails((top / "scratch/junk").read_bytes), f"the others are back: {is_back}"


@case("A2660")
def a_file_that_gets_its_name_after_a_backup_is_in_the_next(cluster, a, _):
    file, contents = os.open(a, os.O_TMPFILE | os.O_RDWR), os.urandom(IN_A_BLOCK)
    os.write(file, contents), os.fsync(file), back_up(cluster, "--keep", 1)
    subprocess.run(["ln", "-L", f"/proc/{os.getpid()}/fd/{file}", a / "late"], check=True), os.close(file)
    back_up(cluster)
    return (restore_from_nothing(cluster) / "late").read_bytes() == contents, "it was read"


@case("A2660")
def a_full_or_vanishing_destination_leaves_the_older_backups_whole(cluster, a, _):
    (disk := cluster.folder / "backup").mkdir(), (elsewhere := cluster.folder / "elsewhere").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "backups", disk], check=True)
    subprocess.run(["mount", "--bind", disk, elsewhere], check=True)
    cluster.undo += [["umount", elsewhere], ["umount", "-q", disk]]
    (a / "first").write_bytes(os.urandom(MIB)), back_up(cluster)
    before = sorted(disk.rglob("*"))
    for number in range(20):
        (a / str(number)).write_bytes(os.urandom(250_000))
    assert "No space left" in refused(cluster, "backup", disk) and sorted(disk.rglob("*")) == before
    [discard(a / str(number)) for number in range(8, 20)]
    command = [*cluster.command, "backup", disk, "--rate", "500K"]
    backup = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: len(copies(cluster)) > 1, "it is copying")
    subprocess.run(["umount", "-l", disk], check=True)
    said = backup.communicate()[1]
    staged(backup.returncode, "it had ended before the disk went")
    run(cluster, "backup", elsewhere, "--verify")
    return "unmounted meanwhile" in said and not os.listdir(disk) and not snapshots(cluster), said


@case("A2660")
def a_new_cluster_with_keys_of_its_own_takes_a_backup_unless_it_has_files(cluster, a, _):
    two_trees(cluster, a), back_up(cluster)
    expected, folder = describe(a / "tree"), cluster.folder / "backup"
    for has_files in (True, False):
        stop(cluster), shutil.rmtree(cluster.folder / "cluster")
        run(cluster, "up")
        if has_files:
            run(cluster, "fs", "touch", "/precious"), stop(cluster)
            assert "this one has files" in refused(cluster, "restore", folder, "--yes")
    stop(cluster)
    assert "give --yes" in refused(cluster, "restore", folder)
    assert is_killed(cluster, 3, "restore", folder, "--yes")
    run(cluster, "restore", folder, "--yes")
    run(cluster, "up", "--ranks", 2)
    top = start(cluster)
    wrong = differences(expected, describe(top / "tree"))
    fill(top / "later", random.Random(2)), run(cluster, "check")
    assert "of the cluster" in refused(cluster, "backup", folder)
    run(cluster, "backup", cluster.folder / "new"), run(cluster, "backup", cluster.folder / "new", "--verify")
    return not wrong, wrong or "all was read back"


@case("A2785")
def backups_that_start_together_have_snapshots_of_their_own(cluster, *_):
    """One that lost the race for a name used to fail, and its next run removed the winner's snapshot."""
    command = [*cluster.command, "backup", "--metadata-only", "--keep", "1"]
    for _ in range(10):
        started = [subprocess.Popen([*command, cluster.folder / it], stdout=subprocess.DEVNULL) for it in "pqrstuvw"]
        assert [it.wait() for it in started] == [0] * 8
    return len(names := snapshots(cluster)) == 8, names


@case("A2660")
def backups_of_the_metadata_never_push_out_those_with_contents(cluster, *_):
    script = """rankfs backup backup --metadata-only; rankfs backup backup; refused backup backup --metadata-only
        test "$(rankfs snapshot list | grep -c backup-)" = 1; rankfs backup backup --keep 1
        test -z "$(rankfs snapshot list)" """
    return "would push out" in (said := shell(cluster, script)), said


def as_the_release_left_it(cluster):
    unpack(cluster, next(archive for archive in FIXTURES if archive.name.startswith("bec01b4e")))
    return SHAPE


@case("A2660")
@on(as_the_release_left_it)
def a_releases_store_comes_back_from_nothing_through_its_own_folder(cluster, a, _):
    evict_the_absent(cluster), back_up(cluster), back_up(cluster, "--verify")
    expected = json.loads((cluster.folder / "expected.json").read_text())["present"]
    top = restore_from_nothing(cluster)
    wrong = differences(expected, describe(top / "tree")) + "; ".join(broken_promises(cluster, top))
    run(cluster, "check")
    return not wrong, wrong or "all was read back"
