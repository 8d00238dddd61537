"""A job ends while somebody is reading its memory in /proc, and so keeps its mappings alive for a while."""

import contextlib
import fcntl
import mmap
import subprocess

from library.rig import MIB, case, create, expected_to_fail, needs_an_old_kernel

# A process that shares the address space stands in for the reader, and keeps it until its input ends. The job's first argument says how it ends.
JOB = r"""
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static char stack[1 << 16], go;
static int keep_the_memory(void *ready) {
    setsid(), close(1), write(((int *)ready)[1], "", 1), read(0, &go, 1);
    return 0;
}
static void be_watched(void) {
    int ready[2];
    assert(!pipe(ready) && clone(keep_the_memory, stack + sizeof stack, CLONE_VM | CLONE_PARENT, ready) > 0);
    read(ready[0], &go, 1);
}
int main(int count, char **words) {
    int file = open(words[2], O_RDWR), length = atoi(words[3]);
    char *bytes = mmap(0, length, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    assert(bytes != MAP_FAILED && !close(file));
    if (strstr(words[1], "forks") && fork()) return wait(0), puts(""), fflush(stdout), read(0, &go, 1), 0;
    if (strstr(words[1], "watched")) be_watched();
    if (strstr(words[1], "locks")) assert(!lockf(open(words[4], O_RDWR | O_CREAT, 0644), F_LOCK, 0));
    memset(bytes, 'k', length);
    if (strstr(words[1], "killed")) raise(SIGKILL);
}
"""


@contextlib.contextmanager
def job_that_has_ended(cluster, node, how, length=MIB):
    """Its memory is kept until the block ends."""
    subprocess.run(["cc", "-w", "-xc", "-", "-o", program := cluster.folder / "job"], input=JOB, text=True, check=True)
    (node / "output").write_bytes(bytes(length))
    words = [program, how, node / "output", str(length), node / "lock"]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() if "forks" in how else job.wait() <= 0
        yield


def rerun_on(node, length):
    with open(node / "output", "r+b") as file, mmap.mmap(file.fileno(), length) as part:
        part[:] = b"r" * length
        part.flush()


def undone_by_a_killed_job(cluster, a, b, how, length):
    with job_that_has_ended(cluster, a, how, length):
        rerun_on(b, length)
    subprocess.run(["sync", "-f", a], check=True)
    undone = (b / "output").read_bytes().count(b"k")
    return not undone, f"{undone} of the rerun's bytes are the killed job's"


@case("A3117")
def done_comes_after_the_stores_of_a_job_that_was_watched(cluster, a, b):
    with job_that_has_ended(cluster, a, "watched"):
        (a / "done").touch()
        missing = MIB - (b / "output").read_bytes().count(b"k")
    return not missing, f"beside `done`, another node missed {missing} bytes"


@case("A3117")
def a_watched_workers_lock_passes_its_stores_on(cluster, a, b):
    with job_that_has_ended(cluster, a, "forks locks watched"):
        fcntl.lockf(create(b / "lock"), fcntl.LOCK_EX)
        missing = MIB - (b / "output").read_bytes().count(b"k")
    return not missing, f"the lock's next holder missed {missing} bytes"


@case("A3118")
@expected_to_fail
def a_watched_jobs_stores_go_beneath_its_reruns(cluster, a, b):
    """Writing so many back takes longer than the rerun's commit can be kept waiting."""
    return undone_by_a_killed_job(cluster, a, b, "watched killed", 64 * MIB)


@case("A3118")
@expected_to_fail
@needs_an_old_kernel
def a_killed_workers_stores_go_beneath_its_reruns(cluster, a, b):
    return undone_by_a_killed_job(cluster, a, b, "forks killed", MIB)
