/* A program that has lost a lock changes nothing until it has connected again. */
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <rankfs.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

int main(void) {
    struct rankfs *fs;
    assert(rankfs_connect(NULL, NULL, &fs) == 0);
    int lock = rankfs_open(fs, "/lock", O_CREAT | O_RDWR, 0644), data = rankfs_open(fs, "/data", O_CREAT | O_RDWR, 0644);
    assert(rankfs_sync(fs) == 0 && rankfs_flock(fs, lock, LOCK_EX) == 0);
    assert(system("$RANKFS client evict $(cut -d. -f1 /proc/sys/kernel/hostname)") == 0);
    while (rankfs_read(fs, lock, &(char){0}, 1, 0) >= 0) usleep(10000);

    assert(rankfs_write(fs, data, "x", 1, 0) == -EIO);
    assert(rankfs_ftruncate(fs, data, 1) == -EIO);
    assert(rankfs_open(fs, "/data", O_WRONLY | O_TRUNC, 0) == -EIO);
    assert(rankfs_open(fs, "/new", O_WRONLY | O_CREAT, 0644) == -EIO);
    assert(rankfs_rename(fs, "/data", "/new") == -EIO);
    assert(rankfs_chmod(fs, "/data", 0600) == -EIO);
    assert(rankfs_setxattr(fs, "/data", "user.a", "x", 1, 0) == -EIO);
    assert(rankfs_flock(fs, lock, LOCK_UN) == -EIO);
    assert(rankfs_rename(fs, "/data", "/new") == -EIO);
    assert(rankfs_has_stopped(fs) == 1 && rankfs_disconnect(fs) == -EIO);

    assert(rankfs_connect(NULL, NULL, &fs) == 0);
    assert(rankfs_rename(fs, "/data", "/new") == 0);
    assert(rankfs_has_stopped(fs) == 0 && rankfs_disconnect(fs) == 0);
}
