"""Root's writes clear set-id bits if it lacks `CAP_FSETID`."""

import subprocess
import time

from library.namespaces import like_a_disk
from library.rig import case
from library.users import shell


def rights(path):
    found = path.stat()
    return oct(found.st_mode), found.st_uid, found.st_gid


@case("H1412")
def a_write_by_root_without_its_capability_clears_set_id_bits(cluster, a, _):
    def work(top):
        shell(top, "echo a | tee one two three; chmod 6755 one two three; echo b >> three")
        shell(top, "setpriv --bounding-set -fsetid sh -c 'echo b >> one; truncate -s 1 two'")
        return [rights(top / name) for name in ("one", "two", "three")]

    return like_a_disk(cluster, a, work)


@case("H1416")
def clearing_set_id_bits_undoes_no_other_nodes_chmod(cluster, a, b):
    """Whichever comes first, the mode must end as 600. The pauses only vary that."""
    (a / "tool").write_text("x")
    writer = f"exec 3<> {a}/tool; while read; do echo >&3; echo; done"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    job, modes = subprocess.Popen(["setpriv", "--bounding-set", "-fsetid", "bash", "-c", writer], **pipes), set()
    for turn in range(200):
        (b / "tool").chmod(0o4755), (a / "tool").stat()
        job.stdin.write(b"\n"), time.sleep(turn % 10 / 10_000)
        (b / "tool").chmod(0o600), job.stdout.readline()
        modes.add(oct((b / "tool").stat().st_mode & 0o7777))
    job.kill()
    return modes == {"0o600"}, modes
