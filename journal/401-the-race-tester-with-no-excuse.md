# 401. The race tester with no excuse for a plain `read`

All 16 shapes, by `scripts/races`, on a debug build with the changes of `d8079f48`, before their last rebase. The runs shared four cores of a busy machine with each other and with other cases. Zeros or an error from a `read` fail a round.

| Linux | Each shape | First seed | Rounds | Calls | Failed rounds |
|---|---|---|---|---|---|
| 7.3 | 115 s, 31 minutes in all | 160001 | 6,849 | 2,637,144 | 0 |
| 6.1, emulated | 38 s | 161001 | 368 | 27,694 | 0 |
| 6.12, emulated | 38 s | 162001 | 578 | 38,476 | 0 |

On 7.3 `sendfile` showed zeros beside a truncation 42 times, as it can on a local disk. The slowest call there was again a truncation of 1.14 s in `truncations`. That is a lapse with no fault, and its cause is still not known ([B241](bug-B241-a-truncation-lets-a-recall-lapse.md)). The emulated runs are too small to show a rare race.

The 33 cases of `cases/old-kernel.txt` also ran on Linux 6.12 for the first time, at `342b921d`. All passed.
