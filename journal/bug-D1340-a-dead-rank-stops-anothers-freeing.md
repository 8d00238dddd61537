# D1340. While one rank is down, another frees no deleted file

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** One deleted file had once been on the dead rank. 150 MiB that had never been there stayed too.

**Cause.** A rank has one task that purges, and that waited for the dead rank's stub.

**Mend.** The task leaves whatever needs a rank that is down for a later round.

**Test.** `a_file_whose_former_rank_is_down_holds_up_no_other_files_purge`.

**Cost.** None: it adds no request, wait or stored byte.
