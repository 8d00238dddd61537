# The client keeps one cache table per rank, and distrusts answers that were overtaken

**Problem.** A cached value may be used only while the rank that leased it would still revoke it. Three
things make that harder than a map with a timer. The same topic can be leased by two ranks at once (a
shadow beside the owner, or the old owner and the new). A rank holds an answer back until what it saw is
durable, so answers and replies do not arrive in the order in which they were worked out. And the client
gives topics back by itself, with a change or to save memory, while answers that lease them are on their way.

## Where values live (compared on paper)
1. One table, with the granting rank beside each value. A second lease must either displace the first, whose
   rank then revokes something that we no longer know of, or make each slot a list. A lapse, a rejoin and a
   release each scan everything to find one rank's share.
2. **A table in each session.** A revoke, lapse, rejoin or release cannot touch the wrong rank, because it
   cannot see it. The price: a hit has to pick the table. It takes the handle's rank, and on a miss tries the
   few ranks that have ever lent it a shadow.

## Which answers are cached
The case that decided it: a look-up of `a` is held at the rank; the same client's unlink of `a` releases the
name and is answered; then the look-up's answer arrives, leased, and says that `a` exists. "Do not cache
until the change is answered" lets that through. So requests are numbered as they are sent, each topic that
we let go of notes the latest number, and **an answer is cached only if its request is newer**. The same rule
covers revokes, releases and lapses. The notes are bounded: after 256 they become one for all topics, which
costs the answers then in flight their place in the cache.

A capability that is declined, or has lapsed on our clock only, may still be on the rank's books. Left there,
they would slowly fill the session's limit on a mount that runs for months. So each keeps an empty slot, and
is released by the ordinary eviction. That has a second use: the table is a complete list of what the rank
could revoke, so a change releases only topics that are in it. A create of a new name releases nothing, and
needs no note.

## Figures
The machine alone, release build, one thread, three runs each, with a load average of 70 on 32 cores:

| | ns |
|---|---|
| Look-up hit (four slots, permission and name checked), 1,000 files | 220, 220, 221 |
| The same, 80,000 files, at random | 673, 734, 967 |
| Create: submit, early reply, three new slots, safe, eviction; cache of 4,096 | 623, 631, 642 |
| The same with the default cache of 262,144 | 857, 889, 927 |

The profile of a hit is flat: four hashes, four probes and three routings. In a large
cache the probes miss the processor's cache. One slot for both halves of an inode would save a probe, but
the halves are revoked apart, and a hit already costs far less than the FUSE call around it.

## Known limit
A look-up whose inode is on another rank reads the name and then the attributes, as a kernel does. If the
inode has meanwhile lost its last name, the name is read again. If it has others, the attributes may be
slightly newer than the name.

## Topics collided, and only a count showed it
A topic was XXH3 of the name, seeded with the directory's inode number. A test that holds 400 renames open got
only 280 of them prepared: the rest waited for locks on names that nobody had touched. XXH3 merely xors its seed into
a short input, so the names `0` to `1999` in 100 neighbouring directories had 119,720 topics among 200,000. Nothing
gave a wrong answer, because each value has its real key beside it, so no check of answers could have found it. But
such names evicted each other from caches, and a name in doubt blocked others. The seed is now hashed first: 200,000.
