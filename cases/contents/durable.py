"""What survives a loss of power, an eviction, an unmount or a stop. They need `chattr`. One needs git, and one a network namespace of its own and `nft`."""

import ctypes, errno, fcntl, itertools, mmap, signal, sys, threading, types

from library.files import read
from library.mounts import mount_in_group_with as mount_with, mount_without_loop_devices
from library.processes import kill, outcome_within as outcome, shell
from library.rig import *
from library.servers import (
    earn_early_replies,
    evict,
    jam,
    keep_early_replies,
    lose_early_replies,
    lose_locked_writes,
    read_back_lost_writes,
    servers,
    stall_rank_one,
    start_again,
)


def lose_next_line_of(job, cluster, node):
    """The script waits for a line, makes its changes and prints a line. That would never come if early replies had ended."""
    keeper = keep_early_replies(node)
    earn_early_replies(node)
    lose_early_replies(cluster, node, lambda: (job.stdin.write(b"\n"), job.stdout.readline(), keeper.kill()))


@case("A2")
def fsync_by_a_later_descriptor_hides_lost_writes(cluster, a, b):
    """A job has written 8 MiB to a file that it keeps open, and its mount is evicted, which loses them. Then `sync FILE` is run, as the documents advise
    and as a database's checkpointer does. Nobody has heard of the loss yet, so that must fail, as it does on Linux's own file systems."""
    here, there = multiprocessing.Pipe()

    def job():
        file = create(a / "table")
        (
            os.fsync(file),
            fcntl.flock(file, fcntl.LOCK_EX),
            os.write(file, b"n" * 8 * MIB),
            there.send(None),
            time.sleep(60),
        )

    writer = multiprocessing.Process(target=job, daemon=True)
    writer.start(), here.recv()
    lose_locked_writes(cluster, cluster.mounts[a].pid, b / "table", b"nnn")
    synced, kept = [outcome(sync, a / "table"), outcome(sync, a)], len(read(b / "table"))
    writer.kill()
    return (
        synced[0] != "ok" or kept == 8 * MIB,
        f"fsync of the file and of its directory gave {synced}, and {kept} of {8 * MIB} bytes are there",
    )


@case("A160")
def lost_writes_are_read_back_as_the_old_bytes(cluster, a, b):
    return read_back_lost_writes(cluster, a, b)


