# A rank much larger than its cache

**Problem.** The first run of `bench archive` on real rows (112 million files, a machine at load 75 to 110) gave 4,949
skewed look-ups a second and 1,257 cold ones, and the process grew by 176 bytes for each cached file.

## Filters that cost more than they save
By arithmetic, 340 million keys at 12 bits are 510 MB of filters, half the cache. Each comes with its partition's index,
so a cold look-up read 20 KB of filter to learn that a file which exists may exist.

**Options.** No filters in the oldest layer, as RocksDB can do: but a small rank's only layer wants them, for every
create. Filters stored apart from indexes (`06`): a new format. **A budget:** a layer's partitions get filters until
those add up to a sixteenth of the cache, and a filter that passes everything after that. It changes no format, leaves
ranks of up to 14 million files as they were, and spends the budget on entries, which sort first and are the rows that
are looked for in vain. Only this one was built.

Look-ups a second, at `3150c0f` with and without the budget, alternately on two idle machines of 8 cores:

| | Every filter | **With the budget** |
|---|---|---|
| Skewed | 24,150, 23,848; 18,880, 17,064 | 28,620, 20,215; 23,744, 20,280 |
| Scattered | 11,313, 11,266; 9,247, 8,389 | 14,071, 13,065; 11,572, 10,967 |
| Cold | 6,203, 5,713; 4,292, 4,540 | 7,507, 7,928; 6,108, 5,922 |
| Bytes a stored file | 52.2 | 48.2 |

One skewed run of the four was slower with it. Not measured: creates in a cold directory beyond the budget, which now
read a block where they read a filter.

## Blocks just too big for the allocator
A block ended at the first row *past* 8 KiB, which the allocator rounds up to 10. Ending it 128 bytes sooner, together
with the budget, took the process from 176 to 152 bytes a cached file. At `47adeac` it was 165, and the cache's own
count had gone from 136 to 146; which change since `3150c0f` did that was not looked for.
