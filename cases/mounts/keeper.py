"""A mount's keeper holds its jobs and drops its pages after its death, and no order of deaths leaves anything behind."""

import contextlib
import ctypes
import fcntl
import itertools
import mmap
import multiprocessing
import os
import select
import signal
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from library.mounts import ROLES, children, keeper_of, processes
from library.network import GROUP, connections_of, firewall, mount_in_group
from library.processes import await_call, start
from library.rig import MIB, by_hand, case, create, expected_to_fail, fails, staged, sync
from library.syscalls import ok_or_message as outcome
from library.waiting import soon

LIBC, PAGE, NEW_HOST_NAME, MNT_FORCE, MNT_DETACH = ctypes.CDLL(None), 4096, 0x4000000, 1, 2


def has_ended(pidfd, seconds):
    return bool(select.select([pidfd], [], [], max(seconds, 0))[0])


def await_end_of_connection(mount):
    """The keeper gives the same error as a dead connection, so only its own end tells."""
    keepers = [os.pidfd_open(pid) for pid in children(mount.pid, "keeper")]
    mount.kill(), mount.wait()
    assert all(has_ended(keeper, 60) for keeper in keepers), "the keeper has stayed"


@case("A1103")
def a_killed_mounts_job_stays_until_its_change_has_expired(cluster, _, b):
    """Its request waits in the connection, and the kernel goes on sending that. Nothing confirms a new name."""
    node = mount_in_group(cluster, "node", GROUP)
    mount, is_cut, is_calling = cluster.mounts[node], multiprocessing.Event(), multiprocessing.Event()
    (b / "old").touch(), sync(b / "old")

    def make():
        top = os.open(node, os.O_RDONLY)
        # With leases that run, the change is the first thing that it sends.
        while not is_cut.wait(0.01):
            fails(os.stat, node / "new"), is_calling.set()
        assert fails(lambda: os.mkdir("new", dir_fd=top))

    job = start(make)
    assert is_calling.wait(120)
    time.sleep(0.3)
    ports = ", ".join(connections_of(mount))
    firewall(f"tcp sport {{ {ports} }} drop\nmeta skgid {GROUP} meta l4proto tcp drop")
    is_cut.set(), await_call(job)
    mount.kill(), job.kill(), job.join(120)
    assert job.exitcode is not None and not (b / "new").exists()
    firewall()
    # No change outlives its deadline of 2 s.
    time.sleep(3)
    has_appeared = (b / "new").exists()
    return not has_appeared, f"the name appeared after its job had gone: {has_appeared}"


@case("A1103")
def a_killed_keeper_is_replaced_and_a_stopped_one_wakes(cluster, a, _):
    (a / "f").write_bytes(b"old"), sync(a / "f")
    mount, file = cluster.mounts[a], os.open(a / "f", os.O_RDONLY)
    assert os.pread(file, 3, 0) == b"old"
    for _ in range(2):
        first = os.pidfd_open(pid := keeper_of(mount.pid))
        os.kill(pid, signal.SIGKILL), has_ended(first, 60)
    keeper = keeper_of(mount.pid)
    # As from a supervisor, or a terminal.
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGSTOP:
        os.kill(keeper, number)
    await_end_of_connection(mount)
    read = outcome(os.pread, file, 3, 0)
    return read != "ok", f"a read gave: {read}"


