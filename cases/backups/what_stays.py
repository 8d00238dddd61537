"""What a backup copies and gives up, and what a restore and a repair take from one that is damaged in part."""

import os
import re
import shlex
import shutil
import subprocess
import time
from pathlib import Path

from library.backups import IN_A_BLOCK, back_up, backups, discard, refused, restore_from_nothing, snapshots, start, stop
from library.bad_disk import make_unreadable
from library.commands import run
from library.damage import damage, repair, stored
from library.releases import mount_snapshot
from library.rig import MIB, case, descend, expected_to_fail, fails, staged, sync
from library.waiting import comes_true, wait_until


def write(path, size, mode="wb"):
    with open(path, mode) as file:
        file.write(os.urandom(size))
    sync(path)
    return path.read_bytes()


def flip(file, at):
    with open(file, "r+b") as opened:
        byte = os.pread(opened.fileno(), 1, at)[0]
        os.pwrite(opened.fileno(), bytes([byte ^ 1]), at)


def copies(cluster, kind="blocks"):
    return sorted(path for path in (cluster.folder / "backup/contents" / kind).rglob("*") if path.is_file())


def whole(cluster):
    return re.findall(r"(backup-\d+) is whole", cluster.run("backup", cluster.folder / "backup", "--verify").stdout)


def small_disk(cluster, path, *options):
    path.mkdir(), subprocess.run(["mount", *options, "none", path], check=True)
    cluster.undo.append(["umount", "-l", path])


