# 671. How far the spill's disk is trusted

## The problem
The [spill](478-spilling-the-copies-of-mapped-pages.md) decides which bytes of a page are committed. Its disk could lose a write ([A3104](bug-A3104-a-failed-local-disk-loses-synced-stores.md)), stall ([B3105](bug-B3105-a-stalled-local-disk-stops-the-mount.md)) or be full ([B3106](bug-B3106-a-full-local-disk-stops-every-user.md)).

## The options
Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A checksum beside each page, on the disk | A disk that loses both writes gives an older page that matches |
| A checksum in memory | Chosen. It takes 4 bytes for a page, and the kernel's page tables take 8 |
| Only a checksum | A volume that is full for a moment would then cost the job its stores, though with an error |
| A sync of each batch of 8 MiB, before its pages leave memory | Chosen too. Such a fault then costs only time |
| With no original, commit the whole page while the lease is unbroken | It would save the stores after true damage. But a change may be let past the write-back, so it needs a conditional commit. Not tried |
| Keep every written-back original in memory, and let write-backs wait for room | An exit would hang on a full disk. So if the spill is behind, they go back to their old places, which needs no room |

One thread at a time uses the disk, and its turn lasts until what it has read has been used. So no page can move between the reading and the comparison, and a stalled disk takes one thread.

## What it costs
Reading a mapping of 900 MiB through `O_RDWR`, with the spill in `/var/tmp`. The builds were not release builds, the machine's load was about 100, and other changes lie between them too.

| | Seconds, in turn |
|---|---|
| Before (`443c6e7b`) | 4.9; 3.8; 4.1 |
| After (`66aca7d1`) | 5.1; 4.8; 4.0 |

A slower disk would show more. None was tried.