def safe_rows_outlast(look, cluster, a, b, begin_anew="echo header > table"):
    """A job's program adds to a table of safe rows, and stays. An eviction loses what it added. The script then begins the table anew, if a look at it fails."""
    (a / "table").write_text("row\n" * 1000), sync(a / "table")
    program = "import fcntl, os, time; fcntl.flock(file := os.open('table', os.O_WRONLY), fcntl.LOCK_EX); os.pwrite(file, bytes(8 << 20), 4000); print(flush=True); time.sleep(600)"
    script = f'python3 -c "{program}" & read resumed; {look} || {begin_anew}'
    job = subprocess.Popen(
        ["sh", "-ec", script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    job.stdout.readline(), lose_locked_writes(cluster, cluster.mounts[a].pid, b / "table", bytes(3))
    job.stdin.write(b"\n"), job.wait(120), os.killpg(job.pid, signal.SIGKILL)
    rows = read(b / "table").count(b"row")
    return rows == 1000, f"the script ended with {job.returncode}, and {rows} of 1000 rows are left"


@case("A115")
def script_empties_a_safe_file_that_it_cannot_stat(cluster, a, b):
    return safe_rows_outlast("[ -f table ]", cluster, a, b)


@case("A115")
@by_hand
def script_empties_a_safe_file_from_another_process_group(cluster, a, b):
    return safe_rows_outlast("grep -q row table", cluster, a, b, "timeout 9 sh -c 'echo header > table'")


@case("A115")
@by_hand
def script_replaces_a_safe_file_from_another_process_group(cluster, a, b):
    return safe_rows_outlast(
        "grep -q row table",
        cluster,
        a,
        b,
        "timeout 9 sh -c 'echo header > new; mv new table || { rm table; mv new table; }'",
    )


@case("A115")
@by_hand
def script_truncates_a_safe_file_from_another_process_group(cluster, a, b):
    return safe_rows_outlast("grep -q row table", cluster, a, b, "timeout 9 truncate -s 0 table")


@case("A115")
def script_empties_a_safe_file_later_from_another_process_group(cluster, a, b):
    return safe_rows_outlast("grep -q row table", cluster, a, b, "timeout 20 sh -c 'sleep 7; echo header > table'")


@case("A115")
def script_empties_a_safe_file_that_it_cannot_read(cluster, a, b):
    return safe_rows_outlast("grep -q row table", cluster, a, b)


@case("A160")
def library_reads_lost_writes_back_by_a_second_descriptor(cluster, a, b):
    """Its read, its seek to the end and its `fstat` must fail, or show the writes. On a new connection, the file must be readable."""
    (b / "old").write_bytes(b"old"), sync(b / "old")
    library, fs, room = (
        ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")),
        ctypes.c_void_p(),
        ctypes.create_string_buffer(256),
    )
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    writer, reader = [library.rankfs_open(fs, b"/old", flags, 0) for flags in (os.O_WRONLY, os.O_RDONLY)]
    first_bytes = lambda: library.rankfs_read(fs, reader, room, ctypes.c_size_t(3), ctypes.c_int64(0))
    assert library.rankfs_flock(fs, writer, fcntl.LOCK_EX) == 0
    assert library.rankfs_write(fs, writer, b"n" * 8 * MIB, ctypes.c_size_t(8 * MIB), ctypes.c_int64(0)) == 8 * MIB
    lose_locked_writes(cluster, os.getpid(), b / "old", b"nnn")
    count, text = first_bytes(), room.value
    end, stat = library.rankfs_lseek(fs, reader, ctypes.c_int64(0), os.SEEK_END), library.rankfs_fstat(fs, reader, room)
    size = int.from_bytes(room[48:56], sys.byteorder)
    is_right = (
        (count == -errno.EIO or text == b"nnn")
        and end in (-errno.EIO, 8 * MIB)
        and (stat == -errno.EIO or size == 8 * MIB)
    )
    library.rankfs_fsync(fs, writer), library.rankfs_close(fs, writer), library.rankfs_disconnect(fs)
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    reader = library.rankfs_open(fs, b"/old", os.O_RDONLY, 0)
    return (
        is_right and first_bytes() == 3,
        f"the read gave {count} and {text}, the seek {end}, and stat {stat} and {size}",
    )


@case("A161")
def job_reads_a_closed_file_without_its_lost_writes(cluster, a, b, look="cat list", whole=b"one\ntwo\n"):
    """A script adds a line to a file, and an eviction loses that after the `close`. Its `cat` of the file must then fail, or show the line."""
    (a / "list").write_text("one\n"), sync(a / "list")
    script = f"read begun; echo two >> list; echo; read resumed; {look}"
    job = subprocess.Popen(
        ["sh", "-ec", script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    lose_next_line_of(job, cluster, a)
    seen, _ = job.communicate(b"\n", 120)
    return job.returncode != 0 or seen == whole, f"the script ended with {job.returncode}, and `{look}` gave {seen}"


@case("A161")
def job_reads_files_without_its_lost_changes_in_other_ways(cluster, a, b):
    """It reads by an older descriptor, and opens a file that is empty again and one that it had replaced. All its reads must fail, unless nothing was lost."""
    for name in ("held", "replaced", "next", "input"):
        (a / name).write_text(f"{name}\n")
    (a / "empty").touch(), sync(a)
    script = """exec 3< held; echo; read begun; echo two >> held; echo two >> empty; mv next replaced; echo; read resumed
        cat <&3 || echo refused; true < empty || echo refused; cat replaced || echo refused; cat input || echo refused"""
    job = subprocess.Popen(
        ["sh", "-c", script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    job.stdout.readline(), lose_next_line_of(job, cluster, a)
    is_lost = [
        read(b / name) != new for name, new in (("held", b"held\ntwo\n"), ("empty", b"two\n"), ("replaced", b"next\n"))
    ]
    seen = job.communicate(b"\n", 120)[0].decode().split()
    return seen == ["refused"] * 4 or (
        not any(is_lost) and seen == ["held", "two", "next", "input"]
    ), f"{sum(is_lost)} of 3 changes were lost, and the job read {seen}"


@case("A161")
def job_is_shown_the_length_of_a_file_without_its_lost_writes(cluster, a, b):
    return job_reads_a_closed_file_without_its_lost_writes(cluster, a, b, "stat -c %s list", b"8\n")


def lost_name_is_missed_by(look, cluster, a):
    """A script makes a file, and an eviction loses it. A look for that name must then find it, or give EIO."""
    script = f"read begun; touch made; echo; read resumed; {look}"
    job = subprocess.Popen(
        ["sh", "-ec", script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        bufsize=0,
        env=os.environ | {"LC_ALL": "C"},
    )
    lose_next_line_of(job, cluster, a)
    seen, _ = job.communicate(b"\n", 120)
    return b"made" in seen.split() or b"Input/output error" in seen, f"`{look}` gave {seen}"


@case("A161")
def job_is_shown_a_listing_without_its_lost_file(cluster, a, b):
    return lost_name_is_missed_by("ls", cluster, a)


@case("A161")
def job_is_told_that_its_lost_file_does_not_exist(cluster, a, b):
    return lost_name_is_missed_by("ls made", cluster, a)


def after_a_lost_change(change, look, cluster, a):
    """What a script is shown, once an eviction has lost its change to the safe directory `old`."""
    (a / "old").mkdir(0o755), sync(a)
    script = f"read begun; {change}; echo; read resumed; {look}"
    job = subprocess.Popen(
        ["sh", "-ec", script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        bufsize=0,
        env=os.environ | {"LC_ALL": "C"},
    )
    lose_next_line_of(job, cluster, a)
    return job.communicate(b"\n", 120)[0]


@case("A161")
def job_finds_a_directory_whose_removal_was_lost(cluster, a, b):
    seen = after_a_lost_change("rmdir old", "stat -c %F old", cluster, a)
    return b"No such" in seen or b"Input/output error" in seen, f"`stat old` gave {seen}"


@case("A161")
def job_is_shown_a_directorys_mode_without_its_lost_change(cluster, a, b):
    seen = after_a_lost_change("chmod 700 old", "stat -c %a old", cluster, a)
    return seen == b"700\n" or b"Input/output error" in seen, f"`stat` gave {seen}"


@case("A161")
def job_enters_a_directory_whose_removal_was_lost(cluster, a, b):
    seen = after_a_lost_change("rmdir old", "cd -P old; echo entered", cluster, a)
    return b"entered" not in seen, f"`cd` gave {seen}"


@case("A124")
def stranger_reads_a_file_without_its_lost_truncation(cluster, a, b):
    """A job empties a file that another has open only to read, and an eviction loses that. The reader could have seen it empty, and must not be shown the rows again."""
    (a / "table").write_text("rows\n"), sync(a / "table"), earn_early_replies(a)
    reader = subprocess.Popen(
        ["sh", "-ec", "exec 3< table; echo; read resumed; cat <&3"],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    (
        reader.stdout.readline(),
        lose_early_replies(cluster, a, lambda: subprocess.run(["sh", "-c", ": > table"], cwd=a, process_group=0)),
    )
    seen, _ = reader.communicate(b"\n", 120)
    left = read(b / "table")
    return seen == b"" and (
        reader.returncode != 0 or not left
    ), f"the file holds {left}, and its reader ended with {reader.returncode} and read {seen}"


def small_data_pool(cluster):
    pool = cluster.folder / "cluster/store/data"
    pool.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", pool], check=True)
    cluster.undo.append(["umount", "-l", pool])
    return []


@case("A2")
@by_hand
@on(small_data_pool)
def sync_succeeds_after_a_full_store_lost_the_output(cluster, a, b):
    """The data pool is full. A script runs `program > new; sync new; mv new result; sync .`, and stops at any error. The program checks each write, and
    leaves the closing of its output to its exit. One of those steps must fail, and the old result must stay."""
    (a / "result").write_bytes(b"old"), sync(a / "result")
    with open(cluster.folder / "cluster/store/data/ballast", "wb", 0) as ballast:
        ballast.write(bytes(16 * MIB))
    status = shell("printf %0200000d 0 > new; sync new; mv new result; sync .", a, 60)
    left = read(b / "result")
    assert len(left) < 200_000, "the pool had room"
    return left == b"old", f"the script ended with {status}, and the result has {len(left)} bytes"


@case("A7")
@by_hand
def second_half_of_a_lost_sequence_destroys_safe_files(cluster, a, b):
    """Three jobs each replace a file that has long been safe, in two steps which never leave less than one whole version on a local disk. The first steps
    are lost with an eviction. The mount comes back, and the jobs go on. Each second step must fail, or a whole version must be left."""
    jobs = {
        "rotate": ("mv data data.1", "echo next > data"),
        "relink": ("ln data kept", "rm data"),
        "replace": ("echo next > draft", "mv draft data"),
    }
    for name in jobs:
        (a / name).mkdir(), (a / name / "data").write_text("safe\n"), sync(a / name / "data")
    (a / "replace/draft").touch()
    earn_early_replies(*(a / name for name in jobs))
    first = {}
    lose_early_replies(
        cluster, a, lambda: first.update({name: shell(steps[0], a / name) for name, steps in jobs.items()})
    )
    assert set(first.values()) == {0}, "the first steps were not answered early"
    # Not even `cd` works on a mount that has stopped, so the shell must be the one to try.
    second = {name: shell(f"cd {a / name}; {steps[1]}", cluster.folder) for name, steps in jobs.items()}
    left = {name: {path.name: path.read_text() for path in (b / name).iterdir()} for name in jobs}
    well = all(
        "safe\n" in files.values() or (name == "replace" and files.get("data") == "next\n")
        for name, files in left.items()
    )
    return well, "; ".join(
        f"`{steps[0]}; {steps[1]}` ended with {second[name]} and left {left[name]}" for name, steps in jobs.items()
    )


@case("A7")
def step_at_another_rank_outlives_the_lost_one_before_it(cluster, a, b):
    """A script copies safe files to rank 1, and then removes, empties or overwrites each original on rank 0. An eviction loses the copies. The originals must be whole."""
    steps = {"removed": "rm {}", "emptied": ": > {}", "overwritten": "echo next | dd of={} conv=notrunc"}
    (a / "one").mkdir(), cluster.run("pin", "/one", 1).check_returncode()
    for name in steps:
        (a / name).mkdir(), (a / name / "data").write_text("safe\n"), sync(a / name / "data")
    earn_early_replies(a / "one")
    jobs = []

    def begin():
        for name, step in steps.items():
            script = f"cp {name}/data one/{name}; echo copied; {step.format(name + '/data')}"
            jobs.append(
                subprocess.Popen(
                    ["sh", "-ec", script], cwd=a, process_group=0, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
                )
            )
            outcome(jobs[-1].stdout.readline, within=5)
        time.sleep(1)

    lose_early_replies(cluster, a, begin, rank=1)
    ends = [job.wait(120) for job in jobs]
    left = {name: [read(b / name / "data"), read(b / "one" / name)] for name in steps}
    return all(
        b"safe\n" in files for files in left.values()
    ), f"the scripts ended with {ends}, and of the originals and their copies left {left}"


def ends_beside_a_stalled_rank(script, cluster, node, within=20, shell="sh"):
    """Whether the script, which is one job, ends before rank 1 is back. $FLAG is a path for its tasks to meet at."""
    mend = stall_rank_one(cluster, node)
    job = subprocess.Popen(
        [shell, "-ec", script], cwd=node, process_group=0, env=os.environ | {"FLAG": str(cluster.folder / "flag")}
    )
    ends = outcome(job.wait, within=within) == "ok"
    mend(), job.wait(120), fails(os.killpg, job.pid, signal.SIGKILL)
    assert job.returncode == 0
    return ends, f"the script {'ended' if ends else 'waited for rank 1'}"


@case("A45")
def synchronous_append_returns_before_it_is_safe(cluster, a, b):
    """The journal stalls, so a plain append gets only an early reply. One with `O_SYNC`, `O_DSYNC` or `RWF_DSYNC` must wait for the journal."""
    ways = {"plain": (0, 0), "O_SYNC": (os.O_SYNC, 0), "O_DSYNC": (os.O_DSYNC, 0), "RWF_DSYNC": (0, os.RWF_DSYNC)}
    logs, returned = (
        {name: os.open(a / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND | flags) for name, (flags, _) in ways.items()},
        [],
    )
    threads = [
        threading.Thread(
            target=lambda name=name: (os.pwritev(logs[name], [b"record"], 0, ways[name][1]), returned.append(name))
        )
        for name in ways
    ]
    earn_early_replies(a)
    mend = jam(cluster, 0)
    [thread.start() for thread in threads], time.sleep(2)
    early = set(returned)
    mend(), [thread.join(120) for thread in threads]
    return early <= {"plain"} and len(returned) == len(ways), f"before the journal was back, these returned: {early}"


@case("A60")
def task_waits_for_the_dead_rank_of_another(cluster, a, b):
    """One job runs two tasks side by side, as `xargs -P` does. The first has an unsafe change at rank 1. The second uses only rank 0, and must go on."""
    first = "mkdir one/made; touch $FLAG; sleep 120"
    second = "until [ -e $FLAG ]; do sleep 0.1; done; cd zero; echo next | dd of=old conv=notrunc status=none; mv old new; sync new .; rm new"
    return ends_beside_a_stalled_rank(f"({first}) & ({second}) & wait $!", cluster, a)


@case("A60")
def task_removes_what_only_it_has_read_beside_a_dead_rank(cluster, a, b):
    first, second = (
        "mkdir one/made; touch $FLAG; sleep 120",
        "until [ -e $FLAG ]; do sleep 0.1; done; cat zero/old > /dev/null; rm zero/old; true",
    )
    return ends_beside_a_stalled_rank(f"({first}) & ({second}) & wait $!", cluster, a)


@case("A60")
def thread_waits_for_the_dead_rank_of_another(cluster, a, b):
    """The same for two threads, which is also how the C library's callers are placed."""
    program = "import os, threading; threading.Thread(target=lambda: (os.mkdir('one/made'), threading.Event().wait(3))).start(); threading.Event().wait(1); os.unlink('zero/old')"
    return ends_beside_a_stalled_rank(f'python3 -c "{program}"', cluster, a, 10)


@case("A7")
def marker_of_the_library_passes_its_step_at_once(cluster, a, b):
    """A program makes its output on rank 1, whose journal stalls, and then a marker on rank 0. That must wait until the rank is late, which takes 100 ms."""
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    (a / "one").mkdir(), (a / "zero").mkdir(), cluster.run("pin", "/one", 1).check_returncode()
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    for number, directory in itertools.product(range(4), (b"zero", b"one")):
        library.rankfs_mkdir(fs, b"/%s/warm%d" % (directory, number), 0o755), library.rankfs_sync(fs)
    # In case the output gets no early reply.
    (timer := threading.Timer(3, jam(cluster, 1))).start()
    began = time.monotonic()
    said = [library.rankfs_mkdir(fs, path, 0o755) for path in (b"/one/out", b"/zero/done")]
    spent = time.monotonic() - began
    timer.join()
    return said == [0, 0] and spent > 0.09, f"the two gave {said} in {spent * 1000:.0f} ms"


@case("A7")
def marker_at_another_rank_outlives_a_lost_step(cluster, a, b):
    """A script writes its output on rank 1, and then a marker on rank 0. An eviction loses the output. The marker must not be there."""
    (a / "one").mkdir(), cluster.run("pin", "/one", 1).check_returncode(), earn_early_replies(a / "one")
    jobs = []
    begin = lambda: (
        jobs.append(
            subprocess.Popen(
                ["sh", "-ec", "echo result > one/out; touch done"], cwd=a, process_group=0, stderr=subprocess.DEVNULL
            )
        ),
        time.sleep(3),
    )
    lose_early_replies(cluster, a, begin, rank=1)
    status, left = jobs[0].wait(120), [read(b / "one/out"), read(b / "done")]
    return left[0] == b"result\n" or left[
        1
    ] is None, f"the script ended with {status}, and left {left} of its output and its marker"


@case("A7")
@by_hand
def markers_outlive_their_steps_when_the_power_fails(cluster, a, b):
    """A script writes outputs on rank 1, each followed by a marker on rank 0, where another job keeps syncing. No store is slow. The power fails ten times, last at rank 0."""
    (b / "one").mkdir(), (b / "zero").mkdir(), cluster.run("pin", "/one", 1).check_returncode()
    steps = "for n in $(seq 100000); do echo result > one/$0.$n; : > zero/$0.$n; done"
    syncer = "import os\nwhile True: os.mkdir(f'{os.getpid()}'), os.fsync(os.open('.', 0)), os.rmdir(f'{os.getpid()}'), os.closerange(3, 9)"
    for attempt in range(10):
        node = cluster.mount(f"node{attempt}")
        zero, *others = servers(cluster)
        doomed = [*others, cluster.mounts[node].pid, zero]
        jobs = [
            subprocess.Popen(words, cwd=place, process_group=0, stderr=subprocess.DEVNULL)
            for words, place in [
                (["sh", "-ec", steps, f"try{attempt}"], node),
                ([sys.executable, "-c", syncer], node / "zero"),
            ]
        ]
        time.sleep(2), kill(doomed), [job.wait(60) for job in jobs]
        start_again(cluster), evict(cluster, cluster.mounts[node].pid)
    markers = [name for name in os.listdir(b / "zero") if name.startswith("try")]
    false = [name for name in markers if read(b / "one" / name) != b"result\n"]
    return bool(markers) and not false, f"{len(false)} of {len(markers)} markers have no output"


@case("A7")
def new_name_waits_for_no_other_rank(cluster, a, b):
    """What a mend of that must keep: a call that needs only rank 0 goes on."""
    return ends_beside_a_stalled_rank("mkdir one/made; touch zero/new", cluster, a)


@case("A61")
def progress_file_takes_the_news_of_a_lost_copy(cluster, a, b):
    """An eviction loses a script's copy. Its logger is refused a file and tries again later. The script must not then be able to remove the original."""
    (a / "data").write_text("safe\n"), sync(a / "data"), (a / "kept").mkdir(), earn_early_replies(a / "kept")
    script = "cp data kept/copy; echo; read resumed; (for try in $(seq 12); do touch progress && break; sleep 1; done); rm data"
    job = subprocess.Popen(
        ["sh", "-ec", "read begun; " + script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    lose_early_replies(cluster, a, lambda: (job.stdin.write(b"\n"), job.stdout.readline()))
    job.stdin.write(b"\n"), job.wait(120)
    left = [read(b / "data"), read(b / "kept/copy")]
    return b"safe\n" in left, f"the script ended with {job.returncode}, and of the original and its copy left {left}"


@case("A105")
def scratch_file_takes_the_news_of_a_lost_copy(cluster, a, b):
    """An eviction loses a script's copy. It goes on with programs that make scratch files, and ignore it if they cannot remove them. It must not then be able to remove the original."""
    (a / "data").write_text("safe\n"), sync(a / "data"), (a / "kept").mkdir(), earn_early_replies(a / "kept")
    scratch = "for try in $(seq 8); do touch scratch$n && break; sleep 1; done; rm scratch$n || true; sleep 6"
    script = f"read begun; cp data kept/copy; echo; read resumed; for n in 1 2; do {scratch}; done; rm data"
    job = subprocess.Popen(
        ["sh", "-ec", script],
        cwd=a,
        process_group=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        bufsize=0,
    )
    lose_early_replies(cluster, a, lambda: (job.stdin.write(b"\n"), job.stdout.readline()))
    job.stdin.write(b"\n"), job.wait(120)
    left = [read(b / "data"), read(b / "kept/copy")]
    return b"safe\n" in left, f"the script ended with {job.returncode}, and of the original and its copy left {left}"


@case("A14")
@by_hand
def umount_returns_before_anything_is_safe(cluster, a, b):
    """While the journal stalls, a job writes and closes a file, and `umount` is run. If that succeeds, the file must survive a loss of power.
    The kernel does not wait for the mount's process. So if the cure is a helper for umount(8) or a command of our own, run that here."""
    earn_early_replies(a)
    doomed, mend = [*servers(cluster), cluster.mounts[a].pid], jam(cluster, 0)
    (a / "result").write_text("data")
    status = shell(f"umount {a}", "/", 5)
    kill(doomed), mend(), start_again(cluster), evict(cluster, cluster.mounts[a].pid)
    return status != 0 or read(
        b / "result"
    ) == b"data", f"umount ended with {status}, and the file holds {read(b / 'result')}"


@case("A15")
@by_hand
def down_loses_closed_files(cluster, a, b):
    """While the journal stalls, a job writes and closes a file on the mount that `up` has made. Then `rankfs down` is run, which says that the data stays.
    It must wait for the store, which is back after 45 s, or fail."""
    cluster.mounts[a].terminate(), cluster.mounts[b].terminate()
    start_again(cluster, "--mount", node := cluster.folder / "node")
    earn_early_replies(node)
    mend = jam(cluster, 0)
    (node / "result").write_text("data")
    began, down = (
        time.monotonic(),
        subprocess.Popen([*cluster.command, "down"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True),
    )
    outcome(down.wait, within=45), mend()
    said, spent = down.communicate(timeout=60)[0], time.monotonic() - began
    start_again(cluster)
    left = read(cluster.mount("c") / "result")
    return (
        down.returncode != 0 or left == b"data",
        f"`down` ended with {down.returncode} after {spent:.0f} s and said {said!r}; the file holds {left}",
    )


@case("A16")
@by_hand
def sync_mount_changes_names_early(cluster, a, b):
    """On a mount with `-o sync`, as on ext4, a change must be safe when its call returns. The journal stalls, some changes are made, and the power fails."""
    node = mount_with(cluster, "node", "sync")
    steps = {
        "rename": "mv old new",
        "mkdir": "mkdir made",
        "unlink": "rm old",
        "truncate": "truncate -s0 old",
        "write": "echo more >> old",
    }
    for name in steps:
        (node / name).mkdir(), (node / name / "old").write_text("data")
    earn_early_replies(*(node / name for name in steps))
    doomed, mend = [*servers(cluster), cluster.mounts[node].pid], jam(cluster, 0)
    ended = {name: shell(script, node / name, 1) for name, script in steps.items()}
    kill(doomed), mend(), start_again(cluster), evict(cluster, cluster.mounts[node].pid)
    undone = [
        name
        for name in steps
        if ended[name] == 0 and os.listdir(b / name) == ["old"] and read(b / name / "old") == b"data"
    ]
    return not undone, f"the commands ended with {ended}; of those that succeeded, these were undone: {undone}"


@case("A5")
def killed_fsync_takes_the_news_of_a_loss(cluster, a, b):
    """A job makes a file, and is killed while its `fsync` of the directory waits for a stalled journal. The file is then lost with an eviction. Nobody has
    been told, so the next `fsync` of that directory must fail "however much later that comes", as it does where no job was killed."""
    names = ("killed", "control")
    for name in names:
        (a / name).mkdir()
    earn_early_replies(*(a / name for name in names))

    def work():
        for name in names:
            (a / name / "result").write_text("data")
        job = subprocess.Popen(["sync", a / "killed"])
        time.sleep(0.5), job.kill(), job.wait(10)

    lose_early_replies(cluster, a, work), time.sleep(62)
    seen = {name: (outcome(sync, a / name), read(b / name / "result")) for name in names}
    return all(said != "ok" or left for said, left in seen.values()), "; ".join(
        f"{name}: fsync gave '{said}', and the file holds {left}" for name, (said, left) in seen.items()
    )


@case("A1")
@by_hand
def fsync_of_a_directory_misses_a_loss_at_its_former_rank(cluster, a, b):
    """A job's new file is lost at rank 1 with an eviction. Before the node is back, the directory moves to rank 0, and rank 1 goes silent. The job's `fsync`
    of the directory must wait or fail: its mount still has an unsettled change there."""
    (a / "job").mkdir(), cluster.run("pin", "/job", 1).check_returncode()
    earn_early_replies(a / "job")
    silent = []

    def meanwhile():
        cluster.run("pin", "/job", 0).check_returncode(), time.sleep(1)
        status = cluster.status()
        silent.extend(it["pid"] for it in [*status["standbys"], status["ranks"][1]])
        for pid in silent:
            os.kill(pid, signal.SIGSTOP)

    lose_early_replies(cluster, a, lambda: (a / "job/result").write_text("data"), 1, meanwhile)
    synced = outcome(sync, a / "job", within=5)
    for pid in silent:
        os.kill(pid, signal.SIGCONT)
    left = read(b / "job/result")
    return synced != "ok" or left == b"data", f"fsync of the directory: {synced}; the file holds {left}"


@case("A1")
@by_hand
def fsync_asks_a_rank_that_has_retired(cluster, a, b):
    """A file has two names, and its rank is drained. Later the journal of rank 0 stalls. A job rewrites the file, closes it, and runs `sync FILE`. Then
    the power fails. The sync must wait, or the new bytes be there."""
    (a / "home").mkdir(), cluster.run("pin", "/home", 1).check_returncode()
    (a / "home/file").touch(), os.link(a / "home/file", a / "second")
    cluster.mounts[a].terminate(), cluster.mounts[b].terminate()
    cluster.run("rank", "drain", 1).check_returncode()
    node = cluster.mount("node")
    for _ in range(4):
        (node / "second").write_text("old"), earn_early_replies(node / "home")
    doomed, mend = [*(it for it in servers(cluster) if it), cluster.mounts[node].pid], jam(cluster, 0)
    (node / "second").write_text("new"), time.sleep(0.1), (node / "second").stat()
    synced = outcome(sync, node / "second", within=2)
    kill(doomed), mend(), cluster.run("up").check_returncode(), evict(cluster, cluster.mounts[node].pid)
    left = read(cluster.mount("c") / "second")
    return synced != "ok" or left == b"new", f"fsync: {synced}; the file holds {left}"


@case("A9")
@by_hand
def job_never_hears_that_its_lock_was_lost(cluster, a, b):
    """Jobs add their names to a list, under an `flock` on a file beside it. One's mount is evicted inside its turn, and another node takes a whole turn. The
    first then goes on. Its write, its `fsync`, its unlock or its `close` must fail, or both names be there."""
    (a / "list").write_text(""), sync(a / "list")

    def begin(node):
        lock = create(node / "lock")
        fcntl.flock(lock, fcntl.LOCK_EX)
        return lock, (node / "list").read_text()

    def end(node, lock, text):
        (node / "list").write_text(f"{text}{node.name} "), sync(node / "list"), sync(node)
        fcntl.flock(lock, fcntl.LOCK_UN), os.close(lock)

    here, there = multiprocessing.Pipe()

    def job():
        turn = begin(a)
        there.send(None), there.recv(), there.send(outcome(end, a, *turn))

    multiprocessing.Process(target=job, daemon=True).start(), here.recv()
    evict(cluster, cluster.mounts[a].pid), time.sleep(3)
    second = outcome(lambda: end(b, *begin(b)))
    here.send(None)
    first, left = here.recv(), (b / "list").read_text().split()
    return first != "ok" or sorted(left) == [
        "a",
        "b",
    ], f"the evicted job's calls: {first}; the other's: {second}; the list has {left}"


@case("A20")
def disconnect_gives_up_on_a_stalled_store(cluster, a, b):
    """A program writes a file through the library while the journal stalls for 40 s, which is less than a takeover may take. The header says that
    rankfs_disconnect waits until nothing can be lost, and gives -EIO only if something has been."""
    library, fs = ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")), ctypes.c_void_p()
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    for n in range(4):
        library.rankfs_mkdir(fs, b"/warm%d" % n, 0o755), library.rankfs_sync(fs)
    (timer := threading.Timer(40, jam(cluster, 0))).start()
    file, began = library.rankfs_open(fs, b"/result", os.O_WRONLY | os.O_CREAT, 0o644), time.monotonic()
    library.rankfs_write(fs, file, b"data", ctypes.c_size_t(4), ctypes.c_int64(0))
    said, spent = library.rankfs_disconnect(fs), time.monotonic() - began
    timer.join()
    return said == 0, f"rankfs_disconnect gave {said} after {spent:.0f} s, and the file holds {read(b / 'result')}"


def own_network(cluster):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return []


def firewall(*rules):
    text = (
        "flush ruleset\ntable ip case {\nchain out {\ntype filter hook output priority 0\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


@case("A8")
@by_hand
@on(own_network)
def moved_file_is_written_under_a_lost_lock(cluster, a, b):
    """A job locks a file on rank 1, and its directory then moves to rank 0. The node keeps a path only to rank 0, so that rank 1 evicts it after 45 s. Another node
    gets the lock, and writes and syncs. The first job's write or `fsync` must now wait or fail, as it does for a file that has not moved."""
    node, names = mount_with(cluster, "node", "rw", group=7000), ("moved", "unmoved")
    for name in names:
        (
            (b / name).mkdir(),
            (b / name / "table").write_text("none"),
            cluster.run("pin", f"/{name}", 1).check_returncode(),
        )
    here, there = multiprocessing.Pipe()

    def lock(mount):
        files = {name: create(mount / name / "table") for name in names}
        for file in files.values():
            fcntl.flock(file, fcntl.LOCK_EX)
        return files

    def store(file, text):
        os.pwrite(file, text, 0), os.fsync(file)

    def job():
        files = lock(node)
        there.send(None)
        while text := there.recv():
            there.send({name: outcome(store, file, text, within=5) for name, file in files.items()})

    first = multiprocessing.Process(target=job, daemon=True)
    first.start(), here.recv()
    cluster.run("pin", "/moved", 0).check_returncode(), here.send(b"once"), here.recv()
    status = cluster.status()
    firewall(
        *(
            f"meta skgid 7000 tcp dport {it['address'].split(':')[1]} drop"
            for it in (status["ranks"][1], *status["monitors"], *status["standbys"])
        )
    )
    began, files = time.monotonic(), {}
    if outcome(lambda: files.update(lock(b)), within=100) != "ok":
        return False, "the first job kept its locks, so nothing was staged"
    waited = time.monotonic() - began
    for file in files.values():
        store(file, b"mine")
    here.send(b"late")
    said = here.recv()
    firewall(), time.sleep(5), first.kill()
    left = {name: read(b / name / "table") for name in names}
    seen = "; ".join(
        f"{name}: the first job's write and fsync: {said[name]}, and the file holds {left[name]}" for name in names
    )
    return set(left.values()) == {b"mine"}, f"the other node had the locks after {waited:.0f} s; {seen}"


@case("A1")
@by_hand
def git_is_corrupt_when_its_objects_are_on_another_rank(cluster, a, b):
    """git, with `core.fsync=all`, syncs each object, names it, and then syncs a new head. On ext4 that last sync also saves the names. Here the journal of the
    objects' rank stalls just after the commit's object was named, and then the power fails. The repository must be sound, as it is when all is on one rank."""
    git, seen, well = "git -c core.fsync=all -c core.fsyncMethod=fsync -c user.name=a -c user.email=a@b", [], True
    for rank in (0, 1):
        for attempt in range(1, 7):
            node = cluster.mount(name := f"repo{rank}-{attempt}")
            assert (
                shell(f"git init -q --template= {name}; cd {name}; echo 1 > f; git add f; {git} commit -qm1", node) == 0
            )
            for number in range(256):
                (node / name / f".git/objects/{number:02x}").mkdir(exist_ok=True)
            cluster.run("pin", f"/{name}/.git/objects", rank).check_returncode()
            earn_early_replies(
                *list((node / name / ".git/objects").iterdir())[:8], node / name, node / name / ".git/refs/heads"
            )
            doomed, mend = [*servers(cluster), cluster.mounts[node].pid], jam(cluster, rank)
            mend()
            journal = " ".join(map(str, cluster.undo[-1][3:]))
            (
                (hook := cluster.folder / "reference-transaction").write_text(f"#!/bin/sh\nexec chattr +i {journal}\n"),
                hook.chmod(0o755),
            )
            status = shell(f"echo 2 > f; {git} -c core.hooksPath={cluster.folder} commit -qam2", node / name, 3)
            time.sleep(0.2), kill(doomed), mend(), start_again(cluster), evict(cluster, cluster.mounts[node].pid)
            checked = subprocess.run(["git", "fsck", "--no-dangling"], cwd=b / name, capture_output=True, text=True)
            if checked.returncode or (rank == 0 and attempt == 2):
                break
        well &= checked.returncode == 0
        seen.append(
            f"objects on rank {rank}, try {attempt}: the commit gave {status}, and fsck said {(checked.stderr.splitlines() or ['nothing'])[0]!r}"
        )
    return well, "; ".join(seen)


@case("A16")
def sync_mount_answers_while_the_journal_stalls(cluster, a, b):
    """No change on a mount with `-o sync` may return while the journal takes nothing."""
    node = mount_with(cluster, "node", "sync")
    calls = {
        "rename": lambda old: old.rename(old.with_name("new")),
        "mkdir": lambda old: old.with_name("made").mkdir(),
        "unlink": Path.unlink,
        "truncate": lambda old: os.truncate(old, 0),
    }
    for name in calls:
        (node / name).mkdir(), (node / name / "old").write_text("data")
    earn_early_replies(*(node / name for name in calls))
    mend = jam(cluster, 0)
    jobs = {
        name: multiprocessing.Process(target=call, args=[node / name / "old"], daemon=True)
        for name, call in calls.items()
    }
    [job.start() for job in jobs.values()], time.sleep(2)
    ended = [name for name, job in jobs.items() if not job.is_alive()]
    mend(), [job.join(120) for job in jobs.values()]
    return not ended, f"these returned during the stall: {ended}"


@case("A16")
def fallocate_under_o_sync_waits(cluster, a, b):
    """While the journal stalls, `fallocate` through a descriptor with O_SYNC must not return."""
    (a / "job").mkdir()
    file = os.open(a / "job/file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    earn_early_replies(a / "job")
    mend = jam(cluster, 0)
    said = outcome(os.posix_fallocate, file, 0, MIB, within=2)
    mend()
    return said == "waits", f"fallocate: {said}"


@case("A33")
def unmount_keeps_a_killed_jobs_writes_through_a_long_outage(cluster, a, b):
    """A job's writes wait for the data pool when it is killed, and its node is unmounted. The outage lasts for over a minute. The bytes must still arrive."""
    (a / "log").write_bytes(bytes(MIB)), sync(a / "log")
    pool = cluster.folder / "cluster/store/data"
    pool.rename(cluster.folder / "away")
    job = subprocess.Popen(
        ["dd", "if=/dev/urandom", f"of={a}/log", "bs=512k", "count=1", "oflag=append", "conv=notrunc"],
        stderr=subprocess.DEVNULL,
    )
    time.sleep(3), job.kill(), job.wait(10)
    unmount = subprocess.Popen(["umount", a])
    time.sleep(65), (cluster.folder / "away").rename(pool)
    unmount.wait(60), cluster.mounts[a].wait(60)
    return len(left := read(b / "log")) == MIB * 3 // 2, f"the file has {len(left)} of {MIB * 3 // 2} bytes"


@case("A14")
def umount_without_a_loop_device_does_not_wait(cluster, a, b):
    """While the journal stalls, a script writes a file and unmounts. If it waits, the journal is let go on. Once it has ended, the file must survive a loss of power."""
    earn_early_replies(node := mount_without_loop_devices(cluster))
    doomed, mend = [*servers(cluster), cluster.mounts[node].pid], jam(cluster, 0)
    script = subprocess.Popen(["sh", "-ec", f"printf data > {node}/result; umount {node}"])
    if waits := outcome(script.wait, within=5) == "waits":
        mend(), script.wait(120)
    kill(pid for pid in doomed if pid != cluster.mounts[node].pid), cluster.mounts[node].kill()
    waits or mend(), start_again(cluster), evict(cluster, cluster.mounts[node].pid)
    return script.returncode == 0 and read(
        b / "result"
    ) == b"data", f"the script {'waited' if waits else 'did not wait'}, and the file holds {read(b / 'result')}"


def mapped_store_is_saved_by(call, cluster, node, b):
    """While the journal stalls, a program stores through a mapping and makes that call. If it returns, the store must survive a loss of power."""
    (b / "mapped").write_bytes(b"old"), sync(b / "mapped")
    prepare = "import ctypes, mmap, os; file = os.open('mapped', os.O_RDWR); pages = mmap.mmap(file, 3); [(os.pwrite(file, b'old', 0), os.fsync(file)) for _ in range(4)]"
    steps = f"{prepare}; print(flush=True); input(); pages[:] = b'new'; {call}; print(flush=True); input()"
    program = subprocess.Popen(
        [sys.executable, "-c", steps], cwd=node, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )
    program.stdout.readline()
    doomed, mend = [*servers(cluster), cluster.mounts[node].pid], jam(cluster, 0)
    program.stdin.write(b"\n")
    said = outcome(program.stdout.readline, within=5)
    kill(doomed), program.kill(), mend(), start_again(cluster), evict(cluster, cluster.mounts[node].pid)
    return said == "waits" or read(
        b / "mapped"
    ) == b"new", f"the call {'waited' if said == 'waits' else 'returned'}, and the file holds {read(b / 'mapped')}"


@case("A14")
def munmap_without_a_loop_device_does_not_wait(cluster, a, b):
    return mapped_store_is_saved_by("pages.close()", cluster, mount_without_loop_devices(cluster, "-ommap"), b)


@case("A17")
def syncfs_without_a_loop_device_misses_mapped_stores(cluster, a, b):
    """Such a mount must refuse the mapping. Those that cannot change the file must work, and see later writes."""
    node = mount_without_loop_devices(cluster)
    os.write(made := create(node / "f"), b"old")
    for file in made, *(os.open(node / "f", os.O_RDWR | flag) for flag in (0, os.O_DIRECT, os.O_APPEND)):
        if not fails(mmap.mmap, file, 0):
            return mapped_store_is_saved_by("ctypes.CDLL(None).syncfs(file)", cluster, node, b)
    reader = os.open(node / "f", os.O_RDONLY)
    others = mmap.mmap(made, 0, access=mmap.ACCESS_COPY), mmap.mmap(reader, 0, access=mmap.ACCESS_READ)
    seen = [mapping[:] for mapping in others]
    os.pwrite(made, b"new", 0)
    seen += [mapping[:] for mapping in others]
    return seen == [b"old", b"old", b"new", b"new"], f"it was refused, and the other kinds of mapping showed {seen}"


@case("A17")
def syncfs_misses_mapped_stores(cluster, a, b):
    return mapped_store_is_saved_by("ctypes.CDLL(None).syncfs(file)", cluster, a, b)


@case("A102")
def sync_that_comes_before_the_dirty_pages_misses_them(cluster, a, b):
    """That is the order in which `sync` may send them. Here the store is made while the request of a `syncfs` waits for a stopped mount."""
    (b / "mapped").write_bytes(b"old"), sync(b / "mapped")
    steps = f"""if True:
        import ctypes, mmap, os, signal, threading, time
        file = os.open('mapped', os.O_RDWR); pages = mmap.mmap(file, 3); pages[0]
        mount, syncer = {cluster.mounts[a].pid}, threading.Thread(target=ctypes.CDLL(None).syncfs, args=[file])
        is_in = lambda thread, name, text: text in open(f'/proc/{{thread}}/{{name}}').read()
        os.kill(mount, signal.SIGSTOP)
        while not all(is_in(f'{{mount}}/task/{{thread}}', 'status', 'T (stopped)') for thread in os.listdir(f'/proc/{{mount}}/task')): time.sleep(0.01)
        syncer.start()
        while not is_in(syncer.native_id, 'stack', 'fuse_sync_fs'): time.sleep(0.01)
        pages[:] = b'new'
        os.kill(mount, signal.SIGCONT), syncer.join(), os.kill(mount, signal.SIGKILL)"""
    subprocess.run([sys.executable, "-c", steps], cwd=a, timeout=120, check=True)
    evict(cluster, cluster.mounts[a].pid)
    return read(b / "mapped") == b"new", f"the file holds {read(b / 'mapped')}"


@case("A102")
@by_hand
def sync_of_the_machine_misses_mapped_stores(cluster, a, b):
    """A program fills a mapping and calls `sync`, and its node dies at once. That call waits for every mount, so run this case alone."""
    (b / "mapped").write_bytes(bytes(64 * MIB)), sync(b / "mapped")
    fill = f"import mmap, os; file = os.open('mapped', os.O_RDWR); pages = mmap.mmap(file, 0); pages[:] = b'x' * {64 * MIB}"
    subprocess.run(
        [sys.executable, "-c", f"{fill}; os.sync(); os.kill({cluster.mounts[a].pid}, 9)"], cwd=a, timeout=300
    )
    evict(cluster, cluster.mounts[a].pid)
    kept = read(b / "mapped").count(b"x")
    return kept == 64 * MIB, f"{kept} of {64 * MIB} bytes are there"


def down_tells_of_a_loss(cluster, b, before_down=lambda node: None):
    """An eviction loses a closed file of the mount that `up` has made, and nobody syncs. `rankfs down` must stop everything, and say so."""
    start_again(cluster, "--mount", node := cluster.folder / "node")
    pid = int((cluster.folder / "cluster/run/mount0.pid").read_text().split()[0])
    cluster.mounts[node] = types.SimpleNamespace(pid=pid, send_signal=lambda number: os.kill(pid, number))
    try:
        earn_early_replies(node)
        lose_early_replies(cluster, node, lambda: (node / "result").write_text("data"))
    finally:
        del cluster.mounts[node]
    assert read(b / "result") != b"data", "nothing was lost"
    before_down(node)
    down = cluster.run("down")
    return (
        down.returncode != 0 and "were lost" in down.stderr and not node.is_mount(),
        f"`down` ended with {down.returncode} and said {down.stderr!r}",
    )


@case("A35")
def down_is_silent_about_a_loss(cluster, a, b):
    return down_tells_of_a_loss(cluster, b)


@case("A54")
def down_is_silent_about_a_mount_that_has_ended(cluster, a, b):
    """The same, if the mount has ended before, as it does when an earlier `down` has stopped waiting for it."""
    return down_tells_of_a_loss(cluster, b, lambda node: (subprocess.run(["umount", node], check=True), time.sleep(3)))


@case("A120")
def down_is_silent_about_a_mount_that_was_started_again(cluster, a, b):
    """The same, if an `up` has mounted it again since."""
    return down_tells_of_a_loss(
        cluster, b, lambda node: (subprocess.run(["umount", node], check=True), time.sleep(3), start_again(cluster))
    )


def neighbour_goes_on_beside(script, cluster, a):
    """The journal of rank 1 stalls, and a job makes a directory there. It goes on in a directory of rank 0, where another job must still be able to make a file."""
    (
        (a / "one").mkdir(),
        (a / "shared").mkdir(),
        cluster.run("pin", "/one", 1).check_returncode(),
        earn_early_replies(a / "one"),
    )
    mend = jam(cluster, 1)
    user = subprocess.Popen(["sh", "-ec", script], cwd=a, process_group=0)
    time.sleep(2)
    bystander = shell("echo data > shared/other", a)
    mend(), user.wait(60)
    return bystander == 0, f"the bystander ended with {bystander}"


@case("A36")
def waiting_sync_of_a_directory_holds_up_its_neighbours(cluster, a, b):
    return neighbour_goes_on_beside("mkdir one/made; sync shared", cluster, a)


@case("A36")
def waiting_sync_of_an_open_directory_holds_up_its_neighbours(cluster, a, b):
    return neighbour_goes_on_beside("exec 3< shared; mkdir one/made; python3 -c 'import os; os.fsync(3)'", cluster, a)


@case("A36")
def waiting_removal_holds_up_its_neighbours(cluster, a, b):
    return neighbour_goes_on_beside("touch shared/old; mkdir one/made; rm shared/old", cluster, a)


@case("A37")
@by_hand
def waiting_umount_cannot_be_killed(cluster, a, b):
    """While the journal stalls, `umount` waits for a closed file. It should end when it is killed."""
    earn_early_replies(a)
    mend = jam(cluster, 0)
    (a / "result").write_text("data")
    unmount = subprocess.Popen(["umount", a])
    time.sleep(3), unmount.kill()
    said = outcome(unmount.wait, within=5)
    mend(), unmount.wait(60), cluster.mounts[a].wait(60)
    return said == "ok" and read(
        b / "result"
    ) == b"data", f"the killed umount {'ended' if said == 'ok' else 'stayed'}, and the file holds {read(b / 'result')}"


def killed_umount_ends_beside_another(path, cluster, a, b):
    """The same, while another mount's `umount` waits too. That one must stay."""
    (a / "one").mkdir(), (a / "other").mkdir(), earn_early_replies(a / "one", b / "other")
    mend = jam(cluster, 0)
    (a / "one/result").write_text("data"), (b / "other/result").write_text("data")
    call = lambda path: subprocess.Popen(
        [sys.executable, "-c", f"import ctypes; ctypes.CDLL(None).umount({os.fsencode(path)})"], cwd=cluster.folder
    )
    other, unmount = call(b), call(path)
    time.sleep(5), unmount.kill()
    said, stays = outcome(unmount.wait, within=10), other.poll() is None
    mend(), unmount.wait(60), other.wait(60)
    return (
        said == "ok" and stays,
        f"the killed umount {'ended' if said == 'ok' else 'stayed'}, and the other {'stayed' if stays else 'ended'}",
    )


@case("A37")
@by_hand
def killed_umount_stays_while_another_waits(cluster, a, b):
    return killed_umount_ends_beside_another(a, cluster, a, b)


@case("A37")
@by_hand
def killed_umount_by_a_relative_path_stays_while_another_waits(cluster, a, b):
    return killed_umount_ends_beside_another(f"./{a.name}/", cluster, a, b)


@case("A37")
def killed_umount_by_a_link_stays_while_another_waits(cluster, a, b):
    (link := cluster.folder / "link").symlink_to(a)
    return killed_umount_ends_beside_another(link, cluster, a, b)


@case("A37")
@expected_to_fail
def killed_umount_of_a_last_bind_stays_while_another_waits(cluster, a, b):
    (bound := cluster.folder / "bound").mkdir()
    subprocess.run(["mount", "--bind", a, bound], check=True), subprocess.run(["umount", a], check=True)
    return killed_umount_ends_beside_another(bound, cluster, bound, b)


@case("B40")
@on(small_data_pool)
def accepted_write_vanishes_before_any_error(cluster, a, b):
    """A job writes more than the data pool has room for. Until one of its calls has failed, its own mount must show all that it wrote."""
    file, written = create(a / "output"), 0
    while written < 64 * MIB and not fails(os.write, file, os.urandom(MIB)):
        written += MIB
        time.sleep(0.3)
        if (size := (a / "output").stat().st_size) < written:
            return False, f"{written} bytes were accepted with no error, and the file has {size}"
    return True, f"{written} bytes were accepted, and stayed until a write failed"


@case("B91")
@on(small_data_pool)
def librarys_stat_misses_a_write_that_a_full_store_refused(cluster, a, b):
    """The write was accepted, and another descriptor's close sent it. Until its writer has had the error, `stat` must count it or fail."""
    (a / "f").touch()
    pool = cluster.folder / "cluster/store/data"
    library, fs, room = (
        ctypes.CDLL(str(cluster.binary.parent / "librankfs.so")),
        ctypes.c_void_p(),
        ctypes.create_string_buffer(256),
    )
    assert library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(fs)) == 0
    other, file = [library.rankfs_open(fs, b"/f", flags, 0) for flags in (os.O_RDWR | os.O_APPEND, os.O_RDWR)]
    used = os.statvfs(pool)
    subprocess.run(
        ["mount", "-o", f"remount,size={(used.f_blocks - used.f_bfree) * used.f_bsize + MIB}", pool], check=True
    )
    assert library.rankfs_write(fs, file, b"x" * 2 * MIB, ctypes.c_size_t(2 * MIB), ctypes.c_int64(0)) == 2 * MIB
    library.rankfs_close(fs, other), time.sleep(0.5)
    said, size = library.rankfs_stat(fs, b"/f", room), int.from_bytes(room[48:56], sys.byteorder)
    assert library.rankfs_fsync(fs, file) == -errno.ENOSPC
    return said < 0 or size == 2 * MIB, f"stat gave {said}, and the size {size}"
