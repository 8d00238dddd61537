"""What `/proc` does not prove is unknown, and must take the safe way."""

import collections
import ctypes
import errno
import fcntl
import mmap
import multiprocessing
import os
import random
import resource
import select
import subprocess
import threading
import time
from pathlib import Path

from library.mounts import UNKNOWING, mount_by
from library.processes import end, start
from library.processes import returned_within as within
from library.rig import MIB, as_user, become, by_hand, case, expected_to_fail
from library.rings import FullRing, submit_a_bad_buffer
from library.syscalls import LIBC, program_of_32_bits
from library.syscalls import ok_or_message as outcome
from library.waiting import soon

APPEND_BY_FLAG = r"""
long part[2] = {(long)"ours\n", 5}, done;
do done = call(PWRITEV2, 1, (long)part, 1, 0, 0, 0x10); while (done == -4);
return done != 5;
"""
LOOK_AND_FAIL = """
static unsigned long long block[8] = {0, 0, 1ULL << 32 | 1, 4096, 4096};
long context = 0, blocks[1] = {(long)block};
if (call3(IO_SETUP, 1, &context, 0)) return 1;
call3(FGETXATTR, 1, "security.capability", 0), call3(IO_SUBMIT, context, 1, blocks);
return 0;
"""
LOCK_CROSSWISE = """
#define set(file, kind, first, count) call3(FCNTL64, file, 38, ((long[]){kind, first, 0, count, 0, 0}))
long files[2], status, failures = 0, pause[2] = {3, 0};
for (int own = 0; own < 2; own++) if (set(files[own] = call3(OPEN, "f", 2, 0), 1, own, 1)) return 100;
for (int own = 0; own < 2; own++) if (!call3(FORK, 0, 0, 0)) {
    long error = -set(files[own], 1, 1 - own, 1);
    set(files[own], 2, 0, 2);
    return error;
}
call3(NANOSLEEP, pause, 0, 0), set(files[0], 2, 0, 1);
while (call3(WAITPID, -1, &status, 0) > 0) failures |= status >> 8;
return failures;
"""


def sync_at(path, offset, data):
    file = os.open(path, os.O_WRONLY)
    os.pwrite(file, data, offset), os.fsync(file), os.close(file)


def append_by_flag(file):
    os.pwritev(file, [b"ours\n"], 0, os.RWF_APPEND)


@case("B5")
def an_append_whose_flag_is_unknown_overwrites_nothing(cluster, a, b):
    """Each appender has an old size, and repeats its call after EINTR."""
    program = program_of_32_bits(cluster.folder / "program", APPEND_BY_FLAG)
    unknowing, logs = mount_by(cluster, "c", UNKNOWING), {}
    ways = {
        "32 bits": (a, lambda file: subprocess.run([program], stdout=file, check=True)),
        "unseen": (unknowing, append_by_flag),
    }
    for name, (mount, append) in ways.items():
        file = os.open(mount / name, os.O_WRONLY | os.O_CREAT)
        sync_at(b / name, 0, b"theirs\n")
        append(file), os.close(file)
        logs[name] = (b / name).read_bytes()
    return set(logs.values()) == {b"theirs\nours\n"}, f"the logs hold {logs}"


@case("B5")
def an_append_by_flag_after_a_plain_write_takes_its_place_at_once(cluster, a, b):
    os.write(file := os.open(a / "log", os.O_WRONLY | os.O_CREAT), b"heading\n"), append_by_flag(file)
    with open(b / "log", "ab", 0) as other:
        other.write(b"theirs\n"), os.fsync(other)
    os.close(file)
    log = (b / "log").read_bytes()
    return log == b"heading\nours\ntheirs\n", f"the log holds {log}"


@case("B5")
def another_nodes_zeros_in_a_sparse_file_are_no_hole(cluster, a, b):
    file = os.open(a / "f", os.O_WRONLY | os.O_CREAT)
    sync_at(b / "f", 0, bytes(100)), sync_at(b / "f", MIB, b"end")
    done = FullRing().do(FullRing.WRITE, file, b"ours\n", length=5, flags=os.RWF_APPEND)
    os.close(file)
    beginning = (b / "f").read_bytes()[:5]
    return beginning == bytes(5), f"the append gave {done}, and the file begins with {beginning}"


