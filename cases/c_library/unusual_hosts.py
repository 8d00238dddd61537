"""The library in programs that use threads, signals, forks, limits and namespaces as POSIX and Linux allow."""

import ctypes
import fcntl
import os
import subprocess
import time

from library.c_library import build_program, connect, run_program
from library.ceph import own_ceph
from library.files import is_free, read, save
from library.processes import in_child
from library.rig import become, case, create, expected_to_fail, on, staged
from library.syscalls import LIBC, checked
from library.waiting import soon

DAEMON = r"""
#include <sys/resource.h>
#include <sys/socket.h>
int main(int, char **words) {
    struct rankfs *fs;
    struct rlimit no_core = {0, 0};
    assert(!setrlimit(RLIMIT_CORE, &no_core) && !rankfs_connect(words[1], 0, &fs) && !rankfs_disconnect(fs));
    if (!fork()) {
        int ends[8][2], lost = 0;
        char record[8];
        closefrom(3), alarm(60);
        for (int n = 0; n < PAIRS; n++) assert(!socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends[n]));
        if (rankfs_connect(words[1], 0, &fs)) _exit(100);
        for (int n = 0; n < PAIRS; n++) for (int end : ends[n]) assert(write(end, "record\n", 7) == 7);
        sleep(2);
        for (int n = 0; n < PAIRS; n++) for (int end : ends[n]) lost += read(end, record, 7) != 7;
        _exit(lost);
    }
    int status;
    wait(&status);
    return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}
"""


@case("C3437")
@expected_to_fail
def a_child_that_has_closed_its_descriptors_can_connect(cluster, *_):
    status = run_program(cluster, f"#define PAIRS 0\n{DAEMON}")
    return status == 0, f"the child ended with status {status}"


@case("C3437")
@expected_to_fail
def the_library_reads_no_socket_that_such_a_child_has_opened(cluster, *_):
    status = run_program(cluster, f"#define PAIRS 8\n{DAEMON}")
    return status == 0, f"{status} of 16 records never arrived" if status <= 16 else f"the child's status was {status}"


LAST_THREAD = r"""
int main(int, char **words) {
    static struct rankfs *fs;
    assert(!rankfs_connect(words[1], 0, &fs));
    std::thread([] { assert(!rankfs_mkdir(fs, "/done", 0755)); }).detach();
    pthread_exit(0);
}
"""


@case("C3421")
@expected_to_fail
def a_program_ends_with_its_last_thread(cluster, a, _):
    program = subprocess.Popen([build_program(cluster, LAST_THREAD), cluster.folder / "cluster"])
    try:
        staged(soon((a / "done").exists), "the program's thread did not do its work")
        has_ended = soon(lambda: program.poll() is not None, 10)
    finally:
        program.kill(), program.wait()
    return has_ended, f"10 s after its last thread the program {'has gone' if has_ended else 'is still there'}"


SMALL_STACK = r"""
#include <sys/resource.h>
static void *work(void *cluster) {
    struct rankfs *fs;
    assert(!rankfs_connect((char *)cluster, 0, &fs) && !rankfs_mkdir(fs, "/done", 0755) && !rankfs_disconnect(fs));
    return 0;
}
int main(int, char **words) {
    pthread_t thread;
    pthread_attr_t small;
    struct rlimit no_core = {0, 0};
    assert(!setrlimit(RLIMIT_CORE, &no_core) && !pthread_attr_init(&small) && !pthread_attr_setstacksize(&small, 32 << 10));
    return pthread_create(&thread, &small, work, words[1]) || pthread_join(thread, 0);
}
"""


@case("C3422")
@expected_to_fail
def a_thread_with_a_small_stack_can_use_the_library(cluster, *_):
    status = run_program(cluster, SMALL_STACK)
    return status == 0, f"with a stack of 32 KiB the program ended with {status}"


JUMPER = r"""
#include <setjmp.h>
#include <signal.h>
#include <sys/file.h>
static sigjmp_buf back;
int main(int, char **words) {
    struct rankfs *fs;
    assert(!rankfs_connect(words[1], 0, &fs));
    int file = rankfs_open(fs, "/lock", O_RDWR, 0);
    signal(SIGALRM, [](int) { siglongjmp(back, 1); });
    if (!sigsetjmp(back, 1)) alarm(2), rankfs_flock(fs, file, LOCK_EX), abort();
    puts("gave up"), fflush(stdout), pause();
}
"""


@case("C3423")
@expected_to_fail
def a_wait_for_a_lock_ends_when_a_handler_jumps_out_of_it(cluster, a, _):
    fcntl.flock(lock := create(a / "lock"), fcntl.LOCK_EX)
    words = [build_program(cluster, JUMPER), cluster.folder / "cluster"]
    program = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
    staged(program.stdout.readline() == "gave up\n", "the program did not wait for the lock")
    fcntl.flock(lock, fcntl.LOCK_UN), time.sleep(3)
    was_free = is_free(a / "lock")
    program.kill()
    return was_free, f"the lock that the program gave up on is {'free' if was_free else 'held'}"


