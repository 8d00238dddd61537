/* Scenes with file locks on the mounts `a` and `b`. The argument names one. */
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(call) assert((call) >= 0)
#define FAILS(call, error) assert((call) == -1 && errno == (error))

static int opened(const char *path) {
    int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0644);
    MUST(file);
    return file;
}

static int record(int file, int command, short kind, off_t first, off_t length) {
    return fcntl(file, command, &(struct flock){.l_type = kind, .l_start = first, .l_len = length});
}

static char first_byte(int file) {
    char byte = 0;
    MUST(pread(file, &byte, 1, 0));
    return byte;
}

static int status_of_child(void) {
    int status;
    MUST(wait(&status));
    return status;
}

static void beside(void) {
    int locks[] = {opened("a/lock"), opened("b/lock")}, counts[] = {opened("a/count"), opened("b/count")};
    for (char turn = 0; turn < 6; turn++) {
        MUST(flock(locks[turn % 2], LOCK_EX));
        assert(first_byte(counts[turn % 2]) == turn);
        MUST(pwrite(counts[turn % 2], &(char){turn + 1}, 1, 0));
        MUST(flock(locks[turn % 2], LOCK_UN));
    }
}

/* The other mount asks without a pause, so it has the lock long before 8 MiB could be stored. */
static void exits(void) {
    static char bytes[8 << 20];
    for (char turn = 1; turn < 6; turn++) {
        int locked[2];
        MUST(pipe(locked));
        if (!fork()) {
            MUST(record(opened("a/lock"), F_SETLKW, F_WRLCK, 0, 0));
            MUST(write(locked[1], "", 1));
            memset(bytes, turn, sizeof bytes);
            MUST(pwrite(opened("a/state"), bytes, sizeof bytes - 1, 0));
            _exit(0);
        }
        MUST(read(locked[0], bytes, 1));
        int lock = opened("b/lock");
        while (record(lock, F_SETLK, F_WRLCK, 0, 0)) {}
        int state = opened("b/state");
        assert(pread(state, bytes, 1, sizeof bytes - 2) == 1 && bytes[0] == turn);
        close(state), close(lock);
        assert(status_of_child() == 0);
    }
}

static void mapped(void) {
    int ours = opened("a/f"), theirs = opened("b/f");
    MUST(ftruncate(ours, 1));
    char *page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, ours, 0);
    int locks[][2] = {{ours, theirs}, {opened("a/lock"), opened("b/lock")}};
    for (char turn = 0; turn < 2; turn++) {
        MUST(flock(locks[turn][0], LOCK_EX));
        *page = 'A' + turn;
        MUST(flock(locks[turn][0], LOCK_UN));
        MUST(flock(locks[turn][1], LOCK_EX));
        assert(first_byte(theirs) == 'A' + turn);
        MUST(flock(locks[turn][1], LOCK_UN));
    }
}

/* A mapping is all that the kernel answers by itself, so only this needs the grant to renew anything. */
static void renewed(void) {
    int theirs = opened("b/f"), lock = opened("a/lock");
    MUST(write(theirs, "0", 1));
    MUST(fsync(theirs));
    volatile char *page = mmap(NULL, 1, PROT_READ, MAP_SHARED, open("a/f", O_RDONLY), 0);
    assert(*page == '0');
    MUST(pwrite(theirs, "1", 1, 0));
    MUST(fsync(theirs));
    MUST(flock(lock, LOCK_EX));
    assert(*page == '1');
}

static void mapped_by_child(void) {
    int file = opened("a/f"), lock = opened("a/lock"), stored[2];
    MUST(ftruncate(file, 1));
    MUST(pipe(stored));
    MUST(flock(lock, LOCK_EX));
    pid_t child = fork();
    if (!child) {
        *(volatile char *)mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0) = 'A';
        MUST(write(stored[1], "", 1));
        for (;;) pause();
    }
    MUST(read(stored[0], &(char){0}, 1));
    MUST(flock(lock, LOCK_UN));
    char seen = first_byte(opened("b/f"));
    kill(child, SIGKILL);
    assert(seen == 'A');
}

/* The descriptor comes from outside the job, and only a child of the holder maps it. */
static void mapped_by_grandchild(void) {
    int file = opened("a/f"), stored[2];
    MUST(ftruncate(file, 1));
    MUST(pipe(stored));
    if (fork()) return assert(status_of_child() == 0);
    int lock = opened("a/lock");
    MUST(flock(lock, LOCK_EX));
    pid_t child = fork();
    if (!child) {
        *(volatile char *)mmap(NULL, 1, PROT_WRITE, MAP_SHARED, file, 0) = 'A';
        MUST(write(stored[1], "", 1));
        for (;;) pause();
    }
    MUST(read(stored[0], &(char){0}, 1));
    MUST(flock(lock, LOCK_UN));
    char seen = first_byte(opened("b/f"));
    kill(child, SIGKILL);
    assert(seen == 'A');
}

