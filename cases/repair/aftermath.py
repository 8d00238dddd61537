"""What a repair leaves behind: numbers, names, seals and snapshots. And repairs that lack monitors, or are killed."""

import errno
import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter

from library.backups import (
    IN_A_BLOCK,
    await_collection,
    backups,
    blocks,
    discard,
    restore,
    snapshots,
    start,
    stop,
    write_block,
)
from library.bad_disk import make_silenceable, make_unreadable
from library.commands import run
from library.damage import HEADER_BYTES, damage, files_of, repair, stored, without_standbys
from library.processes import kill
from library.releases import FIXTURES, SHAPE, evict_the_absent, unpack
from library.rig import MIB, case, on, sync
from library.salvage import WAYS, aim, everything, harm, judge, make_a_deposit, populate
from library.servers import servers, stall_rank_one
from library.syscalls import errno_of as error_of
from library.waiting import soon, wait_until


def one_rank(_):
    return ["--ranks", 1, "--standbys", 1]


def first_release(cluster):
    unpack(cluster, FIXTURES[0])
    return SHAPE


def checkpoint(cluster):
    """Leaves a ledger that no snapshot shares, and that has every snapshot's name."""
    damage(stored(cluster, "rank.0.ledger.*")[-1], "missing")
    repair(cluster, "--yes")


def lose_the_ledger(cluster, *words):
    stop(cluster)
    damage(stored(cluster, "rank.0.ledger.*")[-1], "flipped")
    report = repair(cluster, "--yes", *words)
    assert report["ranks_that_evict"] == [0], report
    return report, start(cluster)


@case("E1214")
def a_repair_without_monitors_takes_nothing_from_a_holder(cluster, a, _):
    populate(cluster, a)
    before = everything(cluster, a)
    damage(aim(cluster, "rank.1.journal.*", -1), "flipped")
    for monitor in cluster.status()["monitors"]:
        os.kill(monitor["pid"], signal.SIGKILL)
    refused = cluster.run("repair", "--yes")
    run(cluster, "up")
    report = repair(cluster, "--yes")
    lost = judge(cluster, start(cluster), before, report)
    return refused.returncode and not lost, f"{lost} pieces lost; it said {refused.stderr!r}"


@case("E1214")
@on(without_standbys)
def a_repair_takes_nothing_from_a_holder_that_is_frozen(cluster, a, _):
    populate(cluster, a)
    before, holder = everything(cluster, a), cluster.status()["ranks"][1]["pid"]
    damage(aim(cluster, "rank.1.journal.*", -1), "flipped")
    os.kill(holder, signal.SIGSTOP)
    wait_until(lambda: not cluster.status()["ranks"][1]["phase"], "the monitors miss it")
    refused = cluster.run("repair", "--yes")
    os.kill(holder, signal.SIGCONT)
    wait_until(lambda: cluster.status()["ranks"][1]["phase"] == "active", "it serves again")
    lost = judge(cluster, start(cluster), before, repair(cluster, "--yes"))
    return refused.returncode and not lost, f"{lost} pieces lost; it said {refused.stderr!r}"


def lose_the_manifest_and_the_journal(cluster, top, way):
    populate(cluster, top)
    before = everything(cluster, top)
    harm(cluster, aim(cluster, "rank.1.manifest", 0), "missing")
    harm(cluster, aim(cluster, "rank.1.journal.*", -1), way)
    if way == "missing":
        wait_until(lambda: cluster.status()["ranks"][1]["damage"], "the rank stops")
    report = repair(cluster, "--yes")
    lost = judge(cluster, start(cluster), before, report)
    return not lost, f"{lost} pieces lost"


@case("E1229")
def a_holder_that_loses_its_manifest_and_its_segment_at_once_loses_nothing(cluster, a, _):
    return lose_the_manifest_and_the_journal(cluster, a, "missing")


@case("E1229")
def a_repair_that_meets_a_holder_as_it_stops_loses_nothing(cluster, a, _):
    return lose_the_manifest_and_the_journal(cluster, a, "unreadable")


