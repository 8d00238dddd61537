# H36. One monitor's wrong clock makes new mounts fail

State: mended

**How it showed.** In a review of [H26](bug-H26-certificates-never-expire.md). One monitor of three started with its clock fifty years ahead, and the others were slow. A mount with a sound credential exited, and said to get another.

**Cause.** A client that starts takes any refusal for final. A refusal for the date may be one daemon's alone.

**Mend.** That one is final only if the client's own calendar agrees. Otherwise it waits for another monitor as usual, and gives the refusal as its reason if none lets it in.

**Test.** The case `one_monitors_clock_turns_a_mount_away`.

**Cost.** A client whose credential has ended, and whose clock is behind, takes 30 s to say so.

**Review.** Somebody else restarted one, and then two, of the three monitors with their clocks fifty years ahead. Four new mounts started, and they and an older one worked through handovers. A mount whose own clock was as far ahead was refused. Nothing was found.
