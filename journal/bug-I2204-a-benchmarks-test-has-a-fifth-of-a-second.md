# I2204. Tests of the benchmarks fail if a rank stalls for a fifth of a second

State: mended

**Found by.** A run of `scripts/test` at a load of about 150. A model that checked the changed tests found the cause, by reading.

**How it showed.** `bench::imported_files_are_read_and_their_cost_is_reported` saw no request in its stage `cold`.

**Cause.** That stage lasted 0.2 s, and counts only the requests that end in it. The test is of what is reported, and demands no speed.

**Mend.** It, and three others with stages of 0.2 to 0.5 s, now have 2 s. Their assertions are unchanged, and none inflicts a fault. That reader accepted the change as just as strict.

**Cost.** The longest, `mdtest_has_every_stage`, takes about half a minute, beside the other tests.

**Test.** Those four.
