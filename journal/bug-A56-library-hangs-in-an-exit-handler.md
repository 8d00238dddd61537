# A56. On RADOS, the library hangs when an exit handler writes

State: mended

**How it showed.** A program registered an exit handler, connected, and saved a file. The handler saved another of 1 MiB. The header said that this may give -EIO, but the program had not ended after 150 s.

**Cause.** `exit` destroys librados's own variables before it runs such a handler, so the connection to Ceph is ended first. Every later call to the store then counted as an outage, and was tried again for ever.

**Mend.** librados cannot be started again in that process. So once its connection has been ended, each block is stored or read by a run of `rankfs exit-helper`, which connects afresh (`store/src/rados/exit_helper.rs`).
The program is looked for beside the library and in `../bin`, where a build and the package put it, and must not be a stranger's. If it is not there, or cannot reach Ceph, the call gives -EIO and does not hang.

**Test.** The cases `library_cannot_write_from_an_exit_handler`, and `library_hangs_in_an_exit_handler` for a library with no program. See also [A106](bug-A106-exit-handler-waits-for-an-ended-upload.md).

**Cost.** Half a second before the first such transfer, and a process and a connection for each, four at a time. Nothing changes before `exit`.

**Tried and failed.** Rejected on paper only: replacing `__cxa_atexit` for the whole program, loading librados with a second C library, and sending the bytes through the rank, which takes 128 KiB of a chunk at most.

**Review.** Of the first mend, which only ended the hang. On RADOS, an exit handler read a large file, saved two files in turn, and wrote and then disconnected. Each of those gave -EIO, and each program ended within about a second. A handler that was the first to use the data pool stored its file. Nothing new was found.
The helper was then attacked by someone else, who found [A109](bug-A109-exit-handler-runs-a-strangers-program.md), [A110](bug-A110-relative-paths-fail-the-library.md) and [A111](bug-A111-exit-helper-outlives-its-program.md). It worked in the package's layout, with SIGCHLD ignored, with standard input closed, and with another real user than the effective one. Its command line has the keyring's path and no key.
