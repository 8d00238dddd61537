# C1005. Under another namespace's `/proc`, both nodes win a rename

State: mended

**How it showed.** After `unshare -pf`, two nodes both won 69 to 103 of 1,000 renames, and a group's member got EACCES.

**Found by.** A tester, a model that wrote none of the code, at `938540b6`. Its script is `nodes/both-win-a-rename-under-a-foreign-proc.py`.

**Cause.** Only the look at stacks checked whose `/proc` it was. All others read a stranger who had the caller's number.

**Mend.** The mount and its helper make a `/proc` of their own there, which has no path. A mount that may not is refused, and says why ([340](340-what-proc-does-not-prove-is-unknown.md)).

**Test.** `a_mount_under_another_namespaces_proc_knows_its_callers`, which fails on `938540b6`.

**Cost.** None.
