"""What a record of many clients under faults showed, each reduced to its cause."""

import ctypes, fcntl, random, signal, threading

from library.files import appender, shrinker
from library.processes import side_by_side
from library.rig import *
from library.space import can_write, small_data_pool
from library.waiting import soon


def follower(path):
    log = os.open(path, os.O_RDONLY)

    def job():
        offset = 0
        while True:
            offset += len(data := os.pread(log, MIB, offset))
            yield (0 in data) if data else None

    return job


def followers_get_zeros(reading, *writing):
    (reading / "log").touch()
    return side_by_side(
        15, follower(reading / "log"), follower(reading / "log"), *(appender(mount / "log") for mount in writing)
    )


@case("B6")
@by_hand
def tail_of_a_log_reads_zeros(cluster, a, b):
    """One mount appends lines to a log. On another, two processes follow it as `tail -f` does. Nothing fails. No read should show a zero."""
    control = followers_get_zeros(cluster.folder, cluster.folder)
    wrong, reads = followers_get_zeros(a, b)
    return reads and not wrong, f"{wrong} of {reads} reads had zeros; on a local disk {control[0]} of {control[1]}"


def reader(path):
    def job():
        while True:
            with open(path, "rb", buffering=0) as file:
                yield 0 in file.read(MIB)

    return job


def readers_get_zeros(reading, writing):
    (reading / "file").write_bytes(b"x" * 8192)
    return side_by_side(15, shrinker(writing / "file"), reader(reading / "file"), reader(reading / "file"))


@case("B8")
@by_hand
def a_read_beside_a_truncation_shows_zeros(cluster, a, b):
    """A file of x's is written to 200,000 bytes and cut back to two pages, again and again. It never has a hole, so no reader should get a zero, on this mount or another."""
    control, same, other = (
        readers_get_zeros(cluster.folder, cluster.folder),
        readers_get_zeros(a, a),
        readers_get_zeros(b, a),
    )
    return same[1] and other[1] and not same[0] and not other[
        0
    ], "reads with zeros: {} of {} on the writer's mount, {} of {} on another, and {} of {} on a local disk".format(
        *same, *other, *control
    )


@case("B9")
def a_write_at_the_end_hides_anothers_bytes(cluster, a, b):
    """Two mounts extend one file in turn, and sync. It never has a hole. The first then reads it through the descriptor that it has had all along, and should get no zeros."""
    os.close(create(a / "file"))
    first, second = os.open(a / "file", os.O_RDWR), os.open(b / "file", os.O_RDWR)
    os.pwrite(first, b"a" * 100, 0), os.fsync(first), os.pread(first, 100, 0)
    os.pwrite(second, b"b" * 4900, 100), os.fsync(second), os.close(second)
    os.pwrite(first, b"c" * 100, 5000), os.fsync(first)
    time.sleep(7), os.fstat(first)
    data = os.pread(first, MIB, 0)
    return (
        0 not in data,
        f"7 s later, {data.count(0)} of the other mount's 4900 bytes read as zeros, and {data.count(b'b')} as what it wrote",
    )


@case("F5")
@on(lambda cluster: ["--ranks", 8, "--standbys", 1])
def restore_hangs_after_deleting_the_rank_map(cluster, a, b):
    """A nearly empty file system of eight ranks, on the local store, is backed up, stopped and restored. The restore should end, and the file be there."""
    (a / "file").write_text("kept"), sync(a / "file")
    cluster.run("backup", "--metadata-only", cluster.folder / "backup").check_returncode()
    cluster.unmount(), cluster.run("down")
    try:
        subprocess.run(
            [*cluster.command, "restore", cluster.folder / "backup"],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=40,
            check=True,
        )
    except subprocess.TimeoutExpired:
        return (
            False,
            f"`rankfs restore` hung for 40 s, and the store {'still has' if list(cluster.folder.glob('cluster/store/metadata/*/rank-map')) else 'no longer has'} its rank map",
        )
    cluster.run("up", timeout=60)
    return (cluster.mount("c") / "file").read_text() == "kept", "the restore ended"


def double_claims(one, other, make, rounds=3000):
    """Returns how many of the jobs were won twice. Each must have been won."""
    (one / make.__name__).mkdir()
    [make(one / make.__name__ / f"job{job}") for job in range(rounds)]
    wins, gate = multiprocessing.Array("i", rounds), multiprocessing.Barrier(2)

    def claim(folder):
        for job in range(rounds):
            gate.wait(20), time.sleep(random.random() / 1000)
            if not fails(os.rename, folder / f"job{job}", folder / f"job{job}.taken"):
                with wins.get_lock():
                    wins[job] += 1

    workers = [
        multiprocessing.Process(target=claim, args=[mount / make.__name__], daemon=True) for mount in (one, other)
    ]
    [worker.start() for worker in workers]
    [(worker.join(45), worker.kill()) for worker in workers]
    assert 0 not in wins[:], "the workers did not finish"
    return wins[:].count(2)


