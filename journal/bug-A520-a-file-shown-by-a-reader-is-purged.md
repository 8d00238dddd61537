# A520. A file that only a reader has shown to a client is purged while that uses it

State: mended. It was in no release.

**How it showed.** On a rank that was both busy and crowded, one node had a file by `O_PATH`, and another removed it. After the next census the first could no longer read it. An open from the cache could have met the same end.

**Cause.** A client answers an [outline](240-upkeep-for-a-crowd.md) from the inodes that it has met. It looked for those in the rank's answers, and [readers](226-readers.md) had a message of their own. The two were built apart.

**Mend.** Both kinds of answer are noted. The match now names every message, so a new one cannot be forgotten.

**Test.** `a_file_that_only_a_reader_has_shown_is_owned_up_to_in_an_outline`, and by hand `a_file_that_only_a_reader_has_shown_is_kept_while_it_is_used`.
