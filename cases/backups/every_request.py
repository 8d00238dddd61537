"""Takes each command through every request that it makes to a backup's destination.

`crates/rankfs/tests/cluster/mount/interruptions` does the same for the operations on the pools.
"""

import itertools
import json
import os
import re
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from library.backups import IN_A_BLOCK, discard, stop
from library.damage import damage, stored
from library.rig import case, on
from library.s3 import LOCK, PLACE, Bucket, error

AT_ONCE = 3


def one_rank(_):
    return ["--ranks", 1, "--standbys", 0]


class Fault:
    """It lets so many requests pass. The next is refused, or else it and all later ones wait until they are released."""

    def __init__(self, bucket, number, holds):
        self.numbers, self.number, self.holds, self.bucket = itertools.count(), number, holds, bucket
        self.request, self.has_come, self.released, self.held = None, threading.Event(), threading.Event(), []
        bucket.before = self.before

    def before(self, request):
        if (number := next(self.numbers)) == self.number:
            self.request = f"{request.method} {request.key}"
            self.has_come.set()
        if number < self.number or not self.holds:
            return error(403, "ExpiredToken") if number == self.number else None
        self.held.append(landed := threading.Event())
        self.released.wait()
        answer = self.bucket.carry_out(request)
        landed.set()
        return answer

    def comes_before_the_end_of(self, process):
        while not self.has_come.wait(0.02):
            if process.poll() is not None:
                return self.has_come.is_set()
        return True

    def release(self):
        self.released.set()
        [landed.wait() for landed in self.held]


def at_every_request(cluster, objects, attempt, holds=False):
    """attempt(bucket, fault, folder) gets a bucket with these objects. Returns the number of requests."""

    def at(number):
        (folder := cluster.folder / f"attempt-{number}").mkdir()
        fault = Fault(bucket := Bucket(objects), number, holds)
        try:
            attempt(bucket, fault, folder)
        except AssertionError as wrong:
            raise AssertionError(f"at request {number}, {fault.request}: {wrong}") from wrong
        bucket.close(), shutil.rmtree(folder)
        return fault.has_come.is_set()

    with ThreadPoolExecutor(AT_ONCE) as threads:
        for first in itertools.count(0, AT_ONCE):
            if not all(came := list(threads.map(at, range(first, first + AT_ONCE)))):
                return first + sum(came)


def write(top, name, size):
    (top / name).write_bytes(contents := os.urandom(size))
    return {name: contents}


def fetched(cluster, bucket, folder, *words):
    bucket.must(cluster.command, "backup", PLACE, "--fetch", ":/", "--to", folder / "fetched", *words)
    return files_in(folder / "fetched")


def files_in(copy):
    found = {path.name: path.read_bytes() for path in copy.iterdir()}
    shutil.rmtree(copy)
    return found


def add_backup(fault_in_words, holds=True, is_killed=False):
    def attempt_all(cluster, a, _):
        """It copies a block and a pack, gives up the older backup, and deletes what only that has."""
        old = write(a, "stays", IN_A_BLOCK) | write(a, "goes", IN_A_BLOCK) | write(a, "small", 3000)
        first = Bucket()
        (name,) = set(re.findall(r"backup-\d+", first.must(cluster.command, "backup", PLACE)))
        discard(a / "goes")
        new = {"stays": old["stays"]} | write(a, "small", 3000) | write(a, "comes", IN_A_BLOCK)

        def attempt(bucket, fault, folder):
            # Each key has a local lock, so these two stand for two machines.
            keys = [shutil.copy(cluster.folder / "cluster/backup.key", folder / it) for it in ("first", "second")]
            backup = bucket.start(cluster.command, "backup", PLACE, "--keep", 1, "--key", keys[0])
            if not fault.comes_before_the_end_of(backup):
                assert backup.wait() == 0, backup.stdout.read()
            if is_killed:
                backup.kill()
            if is_killed or not holds:
                backup.communicate()
            bucket.before = lambda _: None
            bucket.must(cluster.command, "backup", PLACE, "--verify", "--key", keys[0])
            assert bucket.keys(name) or fetched(cluster, bucket, folder) == new
            if backup.poll() is None:
                bucket.objects.pop(LOCK, None)
            bucket.must(cluster.command, "backup", PLACE, "--keep", 1, "--key", keys[backup.poll() is None])
            whole = dict(bucket.objects)
            fault.release(), backup.wait()
            gone = [key for key in whole if key not in bucket.objects and "at-rest" not in key]
            # One that was held before it had its lock has only begun later.
            assert not gone or backup.returncode == 0, f"it has deleted {gone}"
            bucket.must(cluster.command, "backup", PLACE, "--verify")
            assert fetched(cluster, bucket, folder) == new

        requests = at_every_request(cluster, first.objects, attempt, holds)
        return requests > 50, f"at each of {requests} requests"

    attempt_all.__name__ = f"a_backup_loses_nothing_whichever_request_{fault_in_words}"
    case("F3155")(on(one_rank)(attempt_all))


