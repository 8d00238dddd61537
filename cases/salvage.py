"""A repair keeps all that can be read, and its report names every other difference that a user can see.

One judge does that for each kind of object, damaged in each way, with the cluster serving and stopped."""

import contextlib
import json
import os
import random
import re
import shutil
import stat
import subprocess
import time

from bad_disk import make_silenceable, make_unreadable
from durable import kill, servers, stall_rank_one
from repairs import BULLSEYE, HEADER_BYTES, damage, files_of, fill, fingerprint, repair, run, stored, without_standbys
from retention import start, stop, wait_until
from rig import by_hand, case, fails, on, sync
from upgrades import settings

# The least of a block that can be verified.
PIECE = 16 << 10
WAYS = ["flipped", "bad sectors", "unreadable", "cut short", "missing"]
# What each kind of loss allows to differ.
EXCUSES = {
    "attributes": {"mode", "owner"},
    "xattrs": {"xattrs"},
    "times": {"mtime"},
    "links": {"links", "sealed"},
    "contents": {"pieces", "size", "links", "sealed"},
    "name": {"links", "sealed"},
    "last-change": {"mode", "owner", "xattrs", "mtime", "links", "pieces", "size"},
}


def populate(cluster, top):
    """`old` is in a backup, `middle` in a later table, `new` only in the journals, and `gone` only in a snapshot."""
    run(cluster, "balancer", "off")
    for rank in "01":
        (top / rank).mkdir()
        run(cluster, "pin", f"/{rank}", rank)
    run(cluster, "quota", "set", "/1", "--files", 10_000)
    run(cluster, "limit", "--job", "flood", 5)
    run(cluster, "snapshot", "schedule", "--every", "30d", "--keep", 2)
    for name in "gone", "log":
        (top / "0" / name).write_bytes(random.Random(name).randbytes(300_000)), sync(top / "0" / name)
    with open(top / "0/log", "ab") as log:
        log.write(b"its last lines" * 200)
    fill(top, "older", 10)
    run(cluster, "backup", "--metadata-only", cluster.folder / "backup")
    os.truncate(top / "0/gone", 0)
    fill(top, "middle", 120)
    run(cluster, "seal", "/1/middle")
    run(cluster, "snapshot", "create", "noon")
    fill(top, "new", 6)
    for name, target in ("before", "a"), ("victim", BULLSEYE), ("after", "b"):
        (top / "1/new" / name).symlink_to(target), sync(top / "1/new")


def pieces_of(path):
    """None for each that gives an error."""
    with open(path, "rb", buffering=0) as file:
        for offset in range(0, os.fstat(file.fileno()).st_size, PIECE):
            try:
                yield os.pread(file.fileno(), PIECE, offset)
            except OSError:
                yield None


def look_at(path):
    info = path.lstat()
    seen = {"mode": info.st_mode, "owner": (info.st_uid, info.st_gid), "mtime": info.st_mtime_ns}
    if stat.S_ISLNK(info.st_mode):
        return seen | {"pieces": [os.readlink(path)]}
    seen["xattrs"] = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    if stat.S_ISREG(info.st_mode):
        is_sealed = fails(lambda: os.close(os.open(path, os.O_WRONLY)))
        seen |= {"links": info.st_nlink, "size": info.st_size, "pieces": list(pieces_of(path)), "sealed": is_sealed}
    return seen


def tree(top):
    found = {}
    for folder, directories, files in os.walk(top):
        for path in (top / folder / name for name in directories + files):
            with contextlib.suppress(OSError):
                found[f"/{path.relative_to(top)}"] = look_at(path)
    return found


def everything(cluster, top):
    listed = json.loads(run(cluster, "snapshot", "list", "--json"))["snapshots"]
    past = [(it["name"], tree(top / ".snap" / it["name"])) for it in listed]
    return {"tree": tree(top), "settings": settings(cluster), "snapshots": past}


