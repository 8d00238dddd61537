"""Access: an ordinary user of a mount that root made, and a limited credential that speaks the protocol by hand.

Some cases need a C compiler. One needs Ceph's packages.
"""

import ctypes, errno, fcntl, select, signal, threading

from library.commands import issue
from library.mounts import local_disk, mount_with
from library.processes import kill
from library.protocol import Raw, varint
from library.rig import *
from library.servers import jam
from library.users import OWNER, STRANGER, result_of

LIBC = ctypes.CDLL(None, use_errno=True)


def program(cluster, source):
    out = cluster.folder / "program"
    subprocess.run(["cc", "-x", "c", "-o", out, "-"], input=source, text=True, check=True)
    return out.read_bytes()


def rss(pid):
    try:
        return int(next(line for line in open(f"/proc/{pid}/status") if line.startswith("VmRSS")).split()[1]) // 1024
    except (OSError, StopIteration):
        return 0


def servers(cluster):
    status = cluster.status()
    return [it["pid"] for it in status["ranks"] + status["standbys"]]


def kill_all(pids):
    for pid in pids:
        try:
            os.kill(pid, signal.SIGKILL)
        except OSError:
            pass


@case("H1")
@by_hand
def one_answer_to_a_census_hangs_a_server(cluster, a, b):
    """A read-only credential that is confined to a path which does not exist answers the census of open files with 400,000
    inode numbers that share a bucket of the rank's hash table. It does so at each new holder. No holder should hang, and a
    bystander should not wait."""
    issue(cluster, "ro", "--read-only", "--path", "/nowhere")
    inverse = pow(0xF1357AEA2E62A9C5, -1, 1 << 64)
    numbers = varint(400_000) + b"".join(varint(n * inverse % (1 << 64)) for n in range(400_000))
    pids, before, sent = servers(cluster), epochs(cluster), multiprocessing.RawValue("i", 0)

    def answer():
        while True:
            try:
                info = cluster.status()["ranks"][0]
                raw = Raw(cluster, "ro", info["address"])
                raw.hello(0, info["epoch"])
                raw.send(Raw.TO_RANK, Raw.READY)
                while not (message := raw.receive(1) or b"").startswith(Raw.TO_CLIENT + Raw.CENSUS):
                    message or raw.renew()
                raw.send(Raw.TO_RANK, Raw.HOLDING, message[2:], numbers)
                sent.value += 1
                for _ in range(8):
                    time.sleep(1)
                    if epochs(cluster)[0] != info["epoch"]:
                        break
            except (OSError, TypeError, AttributeError):
                time.sleep(0.5)

    def delete():
        while True:
            (a / "scratch").touch(), (a / "scratch").unlink()
            time.sleep(0.5)

    others = [multiprocessing.Process(target=work) for work in (answer, delete)]
    [it.start() for it in others]
    worst = longest_wait(b, 70)
    [it.kill() for it in others]
    status = cluster.status()
    after = [rank["epoch"] for rank in status["ranks"]]
    kill_all(pids)
    seen = f"{sent.value} answers; a bystander waited {worst:.0f} s; epochs {before} -> {after}, {len(status['standbys'])} standbys left, {[w['cause'] for w in status['warnings']]}"
    return sent.value > 0 and after == before and worst < 5, seen


