# A28. A node that missed a drain holds nothing at the heir

State: mended

**How it showed.** A node was away while its rank was drained. Long after it was back, a file that it had open was removed and purged.

**Cause.** It ended its session on seeing that the rank had retired, and opened none with the heir, so no census asked it.

**Mend.** It opens one if it may hold anything.

**Test.** `censuses::a_client_that_missed_a_drain_holds_its_files_at_the_heir` in the simulator, and the case.

**Cost.** One session.
