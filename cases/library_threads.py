"""The C library in programs with threads and children."""

import subprocess
import time
from pathlib import Path

from outages import own_ceph
from rig import case, on, sync

HEADER = Path(__file__).resolve().parent.parent / "include/rankfs.h"
INCLUDES = ["assert.h", "fcntl.h", "unistd.h", "sys/wait.h", "thread", "filesystem", "fstream", HEADER]

CLOSES_IN_A_DESTRUCTOR = r"""
static struct rankfs *fs;
struct Output {
    int file = rankfs_open(fs, "/out", O_WRONLY, 0);
    ~Output() { assert(rankfs_close(fs, file) == 0); }
};
int main(int, char **words) {
    struct stat seen;
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    // So that the thread's first call is answered from the cache.
    for (int n = 0; n < 5; n++) assert(rankfs_stat(fs, "/out", &seen) == 0), usleep(50000);
    std::thread([] {
        thread_local Output output;
        assert(rankfs_write(fs, output.file, "results", 7, 0) == 7);
        assert(rankfs_mkdir(fs, "/other", 0755) == 0);
    }).join();
    return -rankfs_disconnect(fs);
}
"""

FORKS_WHILE_CONNECTING = r"""
static struct rankfs *fs;
static char bytes[1 << 20];
static int save(struct rankfs *fs, const char *path) {
    int file = rankfs_open(fs, path, O_WRONLY | O_CREAT, 0644);
    return rankfs_write(fs, file, bytes, sizeof bytes, 0) < 0 || rankfs_fsync(fs, file) || rankfs_close(fs, file);
}
static bool librados_is_starting() {
    for (auto &task : std::filesystem::directory_iterator("/proc/self/task")) {
        std::string name;
        if (std::ifstream(task.path() / "comm") >> name && name == "ms_dispatch") return true;
    }
    return false;
}
int main(int, char **words) {
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    std::thread other([] { assert(!save(fs, "/parent")); });
    while (!librados_is_starting()) usleep(100);
    if (!fork()) {
        alarm(90);
        struct rankfs *own;
        _exit(rankfs_connect(words[1], 0, &own) || save(own, "/child") || rankfs_disconnect(own));
    }
    int status;
    other.join(), wait(&status);
    return rankfs_disconnect(fs) || status;
}
"""

BLOCKS_A_SIGNAL = r"""
#include <signal.h>
static char bytes[1 << 20];
int main(int, char **words) {
    struct rankfs *fs;
    struct statvfs space;
    assert(rankfs_connect(words[1], 0, &fs) == 0 && rankfs_statfs(fs, &space) == 0);
    int file = rankfs_open(fs, "/out", O_WRONLY | O_CREAT, 0644), taken;
    assert(rankfs_write(fs, file, bytes, sizeof bytes, 0) > 0 && rankfs_fsync(fs, file) == 0);
    sigset_t term;
    sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0);
    kill(getpid(), SIGTERM), usleep(100000);
    return sigwait(&term, &taken) || rankfs_disconnect(fs);
}
"""

CANCELS_A_THREAD = r"""
#include <sys/file.h>
static struct rankfs *fs;
static int lock() {
    int file = rankfs_open(fs, "/lock", O_RDWR | O_CREAT, 0644);
    assert(rankfs_flock(fs, file, LOCK_EX) == 0);
    return file;
}
static void *wait_for_it(void *) {
    lock(), pause();
    return 0;
}
int main(int, char **words) {
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    int file = lock();
    pthread_t waiter;
    pthread_create(&waiter, 0, wait_for_it, 0), usleep(300000), pthread_cancel(waiter), usleep(300000);
    return rankfs_close(fs, file) || pthread_join(waiter, 0) || rankfs_disconnect(fs);
}
"""

SYNCS_IN_A_HANDLER = r"""
#include <signal.h>
#include <sys/file.h>
static struct rankfs *fs;
static int out;
int main(int, char **words) {
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    out = rankfs_open(fs, "/out", O_RDWR | O_CREAT, 0644);
    assert(rankfs_flock(fs, out, LOCK_EX) == 0 && rankfs_write(fs, out, "results", 7, 0) == 7);
    signal(SIGALRM, [](int) { _exit(-rankfs_fsync(fs, out)); }), alarm(1);
    return 1 + rankfs_flock(fs, rankfs_open(fs, "/out", O_RDWR, 0), LOCK_EX);
}
"""


def run_program(cluster, source):
    path, folder = cluster.folder / "program", cluster.binary.parent
    words = ["g++", "-pthread", "-xc++", "-", "-o", path, f"-L{folder}", "-lrankfs", f"-Wl,-rpath,{folder}"]
    subprocess.run(words, input="".join(f'#include "{it}"\n' for it in INCLUDES) + source, text=True, check=True)
    return subprocess.run([path, cluster.folder / "cluster"], timeout=200, cwd=cluster.folder, check=False).returncode


@case("C1517")
def a_threads_destructor_can_close_its_file(cluster, a, b):
    (a / "out").touch()
    sync(a)
    time.sleep(2.5)  # Until the mount's intent has ended, nobody else may cache the name.
    status = run_program(cluster, CLOSES_IN_A_DESTRUCTOR)
    return (status, held := (b / "out").read_bytes()) == (0, b"results"), f"it ended with {status}, and left {held}"


@case("C1518")
@on(own_ceph())
def a_child_that_is_forked_during_a_first_write_can_connect(cluster, a, b):
    status = run_program(cluster, FORKS_WHILE_CONNECTING)
    return status == 0, f"it ended with {status}"


@case("C1905")
def the_librarys_threads_take_no_signal_that_the_program_has_blocked(cluster, a, b):
    status = run_program(cluster, BLOCKS_A_SIGNAL)
    return status == 0, f"it ended with {status}"


@case("C1905")
def a_thread_that_is_cancelled_in_a_call_ends_after_it(cluster, a, b):
    status = run_program(cluster, CANCELS_A_THREAD)
    return status == 0, f"it ended with {status}"


@case("C1907")
def a_signals_handler_can_sync_while_its_thread_waits_in_a_call(cluster, a, b):
    status = run_program(cluster, SYNCS_IN_A_HANDLER)
    return status == 0 and (b / "out").read_bytes() == b"results", f"it ended with {status}"
