# A290. An import, and then `rsync --remove-source-files`, destroys the only copy

State: mended

**How it showed.** Imported files had their source's size and time, and no contents. `rsync -a --remove-source-files` skipped them, removed the originals and exited with 0. `rankfs check` found nothing. The import also dropped access lists without a word.

**Found by.** A review of the defaults, on real processes.

**Cause.** `import --tree` copied only names and attributes.

**Mend.** It copies everything, and a file gets its name only when it is whole. A file that has no contents, from a listing or an older import, shows 1970 as its mtime, and `check` counts it. See [journal 190](190-importing-whole-files.md).

**Test.** The cases of A290, in `cases/tools/moving_in.py`.

`rsync --size-only` needed a mend of its own: [A361](bug-A361-rsync-by-size-destroys-the-only-copy.md).
