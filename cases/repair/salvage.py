"""A repair keeps all that can be read, and its report names every other difference that a user can see.

One judge does that for each kind of object, damaged in each way, with the cluster serving and stopped."""

import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import time

from library.backups import start, stop
from library.bad_disk import make_silenceable
from library.commands import run
from library.damage import HEADER_BYTES, files_of, fingerprint, repair, without_standbys
from library.processes import kill
from library.rig import by_hand, case, on
from library.salvage import WAYS, aim, everything, harm, judge, make_a_deposit, populate, tree
from library.servers import servers
from library.waiting import wait_until


def matrix(cluster, top, targets, ways, is_serving, most_lost):
    before, store, lost = everything(cluster, top), cluster.folder / "cluster/store", {}
    assert len(before["tree"]) > len(dict(before["snapshots"])["noon"]) > 250
    stop(cluster)
    store.rename(cluster.folder / "sound")
    for way in ways:
        shutil.copytree(cluster.folder / "sound", store)
        if is_serving:
            # The holders then have it all in memory.
            tree(start(cluster))
        for target in targets:
            harm(cluster, aim(cluster, *target), way)
        report = repair(cluster, "--yes")
        # A holder replaces a missing segment by itself, and its manifest now and then.
        is_replaced = is_serving and ("manifest" in str(targets) or ("journal" in str(targets) and way == "missing"))
        assert report["damaged"] or is_replaced, f"{way}: nothing was damaged"
        if report["damaged"] and way != "missing":
            assert {it["object"] for it in report["damaged"]} & set(os.listdir(report["kept_in"])), way
        lost[way] = judge(cluster, start(cluster), before, report)
        stop(cluster)
        shutil.rmtree(store)
    return all(count <= most_lost.get(way, 0) for way, count in lost.items()), f"pieces lost: {lost}"


def losing(in_part, whole):
    return {"flipped": in_part, "bad sectors": in_part, "cut short": whole, "missing": whole}


# For each kind: which object, and how many pieces may be lost while stopped, and while serving.
KINDS = {
    "a_journal": (("rank.1.journal.*", -1), losing(10, 20), {}),
    "a_table": (("rank.1.table.*", -1), losing(110, 130), {}),
    "a_pack": (("rank.1.pack.*", -1), losing(2, 61), {}),
    "a_block": (("block.*", 1), losing(2, 19), losing(2, 19)),
    "a_snapshots_block": (("block.*", 0), {}, {}),
    "the_first_ledger": (("rank.0.ledger.*", -1), {}, {}),
    "another_ledger": (("rank.1.ledger.*", -1), {}, {}),
    "a_manifest": (("rank.1.manifest", 0), {}, {}),
}


def add_matrix(kind, is_serving):
    def attempt(cluster, a, _):
        target, *most_lost = KINDS[kind]
        populate(cluster, a)
        return matrix(cluster, a, [target], WAYS, is_serving, most_lost[is_serving])

    attempt.__name__ = f"all_is_kept_or_told_of_{kind}_{'serving' if is_serving else 'stopped'}"
    case("E1211" if kind == "a_pack" else "E1210")(on(without_standbys)(attempt))


for each in KINDS:
    add_matrix(each, False), add_matrix(each, True)


# Those that hold nothing of any file. They are damaged all at once.
LESSER_OBJECTS = [
    (pattern, -1)
    for pattern in ["rank-map", "revoked-credentials", "home", "rank.1.formatted"]
    + [f"rank.1.{kind}.*" for kind in ("fence", "bookmark", "spare", "keys")]
]


def revoke_and_populate(cluster, top):
    run(cluster, "credential", "issue", "doomed", "--out", cluster.folder / "doomed")
    run(cluster, "credential", "revoke", "doomed")
    populate(cluster, top)


def damage_the_lesser_objects(cluster, top, is_serving):
    revoke_and_populate(cluster, top)
    return matrix(cluster, top, LESSER_OBJECTS, WAYS, is_serving, {})


def outwait_silence(cluster, top, is_serving, targets, least_named, prepare=revoke_and_populate):
    """Each object answers again once the repair has named it, so one that it waits for in silence fails the case."""
    prepare(cluster, top)
    before = everything(cluster, top)
    stop(cluster)
    silent = {file.name: make_silenceable(cluster, file) for file in [aim(cluster, *it)[0] for it in targets]}
    if is_serving:
        start(cluster)
    for answers in silent.values():
        answers.clear()
    words = ["timeout", "240", *cluster.command, "repair", "--yes", "--json"]
    command, named = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True), []
    for line in command.stderr:
        found = re.search(r"no answer for (\S+) in", line)
        assert found, line
        named.append(found[1]), silent.pop(found[1]).set()
    for answers in silent.values():
        answers.set()
    report = json.loads(command.communicate()[0])
    lost = judge(cluster, start(cluster), before, report)
    assert report["clean"], report
    return not lost and len(named) >= least_named, f"{lost} pieces lost; it named {named}"


def add_for_both_states(defect, name, stage, *arguments):
    for state in "stopped", "serving":

        def attempt(cluster, a, _, state=state):
            return stage(cluster, a, state == "serving", *arguments)

        attempt.__name__ = f"{name}_{state}"
        case(defect)(on(without_standbys)(attempt))


add_for_both_states("E1210", "all_is_kept_of_the_lesser_objects", damage_the_lesser_objects)
add_for_both_states("E1213", "silence_costs_nothing", outwait_silence, [it[0] for it in KINDS.values()], len(KINDS))
add_for_both_states("E1213", "silence_of_the_lesser_objects_costs_nothing", outwait_silence, LESSER_OBJECTS, 4)


