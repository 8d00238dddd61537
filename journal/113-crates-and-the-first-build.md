# 113. Four more crates, and a first build in a third of the time

**Problem.** The command's crate had 25,000 lines, and two thirds of them were benchmarks and fault tests. The store's crate had a launcher for Ceph, which no
server needs. And `scripts/start` took almost four minutes from a fresh clone, on 32 cores that were mostly idle.

## The crates
`bench` and `chaos` start local clusters, and all three give orders to monitors, import trees and run `check`. So there is a fourth crate, `admin`, beneath them.
The store's tests of its three implementations moved to `testbed` with the launcher. The other way was a development dependency of `store` on `testbed`, which is a cycle,
and would have made the lowest crate's tests wait for the whole workspace to compile.

## The build
The release profile compiles each crate as one unit, so the build was a chain of single threads. After the split, on a busy machine, the rank took 52 s and
the command then 81 s, with link-time optimisation. Splitting alone could not halve that.

On 32 idle cores, with the crates already downloaded. One build of each, and then five runs of each in turn, in thousands of operations a second:

| | Build | `saturation --clients 200 --seconds 4` | `mdtest --only private --seconds 2` |
|---|---|---|---|
| `bddf62e`: the whole workspace, one unit a crate | 228 s | 119, 120, **130**, 130, 134 | 63, 66, **70**, 72, 74 |
| Split, only the command, 16 units a crate | 77 s | 113, 113, **122**, 123, 136 | 60, 64, **67**, 69, 78 |

The ranges overlap, but both medians are 5 or 6% lower. We had expected link-time optimisation to make up for the smaller units, and cannot show that it does.
**So only `scripts/start` uses 16 units,** and the release profile is as it was. The price is that a `cargo build --release` after it compiles everything again.
