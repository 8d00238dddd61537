/* librankfs: rankfs without a mount, in the manner of libcephfs.
 *
 * Each function is like the system call of the same name, but takes a client first and returns a
 * negated error number, such as -ENOENT, on failure. No umask is applied. Any thread may use a client.
 * Calls wait through a takeover and take effect exactly once. A client does not survive fork(): in the
 * child its calls fail with -ENOTCONN, and the child may connect for itself.
 * The library's threads take no signals. A thread that is cancelled in a call finishes that call first. So does
 * one that gets a signal with a handler, unless it waits in rankfs_flock. Other signals act within 50 ms.
 * A handler may call the library, unless it has interrupted the program's own malloc.
 *
 * A change is seen by every client once its call returns, and written bytes once their file is closed.
 * Either is lost only if this client dies or is evicted first. rankfs_fsync, rankfs_sync and rankfs_disconnect
 * wait until that can no longer happen, and give -EIO if it has. A client that an eviction has robbed of a
 * change, bytes, a lock or an open file stops: every later call fails with -EIO, for good. Disconnect, connect again, and
 * start over from what is there.
 *
 * On a full store, writes give -ENOSPC. Bytes that had been accepted are kept in memory until there is room,
 * and closes and syncs give -ENOSPC meanwhile. rankfs_disconnect waits until they have landed. To give them up,
 * remove or empty their file. A client's first write waits until it has reached the data pool, and gives -EIO
 * if that is not set up for it. On RADOS, exit waits for a connection to Ceph that is still being made, which
 * takes 10 s if Ceph is silent. But an exit on another thread than the main one can crash the program in the
 * moment in which librados is loaded, as by the first read or write.
 *
 * Close files before the program ends. An exit handler or a static destructor may do so. On RADOS, its
 * reads and writes are slow: they run the `rankfs` program, from the library's folder or ../bin beside
 * that, and give -EIO if it is not there, is a stranger's or cannot reach Ceph.
 * After those and the last flush of stdio, exit ends the sessions of clients that are still connected, which frees their locks. That
 * takes 2 s at most, and saves no bytes of files that are still open.
 */
#ifndef RANKFS_H
#define RANKFS_H

#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <time.h>

#ifdef __cplusplus
extern "C" {
#endif

/* One client, with its own sessions, cache, descriptors and working directory. */
struct rankfs;
/* An open directory. One thread at a time may use it. */
struct rankfs_dir;

struct rankfs_dirent {
    uint64_t ino;
    uint32_t type; /* S_IFREG, S_IFDIR and so on */
    char name[256];
};

/* `cluster` is the folder with rankfs.toml, or NULL for $RANKFS_CLUSTER or else .rankfs. `credential`
 * is the name of one in that folder, or NULL for "client". The client acts as this process's user.
 * It gives EMFILE or EAGAIN if the process is nearly out of descriptors or threads. */
int rankfs_connect(const char *cluster, const char *credential, struct rankfs **fs);
/* Why this thread's last rankfs_connect failed. The text lasts until its next one. */
const char *rankfs_connect_error(void);
/* Closes the open files and frees the client, whatever it returns. Close directories first. */
int rankfs_disconnect(struct rankfs *fs);
/* 1 if the client has stopped, and 0 if not. It never waits. */
int rankfs_has_stopped(struct rankfs *fs);
int rankfs_sync(struct rankfs *fs);
int rankfs_chdir(struct rankfs *fs, const char *path);
int rankfs_statfs(struct rankfs *fs, struct statvfs *out);

int rankfs_mkdir(struct rankfs *fs, const char *path, uint32_t mode);
/* Makes each directory on the path that is missing. */
int rankfs_mkdirs(struct rankfs *fs, const char *path, uint32_t mode);
int rankfs_rmdir(struct rankfs *fs, const char *path);
int rankfs_unlink(struct rankfs *fs, const char *path);
int rankfs_rename(struct rankfs *fs, const char *from, const char *to);
/* Paths obey fs.protected_hardlinks, fs.protected_symlinks and fs.protected_regular, as they were at rankfs_connect. */
int rankfs_link(struct rankfs *fs, const char *existing, const char *path);
int rankfs_symlink(struct rankfs *fs, const char *target, const char *path);
int64_t rankfs_readlink(struct rankfs *fs, const char *path, char *buffer, size_t size);

int rankfs_stat(struct rankfs *fs, const char *path, struct stat *out);
int rankfs_lstat(struct rankfs *fs, const char *path, struct stat *out);
int rankfs_chmod(struct rankfs *fs, const char *path, uint32_t mode);
int rankfs_chown(struct rankfs *fs, const char *path, uint32_t uid, uint32_t gid);
int rankfs_truncate(struct rankfs *fs, const char *path, int64_t size);
/* `times` is as for utimensat(2). */
int rankfs_utimens(struct rankfs *fs, const char *path, const struct timespec times[2]);
int64_t rankfs_getxattr(struct rankfs *fs, const char *path, const char *name, void *value, size_t size);
int64_t rankfs_listxattr(struct rankfs *fs, const char *path, char *list, size_t size);
int rankfs_setxattr(struct rankfs *fs, const char *path, const char *name, const void *value, size_t size,
                    int flags);
int rankfs_removexattr(struct rankfs *fs, const char *path, const char *name);

/* Opens a regular file. It heeds the access mode, O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW, O_SYNC
 * and O_DSYNC. O_CREAT makes the target of a dangling link. */
int rankfs_open(struct rankfs *fs, const char *path, int flags, uint32_t mode);
int rankfs_close(struct rankfs *fs, int fd);
/* An `offset` of -1 uses and moves the descriptor's own. With O_APPEND every write goes to the end.
 * A write of over 16 MiB returns a short count if a later part of it is refused. */
int64_t rankfs_read(struct rankfs *fs, int fd, void *buffer, size_t size, int64_t offset);
int64_t rankfs_write(struct rankfs *fs, int fd, const void *buffer, size_t size, int64_t offset);
/* SEEK_DATA and SEEK_HOLE first commit what this connection has written to the file. */
int64_t rankfs_lseek(struct rankfs *fs, int fd, int64_t offset, int whence);
int rankfs_fstat(struct rankfs *fs, int fd, struct stat *out);
int rankfs_ftruncate(struct rankfs *fs, int fd, int64_t size);
int rankfs_fsync(struct rankfs *fs, int fd);
/* An unlock first commits all that this connection has written. A wait gives -EINTR after a handler that lacks SA_RESTART. */
int rankfs_flock(struct rankfs *fs, int fd, int operation);

int rankfs_opendir(struct rankfs *fs, const char *path, struct rankfs_dir **dir);
/* Returns 1 and fills `entry`, or 0 at the end. "." and ".." come first. */
int rankfs_readdir(struct rankfs_dir *dir, struct rankfs_dirent *entry);
void rankfs_closedir(struct rankfs_dir *dir);

#ifdef __cplusplus
}
#endif
#endif