@case("F3153")
def a_full_disk_gives_up_no_sound_backup_for_a_damaged_one(cluster, a, _):
    small_disk(cluster, cluster.folder / "backup", "-t", "tmpfs", "-o", "size=4m")
    for _ in range(3):
        write(a / "scratch", MIB), back_up(cluster)
    flip(copies(cluster)[-1], 100)
    write(a / "scratch", 3 * MIB + MIB // 2)
    refused(cluster, "backup", cluster.folder / "backup", "--keep", 1)
    return bool(left := whole(cluster)), f"whole: {left}"


@case("F3153")
def no_sound_backup_goes_for_later_ones_that_share_a_rotten_block(cluster, a, _):
    back_up(cluster, "--keep", 2)
    write(a / "file", IN_A_BLOCK), back_up(cluster)
    flip(copies(cluster)[0], 100)
    cluster.run("backup", cluster.folder / "backup")
    left = whole(cluster)
    back_up(cluster)
    return bool(left) and whole(cluster) == backups(cluster), f"whole after the rot: {left}"


@case("F3154")
def a_backup_that_leaves_a_damaged_file_out_does_not_use_up_the_note(cluster, a, _):
    (a / "tree").mkdir(), write(a / "tree/file", IN_A_BLOCK), back_up(cluster)
    flip(copies(cluster)[0], 100)
    assert not whole(cluster)
    back_up(cluster, "--exclude", "/tree"), back_up(cluster)
    return whole(cluster) == backups(cluster), f"whole: {whole(cluster)}"


@case("F3156")
def small_files_are_copied_from_a_tree_that_is_left_out(cluster, a, _):
    """One is cut before the first backup, and one after it."""
    (a / "scratch").mkdir()
    files = {name: write(a / "scratch" / name, 100_000)[:1000] for name in ("early", "late")}
    for name in files:
        os.truncate(a / "scratch" / name, 1000), back_up(cluster, "--exclude", "/scratch")
    top = restore_from_nothing(cluster) / "scratch"
    lost = [name for name in files if fails((top / name).read_bytes) or (top / name).read_bytes() != files[name]]
    return not lost, f"lost: {lost}"


@case("F3156")
def no_file_without_a_name_is_copied(cluster, a, _):
    write(a / "removed", IN_A_BLOCK)
    with open(a / "removed", "rb"), open(os.open(a, os.O_TMPFILE | os.O_RDWR), "wb", buffering=0) as unnamed:
        (a / "removed").unlink(), unnamed.write(os.urandom(IN_A_BLOCK)), os.fsync(unnamed.fileno())
        back_up(cluster)
    return not copies(cluster), f"it copied {len(copies(cluster))} blocks"


@case("H3157")
def a_fetched_file_that_cannot_get_its_attributes_stays_closed(cluster, a, _):
    write(a / "private", 10), os.chmod(a / "private", 0o600), os.setxattr(a / "private", "user.sample", b"42")
    back_up(cluster), small_disk(cluster, disk := cluster.folder / "disk", "-t", "ramfs")
    os.umask(0o022)
    refused(cluster, "backup", cluster.folder / "backup", "--fetch", "/private", "--to", disk / "private")
    return (mode := (disk / "private").stat().st_mode & 0o777) == 0o600, oct(mode)


@case("F3158")
def a_bad_sector_costs_a_backup_only_the_files_that_it_hits(cluster, a, _):
    files = {f"f{number}": write(a / f"f{number}", 3000) for number in range(30)}
    write(a / "large", MIB)
    files["large"] = write(a / "large", 200_000, "r+b")
    run(cluster, "snapshot", "create", "passing"), run(cluster, "snapshot", "remove", "passing"), stop(cluster)
    pack, block = (max(stored(cluster, it), key=lambda it: it[0].stat().st_size)[0] for it in ("*.pack.*", "block.*"))
    make_unreadable(cluster, pack, range(20_000, 20_100)), make_unreadable(cluster, block, range(50_000, 50_100))
    lost = {it["path"][1:] for it in repair(cluster, "--yes")["lost"]}
    assert 0 < len(lost) < 3, lost
    start(cluster), run(cluster, "check"), back_up(cluster)
    back_up(cluster, "--fetch", "/", "--to", copy := cluster.folder / "copy")
    return all((copy / name).read_bytes() == files[name] for name in files.keys() - lost), f"only {lost} were lost"


def add_halves(command):
    def attempt(cluster, a, _):
        """The pool and the backup each have a block and a pack damaged, in different places. The backup has lost a file too."""
        write(a / "victim", IN_A_BLOCK)
        damage(stored(cluster, "block.*")[0], "missing")
        files = {f"f{number}": write(a / f"f{number}", 3000) for number in range(30)} | {
            "large": write(a / "large", MIB)
        }
        refused(cluster, "backup", cluster.folder / "backup"), stop(cluster)
        for pattern, kind in ("*.pack.*", "packs"), ("block.*", "blocks"):
            flip(max((it[0] for it in stored(cluster, pattern)), key=lambda it: it.stat().st_size), 1000)
            flip(max(copies(cluster, kind), key=lambda it: it.stat().st_size), 40_000)
        if command == "restore":
            said = run(cluster, "restore", cluster.folder / "backup", "--accept-lost-contents")
            assert "1 blocks and packs have lost" in said, said
        else:
            repair(cluster, "--yes", "--backup", cluster.folder / "backup")
        top = start(cluster)
        lost = [name for name in files if fails((top / name).read_bytes) or (top / name).read_bytes() != files[name]]
        return not lost, f"lost: {lost}"

    attempt.__name__ = f"a_{command}_takes_each_sound_part_from_wherever_it_is"
    case("F3158")(attempt)


add_halves("restore"), add_halves("repair")


@case("F3158")
def a_repair_uses_a_copy_that_is_damaged_only_where_no_file_reads(cluster, a, _):
    write(a / "file", MIB)
    ((block,),) = stored(cluster, "block.*")
    contents = write(a / "file", 200_000, "r+b")
    flip(block, 100_000), back_up(cluster), stop(cluster), block.unlink()
    lost = repair(cluster, "--yes", "--backup", cluster.folder / "backup")["lost"]
    return not lost and (start(cluster) / "file").read_bytes() == contents, f"lost: {lost}"


@case("F3163")
def what_a_refused_restore_has_put_back_is_freed(cluster, a, _):
    contents = lambda: stored(cluster, "block.*")
    [write(a / name, IN_A_BLOCK) for name in "pqr"], back_up(cluster)
    [discard(a / name) for name in "pqr"]
    wait_until(lambda: not contents(), "the blocks are deleted")
    flip(copies(cluster)[0], 100), stop(cluster)
    assert "Nothing was erased" in refused(cluster, "restore", cluster.folder / "backup")
    staged(contents(), "it has put nothing back")
    start(cluster), back_up(cluster)
    return comes_true(lambda: not contents()), f"{len(contents())} blocks stay"


@case("F3164")
def a_killed_backups_snapshot_is_named_if_its_folder_has_moved(cluster, a, _):
    write(a / "file", 4 * MIB)
    killed = subprocess.Popen([*cluster.command, "backup", cluster.folder / "first", "--rate", "64K"])
    wait_until(lambda: list(cluster.folder.glob("first/rank.*")), "the backup has begun")
    killed.kill(), killed.wait(), shutil.move(cluster.folder / "first", cluster.folder / "second")
    (left,), done = snapshots(cluster), cluster.run("backup", cluster.folder / "second")
    return done.returncode == 0 and left in done.stderr, done.stderr


@case("F3166")
def the_guides_rsync_line_copies_a_file_whose_size_and_time_are_the_same(cluster, a, _):
    guide = (Path(__file__).resolve().parents[2] / "docs/snapshots.md").read_text()
    (options,) = re.findall(r"snapshot diff .*\| rsync (.*) /mnt/", guide)
    moment = (time.time(),) * 2
    for day in "monday", "tuesday":
        contents = write(a / "state", 10)
        os.utime(a / "state", moment), run(cluster, "snapshot", "create", day)
    subprocess.run(["rsync", "-a", f"{mount_snapshot(cluster, 'monday')}/", cluster.folder / "copy"], check=True)
    listed = run(cluster, "snapshot", "diff", "monday", "tuesday", "--print0")
    words = ["rsync", *shlex.split(options), f"{mount_snapshot(cluster, 'tuesday')}/", cluster.folder / "copy"]
    subprocess.run(words, input=listed, text=True, check=True)
    return (cluster.folder / "copy/state").read_bytes() == contents, options


@case("F3168")
@expected_to_fail
def one_repair_finds_the_lost_pack_that_a_snapshots_damaged_table_hides(cluster, a, _):
    contents = write(a / "small", 3000)
    back_up(cluster), run(cluster, "snapshot", "create", "kept")
    tables, ((pack, *_),) = {parts[0] for parts in stored(cluster, "rank.0.table.*")}, stored(cluster, "*.pack.*")
    discard(a / "small"), stop(cluster)
    [table.unlink() for table in tables if table.exists()], pack.unlink()
    report = repair(cluster, "--yes", "--backup", cluster.folder / "backup")
    start(cluster)
    is_sound = cluster.run("check").returncode == 0
    small = mount_snapshot(cluster, "kept") / "small"
    try:
        return is_sound and small.read_bytes() == contents, report["damaged"]
    except OSError as error:
        return False, f"{error}, where `check` passed: {is_sound}"


@case("F3168")
def a_fetch_makes_a_path_of_any_depth(cluster, a, _):
    name = "d" * 200
    os.mkdir("deepest", dir_fd=descend(a, 60, name)), back_up(cluster)
    done = cluster.run("backup", cluster.folder / "backup", "--fetch", "/", "--to", cluster.folder / "copy")
    found = subprocess.run(
        ["find", cluster.folder / "copy", "-name", "deepest"], capture_output=True, check=False
    ).stdout
    subprocess.run(["rm", "-rf", cluster.folder / "copy"], check=True)
    return done.returncode == 0 and len(found) > 12_000, done.stderr[-200:] or "it is there"


@case("F3168")
def a_file_that_was_left_out_is_called_so_and_its_removal_is_no_loss(cluster, a, _):
    (a / "scratch").mkdir(), write(a / "scratch/file", IN_A_BLOCK), back_up(cluster, "--exclude", "/scratch")
    top = restore_from_nothing(cluster)
    said = refused(cluster, "check")
    discard(top / "scratch/file"), run(cluster, "snapshot", "create", "later")
    report = repair(cluster)
    return "had left it out" in said and report["clean"], f"{said} {report['damaged']}"
