"""What containers need: files without a name, and root of a user namespace. Most compare a mount with a local disk.

SEED and STEPS in the environment vary the random ones.
"""

import mmap
import os
import signal
import time

from library.namespaces import AT_FDCWD, FIRST_SUBORDINATE, OWNER, apart, like_a_disk, random_steps
from library.rig import await_inodes, case
from library.syscalls import LIBC, checked, outcome


def give_name(file, path):
    checked(LIBC.linkat(AT_FDCWD, b"/proc/self/fd/%d" % file, AT_FDCWD, bytes(path), 0x400))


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
