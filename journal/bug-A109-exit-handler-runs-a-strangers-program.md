# A109. An exit handler can run a stranger's program

State: mended

**How it showed.** The library was alone in a folder inside one that all may write, as a build in `/tmp` is. Another user made `bin/rankfs` there. Root's program then ran it as root, when its exit handler wrote a file.

**Cause.** The mend of [A56](bug-A56-library-hangs-in-an-exit-handler.md) took any file at `../bin/rankfs`.

**Mend.** The program and its folder must belong to root, to the process's own user, or to the owner of the library or of its folder (`store/src/rados/exit_helper.rs`). Their modes are not looked at.

**Test.** The case `exit_handler_runs_a_strangers_program`.

**Cost.** If somebody else installed the program, an exit handler's transfers give -EIO.

**Review.** By reading only. A stranger's file, symbolic link or `bin` is refused, also with the library directly in `/tmp`. Only owners count, so a trusted user's program that all may write is still run, as it would be from a shell.
