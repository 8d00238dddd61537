# C2051. `df` ignores a quota while its rank is silent

State: mended

**Found by.** A review of the timers, by a model. [405](405-timers-on-writes-and-locks.md) had left it as a guess.

**How it showed.** With its rank stopped, `df` in a project of 4 MiB showed the whole store's 269 GB.

**Cause.** After 3 s with no answer, the client went on as if there were no quota.

**Mend.** It waits (`client/src/client/quotas.rs`). Only the directory's own rank is asked.

**Cost.** Under a quota, `statfs` waits while that rank is down, as other calls there do. Elsewhere it still waits for no rank.

**Test.** `df_under_a_quota_waits_for_its_rank`, which fails without the mend.
