"""The clock runs on while a mount is paused, and what it has ended by then must not be needed."""

import signal
import threading
import time

from library.files import save
from library.mounts import mount_briefly_without_threads
from library.rig import case
from library.waiting import soon


@case("G2053")
def a_mount_survives_a_pause_that_ends_at_the_limit_on_threads(cluster, _a, _b):
    def pause():
        assert soon(node.is_mount)
        time.sleep(1), cluster.mounts[node].send_signal(signal.SIGSTOP)
        soon((cluster.folder / "limit").exists), cluster.mounts[node].send_signal(signal.SIGCONT)

    node = cluster.folder / "c"
    threading.Thread(target=pause).start()
    seen = mount_briefly_without_threads(cluster, lambda c: (time.sleep(3), save(c / "file"))[1])
    return seen == "worked", f"a write and an fsync: {seen}"
