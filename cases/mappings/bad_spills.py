"""The local disk that has the copies of a large mapping's pages is stalled, full or wrong."""

import mmap
import multiprocessing
import os
import time

from library.files import save
from library.limits import SPILLS, map_and_spill, mount_with_a_disk, write_ones
from library.processes import end, start, within
from library.rig import MIB, become, case, create, staged
from library.waiting import soon


@case("A3104")
def stores_outlast_writes_that_the_local_disk_has_dropped(cluster, _, b):
    """The dropped copies read as zeros, so a store of zeros would look like none."""
    (node, fault), has_read = mount_with_a_disk(cluster), multiprocessing.Event()
    write_ones(b / "table", SPILLS), fault.symlink_to("drop")

    def job():
        mapping = map_and_spill(cluster, node, create(node / "table"))
        has_read.set(), soon(lambda: not fault.is_symlink())
        mapping[:MIB] = bytes(MIB)
        mapping.flush()

    storer = start(job)
    assert has_read.wait(300)
    fault.unlink(), storer.join(300)
    lost = os.pread(os.open(b / "table", os.O_RDONLY), MIB, 0).count(1)
    return (storer.exitcode, lost) == (0, 0), f"the job ended with {storer.exitcode}, and {lost} stores were lost"


@case("B3105")
def a_stalled_local_disk_holds_up_only_the_job_that_needs_it(cluster, _, b):
    (node, fault), (ours, theirs) = mount_with_a_disk(cluster), multiprocessing.Pipe()
    write_ones(b / "table", SPILLS)

    def job():
        mapping = map_and_spill(cluster, node, create(node / "table"))
        time.sleep(1), theirs.send(None), theirs.recv()
        mapping[7] = 2
        mapping.flush()

    storer = start(job)
    assert ours.poll(300)
    fault.symlink_to("stall"), ours.send(None), storer.join(2)
    saved, has_waited = within(20, save, node / "other"), storer.is_alive()
    fault.unlink(), storer.join(120)
    staged(has_waited, "the store did not need the disk")
    stored = os.pread(os.open(b / "table", os.O_RDONLY), 1, 7)
    return (saved, stored) == ("worked", b"\2"), f"another job's save {saved}, and the store gave {stored}"


@case("B3106")
def a_full_local_disk_holds_up_no_other_user(cluster, _, b):
    """The other user's pages make the mapper's old, and those cannot be spilled."""
    node, place = mount_with_a_disk(cluster, "4m")[0], multiprocessing.RawValue("q")
    write_ones(b / "table", 450 * MIB), b.chmod(0o777), (b / "table").chmod(0o666)

    def map_it():
        become(5001)
        mapping = mmap.mmap(create(node / "table"), 0)
        for place.value in range(0, len(mapping), mmap.PAGESIZE):
            mapping[place.value]

    def write():
        become(5002)
        file = create(node / "output")
        return sum(os.write(file, b"x" * MIB) for _ in range(200)) // MIB

    mapper = start(map_it)
    # It comes to wait somewhere between 370 and 390 MiB.
    assert soon(lambda: place.value > SPILLS, 300)
    time.sleep(1)
    written, waits = within(120, write), mapper.is_alive()
    end(mapper)
    staged(waits, "the mapper found room")
    return written == 200, f"of another user's 200 MiB, {written} were written"