def untold_in_the_tree(before, after, report):
    told = {}
    for loss in report["lost"]:
        told.setdefault(loss["path"], []).append(loss)
    unsealed = tuple(it["path"] + "/" for it in report["lost"] if it["lost"] == "seal")
    for path, was in before.items():
        # Without a directory's name, the report can give only the end of a path.
        losses = told.get(path, []) + [
            it for it in report["lost"] if "?/" in it["path"] and path.endswith(it["path"].rpartition("?")[2] or "?")
        ]
        kinds = {it["lost"] for it in losses}
        found = after.get(next((it["found_at"] for it in losses if it["found_at"]), path))
        if found is None:
            differing = set() if kinds & {"all", "entry"} else {"its name"}
        else:
            excused = set().union(*(EXCUSES.get(kind, ()) for kind in kinds), ["sealed"] * path.startswith(unsealed))
            differing = {field for field in was if was[field] != found.get(field)} - excused
        # Lost records name no paths. They can have touched only what has changed since the last checkpoint.
        if differing and not (report["gaps"] and ("/new" in path or differing == {"mtime"})):
            yield f"{path} differs in {differing}, and the report says {kinds or 'nothing'}"
    for path in after.keys() - before.keys():
        if not path.startswith("/lost+found"):
            yield f"{path} has appeared"
    yield from (f"{path} cannot be read" for path, it in after.items() if None in it.get("pieces", []))


def untold(before, after, report):
    """Each difference that the report does not name."""
    yield from untold_in_the_tree(before["tree"], after["tree"], report)
    lost_settings = {it["lost"] for it in report["lost_settings"]}
    for kind, was in before["settings"].items():
        if was != after["settings"][kind] and kind not in lost_settings:
            yield f"the {kind} were {was}, and are {after['settings'][kind]}"
    for (old_name, was), (name, found) in zip(before["snapshots"], after["snapshots"], strict=True):
        if name != old_name and name not in json.dumps(report["lost_settings"]):
            yield f"the snapshot {old_name} is now {name}"
        if was != found and name not in report["damaged_snapshots"]:
            yield f"the snapshot {name} differs at {[path for path in was if was[path] != found.get(path)][:3]}"


def judge(cluster, top, before, report):
    """Returns how many pieces of files are nowhere to be found any more."""
    report.setdefault("lost_settings", [])
    run(cluster, "check")
    after = everything(cluster, top)
    hidden = list(untold(before, after, report))
    assert not hidden, hidden[:5]
    again = repair(cluster)
    assert again["clean"], again
    were, are = ({piece for it in seen["tree"].values() for piece in it.get("pieces", [])} for seen in (before, after))
    return len(were - are)


def aim(cluster, pattern, index):
    found = stored(cluster, pattern)
    aimed = [it for it in found if any(BULLSEYE.encode() in file.read_bytes() for file in files_of(it))]
    return (aimed or found)[index]


def harm(cluster, parts, way):
    if way == "missing":
        # A holder may be changing the rest, which means nothing without this.
        return parts[0].unlink()
    if way != "bad sectors":
        return damage(parts, way)
    file = max(
        files_of(parts), key=lambda it: (BULLSEYE.encode() in it.read_bytes(), it.stat().st_size, it.stat().st_mtime)
    )
    if parts[0].name.startswith("deposits"):
        # They shrink as they are swept, so the largest file may be an old version.
        file = max(files_of(parts), key=lambda it: it.stat().st_mtime)
    data = file.read_bytes()
    at = data.find(BULLSEYE.encode()) if BULLSEYE.encode() in data else (HEADER_BYTES + len(data)) // 2
    return make_unreadable(cluster, file, range(at, at + 16))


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


def make_a_deposit(cluster, top):
    """A rank has no object for deposits before the first is made."""
    mend = stall_rank_one(cluster, top)
    subprocess.run("echo first >> one/log; sync zero", shell=True, cwd=top, check=True, timeout=120)
    mend(), sync(top / "one/log")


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
