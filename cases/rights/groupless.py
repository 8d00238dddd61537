"""With `-o hide_groups`, the kernel keeps no group for root's busy plain directories, and so asks for no list. Nobody may notice."""

import contextlib
import ctypes
import multiprocessing
import os
import struct
import subprocess
import time

from library.processes import start
from library.rig import become, case, on, staged
from library.rights import ACCESS, FRIEND, GROUP, STRANGER, as_one_of_them, opens, setfacl, verdict, watch
from library.syscalls import LIBC, outcome
from library.trips import trips
from library.waiting import soon

EMPTY_PATH, DONT_SYNC, BASIC = 0x1000, 0x4000, 0x7FF
NOBODYS_GROUP = 65535


def hiding_groups(cluster):
    cluster.adapt_mount = lambda words: [*words, "-o", "hide_groups"]
    return []


def is_hidden(directory):
    found = ctypes.create_string_buffer(256)
    assert LIBC.statx(directory, b"", EMPTY_PATH | DONT_SYNC, BASIC, found) == 0
    return struct.unpack_from("<I", found, 24)[0] == NOBODYS_GROUP


def await_hiding(directory):
    deadline = time.monotonic() + 60
    while not is_hidden(directory):
        staged(time.monotonic() < deadline, "the group was never hidden")
        time.sleep(0.002)


@contextlib.contextmanager
def busy(path, *calls):
    """Gives the directory. Strangers keep opening a name in it, and make the calls, which must not fail."""
    directory = os.open(path, os.O_PATH)

    def repeat(call):
        become(STRANGER)
        while True:
            call(directory)

    def pass_through(_):
        outcome(opens, path / "inner", os.O_PATH)

    processes = [start(repeat, call) for call in (pass_through, *calls)]
    try:
        yield directory
        assert all(process.is_alive() for process in processes), "a call beside the case failed"
    finally:
        for process in processes:
            process.kill()


def sees_the_true_group(directory):
    seen = os.fstat(directory)
    assert seen.st_gid == GROUP and seen.st_mode & 0o070


def make_directory(path, mode=0o755):
    (path / "inner").mkdir(parents=True)
    os.chown(path, 0, GROUP)
    path.chmod(mode)


@case("C441")
@on(hiding_groups)
def a_strangers_walk_through_roots_directories_takes_one_trip_a_step(cluster, a, b):
    a.chmod(0o755)
    (deep := a / "1/2/3/4/5/6").mkdir(parents=True)

    def cheapest_walk():
        counts = []
        while len(counts) < 2000 and min(counts, default=99) > 6:
            before = trips(top)
            for _ in range(50):
                opens(deep, os.O_PATH)
            counts.append(round((trips(top) - before) / 50))
        return min(counts)

    top = os.open(a, os.O_RDONLY)
    os.listdir(top)
    return verdict(as_one_of_them("stranger", cheapest_walk), 6)


@case("C441")
@on(hiding_groups)
def a_hidden_group_changes_no_answer(cluster, a, b):
    def attempts(path):
        def chmod(mode):
            before = path.stat().st_mode
            path.chmod(mode)
            after = path.stat().st_mode
            path.chmod(before)
            return oct(after)

        return [
            lambda: (oct(path.stat().st_mode), path.stat().st_gid),
            lambda: [os.access(path, rights) for rights in (1, 2, 4)],
            lambda: outcome(os.chdir, path),
            lambda: outcome(os.listdir, path),
            lambda: outcome(lambda: ((path / "new").mkdir(), (path / "new").rmdir())),
            lambda: watch(path),
            lambda: outcome(chmod, 0o2755),
        ]

    (local := cluster.folder / "local").mkdir()
    cluster.folder.chmod(0o755)
    wrong = []
    for mode, group in ((0o711, GROUP), (0o1777, GROUP), (0o755, 0)):
        ours, theirs = paths = [top / f"{mode:o}" for top in (a, local)]
        for path in paths:
            make_directory(path, mode)
            os.chown(path, 0, group)
        with busy(ours) as directory:
            for user in ("member", "stranger", "root", "root of a namespace that maps nobody else"):
                for nth, calls in enumerate(zip(attempts(ours), attempts(theirs), strict=True)):
                    await_hiding(directory)
                    seen, expected = (as_one_of_them(user, call) for call in calls)
                    if seen != expected:
                        wrong.append((oct(mode), user, nth, seen, expected))
    return not wrong, f"mode, user, call, answer and a local disk's: {wrong}"


@case("C2681")
def a_stat_from_memory_shows_the_true_group(cluster, a, b):
    make_directory(a / "dir")
    with busy(a / "dir") as directory:
        shown = soon(lambda: is_hidden(directory), 10)
    return not shown, f"it showed the group {NOBODYS_GROUP}: {shown}"


def shut_a_friend_out(a, b, turns):
    """The list leaves the mode as it is. The friend's walks begin at the directory, or end there by a lent name."""
    make_directory(a / "dir")
    make_directory(a / "pattern")
    setfacl("-m", f"u:{FRIEND}:-", a / "pattern")
    (ours, theirs), shut, wrong = multiprocessing.Pipe(), os.getxattr(a / "pattern", ACCESS), []
    with busy(b / "dir", *[sees_the_true_group] * 3) as directory:
        tries = [lambda: os.access("inner", os.F_OK, dir_fd=directory), lambda: os.access(b / "dir", os.X_OK)]

        def friend():
            become(FRIEND)
            while True:
                theirs.send(tries[theirs.recv() % 2]())

        start(friend)
        for turn in range(turns):
            await_hiding(directory)
            os.setxattr(a / "dir", ACCESS, shut)
            ours.send(turn)
            if ours.recv():
                wrong.append(turn)
            setfacl("-b", a / "dir")
    return not wrong, f"the friend was let in at the turns {wrong}"


@case("C441")
@on(hiding_groups)
def a_first_list_counts_at_once_though_the_group_was_hidden(cluster, a, b):
    return shut_a_friend_out(a, b, turns=8)


@case("C441")
@on(hiding_groups)
def a_first_list_counts_at_once_though_the_group_was_hidden_and_answers_are_slow(cluster, a, b):
    slow = ["strace", "-fqqo/dev/null", f"-p{cluster.mounts[b].pid}", "-etrace=write,writev"]
    with subprocess.Popen([*slow, "-einject=write,writev:delay_enter=1000"], stderr=subprocess.DEVNULL) as tracer:
        try:
            return shut_a_friend_out(a, b, turns=6)
        finally:
            tracer.terminate()
