# G3321. `nosymfollow` and `--rate 5k` are refused

State: mended

**Found by** a reviewer, which is a model, at `425f5d2b`.

**How it showed.** The mount option was unknown, though its opposite was taken. The rate had to be a plain number, unlike other counts.

**Cause.** Each had been left out.

**Mend.** The option goes to the kernel, and stays through a remount. The rate is read as any count.

**Test.** `nosymfollow_is_taken_and_holds_through_a_remount` and `the_rate_of_a_purge_is_read_like_any_count`. Each fails on `425f5d2b`.
