# G490. A load in bursts moves a rank back and forth between throttled servers

State: mended

**How it showed.** One rank had one standby, on a machine at a load of 105 to 142. Whichever server had held the rank for 5 s was stopped for 70 ms in every 100. The rank moved five times in 65 s, where `docs/promises.md` says never back and forth.
Then both servers got the same quota, of 12 ms of processor time in every 100, enforced by `SIGSTOP`. Four jobs made and removed directories for 12 s in every 20. In 80 s the rank moved three times in one run and once in another.
The build before [231](231-judging-by-service.md)'s count of stalls did not move it. No job waited over 0.4 s, and nothing was lost.

**Cause,** from reading `monitor/src/pace.rs`. Three punctual seconds prove that a holder carries its load, even if there was none. And a late beacon counts its whole gap as lost, though the server may have stood still for only half.
So a loss of 70% passes for a collapse, which lifts the hour's doubt. Likewise a holder that stood still for 31% of the time (110 ms in 360) was deposed in both of two runs, after 8 and 14 s, though the documented limit is half.

**Mend.** Only the time that a server has lost counts, less the processor time that it got meanwhile, and a collapse takes nine tenths ([266](266-judging-by-lost-time.md)).
A quota of under a tenth of a core still looks like a collapse, and the monitors have nothing to tell the two apart by.

**Test.** `bursts_that_use_up_any_holders_quota_never_send_the_rank_back` among the monitors' tests, and the case `throttling_in_bursts_sends_no_rank_back`.
