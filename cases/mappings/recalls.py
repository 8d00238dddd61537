"""A change recalls only the pages that it alters, and no synced store is lost to an old page."""

import ctypes
import mmap
import os
import random
import signal

from library.mappings import read_into_a_mapping_while
from library.processes import start
from library.rig import MIB, case, create, expected_to_fail

PAGE = mmap.PAGESIZE
FLAG = 63 * PAGE


def keep_storing(mapping, places):
    while True:
        for place in places:
            mapping[place : place + 8] = os.urandom(8)
        mapping.flush(places[0] // PAGE * PAGE, len(places) * PAGE)


def count_lost_flags(a, b, places, rounds, name="f"):
    """One node sets a flag and syncs. Only then does the other clear it, and sync. Both keep storing to their places."""
    (a / name).write_bytes(bytes(FLAG + PAGE))
    ours, theirs = mappings = [mmap.mmap(create(node / name), 0) for node in (a, b)]
    jobs, lost = [start(keep_storing, *work) for work in zip(mappings, places)], 0
    for _ in range(rounds):
        assert ours[FLAG] == 0
        for mapping, value in (theirs, 1), (ours, 0):
            mapping[FLAG] = value
            mapping.flush(FLAG, PAGE)
        if (b / name).read_bytes()[FLAG]:
            lost += 1
            os.pwrite(file := os.open(a / name, os.O_WRONLY), b"\0", FLAG), os.close(file)
    [(job.kill(), job.join()) for job in jobs]
    return lost


@case("B24")
def no_synced_store_is_lost_beside_write_backs_of_other_pages(cluster, a, b):
    lost = count_lost_flags(a, b, [[0], [PAGE]], 150)
    return not lost, f"{lost} of 150 were lost"


def everywhere():
    return [range(8 + 8 * node, FLAG + PAGE, PAGE) for node in range(2)]


@case("B24")
def no_synced_store_is_lost_beside_write_backs_of_its_own_page(cluster, a, b):
    lost = count_lost_flags(a, b, [[FLAG + 8], [FLAG + 16]], 40) + count_lost_flags(a, b, everywhere(), 20, "g")
    return not lost, f"{lost} of 60 were lost"


@case("B24")
def no_synced_store_is_lost_in_a_new_files_first_moments(cluster, a, b):
    lost = sum(count_lost_flags(a, b, [[0], [PAGE]] if n % 2 else everywhere(), 2, f"f{n}") for n in range(20))
    return not lost, f"{lost} of 40 were lost"


@case("B2402")
def no_node_loads_an_old_byte_after_a_syncfs(cluster, a, b):
    (a / "f").write_bytes(bytes(FLAG + PAGE))
    mappings = [mmap.mmap(create(node / "f"), 0) for node in (a, b)]
    file, stale = os.open(cluster.mount("c") / "f", os.O_WRONLY), 0
    jobs = [start(keep_storing, *work) for work in zip(mappings, everywhere())]
    for value in range(1, 61):
        os.pwrite(file, bytes([value]), FLAG)
        assert ctypes.CDLL(None).syncfs(file) == 0
        stale += any(mapping[FLAG] != value for mapping in mappings)
    [(job.kill(), job.join()) for job in jobs]
    return not stale, f"{stale} of 60 were missed"


@case("B44")
def a_direct_read_into_a_mapping_outlives_appends_growth_and_new_readers(cluster, a, b):
    def change():
        file = os.open(b / "output", os.O_WRONLY | os.O_APPEND)
        for _ in range(40):
            os.write(file, b"x" * 3000), os.fsync(file)
        os.ftruncate(file, MIB), os.close(file)
        for at in random.sample(range(MIB // 4, MIB, PAGE), 40):
            os.pwrite(file := os.open(b / "output", os.O_WRONLY), b"y", at), os.close(file)
            with open(a / "output", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as seen:
                assert seen[at] == ord("y")

    return read_into_a_mapping_while(cluster, a, b, change)


@case("B2401")
def a_direct_read_into_a_mapping_outlives_a_takeover_after_its_own_nodes_write(cluster, a, b):
    def write_and_take_over():
        os.pwrite(file := os.open(a / "output", os.O_WRONLY), b"x", MIB // 4), os.fsync(file)
        os.kill(holder, signal.SIGKILL), (a / "later").mkdir()
        os.close(os.open(a / "output", os.O_RDONLY))

    holder = cluster.status()["ranks"][0]["pid"]
    return read_into_a_mapping_while(cluster, a, b, write_and_take_over)


@case("B44")
@expected_to_fail
def a_direct_read_into_a_mapping_outlives_a_cut_beyond_it(cluster, a, b):
    return read_into_a_mapping_while(cluster, a, b, lambda: os.truncate(b / "output", MIB // 4))
