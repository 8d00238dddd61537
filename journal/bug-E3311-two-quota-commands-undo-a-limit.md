# E3311. Two changes of one quota at once undo a limit

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** `--bytes` and `--files` at once both succeeded, and one limit was the old one: 8 of 12 pairs.

**Cause.** The command read both limits, and wrote both back.

**Mend.** It sends what it has read, the rank refuses if that has changed, and it starts over. At level 2 it is as before.

**Test.** `limits_that_are_set_at_once_both_stay`. It fails on `425f5d2b`.
