"""A directory at which walks could begin is lent again once nothing leads there, and not before."""

import os
import subprocess
import time

from loans import DEEP, lend, trips_of_a_stat
from loans_attacked import climb_by_two_mounts, reopen_a_listing
from rig import case, fails

PATIENCE = 600


def until_lent(mount, path):
    """On a busy machine with many processes, the mount's searches are far apart."""
    end = time.monotonic() + PATIENCE
    while trips_of_a_stat(mount, path) > 1:
        assert time.monotonic() < end, f"{path} was not lent again"


@case("C441")
def directories_that_were_entered_or_listed_are_lent_again(cluster, a, b):
    subprocess.run(["mkdir", "-p", a / DEEP], check=True)
    until_lent(a, DEEP)
    for directory in (a / DEEP, *(a / DEEP).parents[:4]):
        subprocess.run(["ls", directory], check=True, stdout=subprocess.DEVNULL)
    until_lent(a, DEEP)
    return True, "a stat takes one trip again"


@case("C441")
def a_start_that_is_in_use_outlasts_the_searches(cluster, a, b):
    def bind(source, point):
        point.mkdir()
        subprocess.run(["mount", "--bind", source, point], check=True)

    ways = {
        "entered": lambda path: subprocess.Popen(["sleep", "1000"], cwd=path),
        "held": lambda path: os.open(path, os.O_PATH),
        "open": lambda path: os.open(path, os.O_DIRECTORY | os.O_NONBLOCK),
        "reopened": reopen_a_listing,
        "bound": lambda path: bind(path, cluster.folder / "bound"),
        "above_a_mount": lambda path: bind("/usr", path / "inner"),
    }
    for name, way in ways.items():
        (b / name / DEEP).mkdir(parents=True)
        lend(a, f"{name}/{DEEP}")
        way(a / name / DEEP)
    # This one's end shows that two searches have been made since.
    subprocess.run(["mkdir", "-p", a / "unused" / DEEP], check=True)
    until_lent(a, f"unused/{DEEP}")

    def is_lent(name):
        """Each `.` checks the directory once more."""
        path = f"{name}/{DEEP}" + "/." * 20
        return min(trips_of_a_stat(a, path) for _ in range(5)) < 20

    return not (lent := [name for name in ways if is_lent(name)]) and is_lent("unused"), f"lent in spite of {lent}"


@case("C500")
def a_lent_directory_can_be_renamed_from_a_start_that_the_mount_has_missed(cluster, a, b):
    for name in ("old", "inner"):
        (b / DEEP / name).mkdir(parents=True)
    here = climb_by_two_mounts(a / DEEP)
    lend(a, f"{DEEP}/old")
    has_failed = fails(os.rename, f"{here}/old", f"{here}/new")
    names = [name for name in ("old", "new") if os.path.exists(f"{here}/{name}")]
    return not has_failed and names == ["new"], f"it failed: {has_failed}; its names are {names}"
