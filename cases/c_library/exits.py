"""On RADOS, a program of the C library can exit at any moment, even if it has yet to start librados."""

from library.c_library import CONNECT_WITHOUT_CEPH, run_program
from library.ceph import own_ceph
from library.rig import MIB, by_hand, case, expected_to_fail, on

COMMON = (
    CONNECT_WITHOUT_CEPH
    + r"""
#include <dlfcn.h>
static struct rankfs *fs;
static int file;
static char bytes[1 << 20];
static void begin(const char *cluster) {
    alarm(60);
    assert(connect_without_ceph(cluster, &fs) == 0);
    file = rankfs_open(fs, "/out", O_WRONLY | O_CREAT, 0644);
}
"""
)

LEAVES_A_STREAM_OPEN = r"""
static ssize_t store(void *, const char *text, size_t length) {
    std::fill_n(bytes, sizeof bytes, text[0]);
    return rankfs_write(fs, file, bytes, sizeof bytes, 0) < 0 || rankfs_fsync(fs, file) ? 0 : length;
}
int main(int, char **words) {
    begin(words[1]);
    fputs("s", fopencookie(0, "w", {.write = store}));
    std::thread([] { exit(0); }).join();
}
"""

# Each child returns from `main` a little later in the start of librados.
EXITS_BESIDE_A_FIRST_WRITE = r"""
int main(int, char **words) {
    int deaths = 0, status;
    for (int child = 0; child < 24; child++) {
        if (!fork()) {
            begin(words[1]);
            std::thread([] { rankfs_write(fs, file, bytes, sizeof bytes, 0); }).detach();
            while (child % 4 && !dlopen("librados.so.2", RTLD_NOLOAD | RTLD_LAZY)) usleep(200);
            usleep(child * 400);
            return 0;
        }
        wait(&status), deaths += status != 0;
    }
    return deaths;
}
"""


@case("C2342")
@on(own_ceph())
def a_first_write_from_the_last_flush_of_stdio_ends(cluster, a, _):
    status = run_program(cluster, COMMON + LEAVES_A_STREAM_OPEN)
    is_whole = (a / "out").read_bytes() == b"s" * MIB
    return status == 0 and is_whole, f"it ended with {status}, and its file is whole: {is_whole}"


@case("A108")
@on(own_ceph())
def a_program_can_exit_during_another_threads_first_write(cluster, a, _):
    deaths = run_program(cluster, COMMON + EXITS_BESIDE_A_FIRST_WRITE)
    return deaths == 0, f"{deaths} of 24 programs died"


@case("A108")
@expected_to_fail
@by_hand
@on(own_ceph())
def but_not_from_a_thread_other_than_the_main_one(cluster, a, _):
    source = EXITS_BESIDE_A_FIRST_WRITE.replace("return 0;", "std::thread([] { exit(0); }).join();")
    return (deaths := run_program(cluster, COMMON + source)) == 0, f"{deaths} of 24 programs died"
