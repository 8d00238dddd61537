# B42. Stores through a mapping land after a later `rename`, `link` or `chmod`

State: mended

**How it showed.** A job filled a draft through a mapping and renamed it before it unmapped it. Another node found the final name, with the right size, and read zeros. In
the same way a program lost the set-id bit or the capability that it was given after its stores.

**Cause.** Those calls commit the file's writes first, but only the kernel has the stores.

**Mend.** They have the kernel write the file's pages back first, as setting an mtime does ([B17](bug-B17-a-mapped-store-undoes-utime.md)).

**Test.** The two cases of B42.

**Cost.** Such a call waits for the write-back, and the pages are read again. Not measured.

**Review.** Someone who did not write it linked and renamed files while fsx stored to them, and nothing differed or hung. But a `rename` took a commit for each dirty page, which is [B35](bug-B35-renaming-a-mapped-file-takes-minutes.md).
