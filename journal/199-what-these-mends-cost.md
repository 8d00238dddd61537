# What the stop, the lease on pages and access lists cost together

## The trial
Release builds of `44879182` and `7814749d` in turn, three times, on a virtual machine of 32 cores that ran nothing else: `rankfs bench programs --store rados`, then `workflow`. The second has all the mechanisms, and few of the mends that their testers made.

**Only the first round can be compared.** In the others the machine's host was so busy that its processors waited for 330 to 2,300 s a run, and five of the eight benchmarks were not over in 130 s. The first round waited for 8 s (old) and 182 s (new, over twice as long a run). So this is one run each, and small gaps mean nothing.

| Seconds | `44879182` | `7814749d` | Third round: old | New |
|---|---|---|---|---|
| Unpack | 8.3 | 9.1 | 28.2 | 13.0 |
| Read on another node | 3.3 | 3.4 | 4.3 | 4.5 |
| Warm starts of Python | 9.3 | 7.6 | 22.7 | 9.1 |
| Link | 7.2 | 8.0 | 36.9 | 11.0 |
| Delete | 7.3 | 7.4 | 16.1 | 11.8 |
| `workflow`: run | 44.5 | 53.2 | Not over | 61.7 |
| `workflow`: delete | 31.5 | 35.3 | Not over | 38.8 |

Counts do not depend on the host. Warm starts went from 229 requests a second to 1, and `workflow` from 124,679 requests to 81,030 and 83,098. Its mounts used 462 s of processor time before, and 464 and 485 after.
`workflow` may have become a fifth slower. That needs a quiet repeat before anything is made of it.

## The import
After the new build's benchmarks, the same machine imported 245,689 names and 3.35 GiB in 42.9 and 40.5 s. `rsync -aHAXS` through a mount made 4,478 and 3,776 names in 25 s, so the import was 32 and 40 times as fast. The second round never got that far.
`rsync` was only sampled, on the tree's first names, and these copies were not compared with their source. Each of those rounds was then cut off in its clean-up, since `down` found the mount still in use.

An earlier run had the faults and the comparison, on an overloaded machine:

The tree was a machine's `/usr` and Rust toolchains, less files over 256 KiB: 262,399 names and 1.9 GiB, with lists, attributes or second names given to some files.

| | Took | Names a second |
|---|---|---|
| `rankfs import --tree`, killed once and run again, with a holder killed too | 90 s | 2,900 |
| A second run, which copied nothing | 10 s | 26,000 |
| `rsync -aHAXS` through a mount, stopped after 40 s | | 141 |

`rsync -aHAXScn`, run in 40 parts, then found no difference. Each was run once, in a release build without link-time optimisation, with the source and the local store in memory, and everything on three cores.
The machine's 32 cores had a load of about 90, which slows `rsync` more than the importer.
