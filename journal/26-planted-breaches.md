# What the planted breaches said about the faults

A checker that passes proves little until it has failed. Of 16 safeguards taken out one at a time, the first try
noticed 13. The checks were not at fault in the other three: the breach had not *happened*.

- **No holder's lease.** A deposed holder that reaches the store finds the fence at its next append, within
  milliseconds. And for the first 10 s its followers' read grants keep the successor from changing what they could read.
  My zombies lasted 3 to 7 s and had the store. Besides, each job on a follower soon waited on a change, and stopped
  reading. Now one zombie in four loses the store for 15 s, and each client has a reader that gives up and tries again.
  Without this breach, the campaign would have passed and never tested the lease.
- **Others see a change before it is durable.** `kill -9` loses nothing that has reached the local store's page cache,
  so the window was microseconds. On RADOS, with the holder cut off from the store, it is the whole lease.
- **A holder blamed for a stalled store.** The monitors cannot write the map while the store is stalled, so this
  breach could do nothing. "One monitor's word is enough" did nothing either, in 49 partitions: a
  monitor that is cut off from the servers was always cut off from its peers too. Now a holder is simply deposed.

[Journal 331](331-chaos-and-fuzzing-runs-up-to-5a48fb40.md) has the table.
