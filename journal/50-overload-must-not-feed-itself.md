# Overload may cost time, and nothing else

**Problem.** `rankfs bench kestrel` collapsed twice on a busy machine, and evicted live clients, which loses their early replies.
It can be made to at will, by giving its 12,000 clients and 35 daemons four cores: `taskset -c 0-3 rankfs bench kestrel --seconds 20`.

| | Operations a second | Sessions evicted | Holders deposed | |
|---|---|---|---|---|
| Before (`915ddd4`) | 0, from the 40th second on | 10,363 | 1 | Stopped after 141 s, with 128,000 sockets just closed |
| After, but for the pacing of other ranks | 15,586 | 0 | 0 | Ran to its end, through a kill |
| After, with cheaper messages too | 33,440 and 30,943 | 0 | 0 | Likewise |

That machine had only 16,384 ports for outgoing connections, which probably made each redial dearer than usual.
On **two** cores nobody was evicted or deposed either, but a fifth of the clients had still not started when it was stopped after 5 minutes. We suspect
the sessions that were opened in search of shadows: each renews every 3 s for ever, and there can be 15 to a client.

## The loop
A client gave a silent connection 5 s, and then dialed again. That put it at the back of the queue that it had been waiting in, behind a
handshake. Both ends gave a handshake 10 s, so once the queue was longer than that, all work on it was thrown away. Worst was
a rule meant to save clients: within 9 s of eviction they dialed every 1.5 s. A client that had waited for 36 s could then never get in.

The mistake was to use one timer for two questions: is the path there, and is the server keeping up? Dialing again helps only with the first.

| How to tell them apart | |
|---|---|
| Longer patience alone | Not built. A client whose partition heals after 40 s would be evicted, since TCP's backoff is by then tens of seconds |
| Dial a second connection and keep the first, as servers do with monitors | Not built. It still sends a handshake for each slow answer |
| **Ask the kernel** | The far machine acknowledges packets however busy its daemon is. A client's socket now breaks after 8 s without that (`TCP_USER_TIMEOUT`, and keep-alive while it only listens) |

A broken path is redialed at least every second, which costs the server nothing. A connection that stands is kept for 30 s, then
60, then 120: that is only for a relay which acknowledges and then swallows. A handshake gets 120 s; the bound on how many may be open is as it was.

## Three smaller loops
Each remedy of [13](13-when-the-client-loses-patience.md) now backs off when it turns out to have been needless.
- **Monitors.** A request that took 300 ms brought in two more subscriptions, which were dropped 10 s later and made again. That time now doubles with each relapse.
- **Silent monitors** were redialed every 5 s. **A wrong guess** was that, with all three dialed, they could be left for 120 s, as the kernel
  would report a dead one. The simulator has no keep-alive, and its seed 2100 kept a client on an old map for that long. Neither has a relay,
  so the rule changed and not the simulator: 10 s, doubling.
- **Other ranks,** for shadows, are dialed only after four times the longest that the owner has lately taken. One that is slow to answer puts off the next likewise.

## The rank's side
A queue can still be longer than 45 s, and the rank cannot see who is in it. The driver could measure its lag, but not that of
the kernel's queues or of the network. What the rank can see is a queue's front: clients that are heard after long silence. So nobody is
evicted within 3 s of such a straggler. A client on a bad link could straggle for ever, so after 10 minutes of silence a session goes regardless.

## Silence that outlasts a takeover
Each successor used to start the 45 s afresh, so takeovers every half minute kept a dead client's locks for ever.

| | |
|---|---|
| Journal the wall-clock time when it was last heard | Wall clocks may jump, and it would count the time in which the rank had no holder |
| **Journal for how long holders have listened in vain** | Every 2 s, only for sessions with no connection, and only while no stragglers arrive |

After a takeover every client counts as a straggler. So a holder that does not live until they have all come, and 3 s more, adds nothing.
A hello clears the note, and the welcome waits until that is durable. An absence in the journal therefore also proves that no
lease has been granted for as long, and the successor need not outwait one.

**What is left.** A client that says hello after 44 s is not safe until that is durable. If the holder dies first and the client is cut off
again, it is evicted 3 s into the next term. It had not been served for 45 s by then. Takeovers less than 3 s apart kept a dead client for ever,
until [65](65-what-still-waits-for-a-client.md).
