"""`rankfs repair`: each kind of stored object, damaged in each way, and repairs that are killed."""

import json
import multiprocessing
import os
import shutil
import subprocess
import time

from library.commands import run
from library.damage import (
    BULLSEYE,
    WAYS,
    damage,
    files_of,
    fill,
    fingerprint,
    judge,
    of_the_journal,
    populate,
    repair,
    stored,
    tree,
    within,
    without_standbys,
)
from library.rig import as_user, by_hand, case, fails, on


def matrix(cluster, top, pattern, index, is_expected, *options):
    """Damages one object of a stopped cluster in each way."""
    before, store, seen = populate(cluster, top), cluster.folder / "cluster/store", {}
    run(cluster, "credential", "issue", "doomed", "--out", cluster.folder / "doomed")
    run(cluster, "credential", "revoke", "doomed")
    for number, way in enumerate(WAYS):
        for path in cluster.mounts:
            subprocess.run(["umount", path], check=True)
            cluster.mounts[path].wait()
        cluster.mounts = {}
        run(cluster, "down")
        if number == 0:
            store.rename(cluster.folder / "sound")
        shutil.rmtree(store, ignore_errors=True)
        shutil.copytree(cluster.folder / "sound", store)
        found = stored(cluster, pattern)
        aimed = [it for it in found if any(BULLSEYE.encode() in file.read_bytes() for file in files_of(it))]
        damage((aimed or found)[index], way)

        untouched, foretold = fingerprint(cluster), repair(cluster, *options)
        assert fingerprint(cluster) == untouched, "it changed something without --yes"
        report = repair(cluster, "--yes", *options)
        assert (foretold["lost"], foretold["gaps"]) == (report["lost"], report["gaps"]), (foretold, report)
        if way in WAYS[:2] and report["damaged"]:
            assert len(os.listdir(report["kept_in"])) > 1, "the damaged bytes were not kept"
        run(cluster, "up")
        lost = judge(cluster, before, report, way)
        assert is_expected(way, lost), f"{way}: {sorted(lost)[:20]} {report['damaged']}"
        seen[way] = len(lost)
    return True, f"paths lost: {seen}"


def nothing(_, lost):
    return not lost


def add_matrix(name, pattern, index, is_expected, has_backup=False):
    def attempt(cluster, a, _):
        return matrix(cluster, a, pattern, index, is_expected, *["--backup", cluster.folder / "backup"] * has_backup)

    attempt.__name__ = f"repair_of_{name}"
    case("E570")(attempt)


add_matrix("a_journal", "rank.1.journal.*", -1, of_the_journal)
add_matrix("a_table", "rank.1.table.*", -1, within("/1/middle", [150, 210]))
add_matrix("a_table_from_a_backup", "rank.1.table.*", 0, nothing, has_backup=True)
add_matrix("a_manifest", "rank.0.manifest", 0, nothing)
add_matrix("a_ledger", "rank.0.ledger.*", -1, nothing)
add_matrix("a_fence", "rank.1.fence.*", 0, nothing)
add_matrix("a_bookmark", "rank.1.bookmark.*", 0, nothing)
add_matrix("the_map", "rank-map", 0, nothing)
add_matrix("the_revocations", "revoked-credentials", 0, nothing)
add_matrix("a_pack", "rank.1.pack.*", -1, within("/1/middle", [2, 101]))
add_matrix("a_block", "block.*", 0, lambda way, lost: list(lost) == ["/0/old/inner/large"] * (way != "unreadable"))


@case("E570")
def repair_from_memory_and_a_backup_pauses_nothing(cluster, a, _):
    before = populate(cluster, a)
    for pattern, index in ("rank.1.journal.*", None), ("rank.0.table.*", 0), ("rank-map", 0):
        found = stored(cluster, pattern)
        aimed = [it for it in found if any(BULLSEYE.encode() in file.read_bytes() for file in files_of(it))]
        damage(aimed[0] if index is None else found[index], "flipped")
    report = repair(cluster, "--yes", "--backup", cluster.folder / "backup")
    lost, remedies = judge(cluster, before, report, "c"), {it["remedy"] for it in report["damaged"]}
    well = not lost and not report["ranks_to_pause"] and remedies >= {"memory", "backup"}
    return well and (a / "1/new/victim").is_symlink(), f"{remedies}, lost {lost}, paused {report['ranks_to_pause']}"


