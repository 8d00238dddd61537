"""What containers need: files without a name, and root of a user namespace. Most compare a mount with a local disk.

SEED and STEPS in the environment vary the random ones.
"""

import ctypes
import errno
import mmap
import multiprocessing
import os
import random
import signal
import stat
import time

from access import local_disk
from rig import await_inodes, become, case

LIBC = ctypes.CDLL(None, use_errno=True)
NEW_MOUNTS, NEW_USERS, AT_FDCWD = 0x20000, 0x10000000, -100
OWNER, FIRST_SUBORDINATE = 7001, 100_000


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def outcome(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def give_name(file, path):
    checked(LIBC.linkat(AT_FDCWD, b"/proc/self/fd/%d" % file, AT_FDCWD, bytes(path), 0x400))


def apart(work, *arguments, mapped=None):
    """Runs work in a process with mounts of its own. With `mapped`, it is root of OWNER's user namespace, which has so many more ids."""
    ours, theirs = multiprocessing.Pipe()

    def run():
        if mapped is not None:
            become(OWNER)
        checked(LIBC.unshare(NEW_MOUNTS | (0 if mapped is None else NEW_USERS)))
        theirs.send(None), theirs.recv()
        checked(LIBC.mount(None, b"/", None, 0x44000, None))
        os.umask(0)
        theirs.send(work(*arguments))

    (process := multiprocessing.Process(target=run)).start()
    theirs.close(), ours.recv()
    for kind in ["uid_map", "gid_map"] * (mapped is not None):
        with open(f"/proc/{process.pid}/{kind}", "w") as file:
            file.write(f"0 {OWNER} 1\n" + f"1 {FIRST_SUBORDINATE} {mapped}\n" * bool(mapped))
    ours.send(None)
    result = ours.recv()
    process.join()
    return result


def like_a_disk(cluster, a, work):
    wanted, got = work(local_disk(cluster)), work(a)
    wrong = [f"{ours} for {theirs}" for theirs, ours in zip(wanted, got, strict=False) if theirs != ours]
    return wanted == got, f"of {len(wanted)} answers these differ: {wrong[:3]}"


def look(path):
    found = os.lstat(path)
    inside = sorted(os.listdir(path)) if stat.S_ISDIR(found.st_mode) else path.read_bytes()
    return oct(found.st_mode), found.st_uid, found.st_gid, inside


def random_steps(top, users, seed, link=os.link):
    """Each step is by one of the users. Only user 0 has the process's capabilities."""
    dice, answers = random.Random(seed), []
    for _ in range(int(os.environ.get("STEPS", "400"))):
        one, other = (top.joinpath(*dice.choices("abc", k=dice.choice([1, 2, 2, 2]))) for _ in range(2))
        mode, user, heir = dice.choice([0o777, 0o777, 0o1777, 0o755, 0o555, 0]), dice.choice(users), dice.choice(users)
        call, *arguments = dice.choice(
            [
                (os.mkdir, one),
                (os.rmdir, one),
                (os.unlink, one),
                (os.unlink, one),
                (os.rename, one, other),
                (link, one, other),
                (one.write_bytes, dice.randbytes(3)),
                (os.chmod, one, mode),
                (os.chown, one, heir, heir),
                (os.truncate, one, 1),
                (look, one),
            ]
        )
        LIBC.setfsgid(user), LIBC.setfsuid(user)
        answers.append((user, call.__name__, str(one.relative_to(top)), outcome(call, *arguments)))
    return answers


@case("C581")
def root_of_a_user_namespace_has_the_rights_that_it_has_on_a_disk(cluster, a, b):
    def work(top):
        (home := top / "home").mkdir()
        os.chown(home, OWNER, OWNER), home.chmod(0o777)
        return apart(random_steps, home, [0, 0, 5], int(os.environ.get("SEED", "0")), mapped=100)

    return like_a_disk(cluster, a, work)


@case("C581")
def root_of_a_user_namespace_has_no_rights_over_what_it_does_not_map(cluster, a, b):
    def attempts(path):
        calls = [(path.read_bytes,), (path.write_bytes, b"x"), (path.chmod, 0o666), (os.chown, path, 0, 0)]
        return [outcome(*call) for call in calls]

    last = FIRST_SUBORDINATE + 99
    answers = []
    for nth, ids in enumerate([(last, last), (0, OWNER), (last + 1, OWNER), (last, 0)]):
        (a / str(nth)).touch(0), os.chown(a / str(nth), *ids)
        answers.append(apart(attempts, b / str(nth), mapped=100))
    return answers[0] == [b"", 1, None, None] and all(set(it) <= {"EACCES", "EPERM"} for it in answers[1:]), answers


@case("C581")
def a_file_without_a_name_is_as_on_a_disk(cluster, a, b):
    def work(top):
        (home := top / "home").mkdir()
        before = home.stat().st_mtime_ns
        file, closed = (os.open(home, os.O_TMPFILE | os.O_RDWR | flag, 0o666) for flag in (0, os.O_EXCL))

        def seen():
            it = os.fstat(file)
            return it.st_mode, it.st_nlink, it.st_rdev, it.st_size, sorted(os.listdir(home))

        answers = [seen(), os.write(file, b"x" * 300_000), seen(), home.stat().st_mtime_ns == before]
        mmap.mmap(file, 1)[:] = b"y"
        answers += [outcome(give_name, closed, home / "never"), give_name(file, home / "f"), seen()]
        answers += [(b if top == a else top).joinpath("home/f").read_bytes() == b"y" + b"x" * 299_999]
        answers += [outcome(give_name, file, home / "f"), give_name(file, home / "g"), seen()]
        return [*answers, os.unlink(home / "f"), os.unlink(home / "g"), outcome(give_name, file, home / "h"), seen()]

    return like_a_disk(cluster, a, work)


@case("C581")
def a_file_without_a_name_outlasts_a_takeover_and_goes_once_it_is_closed(cluster, a, b):
    named, dropped = (os.open(a, os.O_TMPFILE | os.O_RDWR) for _ in range(2))
    for file in named, dropped:
        os.write(file, b"x" * 300_000), os.fsync(file)
    os.kill(cluster.status()["ranks"][0]["pid"], signal.SIGKILL)
    time.sleep(8)
    give_name(named, a / "f")
    is_whole = os.pread(dropped, 400_000, 0) == (b / "f").read_bytes() == b"x" * 300_000
    os.close(named), os.close(dropped)
    await_inodes(cluster, 2)
    return is_whole and cluster.run("check").returncode == 0, f"whole: {is_whole}"
