# How the defects in contents got past every check

At `6c1af07` the project had passed 140,000 seeds of the simulator, 44 runs of chaos, pjdfstest, a million operations of fsx, and a list of promises that someone other than the author had
checked. A short script then lost data on a healthy cluster in several ways. This entry asks of each check why it saw nothing, so that the next gap can be found sooner.

## Each check, and what it could not see
| Check | What it did with contents | So it could not see |
|---|---|---|
| The simulator | Its workers reserved two block ids and sent a `Write` themselves. The client's buffers, uploads and commits were async code, which it never ran | Any defect of that code. It checked that the rank stores the extents that it is sent |
| Chaos | Files of 4,800 bytes at most, each closed straight after its one write, and one such file open on a client at a time | A full buffer, a second chunk, an append, a mapping, a child process |
| fsx and pjdfstest | One process on one mount, and for fsx one file | A second writer, a second mount, many open files, a fault |
| `mount/contents.rs` | Seven tests on two mounts, written with the code | See below |
| Real programs through kills of holders | `git`, `tar`, `rsync`, `make`, Snakemake | They close one small file before they open the next |

The test of two appenders is typical. Each wrote lines of 103 bytes, committed after every line, and the log was read once both had finished. So nobody read
the log while it grew, which is when readers got wrong bytes. The test passed because it used the code as its author imagined it being used.

## Four causes
**The bounds were large, and every test was small.** A session could hold 4,096 block ids, and the request for more failed with an error that became a lost write. No test had more than a few
files open. The database has tiny settings for the simulator, so its journals roll and its tables compact in every seed. The client's contents had constants.

**The count of rare branches measured only what was simulated.** "All 91 rare branches were reached" sounded like coverage of the system. A branch is counted only if someone marks it, and
code that the simulator cannot run gets no marks.

**The gap was known, and was written down instead of closed.** `docs/promises.md` said that chaos "says little about long writes", and listed files that stay open through a drain under
"Checked by nothing". [Entry 73](73-what-a-session-takes-with-it.md) says in bold that contents are the least checked part. Chaos had found one loss of written bytes by luck
([entry 72](72-a-drain-under-a-writer.md)). The response was to mend that bug, and to run the same load 25 more times. More seeds of a load say nothing about what is not in it.

**A warning was mended as a special case.** [Entry 16](16-file-contents.md) ends with a test that failed once, because a child's `close` had taken an error that nobody looked at. The fix gave `fsync`
a count of its own, and left `close` with the same flaw. The cause was that an error was reported once, and that rule stayed.

None of the defects needed bad luck. The new jobs of chaos broke three promises in their first run, of 20 s with no fault ([entry 80](80-checking-contents-from-outside.md)).

## What has changed, and what has not
Contents are a state machine whose bounds are settings, and the simulator fails unless it reaches each of them ([entry 81](81-contents-in-the-simulator.md)). Chaos runs programs' patterns
rather than the author's. Both checks were written from the promises, by someone who did not write the code.

The same kind of gap remains wherever logic is outside a state machine: the mount's dealings with the kernel, and the library's handling of file locks. Only chaos and staged tests reach those. The section
"Checked by nothing" in `docs/promises.md` should be read as a list of likely defects.
