# C1413. In an overlay, a set-gid directory refuses those whom its list lets in

State: mended

**Found by.** A model that tested the release, with `user/overlay-forgets-groups-in-a-set-gid-directory.py`.

**How it showed.** A user who might write through a group in the list got EACCES from `open` and `mkdir`.

**Cause.** The overlay's request names the directory's group, so the mount did not believe the thread's groups.

**Mend.** After such a refusal, the call is made again with the thread's own groups, if its user is the request's.

**Test.** The case `a_list_lets_a_member_into_a_set_gid_directory_of_an_overlay`, which fails without the mend.

**Cost.** None for a call that is allowed at once.
