"""Names of directories that a mount has lent to its kernel save trips, and never show anything old."""

import contextlib
import multiprocessing
import os
import random
import subprocess
import time

from library.mounts import mount_with_options as mount_with
from library.mounts import stopped
from library.namespaces import apart
from library.processes import start
from library.rig import become, case, fails
from library.syscalls import bind, outcome
from library.trips import DEEP, STRANGER, lend, trips_of_a_stat
from library.users import result_of


@case("C441")
def a_strangers_stat_looks_no_directory_up(cluster, a, b):
    """The directories are not root's, so each takes a second trip for its list."""
    (b / DEEP).mkdir(parents=True)
    (b / DEEP / "file").touch()
    subprocess.run(["chown", "-R", str(STRANGER + 1), b], check=True)
    lending, plain = (mount_with(cluster, it, "-o", f"{it},acl") for it in ("lend", "nolend"))
    os.seteuid(STRANGER)
    try:
        counts = [lend(lending, f"{DEEP}/file", most=14), trips_of_a_stat(plain, f"{DEEP}/file")]
    finally:
        os.seteuid(0)
    return counts == [14, 19], f"trips with loans and without: {counts}"


@case("C441")
def no_way_into_a_lent_directory_gets_past_a_stopped_mount(cluster, a, b):
    """Each way is taken while all is lent. The mount is then stopped, so that it can take nothing back."""

    def link_to(path):
        (link := cluster.folder / f"link{random.random()}").symlink_to(path)
        return link

    def enter(path):
        os.chdir(path)
        return "."

    def hold(path, flags=os.O_PATH, **more):
        return f"/proc/self/fd/{os.open(path, flags, **more)}"

    def reopen(path):
        first = os.open(path, os.O_DIRECTORY | os.O_NONBLOCK)
        again = hold(f"/proc/self/fd/{first}")
        os.close(first)
        return again

    def mount(point, *words):
        point.mkdir(exist_ok=True)
        subprocess.run(["mount", *words, point], check=True)
        return point

    ways = {
        "path": lambda path: path,
        "chdir": enter,
        "chdir_by_a_link": lambda path: enter(link_to(path)),
        "chdir_up": lambda path: enter(path / "old/.."),
        "open": lambda path: hold(path, os.O_RDONLY),
        "o_path": hold,
        "o_path_by_a_link": lambda path: hold(link_to(path)),
        "o_path_up": lambda path: hold(path / "old/.."),
        "o_path_at": lambda path: hold("four/five", dir_fd=os.open(path.parents[1], os.O_RDONLY)),
        "reopen": reopen,
        "bind": lambda path: mount(cluster.folder / "bind", "--bind", path),
        "out_of_a_bind": lambda path: enter(mount(path / "inner", "--bind", "/usr")) + "/..",
    }
    wrong = []
    for name, way in ways.items():
        path = f"{name}/{DEEP}"
        (b / path / "old").mkdir(parents=True)
        lend(a, f"{path}/old")
        here = way(a / path)

        def look(here=here):
            return os.path.exists(f"{here}/old"), os.stat(here).st_mode & 0o777

        for _ in range(60):
            look()
            time.sleep(0.003)
        with stopped(cluster, a):
            os.rename(b / path / "old", b / path / "new")
            os.chmod(b / path, 0o711)
            looker = start(lambda look=look: os._exit(look() != (False, 0o711)))
            looker.join(0.3)
        looker.join()
        wrong += [name] * (looker.exitcode != 0)
    return not wrong, f"old answers by {wrong}"


@case("C441")
def an_overlay_on_lent_directories_sees_a_change(cluster, a, b):
    (b / DEEP).mkdir(parents=True)
    lend(a)
    merged, empty = cluster.folder / "merged", cluster.folder / "empty"
    merged.mkdir()
    empty.mkdir()
    subprocess.run(["mount", "-t", "overlay", "none", "-o", f"lowerdir={a}:{empty}", merged], check=True)
    for _ in range(60):
        os.stat(merged / DEEP), os.stat(a / DEEP)
    os.chmod(b / DEEP, 0o711)
    mode = os.stat(merged / DEEP).st_mode & 0o777
    return mode == 0o711, f"its mode is {mode:o}"


