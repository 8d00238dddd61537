"""`rankfs repair` of much damage at once, in a large tree with contents, and of a journal on RADOS.

FILES and SEED in the environment vary the first.
"""

import os
import random
import subprocess
import time

from library.ceph import DATA, METADATA, objects, own_ceph, tool
from library.commands import run
from library.damage import BULLSEYE, WAYS, damage, judge, of_the_journal, populate, repair, stored, tree
from library.rig import MIB, by_hand, case, fails, on

FILES = int(os.environ.get("FILES", "40000"))
LAYERS, FILES_PER_FOLDER = 2, 100


def stop(cluster):
    for path, mount in cluster.mounts.items():
        subprocess.run(["umount", path], check=True)
        mount.wait()
    cluster.mounts = {}
    run(cluster, "down")


def import_trees(cluster, dice):
    """Returns the folder that they were copied from."""
    source = cluster.folder / "source"
    run(cluster, "balancer", "off")
    for rank in "01":
        run(cluster, "fs", "mkdir", f"/{rank}")
        run(cluster, "pin", f"/{rank}", rank)
        for layer in range(LAYERS):
            for number in range(FILES // 2 // LAYERS):
                folder = source / f"{rank}/{layer}/folder{number // FILES_PER_FOLDER}"
                folder.mkdir(parents=True, exist_ok=True)
                (size,) = dice.choices([20, 3000, 30_000, 100_000, 5 * MIB], [400, 500, 80, 19.5, 0.5])
                (folder / f"file{rank}.{layer}.{number}").write_bytes(dice.randbytes(size))
            run(cluster, "import", f"/{rank}/{layer}", "--tree", source / f"{rank}/{layer}")
            run(cluster, "snapshot", "create", "checkpoint")
            run(cluster, "snapshot", "remove", "checkpoint")
    return source


def damage_in_ceph(cluster, pool, name, way):
    if way == "missing":
        tool(cluster, "rados", "-p", pool, "rm", name)
        return
    tool(cluster, "rados", "-p", pool, "get", name, copy := cluster.folder / "object")
    if way == "unreadable":
        # Unlike a file of the local store, an object has no header without which the rest is lost.
        copy.write_bytes(random.Random(name).randbytes(copy.stat().st_size))
    else:
        damage([copy], way)
    tool(cluster, "rados", "-p", pool, "put", name, copy)


def noted(top):
    """The paths with an import's note of their origin, which is an extended attribute that no listing shows."""
    return {f"/{it.relative_to(top)}" for it in top.rglob("*") if not fails(os.getxattr, it, "trusted.rankfs.origin")}


def repair_much(cluster, top, find, spoil):
    """A third of the packs and 30 blocks are damaged in any way, and 16 bytes are flipped in every table."""
    dice = random.Random(os.environ.get("SEED", "0"))
    before, had_notes = tree(import_trees(cluster, dice)), noted(top)
    stop(cluster)
    run(cluster, "up")
    packs = find(DATA, ".pack.")
    for victim in dice.sample(packs, len(packs) // 3 + 1) + dice.sample(find(DATA, "block."), 30):
        spoil(DATA, victim, dice.choice(WAYS))
    for victim in find(METADATA, ".table."):
        spoil(METADATA, victim, os.environ.get("WAY", "flipped"))
    began = time.monotonic()
    report = repair(cluster, "--yes")
    took = time.monotonic() - began
    # A directory in lost+found takes along what is in it, and the report does not list that.
    moved = tuple(f"{loss['path']}/" for loss in report["lost"] if loss["lost"] == "name")
    # The source has no extended attributes, so only such a note can be lost.
    unnoted = {loss["path"] for loss in report["lost"] if loss["lost"] == "xattrs" and loss["path"] in before}
    assert unnoted <= had_notes - noted(cluster.mount("notes")), unnoted
    report["lost"] = [loss for loss in report["lost"] if loss["lost"] != "xattrs"]
    lost = judge(cluster, {path: state for path, state in before.items() if not path.startswith(moved)}, report, "c")
    seen = f"{len(report['damaged'])} objects repaired in {took:.1f} s; {len(lost)} of {len(before)} paths lost"
    return 0 < len(lost) < len(before) / 2 and not report["gaps"], f"{seen}, and {len(unnoted)} notes"


@case("E570")
@by_hand
def repair_of_much_damage(cluster, a, _):
    return repair_much(cluster, a, lambda _, part: stored(cluster, f"*{part}*"), lambda _, *how: damage(*how))


@case("E570")
@by_hand
@on(own_ceph())
def repair_of_much_damage_on_rados(cluster, a, _):
    return repair_much(cluster, a, lambda *which: objects(cluster, *which), lambda *how: damage_in_ceph(cluster, *how))


def add_journal_on_rados(way):
    def attempt(cluster, a, _):
        """The rank's holder and all standbys are killed, so that no memory has what the journal has lost."""
        before = populate(cluster, a)
        status = cluster.status()
        for server in [*status["standbys"], status["ranks"][1]]:
            os.kill(server["pid"], 9)
        for name in objects(cluster, METADATA, "rank.1.journal."):
            tool(cluster, "rados", "-p", METADATA, "get", name, copy := cluster.folder / "object")
            if BULLSEYE.encode() in copy.read_bytes():
                damage_in_ceph(cluster, METADATA, name, way)
        report = repair(cluster, "--yes")
        run(cluster, "up")
        lost = judge(cluster, before, report, "c")
        is_expected = of_the_journal(way.replace("unreadable", "missing"), lost)
        return is_expected, f"{len(lost)} paths lost, {len(report['gaps'])} gaps"

    attempt.__name__ = f"repair_of_a_journal_on_rados_{way.replace(' ', '_')}"
    case("E570")(by_hand(on(own_ceph())(attempt)))


for each in WAYS:
    add_journal_on_rados(each)
