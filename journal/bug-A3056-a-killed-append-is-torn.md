# A3056. A killed job leaves a torn record in a log

State: mended

**Found by.** A tester (a model): 32 of 60 kills of a job that appended by `writev`.

**How it showed.** The kernel sends an append of over 256 buffers or pages in parts. A job was killed between two, and the log ended in half a record.

**Cause.** The mount appended the first parts once their thread had left its call. That is right after a short count, which a killed thread never gets.

**Mend.** They are dropped if their thread is dying or has gone, whoever comes upon them: a timer, a `close`, or the next writer.

**Test.** `a_killed_jobs_append_is_whole_or_missing` tore 12 of 40 records on 0.3.0.

**Cost.** None.
