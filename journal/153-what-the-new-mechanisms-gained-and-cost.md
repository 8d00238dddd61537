# What intents, packs and witnesses gained together, and what they cost

`bddf62e` and `6419922` ran in turn on one machine that ran nothing else, through mounts, on RADOS, with default settings. No run had a wrong answer, an eviction or a deposal.
The phases are those of `rankfs bench programs`, in seconds. The last column is `rankfs bench mdtest --only private`, in operations a second.

| Commit | Unpack | Read | Cold start | Warm starts | Link | Random names | Delete | `mdtest` |
|---|---|---|---|---|---|---|---|---|
| `bddf62e` | 9.54 | 4.19 | 0.73 | 7.80 | 10.03 | 3.99 | 5.63 | 12,160 |
| `6419922` | 5.37 | 1.23 | 0.40 | 4.63 | 3.07 | 0.92 | 3.92 | 7,254 |
| `bddf62e` | 8.82 | 3.25 | 0.64 | 7.60 | 7.67 | 3.72 | 5.38 | 10,951 |
| `6419922`, busy host | 5.43 | 1.11 | 0.36 | 4.43 | 2.80 | 0.87 | 3.97 | 4,261 |
| `bddf62e`, busy host | 20.04 | 7.20 | 0.77 | 8.41 | 10.74 | 5.52 | 12.10 | 10,628 |
| `6419922`, busy host | 8.33 | 1.81 | 0.67 | 6.94 | 6.32 | 1.37 | 8.78 | 4,099 |

In the three runs marked so, the machine's processors waited 16 to 38 s for their host. In the others they waited 0.1 s.

Every phase of `programs` is faster in each pair. **`mdtest` in private directories is slower in each pair, by 40% in the quiet one.** The cause is not traced.
That case had early replies already, so it gains nothing from intents, and it now waits for a witness, which was measured apart at about 180 µs a change.
The first thing to try is the same comparison with `--witnesses 0`, and then with followers off.
