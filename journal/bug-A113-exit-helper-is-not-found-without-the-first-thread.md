# A113. The exit helper is not found once a program's first thread has ended

State: mended

**How it showed.** On RADOS, `main` left by `pthread_exit`, and another thread called `exit`. A handler's write then gave -EIO.

**Cause.** The mend of [A110](bug-A110-relative-paths-fail-the-library.md) read `/proc/self/maps`, which is empty by then.

**Mend.** The library reads the calling thread's maps.

**Test.** The case `exit_handler_cannot_write_once_the_first_thread_has_ended`.

**Cost.** None.

**Review.** A reading of the change found no fault, and its case passed eight times of eight. No other attack was staged.
