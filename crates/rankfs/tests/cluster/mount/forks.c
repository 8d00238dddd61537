/* A forked child cannot use its parent's client, and is told so. It can connect for itself. */
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <rankfs.h>
#include <sys/wait.h>
#include <unistd.h>

static void write_file(struct rankfs *fs, const char *path) {
    static char block[1 << 17];
    int file = rankfs_open(fs, path, O_CREAT | O_WRONLY, 0644);
    assert(rankfs_write(fs, file, block, sizeof block, 0) == sizeof block);
    assert(rankfs_close(fs, file) == 0);
}

int main(void) {
    struct rankfs *parents, *own;
    int status;
    assert(rankfs_connect(NULL, NULL, &parents) == 0);
    write_file(parents, "/before");
    if (fork() == 0) {
        alarm(60);
        assert(rankfs_unlink(parents, "/before") == -ENOTCONN);
        assert(rankfs_connect(NULL, NULL, &own) == 0);
        write_file(own, "/child");
        _exit(rankfs_disconnect(own) != 0);
    }
    assert(wait(&status) > 0 && status == 0);
    assert(rankfs_unlink(parents, "/child") == 0 && rankfs_unlink(parents, "/before") == 0);
    assert(rankfs_disconnect(parents) == 0);
}
