"""One takeover after another, of every kind, while one node changes what another keeps reading. They need `nft`."""

import contextlib
import itertools
import multiprocessing
import random
import subprocess
import time

from library.ceph import ask, own_ceph
from library.network import READERS_GROUP, dropped, port, servers_by_group
from library.processes import stopped
from library.rig import by_hand, case, on
from library.waiting import comes_true


class Race:
    """Once a round's changes have been answered on one mount, the other must never show an earlier round's state."""

    def __init__(self, here, there):
        self.round, self.reads, self.stale = (multiprocessing.RawValue("q") for _ in range(3))
        self.longest = multiprocessing.RawValue("d")
        self.change(here, 0)
        self.processes = [
            multiprocessing.Process(target=self.keep_changing, args=[here]),
            *(multiprocessing.Process(target=self.keep_reading, args=[there, way]) for way in range(4)),
        ]
        for process in self.processes:
            process.start()

    @staticmethod
    def change(top, n):
        (top / str(n)).mkdir()
        with open(top / "log", "ab") as log:
            log.write(b"x")

    def keep_changing(self, top):
        for n in itertools.count(1):
            began = time.monotonic()
            self.change(top, n)
            self.round.value, self.longest.value = n, max(self.longest.value, time.monotonic() - began)
            time.sleep(random.uniform(0, 0.4))

    def keep_reading(self, top, way):
        is_current = [
            lambda n: [(top / str(n)).exists(), (top / str(n + 1)).exists()][0],
            lambda n: (top / "log").stat().st_size > n,
            lambda n: len((top / "log").read_bytes()) > n,
            # Each answer renews the lease of the others' cache.
            lambda _: not (top / f"absent{time.monotonic()}").exists(),
        ][way]
        while True:
            if not is_current(self.round.value):
                self.stale.value += 1
            self.reads.value += 1
            time.sleep(0.003)

    def goes_on(self):
        before = self.round.value
        return comes_true(lambda: self.round.value > before + 3) and all(it.is_alive() for it in self.processes)


@contextlib.contextmanager
def deposed_unawares(cluster, status):
    """The holder and the reader reach only each other and the store, or on Ceph only a part of that."""
    holder, _ = cluster.servers[status["ranks"][0]["server"]]
    osds = ask(cluster, "osd", "dump")["osds"] if hasattr(cluster, "ceph") else []
    ports = [osd["public_addrs"]["addrvec"][0]["addr"].rsplit(":")[1] for osd in osds]
    with dropped(*((READERS_GROUP, port(it)) for it in status["monitors"] + status["standbys"])):
        time.sleep(10)  # Until then, what the monitors send still arrives.
        with dropped(*((holder, it) for it in random.sample(ports, len(ports[:1])))):
            time.sleep(random.uniform(0, 1))
            with dropped(*((holder, port(it)) for it in status["monitors"])):
                yield


def silent_holder(_, status):
    return stopped([status["ranks"][0]["pid"]])


def silent_holder_and_monitor(_, status):
    return stopped([status["ranks"][0]["pid"], random.choice(status["monitors"])["pid"]])


def silent_holder_and_reader(cluster, status):
    return stopped([status["ranks"][0]["pid"], cluster.mounts[cluster.folder / "reader"].pid])


def silent_holder_and_standby(_, status):
    return stopped([status["ranks"][0]["pid"], random.choice(status["standbys"])["pid"]])


@contextlib.contextmanager
def silent_holder_after_a_cut_of_the_spares(cluster, status):
    with dropped(*((READERS_GROUP, port(it)) for it in status["standbys"])):
        time.sleep(random.uniform(1, 12))
    with silent_holder(cluster, status):
        yield


FAULTS = [
    deposed_unawares,
    silent_holder,
    silent_holder_and_monitor,
    deposed_unawares,
    silent_holder_and_reader,
    silent_holder_and_standby,
    silent_holder_after_a_cut_of_the_spares,
]


@case("G530")
@by_hand
@on(lambda _: ["--ranks", 1])
def no_takeover_lets_a_reader_see_the_past(cluster, a, b):
    """It takes ten minutes."""
    servers_by_group(cluster)
    reader = cluster.folder / "reader"
    reader.mkdir()
    words = [*cluster.command, "mount", "--foreground", reader]
    cluster.mounts[reader] = subprocess.Popen(words, group=READERS_GROUP, stderr=subprocess.DEVNULL)
    assert comes_true(reader.is_mount)
    race, waits, end = Race(a, reader), {}, time.monotonic() + 600
    for fault in itertools.takewhile(lambda _: time.monotonic() < end, itertools.cycle(FAULTS)):
        assert comes_true(lambda: (status := cluster.status()) and len(status["standbys"]) == 2)
        time.sleep(random.uniform(1, 12))
        race.longest.value = 0
        with fault(cluster, comes_true(cluster.status)):
            time.sleep(3)
            assert race.goes_on(), fault.__name__
        waits.setdefault(fault.__name__, []).append(round(race.longest.value, 1))
    for process in race.processes:
        process.kill()
    return race.stale.value == 0, f"{race.stale.value} of {race.reads.value} reads were stale; changes waited {waits}"


@case("G530")
@by_hand
@on(lambda cluster: [*own_ceph()(cluster), "--ranks", 1])
def no_takeover_on_ceph_lets_a_reader_see_the_past(cluster, a, b):
    return no_takeover_lets_a_reader_see_the_past(cluster, a, b)