@case("E1809")
def a_manifest_that_is_put_back_does_not_hide_the_holders_last_checkpoint(cluster, a, _):
    populate(cluster, a)
    before, manifest = everything(cluster, a), aim(cluster, "rank.1.manifest", 0)[0]
    manifest.rename(cluster.folder / "away")
    harm(cluster, aim(cluster, "rank.1.journal.*", -1), "missing")
    wait_until(lambda: cluster.status()["ranks"][1]["damage"], "the rank stops")
    (cluster.folder / "away").rename(manifest)
    report = repair(cluster, "--yes")
    lost = judge(cluster, start(cluster), before, report)
    return not lost, f"{lost} pieces lost"


@case("E1215")
def a_holder_without_its_manifest_still_replaces_a_damaged_journal(cluster, a, _):
    return lose_the_manifest_and_the_journal(cluster, a, "flipped")


@case("E1216")
def no_old_name_or_descriptor_leads_to_zeros(cluster, a, b):
    """One file loses a part of its block, and the other all of it."""
    (a / "sealed").mkdir()
    for name, way in ("part", "flipped"), ("all", "missing"):
        _, (block,) = write_block(cluster, a / "sealed" / name)
        damage(stored(cluster, block)[0], way)
    run(cluster, "seal", "/sealed")
    paths = [b / "sealed/part", b / "sealed/all"]
    held = [os.open(path, os.O_RDONLY) for path in paths]

    def errors():
        return [error_of(path.read_bytes) for path in paths] + [
            error_of(os.pread, it, 1, IN_A_BLOCK // 2) for it in held
        ]

    assert errors() == [errno.EIO] * 4
    told = {it["lost"] for it in repair(cluster, "--yes")["lost"]}
    seen = errors()
    return all(seen) and told == {"all", "contents", "sealed-tree"}, f"errors {seen}; the report has {told}"


@case("E1212")
def a_damaged_block_goes_once_nothing_uses_it(cluster, a, _):
    _, (block,) = write_block(cluster, a / "file")
    damage(stored(cluster, block)[0], "cut short")
    kept = os.listdir(repair(cluster, "--yes")["kept_in"])
    wait_until(lambda: not blocks(cluster), "the block is deleted")
    return block in kept, f"set aside: {kept}"


@case("E1801")
def a_block_whose_index_is_damaged_loses_nothing(cluster, a, b):
    """For each way, one block is a file's and one only a snapshot's."""

    def garble(file, at):
        with open(file, "r+b") as opened:
            os.pwrite(opened.fileno(), b"J" * 16, at)

    ways = [garble, os.truncate, lambda file, at: make_unreadable(cluster, file, range(at, at + 16))] * 2
    written = [write_block(cluster, a / f"file{number}")[1].pop() for number in range(len(ways))]
    run(cluster, "snapshot", "create", "all")
    for number in range(3):
        discard(a / f"file{number}")
    before = everything(cluster, a)
    for way, block in zip(ways, written):
        (file,) = files_of(stored(cluster, block)[0])
        way(file, file.stat().st_size - 100)
    said, report = cluster.run("check").stdout, repair(cluster, "--yes")
    assert all(block in said and block in os.listdir(report["kept_in"]) for block in written), said
    lost = judge(cluster, b, before, report)
    return not (lost or report["lost"] or report["damaged_snapshots"]), f"{lost} pieces lost"


def find_damage_that_costs(cluster, is_wanted):
    """Garbles the first block in the stopped cluster's table for which the report would be as wanted."""
    table = stored(cluster, "rank.0.table.*")[-1][0]
    sound, at = table.read_bytes(), HEADER_BYTES
    while at < len(sound):
        # On to the last byte of the next block, whose envelope has 13 bytes with its length among them.
        at += 13 + int.from_bytes(sound[at + 1 : at + 5], "little")
        table.write_bytes(sound[: at - 1] + bytes([sound[at - 1] ^ 0xFF]) + sound[at:])
        if is_wanted(repair(cluster)["lost"]):
            return
    raise AssertionError("no damage costs that")


def judge_damage_that_costs(cluster, top, is_wanted):
    run(cluster, "snapshot", "create", "for-its-table")
    before = everything(cluster, top)
    stop(cluster)
    find_damage_that_costs(cluster, is_wanted)
    report, top = repair(cluster, "--yes"), start(cluster)
    judge(cluster, top, before, report)
    return report, top


@case("E1217")
@on(one_rank)
def a_file_without_its_inode_is_reported_for_all_that_it_has_lost(cluster, a, _):
    for number in range(60):
        with open(a / f"file{number}", "wb", buffering=0) as file:
            os.setxattr(file.fileno(), "user.padding", os.urandom(1500))
            for chunk in range(2):
                os.pwrite(file.fileno(), os.urandom(200), chunk * 4 * MIB)

    def has_lost_an_inode(losses):
        return any(it["lost"] == "attributes" and it["found_at"] for it in losses)

    report, _ = judge_damage_that_costs(cluster, a, has_lost_an_inode)
    told = {it["lost"] for it in report["lost"] if it["found_at"]}
    return "contents" in told, f"what is in lost+found is reported for {told}"


@case("E1218")
@on(one_rank)
def a_lost_seal_is_reported_and_can_be_made_again(cluster, a, _):
    for number in range(600):
        (a / f"env/d{number // 30}").mkdir(parents=True, exist_ok=True)
        (a / f"env/d{number // 30}/f{number}").write_bytes(b"published")
    run(cluster, "seal", "/env")

    def has_lost_the_top(losses):
        return any((it["path"], it["lost"]) == ("/env", "attributes") for it in losses)

    _, top = judge_damage_that_costs(cluster, a, has_lost_the_top)
    run(cluster, "seal", "/env")
    errors = {error_of(path.write_bytes, b"changed") for path in top.glob("env/*/*")}
    return errors == {errno.EPERM}, f"once it is sealed again, writes give {errors}"


@case("F1209")
@on(one_rank)
def a_sealed_tree_can_be_read_after_a_gap_among_its_marks(cluster, a, _):
    def lengths():
        files = (file for parts in stored(cluster, "rank.0.journal.*") for file in files_of(parts))
        return {file: len(file.read_bytes().rstrip(b"\0")) for file in files}

    names = [f"env/d{number % 8}/f{number}" for number in range(40)]
    for name in names:
        (a / name).parent.mkdir(parents=True, exist_ok=True)
        (a / name).write_text("published")
    run(cluster, "snapshot", "create", "for-its-checkpoint")
    before = Counter(lengths())
    run(cluster, "seal", "/env")
    ((journal, grown),) = (Counter(lengths()) - before).most_common(1)
    (a / "later").mkdir(), sync(a), stop(cluster)
    with open(journal, "r+b") as file:
        os.pwrite(file.fileno(), b"J" * 16, before[journal] + grown // 2)
    gaps = repair(cluster, "--yes")["gaps"]
    top = start(cluster)
    run(cluster, "check")
    errors = {(error_of((top / name).read_text), error_of((top / name).write_text, "changed")) for name in names}
    return errors == {(None, errno.EPERM)}, f"after {len(gaps)} gaps, reads and writes give {errors}"


@case("E1219")
@on(one_rank)
def a_lost_ledger_keeps_the_names_that_are_known_and_reports_the_rest(cluster, a, _):
    run(cluster, "limit", "--job", "flood", 5)
    run(cluster, "snapshot", "create", "first")
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    run(cluster, "snapshot", "create", "last")
    checkpoint(cluster)
    before, names = everything(cluster, a), snapshots(cluster)
    report, top = lose_the_ledger(cluster, "--backup", cluster.folder / "backup")
    judge(cluster, top, before, report)
    return snapshots(cluster)[:2] == names[:2], f"{names} are now {snapshots(cluster)}"


@case("E1220")
@on(one_rank)
def a_ledger_that_is_lost_twice_gives_no_number_twice(cluster, a, _):
    def number_of_a_file_that_is_purged(top):
        write_block(cluster, top / "file")
        number = (top / "file").stat().st_ino
        (top / "file").unlink()
        wait_until(lambda: not blocks(cluster), "the file is purged")
        return number

    numbers = []
    for _ in range(2):
        run(cluster, "snapshot", "create", "passing"), run(cluster, "snapshot", "remove", "passing")
        numbers.append(number_of_a_file_that_is_purged(lose_the_ledger(cluster)[1]))
    return numbers[0] != numbers[1], f"two files had the numbers {numbers}"


@case("F23")
@on(one_rank)
def a_backup_needs_nothing_of_what_was_deleted_just_before_it(cluster, a, _):
    contents = {name: os.urandom(5 * MIB) for name in ("in an older snapshot", "deleted before", "deleted after")}
    for name, data in contents.items():
        (a / name).write_bytes(data), sync(a / name)
        if name == "in an older snapshot":
            run(cluster, "snapshot", "create", "older")
    blocks = len(stored(cluster, "block.*"))
    (a / "in an older snapshot").unlink(), (a / "deleted before").unlink(), sync(a)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    (a / "deleted after").unlink()
    assert soon(lambda: len(stored(cluster, "block.*")) < blocks, 60), "nothing was freed"
    time.sleep(10)
    assert (a / ".snap/older/in an older snapshot").read_bytes() == contents["in an older snapshot"]
    run(cluster, "check")
    stop(cluster)
    run(cluster, "restore", cluster.folder / "backup")
    report = repair(cluster)
    top = start(cluster)
    run(cluster, "check")
    is_whole = {path.name: path.read_bytes() for path in top.iterdir()} == {"deleted after": contents["deleted after"]}
    return is_whole and not report["damaged"] and not report["lost"], report


@case("E1220")
@on(one_rank)
def a_repair_straight_after_a_restore_begins_the_new_generation(cluster, a, _):
    (a / "file").write_bytes(os.urandom(5 * MIB))
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    run(cluster, "import", "/later", "--generate", 1)
    used = {path.stat().st_ino for path in a.rglob("*")}
    stop(cluster)
    run(cluster, "restore", cluster.folder / "backup")
    damage(stored(cluster, "block.*")[0], "flipped")
    repair(cluster, "--yes")
    top = start(cluster)
    run(cluster, "check")
    new = {path.stat().st_ino for path in (top / "lost+found", *(top / "lost+found").iterdir())}
    return not new & used and snapshots(cluster) == ["restored"], f"given twice: {new & used}; {snapshots(cluster)}"


@case("E1803")
def a_store_that_has_just_been_restored_needs_no_repair(cluster, *_):
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    stop(cluster)
    run(cluster, "restore", cluster.folder / "backup")
    report = repair(cluster)
    return report["clean"], f"damaged: {report['damaged']}"


@case("F1802")
def a_retired_ranks_journal_goes_and_its_part_of_a_snapshot_stays(cluster, a, _):
    (a / "lab").mkdir(), run(cluster, "pin", "/lab", 1)
    (a / "lab/small").write_bytes(os.urandom(3000))
    run(cluster, "snapshot", "create", "before")
    run(cluster, "rank", "drain", 1)
    before = everything(cluster, a)
    wait_until(lambda: not stored(cluster, "rank.1.journal.*"), "the journal is deleted")
    stop(cluster), run(cluster, "journal", "verify")
    lost = judge(cluster, start(cluster), before, report := repair(cluster))
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    return report["clean"] and not lost, f"{lost} pieces lost"


def count_backups(cluster, folder):
    return run(cluster, "backup", folder, "--list").count("backup-")


@case("F1804")
def a_backup_that_fails_gives_up_no_older_one_for_a_lower_keep(cluster, a, _):
    for _ in range(3):
        run(cluster, "backup", "--metadata-only", folder := cluster.folder / "backup")
    (a / "later").touch(), run(cluster, "snapshot", "create", "for-its-table")
    damage(stored(cluster, "rank.0.table.*")[-1], "missing")
    assert cluster.run("backup", "--metadata-only", folder, "--keep", 1).returncode
    return (left := count_backups(cluster, folder)) == 3, f"{left} of 3 are left"


@case("F1804")
def a_lower_keep_makes_room_on_a_full_disk(cluster, a, _):
    (disk := cluster.folder / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4M,mode=700", "disk", disk], check=True)
    cluster.undo.append(["umount", "-l", disk])
    for _ in range(7):
        (a / "file").write_bytes(os.urandom(100)), run(cluster, "backup", "--metadata-only", disk / "backup")
    assert error_of((disk / "ballast").write_bytes, bytes(4 * MIB)) == errno.ENOSPC
    assert cluster.run("backup", "--metadata-only", disk / "backup").returncode
    done = cluster.run("backup", "--metadata-only", disk / "backup", "--keep", 1)
    return done.returncode == 0 and count_backups(cluster, disk / "backup") == 1, done.stdout + done.stderr


@case("F1807")
def no_snapshot_gets_a_name_that_snap_cannot_show(cluster, *_):
    statuses = [cluster.run("snapshot", "create", name).returncode for name in (".", "..", "...")]
    return snapshots(cluster) == ["..."], f"it gave {statuses}"


@case("F1205")
@on(one_rank)
def a_lost_ledger_gives_no_snapshot_the_id_of_an_old_backup(cluster, *_):
    for _ in range(3):
        run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    for name in snapshots(cluster):
        run(cluster, "snapshot", "remove", "--yes", name)
    checkpoint(cluster)
    _, top = lose_the_ledger(cluster)
    (top / "later").touch()
    run(cluster, "snapshot", "create", "by-hand")
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup", "--keep", 3)
    left = snapshots(cluster)
    has_the_latest = (restore(cluster) / "later").exists()
    return "by-hand" in left and has_the_latest, f"snapshots {left}; the latest was restored: {has_the_latest}"


@case("F1206")
def a_backups_folder_has_a_name_for_which_the_first_release_refuses_it(cluster, *_):
    """That release would take the folder for an empty one, and delete its objects. It refuses any name but these."""
    for _ in range(2):
        run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    names = os.listdir(cluster.folder / "backup")
    strangers = [name for name in names if not name.startswith(("rank.", "rankfs-backup", "lost+found"))]
    return strangers and len(backups(cluster)) == 2, f"it would stop at {strangers}"


@case("F1207")
def a_data_pool_that_has_moved_since_a_restore_takes_no_second_file_system(cluster, *_):
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    stop(cluster)
    run(cluster, "restore", cluster.folder / "backup")
    return restore_beside_a_moved_store(
        cluster, lambda: run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    )


@case("F1207")
def a_data_pool_that_has_moved_since_its_last_backup_takes_no_second_file_system(cluster, *_):
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    stop(cluster)
    return restore_beside_a_moved_store(cluster, lambda: run(cluster, "check"))


@case("F1207")
def a_data_pool_that_has_moved_since_an_older_builds_backup_takes_no_second_file_system(cluster, *_):
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    stop(cluster), damage(stored(cluster, "home")[0], "missing")
    pool = cluster.folder / "cluster/moved/data"
    return restore_beside_a_moved_store(cluster, lambda: soon(lambda: list(pool.glob("*/home"))))


def restore_beside_a_moved_store(cluster, use_it):
    home, trial = cluster.folder / "cluster", cluster.folder / "trial"
    (home / "store").rename(home / "moved")
    (home / "rankfs.toml").write_text((home / "rankfs.toml").read_text().replace(str(home / "store"), "moved"))
    run(cluster, "up"), use_it(), run(cluster, "down")
    shutil.copytree(home, trial, ignore=shutil.ignore_patterns("moved"))
    (trial / "moved/metadata").mkdir(parents=True), (trial / "moved/data").symlink_to(home / "moved/data")
    command = [cluster.binary, "--cluster", trial, "restore", cluster.folder / "backup"]
    tried = subprocess.run(command, check=False, capture_output=True, text=True)
    return "belongs to" in tried.stderr, tried.stderr or "it was let through"


@case("E1221")
@on(one_rank)
def a_removed_tree_under_a_quota_needs_no_repair(cluster, a, _):
    (a / "project/v1").mkdir(parents=True)
    (a / "project/v1/tool").write_text("in use")
    run(cluster, "quota", "set", "/project", "--bytes", "1G")
    run(cluster, "seal", "/project/v1")
    with open(a / "project/v1/tool"):
        run(cluster, "seal", "--remove", "/project/v1")
        report = repair(cluster)
    return report["clean"], f"it would pause {report['ranks_to_pause']}"


@case("E1230")
def a_file_in_lost_and_found_leaves_its_trees_quota(cluster, a, _):
    def charged():
        return {it["files"] for it in json.loads(run(cluster, "quota", "list", "--json"))["quotas"]}

    (a / "lab").mkdir()
    run(cluster, "quota", "set", "/lab", "--bytes", "100M")
    _, (block,) = write_block(cluster, a / "lab/file")
    wait_until(lambda: charged() == {2}, "the file is charged")
    damage(stored(cluster, block)[0], "flipped")
    (loss,) = repair(cluster, "--yes")["lost"]
    wait_until(lambda: charged() == {1}, "only the directory is charged")
    return loss["found_at"], f"it is now {loss['found_at']}"


@case("E1222")
@on(first_release)
def an_upgraded_rank_has_a_spare_manifest_before_it_can_be_stopped(cluster, *_):
    """A holder that is stopped waits for a manifest that it has begun to store, and for that one's spare."""
    stop(cluster)
    damage(stored(cluster, "rank.1.manifest")[0], "flipped")
    done = cluster.run("repair", "--yes")
    return done.returncode == 0, done.stderr or "it was repaired"


@case("E1223")
@on(first_release)
def a_retired_ranks_manifest_costs_no_later_snapshot(cluster, *_):
    """That release has drained rank 4, which has no spare and no part in any snapshot."""
    evict_the_absent(cluster)
    stop(cluster)
    damage(stored(cluster, "rank.4.manifest")[0], "flipped")
    is_readable = (start(cluster) / ".snap/before/tree/on-4/log").exists()
    said = cluster.run("check").stdout
    report = repair(cluster, "--yes")
    run(cluster, "check")
    return is_readable and "rank.4.manifest" in said and not report["damaged_snapshots"], f"{is_readable}, {said!r}"


def add_damage_to_an_estate(kind, patterns, words, is_lost):
    def attempt(cluster, a, _):
        (a / "lab").mkdir()
        run(cluster, "pin", "/lab", 1)
        (a / "lab/small").write_bytes(os.urandom(3000))
        run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
        run(cluster, "rank", "drain", 1)
        run(cluster, "snapshot", "create", "later")
        before = everything(cluster, a)
        stop(cluster)
        for pattern in patterns:
            for parts in stored(cluster, pattern)[: None if "spare" in pattern else 1]:
                damage(parts, "flipped")
        run(cluster, "up")
        said = cluster.run("check").stdout
        report = repair(cluster, "--yes", *(cluster.folder / it if it == "backup" else it for it in words))
        judge(cluster, start(cluster), before, report)
        is_told = "rank.1." in said and report["damaged_snapshots"] == backups(cluster) * is_lost
        return is_told, f"check said {said!r}; damaged: {report['damaged_snapshots']}"

    attempt.__name__ = f"check_and_repair_see_a_retired_ranks_{kind}"
    case("E1223")(attempt)


add_damage_to_an_estate("manifest", ["rank.1.manifest"], [], False)
add_damage_to_an_estate("manifest_and_spare", ["rank.1.manifest", "rank.1.spare.*"], [], True)
add_damage_to_an_estate("table", ["rank.1.table.*"], [], True)
add_damage_to_an_estate("table_in_a_backup", ["rank.1.table.*"], ["--backup", "backup"], False)
add_damage_to_an_estate("pack", ["rank.1.pack.*"], [], True)


@case("F1810")
def an_heir_does_not_go_by_an_older_copy_of_a_retired_ranks_manifest(cluster, a, _):
    (a / "lab").mkdir(), run(cluster, "pin", "/lab", 1)
    for hour in range(5):
        run(cluster, "snapshot", "create", f"hour{hour}")
    older, ledgers = stored(cluster, "rank.1.manifest")[0], stored(cluster, "rank.1.ledger.*")
    (copy := cluster.folder / "copy").mkdir(), subprocess.run(["cp", "-a", *older, copy], check=True)
    (a / "lab/later").write_text("kept"), run(cluster, "snapshot", "create", "later")
    run(cluster, "rank", "drain", 1), stop(cluster)
    damage(stored(cluster, "rank.1.manifest")[0], "missing")
    for path in older:
        (copy / path.name).rename(path)
    top = start(cluster)
    for hour in range(5):
        run(cluster, "snapshot", "remove", f"hour{hour}")
    wait_until(lambda: ledgers[-1] not in stored(cluster, "rank.1.ledger.*"), "the heir has removed them")
    read = subprocess.getoutput(f"timeout -s KILL 60 cat {top}/.snap/later/lab/later")
    damaged = [it["object"] for it in repair(cluster, "--yes")["damaged"]]
    return (read, damaged) == ("kept", ["rank.1.manifest"]), f"it read {read!r}, and the repair found {damaged}"


@case("E1225")
def damage_is_found_in_the_part_of_a_block_that_only_a_snapshot_uses(cluster, a, _):
    _, (block,) = write_block(cluster, a / "file")
    run(cluster, "snapshot", "create", "whole")
    os.truncate(a / "file", IN_A_BLOCK // 4)
    run(cluster, "snapshot", "create", "cut")
    damage(stored(cluster, block)[0], "flipped")
    said, report = cluster.run("check").stdout, repair(cluster, "--yes")
    run(cluster, "check")
    return block in said and report["damaged_snapshots"] == ["whole"] and not report["lost"], f"{said!r}; {report}"


@case("E1225")
def new_damage_is_found_in_a_block_that_a_repair_has_met(cluster, a, _):
    _, (block,) = write_block(cluster, a / "file")
    run(cluster, "snapshot", "create", "old")
    damage(stored(cluster, block)[0], "flipped")
    (loss,) = repair(cluster, "--yes")["lost"]
    run(cluster, "snapshot", "create", "new")
    discard(a / loss["found_at"][1:])
    run(cluster, "check")
    damage(stored(cluster, block)[0], "missing")
    said = cluster.run("check").stdout
    return "need it: old, new" in said, said


def add_loss_of_deposits(way):
    def attempt(cluster, a, _):
        """Only the deposits have a synced change of a client that has died."""
        mend = stall_rank_one(cluster, a)
        subprocess.run("echo first >> one/log; sync zero", shell=True, cwd=a, check=True, timeout=120)
        kill([*servers(cluster), cluster.mounts[a].pid])
        mend()
        harm(cluster, stored(cluster, "deposits.1")[0], way)
        gaps = repair(cluster, "--yes")["gaps"]
        return any("deposits" in gap for gap in gaps), f"the gaps are {gaps}"

    attempt.__name__ = f"lost_deposits_are_reported_{way.replace(' ', '_')}"
    case("E1800")(attempt)


for each in WAYS:
    add_loss_of_deposits(each)


@case("E1226")
def losses_that_a_repair_could_not_show_are_shown_by_the_next(cluster, a, _):
    """Its output fails after its last change, which is where a kill would hide the most."""
    write_block(cluster, a / "file")
    damage(stored(cluster, "block.*")[0], "missing")
    with open("/dev/full", "w") as nowhere:
        assert subprocess.run(
            [*cluster.command, "repair", "--yes"], check=False, stdout=nowhere, stderr=nowhere
        ).returncode
    assert not (a / "file").exists()
    told = [[it["path"] for it in repair(cluster, *words)["lost"]] for words in ([], ["--yes"], ["--yes"])]
    return told == [["/file"], ["/file"], []], f"a dry run and two repairs reported {json.dumps(told)}"


@case("E1226")
def a_repair_with_nothing_to_do_does_not_wait_for_dead_servers(cluster, *_):
    kill(servers(cluster))
    done = cluster.run("repair", "--yes", timeout=300)
    return done.returncode == 0, done.stdout + done.stderr


@case("E1228")
def the_backup_after_a_repair_frees_the_blocks_that_only_lost_rows_named(cluster, a, _):
    (a / "sound").mkdir(), run(cluster, "pin", "/sound", 1)
    (_, orphan), (kept, _) = write_block(cluster, a / "sound/lost"), write_block(cluster, a / "kept")
    run(cluster, "snapshot", "create", "passing"), run(cluster, "snapshot", "remove", "passing")
    stop(cluster)
    for table in stored(cluster, "rank.1.table.*"):
        damage(table, "missing")
    assert repair(cluster, "--yes")["lost"]
    top, known, unsynced = start(cluster), blocks(cluster), os.urandom(9 * MIB)
    # A job has uploaded blocks that no row names yet. No child inherits its descriptor, whose closing would commit them.
    job = subprocess.Popen(["dd", f"of={top}/open", "bs=1M", "iflag=fullblock", "status=none"], stdin=subprocess.PIPE)
    job.stdin.write(unsynced), job.stdin.flush()
    wait_until(lambda: blocks(cluster) - known, "a block is uploaded")
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    job.communicate()
    await_collection(cluster, top, [0])
    assert orphan <= blocks(cluster), "it went while a snapshot might have had it"
    run(cluster, "snapshot", "remove", "--yes", *snapshots(cluster))
    await_collection(cluster, top, [0])
    run(cluster, "check")
    top = start(cluster)
    assert [(top / name).read_bytes() for name in ("kept", "open")] == [kept, unsynced]
    return not orphan & blocks(cluster), f"of {orphan}, these are left: {orphan & blocks(cluster)}"


@case("A1808")
@on(lambda _: ["--standbys", 3])
def a_slow_backup_frees_no_block_of_a_rank_that_has_come_and_gone_since_its_snapshot(cluster, *_):
    run(cluster, "snapshot", "create", "passing"), run(cluster, "snapshot", "remove", "passing")
    _, top = lose_the_ledger(cluster)
    # It opens the metadata pool only once it has its snapshot.
    (label,) = (cluster.folder / "cluster/store/metadata").glob("*/cluster-id")
    (answers := make_silenceable(cluster, label)).clear()
    backup = subprocess.Popen(
        [*cluster.command, "backup", "--metadata-only", cluster.folder / "backup"], stdout=subprocess.DEVNULL
    )
    wait_until(lambda: snapshots(cluster), "it has its snapshot")
    backup.send_signal(signal.SIGSTOP), answers.set()
    assert not list((cluster.folder / "backup").glob("rank.*"))
    run(cluster, "rank", "add"), (top / "lab").mkdir(), run(cluster, "pin", "/lab", 2)
    _, needed = write_block(cluster, top / "lab/results")
    run(cluster, "rank", "drain", 2)
    backup.send_signal(signal.SIGCONT)
    assert backup.wait() == 0
    await_collection(cluster, top, [0])
    return needed <= blocks(cluster), f"deleted: {needed - blocks(cluster)}"


@case("F2152")
def restored_keeps_the_blocks_of_a_rank_that_the_restore_has_undone(cluster, a, _):
    """No row of the restored cluster names them, so the search for orphans finds them once that rank has been added again."""
    other = cluster.folder / "other"
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    (first,) = backups(cluster)
    run(cluster, "rank", "add"), (a / "lab").mkdir(), run(cluster, "pin", "/lab", 2)
    contents, _ = write_block(cluster, a / "lab/file")
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    (second,) = set(backups(cluster)) - {first}
    restore(cluster, "--snapshot", first)
    run(cluster, "snapshot", "create", "just-restored"), run(cluster, "rank", "add")

    run(cluster, "backup", "--metadata-only", other), stop(cluster)
    for ledger in stored(cluster, "rank.1.ledger.*"):
        damage(ledger, "missing")
    repair(cluster, "--yes")
    top = start(cluster)
    run(cluster, "backup", "--metadata-only", other)
    for name in set(snapshots(cluster)) - {"restored", "just-restored"}:
        run(cluster, "snapshot", "remove", "--yes", name)
    await_collection(cluster, top, [0]), stop(cluster)
    done = cluster.run("restore", cluster.folder / "backup", "--snapshot", second)
    return done.returncode == 0 and (start(cluster) / "lab/file").read_bytes() == contents, done.stdout + done.stderr


@case("F2154")
def a_restore_replaces_deposits_that_are_lost(cluster, a, _):
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    make_a_deposit(cluster, a), stop(cluster)
    damage(stored(cluster, "deposits.1")[0], "missing")
    restore(cluster)
    done = cluster.run("check")
    return done.returncode == 0, done.stdout


@case("E2156")
def quotas_can_be_listed_after_a_repair_and_a_drain(cluster, a, _):
    """The quota's top moves to rank 1, and is lost with that rank's journal. Rank 0 had a stub of it."""
    (a / "lab/project").mkdir(parents=True), sync(a / "lab")
    run(cluster, "quota", "set", "/lab/project", "--files", 1000)
    run(cluster, "snapshot", "create", "checkpoint"), run(cluster, "pin", "/lab", 1)
    (a / "lab/project").rmdir(), sync(a / "lab"), stop(cluster)
    for segment in stored(cluster, "rank.1.journal.*"):
        damage(segment, "missing")
    assert repair(cluster, "--yes")["gaps"]
    start(cluster), run(cluster, "rank", "drain", 1)
    listed = subprocess.run(["timeout", "60", *cluster.command, "quota", "list"], capture_output=True, check=False)
    run(cluster, "check")
    return listed.returncode == 0, f"`quota list` gave {listed.returncode}"


@case("A2160")
@on(one_rank)
def a_purge_after_a_repair_knows_that_clients_have_gone(cluster, a, _):
    """A client that has gone may have had the file open since its last write, and no census can ask it."""
    for name, age_in_days in ("doubtful", 30.5), ("old", 300):
        (a / name).write_text("data"), os.utime(a / name, (0, time.time() - age_in_days * 86400))
    run(cluster, "snapshot", "create", "checkpoint"), stop(cluster)
    for ledger in stored(cluster, "rank.0.ledger.*"):
        damage(ledger, "missing")
    repair(cluster, "--yes"), run(cluster, "up")
    removed = run(cluster, "find", "/", "--unused-for", "30d", "--unchanged-for", "0s", "--delete").split()
    return removed == ["/old"], f"it removed {removed}"
