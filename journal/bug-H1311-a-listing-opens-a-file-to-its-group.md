# H1311. `import --listing` opens a file to its group

State: mended

**Found by.** It was known, and only documented. It was staged on the release.

**How it showed.** A directory of mode 700 with a list for one more user arrived with mode 770, and its file with 660.

**Cause.** Beside a list, the mode's group bits are the list's mask, and `find` cannot print whether there is one.

**Mend.** The group gets only the rights that everyone has, unless `--no-acls` says that the source has no lists. A directory that is narrowed so notes its source's number, so that `import --tree` may give it the rest.

**Cost.** Groups lack their own rights until the contents are brought in. A list that gives somebody less than everyone has is still not carried over, but a listing brings no contents.

**Test.** `a_listing_opens_nothing_to_a_group_that_a_list_shut_out`.