EARLY_FORKS = r"""
static int stuck_children(char *cluster, int pause) {
    struct rankfs *fs;
    int go[2], status, stuck = 0;
    assert(!pipe(go));
    std::thread first([&] { usleep(300), assert(!rankfs_connect(cluster, 0, &fs)); });
    for (int n = 0; n < 16; n++, usleep(pause)) {
        if (fork()) continue;
        close(go[1]), read(go[0], &status, 1);
        std::thread([] { sleep(20), _exit(1); }).detach();
        _exit(rankfs_connect(cluster, 0, &fs) || rankfs_disconnect(fs) ? 2 : 0);
    }
    first.join(), close(go[1]), rankfs_disconnect(fs);
    while (wait(&status) > 0) stuck += WIFEXITED(status) && WEXITSTATUS(status) == 1;
    return stuck;
}
int main(int, char **words) {
    int status = 0;
    time_t end = time(0) + 45;
    for (int n = 0; !status && time(0) < end; n++) {
        if (!fork()) _exit(stuck_children(words[1], n % 4 * 100));
        wait(&status), usleep(200000);
    }
    return WEXITSTATUS(status);
}
"""


@case("C3424")
@expected_to_fail
def a_child_that_is_forked_during_the_first_connection_can_connect(cluster, *_):
    """It is a race, so the program tries for 45 s."""
    stuck = run_program(cluster, EARLY_FORKS)
    return stuck == 0, f"{stuck} of 16 children had not connected after 20 s"


SAME_NUMBER = r"""
template <class Work> static int as_process_1(Work work) {
    int status;
    assert(!unshare(CLONE_NEWPID));
    if (!fork()) _exit(work());
    wait(&status);
    return WEXITSTATUS(status);
}
int main(int, char **words) {
    struct rankfs *fs;
    auto use = [&] { return rankfs_connect(words[1], 0, &fs) || rankfs_disconnect(fs); };
    return as_process_1([&] {
        if (use()) return 2;
        return as_process_1([&] {
            std::thread([] { sleep(20), _exit(1); }).detach();
            return 3 * use();
        });
    });
}
"""


@case("C3425")
@expected_to_fail
def a_child_that_has_its_parents_number_can_connect(cluster, *_):
    status = run_program(cluster, SAME_NUMBER)
    staged(status != 2, "the parent could not connect")
    return status == 0, {0: "the child connected", 1: "the child hung for 20 s"}.get(status, "the child failed")


WRITER = r"""
static char bytes[8 << 20];
int main(int, char **words) {
    struct rankfs *fs;
    if (rankfs_connect(words[1], 0, &fs)) return 1;
    int file = rankfs_open(fs, "/output", O_WRONLY | O_CREAT | O_TRUNC, 0644);
    return rankfs_write(fs, file, bytes, sizeof bytes, -1) < 0 || rankfs_close(fs, file) || rankfs_disconnect(fs);
}
"""


@case("C3426")
@expected_to_fail
@on(own_ceph())
def a_limit_on_address_space_gives_an_error_at_worst(cluster, *_):
    def outcome(limit):
        words = ["bash", "-c", f'ulimit -c 0 {limit} && exec "$@"', "-", program, cluster.folder / "cluster"]
        try:
            done = subprocess.run(words, capture_output=True, timeout=25, check=False)
        except subprocess.TimeoutExpired:
            return "hung"
        return "ended" if done.returncode >= 0 else f"crashed: {done.stderr[:75]}"

    program = build_program(cluster, WRITER)
    seen = {limit: outcome(limit) for limit in ("-v 1048576", "-v 4194304 -s 524288")}
    return set(seen.values()) == {"ended"}, f"by ulimit: {seen}"


NEW_USERS, SET_DUMPABLE = 0x10000000, 4


@case("H3427")
@expected_to_fail
def the_library_in_a_rootless_container_is_not_root(cluster, a, b):
    (a / "bob").mkdir(0o700), save(a / "bob/results"), os.chown(a / "bob", 1002, 1002)
    subprocess.run(["chmod", "-fR", "a+rwX", cluster.folder / "cluster"], check=False)
    # The user may not be allowed into the folder of the build.
    library, _ = connect(cluster)

    def job():
        become(1001), LIBC.prctl(SET_DUMPABLE, 1), checked(LIBC.unshare(NEW_USERS))
        for name, text in ("setgroups", "deny"), ("uid_map", "0 1001 1"), ("gid_map", "0 1001 1"):
            with open(f"/proc/self/{name}", "w") as file:
                file.write(text)
        client = ctypes.c_void_p()
        refusal = library.rankfs_connect(bytes(cluster.folder / "cluster"), None, ctypes.byref(client))
        return refusal or library.rankfs_unlink(client, b"/bob/results") or library.rankfs_disconnect(client)

    result = in_child(job)
    is_there = read(b / "bob/results") is not None
    return is_there, f"removing another user's private file gave {result}, and it {'stays' if is_there else 'has gone'}"
