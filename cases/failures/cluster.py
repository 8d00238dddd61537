"""Work across ranks, sealed trees, and the monitors. Some cases need `nft`, and one needs Ceph."""

import ctypes, fcntl, signal

from library.ceph import DATA, METADATA, ask, own_ceph, tool
from library.commands import issue, pinned, says
from library.mounts import mount_on_an_older_kernel
from library.network import cut_server as cut, servers_by_group
from library.processes import within
from library.protocol import Raw, listed, varint
from library.rig import *
from library.waiting import seconds_until


def start(cluster, *words):
    return subprocess.Popen([*cluster.command, *map(str, words)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def own_network(cluster):
    assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return []


def shut_port(server):
    """Nobody reaches the server's port. Its own connections, to the monitors and the store, still work."""
    rule = f"tcp dport {server['address'].rsplit(':')[1]} drop"
    subprocess.run(
        ["nft", "-f", "-"],
        input=f"table ip case {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n",
        text=True,
        check=True,
    )


@case("G1")
@on(own_network)
def holder_that_nobody_reaches(cluster, a, b):
    """A firewall shuts the port of rank 1's holder. A standby that everyone reaches should take the rank within 60 s,
    and a live job should keep its lock and its writes."""
    pinned(cluster, a, "p", 1)
    output = create(a / "p/output")
    fcntl.flock(output, fcntl.LOCK_EX)
    os.listdir(b / "p")
    os.write(output, b"results")
    shut_port(cluster.status()["ranks"][1])
    seen = within(75, os.mkdir, b / "p/new")
    epoch = epochs(cluster)[1]
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    synced = within(30, os.fsync, output)
    return (
        seen is None and synced is None,
        f"in 75 s a mkdir {seen or 'ended'}, and the rank was at epoch {epoch}; with the port open again, the job's fsync gave {synced or 'success'}",
    )


@case("G2")
@by_hand
@on(own_network)
def standby_that_nobody_reaches(cluster, a, b):
    """The port of rank 1's standby is shut, as by a forgotten firewall rule or a wrong --advertise. Then the holder dies.
    The other standby is well, so the rank should serve again within 60 s."""
    pinned(cluster, a, "p", 1)
    status = cluster.status()
    shut_port(next(standby for standby in status["standbys"] if standby["following"] == 1))
    time.sleep(15)
    before = says(cluster)
    os.kill(status["ranks"][1]["pid"], signal.SIGKILL)
    seen = within(75, os.mkdir, b / "p/new")
    return (
        seen is None,
        f"status before the death: {before}; in the 75 s after it a mkdir {seen or 'ended'}, with {len(cluster.status()['standbys'])} standby idle",
    )


@case("G24")
@by_hand
@on(lambda cluster: own_network(cluster) + ["--standbys", 1])
def rank_goes_back_to_a_server_that_clients_cannot_reach(cluster, a, b):
    """No client reaches rank 0's holder, and no server reaches the only standby. The rank should move once, stay there for over
    ten minutes, and go back when the clients' path is mended."""
    pinned(cluster, a, "p", 1), cluster.unmount()
    os.setgid(4321)  # A firewall can tell the clients' packets by it.
    c, d = (confine(cluster, name, "/").mount(f"{name}.mount") for name in "cd")
    os.setgid(0)
    (c / "file").touch(), os.listdir(d)
    status = cluster.status()
    first, standby = (server["address"].rsplit(":")[1] for server in (status["ranks"][0], status["standbys"][0]))
    for table, rule in (
        ("clients", f"meta skgid 4321 tcp dport {first}"),
        ("servers", f"meta skgid 0 tcp dport {standby}"),
    ):
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table ip {table} {{\nchain out {{\ntype filter hook output priority 0\n{rule} drop\n}}\n}}\n",
            text=True,
            check=True,
        )
    moves = lambda: sum(epochs(cluster)) - sum(rank["epoch"] for rank in status["ranks"])
    time.sleep(680)
    while_cut = moves()
    subprocess.run(["nft", "delete", "table", "ip", "clients"], check=True)
    linked = within(60, os.link, c / "file", c / "p/link")
    return (while_cut, moves(), linked) == (
        1,
        2,
        None,
    ), f"{while_cut} moves while cut, and {moves()} in the end; a link across ranks {linked or 'worked'}"


@case("G3")
@by_hand
@on(own_ceph())
def holder_cut_from_the_data_pool(cluster, a, b):
    """The pools are served by different OSDs. The path from rank 1's holder to the data pool's drops all packets, and a job
    reads a small file, which lies in a pack there. A standby that reaches it should take the rank, as for the metadata pool."""
    pinned(cluster, a, "p", 1)
    contents = os.urandom(20_000)
    for n in range(20):
        (a / f"p/{n}").write_bytes(contents)
    sync(a / "p")
    cluster.run("snapshot", "create", "checkpoint").check_returncode()
    dump = ask(cluster, "osd", "dump")
    for pool in dump["pools"]:
        for group in range(pool["pg_num"] if pool["pool_name"] in (METADATA, DATA) else 0):
            tool(
                cluster,
                "ceph",
                "osd",
                "primary-temp",
                f"{pool['pool']}.{group:x}",
                2 if pool["pool_name"] == DATA else 0,
            )
    time.sleep(8)
    servers_by_group(cluster)  # which also leaves their caches cold
    holder = cluster.status()["ranks"][1]
    cut(cluster, holder["server"], dump["osds"][2]["public_addr"].split(":")[1].split("/")[0])
    seen = within(65, lambda: (b / "p/0").read_bytes() == contents)
    moved = epochs(cluster)[1] > holder["epoch"]
    cluster.run("rank", "fail", 1)
    later = within(20, lambda: (b / "p/1").read_bytes() == contents)
    return (
        seen is True,
        f"in 65 s the read gave: {seen}, and the rank {'moved' if moved else 'stayed'}; after `rank fail`: {later}",
    )


@case("E5")
@by_hand
def missing_rank_map(cluster, a, b):
    """The object `rank-map` is lost while the cluster is down, after a rank was added and a credential revoked.
    The monitors should say so and wait, or rebuild the map. They should not serve from a new one."""
    cluster.run("rank", "add").check_returncode()
    pinned(cluster, a, "p", 2)
    (a / "p/results").write_bytes(b"x")
    sync(a / "p/results")
    cluster.run("credential", "issue", "stolen", "--out", cluster.folder / "stolen").check_returncode()
    cluster.run("credential", "revoke", "stolen").check_returncode()
    for mount in cluster.mounts.values():
        mount.terminate(), mount.wait(40)
    cluster.run("down")
    subprocess.run(["rm", "-r", next((cluster.folder / "cluster/store/metadata").glob("*/rank-map*"))], check=True)
    try:
        cluster.run("up", timeout=30).check_returncode()
    except subprocess.SubprocessError:
        return True, "the cluster does not serve"
    status, listing = says(cluster), within(15, os.listdir, cluster.mount("again") / "p")
    thief = subprocess.run(
        [cluster.binary, "--cluster", cluster.folder / "stolen", "fs", "mkdir", "/thief"],
        capture_output=True,
        timeout=60,
    )
    let_in = thief.returncode == 0
    return (
        listing != [] and not let_in,
        f"status: {status}; the directory on rank 2 lists as {listing}; the revoked credential is {'let in' if let_in else 'refused'}",
    )


def confine(cluster, name, path, *limits):
    """A cluster that is reached with a new credential, which is confined to the path."""
    cluster.run("credential", "issue", name, "--path", path, *limits, "--out", cluster.folder / name).check_returncode()
    confined = Cluster(cluster.binary, cluster.folder)
    confined.command[-1], confined.mounts = cluster.folder / name, cluster.mounts
    return confined


@case("D6")
def credential_inside_a_sealed_tree(cluster, a, b):
    """A credential is confined to one directory of a tree of references. Sealing the tree should not shut it out."""
    (a / "references/human").mkdir(parents=True)
    (a / "references/human/genome").touch()
    lab = confine(cluster, "lab", "/references/human")
    before = lab.run("fs", "ls", "/references/human").stdout.split()
    cluster.run("seal", a / "references").check_returncode()
    after = lab.run("fs", "ls", "/references/human")
    try:
        mounted = os.listdir(lab.mount("confined"))
    except AssertionError:
        mounted = "refused"
    return after.stdout.split() == mounted == [
        "genome"
    ], f"before the seal it lists {before}; after it: {(after.stdout + after.stderr).strip()}; a mount: {mounted}"


@case("D5")
def removed_tree_goes_from_under_a_mount(cluster, a, b):
    """A directory of a tree is mounted, and the tree is then sealed and removed. It should last while it is mounted: by a credential
    that is confined one level below the top, by one that is three levels below, and if the directory was moved into the tree after it was mounted."""
    mounts = {}
    for name, path in dict(near="v1/share", deep="v2/share/references/human", moved="build").items():
        (a / path).mkdir(parents=True)
        (a / path / "genome").write_bytes(b"x")
        mounts[name] = (
            confine(cluster, name, f"/{path}").mount(f"{name}-mount")
            if name != "moved"
            else cluster.folder / "moved-mount"
        )
    mounts["moved"].mkdir()
    cluster.mounts[mounts["moved"]] = start(cluster, "mount", "--foreground", "-o", "root=/build", mounts["moved"])
    seconds_until(mounts["moved"].is_mount, 30), time.sleep(1)
    (a / "v3").mkdir()
    (a / "build").rename(a / "v3/share")
    for tree in ("v1", "v2", "v3"):
        cluster.run("seal", a / tree).check_returncode()
    for tree in ("v1", "v2", "v3"):
        cluster.run("seal", "--remove", a / tree).check_returncode()
    at_once = {name: within(10, os.listdir, mount) for name, mount in mounts.items()}
    time.sleep(35)
    later = {name: within(10, (mount / "genome").read_bytes) for name, mount in mounts.items()}
    return set(later.values()) == {
        b"x"
    }, f"just after the removal they list {at_once}; 35 s later the file reads {later}"


def drain_beside(cluster, job):
    job = multiprocessing.Process(target=job)
    job.start()
    time.sleep(1)
    drain = start(cluster, "rank", "drain", 1)
    took = seconds_until(lambda: drain.poll() is not None, 60)
    job.kill()
    after = seconds_until(lambda: drain.poll() is not None, 30)
    drain.kill()
    return (
        took is not None,
        f"the drain took {took} s"
        if took is not None
        else f"the drain did not end in 60 s; it ended {after} s after the job",
    )


@case("D8")
@by_hand
def reader_keeps_a_drain_going(cluster, a, b):
    """A job looks at ten files a second, by hard links on rank 0 to files on rank 1. It locks and changes nothing.
    A drain of rank 1 should end."""
    pinned(cluster, a, "p", 1)
    (a / "links").mkdir()
    for n in range(1000):
        (a / f"p/{n}").touch()
        os.link(a / f"p/{n}", a / f"links/{n}")
    return drain_beside(cluster, lambda: [(os.stat(b / f"links/{n}"), time.sleep(0.1)) for n in range(1000)])


@case("D8")
def df_keeps_a_drain_going(cluster, a, b):
    """Twelve mounts are each asked `df` every three seconds, as by a monitoring agent. A drain of an empty rank should end."""
    mounts = [a, b] + [cluster.mount(f"node{n}") for n in range(10)]
    return drain_beside(cluster, lambda: [(os.statvfs(mount), time.sleep(0.25)) for mount in mounts * 100])


@case("D9")
@by_hand
def waiting_drain_stops_all_freeing(cluster, a, b):
    """A drain of rank 1 waits for a client that does not leave, as it may for days. A file that was always on rank 0, the heir,
    is deleted meanwhile. Its space should come back, as it does within 20 s with no drain."""

    def stored():
        return (
            sum(path.stat().st_size for path in (cluster.folder / "cluster/store/data").rglob("*") if path.is_file())
            // MIB
        )

    pinned(cluster, a, "p", 1)
    fcntl.flock(create(a / "p/lock"), fcntl.LOCK_EX)
    issue(cluster, "stays")
    stays = Raw.session(cluster, "stays", rank=1)
    drain = start(cluster, "rank", "drain", 1)
    time.sleep(3)
    (b / "scratch").write_bytes(os.urandom(50 * MIB))
    (b / "scratch").unlink()
    took = seconds_until(lambda: stays.renew() or not fails(stored) and stored() < 10, 75)
    assert drain.poll() is None, "the drain did not wait"
    drain.kill()
    return (
        took is not None,
        f"freed after {took} s" if took is not None else f"{stored()} MiB are still stored after 75 s",
    )


@case("D10")
def removed_tree_stays_for_ever(cluster, a, b):
    """A file of a tree is opened for reading before the seal, and closed a few seconds after the tree's removal.
    The tree should then be freed, so that a file which was linked into it can be changed again."""

    def frozen_for(name, opened_before):
        (a / name / "bin").mkdir(parents=True)
        (a / name / "bin/tool").write_bytes(b"x")
        (a / f"{name}.cached").write_bytes(b"y")
        os.link(a / f"{name}.cached", a / name / "library")
        early = opened_before and os.open(a / name / "bin/tool", os.O_RDONLY)
        cluster.run("seal", a / name).check_returncode()
        tool = early or os.open(a / name / "bin/tool", os.O_RDONLY)
        cluster.run("seal", "--remove", a / name).check_returncode()
        time.sleep(6)
        os.close(tool)
        return seconds_until(lambda: not fails(os.chmod, b / f"{name}.cached", 0o600), 90)

    control, took = frozen_for("v1", False), frozen_for("v2", True)
    return took is not None, f"opened after the seal: freed in {control} s; opened before it: " + (
        f"freed in {took} s" if took is not None else "still EPERM after 90 s"
    )


@case("D10")
@by_hand
def removed_tree_stays_for_a_file_last_found_outside_it(cluster, a, b):
    """The same, but the file has a link outside the tree, by which the mount has found it since."""
    (
        (a / "tree/bin").mkdir(parents=True),
        (a / "tree/bin/tool").write_bytes(b"x"),
        os.link(a / "tree/bin/tool", a / "cached"),
    )
    tool = os.open(a / "tree/bin/tool", os.O_RDONLY)
    (a / "cached").stat()
    cluster.run("seal", a / "tree").check_returncode(), cluster.run("seal", "--remove", a / "tree").check_returncode()
    time.sleep(15), os.close(tool)
    took = seconds_until(lambda: not fails(os.chmod, b / "cached", 0o600), 90)
    return took is not None, f"freed in {took} s" if took is not None else "still EPERM after 90 s"


@case("D21")
@by_hand
def removed_tree_stays_for_a_file_renamed_into_it(cluster, a, b):
    """The same, but the file was opened outside the tree and then moved in, so no look-up has ever found it there."""
    (
        (a / "tree/bin").mkdir(parents=True),
        (a / "new").write_bytes(b"x"),
        sync(a / "new"),
        os.link(b / "new", b / "cached"),
    )
    tool = os.open(a / "new", os.O_RDONLY)
    os.rename(a / "new", a / "tree/bin/tool")
    cluster.run("seal", a / "tree").check_returncode(), cluster.run("seal", "--remove", a / "tree").check_returncode()
    time.sleep(15), os.close(tool)
    took = seconds_until(lambda: not fails(os.chmod, b / "cached", 0o600), 60)
    return took is not None, f"freed in {took} s" if took is not None else "still EPERM after 60 s"


@case("D10")
@by_hand
def removed_tree_stays_on_an_older_kernel(cluster, a, b):
    """The same, on a mount that takes its kernel for one that cannot be asked to forget a file."""
    return removed_tree_stays_for_a_file_last_found_outside_it(cluster, mount_on_an_older_kernel(cluster), b)


@case("D10")
@by_hand
def removed_tree_stays_on_an_older_kernel_that_may_not_list_it(cluster, a, b):
    """The same, but the mount's root is squashed, and the file's directory is private to its user."""

    def job():
        tool = os.open(older / "tree/bin/tool", os.O_RDONLY)
        (older / "cached").stat(), has_opened.set(), time.sleep(15), os.close(tool)

    (
        (a / "tree/bin").mkdir(0o700, parents=True),
        (a / "tree/bin/tool").write_bytes(b"x"),
        os.link(a / "tree/bin/tool", a / "cached"),
    )
    os.chown(a / "tree/bin", 1234, 1234)
    older, has_opened = (
        mount_on_an_older_kernel(confine(cluster, "squashed", "/", "--root-squash")),
        multiprocessing.Event(),
    )
    subprocess.run(["umount", a], check=True)
    user = as_user(job)
    assert has_opened.wait(30)
    (
        cluster.run("seal", b / "tree").check_returncode(),
        cluster.run("seal", "--remove", b / "tree").check_returncode(),
        user.join(),
    )
    took = seconds_until(lambda: not fails(os.chmod, b / "cached", 0o600), 60)
    return took is not None, f"freed in {took} s" if took is not None else "still EPERM after 60 s"


@case("D19")
@by_hand
def deleted_file_stays_on_an_older_kernel(cluster, a, b):
    """Such a mount has looked at a file that another then removes. Its room should come back."""

    def stored():
        return int(
            subprocess.run(["du", "-sm", cluster.folder / "cluster/store/data"], capture_output=True).stdout.split()[0]
        )

    (b / "file").write_bytes(os.urandom(16 << 20)), sync(b / "file")
    (mount_on_an_older_kernel(cluster) / "file").stat()
    before = stored()
    (b / "file").unlink()
    took = seconds_until(lambda: stored() < before - 8, 90)
    return took is not None, f"freed in {took} s" if took is not None else "not freed after 90 s"


@case("D18")
def sealed_files_link_count_stands_still(cluster, a, b):
    """A sealed file gets a name outside its tree. The tree must show what it showed, and the new name the truth."""
    (a / "tree").mkdir(), (a / "tree/file").write_bytes(b"x")
    cluster.run("seal", a / "tree").check_returncode()
    os.link(a / "tree/file", a / "outside")
    counts = [(b / name).stat().st_nlink for name in ("tree/file", "outside")]
    return counts == [1, 2], f"its link count is {counts[0]} inside the tree and {counts[1]} outside"


@case("D11")
def retired_tree_stays_for_a_confined_mount(cluster, a, b):
    """A confined mount has once read a sealed tree. Root moves the tree out of that path, and removes it. No job uses it,
    so it should be freed, and a file that was linked into it should be changeable again."""
    (a / "lab/v1").mkdir(parents=True)
    (a / "cached").touch()
    os.link(a / "cached", a / "lab/v1/library")
    cluster.run("seal", a / "lab/v1").check_returncode()
    (confine(cluster, "lab", "/lab").mount("confined") / "v1/library").read_bytes()
    (a / "lab/v1").rename(a / "old")
    cluster.run("seal", "--remove", a / "old").check_returncode()
    took = seconds_until(lambda: not fails(os.chmod, b / "cached", 0o600), 60)
    return took is not None, f"freed in {took} s" if took is not None else "still EPERM after 60 s"


@case("D14")
@by_hand
def healthy_while_a_seal_waits(cluster, a, b):
    """A mount is killed, and a user then seals a tree on another, where a second job reads a file of it.
    `status` should not say healthy once they have waited 10 s."""
    (a / "tree").mkdir()
    (b / "tree/file").touch()
    sync(b / "tree")
    cluster.mounts[b].kill()
    seal = start(cluster, "seal", a / "tree")
    time.sleep(1)
    reader = subprocess.Popen(["cat", a / "tree/file"])
    time.sleep(20)
    waiting, status = [name for name, job in (("seal", seal), ("cat", reader)) if job.poll() is None], says(cluster)
    seconds_until(lambda: seal.poll() is not None and reader.poll() is not None, 60)
    return not waiting or status != "healthy", f"still waiting after 20 s: {waiting}; status: {status}"


@case("H5")
@by_hand
def one_session_stops_all_seals_and_purges(cluster, a, b):
    """A read-only credential, confined to a path that does not exist, opens one session on rank 0. It keeps that alive, answers no
    census, and connects again every 20 s. It may hold up a stranger's seal, and the purge of deleted files, for 45 s and no longer."""

    def linger():
        session = None
        while True:
            session = Raw.session(cluster, "nobody", resumes=session)
            for _ in range(20):
                session.renew(), time.sleep(1)

    issue(cluster, "nobody", "--read-only", "--path", "/nowhere")
    stranger = multiprocessing.Process(target=linger)
    stranger.start()
    time.sleep(2)
    (a / "tree").mkdir()
    (b / "scratch").touch(), (b / "scratch").unlink()
    seal = start(cluster, "seal", a / "tree")
    took = seconds_until(lambda: seal.poll() is not None, 120)
    purged = seconds_until(lambda: cluster.status()["ranks"][0]["status"]["counters"]["inodes"] == 2, 25) is not None
    assert stranger.is_alive() or took is not None
    stranger.kill(), seal.kill()
    return took is not None and purged, (
        f"the seal took {took} s" if took is not None else "the seal still waits after 120 s"
    ) + f"; the deleted file is {'purged' if purged else 'not purged'}"


@case("A53")
@expected_to_fail
def a_reader_keeps_every_deleted_file(cluster, a, b):
    """A read-only credential that has opened nothing says that it holds whatever a census names. A deleted file should be purged."""

    def claim_all():
        session = Raw.session(cluster, "reader")
        while True:
            message = session.receive(1) or b""
            if message.startswith(Raw.TO_CLIENT + Raw.CENSUS):
                session.send(Raw.TO_RANK, Raw.HOLDING, message[2:], listed([varint(ino)]))
            message or session.renew()

    issue(cluster, "reader", "--read-only")
    (b / "scratch").touch()
    ino = (b / "scratch").stat().st_ino
    stranger = multiprocessing.Process(target=claim_all)
    stranger.start()
    time.sleep(2)
    (b / "scratch").unlink()
    purged = seconds_until(lambda: cluster.status()["ranks"][0]["status"]["counters"]["inodes"] == 1, 40) is not None
    assert stranger.is_alive()
    stranger.kill()
    return purged, f"after 40 s the deleted file is {'purged' if purged else 'not purged'}"


@case("D13")
def sealed_file_waits_for_another_rank(cluster, a, b):
    """Two directories on rank 0 each have a file of their own, and a hard link to a file on rank 1. One is sealed.
    While rank 1 is down, their own files should both be readable."""
    pinned(cluster, a, "p", 1)
    (a / "p/linked").touch()
    for name in ("ordinary", "sealed"):
        (a / name).mkdir()
        (a / name / "own").write_bytes(b"x")
        os.link(a / "p/linked", a / name / "linked")
    cluster.run("seal", a / "sealed").check_returncode()
    status = cluster.status()
    for server in status["standbys"] + status["ranks"][1:]:
        os.kill(server["pid"], signal.SIGKILL), time.sleep(0.5)
    seen = [within(15, (b / name / "own").read_bytes) for name in ("ordinary", "sealed")]
    return seen == [b"x", b"x"], f"in the ordinary directory: {seen[0]}; in the sealed one: {seen[1]}"


@case("D3")
def refused_import_lands_in_the_root(cluster, a, b):
    """An import is aimed at a sealed directory, below one that only root may enter. It should fail and leave nothing."""
    (a / "private/sealed").mkdir(parents=True)
    (a / "private").chmod(0o700)
    cluster.run("seal", a / "private/sealed").check_returncode()
    (cluster.folder / "source").mkdir()
    (cluster.folder / "source/patient-123").touch()
    result = cluster.run("import", "/private/sealed/cohort", "--tree", cluster.folder / "source")
    seen = within(10, lambda: (become(1234), os.listdir(b / "cohort"))[1])
    return (
        os.listdir(b) == ["private"],
        f"exit status {result.returncode}; the root has {sorted(os.listdir(b))}, and an ordinary user lists /cohort as {seen}",
    )