@case("B5")
def a_lone_writer_is_never_refused_for_being_unknown(cluster, a, b):
    """It calls the C library itself, since Python would hide an EINTR."""
    unknowing, refused, wrong = mount_by(cluster, "c", UNKNOWING), 0, []
    for name, flags in ("written", os.O_WRONLY), ("cached", os.O_RDWR):
        file, model = os.open(unknowing / name, flags | os.O_CREAT), bytearray()
        for step in range(150):
            offset, data = max(0, len(model) - step % 3 * 700), bytes([step]) * 700
            refused += LIBC.pwrite(file, data, ctypes.c_size_t(700), ctypes.c_long(offset)) != 700
            model[offset : offset + 700] = data
            if step % 7 == 0:
                (unknowing / name).read_bytes()
            if step % 20 == 19:
                del model[-900:]
                os.ftruncate(file, len(model))
        os.close(file)
        wrong += [name] * ((b / name).read_bytes() != model)
    return not refused and not wrong, f"{refused} writes were refused, and these files are wrong: {wrong}"


@case("B86")
def a_failed_write_in_an_unknown_call_truncates_nothing(cluster, a, b):
    """The same callers' true truncations, to the size that their kernel has, must work."""
    programs = {
        name: program_of_32_bits(cluster.folder / name, body)
        for name, body in [("fails", LOOK_AND_FAIL), ("empties", "return -call3(FTRUNCATE, 1, 0, 0);")]
    }
    calls = {
        "fails": lambda file: (
            LIBC.fgetxattr(file, b"security.capability", None, ctypes.c_size_t(0)),
            submit_a_bad_buffer(file),
        ),
        "empties": lambda file: os.ftruncate(file, 0),
    }
    ways = {
        "32 bits": (a, lambda what, file: subprocess.run([programs[what]], stdout=file, check=True)),
        "unknown": (
            mount_by(cluster, "c", UNKNOWING),
            lambda what, file: as_user(calls[what], file).join(),
        ),
    }
    sizes = {}
    for name, (mount, run) in ways.items():
        for what in programs:
            file = os.open(mount / f"{name} {what}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
            sync_at(b / f"{name} {what}", 0, b"b" * 100)
            run(what, file), os.close(file)
            sizes[f"{name} {what}"] = (b / f"{name} {what}").stat().st_size
    return list(sizes.values()) == [100, 0] * 2, f"of the other node's 100 bytes are left: {sizes}"


def link_a_write(log, flags, wait):
    """Returns a function that lets the write of 4 KiB run, and gives its result. The ring's thread is in wait(ring) by then."""
    ring, records, buffer, is_sent = (
        FullRing(),
        os.pipe(),
        (ctypes.c_char * 4096).from_buffer(mmap.mmap(-1, 4096)),
        threading.Event(),
    )

    def logger():
        ring.add(ring.READ, records[0], buffer, 4096, links=True), ring.add(ring.WRITE, log, buffer, 4096, flags=flags)
        ring.enter(2, 0), is_sent.set(), wait(ring), time.sleep(600)

    (thread := threading.Thread(target=logger, daemon=True)).start()
    assert is_sent.wait(120) and soon(
        lambda: Path(f"/proc/{thread.native_id}/syscall").read_text().split()[0] in ("0", "23", "270")
    )
    return lambda: (os.write(records[1], b"o" * 4096), ring.take(), ring.take())[2]


@case("A1001")
def a_linked_append_is_committed_before_it_returns(cluster, a, b):
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DIRECT | os.O_SYNC)
    assert link_a_write(log, 0, lambda _: os.read(os.pipe()[0], 8192))() == 4096
    cluster.mounts[a].kill()
    size = (b / "log").stat().st_size
    return size == 4096, f"the log has {size} of the 4096 bytes that were appended with O_SYNC"


