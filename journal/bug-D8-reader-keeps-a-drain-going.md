# D8. A reader, or `df`, keeps a drain going for ever

State: mended

**How it showed.** A job looked at ten files a second by old handles, or twelve mounts were asked `df`. The drain never ended.

**Cause.** A rank retired only after a whole pass over its rows in which nothing was written and no session was there. Each reader opened one.

**Mend.** Sessions no longer spoil a pass. When only they are left, the rank takes no new ones for 2 s, and retires as soon as the others have gone. If one stays, as for a file lock, readers are let in again until it has left.

**Test.** `censuses::a_drain_ends_although_readers_keep_coming` in the simulator, and the two cases.

**Cost.** At the end of a drain a new reader waits for the retirement, or for 2 s. That doubles at each further try, up to 16 s.

**Review.** Beside sixteen readers that kept coming, the holder of the drained rank or of its heir was killed, at ten moments each. The drain ended within 15 s each time. It also does if no client reaches one of those holders: `unreachable::a_drain_ends_although_no_client_reaches_its_holder_or_its_heirs`.