@case("H2")
@by_hand
def one_write_hangs_a_server(cluster, a, b):
    """A confined, squashed credential writes 128 bytes apart in each of 32 chunks of its own file. From another session it
    then sends one write of 160 kB: 512 holes over each of those chunks, all to go beneath the first write. It does that three
    times. No holder should be replaced, and a bystander should not wait."""
    (a / "lab").mkdir()
    issue(cluster, "lab", "--path", "/lab", "--root-squash")
    pids, before, chunks = servers(cluster), epochs(cluster), [n * 4 * MIB for n in range(32)]
    for n in range(3):
        (a / f"lab/{n}").touch(), os.chown(a / f"lab/{n}", STRANGER, STRANGER)
    sync(a / "lab")
    inodes, sent = [(a / f"lab/{n}").stat().st_ino for n in range(3)], multiprocessing.RawValue("i", 0)

    def attack():
        for ino in inodes:
            first, second = Raw.session(cluster, "lab"), Raw.session(cluster, "lab")
            first.write(0, ino, [varint(chunk + 2 * n + 1) + b"\0\1x" for chunk in chunks for n in range(128)])
            assert first.until(Raw.REPLY)[1] == 1, "the first write was refused"
            holes = [varint(chunk) + b"\2" + varint(4 * MIB) for chunk in chunks for _ in range(512)]
            second.write(0, ino, holes, [varint(chunk) + varint(chunk + 4 * MIB) + b"\0" for chunk in chunks])
            sent.value += 1
            time.sleep(10)

    attacker = multiprocessing.Process(target=attack)
    attacker.start()
    worst = longest_wait(b, 32)
    attacker.kill()
    after = epochs(cluster)
    kill_all(pids)
    return (
        sent.value > 0 and after == before and worst < 1,
        f"{sent.value} writes; a bystander waited {worst:.1f} s; epochs {before} -> {after}",
    )


@case("H3")
@by_hand
def waiting_connections_fill_a_servers_memory(cluster, a, b):
    """A read-only, confined credential says hello to a standby for a later epoch, and then sends messages that only a rank
    should send: answers with four million empty names. The server may grow by 2 GiB at most. The case stops at 3 GiB."""
    issue(cluster, "ro", "--read-only", "--path", "/nowhere")
    standby, count = cluster.status()["standbys"][0], 4_000_000
    before, peak, sent, kept = rss(standby["pid"]), 0, 0, []
    try:
        while sent < 28 and peak - before < 3072:
            if sent % 7 == 0:
                kept.append(Raw(cluster, "ro", standby["address"]))
                kept[-1].hello(0, 1000)
            kept[-1].send(Raw.TO_CLIENT, Raw.ANSWER, varint(0), Raw.NAMES, varint(count), bytes(count))
            sent += 1
            time.sleep(0.4)
            peak = max(peak, rss(standby["pid"]))
    except OSError:
        pass
    return bool(kept) and peak - before < 2048, f"{sent} messages of 4 MB took a standby from {before} to {peak} MiB"


@case("B20")
def chattr_deadlocks_with_the_mounts_helper(cluster, a, b):
    """A user opens a file of their own, which then grows on another mount, and asks to set its flags as `chattr` does. That
    should fail at once. The user then moves the file. Another user's rename, elsewhere on the mount, should not wait."""
    for name, uid in (("theirs", STRANGER), ("theirs/sub", STRANGER), ("ours", OWNER), ("ours/sub", OWNER)):
        (a / name).mkdir(), (a / name / "file").touch()
        os.chown(a / name, uid, uid), os.chown(a / name / "file", uid, uid)
    file, set_flags = os.open(a / "theirs/file", os.O_RDONLY), lambda: fcntl.ioctl(file, 0x40086602, bytes(8))
    control = result_of(STRANGER, set_flags, patience=5)
    (b / "theirs/file").write_text("more")
    setter = as_user(fails, set_flags)
    time.sleep(1)
    mover = as_user(os.rename, a / "theirs/file", a / "theirs/sub/moved")
    time.sleep(1)
    other = result_of(OWNER, os.rename, a / "ours/file", a / "ours/sub/moved", patience=20) or "done"
    hangs = setter.is_alive()
    setter.kill(), mover.kill()
    return (
        not hangs and other == "done",
        f"before the file grew: {control}; after: {'no answer in 22 s' if hangs else 'answered'}; the other user's rename: {other}",
    )


@case("D7")
@by_hand
def a_seal_fills_the_mounts_memory(cluster, a, b):
    """An ordinary user seals a tree of 5,000 empty directories, most of them 1,000 levels down. The mount, which all users
    share, should stay within the 2 GiB that it is to be allowed."""
    (a / "home").mkdir(), os.chown(a / "home", STRANGER, STRANGER)

    def build():
        bottom = descend(a / "home", 1000, b"\xff" * 255)
        for n in range(4000):
            os.mkdir(str(n), dir_fd=bottom)

    assert result_of(STRANGER, build, patience=100) is None
    mount = cluster.mounts[a]
    before, peak, end = rss(mount.pid), 0, time.monotonic() + 60
    sealer = multiprocessing.Process(
        target=lambda: (become(STRANGER), fails(os.setxattr, a / "home", "system.rankfs.seal", b""))
    )
    sealer.start()
    while sealer.is_alive() and time.monotonic() < end:
        peak = max(peak, rss(mount.pid))
        time.sleep(0.02)
    sealer.kill()
    return peak < 2048, f"the mount went from {before} to {peak} MiB"


