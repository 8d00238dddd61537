/* Writes one path through a mapping that outlives its descriptor, and at once reads the last byte by another. */
#include <assert.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int count, char **paths) {
    assert(count == 3);
    const long size = 8 << 20;
    int written = open(paths[1], O_RDWR | O_CREAT, 0644);
    assert(ftruncate(written, size) == 0);
    char *mapped = mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, written, 0), last = 0;
    assert(mapped != MAP_FAILED && close(written) == 0);
    memset(mapped, 'x', size);
    assert(munmap(mapped, size) == 0);
    assert(pread(open(paths[2], O_RDONLY), &last, 1, size - 1) == 1 && last == 'x');
}
