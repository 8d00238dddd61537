# B1027. After a killed synchronous write, the node's next append overwrites synced bytes

State: mended

**How it showed.** A job with `O_DSYNC` was killed while its append waited for the journal. Another job's `O_APPEND` write then landed at offset 0.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** The mount raised its lower bound on the kernel's size before the request had its answer. After an error the kernel keeps the old size, and a write before that bound counted as no append, even with `O_APPEND`.

**Mend.** A write or `fallocate` that ends in any other way than success takes the bound back. And a write with `O_APPEND` whose call can be seen is an append wherever it is, unless it has `RWF_NOAPPEND`.

**Test.** `an_append_after_a_killed_synchronous_one_overwrites_nothing`, which fails on `938540b6`.

**Cost.** None.
