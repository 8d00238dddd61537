# 493. The sender reads its answer, and servers poll while they are busy

Making a small file through a mount took about 1.1 ms, where its trips need 0.2. The mounts' and servers' threads slept 17 to 19 times for it. A change passed five threads, and each woke with cold caches.

## What was built
1. **A mount's reader waits for its own answer** (`net/src/driver/borrow.rs`). If its request has sent a message, it borrows that connection: `SO_RCVLOWAT` keeps the connection's own thread asleep, and the reader delivers whatever arrives.
   It hands over as before after 0.8 ms, or when another request is waiting. A spinner keeps score, so waits for a commit or over a slow link soon stop being tried.
2. **The holder's thread that sent a record reads the witness's answer** in the same way, for 0.5 ms at most. It gives the connection back as soon as it has any other work, and a busy rank's engine never borrows.
3. **A server's threads poll for 1 ms** after their last request, while that keeps finding one (`threads/long_spin.rs`). They yield between looks. That time is taken out of the processor time that a rank reports, or the balancer would take it for load.
4. **A new small file keeps the extents of its commit,** so reading it back asks nobody. Only a plain commit counts, to an empty file, whose version it raised by one.
5. **A rename's two paths are read in one hand-over,** and not one each. **1,024 orders of listings** are kept for reading ahead, and not 64, within 131,072 files.

## Each by itself
These are median microseconds for an ordinary user's call, in three rounds of 300 in turn, with [a switch for each](493-switches.patch) on `e83e663a`. The build was the lightly optimised one, with the local store.
Everything shared three cores of a machine whose load was over 900, so differences under a quarter are noise. In the first table the mount and the job had one core, and so no poller, and the servers two.

| | Make | Read it | Read it elsewhere | `chmod` | `rename` | `mkdir` | Append | Sleeps for a make | Processor µs for it |
|---|---|---|---|---|---|---|---|---|---|
| None | 1,135 | 400 | 503 | 379 | 932 | 446 | 608 | 17.0 | 1,572 |
| 1 | 790 | 297 | 382 | 298 | 680 | 364 | 503 | 7.9 | 1,401 |
| 2 | 852 | 350 | 554 | 469 | 786 | 380 | 546 | 14.5 | 1,083 |
| 3 | 704 | 279 | 399 | 339 | 660 | 331 | 452 | 9.9 | 1,946 |
| 4 | 938 | 119 | 557 | 457 | 879 | 476 | 620 | 16.0 | 1,251 |
| 1 and 3 | 502 | 196 | 251 | 186 | 481 | 201 | 308 | 0.8 | 1,568 |
| 1, 2 and 3 | 339 | 203 | 273 | 158 | 492 | 161 | 294 | 0.9 | 1,091 |

| All on any of the three cores | Make | Read it | Read it elsewhere | `chmod` | `rename` | `mkdir` | Append | Sleeps for a make | Processor µs for it |
|---|---|---|---|---|---|---|---|---|---|
| None | 1,121 | 492 | 862 | 678 | 1,658 | 698 | 910 | 19.5 | 1,774 |
| 1 | 788 | 357 | 637 | 510 | 1,396 | 333 | 544 | 10.4 | 1,380 |
| 2 | 997 | 427 | 811 | 674 | 1,707 | 422 | 606 | 14.4 | 1,651 |
| 3 | 785 | 286 | 613 | 453 | 1,649 | 335 | 516 | 6.3 | 2,803 |
| 4 | 1,230 | 168 | 755 | 659 | 1,630 | 564 | 711 | 17.9 | 2,101 |
| 1 and 3 | 689 | 216 | 283 | 390 | 676 | 344 | 499 | 1.7 | 2,111 |
| 1, 2 and 3 | 377 | 199 | 252 | 259 | 1,120 | 167 | 244 | 1.7 | 1,340 |

The second gains little alone, and more on top of the others, since the holder then keeps one core awake and not two. The switch for it had no spinner, and borrowed any connection to another daemon.

The gains of the fifth were not measured.

## What it costs under load
These are the same build and three cores, with all switches off or on, in turn, at a load of 70 to 100.

With 12 jobs at once, the mean make went from 4,633 to 5,077 µs, `chmod` from 2,480 to 1,899 and `mkdir` from 2,934 to 2,465. So where cores are short, there is little gain or none.

`kestrel --ranks 1 --clients 200 --faults 0 --seconds 5` had no wrong answer. Its load generator shared those cores, so the spinners may mostly have given up. Nobody has measured it on idle cores, where a lightly loaded holder should use more.

| Offered a second | Served, off | On | The holder's processor seconds, off | On |
|---|---|---|---|---|
| 200 | 199, 195, 188 | 193, 157, 140 | 0.62, 0.45, 0.53 | 0.58, 0.49, 0.57 |
| 5,000 | 4,985, 5,078, 5,014 | 5,014, 4,987, 4,937 | 3.52, 3.84, 3.65 | 3.69, 3.55, 3.93 |
| All that it takes | 11,261, 24,487, 17,302 | 13,713, 23,630, 17,788 | 4.28, 7.02, 6.69 | 4.91, 6.42, 6.52 |

Two runs at 200 served less with the switches on. Their longest hundredth waited under 5 ms, so the server held nobody up. That was not traced.

A tester (a model) found no wrong answer in 2,660 files that it wrote and read through pauses and takeovers. Beside a starved poller, a bystander's worst wait was 78 and 93 ms, against 47 and 48 before. That may be noise, or the poller may have had the connection.

## A wrong guess
The first form took the connection that the thread had last written to, and delivered its messages to the mount's client. But a mount has another client for each snapshot that is read. Two of 187 cases hung in a read under `.snap`, whose answer had gone to the wrong machine. A borrowed connection now comes with its own driver.

## What is left
- **A rename still sleeps most.** Each of its four checks of a directory reads the caller's paths, on a thread that may block. Reading them on the reader could stop the mount: the caller's memory may be waiting for a page that only that reader would fetch.
  Keeping them for the next check needs to know that it is the same call, and two calls can have the same registers.
- The C library still has its answers read by its background thread.
- Removals, renames and `chmod` still take a confirmation's trip.