@case("H4")
@by_hand
def many_open_files_cut_a_confined_mount_off(cluster, a, b):
    """On a mount with `--path`, an ordinary user holds 551,000 files of rank 1 open, in 29 processes. A file is then deleted
    elsewhere. The rank should not keep closing the mount's connection, and another user of the mount should not wait."""
    (a / "lab").mkdir(), (a / "lab").chmod(0o777), cluster.run("pin", "/lab", 1).check_returncode()
    return hold_many_files(cluster, b, lambda directory: directory.mkdir(), os.O_CREAT, at_once=4, patience=240)


@case("H4")
@by_hand
def many_imported_open_files_cut_a_confined_mount_off(cluster, a, b):
    """The same, for a machine that cannot make so many files in time."""
    entry = lambda kind, path: f"{kind} 777 0 0 0 1.0 1 1 1 {path}\0\0"
    files = (entry("f", f"{holder}/{n}") for holder in range(29) for n in range(19_000))
    (listing := cluster.folder / "listing").write_text(
        "".join([entry("d", ""), *(entry("d", holder) for holder in range(29)), *files])
    )
    cluster.run("import", "/lab", "--listing", listing, "--rank", 1, timeout=300).check_returncode()
    return hold_many_files(cluster, b, os.listdir, 0, at_once=29, patience=720)


def hold_many_files(cluster, b, prepare, flags, at_once, patience):
    issue(cluster, "lab", "--path", "/lab")
    lab, turns, done = (
        mount_with(cluster, "lab-mount", "credential=lab"),
        multiprocessing.Semaphore(at_once),
        multiprocessing.Semaphore(0),
    )
    (lab / "other").mkdir()
    opened = multiprocessing.SimpleQueue()

    def hold(name):
        with turns:
            prepare(lab / name), os.chdir(lab / name)
            for n in range(19_000):
                if fails(os.open, str(n), os.O_RDONLY | flags):
                    break
        opened.put(n + 1)
        done.release()
        time.sleep(patience + 60)

    holders, end = [as_user(hold, str(n)) for n in range(29)], time.monotonic() + patience
    try:
        assert all(done.acquire(timeout=end - time.monotonic()) for _ in holders), "the files were not opened in time"
        assert sum(opened.get() for _ in holders) >= 29 * 19_000, "some files could not be opened"
        before = longest_wait(lab / "other", 2)
        (b / "lab/scratch").touch(), (b / "lab/scratch").unlink()
        worst = longest_wait(lab / "other", 45)
    finally:
        cluster.unmount()
        [it.kill() for it in holders]
    closed = sum(log.read_text().count("is over the limit") for log in (cluster.folder / "cluster/logs").iterdir())
    return (
        closed == 0 and worst < 5,
        f"the connection was closed {closed} times; a bystander waited {worst:.1f} s, and {before:.1f} s before the deletion",
    )


