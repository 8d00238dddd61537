"""Early replies, syncs, sessions and leases. They need `chattr`. Some have a network namespace of their own, and need `nft`."""

import ctypes, fcntl, signal, threading

from library.rig import *


def servers(cluster):
    status = cluster.status()
    return [it["pid"] for it in status["ranks"] + status["standbys"]]


def signal_all(pids, number):
    for pid in pids:
        os.kill(pid, number)


def jam(cluster, rank):
    """The rank's journal takes no append, while the rest of the local store works. Returns what ends that."""
    folders = journal_folders(cluster, rank)
    cluster.undo.append(["chattr", "-f", "-i", *folders])
    subprocess.run(["chattr", "+i", *folders], check=True)
    return lambda: subprocess.run(["chattr", "-i", *folders], check=True)


def start_again(cluster):
    cluster.run("up", "--ranks", 2, "--standbys", 2).check_returncode()


def evict(cluster, mount):
    listed = cluster.run("client", "list").stdout.splitlines()
    for client in {line.split()[0] for line in listed if f"pid {cluster.mounts[mount].pid} " in line}:
        cluster.run("client", "evict", client).check_returncode()


def earn_early_replies(directory):
    for n in range(4):
        os.close(create(directory / f"warm{time.time_ns()}")), sync(directory)


def outcome(call, *arguments, within):
    """'ok', the error, or 'waits'."""
    said = ["waits"]

    def attempt():
        try:
            call(*arguments)
            said[0] = "ok"
        except OSError as error:
            said[0] = error.strerror

    thread = threading.Thread(target=attempt, daemon=True)
    thread.start(), thread.join(within)
    return said[0]


@case("A1")
@by_hand
def fsync_asks_the_rank_that_the_file_has_left(cluster, a, b):
    """An open file is renamed into another rank's directory, or its directory migrates. That rank's journal stalls. The file is given an
    extended attribute and is synced, and then every server and the node lose power. `fsync` must wait, as it does for a file that has not moved."""
    seen, well = [], True
    for how, rank in (("unmoved", 0), ("renamed", 1), ("migrated", 1)):
        node = cluster.mount(f"node-{how}")
        (node / how).mkdir()
        if how == "renamed":
            cluster.run("pin", f"/{how}", 1).check_returncode()
        file = create(first := node / "scratch" if how == "renamed" else node / how / "result")
        os.write(file, b"data"), os.fsync(file), os.rename(first, node / how / "result")
        cluster.run("pin", f"/{how}", rank).check_returncode()
        doomed = [*servers(cluster), cluster.mounts[node].pid]
        earn_early_replies(node / how)
        mend = jam(cluster, rank)
        os.setxattr(file, "user.checksum", b"1234")
        synced = outcome(os.fsync, file, within=2)
        signal_all(doomed, signal.SIGKILL), time.sleep(0.5), mend()
        fails(os.close, file), start_again(cluster), evict(cluster, node)
        kept = bool(os.listxattr(b / how / "result"))
        well &= kept or synced != "ok"
        seen.append(f"{how}: fsync {synced}, and the attribute is {'there' if kept else 'gone'}")
    return well, "; ".join(seen)


@case("A1")
@by_hand
def fsync_of_a_linked_file_skips_its_bytes(cluster, a, b):
    """A file has three names, and the directory where it was made has moved to rank 1. That rank's journal stalls. A job rewrites the file by
    another name, closes it, and runs `sync FILE`. Then every server and the node lose power. The sync must wait, as it does by the first name."""
    seen, well = [], True
    for n, name in enumerate(("home0/file", "links1/second")):
        node = cluster.mount(f"node{n}")
        (node / f"home{n}").mkdir(), (node / f"links{n}").mkdir(), (node / f"home{n}/file").touch()
        for link in ("second", "third"):
            os.link(node / f"home{n}/file", node / f"links{n}" / link)
        cluster.run("pin", f"/home{n}", 1).check_returncode(), time.sleep(1)
        doomed = [*servers(cluster), cluster.mounts[node].pid]
        for _ in range(4):
            (node / name).write_text("old"), earn_early_replies(node / f"home{n}")
        mend = jam(cluster, 1)
        (node / name).write_text("new"), time.sleep(0.1), (node / name).stat()
        synced = outcome(sync, node / name, within=2)
        signal_all(doomed, signal.SIGKILL), time.sleep(0.5), mend()
        start_again(cluster), evict(cluster, node)
        text = (b / name).read_text()
        well &= text == "new" or synced != "ok"
        seen.append(f"by its {'second' if n else 'first'} name: fsync {synced}, and the file reads '{text}'")
    return well, "; ".join(seen)


