"""The order of those who wait for a lock, while their rank's server is silent."""

import fcntl
import os
import signal
import threading
import time

from library.rig import by_hand, case, create, expected_to_fail


def order_of_service(silent, mounts, name, pause):
    """One waiter on each mount joins the queue. The lock is then given up while the `silent` process is stopped."""
    served = []

    def wait(place):
        fcntl.flock(file := create(mounts[place] / name), fcntl.LOCK_EX)
        served.append(place)
        time.sleep(0.1)
        fcntl.flock(file, fcntl.LOCK_UN)

    fcntl.flock(held := create(mounts[-1] / name), fcntl.LOCK_EX)
    waiters = [threading.Thread(target=wait, args=[place]) for place in range(len(mounts))]
    for waiter in waiters:
        waiter.start()
        time.sleep(0.3)
    process = os.pidfd_open(silent)
    signal.pidfd_send_signal(process, signal.SIGSTOP)
    (waker := threading.Timer(pause, signal.pidfd_send_signal, [process, signal.SIGCONT])).start()
    fcntl.flock(held, fcntl.LOCK_UN)
    for thread in [*waiters, waker]:
        thread.join()
    assert len(served) == len(mounts), "a waiter did not get the lock"
    return served


@case("C651")
@by_hand
def waiters_keep_their_order_while_the_holder_is_silent(cluster, a, b):
    mounts = [a, b, cluster.mount("c"), cluster.mount("d")]
    # The server keeps its rank through the shorter pause, and loses it in the longer.
    for turn, pause in enumerate([0.8, 2.5] * 8):
        holder = cluster.status()["ranks"][0]["pid"]
        if (served := order_of_service(holder, mounts, str(turn), pause)) != sorted(served):
            return False, f"after {pause} s of silence they were served as {served}"
        time.sleep(1)
    return True, "they were always served in order"


@case("C651")
@expected_to_fail
def a_paused_waiter_keeps_its_turn(cluster, a, b):
    served = order_of_service(cluster.mounts[a].pid, [a, b], "lock", 3)
    return served == [0, 1], f"they were served as {served}"
