"""Nothing frees what a backup or a snapshot still needs, and nothing else is kept."""

import os
import random
import resource
import subprocess

from library.backups import await_collection, backups, blocks, discard, restore, snapshots, start, stop, write_block
from library.commands import run
from library.damage import repair, stored
from library.releases import FIXTURES, SHAPE, differences, evict_the_absent, unpack
from library.rig import by_hand, case, on
from library.waiting import wait_until


@case("F1200")
def a_restore_after_a_drain_keeps_what_older_backups_need(cluster, a, _):
    (a / "lab").mkdir()
    run(cluster, "pin", "/lab", 1)
    _, needed = write_block(cluster, a / "lab/results")
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    discard(a / "lab/results")
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    run(cluster, "rank", "drain", 1)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    await_collection(cluster, restore(cluster), [0])
    return needed <= blocks(cluster), f"the first backup has lost {needed - blocks(cluster) or 'nothing'}"


class History:
    """Random steps on a release's store. After each, the data pool has all that any backup in the folder needs."""

    def __init__(self, cluster, top, seed):
        self.cluster, self.top, self.dice = cluster, top, random.Random(seed)
        self.files, self.ranks, self.kept, self.steps = {}, [0, 1, 2, 3], {}, []

    def write(self):
        for rank in range(4):
            name = f"tree/on-{rank}/file{len(self.steps)}"
            self.files[name] = write_block(self.cluster, self.top / name)

    def remove(self):
        for name in self.dice.sample(sorted(self.files), len(self.files) * 2 // 3):
            discard(self.top / name)
            del self.files[name]

    def move(self):
        for name in self.dice.sample(sorted(self.files), len(self.files) // 2):
            moved = f"tree/on-{self.dice.randrange(4)}/moved{self.dice.getrandbits(64)}"
            (self.top / name).rename(self.top / moved)
            self.files[moved] = self.files.pop(name)

    def back_up(self):
        run(self.cluster, "backup", "--metadata-only", self.cluster.folder / "backup", "--keep", 40)
        self.kept[backups(self.cluster)[-1]] = dict(self.files), list(self.ranks)

    def drain(self):
        if len(self.ranks) > 1:
            rank = self.ranks.pop(self.dice.randrange(1, len(self.ranks)))
            run(self.cluster, "rank", "drain", rank, "--to", self.dice.choice(self.ranks))

    def schedule(self):
        run(self.cluster, "snapshot", "schedule", "--every", f"{self.dice.choice([3, 5])}s", "--keep", 1)
        if self.dice.random() < 0.5:
            run(self.cluster, "snapshot", "schedule", "--off")

    def restore(self):
        name = self.dice.choice([*self.kept, *list(self.kept)[-1:] * len(self.kept)])
        self.top = restore(self.cluster, "--snapshot", name)
        self.files, self.ranks = dict(self.kept[name][0]), list(self.kept[name][1])
        for path, (contents, _) in self.files.items():
            assert (self.top / path).read_bytes() == contents, path
        await_collection(self.cluster, self.top, self.ranks)

    def go(self, rounds):
        """Returns what was lost, if anything was."""
        for _ in range(rounds):
            middle = [self.remove, self.remove, self.move, self.drain, self.drain, self.schedule, self.write]
            self.dice.shuffle(middle)
            for step in *(it for change in (self.write, *middle) for it in (change, self.back_up)), self.restore:
                self.steps.append(step.__name__)
                step()
                present = blocks(self.cluster)
                for name, (files, _) in self.kept.items():
                    if lost := [path for path, (_, objects) in files.items() if objects - present]:
                        return [f"after {self.steps}, {name} has lost {lost}"]
        return []


def without_backups(cluster, top, at_first):
    """Once the release's backup is restored and all are given up, what came later goes, and nothing else."""
    run(cluster, "snapshot", "remove", "restored", "--yes")
    wait_until(lambda: not stored(cluster, "rank.0.leftovers.*"), "the leftovers are deleted")
    run(cluster, "check")
    return differences(cluster, top / "tree", "backup") + [f"{it} is leaked" for it in blocks(cluster) - at_first]


def add_history(seed, rounds, mark):
    def upgraded(cluster):
        unpack(cluster, FIXTURES[seed % len(FIXTURES)])
        return SHAPE

    def attempt(cluster, a, _):
        evict_the_absent(cluster)
        run(cluster, "balancer", "off")
        (of_the_release,) = backups(cluster)
        at_first, history = blocks(cluster), History(cluster, a, seed)
        wrong = history.go(rounds)
        top = restore(cluster, "--snapshot", of_the_release)
        wrong += differences(cluster, top / "tree", "backup")
        wrong = wrong or without_backups(cluster, top, at_first)
        return not wrong, "; ".join(wrong) or f"{len(history.kept)} backups outlasted {len(history.steps)} steps"

    attempt.__name__ = f"every_backup_outlasts_random_history_{seed}"
    mark(case("F1200")(on(upgraded)(attempt)))


for short in range(4):
    add_history(short, 1, lambda it: it)
for long in range(4, 12):
    add_history(long, 4, by_hand)


def die_at_the_first_write():
    for limit in resource.RLIMIT_FSIZE, resource.RLIMIT_CORE:
        resource.setrlimit(limit, (0, 0))


def interrupt_a_backup(cluster):
    command = [*cluster.command, "backup", "--metadata-only", cluster.folder / "backup"]
    killed = subprocess.run(command, check=False, capture_output=True, preexec_fn=die_at_the_first_write)
    assert killed.returncode < 0, killed


@case("F1202")
def the_next_backup_removes_the_snapshot_of_an_interrupted_one(cluster, *_):
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    for _ in range(3):
        interrupt_a_backup(cluster)
    left = len(snapshots(cluster)) - 1
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    return left == 1 and snapshots(cluster) == backups(cluster), f"three left {left}; now {snapshots(cluster)}"


@case("F1202")
def a_copy_of_a_folder_removes_no_snapshot_that_the_original_had_begun(cluster, *_):
    interrupt_a_backup(cluster)
    (begun,) = snapshots(cluster)
    subprocess.run(["cp", "-a", cluster.folder / "backup", cluster.folder / "copy"], check=True)
    run(cluster, "backup", "--metadata-only", cluster.folder / "copy")
    return begun in snapshots(cluster), f"{begun} had been begun; now {snapshots(cluster)}"


@case("F2159")
def a_copy_with_the_originals_path_and_number_removes_no_snapshot_that_it_had_begun(cluster, *_):
    """Each is the top of a disk of its own, as on two machines."""
    (folder := cluster.folder / "backup").mkdir()
    mount = ["mount", "-t", "tmpfs", "-o", "mode=700", "none", folder]
    subprocess.run(mount, check=True), interrupt_a_backup(cluster)
    (begun,), number = snapshots(cluster), folder.stat().st_ino
    subprocess.run(["cp", "-a", folder, cluster.folder / "copy"], check=True)
    subprocess.run(["umount", folder], check=True), subprocess.run(mount, check=True)
    cluster.undo.append(["umount", "-l", folder])
    subprocess.run(["cp", "-a", f"{cluster.folder}/copy/.", folder], check=True)
    assert folder.stat().st_ino == number
    run(cluster, "backup", "--metadata-only", folder)
    return begun in snapshots(cluster), f"{begun} had been begun; now {snapshots(cluster)}"


@case("F1203")
def a_backup_restores_after_the_repair_of_a_pack(cluster, a, _):
    """With far fewer files, a compaction would drop the hidden rows at once."""
    run(cluster, "balancer", "off")
    for batch, count in ("first", 3000), ("second", 5):
        (a / batch).mkdir()
        for number in range(count):
            (a / batch / str(number)).write_bytes(os.urandom(3000))
        run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    stored(cluster, "rank.0.pack.*")[-1][0].unlink()
    stop(cluster)
    assert len(repair(cluster, "--yes")["lost"]) == 5
    start(cluster)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    stop(cluster)
    restored = cluster.run("restore", cluster.folder / "backup")
    return restored.returncode == 0, restored.stderr or "it was restored"


@case("F1204")
def a_drain_makes_no_snapshot_keep_later_blocks(cluster, a, _):
    (a / "lab").mkdir()
    run(cluster, "pin", "/lab", 1)
    for number in range(20):
        write_block(cluster, a / f"lab/old{number}")
    run(cluster, "snapshot", "create", "past")
    needed = blocks(cluster)
    for number in range(20):
        write_block(cluster, a / f"lab/new{number}")
    run(cluster, "rank", "drain", 1)
    for path in (a / "lab").iterdir():
        discard(path)
    wait_until(lambda: blocks(cluster) <= needed, "the later blocks are deleted")
    return blocks(cluster) == needed, f"{len(blocks(cluster))} blocks are stored, and the snapshot has {len(needed)}"


@case("F1208")
def what_was_written_after_a_backup_goes_with_the_restores_snapshot(cluster, a, _):
    """Rank 2 is added after the first backup, so its pack has no rank once that is restored."""

    def contents():
        return {parts[0].name for kind in ("block.*", "rank.*.pack.*") for parts in stored(cluster, kind)}

    def back_up_some_files(folder, rank):
        folder.mkdir()
        run(cluster, "pin", f"/{folder.name}", rank)
        write_block(cluster, folder / "large"), (folder / "small").write_bytes(os.urandom(3000))
        run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
        return contents()

    first = back_up_some_files(a / "early", 1)
    run(cluster, "rank", "add")
    both = back_up_some_files(a / "late", 2)
    top = restore(cluster, "--snapshot", backups(cluster)[0])
    run(cluster, "snapshot", "create", "other"), run(cluster, "snapshot", "remove", "other")
    await_collection(cluster, top, [0])
    kept = contents()
    run(cluster, "snapshot", "remove", "restored", "--yes")
    wait_until(lambda: not stored(cluster, "rank.0.leftovers.*"), "the leftovers are deleted")
    run(cluster, "check")
    return kept == both and contents() == first, f"gone too soon: {both - kept}; leaked: {contents() - first}"
