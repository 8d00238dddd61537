# H31. One user's open directories slow every call on the mount

State: mended

**How it showed.** By reading, and then in its case. Beside other jobs' 8,000 openings of a directory, a `stat` took 1.15 ms, and 0.15 ms without them.

**Cause.** Before each request the mount looks whether the caller's job has locked a directory ([C14](bug-C14-directory-flock-is-local.md)). For that it copied the list of every job's open directories, under one lock.

**Mend.** The list is kept by the opener's process and process group, so a request meets only those of its ancestors and of the groups that they have left.

**Test.** The case `anothers_open_directories_slow_every_call`. It compares times, so it is run by hand.

**Cost.** None known.

**Review.** The new keys were compared with the rule for who is in a job, and find every opening that it admits. No opening is dropped under the list's lock, and its keys go before its address can be used again. The case passed.
