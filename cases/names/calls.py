"""Where a system call differs from a local disk, on which all of these pass."""

import fcntl, stat

from library.processes import in_child
from library.rig import *


@case("C14")
@expected_to_fail
def directory_flock_is_local(cluster, a, b):
    (a / "d").mkdir()
    refused = [fails(fcntl.flock, os.open(at / "d", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB) for at in (a, b)]
    return refused == [False, True], f"{refused.count(False)} mounts hold an exclusive flock on one directory"


@case("H7")
def dots_need_no_search(cluster, a, b):
    (a / "closed").mkdir(0o700)
    (a / "f").write_text("x")
    passed = in_child(
        lambda: become(7001) or [path for path in ("closed/.", "closed/../f") if not fails(os.stat, f"{a}/{path}")]
    )
    return not passed, f"a stranger got through root's 0700 directory by {passed}"


@case("C15")
def rename_sees_an_old_ancestor(cluster, a, b):
    (a / "outer/inner").mkdir(parents=True)
    inner = os.open(a / "outer/inner", os.O_RDONLY)
    (b / "outer/inner").rename(b / "inner")
    try:
        os.rename(a / "outer", "outer", dst_dir_fd=inner)
    except OSError as error:
        return False, f"moving a directory into its former child gave: {error.strerror}"
    return True, "the rename worked"
