"""A link or a rename that was answered survives the death of the other rank's holder with its witness.

That rank's journal stalls, so its vote was early, and only the coordinator has its share. They need `chattr`.
`sim/early_votes.rs` shows the same without the clock, which may end early votes before these are staged.
"""

import os

from library.files import read
from library.processes import kill
from library.processes import outcome_within as outcome
from library.rig import case, sync
from library.servers import evict, jam, servers, start_again


def stage_and_publish(node, name):
    os.link(node / f"one/{name}.reference", node / f"zero/{name}.staged")
    os.rename(node / f"zero/{name}.draft", node / f"one/{name}.output")


def shares_survive(cluster, a, b, spared_holders):
    for directory in ("zero", "one"):
        (a / directory).mkdir()
    cluster.run("pin", "/one", 1).check_returncode()
    names = ["first", "second", "third", "last"]
    for name in names:
        (a / f"one/{name}.reference").write_text("reference")
        (a / f"zero/{name}.draft").write_text("output")
    doomed = [*servers(cluster)[spared_holders:], cluster.mounts[a].pid]
    for name in names[:-1]:
        stage_and_publish(a, name)
    (a / "one/flush").touch()
    sync(a / "one")

    mend = jam(cluster, 1)
    assert outcome(stage_and_publish, a, "last") == "ok", "the votes were not early"
    kill(doomed)
    mend()
    start_again(cluster)
    evict(cluster, cluster.mounts[a].pid)
    seen = (b / "one/last.reference").stat().st_nlink, read(b / "one/last.output"), read(b / "zero/last.draft")
    is_sound = cluster.run("check").returncode == 0
    return is_sound and seen == (2, b"output", None), f"the links, the output and the draft: {seen}; sound: {is_sound}"


@case("G28")
def link_and_rename_survive_the_participant_and_its_witness(cluster, a, b):
    return shares_survive(cluster, a, b, spared_holders=1)


@case("G28")
def link_and_rename_survive_the_coordinator_too(cluster, a, b):
    return shares_survive(cluster, a, b, spared_holders=0)
