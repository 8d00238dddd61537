# I8. Three tests of faults prove little, or depend on luck

State: mended

**How it showed.** `a_missing_fence_is_noticed` passed on any cluster that had stopped, for whatever reason. `writes_that_an_eviction_loses_are_reported` failed beside other tests.
`an_undurable_intent_is_noticed` missed its breach once on a busy machine. And CI ran none of the ignored tests.

**Cause.** The first accepted a missing audit as proof. In the second, any child of the test process closed its copies of the writer's descriptors, which committed them. The third needs a fault to land in a narrow window.

**Mend.** The first now accepts a missing audit only if a server has stopped for a spoilt journal. The second's writer is a process of its own, and it is no longer ignored. CI also runs every case in `cases/` that does not depend on luck.

The third seldom met its breach at all: 1 finding in two runs of 40 s. The directories in which a client was to earn a new intent lay inside the run's root, for the whole of which it already had one. And each visit removed what it had made, so its loss could not be seen.
They now lie beside the root, and a visit either makes or removes. Three runs then had 3, 24 and 19 findings. The test is still slow, and run by hand. For how long it runs, see [I21](bug-I21-short-runs-may-do-too-little.md).

**Test.** Those.

**Review.** By reading only. The first test is now stricter: it took any `Checked` finding, and now also needs a log that names a spoilt journal. The suite's short run of jobs was repeated with new seeds, half of them on two cores ([156](156-an-outside-check-after-the-second-mends.md)).
It failed twice in 11 runs, by [C80](bug-C80-mkdir-of-a-moved-directory-gives-estale.md), and never since that was mended. Those short runs draw a new seed each time, so any rare defect of rankfs can fail them now and then.

**Review.** Somebody else ran the new visits against all three breaches that need them, with the options of their tests, on a busy machine. `UndurableIntents` gave 17, 18, 16 and 8 findings of the kind that its test demands, `ShallowIntents` 48 and 65, and `NoReadConflicts` 5 and 2. No run missed its breach, though the last has little to spare.
