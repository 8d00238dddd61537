"""What is left of Berkeley DB's troubles between nodes."""

import ctypes
import os

from handovers import holding
from locks import outcome, within
from rig import by_hand, case, create, expected_to_fail


def join_environment(home):
    """By Debian's libdb5.3, on x86-64."""
    place_of_open, create_with_a_cache = 1328, 0x401
    environment = ctypes.c_void_p()
    assert ctypes.CDLL("libdb-5.3.so").db_env_create(ctypes.byref(environment), 0) == 0
    method = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_uint32, ctypes.c_int)
    return method.from_address(environment.value + place_of_open)(environment, bytes(home), create_with_a_cache, 0o644)


@case("B1039")
@expected_to_fail
@by_hand
def berkeley_db_itself_is_refused_within_a_minute(cluster, a, b):
    """It repeats an opening that gives EBUSY a hundred times."""
    holding(lambda: join_environment(a))
    assert within(60, lambda: join_environment(a)) == 0
    said = within(60, lambda: join_environment(b))
    return said != "waits", f"the second node got: {said}"


@case("B250")
@expected_to_fail
def a_refused_node_cannot_replace_berkeley_dbs_regions(cluster, a, b):
    """These are the calls of DB_RECOVER."""
    holding(lambda: create(a / "__db.001"))
    assert outcome(create, b / "__db.001") != "ok"
    said = outcome(os.unlink, b / "__db.001"), outcome(create, b / "__db.001")
    return said[1] != "ok", f"removing the region and making another gave {said}"
