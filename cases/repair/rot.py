"""Bytes that rot on the disks of real OSDs, under the judge of `salvage.py`. Each case has its own Ceph."""

import json
import os
import re
import signal
import subprocess

from library.backups import start, stop
from library.ceph import DATA, METADATA, objects, tool
from library.commands import run
from library.damage import BULLSEYE
from library.rig import by_hand, case, on, sync
from library.salvage import everything, judge, populate
from library.waiting import wait_until

# An erasure-coded pool has two such shards of data in each stripe, and can do without one.
SHARD = 4096


def contents_of(cluster, pool, name):
    tool(cluster, "rados", "-p", pool, "get", name, cluster.folder / "object")
    return (cluster.folder / "object").read_bytes()


def written_parts(file):
    end = 0
    while True:
        try:
            start = os.lseek(file, end, os.SEEK_DATA)
        except OSError:
            return
        end = os.lseek(file, start, os.SEEK_HOLE)
        yield start, os.pread(file, end - start, start)


def rot(cluster, stretches):
    """Garbles these bytes wherever the OSDs' disks have them."""
    found = set()
    for disk in cluster.ceph.glob("osd.*/block"):
        with open(disk, "r+b", buffering=0) as file:
            for offset, data in written_parts(file.fileno()):
                for match in re.finditer(b"|".join(map(re.escape, stretches)), data):
                    os.pwrite(file.fileno(), b"X" * 8, offset + match.start())
                    found.add(match[0])
            os.fsync(file.fileno())
    assert found == set(stretches), "the disks do not have those bytes"
    tool(cluster, "ceph", "tell", "osd.*", "cache", "drop")


def repair_as_advised(cluster):
    """Returns its report, and the objects that it named as silent."""
    command = [*cluster.command, "repair", "--yes", "--json"]
    repair, silent = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True), []
    for line in repair.stdout:
        if line.startswith("{"):
            assert repair.wait() == 0
            return json.loads(line), silent
        named = re.search(r"`ceph osd map (\S+) (\S+)`", line)
        assert named, line
        silent.append(named[2])
        group = json.loads(tool(cluster, "ceph", "osd", "map", *named.groups(), "-f", "json"))["pgid"]
        wait_until(
            lambda group=group: silent[-1] in tool(cluster, "ceph", "pg", group, "list_unfound"), "it is unfound"
        )
        tool(cluster, "ceph", "pg", group, "mark_unfound_lost", "delete")
    raise AssertionError("it gave no report")


def add_rot(store, kind, pool, part, is_cached, most_lost):
    def attempt(cluster, a, _):
        cluster.ceph = cluster.folder / "cluster/ceph"
        populate(cluster, a)
        before = everything(cluster, a)
        if not is_cached:
            stop(cluster), start(cluster)
        all_of_the_kind = [contents_of(cluster, pool, name) for name in objects(cluster, pool, part)]
        data = max(reversed(all_of_the_kind), key=lambda it: (BULLSEYE.encode() in it, len(it)))
        at = max(data.find(BULLSEYE.encode()) - 2 * SHARD, len(data) // 2) // (2 * SHARD) * 2 * SHARD + 100
        rot(cluster, [data[at + shard * SHARD :][:400] for shard in range(2 if store == "rados-ec" else 1)])
        report, silent = repair_as_advised(cluster)
        assert report["damaged"] or silent, "nothing was damaged"
        lost = judge(cluster, start(cluster), before, report)
        return lost <= most_lost, f"{lost} pieces lost; silent: {silent}"

    attempt.__name__ = f"rot_in_{kind}_on_{store.replace('-', '_')}"
    by_hand(case("E1213" if store == "rados" else "E1211")(on(lambda _: ["--store", store])(attempt)))


add_rot("rados-ec", "a_pack", DATA, "rank.1.pack.", False, 4)
add_rot("rados-ec", "a_block", DATA, "block.", False, 1)
add_rot("rados", "a_block", DATA, "block.", False, 19)
add_rot("rados", "a_cached_pack", DATA, "rank.1.pack.", True, 0)
add_rot("rados", "a_cached_table", METADATA, "rank.1.table.", True, 0)
add_rot("rados", "a_serving_journal", METADATA, "rank.1.journal.", True, 0)


@case("E3169")
@on(lambda _: ["--store", "rados-ec"])
def a_repair_gives_up_no_block_whose_sound_shard_is_on_an_osd_that_is_down(cluster, a, _):
    """One of its three shards has rotted, and Ceph answers EIO while another is out of reach."""
    cluster.ceph = cluster.folder / "cluster/ceph"
    (a / "file").write_bytes(contents := os.urandom(200_000)), sync(a / "file")
    (block,) = objects(cluster, DATA, "block.")
    rot(cluster, [contents_of(cluster, DATA, block)[6 * SHARD + 100 :][:400]])
    osd = json.loads(tool(cluster, "ceph", "osd", "map", DATA, block, "-f", "json"))["acting"][2]
    os.kill(int((cluster.ceph / f"run/osd.{osd}.pid").read_text()), signal.SIGKILL)
    tool(cluster, "ceph", "osd", "down", osd)
    first = cluster.run("repair", "--yes")
    if first.returncode != 1 or f"osd.{osd}, which is down" not in first.stderr:
        return False, first.stdout + first.stderr
    tool(cluster, "ceph", "osd", "lost", osd, "--yes-i-really-mean-it")
    assert "with 1 losses" in run(cluster, "repair"), "an OSD that is lost for good keeps a repair from its work"
    stop(cluster)
    return (start(cluster) / "file").read_bytes() == contents, first.stderr
