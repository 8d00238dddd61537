"""Links that are slow and lose nothing. A process's own queue on such a link must not pass for a failure."""

import fcntl
import itertools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from library.ceph import own_ceph
from library.commands import pinned, run
from library.files import save
from library.network import GROUP, add_rule, mount_in_group, port
from library.processes import end, holding, start, within
from library.rig import MIB, case, create, expected_to_fail, fails, on, staged, sync
from library.slow_links import bytes_carried, restart_servers, settled, slow_link, small_packets
from library.waiting import until


@case("G3400")
@expected_to_fail
def a_node_that_reads_over_a_slow_link_keeps_its_lock(cluster, a, _):
    """The answers to its reads take three minutes, and it renews its session all the while."""
    inputs = [f"task{number}/input" for number in range(192)]
    for name in inputs:
        (a / name).parent.mkdir(), (a / name).write_bytes(os.urandom(60_000))
    sync(a), small_packets()
    far = mount_in_group(cluster, "far", GROUP)
    for name in inputs:
        (far / name).stat()
    holder = holding(lambda: fcntl.flock(create(far / "lock"), fcntl.LOCK_EX))
    add_rule("filter", f"meta skgid {GROUP} ct mark set 7")
    with slow_link("512kbit", f"ct mark 7 meta skgid != {GROUP}"):
        readers = start(
            lambda: list(ThreadPoolExecutor(len(inputs)).map(fails, [(far / it).read_bytes for it in inputs]))
        )
        rival = within(70, lambda: fcntl.flock(create(a / "lock"), fcntl.LOCK_EX) or "got it")
        carried = bytes_carried()
    end(readers, holder)
    return (
        rival == "hung",
        f"another node that asked for its lock {rival}, while the link carried {carried} bytes to it",
    )


@case("E3401")
@expected_to_fail
@on(own_ceph())
def a_large_write_over_a_slow_link_to_ceph_sends_each_block_once(cluster, *_):
    """The link carries the file in 29 s."""
    size = 32 * MIB
    small_packets()
    far = mount_in_group(cluster, "far", GROUP)
    save(far / "first", os.urandom(MIB))
    with slow_link("10mbit", f"meta skgid {GROUP}", queue_bytes=100_000):
        writer = start(save, far / "output", os.urandom(size))
        until(lambda: not writer.is_alive() or bytes_carried() > 1.75 * size, 120)
        status, carried = writer.exitcode, bytes_carried()
    writer.join(60), end(writer)
    return status == 0, f"the write of 32 MiB had {'not ' * (status is None)}ended when {carried // MIB} had been sent"


@case("G3402")
@expected_to_fail
def a_directory_moves_between_ranks_over_a_slow_link(cluster, a, _):
    """The link carries the directory in 13 s."""
    size, files = 50_000, 60
    small_packets(), run(cluster, "balancer", "off")
    groups = restart_servers(cluster)
    pinned(cluster, a, "zero", 0), (a / "zero/project").mkdir()
    for number in range(files):
        (a / f"zero/project/{number}").write_bytes(os.urandom(size))
    sync(a / "zero/project")
    source, target = settled(cluster)["ranks"]
    with slow_link("2mbit", f"meta skgid {groups[source['server']]} tcp dport {port(target)}"):
        pin = subprocess.Popen([*cluster.command, "pin", "/zero/project", "1"], stdout=subprocess.DEVNULL)
        until(lambda: pin.poll() is not None or bytes_carried() > 3 * size * files, 90)
        status, carried = pin.poll(), bytes_carried()
    pin.kill()
    return status == 0, f"the move of 3 MB had {'not ' * (status is None)}ended when {carried / 1e6:.1f} had been sent"


def one_rank_on_ceph(cluster):
    return [*own_ceph()(cluster), "--ranks", 1, "--standbys", 1]


@case("G3403")
@expected_to_fail
@on(one_rank_on_ceph)
def a_holder_keeps_its_rank_if_its_standby_shares_its_slow_link_to_ceph(cluster, a, _):
    def job():
        for number in itertools.count():
            (a / str(number)).write_bytes(os.urandom(50_000))

    def moves():
        return [
            line.strip() for line in cluster.run("status").stdout.splitlines() if "could not reach the store" in line
        ]

    small_packets()
    groups = ",".join(map(str, restart_servers(cluster).values()))
    save(a / "first", os.urandom(MIB))
    status = settled(cluster, standbys=1)
    ports = ",".join(map(port, status["ranks"] + status["standbys"] + status["monitors"]))
    to_ceph = f"meta skgid {{ {groups} }} tcp dport != {{ {ports} }} tcp sport != {{ {ports} }}"
    with slow_link("3mbit", to_ceph, queue_bytes=100_000):
        writer = start(job)
        seen = until(lambda: time.sleep(2) or moves(), 75)
    end(writer)
    return not seen, f"the rank's moves: {seen}"


@case("G3406")
@expected_to_fail
@on(lambda _: ["--ranks", 1, "--standbys", 1])
def a_node_with_a_full_cache_rejoins_over_a_slow_link(cluster, *_):
    """It would take over a minute to name all that it has cached. Its job needs none of that."""
    paths = [f"f{number}" for number in range(12_000)]
    entries = [("d", ""), *(("f", path) for path in paths)]
    listing = "".join(f"{kind} 755 0 0 0 1000.0 1 1 {n} {path}\0\0" for n, (kind, path) in enumerate(entries, 1))
    words = [*cluster.command, "import", "--listing", "-", "/archive"]
    subprocess.run(words, input=listing, text=True, capture_output=True, check=True)
    small_packets()
    far = mount_in_group(cluster, "far", GROUP)
    for path in paths:
        (far / "archive" / path).stat()
    settled(cluster, standbys=1)
    with slow_link("32kbit", f"meta skgid {GROUP}", queue_bytes=4000):
        staged(within(30, save, far / "before") == "worked", "the link is too slow for the job itself")
        staged(cluster.run("rank", "handover", 0).returncode == 0, "the rank was not handed over")
        outcome, carried = within(60, save, far / "after"), bytes_carried()
    return outcome == "worked", f"a creation after the handover {outcome}, and the node had sent {carried} bytes"
