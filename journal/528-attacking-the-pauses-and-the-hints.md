# 528. Attacking the clients' pauses and the hints of shadows

A model that had written neither attacked [532](532-keeping-the-queue-out-of-the-network.md) to [534](534-stolen-cores-and-shared-hosts.md) on real processes, as of `dbf16581`. It spent about 10 minutes on that, and not the 30 that were asked for. The machine's load was 100 to 130, and each row is one run.

## A holder that stands still looks like an overfull link
`rankfs bench kestrel --ranks 2 --clients 128 --rate 1200 --faults 0`, on loopback, while a script stopped processes.

| What happened | Sessions called delayed, of 95 | Then | Before 532 |
|---|---|---|---|
| The holder stood still twice for 0.75 s | 83 | The slowest 1% of calls ended 2.4 s late | 0.7 s |
| That, and it fell silent 2 s later | 80 | **It was replaced after 4.09 s** | 1.14 s |
| It stood still once for 0.8 s, and then fell silent | 69 | **4.09 s** | |
| The clients' own process stood still for 2 s, and the holder then fell silent | 0 | 1.06 s | |
| Writes to the store took 700 ms | 0 | | |

A renewal's round trip includes the holder's own pauses, and machines often stutter before they die. 532 says what became of that.

## What held
A mount used a path into another rank's subtree. The rank above it was slow twice, for 0.7 s, and then silent. The path resolved in 0.22 to 0.27 s, with the start of `stat`, in all six stagings:
as it was pinned, after the subtree had moved, after either node had renamed a directory above it, when it had been used before it was pinned, and after the top had moved.

Fifteen servers on five addresses held six ranks, on two of them. Each holder's host got standbys on all three others, and nothing moved afterwards. But when one of the two fell silent, two of its three ranks went to one host, and another host got none.
That was at a load of 190, and I did not find the cause.

## Not attacked
A link that is really overfull, and stolen cores.
