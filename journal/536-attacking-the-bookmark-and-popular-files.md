# 536. An attack on the bookmark, and on popular files' counts

A model that had not written them attacked the bookmark that is written beside the append, and the links that wait for nobody. It worked from their promises, on real processes and the local store, in a build of `8845a311` with other changes.
Two scripts ran for 17 minutes. **Writing and reading them took only about five,** in place of the half hour that was meant. They found nothing.

## Older copies
Jobs linked a file across ranks and synced files of up to 60 KB. The holder was stopped, its objects were copied, and it ran for up to 20 ms more. All daemons and the mount were then killed, and the store was spoilt. Some rounds killed the successors too.
Segments were 16 KiB to 16 MiB, writes took 0 to 15 ms, and half the clusters had no witness.

| Done to the store | Rounds | Result |
|---|---|---|
| Nothing; or nothing, after the holder had woken up deposed | 10; 12 | Every synced file was there |
| All slots were put back; were removed; or one had a bit flipped | 20; 8; 8 | The same |
| The journal was put back, in some rounds again after a successor had run | 27 | In 12 every synced file was there. In 15 the rank stopped as damaged, and `repair` then left a sound file system |

One more round raised an alarm, since a status that was read at a load of 130 showed no phase. Nothing was lost in it.

## A popular file
Four jobs on two mounts linked and unlinked one file from three ranks. Two others read its count, and judged it by the calls that had begun and ended, and by a name that they had just seen.
Holders were killed or stopped 307 times, one or two at once. Of 201,000 looks among 41,900 links, none was wrong.

RADOS, a silent slot, and stores that an older build wrote were not tried.
