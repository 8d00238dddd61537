"""Ways round the rules by which directories are lent to the kernel."""

import ctypes
import os
import signal
import subprocess
import time

from library.mounts import stopped
from library.processes import start
from library.rig import await_inodes, case, fails
from library.trips import DEEP, STRANGER, lend, trips

LIBC = ctypes.CDLL(None, use_errno=True)
OPENAT, OPEN_TREE, MOVE_MOUNT = 257, 428, 429
AT_FDCWD, MS_BIND, OPEN_TREE_CLONE, BOTH_PATHS_EMPTY = -100, 4096, 1, 0x44


def mount_by_descriptor(path):
    """No request tells the mount of this, nor of the `..` that leads out again."""
    point = os.open(path / "inner", os.O_RDONLY)
    assert LIBC.mount(b"/usr", f"/proc/self/fd/{point}".encode(), None, MS_BIND, None) == 0
    os.close(point)
    return f"/proc/self/fd/{os.open(path / 'inner', os.O_RDONLY)}/.."


def climb_by_two_mounts(path):
    """The mount cannot know that a walk may begin here."""
    (path / "inner/deeper").mkdir()
    point = os.open(path / "inner/deeper", os.O_RDONLY)
    for _ in range(2):
        tree = LIBC.syscall(OPEN_TREE, AT_FDCWD, b"/usr", OPEN_TREE_CLONE)
        assert LIBC.syscall(MOVE_MOUNT, tree, b"", point, b"", BOTH_PATHS_EMPTY) == 0
        point = os.open("..", os.O_PATH, dir_fd=tree)
    return f"/proc/self/fd/{point}"


def reopen_a_listing(path):
    first = os.open(path, os.O_DIRECTORY | os.O_NONBLOCK)
    again = os.open(f"/proc/self/fd/{first}", os.O_PATH)
    os.close(first)
    return f"/proc/self/fd/{again}"


def hold_by_calls_that_look_alike(path):
    """The second call seems to go on with the first one's walk."""
    (path.parent / "beside/five").mkdir(parents=True)
    first, second = (os.open(it, os.O_RDONLY) for it in (path.parent, path.parent / "beside"))
    way, held = ctypes.create_string_buffer(b"/proc/self/fd/900/five"), []
    for descriptor in (first, second):
        os.dup2(descriptor, 900)
        held.append(LIBC.syscall(OPENAT, AT_FDCWD, way, os.O_PATH, 0, 0, 0))
    return f"/proc/self/fd/{held[0]}"


@case("C500")
def a_walk_that_begins_unseen_shows_nothing_old(cluster, a, b):
    wrong = []
    for way in (mount_by_descriptor, climb_by_two_mounts, reopen_a_listing, hold_by_calls_that_look_alike):
        for state in ("running", "stopped"):
            path = f"{way.__name__}-{state}/{DEEP}"
            (b / path / "old").mkdir(parents=True)
            (b / path / "inner").mkdir()
            lend(a, f"{path}/old")
            here = way(a / path)

            def look(here=here):
                return os.path.exists(f"{here}/old"), os.stat(here).st_mode & 0o777

            def change_and_look(path=path, look=look):
                os.rename(b / path / "old", b / path / "new")
                os.chmod(b / path, 0o711)
                (looker := start(lambda: os._exit(look() != (False, 0o711)))).join(0.3)
                return looker

            for _ in range(60):
                look()
                os.stat(a / path / "old")
                time.sleep(0.003)
            if state == "stopped":
                with stopped(cluster, a):
                    looker = change_and_look()
            else:
                looker = change_and_look()
            looker.join()
            wrong += [f"{way.__name__} ({state})"] * (looker.exitcode != 0)
    return not wrong, f"old answers by {wrong}"


@case("C500")
def the_kernel_answers_nothing_for_a_stopped_mount(cluster, a, b):
    """Whatever it answers by itself rests on its own clock, which lags after the machine has been paused."""
    calls = {"stat": os.stat, "chdir": os.chdir, "step": lambda here: os.close(os.open(f"{here}/old", os.O_PATH))}
    answered = []
    for way in (mount_by_descriptor, climb_by_two_mounts, reopen_a_listing):
        path = f"{way.__name__}/{DEEP}"
        (b / path / "old").mkdir(parents=True)
        (b / path / "inner").mkdir()
        here = way(a / path)
        for name, call in calls.items():
            lend(a, f"{path}/old")
            with stopped(cluster, a):
                os.waitid(os.P_PID, cluster.mounts[a].pid, os.WSTOPPED)
                (caller := start(call, here)).join(0.2)
                answered += [f"{name} by {way.__name__}"] * (not caller.is_alive())
            caller.join()
            assert caller.exitcode == 0
    return not answered, f"it answered {answered}"


