# H33. One credential can get others refused a lock that is free

State: mended

**How it showed.** By reading, and then in the rank's tests. Two sessions of one credential contended for 4,200 locks, and the holder answered no question. The rank then refused another credential's lock without asking its holder, who may have closed the file already.

**Cause.** A rank kept 4,096 such questions in all, and an unanswered one for a minute. Beyond that it asked nobody.

**Mend.** The limit is for each credential's holders.

**Test.** `crowding::a_credential_that_never_says_whether_it_keeps_its_locks_leaves_room_to_ask_others` among the rank's tests.

**Cost.** None known.

**Review.** From reading only. The count is right when a question is asked again, or its session ends. It is charged to the holder's credential, so a stranger who contends for 4,096 of that credential's locks at once can still use it up.
