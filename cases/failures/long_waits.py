"""Long waits say what they were for, and a program that has ended causes none."""

import fcntl
import json
import os
import signal
import subprocess
import sys
import threading
import time

from library.rig import MIB, case, fails

LOCK_AND_EXIT = """
import ctypes, fcntl, os, sys
library, fs = ctypes.CDLL(sys.argv[1]), ctypes.c_void_p()
assert library.rankfs_connect(sys.argv[2].encode(), None, ctypes.byref(fs)) == 0
assert library.rankfs_flock(fs, library.rankfs_open(fs, b"/lock", os.O_RDWR, 0), fcntl.LOCK_EX) == 0
"""

# The second library is linked after ours, so its destructor runs later.
LATE_DESTRUCTOR = "void (*last_words)(void); __attribute__((destructor)) static void end(void) { last_words(); }"
WRITE_AS_IT_EXITS = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
int rankfs_connect(const char *, const char *, void **), rankfs_open(void *, const char *, int, int), rankfs_fsync(void *, int);
long rankfs_write(void *, int, const void *, size_t, long);
extern void (*last_words)(void);
static void *fs;
static int file;
static ssize_t store(void *cookie, const char *bytes, size_t length) {
    return rankfs_write(fs, file, bytes, length, -1) < 0 || rankfs_fsync(fs, file) ? 0 : length;
}
static void destruct(void) { store(NULL, "destructor\n", 11); }
static void *read_for_ever(void *stream) { fgetc(stream); return NULL; }
int main(int count, char **words) {
    int ends[2];
    pthread_t reader;
    if (rankfs_connect(words[1], NULL, &fs) || pipe(ends)) return 1;
    file = rankfs_open(fs, "/log", O_CREAT | O_WRONLY | O_APPEND, 0644);
    pthread_create(&reader, NULL, read_for_ever, fdopen(ends[0], "r"));
    last_words = destruct;
    return fputs("stream\n", fopencookie(NULL, "a", (cookie_io_functions_t){.write = store})) < 0;
}
"""


def appears(words, log):
    until = time.monotonic() + 60
    while words not in log.read_text() and time.monotonic() < until:
        time.sleep(0.05)
    return words in log.read_text()


@case("G2340")
def a_program_that_exits_without_disconnecting_leaves_no_lock(cluster, a, _):
    (a / "lock").touch()
    library = cluster.binary.parent / "librankfs.so"
    subprocess.run([sys.executable, "-c", LOCK_AND_EXIT, library, cluster.folder / "cluster"], check=True)
    until = time.monotonic() + 20
    with open(a / "lock") as file:
        while is_held := fails(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB):
            if time.monotonic() > until:
                break
            time.sleep(0.1)
    return not is_held, f"its lock is still held: {is_held}"


def write_as_a_program_exits(cluster, source, timeout):
    late, program = cluster.folder / "late.so", cluster.folder / "program"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", late], input=LATE_DESTRUCTOR, text=True, check=True)
    build = ["cc", "-o", program, "-xc", "-", "-xnone", cluster.binary.parent / "librankfs.so", late]
    subprocess.run(build, input=source, text=True, check=True)
    libraries = {"LD_LIBRARY_PATH": str(cluster.binary.parent)}
    subprocess.run([program, cluster.folder / "cluster"], env=libraries, timeout=timeout, check=True)


@case("G2340")
def a_programs_last_writes_come_before_its_goodbye(cluster, a, _):
    write_as_a_program_exits(cluster, WRITE_AS_IT_EXITS, timeout=60)
    return (a / "log").read_text() == "destructor\nstream\n", repr((a / "log").read_text())


@case("G630")
def a_slow_call_is_explained_in_its_mounts_log(cluster, a, _):
    for rank in (0, 1):
        (a / f"d{rank}").mkdir()
        assert cluster.run("pin", f"/d{rank}", rank).returncode == 0
    (a / "d1/reference").touch()
    log, place = cluster.folder / "mount.log", cluster.folder / "logged"
    place.mkdir()
    with open(log, "w") as errors:
        cluster.mounts[place] = subprocess.Popen([*cluster.command, "mount", "--foreground", place], stderr=errors)
    while not place.is_mount():
        time.sleep(0.05)
    status = cluster.status()
    # With the monitors stopped too, no standby ends the wait.
    stopped = [it["pid"] for it in status["monitors"]] + [status["ranks"][1]["pid"]]
    for pid in stopped:
        os.kill(pid, signal.SIGSTOP)
    try:
        job = threading.Thread(target=os.rename, args=(place / "d1/reference", place / "d0/staged"))
        job.start()
        time.sleep(3)
    finally:
        for pid in reversed(stopped):
            os.kill(pid, signal.SIGCONT)
    job.join()
    return appears(" s at rank 1; at ", log), log.read_text()[-300:]


@case("G2341")
def top_shows_a_job_that_only_streams(cluster, a, b):
    (a / "reads").write_bytes(os.urandom(8 * MIB))
    loop = "import os, sys; file = os.open(sys.argv[1], os.O_DIRECT)\nwhile True: os.pread(file, 8 << 20, 0)"
    job = subprocess.Popen([sys.executable, "-c", loop, b / "reads"], env={"SLURM_JOB_ID": "101"})
    try:
        for _ in range(20):
            busiest = json.loads(cluster.run("top", "--by", "job", "--json").stdout)["busiest"]
            ours = [it for it in busiest if it["job"] == "101"]
            if ours and ours[0].get("read_bytes_per_s", 0) >= MIB and ours[0]["calls_waiting"] > 0:
                return ours[0]["written_bytes_per_s"] == 0, str(ours)
        return False, str(busiest)
    finally:
        job.kill()
        job.wait()