@case("E570")
def repair_saves_the_rows_that_a_server_has_cached(cluster, a, _):
    before = populate(cluster, a)
    damage(stored(cluster, "rank.1.table.*")[-1], "missing")
    foretold, report = repair(cluster), repair(cluster, "--yes")
    lost = judge(cluster, before, report, "c")
    return foretold["may_lose_less"] and not lost, f"{len(foretold['lost'])} losses foretold, {len(lost)} paths lost"


@case("E570")
def repair_leaves_sound_ranks_and_mounts_serving(cluster, a, b):
    before = populate(cluster, a)
    tree(b)
    damage(stored(cluster, "block.*")[0], "flipped")
    report = repair(cluster, "--yes")
    (loss,) = report["lost"]
    reader = as_user(lambda: os._exit(fails(open, b / loss["found_at"][1:])))
    reader.join()
    is_gone = [not (top / "0/old/inner/large").exists() for top in (a, b)]
    judge(cluster, before, report, "c")
    shutil.rmtree(a / "lost+found")
    run(cluster, "check")
    well = all(is_gone) and reader.exitcode == 1 and report["ranks_to_pause"] == [0] and not report["ranks_that_evict"]
    return well, f"{loss}; gone from mounts: {is_gone}; paused {report['ranks_to_pause']}"


@case("E551")
def repair_from_memory_mends_a_ledger_that_a_snapshot_shares(cluster, a, _):
    before = populate(cluster, a)
    damage(stored(cluster, "rank.0.ledger.*")[-1], "missing")
    report = repair(cluster, "--yes")
    lost, quotas = judge(cluster, before, report, "c"), json.loads(run(cluster, "quota", "list", "--json"))["quotas"]
    has_its_ledger = [quota["tree"] for quota in quotas] == [1, 2] and not report["ranks_that_evict"]
    return not lost and has_its_ledger and (a / "1/new/victim").is_symlink(), f"{lost}, {report['damaged']}"


@case("E550")
@by_hand
def repair_pauses_no_rank_of_a_sound_cluster_that_is_busy(cluster, a, b):
    def shuttle(top, name):
        (top / "0" / f"d{name}").mkdir()
        while True:
            (top / "0" / f"f{name}").write_bytes(os.urandom(100_000))
            for moved in f"f{name}", f"d{name}":
                os.rename(top / "0" / moved, top / "1" / moved), os.rename(top / "1" / moved, top / "0" / moved)

    for rank in "01":
        (a / rank).mkdir()
        run(cluster, "pin", f"/{rank}", rank)
    jobs = [multiprocessing.Process(target=shuttle, args=(top, name)) for name, top in enumerate([a, b] * 3)]
    for job in jobs:
        job.start()
    unclean = sum(not repair(cluster, "--yes")["clean"] for _ in range(200))
    are_alive = all(job.is_alive() for job in jobs)
    for job in jobs:
        job.kill()
    return not unclean and are_alive, f"{unclean} of 200 runs found something to do"


@case("E571")
@on(without_standbys)
def repair_looks_at_thousands_of_files(cluster, a, _):
    """That is many batches of looks at the data pool."""
    populate(cluster, a)
    fill(a, "many", 1200)
    run(cluster, "snapshot", "create", "evening")
    before = tree(a)
    damage(stored(cluster, "rank.1.pack.*")[-1], "flipped")
    found = repair(cluster)["lost"]
    # The server still has that pack in memory.
    lost = judge(cluster, before, repair(cluster, "--yes"), "c")
    return len(found) in (1, 2) and not lost, f"found {found}, lost {lost}"


@case("E570")
def repair_can_be_killed_at_any_step(cluster, a, _):
    """Each try is killed a little later than the last, until one ends. Servers meet whatever each has left."""
    before = populate(cluster, a)
    damage(stored(cluster, "rank.1.table.*")[-1], "flipped")
    damage(stored(cluster, "rank.1.pack.*")[0], "flipped")
    damage(stored(cluster, "block.*")[0], "missing")
    kills = 0
    while True:
        attempt = subprocess.Popen([*cluster.command, "repair", "--yes"], stdout=subprocess.DEVNULL)
        time.sleep(0.02 * 1.15**kills)
        if attempt.poll() is not None:
            break
        attempt.kill()
        attempt.wait()
        kills += 1
    reports = [json.loads(path.read_text()) for path in sorted(cluster.folder.glob("cluster/repairs/*/report.json"))]
    lost = judge(cluster, before, [report for report in reports if report["lost"]][-1], "c")
    return attempt.returncode == 0 and "/0/old/inner/large" in lost, f"killed {kills} times, {len(lost)} paths lost"
