# B2540. Reading back the end of a growing file sleeps for 6.6 ms

State: mended

**Found by.** A tester (a model), with a job that adds a record to an `O_RDWR` file and reads it back.

**How it showed.** 1,000 records took 6.8 s, and 0.04 s if the size was set first.

**Cause.** The fill raises the kernel's size by a notice. The kernel takes the size and then waits for the last page, which that very fill has locked. The mount took the notice for blocked only once it had found its thread asleep after three timers.

**Mend.** For the first 0.3 ms the mount watches where that thread sleeps. If it waits for a page, the size has been taken. The timers remain for a kernel that does not say. The same records now take 0.45 s, in a lightly optimised build on a busy machine.

**Not chosen.** A fill by the thread that wrote would need no notice, since its write has ended. But that helps no other thread, and a write can itself cause a fill, by a fault on its source. A notice of no bytes would need no page, but raises no size.

**Test.** `reading_back_a_new_record_waits_for_no_timer`.
