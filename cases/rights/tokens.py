"""What a confined credential keeps of the files that it could open, beside a confined program on a local disk."""

import subprocess
import sys

from library.commands import issue
from library.mounts import local_disk, mount_with
from library.rig import case, sync

HOARDER = """
import os, sys
os.chroot(sys.argv[1]); os.chdir('/'); os.setuid(1234)
kept = [os.open(name, os.O_RDWR) for name in os.listdir('/')]
os.pwrite(kept[0], b'before ', 0)
print(flush=True); input()
os.pwrite(kept[0], b'after', 7); os.fsync(kept[0])
"""


def after_a_move(inside, top):
    """A program that sees only `inside`, which is `top/lab`, opens all that it finds. Root moves a file away, and closes
    it to everybody. Returns how the program ended, and what is then in the file."""
    with subprocess.Popen(
        [sys.executable, "-c", HOARDER, inside], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as job:
        assert job.stdout.readline()
        moved = (top / "lab/file").rename(top / "moved")
        moved.chmod(0o600)
        job.communicate(b"\n", timeout=60)
    return job.returncode, moved.read_bytes()


@case("H23")
def a_file_that_was_opened_stays_writable_outside_the_path_as_on_a_local_disk(cluster, a, b):
    local = local_disk(cluster)
    for top in (local, a):
        (top / "lab").mkdir()
        (top / "lab/file").write_bytes(b"." * 12)
        (top / "lab/file").chmod(0o666)
        sync(top / "lab/file")
    issue(cluster, "lab", "--path", "/lab")
    seen = after_a_move(local / "lab", local), after_a_move(mount_with(cluster, "lab-mount", "credential=lab"), a)
    return seen == ((0, b"before after"),) * 2, f"the local disk and the mount give {seen}"
