"""Servers under a limit on their memory."""

import contextlib
import itertools
import resource
import threading
import time
from pathlib import Path

from library.rig import case, staged
from library.servers import daemon, kill

HOLDERS = 8
# It keeps the allocator from reserving a gigabyte at its start.
CAPPED = ["env", "RUST_BACKTRACE=0", "prlimit", "--core=0", "--data=335000000:"]


def starve(pid):
    with contextlib.suppress(OSError, IndexError):
        used = int(Path(f"/proc/{pid}/status").read_text().split("VmData:")[1].split()[0]) << 10
        resource.prlimit(pid, resource.RLIMIT_DATA, (used + (1 << 20), resource.RLIM_INFINITY))


@case("G3318")
def holders_that_run_out_of_memory_accuse_no_request(cluster, a, _):
    """Two such accusations would get a job's requests refused. Each holder in turn is allowed no more than it has."""
    status, logs, errors, is_over = cluster.status(), [], [], threading.Event()
    servers, running = status["ranks"] + status["standbys"], {}
    kill([it["pid"] for it in servers])

    def work(job):
        try:
            for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
                (a / f"{job}.{number}").symlink_to("x" * 4000)
        except OSError as error:
            errors.append(error)

    def start_missing(before):
        for it in servers:
            if it["server"] not in running or running[it["server"]].poll() is not None:
                logs.append(cluster.folder / f"{len(logs)}.log")
                with logs[-1].open("w") as log:
                    words = ["server", "--name", it["server"], "--listen", it["address"]]
                    running[it["server"]] = daemon(cluster, *words, before=before, stderr=log)

    def last_words():
        """Of each server, from its failed allocation on."""
        return [words for log in logs if (words := log.read_text().partition("memory allocation of")[2])]

    jobs = [threading.Thread(target=work, args=[job]) for job in range(3)]
    for job in jobs:
        job.start()
    starved, deadline = set(), time.monotonic() + 60
    while len(last_words()) < HOLDERS and not errors and time.monotonic() < deadline:
        start_missing(CAPPED), time.sleep(0.3)
        rank = cluster.status()["ranks"][0]
        if rank["phase"] == "active" and rank["pid"] not in starved:
            starved.add(rank["pid"]), starve(rank["pid"])
    is_over.set()
    for server in running.values():
        server.kill(), server.wait()
    start_missing([])
    for job in jobs:
        job.join()
    accused = sum("is stuck in" in words for words in last_words())
    staged(errors or len(last_words()) >= 3, "too few holders ran out of memory")
    return not errors and not accused, f"{accused} of {len(last_words())} accused a task; the jobs' errors: {errors}"
