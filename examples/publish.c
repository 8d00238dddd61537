/* Publishes a result as a pipeline step would, and reads it back as a second client.
 *
 *   cc examples/publish.c -Iinclude -Ltarget/release -lrankfs -o publish
 *   LD_LIBRARY_PATH=target/release ./publish
 */
#include <fcntl.h>
#include <rankfs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static int64_t check(int64_t result, const char *call) {
    if (result < 0) {
        fprintf(stderr, "%s: %s\n", call, strerror((int)-result));
        exit(1);
    }
    return result;
}
#define CHECK(call) check(call, #call)

static struct rankfs *new_client(void) {
    struct rankfs *fs;
    if (rankfs_connect(NULL, NULL, &fs) < 0) {
        fprintf(stderr, "%s\n", rankfs_connect_error());
        exit(1);
    }
    return fs;
}

int main(void) {
    struct rankfs *writer = new_client(), *reader = new_client();

    const char result[] = "chr1\t12345\tA\tG\n";
    CHECK(rankfs_mkdirs(writer, "/runs/42", 0755));
    int fd = CHECK(rankfs_open(writer, "/runs/42/draft", O_WRONLY | O_CREAT | O_TRUNC, 0644));
    CHECK(rankfs_write(writer, fd, result, strlen(result), -1));
    CHECK(rankfs_close(writer, fd));
    CHECK(rankfs_rename(writer, "/runs/42/draft", "/runs/42/variants.tsv"));
    CHECK(rankfs_sync(writer)); /* From here on it survives any crash. */

    struct rankfs_dir *dir;
    struct rankfs_dirent entry;
    CHECK(rankfs_opendir(reader, "/runs/42", &dir));
    while (CHECK(rankfs_readdir(dir, &entry)))
        printf("%s\n", entry.name);
    rankfs_closedir(dir);

    char text[100];
    fd = CHECK(rankfs_open(reader, "/runs/42/variants.tsv", O_RDONLY, 0));
    fwrite(text, 1, CHECK(rankfs_read(reader, fd, text, sizeof text, 0)), stdout);
    CHECK(rankfs_close(reader, fd));

    CHECK(rankfs_disconnect(reader));
    CHECK(rankfs_disconnect(writer));
    return 0;
}
