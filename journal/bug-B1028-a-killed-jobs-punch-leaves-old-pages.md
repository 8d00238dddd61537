# B1028. A killed job's punch or truncation leaves its own node old pages for good

State: mended

**How it showed.** The punch landed after another job on that node had read the file. New openings there still had the old bytes 8 s later.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`.

**Cause.** The mount swept when the caller went, and the change landed later. No recall goes to a change's author.

**Mend.** No page of the file is filled until the change has been made or has expired, and the size is then renewed (`spoil_unless_defused`).

**Test.** `a_killed_jobs_late_punch_leaves_no_old_page`, which fails on `938540b6`.

**Cost.** That file's readers on the node wait about 2 s at most.
