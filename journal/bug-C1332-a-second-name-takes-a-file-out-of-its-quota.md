# C1332. A file leaves its quota when a second name is moved out

State: mended

**Found by.** A tester, which was a model, on real processes: `site/moving-a-second-name-out-frees-a-file-from-its-quota.py`.

**How it showed.** A quota of 4 MiB counted nothing for a file in its tree, which grew to 21 MiB.

**Cause.** A file with several names left a tree along with any one of them.

**Mend.** It leaves no tree while it has several names.

**Cost.** If all its names are moved out, it counts until a recount, or until only one is left and that is renamed.

**Test.** `a_file_stays_in_its_quota_when_a_second_name_leaves`.
