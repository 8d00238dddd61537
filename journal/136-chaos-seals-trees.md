# Chaos seals trees

**Problem.** Only the simulator sealed under faults, and it has no kernel. The kernel's cache, the holds that a mount keeps and the swap of a link had met one staged kill.
Nor did chaos say much about directories that are leased whole: a rank leases only quiet ones, and chaos's are always busy.

**Options.**

| | |
|---|---|
| Add sealing to the cells of four names, and search for an order | Rejected on paper. A seal touches every name of a tree, so the cells would no longer be independent |
| Let each job check its own answers | Rejected on paper. It cannot know what another mount was told, or whether a fault excuses an error |
| **Record the calls, and make the changes commute** | A change leaves a token, as a line in a file or a name in a directory. A look reads the whole tree, so it shows which changes it has, and no search is needed |

A tree is surely sealed once a seal has returned **or any change has been refused**. The second clause is what checks "all or nothing" when the sealer is killed and never hears.
From then on every look must match the first in names, inode numbers, modes, sizes, mtimes, link targets, bytes and the length of the list of extended attributes. One file in ten is read through
a new hard link in a directory that moves by itself. Before the seal the same tokens check promise 7, and the tree rests for long enough to be leased whole.

The only excuse is an eviction: a client that faults could have evicted may see errors, and may lose a removed tree. A job that holds nothing may meet a removed tree half gone.

**What it leaves out.** A tree's own mount, permanent names, other users than root, renames of a top, and mappings. The tests in `mount/sealed.rs` have those, and `through-faults` below has the first.
The rule that a removed tree is freed is checked only at the end, when the mounts have gone.

## Results
Debug builds, with two or three runs at once on 8 cores, and all but the first two with `--starved`. The first eight runs are of `0802981`'s mends, just before they were rebased.
The last five also have `d6c97a0`'s cache lease of one second. **Every run is listed.**

| Seeds | Store, mounts and faults | Faults | Takeovers | Trees sealed | Looks | Changes made, and refused | Verdict |
|---|---|---|---|---|---|---|---|
| 13500 | Local, 2, none | 0 | 0 | 20 | 902 | 93, 1,434 | Kept |
| 13501 | Local, 2, all | 52 | 27 | 23 | 1,178 | 108, 1,902 | Kept |
| 13502-13504 | Local, 5, kills of holders, drains, zombies and evictions | 192 | 191 | 91 | 5,515 | 458, 9,135 | Kept |
| 13505 | Local, 2, all, beside every other job | 46 | 27 | 5 | 365 | 17, 676 | Kept |
| 13506, 13507 | RADOS, 4, all | 128 | 73 | 37 | 1,650 | 176, 2,578 | Kept |
| 13511-13513 | Local, 5, as 13502 with pauses of clients and partitions too | 219 | 179 | 142 | 8,181 | 803, 13,156 | Kept |
| 13514, 13515 | RADOS, 4, all | 121 | 77 | 70 | 3,604 | 247, 6,127 | Kept |

Few trees are sealed under all faults, because a seal waits for every rank and every client. That is why six runs leave out the faults that kill clients or stall the store.

| Planted breach, with no faults | Findings |
|---|---|
| `NoVoiding` | `SealedTrees` 144, the first after 3 s. Opens with `O_CREAT` then hang (by my reading, because the client's sealed page and the rank disagree for good), so this run takes five minutes |
| `HeldTreeGoes` | `RemovedTrees` 905 |
| `NoRevoke` | `Versions` 36, `SealedTrees` 139 |

`WriteThroughSeal` was not tried: a mount's `open` is refused before any write. The simulator notices it.

## The real engine
`examples/variant-calling/through-faults` runs the 130 jobs on three nodes. Two mount the environment by itself, and the third through an ordinary mount. Each alignment and each call hard-links
a sealed reference from rank 1 into a directory on any rank. As the run starts, the link is swapped to a version that cannot run anything, and the old one is removed. A holder is killed every second or two.

| Store | Holders killed | Variants | Afterwards |
|---|---|---|---|
| Local | 59 | All 1,279 as on a local disk | Every tree freed within 22 s; `rankfs check` found only the root |
| RADOS | 49 | The same | The same, within 43 s |

