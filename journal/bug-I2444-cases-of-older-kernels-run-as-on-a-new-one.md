# I2444. The cases that imitate an older kernel run as on a new one

State: mended

**How it showed.** A case of A1328 failed ten times of ten, by sparing a file that only a new kernel can spare. The others passed, and showed nothing.

**Cause.** They change the kernel's greeting in the C library's `read`. The mount's new loop read it by a bare system call.

**Mend.** That one read goes through the C library again, and the cases now demand proof that their change was made.

**Test.** Each case that calls `mount_on_an_older_kernel`.

**Cost.** None.
