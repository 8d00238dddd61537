/* Uses the data pool and exits. Its own exit handler runs last, when librados must be gone and the client not. */
#include <assert.h>
#include <fcntl.h>
#include <rankfs.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static struct rankfs *fs;

static int librados_runs(void) {
    char command[99];
    snprintf(command, sizeof command, "grep -qs ms_dispatch /proc/%d/task/*/comm", getpid());
    return system(command) == 0;
}

static void at_the_very_end(void) {
    if (librados_runs()) _exit(9);
    if (rankfs_unlink(fs, "/exits") != 0 || rankfs_disconnect(fs) != 0) _exit(10);
}

int main(void) {
    static char block[1 << 17];
    atexit(at_the_very_end);
    assert(rankfs_connect(NULL, NULL, &fs) == 0);
    int file = rankfs_open(fs, "/exits", O_CREAT | O_WRONLY, 0644);
    assert(rankfs_write(fs, file, block, sizeof block, 0) == sizeof block);
    assert(rankfs_close(fs, file) == 0 && librados_runs());
}
