# 534. A machine that has lost its cores, and machines with several servers

## Stolen cores
**Problem.** [At full size](462-where-the-time-goes-at-full-size.md), each wait of over 2 s without a fault came with a machine whose host had taken 1.3 to 4.5 of its cores. Such a holder kept its rank for minutes. Its process never stood still as a whole and its beacons were punctual, so it did not limp.

**Choice.** Servers report the kernel's own count of stolen time. A holder that has lost a quarter of its machine over 8 s **hands over** to a warm standby that has lost a tenth at most.
[G533](bug-G533-overload-moves-ranks-of-healthy-holders.md) is that a holder's own work makes it look worse than an idle standby. Stolen time has that flaw in two ways, and each has a rule:

| Danger | Rule |
|---|---|
| All hosts are overfull, and take only from machines that have work | Nothing moves if most holders on other hosts are robbed too |
| A quota takes cores from whichever machine has this rank | A rank stays for 30 s, and goes to no server that has handed one over in ten minutes |

Servers on one machine report the same figure, so overload there moves nothing.

**Not chosen.** The share of *wanted* time that is stolen would be fair to an idle standby. But in that run the standbys lost 7% of their cores while they used 8%, and so looked worse than the holders.
A robbed client's machine is not helped, and nor is a machine that is slow for a reason that the kernel does not count.

## Several servers on a machine
The monitors already kept a standby off its holder's host. But one host's four ranks could all have their standbys on one other, which would then get all their clients' hellos at once.
Two standbys now change places whenever that leaves fewer such pairs, and neither comes nearer to its holder. Each exchange lowers the sum of the squares of the pairs' counts, so they end. Among equal successors, the one whose host has the fewest ranks is chosen.
