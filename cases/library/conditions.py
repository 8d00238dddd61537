"""Conditions under which `run --under` repeats a case, since most bugs lie where two features meet.

Many cases rest on what a condition takes away, such as root's rights. So a failure is only a lead.
"""

import os
from collections.abc import Callable
from dataclasses import dataclass

from library.busy import start_neighbours
from library.ceph import own_ceph
from library.commands import must
from library.mounts import UNKNOWING, Replacer
from library.releases import FIXTURES, SHAPE, evict_the_absent, unpack

TOP = "/under"


@dataclass
class Condition:
    # As for `rig.on`. A case that prepares its own cluster cannot be repeated under a condition that does.
    prepare: Callable | None = None
    before_mounting: Callable = lambda cluster: None
    after_mounting: Callable = lambda cluster: None

    def applies_to(self, case):
        return not (self.prepare and hasattr(case, "prepare"))


def descend(cluster):
    """From now on, the paths that the case gives to commands start at TOP."""
    (top := cluster.mount("whole") / TOP[1:]).mkdir()
    top.chmod(0o777)
    os.fsync(file := os.open(top, os.O_RDONLY))
    os.close(file)
    cluster.top = TOP


def confine(cluster, *limits):
    descend(cluster)
    must(cluster, "credential", "issue", "under", "--out", cluster.folder / "under", "--path", "/", *limits)
    folders = {cluster.folder / "cluster": cluster.folder / "under"}
    cluster.adapt_mount = lambda words: [folders.get(word, word) for word in words]


def mount_only_top(cluster):
    descend(cluster)
    cluster.adapt_mount = lambda words: [*words, "-o", f"root={TOP}"]


def hide_calls(cluster):
    cluster.adapt_mount = lambda words: [*UNKNOWING, *words]


def pin_to_a_third_rank(cluster):
    mount_only_top(cluster)
    must(cluster, "pin", "/", 2)


def keep_the_first_mount_busy(cluster):
    top = next(path for path in cluster.mounts if path.name == "a")
    start_neighbours(top, top / ".busy")


def unpack_the_first_release(cluster):
    unpack(cluster, FIXTURES[0])
    return SHAPE


CONDITIONS = {
    "confined": Condition(before_mounting=confine),
    "squashed": Condition(before_mounting=lambda cluster: confine(cluster, "--root-squash")),
    "unknown-calls": Condition(before_mounting=hide_calls),
    "drained": Condition(
        prepare=lambda cluster: ["--ranks", 3, "--standbys", 1],
        before_mounting=pin_to_a_third_rank,
        after_mounting=lambda cluster: must(cluster, "rank", "drain", 2, "--to", 0),
    ),
    "upgraded": Condition(
        prepare=unpack_the_first_release,
        before_mounting=lambda cluster: (evict_the_absent(cluster), mount_only_top(cluster)),
    ),
    "replaced": Condition(after_mounting=lambda cluster: Replacer(cluster, *cluster.mounts).start()),
    "busy": Condition(after_mounting=keep_the_first_mount_busy),
    "rados": Condition(prepare=own_ceph()),
}
