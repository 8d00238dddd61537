# 443. Untidy files, the last kinds of damage, and the pipeline through faults

Three checks of the operator's tools had not been made, or had no verdict. None of them found a bug in the product.

## Files as people save them
A script wrote each file again in one changed way at a time: other line ends, a byte order mark, stray spaces, other cases of letters and so on. A client then used it on a running cluster.

| File | Variants | Read rightly | Refused | Misread |
|---|---|---|---|---|
| `rankfs.toml` | 28 | 18 | 10 | 0 |
| A credential, and the authority's certificate | 11 each | 10 each | The empty one | 0 |
| A listing for `import`, changed by a script of our own | 9 | 0 | 9 | 0 |

Each refusal named its cause. Those of the settings are not TOML, or have a wrong value, such as `LOCAL` or `"1"`. A listing is `find`'s output and has NUL bytes, so an editor's last newline is refused too, by its record's number. [E1522](bug-E1522-a-kit-lacks-cephs-monitors.md) had tried `ceph.conf`.

## Deposits, and what a retired rank has left
These had been only garbled or missing, in a stopped cluster. `cases/repair/salvage.py` now damages the deposits, and a retired rank's manifest, table and pack, in all five ways and by silence, serving and stopped, under its one judge. `cases/repair/aftermath.py` does so to deposits that hold a dead client's synced change.

The six cases of `cases/repair/rot.py`, which spoil the disks of real OSDs under replicated and erasure-coded pools, all passed by hand at `e52a2576`.

One of the new cases failed once in five runs: a serving holder had swept its deposits, so the bad sectors lay in an old version. The cases now wait for that sweep before they begin, and aim at the newest version.

A wrong guess: the first case damaged a retired rank's newest table, and the repair found nothing. That is right, since no snapshot has that table.

## A report of lost attributes that seemed false
`repair_of_much_damage` once failed because a directory was said to have lost its extended attributes, and showed no difference ([426](426-the-tests-that-are-run-by-hand.md)). Its source had none.
But every imported directory has one: the import's note of its origin, which no listing shows. Nothing else in that case writes such a row, so the report was true and the judge was blind. It now asks for the note by name. Three more runs did not lose one, so this is traced by reading.

## `through-faults`
It had hung once, after the pipeline had given the right result. It waited to see its evicted node drained, but one run of the health check can both drain and resume a node that has no jobs. It now waits for the stand-in scheduler's record of the resumption.
It then ended with 0 on the local store, in a lightly optimised build with the mends of A1328, F1908, F2150 and E2151. All 1,279 variants were as on a local disk, through 218 killed holders and an eviction with a loss, for which 2 jobs were run again. Every tree's space came back within 29 s, and `check` found nothing.

## A lead that was none
A tester feared that root may not ask a user's private mount for its state, so that the health check would take it for dead and requeue the node's jobs. On a mount that refused root's `ls`, `rankfs mount --state` still said "serving". It reads an attribute in `system.`, for which the kernel checks no permission.
