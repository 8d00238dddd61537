# A110. The library loses its way if it was given relative paths

State: mended

**How it showed.** On RADOS, an exit handler's write gave -EIO if `LD_LIBRARY_PATH` was relative. So it did if the cluster's folder was given by a relative path, as the default is, had its own keys, and the program had changed directory.

**Cause.** The mend of [A56](bug-A56-library-hangs-in-an-exit-handler.md) gave up on a relative name of the library. And the paths of Ceph's configuration and keys stayed relative, though they are first read at the first transfer, and again by each helper.

**Mend.** The library finds its file in `/proc/thread-self/maps`, and `rankfs_connect` makes the folder's path absolute.

**Test.** The case `exit_handler_cannot_write_after_relative_paths`.

**Cost.** The helper needs `/proc`, and is looked for beside the library's real file, not beside a symbolic link to it.

**Review.** A program whose first thread had ended found no maps: [A113](bug-A113-exit-helper-is-not-found-without-the-first-thread.md). From reading, a library that an upgrade has replaced still gives its folder, and an empty path stays as it was.