@case("C441")
def a_recall_keeps_mounts_and_working_directories(cluster, a, b):
    (b / DEEP / "inner").mkdir(parents=True)
    subprocess.run(["mount", "--bind", "/usr", a / DEEP / "inner"], check=True)
    os.chdir(a / DEEP)
    seen = []
    for mode in (0o711, 0o755):
        lend(a)
        os.chmod(b / "one/two", mode)
        seen.append((a / DEEP / "inner/bin").exists() and os.getcwd() == str(a / DEEP))
    lend(a)
    os.rename(b / "one/two/three", b / "moved")
    seen.append(os.path.samefile("../../..", a) and os.getcwd() == str(a / "moved/four/five"))
    seen.append(os.path.exists("inner/bin"))
    return all(seen), f"all was in place: {seen}"


@case("C441")
def a_detached_mount_takes_its_names_back(cluster, a, b):
    (b / DEEP).mkdir(parents=True)
    lend(a)
    os.chdir(a / "one")
    subprocess.run(["umount", "-l", a], check=True)
    os.rename(b / "one/two", b / "moved")
    is_there = os.path.exists("two/three")
    return not is_there, f"the old name is there: {is_there}"


@case("C441")
def only_one_node_renames_a_lent_directory(cluster, a, b):
    wins, together = multiprocessing.Value("i", 0), multiprocessing.Barrier(2)

    def race(mount):
        for nth in range(100):
            lend(mount, f"old{nth}")
            together.wait()
            if not fails(os.rename, mount / f"old{nth}", mount / f"new{nth}"):
                with wins.get_lock():
                    wins.value += 1

    for nth in range(100):
        (a / f"old{nth}").mkdir()
    for racer in [start(race, mount) for mount in (a, b)]:
        racer.join()
    return wins.value == 100, f"100 directories were renamed {wins.value} times"


@case("C441")
def readers_see_every_change_through_random_stops(cluster, a, b):
    """Each version replaces a directory on the path, and is published once that has returned."""
    published, old, looks = (multiprocessing.RawValue("i", 0) for _ in range(3))

    def read(path):
        os.chdir(a / "one")
        become(STRANGER)
        while True:
            least = published.value
            with contextlib.suppress(FileNotFoundError):
                if os.stat(path).st_mtime < least:
                    old.value += 1
                looks.value += 1

    def stop_at_random():
        while True:
            time.sleep(random.uniform(0.2, 1.5))
            with stopped(cluster, a):
                time.sleep(random.choice([0.01, 0.3, 1.3]))

    (b / DEEP).mkdir(parents=True)
    os.utime(b / DEEP, (0, 0))
    lend(a)
    others = [*(start(read, path) for path in [a / DEEP, DEEP.removeprefix("one/")] * 2), start(stop_at_random)]
    for version in range(1, 101):
        if depth := random.randrange(4):
            place = (random.choice([a, b]) / DEEP).parents[depth - 1]
            new = place.with_name(f"new{version}")
            (leaf := new.joinpath(*DEEP.split("/")[-depth:])).mkdir(parents=True)
            os.utime(leaf, (version, version))
            place.rename(place.with_name(f"old{version}"))
            new.rename(place)
        else:
            os.utime(b / DEEP, (version, version))
        published.value = version
        time.sleep(0.1)
    are_alive = all(other.is_alive() for other in others)
    for other in others:
        other.kill()
    is_well = are_alive and looks.value > 0 and not old.value
    return is_well, f"{old.value} old answers in {looks.value}; no call failed: {are_alive}"


@case("H3214")
def a_detached_mounts_recall_keeps_a_bind(cluster, a, b):
    """It can fail only on a kernel that has no notice which spares the entry."""
    (b / DEEP).mkdir(parents=True)

    def work():
        bind(a / DEEP, a / DEEP, "-o", "ro"), os.chdir(a / "one/two")
        parent = os.open(a / "one", os.O_PATH)
        lend(a)
        subprocess.run(["nsenter", "-m", "-t", str(os.getppid()), "umount", "-l", a], check=True)
        os.rename(b / "one/two", b / "moved")
        result_of(0, os.stat, f"/proc/self/fd/{parent}/other", patience=8)
        return outcome(os.mkdir, "three/four/five/spoilt")

    seen = apart(work)
    return seen == "EROFS", seen