@case("C1")
@by_hand
def two_mounts_both_win_one_rename(cluster, a, b):
    """Workers on two mounts claim each of 3,000 jobs by `rename(job, job.taken)`. One of them should get ENOENT each time."""
    files, directories, control = (
        double_claims(a, b, Path.touch),
        double_claims(a, b, Path.mkdir),
        double_claims(cluster.folder, cluster.folder, Path.touch),
    )
    return (
        not files and not directories,
        f"both succeeded for {files} files and {directories} directories; on a local disk for {control}",
    )


@case("B19")
def fstat_of_a_lost_file_shows_old_attributes(cluster, a, b):
    """A mount has a file open, and is frozen. Another extends it, changes its mode and removes it. The first is evicted, and the file purged. When it goes on, its `fstat` should fail, or show what the file last was."""
    (b / "file").write_bytes(b"x" * 10)
    sessions = lambda: json.loads(cluster.run("client", "list", "--json").stdout)["found"]
    holder = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read go; stat -Lc "%s %a" - <&3', a / "file"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    holder.stdout.readline()
    client = next(it["client"] for it in sessions() if it["label"].endswith(f"pid {cluster.mounts[a].pid}"))
    cluster.mounts[a].send_signal(signal.SIGSTOP)
    (b / "file").write_bytes(b"x" * 5000), (b / "file").chmod(0o600), (b / "file").unlink(), sync(b)
    cluster.run("client", "evict", client)
    time.sleep(8), cluster.mounts[a].send_signal(signal.SIGCONT), time.sleep(2)
    seen = holder.communicate("\n", timeout=30)[0].strip()
    return seen in ("", "5000 600"), f"the size and mode were last 5000 and 600, and `fstat` shows '{seen}'"


def own_network(cluster):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return []


@case("G1")
@by_hand
@on(own_network)
def an_unreachable_holder_evicts_living_clients(cluster, a, b):
    """For 55 s nothing reaches the holder's port. It still has the monitors and the store, as the mounts have, and there are standbys. A job's lock and unsynced write should outlast that."""
    port = cluster.status()["ranks"][0]["address"].split(":")[1]
    rules = f"table ip case {{\nchain out {{\ntype filter hook output priority 0\ntcp dport {port} drop\n}}\n}}\n"
    outage = subprocess.Popen(
        ["sh", "-c", 'sleep 3; echo "$0" | nft -f -; echo; sleep 55; nft delete table ip case', rules],
        stdout=subprocess.PIPE,
    )
    file = create(a / "file")
    fcntl.flock(file, fcntl.LOCK_EX)
    outage.stdout.readline(), os.write(file, b"result"), outage.wait()
    saved = not fails(os.fsync, file)
    excluded = fails(fcntl.flock, os.open(b / "file", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return (
        saved and excluded,
        f"fsync {'succeeds' if saved else 'fails'}, the file has {(b / 'file').read_bytes()}, another mount {'cannot' if excluded else 'can'} take the lock, and the epochs are {epochs(cluster)}",
    )


def append_to_a_full_store(cluster, a, b, turn):
    """How many logs have a gap, and how many small records were accepted after a large one."""
    logs = [a / f"log{turn}.{n}" for n in range(200)]
    [log.write_bytes(b"1" * 100) for log in logs], sync(logs[-1])
    subprocess.run(f"cat /dev/zero > {cluster.pool}/filler", shell=True, stderr=subprocess.DEVNULL)
    gaps, staged = 0, 0
    for log in logs:
        file = os.open(log, os.O_WRONLY)
        os.lseek(file, 0, os.SEEK_END)
        committer = threading.Thread(target=fails, args=[fcntl.flock, file, fcntl.LOCK_SH])
        accepted = not fails(os.write, file, b"2" * 100_000)
        committer.start()
        while committer.is_alive() and not fails(os.write, file, b"3" * 10):
            staged += accepted
        committer.join(), fails(os.close, file)
        kept = (b / log.name).read_bytes()
        gaps += accepted and b"3" in kept and kept.count(b"2") < 100_000
    return gaps, staged


@case("A30")
@on(small_data_pool)
def later_appends_land_after_a_lost_one(cluster, a, b):
    """A job adds a large record to its log, which the full store refuses, and then small ones, while those are being committed. What is kept must be a prefix
    of what it wrote. With `O_APPEND` the first write itself would fail, so the job goes to the end by `lseek`."""
    # Once the mount knows that the store is full it accepts nothing, so each filling gives the race only one chance.
    for turn in range(20):
        gaps, staged = append_to_a_full_store(cluster, a, b, turn)
        if staged or gaps:
            break
        (cluster.pool / "filler").unlink()
        assert soon(lambda: can_write(a / "probe"))
    return (
        staged and not gaps,
        f"{gaps} of 200 logs have the later records, and lack the one before them; {staged} such records were accepted",
    )
