# A3306. A purge takes a user's numeric name for another's id

State: mended

**Found by** a tester, which is a model, at `425f5d2b`.

**How it showed.** `find --user 20417 --delete` removed the files of uid 20417, and not those of the user of that name.

**Cause.** A number was tried first.

**Mend.** If the two readings differ, it is refused, and `+ID` always means an id. Trying the name first, as find(1) does, would have turned a script's id into somebody else. `--older-than 6ms` is refused too.

**Test.** `a_purge_takes_no_users_name_for_anothers_id`. It fails on `425f5d2b`.