@case("A6")
def lost_rename_is_not_told_to_its_file(cluster, a, b):
    """A job renames its open file, and the mount is evicted with that rename lost. A neighbour on the node syncs a file of its own. The job's
    `fsync` must then fail: docs/compatibility.md says that a lost change fails the next `fsync` of each directory and file that it touched."""
    (a / "job").mkdir(), (a / "neighbour").mkdir()
    here, there = multiprocessing.Pipe()

    def job():
        files = {name: create(a / name) for name in ("neighbour/log", "job/linked", "job/renamed")}
        earn_early_replies(a / "job"), there.send(None), there.recv()
        os.rename(a / "job/renamed", a / "job/final"), os.link(a / "job/linked", a / "job/second")
        there.send(None), there.recv()
        there.send({name: outcome(os.fsync, file, within=10) for name, file in files.items()})

    doomed = servers(cluster)
    multiprocessing.Process(target=job, daemon=True).start(), here.recv()
    mend = jam(cluster, 0)
    here.send(None), here.recv()
    cluster.mounts[a].send_signal(signal.SIGSTOP), signal_all(doomed, signal.SIGKILL), time.sleep(0.5), mend()
    start_again(cluster), evict(cluster, a), time.sleep(3)
    cluster.mounts[a].send_signal(signal.SIGCONT), time.sleep(2)
    here.send(None)
    said, left = here.recv(), sorted(name for name in os.listdir(b / "job") if not name.startswith("warm"))
    assert left == ["linked", "renamed"] and cluster.mounts[a].poll() is None, "the changes were not lost"
    return said["job/renamed"] != "ok", f"the rename and the link were lost, and the fsyncs gave {said}"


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


def mount_as_group(cluster, name, gid, *words):
    """A firewall can tell its packets by the group."""
    path = cluster.folder / name
    path.mkdir()
    cluster.mounts[path] = subprocess.Popen(
        [*cluster.command, "mount", "--foreground", *words, path], group=gid, stderr=subprocess.DEVNULL
    )
    while not path.is_mount():
        assert cluster.mounts[path].poll() is None, "the mount did not start"
        time.sleep(0.05)
    return path


def ports(cluster):
    status = cluster.status()
    return "{ " + ", ".join(it["address"].split(":")[1] for it in status["ranks"] + status["standbys"]) + " }"


def took(work, limit):
    """How long work() took in another process, or None."""
    process, began = multiprocessing.Process(target=work, daemon=True), time.monotonic()
    process.start(), process.join(limit)
    spent = time.monotonic() - began if process.exitcode == 0 else None
    process.kill()
    return spent


@case("G4")
@by_hand
@on(own_network)
def reader_that_keeps_dialing_blocks_writers(cluster, a, b):
    """A node has a read-only credential for `/lab`, and has looked up many names there. Its path goes bad: every connection is reset after
    100 KB, so its hello arrives and its list of capabilities never does. (A hostile client could do the same on purpose.) The rank is handed
    over. Another node's create in `/` must wait 1.6 s at most, as it does if the reader is simply dead."""
    (a / "lab").mkdir(), [(a / "lab" / str(n)).touch() for n in range(1100)]  # too many to be leased whole
    cluster.run(
        "credential", "issue", "lab", "--out", cluster.folder / "lab", "--read-only", "--path", "/lab"
    ).check_returncode()
    seen, waits = [], []
    for gid, how, rule in (
        (7001, "dead", "drop"),
        (7002, "dialing", "ct original bytes > 100000 reject with tcp reset"),
    ):
        reader = mount_as_group(cluster, f"reader-{how}", gid, "-o", "credential=lab")
        for n in range(30000):
            (reader / f"absent{n}").exists()
        time.sleep(2)
        firewall(f"meta skgid {gid} tcp dport {ports(cluster)} {rule}")
        cluster.run("rank", "handover", 0).check_returncode()
        waits.append(took(lambda: (b / f"beside-{how}").touch(), 70))
        listed = any(
            f"pid {cluster.mounts[reader].pid} " in line for line in cluster.run("client", "list").stdout.splitlines()
        )
        seen.append(
            f"beside a {how} reader a create "
            + (
                f"took {waits[-1]:.1f} s"
                if waits[-1]
                else f"hung for 70 s, and the reader was {'not ' * listed}evicted"
            )
        )
        firewall()
    return all(wait and wait < 10 for wait in waits), "; ".join(seen)


@case("G1")
@by_hand
@on(own_network)
def holder_that_no_client_can_reach(cluster, a, b):
    """Only the clients lose their path to the holder of rank 0. It still has the monitors and the store, and every node reaches both standbys.
    A standby should take over within 60 s, and no live node should be evicted, or lose a lock or its writes."""
    nodes = [mount_as_group(cluster, f"node{n}", 7000) for n in range(3)]
    cluster.mounts[a].terminate(), cluster.mounts[b].terminate()
    files = [create(node / f"log{n}") for n, node in enumerate(nodes)]
    for file in files:
        fcntl.flock(file, fcntl.LOCK_EX), os.write(file, b"under the lock")
    before = cluster.status()["ranks"][0]
    firewall(f"meta skgid 7000 tcp dport {before['address'].split(':')[1]} drop")
    began = time.monotonic()
    made = outcome(os.mkdir, nodes[0] / "new", within=80)
    waited, after = time.monotonic() - began, cluster.status()
    firewall(), time.sleep(12)
    synced = [outcome(os.fsync, file, within=10) for file in files]
    seen = f"mkdir: {made} after {waited:.0f} s; epoch {before['epoch']} -> {after['ranks'][0]['epoch']}, with {len(after['standbys'])} standbys idle; once the path was back, the three nodes' fsyncs gave {synced}"
    return made == "ok" and set(synced) == {"ok"}, seen


