"""A mount's readers repeat their answers to checks of directories. None may outlast what it rests on."""

import collections
import errno
import multiprocessing
import os
import time

from library.mounts import mount_with_options as mount_with
from library.processes import start
from library.rig import become, case
from library.trips import STRANGER, lend

REPEATS = 40


def repeat(call):
    """Often enough for each reader to have stored its answer."""
    return [call() for _ in range(REPEATS)][-1]


@case("C441")
def a_stored_answer_ends_with_any_change(cluster, a, b):
    """Each change is made on one node and then on the other."""
    (a / "dir").mkdir()
    changes = {
        "st_mode": lambda path, nth: path.chmod(0o750 + nth),
        "st_gid": lambda path, nth: os.chown(path, 0, 100 + nth),
        "st_nlink": lambda path, nth: (path / str(nth)).mkdir(),
        "st_mtime_ns": lambda path, nth: (path / f"file{nth}").touch(),
        "st_atime_ns": lambda path, nth: os.utime(path, (nth, nth)),
    }
    old = []
    for field, change in changes.items():
        for nth, changer in enumerate([a, b, a, b]):
            before = getattr(repeat((a / "dir").stat), field)
            change(changer / "dir", nth + 1)
            if getattr((a / "dir").stat(), field) == before:
                old.append((field, changer.name))
    return not old, f"old answers: {old}"


@case("C441")
def a_listing_moves_the_time_of_access_in_a_stored_answer(cluster, a, b):
    (b / "dir").mkdir()
    os.utime(b / "dir", (time.time() - 3600, time.time() - 60))
    lend(a, "dir")
    before = repeat((a / "dir").stat).st_atime
    os.listdir(a / "dir")
    after = (a / "dir").stat().st_atime
    return after > before + 3000, f"it moved by {after - before:.0f} s"


@case("C441")
def a_stored_answer_ends_when_a_directory_above_moves(cluster, a, b):
    """No name is lent, and the walks begin below the directory that moves."""
    for path in ("one/moved/inner/start", "two"):
        (b / path).mkdir(parents=True)
    plain = mount_with(cluster, "plain", "-o", "nolend")
    begin, wrong = os.open(plain / "one/moved/inner/start", os.O_PATH), []
    for old, new in [("one", "two"), ("two", "one")] * 3:
        repeat(lambda: os.stat(".", dir_fd=begin))
        (b / old / "moved").rename(b / new / "moved")
        if os.stat("../../..", dir_fd=begin).st_ino != (b / new).stat().st_ino:
            wrong.append(new)
    return not wrong, f"it led to the old parent of {wrong}"


@case("C2321")
def a_forbidden_rename_of_a_lent_directory_never_succeeds(cluster, a, b):
    """The mount does not look at a caller who may not change the directory. Another node makes the same rename meanwhile, and
    the kernel must not then find one inode at both names, and take the rename for done."""
    rounds, together, outcomes = 150, multiprocessing.Barrier(2), multiprocessing.SimpleQueue()

    def try_in_vain():
        become(STRANGER)
        seen = collections.Counter()
        for nth in range(rounds):
            repeat(lambda nth=nth: os.stat(a / f"{nth}/old"))
            together.wait()
            outcome = "EACCES"
            while outcome == "EACCES":
                try:
                    os.rename(a / f"{nth}/old", a / f"{nth}/new")
                    outcome = "done"
                except OSError as error:
                    outcome = errno.errorcode[error.errno]
            seen[outcome] += 1
        outcomes.put(dict(seen))

    for nth in range(rounds):
        (b / f"{nth}/old").mkdir(parents=True)
    stranger = start(try_in_vain)
    for nth in range(rounds):
        together.wait(120)
        os.rename(b / f"{nth}/old", b / f"{nth}/new")
    stranger.join()
    seen = outcomes.get() if stranger.exitcode == 0 else None
    return seen == {"ENOENT": rounds}, f"its last tries ended with {seen}"
