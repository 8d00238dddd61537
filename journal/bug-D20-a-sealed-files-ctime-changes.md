# D20. A sealed file's ctime differs between two reads

State: open

**How it showed.** In seed 93200888 of the simulator's `sealing`, one of 1,500, two reads of one file in a sealed tree gave different ctimes. Its other times and its link count were the same.

**Cause.** Not traced.

**Mend.** None was tried.

**Test.** The case `sealed_files_ctime_changes` replays that seed, and is expected to fail. A change to the simulator's schedule may move the seed.
