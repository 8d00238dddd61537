# A220. `fallocate` grants ten times the size of the store

State: mended

**How it showed.** `posix_fallocate` succeeded for any length, so a job that used it to be sure of room learnt nothing.

**Mend.** It gives ENOSPC if the range needs more than `statfs` shows free, less what the file already has (`File::check_room_for`). Nothing is set aside, since blocks are never written in place, so two jobs can be promised the same room.

**Test.** `fallocate_refuses_what_cannot_fit`.

**Cost.** A `fallocate` that needs room asks for the store's figures, which a mount keeps for a moment.