static int grant_writes_back(char byte) {
    int ready[2], stored[2];
    MUST(pipe(ready) + pipe(stored));
    pid_t child = fork();
    if (!child) {
        MUST(read(stored[0], &(char){0}, 1));
        MUST(flock(opened("a/lock"), LOCK_EX));
        MUST(write(ready[1], "", 1));
        for (;;) pause();
    }
    int file = opened("a/f"), theirs = opened("b/f");
    MUST(ftruncate(file, 1));
    volatile char *page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    /* This raises the file's version, so the page is an old one. */
    MUST(pwrite(theirs, "0", 1, 0));
    MUST(fsync(theirs));
    *page = byte;
    MUST(write(stored[1], "", 1));
    MUST(read(ready[0], &(char){0}, 1));
    char seen = first_byte(theirs);
    kill(child, SIGKILL), status_of_child();
    munmap((void *)page, 1), close(file), close(theirs);
    return seen == byte;
}

/* The kernel may write a page back by itself, but not every time. */
static void mapped_by_stranger(void) {
    for (char byte = 'A'; grant_writes_back(byte); byte++) assert(byte < 'E');
}

/* Both mounts. It returns once `a` has heard, which a read under the lock shows. */
static void evict(int locked) {
    assert(system("$RANKFS client evict $(cut -d. -f1 /proc/sys/kernel/hostname)") == 0);
    while (pread(locked, &(char){0}, 1, 0) >= 0) usleep(10000);
}

/* The `flock` ends at an unlock, and the record lock at a `close`. Neither may pass on what was stored under it. */
static void store_and_lose_lock(int by_record) {
    int file = opened("a/f"), lock = opened("a/f.lock");
    MUST(ftruncate(file, 1));
    MUST(fsync(file));
    MUST(by_record ? record(lock, F_SETLK, F_WRLCK, 0, 0) : flock(lock, LOCK_EX));
    volatile char *page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    assert(*page == 0);
    evict(lock);
    /* Once the mount has dropped the page, the kernel cannot read it in to store to it. */
    int ends[2];
    MUST(pipe(ends));
    MUST(write(ends[1], "A", 1));
    assert(read(ends[0], (void *)page, 1) == 1 || errno == EFAULT);
    FAILS(by_record ? close(lock) : flock(lock, LOCK_UN), EIO);
    FAILS(msync((void *)page, 1, MS_SYNC), EIO);
    assert(first_byte(opened("b/f")) == 0);
}

static void mapped_and_evicted(void) { store_and_lose_lock(0); }

static void mapped_and_evicted_with_record(void) { store_and_lose_lock(1); }

/* As HDF5 locks its files, in a program that has another output. Nothing may be left for after the `close`. */
static void closes(void) {
    static char bytes[4 << 20];
    int output = opened("a/output");
    for (int turn = 1; turn < 6; turn++) {
        int lock = opened("a/lock");
        MUST(flock(lock, LOCK_EX));
        MUST(write(output, bytes, sizeof bytes));
        MUST(close(lock));
        struct stat theirs;
        MUST(stat("b/output", &theirs));
        assert(theirs.st_size == turn * sizeof bytes);
    }
}

static void execs(void) {
    int lock = opened("a/lock");
    MUST(write(lock, "x", 1));
    first_byte(lock);
    MUST(record(lock, F_SETLK, F_WRLCK, 0, 0));
    MUST(execlp("true", "true", NULL));
}

static void evicted(void) {
    int lock = opened("a/lock"), log = opened("a/log");
    MUST(write(lock, "x", 1));
    MUST(fsync(lock));
    MUST(fsync(log));
    int reader = open("a/lock", O_RDONLY);
    MUST(flock(reader, LOCK_EX));
    assert(first_byte(reader) == 'x');
    evict(reader);
    FAILS(write(log, "x", 1), EIO);
    FAILS(mkdir("a/new", 0755), EIO);
    FAILS(flock(reader, LOCK_UN), EIO);
    FAILS(mkdir("a/new", 0755), EIO);
    MUST(mkdir("b/new", 0755));
}

/* The first process waits for what the last says. That is a daemon, whose parents took the lock and have exited. */
static int as_daemon(int *lock) {
    int ends[2];
    MUST(pipe(ends));
    if (fork()) {
        close(ends[1]);
        exit(read(ends[0], &(char){0}, 1) != 1);
    }
    MUST(flock(*lock = opened("a/lock"), LOCK_EX));
    for (int generation = 0; generation < 2; generation++) {
        pid_t parent = getpid();
        if (fork()) _exit(0);
        setsid();
        while (getppid() == parent) usleep(1000);
    }
    /* For this long the mount remembers a process's ancestors. */
    sleep(2);
    return ends[1];
}

