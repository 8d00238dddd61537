/* Every function of rankfs.h, with its usual errors. */
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <rankfs.h>
#include <string.h>
#include <sys/file.h>
#include <sys/xattr.h>
#include <unistd.h>

static struct rankfs *fs, *other;
static struct stat st;
static char text[64], large[9 << 20], copy[10 << 20];

static void names(void) {
    assert(rankfs_mkdir(fs, "/d", 0750) == 0 && rankfs_mkdir(other, "/d", 0750) == -EEXIST);
    assert(rankfs_chdir(fs, "/d") == 0 && rankfs_mkdirs(fs, "e/f", 0700) == 0);
    assert(rankfs_rmdir(fs, "e") == -ENOTEMPTY && rankfs_rmdir(other, "/d/e/f") == 0);
    assert(rankfs_symlink(fs, "file", "link") == 0 && rankfs_stat(fs, "link", &st) == -ENOENT);
    assert(rankfs_lstat(fs, "link", &st) == 0 && S_ISLNK(st.st_mode));
    assert(rankfs_readlink(fs, "link", text, 3) == 3 && !memcmp(text, "fil", 3));
    assert(rankfs_close(fs, rankfs_open(fs, "new", O_CREAT | O_EXCL, 0600)) == 0);
    assert(rankfs_open(fs, "new", O_CREAT | O_EXCL, 0600) == -EEXIST);
    assert(rankfs_rename(fs, "new", "file") == 0 && rankfs_link(fs, "file", "/one/second") == 0);
    assert(rankfs_stat(other, "/d/link", &st) == 0 && st.st_nlink == 2 && st.st_mode == (S_IFREG | 0600));
    assert(rankfs_unlink(fs, "/one/second") == 0 && rankfs_unlink(fs, NULL) == -EFAULT);
    assert(rankfs_open(fs, "link", O_NOFOLLOW, 0) == -ELOOP && rankfs_open(fs, "e", O_RDWR, 0) == -EISDIR);
    assert(rankfs_mkdir(fs, "e/g", 07755) == 0 && rankfs_stat(fs, "e/g", &st) == 0 && st.st_mode == (S_IFDIR | 01755));
    assert(rankfs_symlink(fs, "g/made", "e/dangling") == 0 && rankfs_open(fs, "e/dangling", O_CREAT | O_NOFOLLOW, 0) == -ELOOP);
    assert(rankfs_close(fs, rankfs_open(fs, "e/dangling", O_CREAT, 0600)) == 0 && rankfs_unlink(fs, "e/g/made") == 0);
    assert(rankfs_unlink(fs, "e/dangling") == 0 && rankfs_rmdir(fs, "e/g") == 0);
}

static void contents(void) {
    for (size_t i = 0; i < sizeof large; i++)
        large[i] = i % 251;
    int fd = rankfs_open(fs, "link", O_RDWR | O_CREAT, 0), theirs = rankfs_open(other, "/d/file", O_RDONLY, 0);
    assert(rankfs_write(fs, fd, large, sizeof large, -1) == sizeof large);
    assert(rankfs_stat(fs, "file", &st) == 0 && st.st_size == sizeof large);
    assert(rankfs_lseek(fs, fd, -2, SEEK_CUR) == sizeof large - 2 && rankfs_read(fs, fd, text, 9, -1) == 2);
    assert(rankfs_fsync(fs, fd) == 0 && rankfs_write(other, theirs, "x", 1, 0) == -EBADF);
    assert(rankfs_read(other, theirs, copy, sizeof copy, 0) == sizeof large && !memcmp(copy, large, sizeof large));
    assert(rankfs_ftruncate(fs, fd, 5) == 0 && rankfs_fstat(other, theirs, &st) == 0 && st.st_size == 5);
    assert(rankfs_flock(fs, fd, LOCK_EX) == 0 && rankfs_flock(other, theirs, LOCK_SH | LOCK_NB) == -EAGAIN);
    assert(rankfs_close(fs, fd) == 0 && rankfs_close(fs, fd) == -EBADF);
    assert(rankfs_flock(other, theirs, LOCK_SH | LOCK_NB) == 0);
}

static void attributes(void) {
    const struct timespec times[2] = {{.tv_nsec = UTIME_OMIT}, {.tv_sec = 7, .tv_nsec = 8}};
    assert(rankfs_chmod(fs, "file", 0640) == 0 && rankfs_chown(fs, "file", -1, getegid()) == 0);
    assert(rankfs_truncate(fs, "file", 2) == 0 && rankfs_utimens(fs, "file", times) == 0);
    assert(rankfs_stat(other, "/d/file", &st) == 0 && st.st_mode == (S_IFREG | 0640) && st.st_size == 2);
    assert(st.st_mtim.tv_sec == 7 && st.st_mtim.tv_nsec == 8 && st.st_atim.tv_sec > 7);
    assert(rankfs_setxattr(fs, "file", "user.k", "vv", 2, XATTR_CREATE) == 0);
    assert(rankfs_getxattr(fs, "file", "user.k", NULL, 0) == 2);
    assert(rankfs_getxattr(fs, "file", "user.k", text, 1) == -ERANGE);
    assert(rankfs_listxattr(other, "/d/file", text, sizeof text) == 7 && !strcmp(text, "user.k"));
    assert(rankfs_removexattr(fs, "file", "user.k") == 0 && rankfs_removexattr(fs, "file", "user.k") == -ENODATA);
    struct statvfs space;
    assert(rankfs_statfs(fs, &space) == 0 && space.f_blocks > 0 && space.f_namemax == 255);
}

int main(void) {
    assert(rankfs_connect("nowhere", NULL, &fs) == -EINVAL && strstr(rankfs_connect_error(), "nowhere"));
    assert(rankfs_connect(NULL, NULL, &fs) == 0 && rankfs_connect("cluster", "client", &other) == 0);
    names();
    contents();
    attributes();
    assert(rankfs_write(fs, rankfs_open(fs, "left-open", O_WRONLY | O_CREAT | O_APPEND, 0644), "kept", 4, -1) == 4);
    assert(rankfs_disconnect(fs) == 0 && rankfs_disconnect(other) == 0);
    return 0;
}
