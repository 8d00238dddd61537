# G2053. A mount dies if a pause ends while it can start no thread

State: mended

**Found by.** A maintainer (a model), who was looking for the cause of three deaths in the cases of [C160](bug-C160-a-slow-walk-through-two-moves-gives-estale.md).

**How it showed.** A mount was stopped for 13 s, and went on while no thread could be started. It aborted, and its jobs got ENOTCONN.

**Cause.** [G37](bug-G37-a-large-read-kills-a-mount-at-the-limit-on-threads.md) keeps a spare thread in each runtime by giving it work every second. But an idle thread ends after 10 s by the clock, which runs on while the mount is paused or starved. A runtime that then has none, and can start none, panics.

**Mend.** Each runtime has one thread that waits until the mount ends (`keep_spare_threads` in `mount/src/serve.rs`).

**Cost.** Five more threads that sleep.

**Test.** `a_mount_survives_a_pause_that_ends_at_the_limit_on_threads`, which fails without the mend.

**Whether it caused those three deaths is not known.** No log of them was kept. They came at about the same second of three runs that had begun together, on two different builds, and none of the later runs had one. That points to something that the three shared, such as the machine's 32,768 process ids. These mounts were stalled, and each had hundreds of threads starting.
32 more runs of those cases at a load of 130 to 190, with their logs kept, had no death. Nor did one in which threads were refused for 3 s in every 6. A wrong guess was that the search for mounts had met a line that it could not parse: by reading, none makes it panic.
