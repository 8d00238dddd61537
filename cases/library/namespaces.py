"""Work in a container's namespaces, beside the same on a local disk."""

import multiprocessing
import os
import random
import stat

from library.mounts import local_disk
from library.rig import become
from library.syscalls import LIBC, checked, outcome

NEW_MOUNTS, NEW_USERS, AT_FDCWD = 0x20000, 0x10000000, -100
OWNER, FIRST_SUBORDINATE = 7001, 100_000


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
