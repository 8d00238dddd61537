"""A file with no name may be purged before its maker has heard that it was made."""

import collections
import multiprocessing
import os
import signal
import subprocess
import time

from library.rig import case, staged, sync


def make_scratch_file(directory, go, told):
    go.wait()
    try:
        os.close(os.open(directory, os.O_TMPFILE | os.O_RDWR))
        told.put("no error")
    except OSError as error:
        told.put(error.strerror)


def cutting_off(cluster, mount):
    """Its present connections lose all packets, both ways, and no new one can be made to a holder."""
    lines = subprocess.getoutput("ss -tnpH").splitlines()
    own = ",".join(
        {line.split()[3].rpartition(":")[2] for line in lines if f"pid={cluster.mounts[mount].pid}," in line}
    )
    holders = ",".join(it["address"].split(":")[1] for it in cluster.status()["ranks"])
    rules = f"tcp sport {{{own}}} drop\ntcp dport {{{own}}} drop\ntcp dport {{{holders}}} tcp flags syn drop\n"
    return f"table ip cut {{\nchain out {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"


def inodes(cluster):
    return cluster.status()["ranks"][0]["status"]["counters"]["inodes"]


def cut_amid_opens(cluster, a):
    """What the opens gave, unless the cut came before they had reached the rank."""
    go, told = multiprocessing.Event(), multiprocessing.Queue()
    jobs = [multiprocessing.Process(target=make_scratch_file, args=[a / "d", go, told]) for _ in range(8)]
    [job.start() for job in jobs]
    holder, before = cluster.status()["ranks"][0]["pid"], inodes(cluster)
    (a / "d" / os.urandom(4).hex()).touch(), sync(a / "d")
    os.listdir(a), os.listdir(a / "d"), os.stat(a / "d"), (a / "d/absent").exists()
    table = cutting_off(cluster, a)
    # The holder's short pause only makes sure that the cut falls between request and answer.
    os.kill(holder, signal.SIGSTOP), go.set(), time.sleep(0.3)
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True), os.kill(holder, signal.SIGCONT)
    time.sleep(2)
    if is_staged := inodes(cluster) >= before + len(jobs):
        time.sleep(18)
    subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
    seen = collections.Counter(told.get() for _ in jobs)
    return seen if is_staged else None


@case("C1754")
def a_cut_off_node_still_gets_its_tmpfile(cluster, a, b):
    (a / "d").mkdir()
    seen = next(filter(None, (cut_amid_opens(cluster, a) for _ in range(10))), None)
    staged(seen is not None, "the cut never fell between the requests and their answers")
    return set(seen) == {"no error"}, f"open(O_TMPFILE) gave {dict(seen)}"
