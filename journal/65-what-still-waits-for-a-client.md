# Three waits for a client, and which could be ended

## Takeovers less than 3 s apart kept a dead client for ever
A holder journaled silence only once it had caught up, which takes 3 s ([50](50-overload-must-not-feed-itself.md)). Stragglers on bad links
had the same effect on longer terms.

| | |
|---|---|
| Count short terms towards the 45 s | Tried, and a script fails. A live client that needs longer to reach a holder than any of them lived would be evicted 3 s into the first long term |
| **Count them towards the ten minutes** after which a holder that is behind already evicts | A second figure in the same note. No client is evicted sooner than one long-lived holder could have done it |

A holder that is behind notes only sessions that it has never heard: after 1 s, and then each time its term has doubled, so a reconnect storm
writes few such notes. So up to half of each term is not counted, and terms of under a second still add nothing.

## A dead sharer blocks `ls` for 45 s, and must
A client with a prefix grant ([32](32-the-shape-of-grants.md)) may have been told early that it made names, which died with the holder. Only it
knows them. A listing without them is a stale read after a reply, unless the client never comes back, and only its eviction makes sure of that.

- *Evict sharers sooner.* That loses a live client's early replies after a shorter partition.
- *Journal that a sharer has nothing outstanding.* Its next early reply would have to wait for a record that says otherwise. That is what dropping
  the grant after 2 s idle already does.
- *Serve the pages outside its prefixes.* `ls` needs them all.

Not changed. `rankfs blocked` names the client, and `rankfs client evict` ends the wait.

## A file lock holds a drain open
A lock ends with the session that took it, so a client stays with an empty rank until it unlocks ([13](13-when-the-client-loses-patience.md)).
To end that, the heir would have to adopt the session, or rewrite lock rows that may be on any rank by then. That is not small, and the wait harms
no job. But nothing said why the drain stood still. Now `rankfs status` names a client that has not left after 2 s, the likely cause, and the remedy.

## Found on the way
Two stalls, each once in 30,000 fresh seeds, and each older than these changes.
- *Seed 64,006,226.* A client closed during a handover, just after its monitor had lost power. Only an open request made it turn to the other monitors,
  so it said goodbye to the old holder for 3 s, gave up, and left its grants locked for 45 s. An unanswered goodbye now counts as well.
- *Seed 64,224,800.* A rename had fetched a directory with a shadow on some rank, and waited for a cache lease while that rank retired. It then
  waited for the retired rank, which only another change of the map would have ended. Now it starts again with fresh rows.

`rankfs chaos --faults add-and-drain` found a third, with no fault at all: a drain that usually takes 7 s lasted until the load stopped. **The wrong
guess** was a lingering session, or that no moment was free of transactions. A log of the passes showed one step running for 75 s. It gave the heir up to 128
stubs, each only if its inode was still as it had been fetched, and clients kept changing those. A step that is undone now splits in two.
No seed had found it, since their load ends. With the fix, two runs of 80 s each began 10 drains, where they had begun 1 and 2.
