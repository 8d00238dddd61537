"""Renames that race with another node's, where the mount cannot tell which look-up belongs to which call."""

import os
import subprocess

from conditions import forbid_tracing
from locks import start
from names import loser_of_a_rename_without_replacing_gets_eexist
from rig import case, expected_to_fail
from unusual import only_look_up


@case("C34")
@expected_to_fail
def an_untraced_loser_of_a_rename_without_replacing_gets_enoent(cluster, *_):
    forbid_tracing(cluster)
    return loser_of_a_rename_without_replacing_gets_eexist(cluster, cluster.mount("c"), cluster.mount("d"))


@case("C60")
@expected_to_fail
def an_untraced_renames_first_look_up_is_not_taken_for_its_second(cluster, _, b):
    forbid_tracing(cluster)
    untraced = cluster.adapt_mount
    cluster.adapt_mount = lambda words: untraced([*words, "-o", "noallow_other"])
    os.chdir(mount := cluster.mount("unchecked")), os.mkdir("one")
    worker = subprocess.Popen(["sleep", "60"], cwd="one")
    only_look_up("one"), os.rename(b / "one", b / "two"), start(os.stat, "two").join(), os.rename("two", "three")
    seen = os.readlink(f"/proc/{worker.pid}/cwd")
    worker.kill()
    return seen == str(mount / "three"), f"the other's working directory is {os.path.relpath(seen, mount)}"
