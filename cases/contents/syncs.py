"""What `syncfs` and `umount` wait for. They matter most before Linux 6.18, and `old-kernel.txt` names those that CI runs there."""

import ctypes
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

from library.processes import kill
from library.processes import outcome_within as outcome
from library.rig import case, needs_an_old_kernel, on
from library.servers import earn_early_replies, jam, lose_a_lock, servers
from library.space import OUTPUT, make_room, refused_file, small_pool
from library.syscalls import errno_of as error_of


def syncfs(path):
    file = os.open(path, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(file):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    finally:
        os.close(file)


def stop_every_daemon(cluster):
    status = json.loads(cluster.run("status", "--json").stdout)
    pids = [daemon["pid"] for kind in ("ranks", "standbys", "monitors") for daemon in status[kind]]
    pids = [pid for pid in pids if pid]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    return lambda: [os.kill(pid, signal.SIGCONT) for pid in pids]


@case("A17")
def writes_do_not_wait_for_the_journal_and_syncfs_does(cluster, a, b):
    """Twice, since a mount that is not told of `syncfs` must be ready for the next one too."""
    earn_early_replies(a)
    seen = []
    for name in ("first", "second"):
        file = os.open(a / name, os.O_WRONLY | os.O_CREAT)
        os.write(file, b"begun "), os.fsync(file)
        mend = jam(cluster, 0)
        wrote = outcome(os.write, file, b"and ended", within=30)
        resume = stop_every_daemon(cluster)
        syncer = subprocess.Popen(
            ["python3", "-c", f"import ctypes; exit(ctypes.CDLL(None).syncfs({file}))"], pass_fds=[file]
        )
        waited = outcome(syncer.wait, within=8)
        mend(), resume()
        seen.append((wrote, waited, syncer.wait(120), (b / name).read_bytes()))
        os.close(file)
    return seen == [("ok", "waits", 0, b"begun and ended")] * 2, f"the write, syncfs, its status and the file: {seen}"


@case("A17")
def syncfs_of_an_idle_mount_needs_no_daemon(cluster, a, b):
    (a / "f").write_bytes(b"data"), syncfs(a)
    file = os.open(a, os.O_RDONLY)
    resume = stop_every_daemon(cluster)
    said = outcome(ctypes.CDLL(None).syncfs, file, within=20)
    resume()
    return said == "ok", said


def loop_device_of(mount):
    number = os.stat(mount).st_dev
    return f"/sys/dev/block/{os.major(number)}:{os.minor(number)}/loop"


@case("A17")
def a_mount_ends_and_frees_its_loop_device_however_it_is_stopped(cluster, a, b):
    """The mount is the file behind its own device, so a wrong order at its end would leave it waiting for itself."""
    seen = []
    for name, ending in {
        "unmounted": lambda path, process: subprocess.run(["umount", path], check=True, timeout=60),
        "killed": lambda path, process: (
            process.kill(),
            process.wait(60),
            subprocess.run(["umount", "-c", path], check=True, timeout=60),
        ),
        "detached": lambda path, process: (subprocess.run(["umount", "-l", path], check=True), process.kill()),
    }.items():
        # Before Linux 6.18 a mount uses itself as it starts, so this waits for it as `rankfs mount` does.
        (path := cluster.folder / name).mkdir()
        cluster.mounts[path] = subprocess.Popen([*cluster.command, "mount", "--detached", path], stdout=subprocess.PIPE)
        cluster.mounts[path].stdout.readline()
        (path / name).write_bytes(b"data")
        backing = os.open(f"{loop_device_of(path)}/backing_file", os.O_RDONLY)
        ending(path, cluster.mounts[path])
        ended, deadline = outcome(cluster.mounts[path].wait, within=60), time.monotonic() + 30
        # Another mount may take the device at once, but this entry ends with ours.
        while (is_kept := outcome(os.pread, backing, 100, 0) == "ok") and time.monotonic() < deadline:
            os.lseek(backing, 0, os.SEEK_SET), time.sleep(0.1)
        seen.append((name, ended, "kept" if is_kept else "freed"))
    return all(it[1:] == ("ok", "freed") for it in seen), seen


@case("A17")
def a_mount_that_falls_back_says_so_and_status_lists_it(cluster, a, b):
    (path := cluster.folder / "plain").mkdir()
    subprocess.run(["mount", "--bind", "/dev/null", "/dev/loop-control"], check=True)
    said = cluster.run("mount", path).stderr
    deadline = time.monotonic() + 60
    while not (listed := (cluster.status() or {}).get("fallen_back")) and time.monotonic() < deadline:
        time.sleep(0.2)
    shown = cluster.run("status").stdout
    subprocess.run(["umount", path], check=True)
    is_well = len(listed or []) == 1 and all("loop device" in text for text in (said, listed[0]["effect"], shown))
    return is_well, f"it said {said!r}, and status lists {listed}"


@case("A2200")
@needs_an_old_kernel
def a_mount_that_starts_slowly_does_not_fall_back(cluster, a, b):
    """Only before Linux 6.16 does a mount try `syncfs` as it starts."""
    (path := cluster.folder / "slow").mkdir()
    log = cluster.folder / "calls"
    delay = ["strace", "-fqqD", "--seccomp-bpf", f"-o{log}", "-etrace=syncfs", "-einject=syncfs:delay_enter=8s"]
    with (cluster.folder / "said").open("w+") as said:
        subprocess.run([*delay, *cluster.command, "mount", path], stdout=said, stderr=said, timeout=300, check=True)
    said, calls = (cluster.folder / "said").read_text(), log.read_text()
    subprocess.run(["umount", "--lazy", path], check=True)
    assert "syncfs(" in calls, "the mount made no trial"
    return "each change waits" not in said, f"it said {said!r}"


@case("A322")
@on(small_pool)
def no_syncfs_succeeds_while_bytes_wait_for_room(cluster, a, b):
    """Each may fail or wait. Afterwards no old error may be left for the next one."""
    refused_file(cluster, a / "output")
    files, pool = [os.open(a, os.O_RDONLY) for _ in range(6)], ThreadPoolExecutor(6)
    call, succeeded = ctypes.CDLL(None).syncfs, []
    callers = [pool.submit(lambda it: [call(it) or succeeded.append(it) for _ in range(20)], it) for it in files]
    wait(callers, timeout=20)
    too_soon = len(succeeded)
    make_room(cluster)
    pool.shutdown()
    seen = too_soon, error_of(syncfs, a), (b / "output").stat().st_size
    return seen == (0, None, OUTPUT), f"successes on a full store, the error afterwards, and the size: {seen}"


@case("A323")
def no_syncfs_succeeds_on_a_mount_that_has_stopped(cluster, a, b):
    """From Linux 6.18 on. Before that each descriptor is told once, as on a local disk."""
    files, call = [os.open(a, os.O_RDONLY) for _ in range(6)], ctypes.CDLL(None).syncfs
    lose_a_lock(cluster, a)
    with ThreadPoolExecutor(6) as pool:
        successes = sum(pool.map(lambda file: sum(call(file) == 0 for _ in range(30)), files))
    return successes == 0, f"{successes} of 180 calls succeeded"


@case("A323")
def each_descriptor_hears_from_syncfs_that_its_mount_has_stopped(cluster, a, b):
    files = [os.open(a, os.O_RDONLY) for _ in range(120)]
    lose_a_lock(cluster, a)
    with ThreadPoolExecutor(6) as pool:
        successes = list(pool.map(ctypes.CDLL(None).syncfs, files)).count(0)
    return successes == 0, f"{successes} of 120 calls succeeded"


@case("A323")
def each_descriptor_hears_from_syncfs_that_its_mount_has_died(cluster, a, b):
    """Six calls are waiting when it is killed, and six come later."""
    files, call, process = [os.open(a, os.O_RDONLY) for _ in range(12)], ctypes.CDLL(None).syncfs, cluster.mounts[a]
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"unsaved")
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    with ThreadPoolExecutor(6) as pool:
        results = pool.map(call, files)
        time.sleep(2)
        process.kill()
        successes = list(results).count(0)
    return successes == 0, f"{successes} of 12 calls succeeded"


@case("A324")
def a_mount_can_be_killed_while_a_sync_and_its_unmount_wait(cluster, a, b):
    """A sync of its device stands for one of the machine, or for the kernel's own write of the page."""
    device = os.path.basename(os.path.dirname(os.path.realpath(loop_device_of(a))))
    earn_early_replies(a)
    doomed, mend = servers(cluster), jam(cluster, 0)
    # Whether it is answered early or waits, it stays unsafe.
    maker = subprocess.Popen(["mkdir", a / "unsafe"])
    outcome(maker.wait, within=3), maker.kill(), kill(doomed)
    waiters = [cluster.mounts[a]]
    for command in [["sync", f"/dev/{device}"]] * 2 + [["umount", "--lazy", "--no-canonicalize", a]]:
        waiters.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        time.sleep(3)
    cluster.mounts[a].kill(), mend()
    ended = [outcome(waiter.wait, within=90) for waiter in waiters]
    return ended == ["ok"] * 4, f"the ends of the mount, the syncs and the unmount: {ended}"
