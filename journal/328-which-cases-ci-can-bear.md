# 328. Which cases CI can bear

**Problem.** CI skipped 328 of 899 cases, so their mends had no guard. But one case that fails by luck refuses everything.

## What was tried
316 of them ran at `5a48fb40`, ten at a time on four cores, beside two race testers. Left out were the machine-wide `sync`, Slurm, those that fill every core, one of `chaos`, and two that ran by themselves. 302 passed, and none of the other 14 showed a wrong answer.

| Failed | Why |
|---|---|
| H2 | The case had rotted: its hand-made write lacked two newer fields. Mended, and it passes |
| H4 (two), D1, C1, F22 | Their staging ran out of time, or missed its moment |
| A140's dense fill, C85, G491, H38 (two), H28, H31 | They limit a time or a rate |
| C111 | It did not end in 900 s. Each lock costs more the more its job holds. `44879182` is as slow: 1,250 locks took 28 s on both |

125 short ones whose verdicts rest on no time or race then passed again. A third pass was spoilt by two emulators that had been given a higher priority: nine cases broke, those that were read in `up`, `client evict` or their staging.

| Option | Verdict |
|---|---|
| All that passed | No. Many race against what is left of B6, B8 and C160, or limit a time |
| The 125 | Too few passes to know. They are the next to try |
| **The 69 shortest of those, without `durable.py`** | Six more passes, five at a time on two shared cores. One case of B36 broke once, when its write got a rightful ENOSPC sooner than it expects. **The other 68 passed eight times of eight, and CI now runs them** |

So about 260 are still run only by hand, and not all of those depend on luck.

## Review of three changes to the tests
- **The counters of `readers_see_every_change_through_random_stops` lost their locks,** after it had hung once. That is as strict: racing increments can lose a count, but never bring it back to 0. It now also needs one look to have succeeded.
  The guess was that a killed reader had held a lock. On overloaded cores 0 of 430 rounds of kills left it held, which seemed to refute that. On idle cores, where readers are running when they die, **3 of 400 did.** The case without locks passed 20 of 20. Nothing points to a hang in the product.
  Five more places read a locked counter after a kill, and no longer do. `cases/run` now prints where a case hangs.
- **G533's case left CI.** Right: an open case cannot fail a run by its verdict, and this one starves those beside it. So nothing in CI runs real servers through an overload.
- **Only four cases of loans run on 6.1.** Fair for their cost: two others had not ended after 14 minutes in an emulator on crowded cores. Loans do work there: a deep `stat` takes 6 trips and 5 ms, against 11 and 20 ms without. `the_kernel_answers_nothing_for_a_stopped_mount` passed there once, in 18 s.

## The tests in Rust
- `cargo test --workspace` ran on two cores at `9f890a42`: all 1,481 tests passed in 28 minutes, without the build and the lints. One crate's examples in comments did not compile, because its sources had been updated during the run.
- **Nothing runs the ignored tests:** 34 of the cluster's, nearly all of them `chaos` with a planted breach, and a few of the models, the simulator and the local store. Those of `chaos` must meet a race within their time, so they are not for CI. They were not run in this check.

## On the last build
That is `48f4c1a1`, which lacks only a later mend of the monitors. There were seven minutes, on four cores.

| Check | Result |
|---|---|
| pjdfstest | All 8,798 pass |
| The race tester, 12 s a shape | Nothing in 484 rounds |
| fsx | **No verdict.** It had reported nothing when it was stopped, short of 100,000 operations |
| The 68 cases that CI gained | All pass |
| The cases that CI still skips | **Only 127 ran to their end.** 125 passed, and G14's and F3's broke as they started |
| `through-faults` | **Broke,** and was not run again |

**Run C112's case alone.** It holds 12,000 threads, and that machine had 32,768 process ids and other work. All three breaks came while it ran. `through-faults` got EAGAIN as `rankfs up` started a shell, and so unmounted everything under its jobs,
which then missed their files. In G14's case a `ceph` command failed, and in F3's a mount did not start. Their logs were not kept, so for those two the cause is inferred. Both had passed at `5a48fb40`.
