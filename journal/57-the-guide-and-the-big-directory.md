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

Left alone: mounting twice at one place stacks two mounts, the helper does not know `mount -f`, and purging the package
leaves the links of enabled units.

## Ten million entries in a directory
The only run so far had others waiting 2 s, on a machine at a load of 60 to 110. We suspected tombstones, compaction and
the check for a last entry. **It was none of them:** on an idle machine, with nothing changed (`915ddd4`), the longest
wait was 175 ms and emptying took 182 s instead of 790. (That run's OSDs were in memory, some of it swapped.) Scans were
already bounded, and emptiness is a count, not a scan. `docs/scale.md` has three more runs, with the denser
blocks of `56`. The same three machines without them (`73f5860`) emptied it in 278, 232 and 243 s, and the longest waits
were 261, 173 and 229 ms.

The earlier runs that filled their disks did so because BlueStore touches all of its sparse file in the end, however
little it holds: 24 GiB for three OSDs.
