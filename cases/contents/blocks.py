"""Files that are purged while somebody still has them. One case needs `chattr`."""

import errno, signal, threading

from library.mounts import mount_on_an_older_kernel
from library.rig import *
from library.servers import earn_early_replies, evict, jam

three_ranks = on(lambda _: ["--ranks", 3])


def stored(path):
    data = os.urandom(MIB)
    path.write_bytes(data), sync(path)
    return data


def pinned(cluster, mount, name, rank):
    (mount / name).mkdir()
    cluster.run("pin", f"/{name}", rank).check_returncode()


def reads(data, read):
    """Whether read() gives the data, and what it gave in words."""
    said = [(False, "the read hung")]

    def attempt():
        try:
            said[0] = (True, "it read its bytes") if read() == data else (False, "it read other bytes")
        except OSError as error:
            said[0] = False, f"the read gave {errno.errorcode[error.errno]}"

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start(), thread.join(20)
    return said[0]


@case("A26")
@by_hand
@on(lambda _: ["--ranks", 1, "--standbys", 1])
def stalled_journal_costs_a_live_client_its_open_file(cluster, a, b):
    """A job keeps its scratch file open with no name, and has synced it. The journal stalls for a minute, the witness dies, and the holder is
    twice paused for 3 s. There is no takeover and no eviction, and the job's node is never away. Afterwards the job must read its file."""
    data, status = stored(a / "scratch"), cluster.status()
    file, holder = os.open(a / "scratch", os.O_RDONLY), status["ranks"][0]["pid"]
    os.unlink(a / "scratch"), (a / "d").mkdir(), sync(a), time.sleep(1), earn_early_replies(a / "d")
    mend = jam(cluster, 0)
    [os.kill(standby["pid"], signal.SIGKILL) for standby in status["standbys"]]
    threading.Thread(target=os.mkdir, args=[a / "d/early"], daemon=True).start()
    for _ in range(2):
        time.sleep(20), os.kill(holder, signal.SIGSTOP), time.sleep(3.2), os.kill(holder, signal.SIGCONT)
    time.sleep(20), mend(), time.sleep(10)
    well, seen = reads(data, lambda: os.pread(file, MIB, 0))
    return well, f"{seen}; the epoch went from {status['ranks'][0]['epoch']} to {epochs(cluster)[0]}"


