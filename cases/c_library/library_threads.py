"""The C library in programs with threads and children."""

import os
import signal
import time

from library.c_library import CONNECT_WITHOUT_CEPH, run_program
from library.ceph import own_ceph
from library.rig import case, on, sync
from library.servers import servers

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

FORKS_WHILE_CONNECTING = (
    CONNECT_WITHOUT_CEPH
    + r"""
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
    assert(connect_without_ceph(words[1], &fs) == 0);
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
)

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

CLOSES_AT_EXIT = r"""
#include <signal.h>
#include <sys/file.h>
#include <sys/time.h>
static struct rankfs *fs;
static int out;
int main(int, char **words) {
    for (int n = 0, status; n < 8; n++) {
        if (fork()) {
            if (wait(&status), status) return 1;
            continue;
        }
        alarm(60);
        assert(rankfs_connect(words[1], 0, &fs) == 0 && (out = rankfs_open(fs, "/out", O_WRONLY | O_CREAT, 0644)) >= 0);
        atexit([] { _exit(rankfs_close(fs, out) || rankfs_disconnect(fs)); }), signal(SIGTERM, [](int) { exit(1); });
        std::thread([thread = pthread_self()] { usleep(100000), pthread_kill(thread, SIGTERM), pause(); }).detach();
        for (;;) assert(!rankfs_flock(fs, out, LOCK_EX) && rankfs_write(fs, out, "line", 4, -1) == 4 && !rankfs_flock(fs, out, LOCK_UN));
    }
}
"""

SYNCS_IN_MANY_HANDLERS = r"""
#include <signal.h>
static struct rankfs *fs;
static int out;
static volatile int signals;
int main(int, char **words) {
    alarm(150);
    assert(rankfs_connect(words[1], 0, &fs) == 0 && (out = rankfs_open(fs, "/out", O_WRONLY | O_CREAT, 0644)) >= 0);
    signal(SIGUSR1, [](int) { assert(rankfs_has_stopped(fs) == 0 && (signals % 100 || rankfs_fsync(fs, out) == 0)), signals = signals + 1; });
    std::thread([thread = pthread_self()] {
        for (;;) {
            int before = signals;
            pthread_kill(thread, SIGUSR1);
            do usleep(50 + before * 7919 % 300); while (signals == before);
        }
    }).detach();
    while (signals < 4000) assert(rankfs_write(fs, out, "line", 4, 0) == 4);
    _exit(0);
}
"""

BLOCKS_A_SIGNAL_IN_A_CHILD = r"""
#include <signal.h>
int main(int, char **words) {
    struct rankfs *fs;
    int status;
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    if (!fork()) {
        assert(rankfs_disconnect(fs) == -ENOTCONN && rankfs_connect(words[1], 0, &fs) == 0);
        sigset_t term;
        sigemptyset(&term), sigaddset(&term, SIGTERM), sigprocmask(SIG_BLOCK, &term, 0);
        kill(getpid(), SIGTERM), usleep(100000);
        _exit(sigwait(&term, &status) || rankfs_disconnect(fs));
    }
    wait(&status);
    return rankfs_disconnect(fs) || status;
}
"""

WAITS_FOR_A_PAUSED_HOLDER = r"""
#include <signal.h>
int main(int, char **words) {
    struct rankfs *fs;
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    for (pid_t server : {SERVERS}) kill(server, SIGSTOP);
    alarm(1);
    return rankfs_mkdir(fs, "/made", 0755) || rankfs_sync(fs);
}
"""

LIMITS_ITS_WAIT_FOR_A_LOCK = r"""
#include <signal.h>
#include <sys/file.h>
static struct rankfs *fs;
static int held;
static int wait_through(int file, int flags, void (*handler)(int)) {
    struct sigaction action = {};
    action.sa_handler = handler, action.sa_flags = flags, sigaction(SIGUSR1, &action, 0);
    // Linux gives a signal for the process to its first thread, unless that blocks it.
    std::thread([] { sleep(3), kill(getpid(), SIGUSR1); }).detach();
    return rankfs_flock(fs, file, LOCK_EX);
}
int main(int, char **words) {
    alarm(60);
    assert(rankfs_connect(words[1], 0, &fs) == 0);
    held = rankfs_open(fs, "/lock", O_RDWR | O_CREAT, 0644);
    int file = rankfs_open(fs, "/lock", O_RDWR, 0);
    assert(rankfs_flock(fs, held, LOCK_EX) == 0 && wait_through(file, 0, [](int) {}) == -EINTR);
    return -wait_through(file, SA_RESTART, [](int) { usleep(300000), assert(rankfs_close(fs, held) == 0); });
}
"""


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


@case("C2201")
def a_program_that_is_terminated_in_flock_can_close_its_file(cluster, a, b):
    status = run_program(cluster, CLOSES_AT_EXIT)
    return status == 0, f"it ended with {status}"


@case("C2201")
def a_handler_can_call_wherever_its_signal_lands(cluster, a, b):
    status = run_program(cluster, SYNCS_IN_MANY_HANDLERS)
    return status == 0, f"it ended with {status}"


@case("C2201")
def a_signal_with_no_handler_ends_a_program_that_waits(cluster, a, b):
    pids = servers(cluster)
    try:
        status = run_program(cluster, WAITS_FOR_A_PAUSED_HOLDER.replace("SERVERS", ", ".join(map(str, pids))))
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    return status == -signal.SIGALRM, f"it ended with {status}"


@case("C2202")
def a_child_that_has_dropped_its_parents_client_can_block_a_signal(cluster, a, b):
    status = run_program(cluster, BLOCKS_A_SIGNAL_IN_A_CHILD)
    return status == 0, f"it ended with {status}"


@case("C2203")
def a_signal_ends_the_librarys_wait_for_a_lock_unless_it_restarts_calls(cluster, a, b):
    status = run_program(cluster, LIMITS_ITS_WAIT_FOR_A_LOCK)
    return status == 0, f"it ended with {status}"
