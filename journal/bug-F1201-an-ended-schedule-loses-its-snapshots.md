# F1201. After an upgrade, ending the old schedule has another delete its snapshots

State: mended

**Found by** a tester (a model), with `recovery/ending-an-old-schedule-deletes-its-snapshots.py`.

**How it showed.** A slow schedule from `44879182` was ended beside a new, fast one. At the fast one's next snapshot, all that the slow one had taken before the upgrade were deleted.

**Cause.** A snapshot's nonce names its schedule. That release left it 0, which counted for whichever schedule was first in the list.

**Mend.** A nonce of 0 belongs only to the interval that the catalog still has from that release. If that release had no schedule left, such snapshots stay until they are removed.

**Test.** `a_snapshot_goes_only_for_a_later_one_of_the_schedule_that_took_it`, over every history of five requests.

**Cost.** Snapshots of an ended schedule of that release must be removed by hand.