@case("A27")
@by_hand
@three_ranks
def drain_purges_an_open_file(cluster, a, b):
    """A job has a file open on rank 1. Another node moves it to a directory of rank 2, and removes it. Rank 1 is drained to rank 2, while a third node,
    which uses only rank 2, is paused for 20 s. Nobody is evicted. The job must still read its file."""
    bystander = cluster.mount("c")
    pinned(cluster, b, "one", 1), pinned(cluster, b, "two", 2), os.listdir(bystander / "two")
    data, file = stored(b / "one/input"), os.open(a / "one/input", os.O_RDONLY)
    os.rename(b / "one/input", b / "two/trash"), os.unlink(b / "two/trash")
    cluster.mounts[bystander].send_signal(signal.SIGSTOP), time.sleep(10)
    drain = subprocess.Popen(
        [*cluster.command, "rank", "drain", "1", "--to", "2"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    time.sleep(12), cluster.mounts[bystander].send_signal(signal.SIGCONT)
    assert drain.wait(60) == 0, "the drain failed"
    time.sleep(15)
    return reads(data, lambda: os.pread(file, MIB, 0))


@case("A25")
@by_hand
def paused_node_opens_a_file_that_is_then_purged(cluster, a, b):
    """Jobs keep opening their inputs by name. Their node and another are paused for 13 s, while a third publishes new versions by rename. The jobs'
    node wakes first. Nobody is evicted. Each job keeps the file that it opened then, and must read the old version or the new one from it."""
    bystander, results, last = cluster.mount("c"), multiprocessing.Queue(), multiprocessing.Event()
    versions = [(stored(b / f"{n}"), stored(b / f"{n}.new")) for n in range(48)]

    def job(n):
        while (file := os.open(a / f"{n}", os.O_RDONLY)) and not last.is_set():
            os.close(file)
        time.sleep(20)
        results.put(reads(True, lambda: os.pread(file, MIB, 0) in versions[n]))

    (
        os.listdir(bystander),
        [multiprocessing.Process(target=job, args=[n], daemon=True).start() for n in range(48)],
        time.sleep(1),
    )
    [cluster.mounts[node].send_signal(signal.SIGSTOP) for node in (a, bystander)], time.sleep(0.2), last.set()
    [os.rename(b / f"{n}.new", b / f"{n}") for n in range(48)], time.sleep(12)
    [(cluster.mounts[node].send_signal(signal.SIGCONT), time.sleep(2)) for node in (a, bystander)]
    failures = [seen for well, seen in (results.get(timeout=60) for _ in range(48)) if not well]
    return not failures, f"{len(failures)} of 48 open files could not be read {set(failures) or ''}"


@case("A25")
@by_hand
def old_census_purges_a_file_that_was_opened_since(cluster, a, b):
    """Another node removes a file of which a job has an O_PATH descriptor, while a third node is paused. Twelve seconds later the job opens it through
    /proc, and then the third node wakes. The open may fail. If it succeeds, the file must stay for as long as it is open."""
    bystander, data = cluster.mount("c"), stored(b / "input")
    place = os.open(a / "input", os.O_PATH)
    os.listdir(bystander), cluster.mounts[bystander].send_signal(signal.SIGSTOP)
    os.unlink(b / "input"), time.sleep(12)
    try:
        file = os.open(f"/proc/self/fd/{place}", os.O_RDONLY)
    except OSError:
        return True, "the open failed"
    finally:
        cluster.mounts[bystander].send_signal(signal.SIGCONT)
    time.sleep(15)
    well, seen = reads(data, lambda: os.pread(file, MIB, 0))
    return well, f"the open succeeded, and then {seen}"


@case("A29")
def bound_file_vanishes_after_it_is_replaced(cluster, a, b):
    """One file is bound into a container, and another node then publishes a new version by rename. On a disk the container keeps the old one for as long
    as it runs. It must still read that 20 s later."""
    data, inside = stored(b / "config"), cluster.folder / "inside"
    inside.touch()
    subprocess.run(["mount", "--bind", a / "config", inside], check=True)
    try:
        stored(b / "config.new"), os.rename(b / "config.new", b / "config")
        _, at_once = reads(data, inside.read_bytes)
        time.sleep(20)
        well, later = reads(data, inside.read_bytes)
    finally:
        subprocess.run(["umount", "-l", inside])
    return well, f"at once {at_once}; 20 s later {later}"


@case("A29")
@by_hand
def bound_file_vanishes_on_an_older_kernel(cluster, a, b):
    """The same, on a mount that takes its kernel for one that cannot be asked to forget a file."""
    return bound_file_vanishes_after_it_is_replaced(cluster, mount_on_an_older_kernel(cluster), b)


@case("A29")
def file_that_is_held_by_its_path_vanishes_on_an_older_kernel(cluster, a, b):
    """The same, for a file that a job has opened with `O_PATH`."""
    data, held = stored(b / "config"), os.open(mount_on_an_older_kernel(cluster) / "config", os.O_PATH)
    (b / "config").unlink(), time.sleep(30)
    return reads(data, Path(f"/proc/self/fd/{held}").read_bytes)


@case("A28")
@by_hand
@three_ranks
def node_that_missed_a_drain_keeps_no_file(cluster, a, b):
    """A job has a file open on rank 1. Its node is paused and evicted, and rank 1 is drained to rank 2. The file keeps its name through all that.
    Well after the node is back, another removes the name. The job must still read its file, as it does after an eviction with no drain."""
    pinned(cluster, b, "one", 1)
    data, (here, there) = stored(b / "one/input"), multiprocessing.Pipe()

    def job():
        file = os.open(a / "one/input", os.O_RDONLY)
        there.send(None), there.recv(), there.send(reads(data, lambda: os.pread(file, MIB, 0)))

    multiprocessing.Process(target=job, daemon=True).start(), here.recv()
    cluster.mounts[a].send_signal(signal.SIGSTOP), evict(cluster, cluster.mounts[a].pid)
    cluster.run("rank", "drain", 1, "--to", 2, timeout=60).check_returncode()
    cluster.mounts[a].send_signal(signal.SIGCONT), time.sleep(8), os.listdir(a)
    os.unlink(b / "one/input"), time.sleep(25), here.send(None)
    return here.recv()
