"""Writes of two nodes that must keep their order, with no lock."""

import multiprocessing
import os
import time

from library.files import save
from library.network import cut, mend, mount_in_group
from library.processes import end, start
from library.rig import MIB, case, expected_to_fail, staged


@case("B3412")
@expected_to_fail
def a_write_is_dated_after_what_another_node_made_without_it(cluster, a, b):
    """Or `make` takes the report for up to date, for good."""
    with open(a / "sheet", "w") as sheet:
        sheet.write("sample\n"), sheet.flush(), time.sleep(0.2)
        save(b / "report", (b / "sheet").read_bytes())
    is_stale = (b / "report").read_bytes() != (b / "sheet").read_bytes()
    lead = (b / "report").stat().st_mtime - (b / "sheet").stat().st_mtime
    return not is_stale or lead < 0, f"the report is {'stale' if is_stale else 'current'}, and {lead:.2f} s newer"


@case("B3418")
@expected_to_fail
def an_append_of_several_mebibytes_is_not_torn(cluster, a, b):
    def append_lines():
        file = os.open(b / "log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(file, b"\n"), has_begun.set(), time.sleep(0.002)

    record, records, has_begun = b"r" * 4 * MIB, 8, multiprocessing.Event()
    save(a / "log", b"\n")
    other = start(append_lines)
    staged(has_begun.wait(60), "the other node did not append")
    with open(a / "log", "ab", buffering=0) as log:
        for _ in range(records):
            assert log.write(record) == len(record)
    end(other)
    torn = [len(piece) for piece in (b / "log").read_bytes().split(b"\n") if len(piece) % len(record)]
    return not torn, f"{records} appends of 4 MiB left {len(torn)} pieces that are not whole"


@case("A3419")
@expected_to_fail
def a_killed_rerun_that_had_the_file_open_ends_on_top(cluster, a, b):
    """Each attempt is killed while its node is cut off. The first attempt's node is back first."""
    groups = (7001, 7002)
    nodes = [mount_in_group(cluster, str(group), group) for group in groups]
    save(a / "checkpoint", b"nothing yet...")

    def attempt(node, text, pipe):
        file = os.open(node / "checkpoint", os.O_WRONLY)
        os.pwrite(file, b"nothing", 0), os.fsync(file), pipe.send(None), pipe.recv()
        os.pwrite(file, text, 0), pipe.send(None), time.sleep(600)

    def begin(node, text):
        ours, theirs = multiprocessing.Pipe()
        job = start(attempt, node, text, theirs)
        staged(ours.poll(60), "a job could not open the file"), ours.recv()
        return job, ours

    # The rerun opens the file first, as a worker does that waits for its turn.
    second, first = begin(nodes[1], b"second attempt"), begin(nodes[0], b"first attempt.")
    for group, (job, pipe) in zip(groups, (first, second), strict=True):
        pipe.send(None), staged(pipe.poll(20), "a write did not return"), cut(group), end(job)
    for group in groups:
        mend(group), time.sleep(8)
    seen = (b / "checkpoint").read_bytes()
    return seen == b"second attempt", f"the file holds {seen}"
