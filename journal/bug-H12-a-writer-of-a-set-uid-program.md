# H12. Whoever may write a set-uid program can become its owner

State: mended

**How it showed.** On a mount with `-o suid`, a user started root's program, and overwrote it on another mount. The new code ran as root. So it did if the user overwrote
it first, and ran it by an older descriptor.

**Cause.** The write clears the bit. But the kernel read the new bytes into the running process, or started it by the mode that it had last heard of.

**Mend.** While a program runs with set-id bits or capabilities, the mount gives the kernel no page of a version that has other privileges, so the process gets SIGBUS. A
program that once had a set-id bit starts only when the kernel has surely taken its present mode (`mount/src/kernel/programs.rs`).

**Test.** The two cases of H12.

**Cost.** Until the old process ends, the new version cannot be run or mapped on that mount. A privileged program is read anew at each start. Not measured.
