# E50. A full store refuses to make a name that exists

State: mended

**How it showed.** `a_full_store_is_reported_and_waited_for` failed now and then: making a directory that existed gave ENOSPC, where a disk gives EEXIST. So `mkdir -p` through the libraries failed on a full store though it had nothing to do. A mount looks the name up first, and so hid it.

**Cause.** Since [E9](bug-E9-full-store-cannot-be-emptied.md), a rank refused whatever might add something before it had looked at the change.

**Mend.** A change that makes or links a name is run first, and refused for lack of room only if it would have succeeded.

**Test.** `a_full_store_refuses_only_names_that_would_be_new`, which failed without the mend.

The first test was also wrong since E9. It let no create fail, and so passed only if the rank did not measure its room while the disk was full. It is replaced by one with the same disk, load, report and audit. There, ENOSPC is allowed for a new name, from when the disk is filled until every writer has got on afterwards. The name is then made again, which fails if the refusal had any effect. After that no error is allowed.

**Cost.** On a full store such a refusal does the change's work, and waits for what that would wait for. Not measured.

**Review.** Somebody else filled a store under two ranks. Through a mount, new directories, files, symlinks and links, within a rank and between the two, gave ENOSPC. After both holders were killed no name or link count showed any of them, and with room again a directory and the links between ranks could be made. `rankfs check` found nothing. Both tests passed ten times out of ten on a busy machine.

The replacement is as strict as a sound system allows. A full store must refuse what adds something, so the old demand could not stand. The new test excuses only ENOSPC, only for a create or a link, and only until each writer has got on. Renames, removals and EEXIST get no excuse, the repeat shows that a refusal had no effect, and the audits are the same. Like the old one, it does not show that any call waited. By the code it could still fail a sound system, if a rank's measure of the full disk reached it only after every writer had got on. That was not seen.