def punch_and_lose_the_tail(cluster, a, b, name, holes, chunks=120, tries=4):
    libc, step, here, there = ctypes.CDLL(None, use_errno=True), 4 * MIB, *multiprocessing.Pipe()
    libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]

    def job():
        file = create(a / name)
        for n in range(holes * chunks + 1):
            os.pwrite(file, b"x" + os.urandom(200), n * step)
        os.fsync(file), there.send(None), there.recv()
        for n in range(0, holes * chunks, 20):
            os.pread(file, 1, n * step)
        earn_early_replies(a), there.send(None), there.recv()
        there.send(sum(libc.fallocate(file, 3, n * chunks * step, chunks * step) == 0 for n in reversed(range(holes))))
        there.recv(), there.send(outcome(os.fsync, file, within=60))

    def sync_and_count():
        here.send(None)
        synced, file = here.recv(), os.open(b / name, os.O_RDONLY)
        left = sum(os.pread(file, 1, n * chunks * step) == b"x" for n in range(holes))
        os.close(file)
        return synced, left

    multiprocessing.Process(target=job, daemon=True).start(), here.recv()
    cluster.run("snapshot", "create", name).check_returncode()  # for its checkpoint
    cluster.run("rank", "handover", 0).check_returncode()
    here.send(None), here.recv()
    doomed, mend = servers(cluster), jam(cluster, 0)
    here.send(None)
    if not here.poll(20):
        # No reply has to be early, and one that is not waits for the journal. Then there is no tail to lose.
        assert tries > 1, "the holes were never answered early"
        mend()
        assert here.poll(120) and here.recv() == holes, "the holes were not answered once the journal went on"
        assert (seen := sync_and_count()) == ("ok", 0), seen
        print(f"     a reply about {name} was not early, so the case starts over", flush=True)
        return punch_and_lose_the_tail(cluster, a, b, name + "again", holes, chunks, tries - 1)
    assert here.recv() == holes, "some holes were refused"
    signal_all(doomed, signal.SIGKILL), time.sleep(0.5), mend(), start_again(cluster)
    return sync_and_count()


@case("A13")
def replayed_holes_are_refused_by_a_cold_successor(cluster, a, b):
    """While the journal stalls, a job punches holes in a large sparse file, from its end, and each call succeeds. The holder and its witness die, and a
    new server takes over at once. The mount is alive throughout, so it replays them: every hole must be there, however many there were."""
    seen = {holes: punch_and_lose_the_tail(cluster, a, b, f"file{holes}", holes) for holes in (200, 400)}
    evictions = sum(path.read_text().count("evicting a client") for path in cluster.folder.glob("cluster/logs/*"))
    said = [f"of {holes} holes {left} were undone, and fsync gave '{synced}'" for holes, (synced, left) in seen.items()]
    return all(it == ("ok", 0) for it in seen.values()), f"{'; '.join(said)}; {evictions} evictions"


@case("E13")
def replay_that_meets_damage_hangs_its_mount(cluster, a, b):
    """A pack rots in the store while its holder has it cached. A job appends to a small file in it, and before that is durable the holder and
    its witness die. The replay cannot be run. The node may stop, but none of its calls may hang. A new mount there, and other nodes in that directory, must go on."""
    (a / "job").mkdir(), (a / "other").mkdir()
    (a / "job/log").write_bytes(os.urandom(20_000)), sync(a / "job/log")
    cluster.run("snapshot", "create", "s").check_returncode()  # for its checkpoint
    (b / "job/log").read_bytes()
    [pack] = [path for path in cluster.folder.glob("cluster/store/data/*/*pack*") if path.is_file()]
    with open(pack, "r+b") as file:
        file.seek(10_000), file.write(b"rot")
    earn_early_replies(a / "job")
    doomed, mend = servers(cluster), jam(cluster, 0)
    with open(a / "job/log", "ab") as file:
        file.write(b"one more line\n")
    signal_all(doomed, signal.SIGKILL), time.sleep(0.5), mend(), start_again(cluster)
    losers = took(lambda: fails((a / "other/own").touch), 70)
    waits = [took((cluster.mount("again") / "other/new").touch, 70), took(lambda: os.listdir(b / "job"), 10), losers]
    said = [f"took {wait:.1f} s" if wait else "hung" for wait in waits]
    return (
        all(waits),
        f"on a new mount a create in another directory {said[0]}, and the losing job's {said[2]}; on another node a listing of the job's directory {said[1]}; status: {[it['cause'][:150] for it in cluster.status()['warnings']]}",
    )
