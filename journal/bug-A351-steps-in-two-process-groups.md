# A351. A script's steps lose their order if one runs in a process group of its own

State: mended

**How it showed.** `timeout 60 cp zero/old one/copy; rm zero/old` ran while the journal of the copy's rank stalled, and the power then failed. Neither file was left.
The same script loses both on `44879182`.

**Cause.** Only the steps of one user's process group were ordered. `timeout`, `setsid` and an interactive shell start a new group, and `sudo` changes the user.

**Mend.** All the steps of a mount, or of a connection of the C library, have one order ([journal 215](215-one-order-for-a-client.md)).

**Tests.** The three cases of A351 in `cases/failures/deposits.py` copy under `timeout`, under `setsid` and as another user. Each lost both files before. The simulator's judge now orders all of a client's steps.
