# Two things that had never been seen properly

## The guide, on separate machines
`docs/deploying.md` says what was run. The units, the package and the mount helper worked as written. The stumbles:
- **A `umask 077` in step 1 lasted into step 5,** and made `/lab` private to root. No test runs the guide's
  lines in one shell, as a person does.
- The guide made two ranks, and never said that the second does nothing until something is pinned.
- Replacing a machine needs new names for its credentials, and a monitor's old one cannot be revoked until the new monitor
  is up. The guide had said only "start it on a new machine".
- `rankfs fs` in the administrator's folder said to copy a credential that had never been made, and `mount -o remount`
  called `remount` unknown.

Mended later: mounting twice at one place stacked two mounts, the helper did not know `mount -f`, and purging the package
left the links of enabled units.

**The corrected text was then run from the top twice,** with its blocks cut out of the file and only the addresses changed,
on packages of `9999684` and `a0887da`. No line of it needed a change.
- The first run's eight jobs did 11,526 rounds of calls. The longest took under 0.5 s through a killed holder and the rolling
  restart, and 1.6 s through a destroyed machine. A few took up to 0.8 s with no fault, and we did not find out why.
- **Three of those rounds failed their check, with no failed call and no fault near.** They ran `tail -n1` on a log that both nodes
  append to, just while its lines differed in length. Appended bytes have no offset until their commit (`16`), so
  meanwhile `stat` on that mount gives a size that may end inside a line. A probe with uneven lines saw 3 cut lines in 1,800
  with four appenders a node, and none in 570 with one. Three calls reproduce it. The log itself was whole, and a read to
  its end gets all. Those three calls were a bug, since the other node had closed the file before the `stat` ([67](67-the-size-that-the-kernel-keeps.md)).
  An append that lands between the `stat` and the read can still cut a line, which is beyond close-to-open; `docs/compatibility.md` says so.
- The second run's jobs also read a log's last line under a lock, where it must be whole: 4,984 rounds, none failed, and every
  file and line was right afterwards. Its longest round, 4.4 s, includes polling for that lock.

The README's commands on a fresh machine of 32 cores (`9999684`): `scripts/start` took 205 s with its build, the
example with the kill 15 s, and then `scripts/test` 326 s, with 431 passed and none failed.

## Ten million entries in a directory
The only run so far had others waiting 2 s, on a machine at a load of 60 to 110. We suspected tombstones, compaction and
the check for a last entry. **It was none of them:** on an idle machine, with nothing changed (`915ddd4`), the longest
wait was 175 ms and emptying took 182 s instead of 790. (That run's OSDs were in memory, some of it swapped.) Scans were
already bounded, and emptiness is a count, not a scan. `docs/scale.md` has three more runs, with the denser
blocks of `56`. The same three machines without them (`73f5860`) emptied it in 278, 232 and 243 s, and the longest waits
were 261, 173 and 229 ms.

The earlier runs that filled their disks did so because BlueStore touches all of its sparse file in the end, however
little it holds: 24 GiB for three OSDs.
