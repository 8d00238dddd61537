"""What each common call costs a warm mount, in trips from the kernel and looks at the caller, so that neither creeps back.

The mount is traced, which shows a look by whatever code it is made. A caller that is slow to go to sleep is looked at again, and
a lease that lapses costs a slower answer, so of many calls the cheapest quarter count.
"""

import collections
import contextlib
import multiprocessing
import os
import re
import signal
import struct
import subprocess
import time

from library.rig import become, case, fails, on
from library.rights import setfacl, without_kernel_lists
from library.trips import STRANGER, lend

CALLS = 40
TURNS_TO_WARM_UP = 6
MARK = "system.rankfs.counters"
# Nobody waits for these, so they may come during a later call.
UNAWAITED = {2: "FORGET", 18: "RELEASE", 29: "RELEASEDIR", 42: "BATCH_FORGET"}
GETXATTR = 22
PROJECT = "home/user/project"


def events(trace):
    """Each is `mark`, `trip`, `list` for a trip that asks for an access list, or `look`."""
    for line in trace.read_text().splitlines():
        if not (call := re.match(r'\d+ +\w+\(\d+<([^>]*)>, "([^"]*)"', line)):
            continue
        file, data = (bytes.fromhex(part.replace("\\x", "")) for part in call.groups())
        if file.startswith(b"/proc") and data and not data.startswith(b"running"):
            yield "look"
        elif file == b"/dev/fuse" and (opcode := struct.unpack_from("<I", data, 4)[0]) not in UNAWAITED:
            yield "mark" if MARK.encode() in data else "list" if opcode == GETXATTR and b"posix_acl" in data else "trip"


@contextlib.contextmanager
def traced(cluster, mount):
    trace, pid = cluster.folder / "trace", str(cluster.mounts[mount].pid)
    trace.write_text("")
    tracer = subprocess.Popen(["strace", "-fqzyxx", "-s80", "-e", "trace=read,pread64", "-o", trace, "-p", pid])
    while "mark" not in events(trace):
        assert tracer.poll() is None, "strace failed"
        os.getxattr(mount, MARK)
        time.sleep(0.05)
    try:
        yield trace
    finally:
        tracer.send_signal(signal.SIGINT)
        tracer.wait()


def costs(cluster, mount, calls):
    """For each of the calls, made by an ordinary user: its trips, its trips for lists, and the looks at it."""
    top = os.open(mount, os.O_RDONLY)
    os.listdir(top)

    def work(is_marked):
        become(STRANGER)
        for call in calls.values():
            for nth in range(CALLS):
                if is_marked:
                    os.getxattr(top, MARK)
                call(nth)
        os.getxattr(top, MARK)

    def run(is_marked):
        (worker := multiprocessing.Process(target=work, args=[is_marked])).start()
        worker.join()
        assert worker.exitcode == 0

    run(False)
    with traced(cluster, mount) as trace:
        run(True)
    counts = []
    for event in events(trace):
        if event == "mark":
            counts.append(collections.Counter())
        elif counts:
            counts[-1][event] += 1
    # A mark takes a second trip if the first had too little room.
    counts = [count for count in counts if count["trip"]][-CALLS * len(calls) :]
    batches = [counts[at : at + CALLS] for at in range(0, len(counts), CALLS)]
    return {
        name: tuple(sorted(count[kind] for count in batch)[CALLS // 4] for kind in ("trip", "list", "look"))
        for name, batch in zip(calls, batches, strict=True)
    }


def within(cluster, mount, calls, budgets):
    """The trips are exact. Those for lists are left out, since `-o noacl` does without them.

    A directory that has just changed is not cached for up to two seconds, so the mount gets several turns to become warm.
    """
    for _ in range(TURNS_TO_WARM_UP):
        seen = costs(cluster, mount, calls)
        over = [
            name for name, (trips, _, looks) in seen.items() if trips != budgets[name][0] or looks > budgets[name][1]
        ]
        if not over:
            break
    return not over, f"trips, trips for lists, and looks: {seen}; over budget: {over}"


def write(path):
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(file, b"x" * 100)
    os.close(file)


def read(path):
    file = os.open(path, os.O_RDONLY)
    os.read(file, 4096)
    os.close(file)


def reading_calls(folder):
    return {
        "stat": lambda _: os.stat(folder / "file"),
        "stat of an absent name": lambda _: fails(os.stat, folder / "absent"),
        "read": lambda _: read(folder / "file"),
    }


def others_software(mount):
    mount.chmod(0o755)
    (folder := mount / PROJECT).mkdir(parents=True)
    write(folder / "file")
    lend(mount, PROJECT)
    for above in list(folder.parents)[:3]:
        above.stat()
    return folder


@case("C441")
def reading_others_software_takes_no_look(cluster, a, b):
    folder = others_software(a)
    calls = reading_calls(folder) | {"list": lambda _: os.listdir(folder)}
    return within(cluster, a, calls, {"stat": (6, 0), "stat of an absent name": (5, 0), "read": (9, 0), "list": (8, 6)})


@case("C441")
def calls_in_ones_own_directory_stay_cheap(cluster, a, b):
    folder = others_software(a)
    for path in (folder, folder.parent):
        os.chown(path, STRANGER, STRANGER)
    changes = {
        "create": lambda nth: write(folder / f"new{nth}"),
        "rename": lambda nth: os.rename(folder / f"new{nth}", folder / f"old{nth}"),
        "remove": lambda nth: os.unlink(folder / f"old{nth}"),
    }
    budgets = {"stat": (6, 2), "stat of an absent name": (5, 2), "read": (9, 2)}
    budgets |= {"create": (10, 5), "rename": (13, 16), "remove": (7, 3)}
    return within(cluster, a, reading_calls(folder) | changes, budgets)


@case("H34")
def another_jobs_open_directory_costs_no_look(cluster, a, b):
    """It could be locked at any time, but only that job need be looked at for it."""
    folder = others_software(a)
    holding = subprocess.Popen(
        ["sh", "-c", 'exec 3<"$0"; echo; exec sleep 600', folder], stdout=subprocess.PIPE, start_new_session=True
    )
    holding.stdout.readline()
    try:
        return within(cluster, a, {"stat": reading_calls(folder)["stat"]}, {"stat": (6, 0)})
    finally:
        holding.kill()


@case("H280")
@on(without_kernel_lists)
def a_list_costs_a_reader_one_look_at_each_step(cluster, a, b):
    """Three directories and the file have a list that lets the caller read, and others write."""
    folder = others_software(a)
    setfacl("-R", "-m", f"u:{STRANGER}:rX,g:{STRANGER + 1}:rwX,o::-", a / "home")
    return within(cluster, a, {"stat": reading_calls(folder)["stat"]}, {"stat": (6, 4)})


@case("C2542")
def a_jobs_own_open_directory_costs_about_a_look_a_trip(cluster, a, b):
    """`tar -C` keeps one open that it never lists, and so could lock at any time. Trips for lists take a look too."""
    folder, opened = others_software(a), []

    def stat(_):
        if not opened:
            # The runner leaves three for each case beside this one, and a job with over 64 costs more (H34).
            for inherited in range(3, 1024):
                if not os.path.isdir(inherited):
                    fails(os.close, inherited)
            opened.append(os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NONBLOCK))
        os.stat(folder / "file")

    return within(cluster, a, {"stat": stat}, {"stat": (6, 12)})