static void daemon_evicted(void) {
    int lock, done = as_daemon(&lock);
    evict(lock);
    FAILS(mkdir("a/new", 0755), EIO);
    MUST(write(done, "", 1));
}

static void daemon_closes(void) {
    int lock, done = as_daemon(&lock);
    int closed[2];
    MUST(pipe(closed));
    /* The last `close` is its child's. */
    if (!fork()) _exit(read(closed[0], &(char){0}, 1));
    MUST(write(opened("a/output"), "A", 1));
    MUST(close(lock));
    MUST(write(closed[1], "", 1));
    MUST(flock(opened("b/lock"), LOCK_EX));
    assert(first_byte(opened("b/output")) == 'A');
    MUST(write(done, "", 1));
}

/* As `system("worker &")` leaves it: with no parent in the job, and no descriptor of the lock. */
static void orphan_evicted(void) {
    MUST(setpgid(0, 0));
    int lock = opened("a/lock");
    MUST(record(lock, F_SETLK, F_WRLCK, 0, 0));
    FILE *worker = popen("(until [ -e evicted ]; do sleep .1; done; sleep 2; mkdir a/new; echo $?) &", "r");
    evict(lock);
    MUST(creat("evicted", 0644));
    assert(fgetc(worker) == '1');
}

/* The kernel reads the page for the `write`, which fails with no signal. */
static void stale_page(void) {
    int lock = opened("a/lock"), ends[2];
    MUST(pipe(ends));
    MUST(write(lock, "x", 1));
    MUST(fsync(lock));
    MUST(flock(lock, LOCK_EX));
    char *page = mmap(NULL, 1, PROT_READ, MAP_SHARED, lock, 0);
    assert(*page == 'x');
    evict(lock);
    for (int tries = 0; write(ends[1], page, 1) == 1; tries++) assert(tries < 3000), usleep(10000);
    assert(errno == EFAULT);
}

static void *wait_for_record(void *file) {
    FAILS(record(*(int *)file, F_SETLKW, F_WRLCK, 0, 0), EBADF);
    return NULL;
}

static void closed(void) {
    int theirs = opened("b/lock"), ours = opened("a/lock"), copy = dup(ours);
    pthread_t waiter;
    MUST(record(theirs, F_SETLK, F_WRLCK, 0, 0));
    pthread_create(&waiter, NULL, wait_for_record, &copy);
    sleep(1);
    close(copy);
    MUST(record(theirs, F_SETLK, F_UNLCK, 0, 0));
    pthread_join(waiter, NULL);
    MUST(record(theirs, F_SETLK, F_WRLCK, 0, 0));
}

/* Each process has one of the files, and waits for the other. */
static void cross(int files[2][2]) {
    int ready[2][2];
    MUST(pipe(ready[0]) + pipe(ready[1]));
    for (int own = 0; own < 2; own++) {
        if (!fork()) {
            MUST(record(files[own][own], F_SETLK, F_WRLCK, 0, 1));
            MUST(write(ready[own][1], "", 1) + read(ready[!own][0], &(char){0}, 1));
            _exit(record(files[own][!own], F_SETLKW, F_WRLCK, 0, 1) ? errno : 0);
        }
    }
    assert(status_of_child() + status_of_child() == EDEADLK << 8);
}

static void crossed(void) {
    int one = opened("a/one/lock"), other = opened("a/lock");
    cross((int[2][2]){{one, other}, {one, other}});
}

static void crossed_between_mounts(void) {
    cross((int[2][2]){{opened("a/one/lock"), opened("a/lock")}, {opened("b/one/lock"), opened("b/lock")}});
}

/* The child waits for its parent, which waits for a third that waits for nobody. */
static void queued(void) {
    int ours = opened("a/lock"), theirs = opened("b/lock"), third = opened("b/lock");
    MUST(record(third, F_OFD_SETLK, F_WRLCK, 1, 1));
    MUST(record(ours, F_SETLK, F_WRLCK, 0, 1));
    if (!fork()) return close(third), _exit(record(theirs, F_SETLKW, F_WRLCK, 0, 1));
    if (!fork()) return sleep(3), _exit(record(third, F_OFD_SETLK, F_UNLCK, 1, 1));
    MUST(record(ours, F_SETLKW, F_WRLCK, 1, 1));
    close(ours);
    assert(status_of_child() + status_of_child() == 0);
}