@case("A1014")
def a_killed_mounts_pages_go_though_jobs_keep_storing_to_them(cluster, a, b):
    """There are clean mappings, dirty ones, and more open files than the keeper has sweepers."""
    for number in range(40):
        (b / str(number)).write_bytes(b"o" * (MIB if number < 4 else PAGE))
    files = [create(a / str(number)) for number in range(40)]
    assert all(os.pread(file, 1, 0) == b"o" for file in files)
    mappings = [mmap.mmap(file, 0) for file in files[:4]]

    def store(mapping, has_stored):
        while True:
            mapping[::PAGE] = b"n" * (MIB // PAGE)
            has_stored.set()

    for mapping in mappings[:2]:
        start(store, mapping, has_stored := multiprocessing.Event())
        assert has_stored.wait(120)
    mappings[2][:: 2 * PAGE], _ = b"n" * (MIB // PAGE // 2), mappings[3][:]
    await_end_of_connection(cluster.mounts[a])
    read = sum(
        not fails(os.pread, file, 1, offset)
        for number, file in enumerate(files)
        for offset in range(0, MIB if number < 4 else PAGE, PAGE)
    )
    loads = [start(lambda mapping=mapping: mapping[-1]) for mapping in mappings]
    loaded = sum((load.join(60), load.exitcode)[1] != -signal.SIGBUS for load in loads)
    return read == loaded == 0, f"{read} pages could still be read, and {loaded} mappings loaded from"


@case("A1014")
@expected_to_fail
def a_reader_keeps_its_pages_if_the_keeper_is_killed_too(cluster, a, b):
    (b / "f").write_bytes(b"old")
    mount, file = cluster.mounts[a], os.open(a / "f", os.O_RDONLY)
    assert os.pread(file, 3, 0) == b"old"
    keeper = keeper_of(mount.pid)
    mount.send_signal(signal.SIGSTOP), os.waitid(os.P_PID, mount.pid, os.WSTOPPED), os.kill(keeper, signal.SIGKILL)
    await_end_of_connection(mount)
    read = outcome(os.pread, file, 3, 0)
    return read != "ok", f"a read gave: {read}"


@case("A1014")
def a_killed_mounts_pages_go_though_a_lease_keeps_others_from_opening_the_file(cluster, a, b):
    (b / "f").write_bytes(b"old" * PAGE)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    mapping = mmap.mmap(file := create(a / "f"), 0)
    assert mapping[:3] == os.pread(file, 3, 0) == b"old"
    staged(soon(lambda: not fails(fcntl.fcntl, file, fcntl.F_SETLEASE, fcntl.F_WRLCK), 10), "it got a lease")
    await_end_of_connection(cluster.mounts[a])
    (load := start(lambda: mapping[0])).join(60)
    read = outcome(os.pread, file, 3, 0)
    return (
        read != "ok" and load.exitcode == -signal.SIGBUS,
        f"a read gave: {read}, and a load ended with {load.exitcode}",
    )


@case("A1014")
def a_killed_mount_of_a_snapshot_keeps_its_pages(cluster, _, b):
    (b / "f").write_bytes(b"old"), cluster.run("snapshot", "create", "s").check_returncode()
    cluster.adapt_mount = lambda words: [*words, "--snapshot", "s"]
    file = os.open((past := cluster.mount("past")) / "f", os.O_RDONLY)
    mapping = mmap.mmap(file, 0, prot=mmap.PROT_READ)
    assert mapping[:] == b"old"
    await_end_of_connection(cluster.mounts[past])
    (load := start(lambda: mapping[0])).join(60)
    return load.exitcode == 0, f"a load ended with {load.exitcode}"


@case("G2460")
def a_mount_that_has_no_room_for_its_ledger_says_so(cluster, *_):
    (path := cluster.folder / "c").mkdir(), cluster.undo.append(["umount", "-lq", path])
    limited = ["prlimit", "--fsize=8192", *cluster.command, "mount", path]
    said = subprocess.run(limited, capture_output=True, text=True, check=False).stderr
    return "File too large" in said and not path.is_mount(), said


@case("G2460")
def a_hang_up_spares_a_mount_and_its_log_can_be_rotated(cluster, _, b):
    (path := cluster.folder / "c").mkdir(), cluster.undo.append(["umount", "-l", path])
    cluster.run("mount", path).check_returncode()
    [mount] = processes("mount", lambda pid: bytes(path) + b"\0" in Path(f"/proc/{pid}/cmdline").read_bytes())
    log = cluster.folder / "cluster/logs/mount.log"
    os.write(file := create(path / "f"), b"accepted")
    log.rename(log.with_suffix(".1")), os.kill(mount, signal.SIGHUP)
    closed = outcome(lambda: (os.fsync(file), os.close(file)))
    if closed != "ok" or (b / "f").read_bytes() != b"accepted":
        return False, f"after SIGHUP, fsync gave: {closed}"
    os.kill(mount, signal.SIGTERM)
    is_followed = soon(lambda: log.exists() and "unmounting" in log.read_text(), 20)
    return is_followed, f"the next line went to a new log: {is_followed}"


@case("G3445")
def a_mount_leaves_no_process_in_its_callers_group(cluster, *_):
    (path := cluster.folder / "c").mkdir(), cluster.undo.append(["umount", "-l", path])
    cluster.run("mount", path).check_returncode()
    [mount] = processes("mount", lambda pid: bytes(path) + b"\0" in Path(f"/proc/{pid}/cmdline").read_bytes())
    [helper] = children(mount, "helper")
    pids = {"mount": mount, "keeper": keeper_of(mount), "helper": helper}
    left = [role for role, pid in pids.items() if os.getpgid(pid) == os.getpgrp()]
    return not left, f"in its caller's group: {left}"


@case("G2461")
def the_oom_killer_takes_a_mount_last_and_its_keeper_never(cluster, a, _):
    mount = cluster.mounts[a].pid
    may_lower = (
        subprocess.run(
            ["sh", "-c", "echo -1000 >/proc/self/oom_score_adj"], check=False, stderr=subprocess.DEVNULL
        ).returncode
        == 0
    )
    score = lambda pid: int(Path(f"/proc/{pid}/oom_score_adj").read_text())
    scores = [score(mount), score(keeper_of(mount))]
    wanted = [min(score("self"), -999), -1000] if may_lower else [score("self")] * 2
    return scores == wanted, f"their scores are {scores}, where root {'may' if may_lower else 'may not'} lower them"


def keep_busy(path):
    """Jobs that leave requests with the mount, and locked and dirty pages with the kernel. They go on after errors."""

    def forever(step, is_going):
        for count in itertools.count():
            fails(step, count), is_going.set(), time.sleep(0.002)

    def store(is_going):
        os.ftruncate(file := create(path / "mapped"), 16 * PAGE)
        mapping = mmap.mmap(file, 0)
        forever(lambda count: mapping.__setitem__(count % 16 * PAGE, count % 256), is_going)

    def read(is_going):
        os.write(file := create(path / "read"), bytes(MIB))
        drop = lambda: os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        forever(lambda _: (drop(), os.pread(file, MIB, 0), LIBC.syncfs(file), time.sleep(0.02)), is_going)

    def change(is_going):
        top = os.open(path, os.O_RDONLY)
        # Setting a time has the mount drop dirty pages, and starts its helper.
        forever(lambda _: (os.utime("mapped", (1, 1), dir_fd=top), time.sleep(0.02)), is_going)

    jobs = []
    for work in store, read, change:
        jobs.append(start(work, is_going := multiprocessing.Event()))
        assert is_going.wait(300)
    return jobs


def what_is_left_after(command, path, steps, gap, umount_flags):
    """It runs in a process of its own, whose mount namespace is the case's."""
    # All that the mount starts inherits this, and so can be told from what other orders have started.
    case_mark = os.open("/proc/self/ns/uts", os.O_RDONLY)
    assert LIBC.unshare(NEW_HOST_NAME) == 0
    # A namespace that had ended would give its number to another.
    mark, kept_mark, seen = os.readlink("/proc/self/ns/uts"), os.open("/proc/self/ns/uts", os.O_RDONLY), {}

    def look(role):
        found = processes(role, lambda pid: os.readlink(f"/proc/{pid}/ns/uts") == mark)
        for pid in set(found) - set(seen):
            with contextlib.suppress(ProcessLookupError):
                seen[pid] = role, os.pidfd_open(pid)
        return [seen[pid][1] for pid in found if pid in seen]

    def send(role, number):
        [fails(signal.pidfd_send_signal, process, number) for process in look(role)]

    path.mkdir()
    mount = subprocess.Popen([*command, "mount", "--foreground", path], stderr=subprocess.DEVNULL)
    assert LIBC.setns(case_mark, 0) == 0 and soon(path.is_mount, 300)
    number, _ = os.stat(path).st_dev, (path / path.name).mkdir()
    device = f"{os.major(number)}:{os.minor(number)}"
    # Their names are soon used again, but not their inode numbers.
    entries = {"connection": f"/sys/class/bdi/{device}-fuseblk", "loop device": f"/sys/dev/block/{device}/loop"}
    inodes = {name: os.stat(entry).st_ino for name, entry in entries.items()}
    jobs = keep_busy(path / path.name)
    assert soon(lambda: look("helper"), 300)
    unmounter = None
    for step in steps:
        [look(role) for role in ROLES]
        if step == "umount":
            # It may wait for a stopped mount.
            unmounter = start(lambda: (LIBC.umount2(bytes(path), umount_flags), LIBC.umount2(bytes(path), MNT_DETACH)))
        else:
            send(step.split()[1], signal.SIGKILL if step.startswith("kill") else signal.SIGSTOP)
        time.sleep(gap)
    [look(role) for role in ROLES], [job.kill() for job in jobs]
    # A helper or a keeper that was started after its turn must end by itself.
    end = time.monotonic() + 90
    left = [role for role, process in seen.values() if not has_ended(process, end - time.monotonic())]
    left += ["job" for job in [*jobs, unmounter] if (job.join(max(end - time.monotonic(), 1)), job.exitcode)[1] is None]

    def stays(name):
        with contextlib.suppress(OSError):
            return os.stat(entries[name]).st_ino == inodes[name]

    left += [name for name in entries if not soon(lambda name=name: not stays(name), 10)]
    if stays("connection"):
        abort(number), [send(role, signal.SIGKILL) for role in ROLES]
    mount.poll(), [os.close(process) for _, process in seen.values()], os.close(case_mark), os.close(kept_mark)
    return left and f"{', '.join(steps)}, {gap} s apart, with flags {umount_flags}: {left}"


def abort(device):
    """So that a failure does not spoil the machine."""
    switch = f"/sys/fs/fuse/connections/{os.major(device) << 20 | os.minor(device)}/abort"
    script = f"mount -t fusectl none /sys/fs/fuse/connections; echo 1 >{switch}"
    subprocess.run(["unshare", "-m", "sh", "-c", script], check=False, stderr=subprocess.DEVNULL)


def try_orders(cluster, orders, at_once=4):
    """The gaps put the next step into the keeper's hold, into its sweep, or after its end."""
    ways = itertools.cycle(itertools.product([MNT_DETACH, MNT_FORCE], [0, 0.002, 0.005, 0.01, 0.1]))
    with ProcessPoolExecutor(at_once) as pool:
        tries = [
            pool.submit(what_is_left_after, cluster.command, cluster.folder / f"m{number}", steps, gap, flags)
            for number, (steps, (flags, gap)) in enumerate(zip(orders, ways))
        ]
        faults = [fault for attempt in tries if (fault := attempt.result())]
    return not faults, f"{len(faults)} of {len(orders)} orders left something: {faults}"


ENDS = [*(f"kill {role}" for role in ROLES), "umount"]
STOPS = [f"stop {role}" for role in ROLES]


@case("A2462")
def no_order_of_kills_and_an_unmount_leaves_anything(cluster, *_):
    """Each order once as it is, and once with some of the processes stopped beforehand."""
    orders = list(itertools.permutations(ENDS))
    stops = itertools.cycle(some for count in (1, 2, 3) for some in itertools.combinations(STOPS, count))
    return try_orders(cluster, orders + [(*next(stops), *order) for order in orders])


@case("A2462")
def a_keeper_that_nobody_kills_ends_by_itself(cluster, *_):
    orders = [
        *itertools.permutations(["kill mount", "umount"]),
        *itertools.permutations(["kill mount", "kill helper", "umount"]),
    ]
    return try_orders(cluster, orders + [("stop keeper", *order) for order in orders[:2]])


@case("A2462")
@by_hand
def no_order_of_stops_kills_and_an_unmount_leaves_anything(cluster, *_):
    """All 630 in which each process is stopped before it is killed."""
    is_possible = lambda order: all(order.index(f"stop {role}") < order.index(f"kill {role}") for role in ROLES)
    return try_orders(cluster, list(filter(is_possible, itertools.permutations(ENDS + STOPS))), 8)


@case("A2463")
def a_mount_and_its_children_end_as_the_last_in_their_namespace(cluster, *_):
    """As in a container. The kernel then unmounts for whichever of them goes last, and waits for the answer."""
    left = {}
    for number, order in enumerate([["mount"], ["helper", "mount"], ["helper", "keeper", "mount"]]):
        (path := cluster.folder / f"own{number}").mkdir()
        alone = ["unshare", "--mount", "sh", "-c", 'umount -alc -t fuseblk.rankfs; exec "$@"', "sh"]
        mount = subprocess.Popen([*alone, *cluster.command, "mount", "--foreground", path], stderr=subprocess.DEVNULL)
        top = Path(f"/proc/{mount.pid}/root{path}")
        assert soon(lambda top=top: top.stat().st_dev != cluster.folder.stat().st_dev, 300)
        device = top.stat().st_dev
        (top / path.name).write_bytes(b"x"), os.utime(top / path.name, (1, 1))
        pids = {"mount": [mount.pid], "keeper": [keeper_of(mount.pid)], "helper": children(mount.pid, "helper")}
        pidfds = {role: [os.pidfd_open(pid) for pid in pids[role]] for role in ROLES}
        # It must start no others.
        mount.send_signal(signal.SIGSTOP), os.waitid(os.P_PID, mount.pid, os.WSTOPPED)
        for role in order:
            for process in pidfds[role]:
                signal.pidfd_send_signal(process, signal.SIGKILL), has_ended(process, 5)
        if stay := [role for role in ROLES if not all(has_ended(process, 60) for process in pidfds[role])]:
            left[" then ".join(order)] = stay
            abort(device)
    return not left, f"what stayed: {left}"


@case("A2462")
def a_keeper_that_is_killed_amid_dirty_pages_ends(cluster, a, _):
    """It is stopped while its child has pages written back, so that the child is left waiting. Then both are killed."""
    os.ftruncate(file := create(a / "f"), 16 * MIB)
    mount, device, mapping = cluster.mounts[a], os.fstat(file).st_dev, mmap.mmap(file, 0)
    mapping[::PAGE] = b"x" * (16 * MIB // PAGE)
    keeper = keeper_of(mount.pid)
    pidfds, until = [os.pidfd_open(keeper)], time.monotonic() + 60

    def writing_back():
        with contextlib.suppress(OSError):
            for child in Path(f"/proc/{keeper}/task/{keeper}/children").read_text().split():
                if "launder" in Path(f"/proc/{child}/stack").read_text():
                    return os.pidfd_open(int(child))

    mount.kill()
    while not (sweeper := writing_back()):
        staged(time.monotonic() < until and not has_ended(pidfds[0], 0), "the sweep was seen")
    pidfds.append(sweeper)
    for number in signal.SIGSTOP, signal.SIGKILL:
        [fails(signal.pidfd_send_signal, process, number) for process in pidfds], time.sleep(0.3)
    if not (have_ended := all(has_ended(process, 60) for process in pidfds)):
        abort(device)
    return have_ended, f"they ended: {have_ended}"


@case("A1014")
def a_killed_mounts_pages_go_though_it_is_read_only_or_detached(cluster, a, b):
    """The file belongs to another user, who alone may read it."""
    (b / "f").write_bytes(b"old"), os.chown(b / "f", 1234, 1234), (b / "f").chmod(0o400)
    remounted, cluster.adapt_mount = cluster.mount("remounted"), lambda words: [*words, "-o", "ro"]
    subprocess.run(["mount", "-i", "-o", "remount,ro", remounted], check=True)
    read = {}
    for node in a, remounted, cluster.mount("read-only"):
        file = os.open(node / "f", os.O_RDONLY)
        assert os.pread(file, 3, 0) == b"old"
        assert LIBC.umount2(bytes(node), MNT_DETACH) == 0
        await_end_of_connection(cluster.mounts[node])
        read[node.name] = outcome(os.pread, file, 3, 0)
    return "ok" not in read.values(), f"reads gave: {read}"
