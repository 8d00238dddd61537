"""Berkeley DB works on one node at a time."""

import ctypes
import errno
import mmap
import os

from library.processes import end, holding
from library.processes import returned_within as within
from library.rig import case, create, expected_to_fail
from library.syscalls import ok_or_message as outcome
from library.waiting import soon

# DB_CREATE, with locks, a log, a cache and transactions.
CREATE_ALL, DB_RECOVER = 0x2701, 0x2


def join_environment(home, flags=0):
    """By Debian's libdb5.3, on x86-64."""
    place_of_open = 1328
    environment = ctypes.c_void_p()
    assert ctypes.CDLL("libdb-5.3.so").db_env_create(ctypes.byref(environment), 0) == 0
    method = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_uint32, ctypes.c_int)
    return method.from_address(environment.value + place_of_open)(environment, bytes(home), CREATE_ALL | flags, 0o644)


@case("B1039")
def berkeley_db_itself_is_refused_within_a_minute(cluster, a, b):
    """It repeats an opening that gives EBUSY a hundred times."""
    holding(lambda: join_environment(a))
    assert within(60, lambda: join_environment(a)) == 0
    said = within(60, lambda: join_environment(b))
    return said == errno.ETXTBSY, f"the second node got: {said}"


@case("B250")
def a_refused_node_cannot_replace_berkeley_dbs_regions(cluster, a, b):
    """These are the calls of DB_RECOVER."""
    holding(lambda: create(a / "__db.001"))
    assert outcome(create, b / "__db.001") != "ok"
    said = outcome(os.unlink, b / "__db.001"), outcome(create, b / "__db.001"), outcome(os.unlink, a / "__db.001")
    is_well = "ok" not in said[:2] and said[2] == "ok"
    return is_well, f"removing the region, making another, and removing it on its own node gave {said}"


@case("B250")
def a_refused_node_cannot_rename_berkeley_dbs_regions_away(cluster, a, b):
    holding(lambda: create(a / "__db.001"))
    said = [outcome(os.rename, node / "__db.001", node / "old") for node in (b, a)]
    return said == [os.strerror(errno.ETXTBSY), "ok"], f"another node and its own got {said}"


@case("B250")
def berkeley_db_recovers_on_another_node_only_after_the_first_has_left(cluster, a, b):
    user = holding(lambda: join_environment(a))
    assert (b / "__db.001").exists()
    meanwhile = within(120, lambda: join_environment(b, DB_RECOVER))
    end(user)
    later = soon(lambda: within(120, lambda: join_environment(b, DB_RECOVER)) == 0, 120)
    return meanwhile not in (0, "waits") and later, f"recovery gave {meanwhile}, and worked later: {later}"


@case("B250")
@expected_to_fail
def an_unknown_program_loses_counts_in_shared_memory(cluster, a, b):
    (a / "counter").write_bytes(b"\0")
    counters = [mmap.mmap(create(node / "counter"), 0) for node in (a, b)]
    for counter in counters * 5:
        counter[0] += 1
    [counter.flush() for counter in counters]
    return (kept := (a / "counter").read_bytes()[0]) == 10, f"{kept} of 10 counts were kept"
