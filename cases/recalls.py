"""A change recalls only the pages that it alters, and no synced store is lost to an old page."""

import mmap
import os

from locks import start
from rig import case, create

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
