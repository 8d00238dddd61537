# The rank map lists the monitors

**Problem.** [G266](bug-G266-a-moved-monitor-stops-takeovers.md): running servers never dialed a monitor's new address.

Only the last option of each list was built.

## Who says where the monitors are
1. *Only warn when a server's list differs.* Every server and all 12,000 mounts would still have to be restarted to move one monitor.
2. *An order that changes the membership, as in Raft.* Nothing here needs that, since the store's swap is what keeps two leaders from issuing one epoch.
3. **The leader writes its own configuration's list into the map.** Servers and clients follow the map.

A leader that hears no server, or has a shorter list, already wrote nothing without an order. That now also keeps a stray monitor from drawing the servers away. The price is that moving all monitors at once, under running servers, needs an order.

## How a server follows
1. *Replace its list with the map's.* On paper this deadlocks when all monitors move while the cluster is down. A server reads the old list from the store before it has reached a new monitor, and the leader, hearing no server, never writes the new one.
2. *Dial both lists.* A monitor that a server knows by another name would count twice towards a majority, and the silence of clients is counted by that majority.
3. **One link for each monitor, with the configured address as its second choice.** A connection that works is closed only once its replacement has been answered, as before, because a monitor takes a closed connection for a death.

## What `status` shows
A wrong address is only one way for a monitor to miss a server: a firewall does the same. So the warning is about the effect. It names a monitor that does not hear a server or a peer which others hear, once both have run for 5 s, and one whose list is not the map's.

**Cost.** Each map that a client is sent has the addresses, about 45 bytes for three. A client that was given only some monitors now turns to all.

## Review
A non-author reordered the list, respelt it, grew it to five and shrank it to three, under a running mount. A takeover after each took 0.2 s at most. A copied site's server joined the original ([G320](bug-G320-a-copys-server-joins-the-original.md)).
`monitor_apart` showed in none of 150 looks at a load of 108. It did show just after five of six pauses of a monitor, and may then name that monitor's peer. The alert waits two minutes.
