# 640. Folders for the cases, and a shorter CI

## Folders
**Problem.** 148 modules lay in one folder. Besides `rig.py`, 54 of them lent 254 names to others, so no case could be read or removed alone.

| Option | Outcome |
|---|---|
| Move the files, and put every folder on the path | No. The tangle would stay |
| One library module for each old module | No. `from library.known import cut` says nothing |
| **Library modules by subject, filled by a script** | Chosen. It moved each lent name with all that it needs, about 2,100 lines, and merged the identical ones |

Helpers with one name and different bodies, such as `outcome` and `mount_with`, got names of their own in the library. The cases import those under their old names, so their bodies did not change. `scripts/lint` refuses an import from another folder of cases.

The list of cases and their marks was the same before and after, and all 1,181 of CI passed on `968c2e3c`'s program. The move broke `fixtures/make`, which CI does not run, until the next fixture was made.

## CI
It took 1,537 s. Linux 6.1's stage took 1,007 of those, and the Rust tests 306.

**A wrong guess.** I looked for something new and slow at a program's start, since no case took under 24 s in the guest. There was nothing: `up` took 7 s and each mount 4. But an idle cluster with its mounts used 40% of the guest's four processors, and the guest ran two.

| Layout | Outcome |
|---|---|
| One guest, two cases at a time | 1,007 s on a quiet machine. At a load of over 100 it had failed to start a cluster |
| Two such guests | At a load of 100, two cases could not mount in 280 s, and none ended well in seven minutes |
| **Four guests, one case at a time** | Chosen. All 43 passed in 337 s, though it began at that load |

The Rust tests are 4,687 s of work, or 146 on 32 cores. Two searches for a breach took about 200 s each and began last, so those now begin early.

Faults in the cases are still mostly staged by sleeps and stalled journals. A debug build can crash or hang at a named mark, and few cases use that.

## Two tests that were wrong
- C2542's case counted 81 looks in CI and 11 alone. Its job had inherited over 64 descriptors from the runner, and a job with so many costs a look at each. It now closes them. It then passed 48 runs of 48, and failed 24 of 24 without the mend.
- Five cases took the first fixture for the oldest, and `0.2.0` sorts first.

A model that wrote neither change found both as strict as before, and the four guests too. It showed that the first case would still fail beside about 84 others, since closing descriptors does not shrink their table. CI runs 21.

## Installed outside the checkout
Release builds of `a76c8924` came from `cargo install --git` and from the `.deb`, which was unpacked. Each ran the README's demonstration in 3 s, opened all four releases' stores, and ran the example pipeline to the disk's result. [616](616-a-newcomers-trial.md) installed the package under systemd.

## Three older changes, read by a model that wrote none
| Change | Verdict |
|---|---|
| [I2206](bug-I2206-the-race-tester-blames-a-page-that-linux-clears.md) | Sound. Zeros are excused only from the new size to that page's end, on the truncating node, while the calls overlap. An unexcused finding in the same read wins, in either order |
| [I2207](bug-I2207-a-case-counts-on-early-replies.md) | As strict in its verdict. It would no longer notice if up to three tries in four lost their early replies, as its entry says |
| C1706's case with a pause | It has gone with the writable overlay, which is now refused |

I only read these, and ran nothing new against them.
