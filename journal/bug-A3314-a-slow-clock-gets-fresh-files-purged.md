# A3314. A machine whose clock is behind gets fresh files purged

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** A job appended to an old file on a node that was 90 days behind. Its times stayed old, and a purge took it. Reads there, and new files at a server that was behind, went the same way.

**Cause.** Each machine dated files by its own clock.

**Mend.** Servers correct theirs by the monitors', and clients by the ranks' ([701](701-one-time-for-the-cluster.md)). It also ends what a later tester found: a holder whose clock was ahead lost every contest for a busy name at another rank, since a transaction's seniority is a wall time.

**Test.** `a_node_whose_clock_is_behind_dates_its_writes_and_reads_rightly` and `servers_whose_clocks_are_behind_date_new_files_rightly`. Each fails on `425f5d2b`. In the simulator, `a_file_is_dated_rightly_whichever_one_clock_jumps`, with the breach `OwnWallClock`.

**The attack on the mend.** A second tester started a machine with a monitor and a server 40 days behind, while another monitor was down. Its own monitor vouched for it, and a later purge took its files. Two monitors that differ are now a dispute: the later time is taken, which costs future dates if the wrong machine is ahead, and purges are refused meanwhile.