def populate_and_drain(cluster, top):
    """The snapshots then have their parts of rank 1 in what it has left."""
    populate(cluster, top)
    run(cluster, "rank", "drain", 1)


def deposit_and_populate(cluster, top):
    """Returns once the deposit has been swept away. No later holder then has a reason to write the object."""

    def is_swept():
        with contextlib.suppress(FileNotFoundError):
            newest = max((file.stat() for file in files_of(aim(cluster, *DEPOSITS))), key=lambda it: it.st_mtime)
            return newest.st_size < 2 * HEADER_BYTES

    make_a_deposit(cluster, top), populate(cluster, top)
    wait_until(is_swept, "the deposit is swept away")


def damage_one(cluster, top, is_serving, target, prepare):
    prepare(cluster, top)
    return matrix(cluster, top, [target], WAYS, is_serving, {})


ESTATE = {"manifest": ("rank.1.manifest", 0), "table": ("rank.1.table.*", 0), "pack": ("rank.1.pack.*", -1)}
DEPOSITS = ("deposits.1", 0)

for kind, target in ESTATE.items():
    add_for_both_states(
        "E1223", f"all_is_kept_or_told_of_a_retired_ranks_{kind}", damage_one, target, populate_and_drain
    )
add_for_both_states(
    "E1213",
    "silence_of_a_retired_rank_costs_nothing",
    outwait_silence,
    ESTATE.values(),
    len(ESTATE),
    populate_and_drain,
)
add_for_both_states("E1800", "all_is_kept_or_told_of_the_deposits", damage_one, DEPOSITS, deposit_and_populate)
add_for_both_states(
    "E1213", "silence_of_the_deposits_costs_nothing", outwait_silence, [DEPOSITS], 1, deposit_and_populate
)


def repair_through_kills(cluster, dice):
    """Returns one report of all that any try has shown."""
    shown = []
    for tries in range(1000):
        attempt = subprocess.Popen([*cluster.command, "repair", "--yes", "--json"], stdout=subprocess.PIPE, text=True)
        # Nothing is changed before the report is set aside.
        known = len(list(cluster.folder.glob("cluster/repairs/*/report.json")))
        while attempt.poll() is None and len(list(cluster.folder.glob("cluster/repairs/*/report.json"))) == known:
            time.sleep(0.002)
        time.sleep(dice.random() * 0.1 * 1.5**tries)
        attempt.kill()
        shown += map(json.loads, attempt.communicate()[0].splitlines())
        if attempt.returncode >= 0:
            assert attempt.returncode == 0
            break
    return {
        key: [it for report in shown for it in report[key]] for key, value in shown[0].items() if type(value) is list
    }


def add_random_damage(seed):
    def attempt(cluster, a, _):
        """Three kinds at once, with the holders serving, killed or stopped, and repairs that are killed until one ends."""
        dice = random.Random(seed)
        populate(cluster, a)
        before, state = everything(cluster, a), ["serving", "killed", "stopped"][seed % 3]
        stop(cluster)
        if state != "stopped":
            run(cluster, "up")
        if state == "killed":
            kill(servers(cluster))
        done = {kind: dice.choice(WAYS) for kind in dice.sample(sorted(KINDS), 3)}
        print(f"     seed {seed}: {state}, {done}", flush=True)
        for parts, way in [(aim(cluster, *KINDS[kind][0]), way) for kind, way in done.items()]:
            harm(cluster, parts, way)
        report = repair_through_kills(cluster, dice)
        lost = judge(cluster, start(cluster), before, report)
        return lost <= sum(KINDS[kind][1].get(way, 0) for kind, way in done.items()), f"{lost} pieces lost"

    attempt.__name__ = f"all_is_kept_or_told_of_random_damage_{seed}"
    by_hand(case("E1226")(attempt))


for each in range(36):
    add_random_damage(each)


@case("E1213")
def an_object_that_gives_no_answer_is_named_and_nothing_is_given_up(cluster, a, _):
    """Opening a FIFO waits for ever, as reading an unfound object does. Each kind is silent in a copy of its own."""

    def begin(site, target, *words):
        file = aim(site, *target)[0]
        file.unlink(), os.mkfifo(file)
        command = subprocess.Popen(["timeout", "180", *site.command, *words], stderr=subprocess.PIPE, text=True)
        return file.name, command

    populate(cluster, a)
    stop(cluster)
    trials, untouched = [], {}
    for kind, (target, *_) in KINDS.items():
        shutil.copytree(cluster.folder / "cluster", cluster.folder / kind / "cluster")
        site = type(cluster)(cluster.binary, cluster.folder / kind)
        config = site.folder / "cluster/rankfs.toml"
        config.write_text(config.read_text().replace(str(cluster.folder), str(site.folder)))
        trials.append(begin(site, target, "repair", "--yes"))
        untouched[site] = fingerprint(site)
    start(cluster)
    trials.append(begin(cluster, KINDS["a_block"][0], "check"))
    said = {name: command.stderr.readline() for name, command in trials}
    unnamed = [name for name, line in said.items() if name not in line or "mark_unfound_lost" not in line]
    changed = [site.folder.name for site, files in untouched.items() if fingerprint(site) != files]
    return not unnamed and not changed, f"not named: {unnamed}; changed: {changed}"
