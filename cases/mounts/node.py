"""The mount and the C library on a compute node: locks, containers, killed jobs, and users who share a mount."""

import ctypes, fcntl, mmap, signal, struct, threading

from library.rig import *

libc = ctypes.CDLL(None, use_errno=True)


@case("H13")
def rename_elsewhere_strips_a_container(cluster, a, b):
    """A container has a read-only bind inside its work directory. Another node renames that, and the old name is looked up here."""
    (a / "job/ref").mkdir(parents=True), (a / "job/ref/f").write_text("kept")
    script = f"mount -o bind,ro {a}/job/ref {a}/job/ref && cd {a}/job && mv {b}/job {b}/moved; ls {a}/job; printf changed > ref/f; readlink /proc/self/cwd"
    said = subprocess.run(["unshare", "-m", "sh", "-c", script], capture_output=True, text=True)
    now = (b / "moved/ref/f").read_text()
    return (
        now == "kept",
        f"the file under the read-only bind holds {now!r}, and the working directory is {Path(said.stdout.strip()).name!r}",
    )