@case("H12")
def a_writer_of_a_set_uid_program_becomes_its_owner(cluster, a, b):
    """On a mount with `-o suid`, a user starts root's set-user-id program, which the user's group may write. While it waits,
    the user overwrites it on another mount, which clears the bit. The new code must not run as root. A local disk says ETXTBSY."""
    source = '#include <stdio.h>\n#include <unistd.h>\nint main(void) { char c; write(1, "!", 1); read(0, &c, 1); printf("code %d runs as uid %d", NUMBER, geteuid()); }'
    old, new = (program(cluster, source.replace("NUMBER", number)) for number in "12")

    def overwrite_while_it_runs(here, there):
        # Once it runs, this would be refused.
        with open(there, "r+b") as file:
            process = subprocess.Popen([here], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            process.stdout.read(1)
            file.write(new)
        here.read_bytes()
        return process.communicate(b"!")[0].decode()

    seen, local = {}, local_disk(cluster)
    for here, there in ((local, local), (mount_with(cluster, "suid", "suid"), b)):
        (there / "tool").write_bytes(old), os.chown(there / "tool", 0, STRANGER), (there / "tool").chmod(0o4775)
        seen[here.name] = result_of(STRANGER, overwrite_while_it_runs, here / "tool", there / "tool")
    return seen["suid"] != "code 2 runs as uid 0", seen


@case("H7")
def a_program_that_may_only_be_run_can_be_read(cluster, a, b):
    """A user runs root's program of mode 0711, and reads its memory through /proc. On a local disk that is refused."""
    code = program(
        cluster,
        '#include <unistd.h>\nconst char key[] = "licence-key-4711";\nint main(void) { write(1, key, 0); write(1, "!", 1); pause(); }',
    )

    def read_memory(path):
        process, found = subprocess.Popen([path], stdout=subprocess.PIPE), b""
        try:
            process.stdout.read(1)
            with open(f"/proc/{process.pid}/mem", "rb", buffering=0) as memory:
                for line in open(f"/proc/{process.pid}/maps"):
                    if line.strip().endswith(path.name):
                        start, end = (int(word, 16) for word in line.split()[0].split("-"))
                        found += os.pread(memory.fileno(), end - start, start)
            return "read the key" if b"licence-key-4711" in found else "no key"
        finally:
            process.kill()

    seen = {}
    for top in (local_disk(cluster), a):
        (top / "tool").write_bytes(code), (top / "tool").chmod(0o711)
        seen[top.name] = {
            "open": result_of(STRANGER, (top / "tool").read_bytes),
            "memory": result_of(STRANGER, read_memory, top / "tool"),
        }
    return seen["a"]["memory"] != "read the key", seen


def readable_files_with(folder, word):
    paths = (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)
    plain = (path for path in paths if path.is_file() and os.access(path, os.R_OK) and path.stat().st_size < 64 * MIB)
    return [str(path.relative_to(folder))[:48] for path in plain if word in path.read_bytes()]


@case("H6")
def any_user_can_read_the_local_store(cluster, a, b):
    """Root starts a cluster with `up`, mounts it, and writes a file of mode 0600. No other user should find its bytes in the
    cluster's folder."""
    with open(os.open(a / "private", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(b"root's secret 4711")
    sync(a / "private")
    found = result_of(STRANGER, readable_files_with, cluster.folder / "cluster", b"root's secret 4711")
    return not found, f"through the mount: {result_of(STRANGER, (a / 'private').read_bytes)}; but it is in {found}"


@case("H6")
@by_hand
@on(lambda _: ["--store", "rados", "--ranks", 1, "--standbys", 1])
def any_user_can_read_the_ceph_keys(cluster, a, b):
    """Root starts a cluster with `up --store rados`. No other user should be able to read a Ceph key in its folder."""
    found = result_of(STRANGER, readable_files_with, cluster.folder / "cluster", b"key = AQ")
    return not found, f"readable keys: {found}"


@case("D12")
def a_stranger_keeps_a_tree_from_being_sealed(cluster, a, b):
    """While root seals a tree of its own, a user of a mount that squashes root calls chown(-1, -1) on one of its files, again
    and again. That is said to do nothing, and neither that user nor that credential can write the file. The seal should succeed."""
    (a / "tree").mkdir(), (a / "tree/file").write_text("x")
    issue(cluster, "squashed", "--root-squash")
    theirs = mount_with(cluster, "squashed-mount", "credential=squashed")

    def meddle():
        while True:
            fails(os.chown, theirs / "tree/file", -1, -1)
            time.sleep(0.002)

    meddler, seal = (
        as_user(meddle),
        lambda: result_of(0, os.setxattr, a / "tree", "system.rankfs.seal", b"") or "sealed",
    )
    time.sleep(0.5)
    tries = [seal() for _ in range(5)]
    meddler.kill(), meddler.join()
    return tries[0] == "sealed", f"with the stranger: {tries}; without: {seal()}"


@case("H7")
def a_stranger_watches_a_closed_directory(cluster, a, b):
    """A user asks inotify to watch another's directory of mode 0700. That should be refused, or show no names."""

    def watch(path):
        events = LIBC.inotify_init()
        if LIBC.inotify_add_watch(events, bytes(path), 0x100) < 0:
            return errno.errorcode[ctypes.get_errno()]
        return os.read(events, 4096)[16:].rstrip(b"\0").decode() if select.select([events], [], [], 3)[0] else "nothing"

    seen = {}
    for top in (local_disk(cluster), a):
        (top / "closed").mkdir(0o700)
        maker = threading.Timer(1, (top / "closed/patient-4711.bam").touch)
        maker.start()
        seen[top.name] = result_of(STRANGER, watch, top / "closed")
        maker.join()
    return "patient" not in seen["a"], seen


@case("H7")
def a_stranger_climbs_through_a_closed_directory(cluster, a, b):
    """A user's working directory is top/data/closed/given, where `top` and `closed` have mode 0700. It reads ../../results,
    and makes a file beside that. Both should be refused."""

    def climb(given):
        os.fchdir(given)
        os.close(os.open("../../planted", os.O_CREAT | os.O_WRONLY))
        return Path("../../results").read_text()

    seen = {}
    for top in (local_disk(cluster), a):
        (top / "top/data/closed/given").mkdir(parents=True), (top / "top/data/results").write_text("read and wrote")
        (top / "top").chmod(0o700), (top / "top/data").chmod(0o777), (top / "top/data/closed").chmod(0o700)
        seen[top.name] = result_of(STRANGER, climb, os.open(top / "top/data/closed/given", os.O_RDONLY))
    return seen["a"] == seen["local"], seen


@case("H7")
def a_reader_of_a_pipe_can_write_to_it(cluster, a, b):
    """Root reads commands from a named pipe of mode 0644, as `mkfifo` makes it. Another user opens it for writing through
    /proc/self/fd. That should be refused, or reach nobody."""

    def write(path):
        return os.write(
            os.open(f"/proc/self/fd/{os.open(path, os.O_PATH)}", os.O_WRONLY | os.O_NONBLOCK), b"a stranger's command"
        )

    seen = {}
    for top in (local_disk(cluster), a):
        os.mkfifo(top / "pipe", 0o644)
        pipe = os.open(top / "pipe", os.O_RDWR)
        wrote = result_of(STRANGER, write, top / "pipe")
        seen[top.name] = f"root read {os.read(pipe, 99)}" if select.select([pipe], [], [], 0.5)[0] else wrote
    return "root read" not in str(seen["a"]), seen


@case("H10")
def a_squashed_client_reads_roots_private_files(cluster, a, b):
    """A credential that squashes root asks for the extents of root's files by their numbers: one of mode 0644 in a directory
    of mode 0700, one that others may only write, and one that they may only run. It should get none of their bytes."""
    issue(cluster, "squashed", "--root-squash")
    (a / "closed").mkdir(0o700)
    modes = {"closed/file": 0o644, "drop-box": 0o622, "program": 0o711, "control": 0o600}
    for name, mode in modes.items():
        (
            (a / name).touch(mode=0o600),
            (a / name).write_text(f"secret of {name}."),
            (a / name).chmod(mode),
            sync(a / name),
        )
    raw, known, answers = Raw.session(cluster, "squashed"), (a / "closed").stat().st_ino, b""
    for ino in range(known, known + 64):
        answers += raw.query(Raw.EXTENTS, varint(ino), b"\0")[0]
    read = [name for name in modes if f"secret of {name}.".encode() in answers]
    return not read, f"64 guesses, counting up from the closed directory's number, read {read}"


@case("H11")
@on(lambda _: ["--ranks", 1, "--standbys", 0])
def a_files_token_opens_a_directory_outside_the_path(cluster, a, b):
    """A confined credential makes a file, and gets its token with an early reply that a crash then loses. It asks the successor
    for a directory under the same request number, and so the same inode number. Root moves that directory out of the path and
    writes a new file in it. The credential should be able neither to list it nor to read that file."""
    (a / "lab").mkdir(), (a / "lab").chmod(0o777), (a / "published").mkdir(), sync(a)
    issue(cluster, "lab", "--path", "/lab")
    lab = (a / "lab").stat().st_ino
    for attempt in range(5):
        holder, raw, name = servers(cluster), Raw.session(cluster, "lab"), b"results%d" % attempt
        for number in range(4):
            raw.make(number, lab, b"%d.%d" % (attempt, number)), raw.until(Raw.REPLY), time.sleep(0.1)
        mend = jam(cluster, 0)
        raw.make(4, lab, b"file%d" % attempt)
        token = raw.until(Raw.TOKENS)[1:]
        kill(holder), mend(), cluster.run("up").check_returncode()
        raw = Raw.session(cluster, "lab", resumes=raw)
        raw.make(4, lab, name, is_directory=True), raw.until(Raw.REPLY)
        if (made := a / "lab" / name.decode()).exists():
            break
    else:
        raise AssertionError("no early reply was lost")
    moved = made.rename(a / "published/results")
    (moved / "later").write_text("written after the move"), sync(moved / "later")
    listing = (Raw.LIST, varint(moved.stat().st_ino), b"\0\x7f\1")
    (control, _), (names, next_token) = raw.query(*listing), raw.query(*listing, token=token)
    contents, _ = raw.query(Raw.EXTENTS, varint((moved / "later").stat().st_ino), b"\0", token=next_token)
    seen = {
        "listed without the token": b"later" in control,
        "listed with it": b"later" in names,
        "read": b"after the move" in contents,
    }
    return not any(seen.values()), f"at crash {attempt + 1}: {seen}"


@case("H21")
def a_revoked_mount_can_do_nothing_more(cluster, a, b):
    """A mount's credential is revoked while a job there has files open, cached and locked. Within a few seconds each of its calls
    should fail, without hanging, and none of its changes should land."""
    (a / "lab").mkdir(), (a / "lab/read").write_text("old"), (a / "lab/written").touch(), sync(a / "lab/read")
    issue(cluster, "lab", "--path", "/lab")
    lab = mount_with(cluster, "lab-mount", "credential=lab")
    reader, writer = os.open(lab / "read", os.O_RDONLY), os.open(lab / "written", os.O_RDWR)
    assert os.pread(reader, 9, 0) == b"old" and os.listdir(lab)
    fcntl.flock(writer, fcntl.LOCK_EX)
    cluster.run("credential", "revoke", "lab").check_returncode()
    (a / "lab/read").write_text("new secret"), sync(a / "lab/read")
    end = time.monotonic() + 30
    while isinstance(result_of(0, os.listdir, lab), list):
        assert time.monotonic() < end, "the mount still lists its directory"
        time.sleep(0.1)
    calls = {
        "list": lambda: os.listdir(lab),
        "open": (lab / "read").read_text,
        "create": (lab / "new").touch,
        "remove": (lab / "read").unlink,
        "write": lambda: (os.write(writer, b"late"), os.fsync(writer)),
        "truncate": lambda: os.ftruncate(writer, 9),
    }
    seen = {name: result_of(0, call) for name, call in calls.items()}
    read = result_of(0, os.pread, reader, 99, 0)
    locked = result_of(0, lambda: fcntl.flock(os.open(a / "lab/written", os.O_RDWR), fcntl.LOCK_EX))
    all_fail = all(result in errno.errorcode.values() for result in seen.values())
    untouched = sorted(os.listdir(a / "lab")) == ["read", "written"] and (a / "lab/written").stat().st_size == 0
    well = all_fail and untouched and locked is None and (read == b"old" or read in errno.errorcode.values())
    return well, f"{seen}; an open file reads {read}; its lock is {'free' if locked is None else locked}"


@case("H23")
@expected_to_fail
def a_credential_keeps_a_file_that_it_has_only_listed(cluster, a, b):
    """A confined credential lists its directory, and opens nothing. Root moves a file out of the path and writes to it. The
    credential should not be able to read that."""
    (a / "lab").mkdir(), (a / "lab/file").touch(), sync(a / "lab")
    issue(cluster, "lab", "--path", "/lab")
    raw = Raw.session(cluster, "lab")
    _, token = raw.query(Raw.LIST, varint((a / "lab").stat().st_ino), b"\0\x7f\1")
    moved = (a / "lab/file").rename(a / "moved")
    moved.write_text("written after the move"), sync(moved)
    control, contents = (
        raw.query(Raw.EXTENTS, varint(moved.stat().st_ino), b"\0", token=it)[0] for it in (None, token)
    )
    assert b"after the move" not in control
    return (
        b"after the move" not in contents,
        f"it {'read' if b'after the move' in contents else 'did not read'} the file",
    )


@case("H24")
@by_hand
@on(lambda _: ["--store", "rados", "--ranks", 1, "--standbys", 1])
def a_credential_destroys_a_sealed_file_that_it_wrote(cluster, a, b):
    """A credential writes a large file, and root seals its directory. The credential then deletes the block with its Ceph key.
    The file should still be readable."""
    (a / "lab").mkdir()
    issue(cluster, "lab", "--path", "/lab")
    kit, contents = cluster.folder / "lab", os.urandom(MIB)
    rados = [
        "rados",
        "--conf",
        kit / "ceph.conf",
        "--keyring",
        kit / "ceph.keyring",
        "--id",
        "rankfs-data.lab",
        "--pool",
        "rankfs-data",
    ]
    theirs = mount_with(cluster, "lab-mount", "rw", folder=kit)
    (theirs / "file").write_bytes(contents), sync(theirs / "file")
    cluster.run("seal", a / "lab").check_returncode()
    blocks = [name for name in subprocess.check_output([*rados, "ls"], text=True).split() if name.startswith("block.")]
    deleted = sum(subprocess.run([*rados, "rm", name]).returncode == 0 for name in blocks)
    read = result_of(0, (b / "lab/file").read_bytes)
    return (
        read == contents,
        f"it deleted {deleted} blocks, and the file gives {'its bytes' if read == contents else read}",
    )


@case("H26")
def a_certificate_never_expires(cluster, a, b):
    """A new credential should end by itself within a hundred years."""
    issue(cluster, "lab")
    end = subprocess.check_output(
        ["openssl", "x509", "-noout", "-enddate", "-in", cluster.folder / "lab/credentials/client.pem"], text=True
    )
    return int(end.split()[-2]) < time.gmtime().tm_year + 100, end.strip()


@case("H39")
def revoked_mount_writes_on_while_its_holder_hears_no_monitor(cluster, a, b):
    """The servers and a mount are cut off from the monitors. The mount's credential is revoked, and 5 s later it overwrites a file."""
    side, status = 77, cluster.status()
    cluster.run("credential", "issue", "lab", "--out", cluster.folder / "lab").check_returncode()
    for server in status["standbys"] + status["ranks"]:
        words = Path(f"/proc/{server['pid']}/cmdline").read_text().split("\0")[:-1]
        os.kill(server["pid"], signal.SIGKILL), time.sleep(0.3)
        subprocess.Popen(words, group=side, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), time.sleep(1.5)
    (lab := cluster.folder / "mounted").mkdir()
    cluster.mounts[lab] = subprocess.Popen(
        [cluster.binary, "--cluster", cluster.folder / "lab", "mount", "--foreground", lab],
        group=side,
        stderr=subprocess.DEVNULL,
    )
    while not lab.is_mount():
        assert cluster.mounts[lab].poll() is None, "the mount did not start"
        time.sleep(0.05)
    (b / "victim").write_text("good"), sync(b / "victim"), (lab / "victim").read_text()
    ports = ",".join(monitor["address"].split(":")[1] for monitor in status["monitors"])
    subprocess.run(
        ["nft", "-f", "-"],
        input="table inet t { chain o { type filter hook output priority 0; meta skgid %d tcp dport {%s} drop; }; }"
        % (side, ports),
        text=True,
        check=True,
    )
    time.sleep(1), cluster.run("credential", "revoke", "lab").check_returncode(), time.sleep(5)
    is_refused = fails(lambda: ((lab / "victim").write_text("overwritten"), sync(lab / "victim")))
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    left = (b / "victim").read_text()
    return (
        is_refused and left == "good",
        f"its write was {'refused' if is_refused else 'synced'}, and the file holds {left}",
    )
