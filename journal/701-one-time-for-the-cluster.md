# 701. No one wall clock dates a file

The promises say that wall clocks may jump. Yet a node dated its writes and reads, a rank all else, and a purge compared those with a third clock (A3313, A3314, C3315).

| Option | Verdict |
|---|---|
| The rank bounds a write's time on both sides | A write may rightly be hours old at its commit, on a full store. It mends neither reads, whose client decides that none is due, nor a wrong server, nor half a second of skew |
| The rank dates every write | `close` would move a time that `fstat` has shown, which `tar` and editors notice |
| Clients ask the monitors | One mechanism for all. But nothing makes the answer come before a client's first write |
| Clients follow the ranks, and servers nobody | A server that is 40 days behind dates new files so, and a purge takes them after the next takeover |
| **Servers follow most monitors, and clients the ranks** | Chosen. A rank's time comes with the answer to a hello, and so before any write |

A reading is an offset from the monotonic clock, with the round trip as its uncertainty. So a jump of the wall clock needs no new reading.

A machine keeps its own clock for as long as that lies within the readings and 2 ms. The first plan was always to follow. But a client hears sixteen ranks whose clocks differ by a millisecond, and its own writes would then be dated out of order on a healthy site. For the same reason a correction never takes the time back by less than a second.

It takes two monitors to overrule a server. With one, a wrong monitor would mislead every server that had heard only that one so far. A cluster with a single monitor is therefore not protected from a wrong server.

The check that stands for a model is a test of every case: which of four clocks is wrong, by how much, and which monitors have been heard. The simulator jumps a client's, a holder's and a monitor's clock in turn, and notices `OwnWallClock`. Its random seeds jump only servers' clocks, and do not judge times.

## What it costs
One small message beside each beacon and each answered renewal, in the same write. A virtual machine whose monotonic clock stands still in a pause dates files early by that pause, until its next renewal.

## Changed tests
I2's case set only the servers' clocks to 2100, and expected files of that year. Setting the monitors' too made it weaker, as its second reader showed, so it reads the year in the servers' own log. C200's two cases no longer get a wrong time into a file, so they pass whatever the rule that they were written for does. That rule's unit tests remain.

## Not done
`status` does not yet name a clock that is far off, and a commit is still dated by its last write.