add_backup("is_refused", holds=False)
add_backup("lands_after_its_death_and_a_rerun", is_killed=True)
add_backup("it_stalls_at_until_after_another_backup")


def backed_up(cluster, top):
    """The stopped cluster has lost a block and a table, and has a damaged pack. Its backup has them all."""
    files = write(top, "lost", IN_A_BLOCK) | write(top, "small", 3000) | write(top, "other", 3000)
    (bucket := Bucket()).must(cluster.command, "backup", PLACE)
    stop(cluster)
    damage(stored(cluster, "block.*")[0], "missing"), damage(stored(cluster, "*.pack.*")[0], "flipped")
    damage(stored(cluster, "rank.0.table.*")[-1], "missing")
    return bucket.objects, files


def copy_of(cluster, folder):
    """The command for a copy of the stopped cluster."""
    subprocess.run(["cp", "-a", cluster.folder / "cluster", folder / "cluster"], check=True)
    settings = folder / "cluster/rankfs.toml"
    settings.write_text(settings.read_text().replace(str(cluster.folder / "cluster"), str(folder / "cluster")))
    return [cluster.binary, "--cluster", folder / "cluster"]


def assert_sound(bucket, command):
    report = json.loads(bucket.must(command, "repair", "--json"))
    assert report["clean"], report


@case("F3152")
@on(one_rank)
def a_repair_gives_up_nothing_whichever_read_of_its_backup_fails(cluster, a, _):
    def attempt(bucket, fault, folder):
        words = copy_of(cluster, folder), "repair", "--json", "--yes", "--backup", PLACE
        status, said = bucket.run(*words)
        assert bool(status) == fault.has_come.is_set(), said
        report = json.loads(bucket.must(*words) if status else said)
        assert not report["lost"], report
        assert_sound(bucket, words[0])

    requests = at_every_request(cluster, backed_up(cluster, a)[0], attempt)
    return requests > 10, f"at each of {requests} requests"


@case("F3152")
@on(one_rank)
def a_restore_passes_over_nothing_whichever_read_of_its_backup_fails(cluster, a, _):
    objects, _ = backed_up(cluster, a)
    shutil.rmtree(cluster.folder / "cluster/store")

    def attempt(bucket, fault, folder):
        words = copy_of(cluster, folder), "restore", PLACE, "--accept-lost-contents"
        status, said = bucket.run(*words)
        assert bool(status) == fault.has_come.is_set() and "--accept-lost" not in said, said
        if status:
            bucket.must(*words)
        assert_sound(bucket, words[0])

    requests = at_every_request(cluster, objects, attempt)
    return requests > 10, f"at each of {requests} requests"


@case("F3152")
@on(one_rank)
def a_verification_and_a_fetch_invent_no_damage_whichever_read_fails(cluster, a, _):
    objects, files = backed_up(cluster, a)

    def verify(bucket, fault, _):
        status, said = bucket.run(cluster.command, "backup", PLACE, "--verify")
        assert bool(status) == fault.has_come.is_set() and "damaged" not in said and bucket.objects == objects, said

    def fetch(bucket, fault, folder):
        status, said = bucket.run(cluster.command, "backup", PLACE, "--fetch", ":/", "--to", folder / "copy")
        assert bool(status) == fault.has_come.is_set() and "damaged" not in said, said
        assert not os.listdir(folder) if status else files_in(folder / "copy") == files, said

    requests = [at_every_request(cluster, objects, attempt) for attempt in (verify, fetch)]
    return min(requests) > 10, f"at each of {requests} requests"