@case("B1002")
def a_linked_append_by_flag_overwrites_nothing(cluster, a, b):
    log = os.open(a / "log", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    append = link_a_write(log, os.RWF_APPEND, lambda ring: select.select([ring.fd], [], []))
    sync_at(b / "log", 0, b"t" * 4096)
    done = append()
    os.fsync(log)
    left = (b / "log").read_bytes().count(b"t")
    return left == 4096, f"the append gave {done}, and left {left} of the other node's 4096 bytes"


@case("A1000")
def a_write_by_a_rings_own_descriptor_needs_no_close(cluster, a, b):
    """The kernel sends nothing that it waits for when such a descriptor ends."""
    (a / "out").write_bytes(b"old")
    ring = FullRing()
    assert ring.do(ring.OPENAT, -100, bytes(a / "out"), flags=os.O_WRONLY, slot=1) == 0
    assert ring.do(ring.WRITE, 0, b"new", length=3, is_own=True) == 3
    seen = (b / "out").read_bytes()
    return seen == b"new", f"another node read {seen}"


def enter(directory, name):
    fcntl.flock(os.open(directory, os.O_RDONLY), fcntl.LOCK_EX)
    (directory / name).mkdir()


def under_anothers_lock(b, begin, then=lambda: None):
    """begin() starts a process that enters `d` as `rival`. Returns who was there while a job on `b` had the lock, and afterwards."""
    (b / "d").mkdir(), (b / "d").chmod(0o777)
    holder = start(lambda: (enter(b / "d", "holder"), time.sleep(600)))
    assert soon((b / "d/holder").exists)
    (rival := begin()).join(3)
    meanwhile = sorted(os.listdir(b / "d"))
    then(), end(holder), rival.join(120)
    return meanwhile, sorted(os.listdir(b / "d"))


@case("C1003")
def a_mount_without_descriptors_waits_or_refuses(cluster, a, b):
    mount, log = cluster.mounts[a].pid, os.open(a / "log", os.O_WRONLY | os.O_CREAT)
    (b / "group").mkdir(0o750), os.chown(b / "group", 0, 77), sync_at(b / "log", 0, b"theirs\n")
    limits, member = (
        resource.prlimit(mount, resource.RLIMIT_NOFILE),
        multiprocessing.Process(target=lambda: (become(1234, [77]), os.listdir(a / "group"))),
    )
    appender = multiprocessing.Process(target=append_by_flag, args=[log])

    def begin():
        resource.prlimit(mount, resource.RLIMIT_NOFILE, (3, limits[1]))
        member.start(), appender.start()
        return start(enter, a / "d", "rival")

    seen = under_anothers_lock(b, begin, lambda: resource.prlimit(mount, resource.RLIMIT_NOFILE, limits))
    member.join(120), appender.join(120), os.close(log)
    found = seen, member.exitcode, (b / "log").read_bytes()
    return found == (
        (["holder"], ["holder", "rival"]),
        0,
        b"theirs\nours\n",
    ), f"the directory, the member's status and the log: {found}"


@case("C1003")
def reading_many_snapshots_leaves_a_mount_its_descriptors(cluster, a, b):
    limited = mount_by(cluster, "c", ["prlimit", "--nofile=240"])
    (b / "d").mkdir(), (b / "d/f").write_text("x")
    cluster.run("pin", "/d", 1).check_returncode()
    for number in range(60):
        cluster.run("snapshot", "create", f"s{number}").check_returncode()
    count = lambda: len(os.listdir(f"/proc/{cluster.mounts[limited].pid}/fd"))
    before, reads = count(), [(outcome((limited / f"d/.snap/s{number}/f").read_text), count()) for number in range(60)]
    taken, outcomes = max(it for _, it in reads) - before, {it for it, _ in reads}
    return taken <= 120 and outcomes == {
        "ok"
    }, f"the snapshots took {taken} of 240 descriptors, and the reads gave {outcomes}"


@case("C1005")
def a_mount_under_another_namespaces_proc_knows_its_callers(cluster, a, b):
    (
        (b / "group").mkdir(0o750),
        os.chown(b / "group", 0, 77),
        (b / "group/f").touch(),
        (mount := cluster.folder / "c").mkdir(),
    )
    script = f'"$@" mount {mount} >/dev/null 2>&1 && echo mounted && setpriv --reuid 1234 --regid 1234 --groups 77 ls {mount}/group'
    done = subprocess.run(
        [
            "unshare",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount",
            "sh",
            "-c",
            f"{script}; umount {mount}",
            "sh",
            *cluster.command,
        ],
        capture_output=True,
        check=False,
        text=True,
        timeout=300,
    )
    assert "mounted" in done.stdout
    return done.stdout.split() == ["mounted", "f"], f"the group's member got {done.stderr.strip() or 'its listing'}"


@case("C1006")
def a_ring_goes_by_the_groups_of_its_program(cluster, a, b):
    (a / "project").mkdir(), os.chown(a / "project", 0, 77), (a / "project").chmod(0o770)

    def serve():
        ring = FullRing()
        make = lambda path: ring.do(ring.OPENAT, -100, bytes(path), length=0o600, flags=os.O_WRONLY | os.O_CREAT)
        assert make(cluster.folder / "pid-file") >= 0
        become(1234, [77])
        return make(a / "project/f")

    made = within(120, serve)
    return made != "waits" and made >= 0, f"after its drop to a member of the group, the ring's open gave {made}"


@case("C1007")
def descriptions_locks_of_32_bits_give_no_deadlock(cluster, a, b):
    (a / "f").touch()
    status = subprocess.run(
        [program_of_32_bits(cluster.folder / "program", LOCK_CROSSWISE)], cwd=a, timeout=300, check=False
    ).returncode
    assert status != 100
    return status == 0, f"the locks gave {errno.errorcode.get(status, 'no error')}"


@case("B1033")
def a_plain_write_of_32_bits_is_not_refused(cluster, a, b):
    program = program_of_32_bits(cluster.folder / "program", 'return call3(WRITE, 1, "ours", 4) != 4;')
    file = os.open(a / "f", os.O_WRONLY | os.O_CREAT)
    sync_at(b / "f", 0, b"theirs")
    status = subprocess.run([program], stdout=file, check=False).returncode
    return status == 0, f"its write over another node's bytes ended with {status}"


@case("B5")
@expected_to_fail
def an_unseen_append_by_flag_lands_in_another_nodes_hole(cluster, a, b):
    file = os.open(mount_by(cluster, "c", UNKNOWING) / "f", os.O_WRONLY | os.O_CREAT)
    os.truncate(b / "f", 100), append_by_flag(file), os.fsync(file)
    at = (b / "f").read_bytes().find(b"ours")
    return at == 100, f"the append to a file of 100 bytes is at {at}"


def append_and_sync(path, line):
    with open(path, "ab", 0) as file:
        file.write(line), os.fsync(file)


@case("B1035")
def an_append_by_flag_after_anothers_truncation_overwrites_nothing(cluster, a, b):
    """As when a shared log is rotated by `copytruncate`."""

    def log_after(name, mode, rotate):
        file = os.open(a / name, mode | os.O_CREAT)
        os.pwritev(file, [b"old\n" * 25], 0, os.RWF_APPEND), os.fsync(file)
        rotate(b / name), os.fstat(file)
        append_and_sync(b / name, b"theirs\n")
        os.pwritev(file, [b"mine\n"], 0, os.RWF_APPEND), os.fsync(file)
        return (b / name).read_bytes().replace(b"old\n", b"")

    assert log_after("control", os.O_WRONLY, lambda _: None) == b"theirs\nmine\n"
    logs = [log_after(f"log{mode}", mode, lambda path: os.truncate(path, 0)) for mode in (os.O_WRONLY, os.O_RDWR)]
    return logs == [b"theirs\nmine\n"] * 2, f"the logs hold {logs}"


def racing_truncations(cluster, b, wrapper=UNKNOWING):
    """For each of three files, a job on each node sets its length, and two more call fstat and read. Counts the errors."""
    mount, results, jobs = mount_by(cluster, "c", wrapper), multiprocessing.Queue(), []

    def repeat(path, call):
        become(1234)
        file, until, seen = os.open(path, os.O_RDWR), time.monotonic() + 12, collections.Counter()
        while time.monotonic() < until:
            seen[call(file)] += 1
        return seen

    def resize(file):
        # Python would hide an EINTR.
        failed = LIBC.ftruncate(file, ctypes.c_long(random.choice([0, 100, 200, 300])))
        return errno.errorcode[ctypes.get_errno()] if failed else "ok"

    for name in "fgh":
        (b / name).touch()
        (b / name).chmod(0o666)
        jobs += [
            start(repeat, b / name, resize),
            start(repeat, mount / name, lambda file: os.fstat(file).st_size),
            start(repeat, mount / name, lambda file: os.pread(file, 500, 0)),
            start(lambda path: results.put(repeat(path, resize)), mount / name),
        ]
    seen = sum((results.get(timeout=120) for _ in "fgh"), collections.Counter())
    end(*jobs)
    assert seen["ok"]
    return dict(seen)


@case("C1034")
@by_hand
def a_traced_ftruncate_never_fails(cluster, a, b):
    return set(seen := racing_truncations(cluster, b, [])) == {"ok"}, f"ftruncate gave {seen}"


@case("C1034")
def an_ftruncate_in_an_unknown_call_never_fails(cluster, a, b):
    return set(seen := racing_truncations(cluster, b)) == {"ok"}, f"ftruncate gave {seen}"
