# C18. `rankfs_readdir` hangs in a forked child

State: mended

**How it showed.** A program forked while it listed a long directory. The child waited for ever for the next page.

**Cause.** It takes no client, so it missed the check that the other calls make.

**Mend.** An open directory knows its process. In a child, reading gives -ENOTCONN, and closing touches nothing of the parent's client.

**Test.** The case `library_readdir_hangs_in_a_child`.

**Cost.** One `getpid` for each name.
