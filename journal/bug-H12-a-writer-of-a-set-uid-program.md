# H12. Whoever may write a set-uid program can become its owner

State: mended

**How it showed.** On a mount with `-o suid`, a user started root's program, and overwrote it on another mount. The new code ran as root.

**Cause.** The write clears the bit. But the kernel read the new bytes into the running process.

**Mend.** While a program runs with set-id bits or capabilities, the mount gives the kernel no page of a version that has other privileges, so the process gets SIGBUS. A
program that once had a set-id bit starts only when the kernel has surely taken its present mode (`mount/src/kernel/programs.rs`).

**Test.** The case of H12. None shows that the second rule is needed: Linux 7.3 asks for the mode while it starts a program, but it may discard such an answer.

**Cost.** Until the old process ends, the new version cannot be run or mapped on that mount. A privileged program is read anew at each start. Not measured.

**Review.** Somebody else changed a running set-uid and a running set-gid program from another mount: through a mapping, by truncating and appending, by `copy_file_range` and by `O_TRUNC`. Each was then read, mapped or run again on the first mount.
In all 24 tries the old process got SIGBUS, and the new code never ran with its rights.
