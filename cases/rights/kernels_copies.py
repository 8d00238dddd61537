"""Two options make paths fast by giving the kernel attributes that are not the true ones. No call should show those."""

import ctypes
import os
import stat
import struct

from library.mounts import mount_with
from library.processes import end, start
from library.rig import become, case, expected_to_fail, fails
from library.rights import FRIEND, STRANGER, setfacl
from library.syscalls import LIBC
from library.waiting import soon

EMPTY_PATH, DONT_SYNC, BASIC = 0x1000, 0x4000, 0x7FF


def kernels_group_and_mode(descriptor):
    found = ctypes.create_string_buffer(256)
    assert LIBC.statx(descriptor, b"", EMPTY_PATH | DONT_SYNC, BASIC, found) == 0
    group, mode = struct.unpack_from("<IH", found, 24)
    return group, stat.S_IMODE(mode)


@case("C2681")
@expected_to_fail
def with_hide_groups_a_stat_from_memory_shows_the_true_group(cluster, a, _):
    def pass_through():
        become(STRANGER)
        while True:
            fails(os.stat, node / "dir/inner")

    (a / "dir").mkdir(0o755), (a / "dir/inner").touch()
    node = mount_with(cluster, "node", "hide_groups")
    directory, stranger = os.open(node / "dir", os.O_PATH), start(pass_through)
    is_false = soon(lambda: kernels_group_and_mode(directory)[0] != 0, 15)
    end(stranger)
    return not is_false, f"it showed a group that is not root's: {is_false}"


@case("H3432")
@expected_to_fail
def with_noacl_a_stat_from_memory_shows_the_true_mode(cluster, a, _):
    (a / "file").touch(0o600), setfacl("-m", f"u:{FRIEND}:rw", a / "file")
    file = os.open(mount_with(cluster, "node", "noacl") / "file", os.O_PATH)
    true, shown = stat.S_IMODE(os.fstat(file).st_mode), kernels_group_and_mode(file)[1]
    return shown == true, f"it showed the mode {shown:o} for {true:o}"
