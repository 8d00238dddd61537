# E1213. `repair` and `check` wait in silence when Ceph has no good copy

State: mended

**Found by** a tester (a model), with `tools/repair-hangs-when-ceph-has-no-good-copy.py`.

**How it showed.** All three copies of a table had rotted. Ceph called it unfound, and answered no read. `repair` printed nothing for as long as it was left.

**Cause.** Reads have no limit, and neither command said what it waited for.

**Mend.** After 10 s they name the object, with the commands that show whether it is unfound and that give it up. After 60 s they fail. Silence is never taken for damage, since an outage looks the same. `backup`, `restore`, `du` and `find` name such an object too, and go on waiting.

**Test.** `an_object_that_gives_no_answer_is_named_and_nothing_is_given_up`.

**Cost.** An outage of over a minute ends a repair, which must then be run again.