/* The last `close` is a child's, so the job passes on its output only afterwards, and the lock ends after that. */
static void closed_late(void) {
    int output = opened("a/output");
    for (int turn = 0; turn < 10; turn++) {
        int lock = opened("a/lock"), next = opened(turn % 4 < 2 ? "b/lock" : "a/lock"), closed[2];
        MUST(turn % 2 ? flock(lock, LOCK_EX) : record(lock, F_OFD_SETLKW, F_WRLCK, 0, 0));
        MUST(pipe(closed));
        if (!fork()) _exit(read(closed[0], &(char){0}, 1) != 1);
        MUST(close(lock));
        static char bytes[64 << 10];
        MUST(write(output, bytes, sizeof bytes));
        MUST(write(closed[1], "", 1));
        assert(status_of_child() == 0);
        MUST(turn % 2 ? flock(next, LOCK_EX | LOCK_NB) : record(next, F_OFD_SETLK, F_WRLCK, 0, 0));
        close(next);
    }
}

/* The first call under each lock holds something in the kernel that the lock's renewal of its file needs. */
static void directory(void) {
    int ours = opened("a/f"), theirs = opened("b/f"), dir = open("a/one", O_RDONLY | O_CLOEXEC);
    MUST(ftruncate(ours, 1));
    volatile char *page = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, ours, 0);
    for (int turn = 1; turn < 5; turn++) {
        MUST(pwrite(theirs, "x", 1, turn));
        MUST(fsync(theirs));
        MUST(flock(dir, LOCK_EX));
        if (turn % 2) MUST(pwrite(ours, "y", 1, 0));
        else assert(*page == 'y');
        MUST(flock(dir, LOCK_UN));
        assert(system("flock b/one ls b/one") == 0);
    }
    MUST(flock(dir, LOCK_EX));
    MUST(execlp("true", "true", NULL));
}

static void sealed(void) {
    assert(system("mkdir a/env && echo text > a/env/f && $RANKFS seal a/env") == 0);
    int ours = open("a/env/f", O_RDONLY), theirs = open("b/env/f", O_RDONLY);
    MUST(record(ours, F_SETLK, F_RDLCK, 0, 0));
    MUST(close(dup(ours)));
    struct flock found = {.l_type = F_WRLCK};
    MUST(fcntl(theirs, F_GETLK, &found));
    assert(found.l_type == F_UNLCK);
}

static void ranges(void) {
    int ours = opened("a/table"), theirs = opened("b/table");
    for (int n = 0; n < 300; n++) MUST(record(ours, F_SETLK, F_WRLCK, 2 * n, 1));
    MUST(record(ours, F_GETLK, F_WRLCK, 0, 0));
    MUST(record(theirs, F_SETLK, F_RDLCK, 591, 1));
    FAILS(record(ours, F_SETLK, F_WRLCK, 0, 0), EAGAIN);
    MUST(record(theirs, F_SETLK, F_RDLCK, 1, 1));
    MUST(record(ours, F_SETLK, F_RDLCK, 0, 0));
    MUST(record(theirs, F_SETLK, F_RDLCK, 0, 0));
    FAILS(record(theirs, F_SETLK, F_WRLCK, 589, 1), EAGAIN);
}

static void ignore(int signal) {}

/* It has pages and writes of a file on rank 1. Once its input ends, that rank is down. */
static void stuck(void) {
    int file = opened("a/one/f"), lock = opened("a/one/lock");
    first_byte(file);
    MUST(write(file, "new", 3));
    MUST(creat("written", 0644));
    MUST(read(0, &(char){0}, 1));
    MUST(flock(opened("a/other"), LOCK_EX));
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    ualarm(100000, 100000);
    FAILS(flock(lock, LOCK_EX), EINTR);
    MUST(creat("interrupted", 0644));
    for (;;) pause();
}

#define SCENE(name) if (!strcmp(arguments[1], #name)) return name(), 0

int main(int count, char **arguments) {
    SCENE(beside);
    SCENE(exits);
    SCENE(mapped);
    SCENE(renewed);
    SCENE(mapped_by_child);
    SCENE(mapped_and_evicted);
    SCENE(mapped_and_evicted_with_record);
    SCENE(mapped_by_grandchild);
    SCENE(mapped_by_stranger);
    SCENE(daemon_evicted);
    SCENE(daemon_closes);
    SCENE(orphan_evicted);
    SCENE(closes);
    SCENE(stale_page);
    SCENE(execs);
    SCENE(evicted);
    SCENE(closed);
    SCENE(crossed);
    SCENE(crossed_between_mounts);
    SCENE(queued);
    SCENE(closed_late);
    SCENE(directory);
    SCENE(sealed);
    SCENE(ranges);
    SCENE(stuck);
    return 2;
}
