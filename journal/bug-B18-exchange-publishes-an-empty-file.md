# B18. `RENAME_EXCHANGE` publishes an empty file

State: mended

**How it showed.** A file that was written and still open was swapped into place as the call's second name. Another node read nothing.

**Cause.** A rename committed only its first name's writes.

**Mend.** An exchange commits both.

**Test.** The case of B18.

**Cost.** None beyond that commit.
