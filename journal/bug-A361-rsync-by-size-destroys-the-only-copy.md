# A361. `rsync --size-only --remove-source-files` destroys the original of a file without contents

State: mended

**How it showed.** A file from `import --listing`, or from an import by `44879182`, had its source's size and no contents. `rsync --size-only` skipped it, and `--remove-source-files` removed the original.

**Found by.** The author of the mend of [A290](bug-A290-an-import-loses-the-only-copy.md).

**Cause.** That rsync asks only for the size, and never opens the file.

**Mend.** Mounts and the C library show such a file one byte short, as a copy that was broken off would be. One of a single byte shows two. The stored size stays, so older stores need no change.

| Other ways | Why not |
|---|---|
| Show 0 | The kernel would read it as empty, with no error |
| Show one byte more | Tools that resume, such as `rsync --append`, take a longer file for done. With a shorter one they try to append, and get EIO |
| Fail its `stat` | That stops `ls`, `rm` and the `rsync` that fills it |

A false size was first turned down because it spoils the sums that such trees are loaded for. A byte a file does not.
A tool that goes by the name alone, as `cp -n` does, skips any file, whole or not, on any disk. `rsync --ignore-existing` and `mv -n` then keep the original.

**Test.** The case of A361, in `cases/tools/moving_in_again.py`, moves files in by six of rsync's modes. Before the mend, `--size-only` lost all three.

**Why the size must be false.** Before it removes the original, that rsync does only one thing to the copy: `lstat`. Of the answer it uses the type and the size. The request is the same as for `ls -l`, and so is the system call.
So there are three possible answers. The true size and type destroy the only copy. An error, or another type, is a larger falsehood, and stops the tools that would fill or remove the file. What is left is another size, and one byte is the least that it can differ.
`st_blocks`, and so `du`, go by the stored size. The file shows its true size as soon as it has contents.
