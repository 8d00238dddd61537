# I3. The simulator's judge misses an eviction in a holder's last step

State: mended

**How it showed.** Contents seeds 30338014 and 30385325 blamed a holder for an eviction that the administrator had ordered.

**Cause.** The judge looked at a rank's evictions after each step. A holder that evicted and stepped down in one step had no rank to look at.

**Mend.** A server keeps the evictions of the rank that it last gave up, and the judge reads those too. It excuses nothing new.

**Test.** None of its own: other changes have moved both seeds.

**Cost.** A former holder keeps 8 bytes for each eviction that its rank remembered.
