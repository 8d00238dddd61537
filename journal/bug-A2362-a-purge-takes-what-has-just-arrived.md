# A2362. A purge takes what has just arrived

State: mended

**Found by.** A tester, which was a model, on real processes.

**How it showed.** `find --unused-for 30d --delete` removed old files that a user had moved in seconds before. `6m` was six minutes, and `50TB` was 50 TiB.

**Cause.** A copy brings its times along. The guard was a second option, which missed files that came with their directory.

**Mend.** [Journal 475](475-what-a-purge-and-a-backup-spare.md).

**Test.** The cases of A2362, and the tests in `commands/values.rs`.