@case("C500")
def a_lent_directory_can_be_renamed_from_a_start_that_the_mount_has_missed(cluster, a, b):
    for name in ("old", "inner"):
        (b / DEEP / name).mkdir(parents=True)
    here = climb_by_two_mounts(a / DEEP)
    lend(a, f"{DEEP}/old")
    has_failed = fails(os.rename, f"{here}/old", f"{here}/new")
    names = [name for name in ("old", "new") if os.path.exists(f"{here}/{name}")]
    return not has_failed and names == ["new"], f"it failed: {has_failed}; its names are {names}"


@case("H501")
def a_capability_leads_through_no_closed_directory(cluster, a, b):
    (b / DEEP).mkdir(parents=True)
    (b / DEEP / "secret").write_text("secret")
    (b / "one/two").chmod(0o700)
    read = []
    for capability in ("+dac_read_search", "+dac_override"):
        lend(a)
        user = [f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
        command = ["setpriv", *user, f"--inh-caps={capability}", f"--ambient-caps={capability}", "cat"]
        result = subprocess.run([*command, a / DEEP / "secret"], capture_output=True, text=True, check=False)
        read.append(result.stdout or result.stderr.split(": ")[-1].strip())
    return read == ["Permission denied"] * 2, f"it got {read}"


@case("H1524")
def a_capability_leads_through_no_closed_directory_whose_check_is_slow(cluster, a, b):
    """The check of `two` waits a moment for its paused rank, and the mount is stopped again and again meanwhile."""
    (b / DEEP).mkdir(parents=True)
    (b / DEEP / "secret").write_text("secret")
    (b / "one/two").chmod(0o700)
    user = [f"--reuid={STRANGER}", f"--regid={STRANGER}", "--clear-groups"]
    command = ["setpriv", *user, "--inh-caps=+dac_override", "--ambient-caps=+dac_override", "cat", a / DEEP / "secret"]
    holder, mount, said = cluster.status()["ranks"][0]["pid"], cluster.mounts[a].pid, []
    for attempt in range(30):
        lend(a)
        (b / f"one/two/{attempt}").touch()
        os.kill(holder, signal.SIGSTOP)
        reader = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for order, seconds in [(signal.SIGSTOP, 0.07), (signal.SIGCONT, 0.002)] * 8:
            os.kill(mount, order)
            time.sleep(seconds)
        os.kill(holder, signal.SIGCONT)
        said.append(reader.communicate(timeout=120)[0])
    return all("Permission denied" in it for it in said), f"{said.count('secret')} of {len(said)} read the secret"


@case("C502")
def a_walk_waits_for_the_recall_of_few_names(cluster, a, b):
    names = [f"top/{n}" for n in range(1000)]
    for name in names:
        (b / name).mkdir(parents=True)
    for name in names:
        lend(a, name)
    for name in names:
        (b / name).chmod(0o711)
    before = trips(a)
    os.stat(a / "top/0")
    # A recall takes about six.
    return (count := trips(a) - before) < 1500, f"one stat took {count} trips"


@case("C181")
def a_removed_directory_keeps_its_extended_attributes_while_it_is_used(cluster, a, b):
    for name in ("entered", "open", "unused"):
        (a / name).mkdir()
        os.setxattr(a / name, "user.name", name.encode())
        os.stat(a / name)
    os.chdir(a / "entered")
    descriptor = os.open(a / "open", os.O_RDONLY)
    await_inodes(cluster, 4)
    for name in ("entered", "open", "unused"):
        (b / name).rmdir()
    while cluster.status()["ranks"][0]["status"]["counters"]["inodes"] == 4:
        time.sleep(0.2)
    time.sleep(3)
    if fails(os.listxattr, ".") or fails(os.listxattr, descriptor):
        return False, "listxattr failed"
    values = [os.getxattr(it, "user.name") for it in (".", descriptor)]
    os.chdir("/")
    os.close(descriptor)
    await_inodes(cluster, 1)
    return values == [b"entered", b"open"], f"it had {values}, and was purged afterwards"
