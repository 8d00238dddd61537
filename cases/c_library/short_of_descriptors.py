"""A program of the C library that has used up its descriptors gets an error, and lives."""

from library.c_library import CONNECT_WITHOUT_CEPH, run_program
from library.ceph import own_ceph
from library.rig import case, on

# For each number of free descriptors, a child tries a step, frees the rest, and must then get through.
SHORT = (
    CONNECT_WITHOUT_CEPH
    + r"""
#include <sys/resource.h>
#include <vector>
static std::vector<int> held;
static void leave(int spare) {
    rlimit limit = {256, 256};
    setrlimit(RLIMIT_NOFILE, &limit);
    for (int it; (it = dup(2)) >= 0;) held.push_back(it);
    while (spare--) close(held.back()), held.pop_back();
}
static void release() { for (int it : held) close(it); }
static char bytes[1 << 20];
static void attempt(const char *cluster, int spare, bool at_the_write) {
    struct rankfs *fs;
    alarm(90);
    if (!at_the_write) leave(spare);
    bool is_connected = (at_the_write ? connect_without_ceph(cluster, &fs) : rankfs_connect(cluster, 0, &fs)) == 0;
    if (!at_the_write) release();
    assert(is_connected || rankfs_connect(cluster, 0, &fs) == 0);
    if (at_the_write) {
        int file = rankfs_open(fs, "/out", O_WRONLY | O_CREAT, 0644);
        leave(spare);
        bool is_written = rankfs_write(fs, file, bytes, sizeof bytes, 0) == sizeof bytes;
        release();
        assert(is_written || rankfs_write(fs, file, bytes, sizeof bytes, 0) == sizeof bytes);
        assert(rankfs_fsync(fs, file) == 0);
    }
    _exit(-rankfs_disconnect(fs));
}
int main(int, char **words) {
    int deaths = 0, status;
    for (int spare = 0; spare < MOST; spare += 2) {
        if (!fork()) attempt(words[1], spare, AT_THE_WRITE);
        wait(&status), deaths += status != 0;
    }
    return deaths;
}
"""
)


@case("C1900")
def connecting_with_few_descriptors_ends_no_program(cluster, a, b):
    deaths = run_program(cluster, "#define MOST 70\n#define AT_THE_WRITE false" + SHORT)
    return deaths == 0, f"{deaths} of 35 programs died"


@case("C1900")
@on(own_ceph())
def a_first_write_with_few_descriptors_ends_no_program(cluster, a, b):
    deaths = run_program(cluster, "#define MOST 36\n#define AT_THE_WRITE true" + SHORT)
    return deaths == 0, f"{deaths} of 18 programs died"
