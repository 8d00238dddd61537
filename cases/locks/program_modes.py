"""A program's hidden locks follow its use, whatever becomes of its mode meanwhile."""

import os
from pathlib import Path

from library.rig import case, expected_to_fail
from library.running import install, is_unharmed, open_to_write, start
from library.syscalls import done_or_error
from library.waiting import soon


def synced_but_still_open(path):
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(file, Path("/bin/cat").read_bytes())
    os.fsync(file)
    return file


def try_to_start(path):
    return done_or_error(lambda: start(path).communicate())


@case("C3023")
def a_program_that_its_writer_makes_executable_starts_only_once_it_is_closed(_, a, b):
    file = synced_but_still_open(a / "cat")
    os.fchmod(file, 0o755)
    while_open = try_to_start(b / "cat")
    os.write(file, b"the rest")
    os.close(file)
    seen = while_open, try_to_start(b / "cat")
    return seen == ("ETXTBSY", "done"), seen


@case("C3023")
def a_running_program_that_has_lost_its_execute_bits_cannot_be_written(cluster, a, b):
    install(a / "cat")
    job = start(b / "cat")
    (a / "cat").chmod(0o644)
    seen = open_to_write(a / "cat"), open_to_write(cluster.mount("c") / "cat"), is_unharmed(job)
    is_free = soon(lambda: open_to_write(a / "cat") == "done")
    return seen == ("ETXTBSY", "ETXTBSY", True) and is_free, f"{seen}; it can be written once it has ended: {is_free}"


@case("C3023")
@expected_to_fail
def a_program_that_another_node_makes_executable_does_not_start_beside_its_writer(_, a, b):
    file = synced_but_still_open(a / "cat")
    (b / "cat").chmod(0o755)
    seen = try_to_start(b / "cat")
    os.close(file)
    return seen == "ETXTBSY", seen
