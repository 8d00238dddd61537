"""What a repair takes from a backup, and what it leaves alone after a restore."""

import os
import shutil

from library.backups import (
    IN_A_BLOCK,
    back_up,
    discard,
    refused,
    restore,
    restore_from_nothing,
    start,
    stop,
    write_block,
)
from library.commands import run
from library.damage import damage, repair, stored
from library.releases import describe, mount_snapshot
from library.rig import MIB, case, fails, sync


def lose(cluster, *patterns):
    for parts in [parts for pattern in patterns for parts in stored(cluster, pattern)]:
        damage(parts, "missing")


@case("A2780")
def a_repair_leaves_alone_what_a_restored_backup_had_left_out(cluster, a, _):
    """One file is written to after the restore, so a repair would keep it, with zeros. A later restore changes nothing."""
    (a / "scratch").mkdir()
    for name in ("scratch/whole", "scratch/written", "kept"):
        write_block(cluster, a / name)
    back_up(cluster, "--exclude", "/scratch")
    top = restore_from_nothing(cluster)
    with open(top / "scratch/written", "r+b") as file:
        file.seek(8 * MIB), file.write(b"later")
    shutil.rmtree(cluster.folder / "backup"), back_up(cluster, "--metadata-only")
    restore(cluster, "--accept-lost-contents")
    said = run(cluster, "repair", "--yes")
    assert "had left out 2 blocks" in said, said
    stop(cluster), lose(cluster, "block.*")
    report = repair(cluster, "--yes")
    top = start(cluster)
    assert sorted(os.listdir(top / "scratch")) == ["whole", "written"]
    assert all(fails(path.read_bytes) for path in (top / "scratch").iterdir())
    lost = [it["path"] for it in report["lost"]]
    return lost == ["/kept"] and report["left_out_blocks"] == 2, f"it gave up {lost}"


@case("A2781")
def a_repair_puts_back_the_contents_that_only_a_snapshot_needs(cluster, a, _):
    (a / "tree").mkdir(), write_block(cluster, a / "tree/large"), (a / "tree/small").write_bytes(os.urandom(3000))
    back_up(cluster), run(cluster, "snapshot", "create", "kept")
    expected = describe(a / "tree")
    discard(a / "tree/large"), discard(a / "tree/small"), run(cluster, "snapshot", "create", "later")
    stop(cluster), lose(cluster, "block.*", "rank.*.pack.*"), start(cluster)
    report = repair(cluster, "--yes", "--backup", cluster.folder / "backup")
    assert not report["damaged_snapshots"], report
    run(cluster, "check")
    return describe(mount_snapshot(cluster, "kept") / "tree") == expected, "the snapshot was read"


@case("A2782")
def a_repair_takes_only_sound_packs_from_a_backup_that_has_lost_something(cluster, a, _):
    for name in ("spoilt", "sound"):
        (a / name).write_bytes(contents := os.urandom(3000)), run(cluster, "snapshot", "create", name)
    spoilt, _ = stored(cluster, "rank.*.pack.*")
    damage(spoilt, "flipped")
    assert "1 in all" in refused(cluster, "backup", cluster.folder / "backup")
    stop(cluster), lose(cluster, "rank.*.pack.*")
    lost = [it["path"] for it in repair(cluster, "--yes", "--backup", cluster.folder / "backup")["lost"]]
    top = start(cluster)
    run(cluster, "check")
    return lost == ["/spoilt"] and (top / "sound").read_bytes() == contents, f"it gave up {lost}"


@case("A2783")
def two_restores_of_one_backup_onto_empty_pools_give_no_name_twice(cluster, *_):
    """Otherwise the backups of the first pass for the second's, and give its files the first's bytes."""
    other = cluster.folder / "other"
    back_up(cluster)
    for letter in (b"A", b"B"):
        top = restore_from_nothing(cluster)
        (top / "small").write_bytes(letter * 3000), (top / "large").write_bytes(letter * IN_A_BLOCK)
        sync(top / "large"), run(cluster, "snapshot", "create", "for-its-pack")
        if not other.exists():
            run(cluster, "backup", other)
    stop(cluster), run(cluster, "restore", other), run(cluster, "restore", "--undo", "--yes")
    top = start(cluster)
    assert [(top / name).read_bytes()[:1] for name in ("small", "large")] == [b"B", b"B"]
    stop(cluster), lose(cluster, "rank.*.pack.*"), repair(cluster, "--yes", "--backup", other)
    return not (start(cluster) / "small").exists(), "no pack was put in the place of another"


@case("E2784")
def the_record_of_the_last_backup_outlasts_the_loss_of_the_rank_map(cluster, *_):
    back_up(cluster, "--warn-after", "1h"), stop(cluster), lose(cluster, "rank-map")
    repair(cluster, "--yes"), run(cluster, "up")
    recorded = cluster.status()["backups"]
    return [it["warn_after_seconds"] for it in recorded] == [3600], recorded


@case("F2787")
def damage_that_needs_no_repair_does_not_cost_a_restore_its_undoing(cluster, a, _):
    [(a / str(number)).touch() for number in range(200)]
    back_up(cluster), (a / "later").touch(), stop(cluster)
    keys = stored(cluster, "rank.0.keys.*")
    assert keys
    for parts in keys + stored(cluster, "rank.0.spare.*") + stored(cluster, "rank.0.fence.0"):
        damage(parts, "unreadable")
    run(cluster, "restore", cluster.folder / "backup"), run(cluster, "restore", "--undo", "--yes")
    return (start(cluster) / "later").exists(), "the later file is back"


def two_lives(cluster):
    """Each is restored from one backup with no record of the other, and writes the same files. The first is backed up."""
    back_up(cluster)
    for letter in (b"A", b"B"):
        (cluster.folder / "cluster/last-restore").unlink(missing_ok=True)
        top = restore_from_nothing(cluster)
        (top / "small").write_bytes(letter * 3000), (top / "large").write_bytes(letter * IN_A_BLOCK)
        sync(top / "large"), run(cluster, "snapshot", "create", "for-its-pack")
        if letter == b"A":
            run(cluster, "backup", cluster.folder / "other")
    stop(cluster)


@case("A2783")
def a_repair_takes_no_pack_of_a_restore_that_everything_has_forgotten(cluster, *_):
    two_lives(cluster), lose(cluster, "rank.*.pack.*")
    repair(cluster, "--yes", "--backup", cluster.folder / "other")
    small = start(cluster) / "small"
    return not small.exists(), f"it reads {small.exists() and small.read_bytes()[:3]}"


@case("A2783")
def a_restore_spoils_nothing_of_one_that_everything_had_forgotten(cluster, *_):
    two_lives(cluster)
    if (restored := cluster.run("restore", cluster.folder / "other")).returncode == 0:
        run(cluster, "restore", "--undo", "--yes")
    top = start(cluster)
    found = [fails((top / name).read_bytes) or (top / name).read_bytes()[:1] for name in ("small", "large")]
    run(cluster, "check")
    return found == [b"B", b"B"], f"the files read {found}; {restored.stderr}"
