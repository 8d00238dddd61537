"""Children that are forked while their parent's threads use Ceph."""

from library.c_library import run_program
from library.ceph import own_ceph
from library.rig import by_hand, case, on

FORKS_BESIDE_WRITERS = r"""
#include <signal.h>
#include <sys/mman.h>
#include <vector>
static struct rankfs *fs;
static char bytes[1 << 18];
static int save(struct rankfs *fs, std::string path) {
    int file = rankfs_open(fs, path.c_str(), O_WRONLY | O_CREAT, 0644);
    return rankfs_write(fs, file, bytes, sizeof bytes, 0) < 0 || rankfs_fsync(fs, file) || rankfs_close(fs, file);
}
int main(int, char **words) {
    assert(rankfs_connect(words[1], 0, &fs) == 0 && !save(fs, "/parent"));
    std::vector<std::pair<int, int>> children;
    int go[2], bad = 0, status;
    auto began = (time_t *)mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int n = 0; n < 150; n++) {
        std::vector<std::thread> writers;
        for (int w = 0; w < 3; w++) writers.emplace_back([w] { assert(!save(fs, "/" + std::to_string(w))); });
        usleep(1000 + 300 * (n % 24));
        assert(!pipe(go));
        children.emplace_back(fork(), go[1]);
        if (!children.back().first) {
            struct rankfs *own;
            assert(read(go[0], bytes, 1) == 1);
            alarm(40);
            int failed = rankfs_connect(words[1], 0, &own) || save(own, "/child") || rankfs_disconnect(own);
            *began = time(0);
            exit(failed);
        }
        for (auto &writer : writers) writer.join();
    }
    // They run one at a time, beside a parent that is idle by now.
    for (auto [child, go] : children) {
        *began = 0;
        if (bad) {
            kill(child, SIGKILL);
            continue;
        }
        assert(write(go, bytes, 1) == 1);
        waitpid(child, &status, 0);
        if (!*began) bad++, fprintf(stderr, "a child never came to its exit: status %d\n", status);
        else if (status || time(0) - *began >= 5) bad++, fprintf(stderr, "an exit took %ld s, status %d\n", time(0) - *began, status);
    }
    assert(!rankfs_disconnect(fs));
    return bad;
}
"""


@case("C1518")
@by_hand
@on(own_ceph())
def children_that_are_forked_beside_writers_exit_at_once(cluster, a, b):
    """A race, which only a few children in a hundred met."""
    bad = run_program(cluster, FORKS_BESIDE_WRITERS)
    assert bad >= 0, "the parent crashed"
    return bad == 0, f"a child stalled or crashed: {bad > 0}"
