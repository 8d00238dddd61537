# 447. A third check of the changed tests

A model that wrote none of them read every change to an existing test, judge, model or step of CI from `b27e8e13` to `ab8ad677`. It ran no test, but read the logs of others' runs. It found changed tests inside source files by searching for assertions. No new excuse in a judge was seen to hide a breach. Each weakening has a reason.

| Test | Change | Verdict |
|---|---|---|
| The case of C112 | Marked as starving the machine | **Weaker.** It takes 12,000 threads, but no script runs it now. Its last run failed, which showed B2005. It was run again only after this reading, and passed |
| B12's stalled append, and H22's client that never joins | Had to pass, and are now expected to fail. B12's stall of a minute is gone | **Weaker.** Justified: one mend hung jobs, the other lost answered changes, and both were undone. Three new tests guard against them |
| G23's cases of killed holders | Three standbys in place of two, and the request need not fail. The status must name it | **Weaker.** Justified by G2100. An open case keeps the old demand, and is run by hand |
| B252's dead writer | Replaced. The 20 s now hold only once it is evicted. Otherwise the limit is 60 s, by hand | **Weaker.** Justified: the short wait was B2103 |
| The simulator's judge of contents (B2000) | Excuses EIO beside a killed job's held write | **Slightly weaker.** It needs the same client and file, a fault since the write, and a backlog that has not ended. Any fault will do, not only a failed upload. Contents are judged as before. The test of seed 299 does not assert that it needed the excuse |
| The race tester's control (I1909) | Allows zeros beside a truncation, on a local disk | **Slightly weaker.** It would miss a judge that gave that kind wrongly. On rankfs they still fail a run |
| The model `callers` | A mount can die, and a rerun can only look. A dead mount's second promise is excused | Stricter. The excuse covers only new states, and A1103 admits it with a test that is expected to fail. Two more flaws are caught |
| The case of C1037 | Gives a bystander 30 s in place of 6 | Looser in time. The bug's wait lasts 45 s, so it still shows |
| Four tests of the benchmarks (I2204) | Stages of 2 s in place of 0.2 to 0.5 | **Changed after a failure.** As strict: they inject no fault, and demand only that some request ends. That a stall caused the failure is inferred |
| Cases of C92 | The open one has to pass again, by hand. CI allows five refusals in 100, and five in 30 | Stricter than at `b27e8e13`. Without the mends, 16 in 100 were refused, and 8 in 10 of a shorter form |
| A140's limit in the simulator | 200 commits must be survived, and 6,300 ranges reported | Follows the new limit. It no longer reaches the report of too many commits |
| Cases of C84 | Replaced. The unlock must end while the stranger's rank is stopped | As strict. The open one still fails, so they can |
| Cases of A650 and C1341 | Take hold after their node has answered, in up to ten tries | As strict. They fail if that is never staged |
| C14's lock through `opendir` | Replaced. The other job's listing must show both files | As strict, and beside 100 other listings. It would stage nothing if that job took 2 s to start |
| H1751's inode numbers | Replaced, and must now pass | Stricter: 1,000 numbers in place of 100,000 |
| A1103 in the simulator | Also mounts, modes and second answers | Stricter |
| A1328's socket, and the case of B2006 | Must now pass | Stricter |
| The case of F7 | Demands EIO, and is in CI | Stricter. It used to pass without its mend |
| Cases of E1224, E1800 and C1653, and C1034's control | Five ways of damage, scripts that stop at an error, and the control is back | Stricter |
| The judge of a large repair | Lost extended attributes must be matched by a lost note of an import | As strict for files. It used to refuse those true reports |
| The case of A30, and `through-faults` | Up to 20 fillings until the race is staged, and a wait for a state that lasts | As strict |
| Cases of A1806, B423 and G1705, tests of G1101 and H1751, the repairs' rig, and the hostile client's judge | Share code with new tests, or know a new query | As strict |

The new tests that CI runs were read for failures by chance. Four points were passed on, and all were taken up within that range:

- B35's cases held a lease and would have died of SIGIO. They now ignore it.
- The cases of A650 and C1341 had lost their retry, so a stall of a second failed them. They have one again.
- A serving holder could rewrite its deposits while they were being damaged. The cases now wait for the sweep, and an excuse that let them pass with no damage has gone.
- A benchmark's test failed in a run of CI's script, with a stage of 0.2 s (I2204).

These could still fail by chance, though none is likely:

- F1908's case must catch a purge half done, in nine ever larger tries. Both runs in the logs needed two.
- F7's case gives a rank 2 s to drop a snapshot, and A140's must stop a mount before its timer commits a write.
- B2004's case gives a new helper 25 s, and B2001's gives a store 25 s to be seen.

A2155's case passes even if its loss of power took nothing, and says so. The tests in `splits.rs` have never shown G630.

The cases `two_mounts_both_win_one_rename` (C1) and `many_open_files_cut_a_confined_mount_off` (H4), which are run by hand, missed their time limits on a busy machine at `aa658876`. They are unchanged. C1's and C112's passed afterwards: see [448](448-the-last-checks.md).
