"""What reading costs a node in requests, when the file is one that it has had before."""

import os
import subprocess
import time

from page_cache import bytes_answered, counters
from rig import MIB, case


@case("B240")
def extents_outlast_a_close_and_no_change(cluster, a, b):
    """Files are read round the page cache, again, and then after another node has changed one."""

    def read(name):
        file = os.open(a / name, os.O_RDONLY | os.O_DIRECT)
        contents = os.read(file, 100)
        os.close(file)
        return contents.decode()

    names = [str(number) for number in range(200)]
    for name in names:
        (b / name).write_text(name)
    # Until the files count as quiet.
    time.sleep(3)
    assert list(map(read, names * 2)) == names * 2
    before = counters(a)["requests"]
    assert list(map(read, names)) == names
    requests = counters(a)["requests"] - before
    (b / "7").write_text("8")
    return requests < len(names) / 2 and read("7") == "8", f"{requests} requests for {len(names)} files"


@case("B381")
def a_read_only_mount_keeps_pages(cluster, a, b):
    (b / "f").write_bytes(contents := os.urandom(8 * MIB))
    subprocess.run(["mount", "--internal-only", "-o", "remount,ro", a], check=True)
    # The mount learns that it is read-only when it tries to lower a size.
    with open(a / "f", "rb") as file:
        file.read(1)
        os.truncate(b / "f", 4 * MIB)
    time.sleep(3)
    assert (a / "f").read_bytes() == contents[: 4 * MIB]
    before = bytes_answered(cluster, a)
    (a / "f").read_bytes()
    again = bytes_answered(cluster, a) - before
    return again < MIB, f"reading again took {again} bytes from the mount"
